# A forwarded stream stayed with a frozen leader

**Found by** an independent test of a cluster under load and faults.

**How it showed.** A tenant followed `/v1/events` through a standby, and the leader froze. The standby took over and published three batches. After 120 s the stream had neither reported them nor ended.

**Cause.** The standby watched the leader only until an answer's headers had come. Downloads had the same fault.

**Fix.** It now watches until the body ends. Once the leader has been replaced or has failed a probe, a body that stands still for 2 s is broken off. Breaking off at once would also cut a download that a living former leader can finish.

**Cost.** A standby probes the leader twice a second while it forwards a stream.

**Test.** `a_forwarded_stream_ends_when_its_leader_freezes` in `cli/tests/api/cut_off.rs`.
