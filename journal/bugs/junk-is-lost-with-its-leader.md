# Junk that waited for its replay was lost with its leader

**How it showed.** A worker signed a malformed answer in a chunk whose key was damaged, and the leader was restarted before the key was mended. Nobody was convicted.

**Found by.** An independent tester of the fixes to blame.

**Cause.** Only replies that go into a barrier are in the journal. A doubted one waited in memory.

**Fix.** Each replay of doubted replies gets a record, `doubt/DIGEST`, which is deleted after its verdicts. The record has the request, the signatures and the places of the inputs. So the next leader
replays it whatever has become of the run, which may have ended, or may be an upload that was never submitted. The witness stays until then. Nothing waits for the write, so junk is lost only if its leader dies within one commit of receiving it.

Anybody can sign junk. So only a replay that the leader has queued is recorded, and at most 2,048 are, or 512 for one circuit. Beyond that is [a flood](junk-fills-the-leader.md#delaying-the-stranger).

A first version also recorded a reply that differs from a convict's. Leaders that each died after one commit then wrote and deleted that record for ever. It is no sign of a new lie, and now has none.
An independent review of this fix found that a backup copied the record, and not the slices that only it named. It now copies both.

**Tests.** `a_slice_that_only_a_doubted_reply_names_is_copied` in `backup/contents.rs`, and `junk_convicts_though_the_leader_changes_before_its_replay` in the coordinator's `late_trials.rs`.

**Cost.** Two small commits for each such replay. An earlier version does not lead while such a record exists.

## Still open

Junk beyond 512 recorded replays of a circuit, or 2,048 in all, waits only in the leader's memory. Its signers go free if that leader dies before it has replayed their junk.
The bounds keep a flood from filling the metadata store. No stranger is asked once 256 replays wait, so the rest must come from requests that were already out, or from proven workers.

`junk_beyond_512_replays_convicts_though_the_leader_dies`, in the coordinator's `flood.rs`, is expected to fail. In it 513 keys sign junk, and the next leader convicts 512.
