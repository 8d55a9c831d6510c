# Small calls made the leader read without bound

**Found by.** An independent tester of the clients.

**How it showed.** 300 `retry` calls on a proved batch with many public inputs took the leader past 3 GiB. A thousand lists of archived jobs used up its descriptors, and it lost its term.

**Cause.** The bound on reading proofs was in the handlers that serve them, but `retry` and submissions also load and verify a proof. Each list read 16 archived records at once, and nothing bounded the lists.

**Fix.** The bounds are now where the reads are: for each tenant four proofs, 32 archived records, and lists of 16,000 jobs in all. A verification keeps its turn if its caller hangs up.
A call that only needs to know of a proof does not keep it.

**Test.** `a_tenants_calls_read_only_so_much_at_once`, in the API tests.

**Cost.** A tenant's own calls wait for each other, and so does an operator who reads that tenant's jobs.
