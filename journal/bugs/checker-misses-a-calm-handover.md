# The checker blamed a drain that a new leader had forgotten

**Found by.** The check of promises, with seed 61821, on a very busy machine. It reported P104 twice.

**Cause.** Three seconds into a drain of six, the leader was short of CPU and handed its cell to a standby. The promise holds only until a leader changes. But the checker took a time with no injected fault for one with no such change.

**Fix.** A drain during which a new term is first seen is judged until its own term was last seen, as it is beside a fault. The service is unchanged.

**Test.** That record now keeps P104, with the same 92 cases. `doctor` still catches both of its cases for P104.
