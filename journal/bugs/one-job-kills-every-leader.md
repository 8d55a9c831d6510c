# One job killed every leader in turn

**How it showed.** A circuit of 4 MB with rows of 127 cells, and a batch of 64 witnesses that the workers refused, made the leader read 8 GiB at once. Each successor took the job up again.

**Found by.** An independent review of 5b42e6e.

**Cause.** Limits counted rows, and memory also follows columns and witnesses. A replay that needed more than the leader's budget was charged the budget, and run.

**Fix.** `prover`'s `price.rs` gives what a chunk, a slice and a key will cost, and registration and submission both ask it. A chunk that is too dear is cut smaller, and `max_witnesses` is what fits.
Refusing a size that was asked for was tried first. That turned away an honest circuit in chunks of 2^20.
What grows with a tenant's queue is bounded too: its slices and public inputs, and the chunks whose replies the leader holds.
A job is not struck because a leader died while it ran: a plain crash must never fail a job.

**Test.** `a_batch_whose_chunk_no_process_could_hold_is_refused_at_once` and `a_chunk_that_is_too_dear_is_cut_smaller`, in the API tests. The prover's `price` tests hold every layout of an R1CS against the price, with eight witnesses at 2^25 and 2^28 gates.

**Cost.** In rows of six, chunks of 2^17 take about 10 witnesses, where they took 16. A cut of an earlier version keeps its keys and proofs, but takes no new batch if even one witness is too dear, as with rows of six in chunks of 2^20.
`register --recut` then gives an id with the same verifying key. A job that an earlier version acknowledged is still run, whatever it costs.
