# Tests failed on a busy machine

**How it showed.** Nine of 864 tests failed in one run, with nothing lost and no wrong answer. Three causes were the system's, and have entries of their own. These were the tests'.

| cause | fix |
|---|---|
| About thirty clusters of six servers were founded at once, on one disk. A sync then took longer than Garage waits for its peers. | A test binary has at most eight at a time (`lab/src/scratch.rs`). They still sync to the disk. |
| `uploads_outlive_their_leader` asked for a URL after a write, and none is granted after a slow one. | It asks before the first write. |
| `the_slices_of_a_batch_share_one_blob_…` counted packs, and a slow direct write rightly goes through the leader. | It is about layout, so it uses a Garage that never syncs. It no longer excuses any failed read. |
| `batches_are_proved_while_blobs_are_damaged_…` could prove its first batch from the leader's memory, and meet no damage. | The leader is restarted first. |
| A tenant of the campaign retried a batch with a deadline of one second for ever. | It skips the batch after five misses. Each miss is still checked. |

**Found by.** An independent review of 5b42e6e, which ran the test suite on a busy machine.

A test that fails now keeps its folder, with the logs, and says where it is.
