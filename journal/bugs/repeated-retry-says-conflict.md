# A repeated `retry` said `conflict` although it had worked

**Found by.** An independent tester of the clients.

**How it showed.** A retry published its batch and many behind it, and its answer was lost. The client's repeat came after they were archived, and got `conflict`.

**Cause.** The ledger refuses every call for an archived batch. Only `skip` then looked in the archive.

**Fix.** So does `retry`, and it gives the job if that is published.

**Test.** `a_skip_or_a_retry_can_be_repeated_once_its_batch_is_archived`, in the API tests.

**Cost.** None.
