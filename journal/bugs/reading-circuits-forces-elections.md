# Reading one's own circuits forced elections

**How it showed.** A tenant that listed its circuits on many connections caused five elections in 20 s.

**Found by.** An independent review of 5b42e6e.

**Cause.** Each description encoded and hashed the whole cut key, on the threads that also keep the term alive.

**Fix.** A description takes the digest from the ledger. Serving and checking a cut key encode it on other threads, and a tenant checks one circuit at a time. A cut key is also [bounded](registrations-fill-every-leader.md).

**Test.** `describing_a_circuit_does_not_read_its_cut_key`, in the core's tests.
