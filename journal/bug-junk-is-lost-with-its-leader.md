# Junk that waits for its replay is lost with its leader

**Still open.** No fix has been built.

**How it shows.** A worker signs a malformed answer in a chunk whose key is damaged, and the leader is restarted before the key is mended. Nobody is convicted.

**Found by.** An independent tester of the fixes to blame.

**Cause.** Only replies that go into a barrier are in the journal. A doubted one waits in memory.

**What a fix would take.** A record for each doubted reply, which the next leader replays. Keys can be free, so it needs a bound of its own, or anybody could write to the metadata store at will.

**Tests.** `junk_convicts_though_the_leader_changes_before_its_replay` in the coordinator's `wiring.rs` is expected to fail.
