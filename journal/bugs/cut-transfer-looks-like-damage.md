# A transfer that was cut short looked like a damaged input

**How it showed.** In [the overloaded run on two stores](../the-target.md#the-third-question), workers logged that an input's "bytes have another digest", and refused it. We had counted eight slices. All the logs have 67 slices and 69 keys, in 23 bursts.

**Cause.** When the store is too slow, a worker fetches through its leader, on a second connection. The leader stops a session's transfers when the session ends, and it did so by dropping their streams, which gRPC reports as success.
A worker that had not yet heard of its session's end took what it had for the whole input. Sessions ended often in that run, because cells kept lending their workers.

**Why nothing was damaged.** All 136 lines are about fetches through the leader, and none about a read of the store. Each is within 32 ms of a line, from the same machine, that shows a session ending.
So we ruled out our other guesses: ranged reads, packs that were written twice, slicing, and our Garage patch. No answer was wrong, since a worker checks every input.

**Fix.** Such a transfer ends with the error "the session ended".

**Test.** `a_transfer_that_its_sessions_end_cuts_short_ends_with_an_error` in the coordinator's `gateway/relay.rs`.
