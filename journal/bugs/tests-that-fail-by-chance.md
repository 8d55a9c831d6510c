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

## A second search

One test of 1,579 failed in CI after three clean runs. The tests of real processes were then read, and repeated at a load of 100 to 330 on 32 cores.

| cause | found by | fix |
|---|---|---|
| `spoil_block` read each file of a Garage that was renaming some. | CI | It looks only at finished blocks, and passes over one that has gone. |
| Three tests of claims took the first worker with a payslip, who may only have been late. | repeating | They take one whose first answer was used. |
| One write of over 2 s sends a direct upload through the leader. | repeating | That test uses a Garage that never syncs. |
| The examples compile on the thread that keeps their connection, and Hardhat closes that after 5 s. Users would have met this too. | repeating | They keep no connection open. |
| The packaging tests bound two ports, let them go, and bound them again seconds later. | reading | They get them from `free_port`. |
| A restarted Garage found its port taken after 20 s. We think that the killed one was still in a sync: 48 runs in memory did not show it. | an old log | The restart waits for up to two minutes. |
| A killed store's script leaves children, which may make a file in a folder that is being wiped. | reading | The wipe goes on until the folder is gone. |
| Four tests compare real times. | an old log, and repeating | They run alone. |

A wrong guess: that a tenants file which is rewritten in place could be read while empty. The coordinator already passes over an empty one.
Property tests draw new cases in each run. With 20,000 cases each, 22 of those for codecs and their laws passed.

Reading found less than repeating did, and the worst find was no test's fault: a cell waited for ever under a coordinator that no worker could reach.
An idle cell kept all its workers invited there, so it seemed to have none to spare, and that coordinator never made way.

## A third search

An independent reading listed the tests that still raced.

| cause | fix |
|---|---|
| A blow to the leader raced a short job. | The job is held until its blow has landed, and both kinds of blow are demanded. |
| In `crash_points.rs`, a crash could come before the chosen liar had its inputs, so the point was tried again. | The liar is chosen only as it computes. Every batch must have exactly one, and no point is tried twice. |
| Two tests compared wall times. | They count CPU time and ticks. |
| A test that hung held the whole run. | It fails after 40 minutes. |
| The test of a straggler plays its scene again if the leader paused, so it could miss a rare fault. | The same is now asserted in virtual time too, once, and with no excuse. |
| `free_port` could give 10080, which Node.js and browsers refuse. A test of the clients failed so, and `up` could have put its dashboard there. | Ports start above it. No test forces that draw. |

## Repeated under load

We repeated six tests that had each failed once, on 5e98aba9. They had eight cores of a machine whose load average was 40 to 220. Each passed six times of six, which rules out only a frequent failure.

- `nor_does_one_while_small_slices_share_blobs`
- `a_bad_block_is_damage_and_writing_the_blob_again_mends_it`
- `a_coordinator_that_has_seen_a_rehearsal_does_not_stop_production`
- `no_damage_to_etcd_or_s3_breaks_a_promise`
- `a_start_before_the_founding_costs_neither_syncs_nor_blobs`
- `presigned_urls_open_one_blob_and_spread_over_live_nodes`
