# A try that arrived late undid a cancel

**How it showed.** A client's first try of `retry` stalled, and its second succeeded. The tenant cancelled the job. The first try then arrived, and the cancelled statement was proved and published.
A late `cancel` likewise failed a statement that was submitted after `cancel` had returned. All three clients did this.

**Found by.** An independent review of the clients.

**Cause.** `cancel`, `retry` and `skip` named only the batch, and the clients repeat them by themselves.

**Fix.** A client first asks how the job stands, and every try carries the answer: its `tries`, and whether it had failed. A job never stands like that again once it has changed, and the leader acts only if it still does.
The count alone would not do: a `retry` of a live job succeeds at once, and its late try would restart that job after a cancel.

A first version read the job's status for that. But a status waits for a mark, so a tenant could no longer cancel and skip to free a full bucket. The answer now has a route of its own, which waits for none and promises nothing.

An independent review of the fix found one more such call. A late opening of an upload gave a cancelled batch the proof that its statement had since got in another batch. A cancelled batch now takes that proof
only when the upload is submitted, which a try that was given up never is.

**Test.** `a_try_that_arrives_after_later_calls_changes_nothing` and the next in `api/following.rs`, and `check_steering` in `crates/service/cli/tests/clients/faults.rs`.

**Cost.** A cancelled batch that is submitted again needs its witness, even if the statement is proved elsewhere. `retry` needs none. One more call for each of the three. One that races with another change of the job can now be a `conflict`. The API has the route `/v1/batches/N/seen` and the optional header `Shardproof-Seen`: with an earlier client or leader, the calls work as before.
