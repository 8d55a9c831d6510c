# Junk that waited for its replay was lost with its leader

**How it showed.** A worker signed a malformed answer in a chunk whose key was damaged, and the leader was restarted before the key was mended. Nobody was convicted.

**Found by.** An independent tester of the fixes to blame.

**Cause.** Only replies that go into a barrier are in the journal. A doubted one waited in memory.

**Fix.** Each replay of doubted replies gets a record, `doubt/DIGEST`, which is deleted after its verdicts. The record has the request, the signatures and the places of the inputs. So the next leader
replays it whatever has become of the run, which may have ended, or may be an upload that was never submitted. The witness stays until then. Nothing waits for the write, so junk is lost only if its leader dies within one commit of receiving it.

Anybody can sign junk. So only a replay that the leader has queued is recorded, and [a flood](junk-fills-the-leader.md#delaying-the-stranger) delays strangers.

A first version also recorded a reply that differs from a convict's. Leaders that each died after one commit then wrote and deleted that record for ever. It is no sign of a new lie, and now has none.
An independent review of this fix found that a backup copied the record, and not the slices that only it named. It now copies both.

**Tests.** `a_slice_that_only_a_doubted_reply_names_is_copied_and_so_is_its_spare` in `backup/contents.rs`, and `junk_convicts_though_the_leader_changes_before_its_replay` in the coordinator's `late_trials.rs`.

**Cost.** Two small commits for each such replay. An earlier version does not lead while such a record exists.

## Junk beyond 512 replays

The first fix recorded at most 2,048 replays, and 512 for one circuit, so that a flood could not fill the metadata store. Further junk waited in memory: 513 keys signed junk, and the next leader convicted 512.

| option | outcome |
|---|---|
| Higher limits | They only move the loss. |
| Put the further records in the bucket | Not built. It adds a second kind of record to recover, back up and collect, and the leader's memory would still hold them all. |
| **Record every replay, and stop junk at its source** | Chosen. |

A record is smaller than the task that the leader holds for it, so whatever bounds the tasks bounds the records. A replay can wait in three places, and each now has a rule:

- **In the queue.** No stranger is asked while 256 wait there, as before.
- **Beside it,** because a chunk waits for the replay, or the store has failed it. No stranger is asked while 2,048 such records exist.
- **For a damaged key.** These may stay for good, so they must not close the whole fleet to strangers. Once 512 of a tenant's wait, their circuits take no new job until the key is mended.

**Cost.** These are thresholds, and no longer hard limits. Requests that are already out, proven workers, and the live jobs of a paused circuit can still add records.

**Tests.** `junk_beyond_512_replays_convicts_though_the_leader_dies`, `so_does_junk_beyond_2048` and `a_circuit_is_paused_while_512_replays_wait_for_its_damaged_key`, in `flood.rs`.
