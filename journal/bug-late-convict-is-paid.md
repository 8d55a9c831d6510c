# A liar who was convicted after its receipt could be paid by it

**How it showed.** Seed 730110378 of the simulator broke the promise on receipts: two convicts had `unchecked` lines, where the checker wanted `forfeited`.
Keys were damaged, the receipt had stopped waiting for them, and [the late trial](bug-key-mended-too-late.md) came after it.

**Cause.** In that seed the service was right: the liars earned nothing, and no receipt can forfeit a worker who has no verdict yet. The checker assumed that a run's verdicts all come before its receipt.

Reading that code showed a real bug. An audit draws one answer of each worker. If that was a true one from a chunk with sound keys, the worker was paid, though its trial in another chunk was still to come.
The liar needed a chunk of another witness, which passes every check, or junk, which is in no journal.

**Fix.** If a proof has failed and the audit lacks a key, nobody passes it. Nor does the signer of a doubted reply that still waits for a key.

The checker accepts `unchecked` or `late` for a run's convict in one case: a key had been damaged, and the simulator saw the receipt stored before every verdict on that worker.
Any credit that earns pay is still a violation. Records of the fault campaign do not show that order, so they are checked as before.

**Tests.** `it_is_not_paid_meanwhile_for_a_true_sample_of_another_chunk` and `nor_is_a_signer_of_junk` in the coordinator's `late_trials.rs`. Both fail without the fix.
An independent review of that fix found the same for a damaged slice, so nobody passes an audit that lacks one either. The test is `and_then_does_not_pay_it`, in the same file.
The seed is `a_seed_in_which_liars_are_convicted_after_their_receipt_keeps_every_promise` in the simulator.

**Cost.** In a run with a failed proof and a key that is not mended in time, honest workers are not paid for answers that need a sample.

## Still open

Answers that a proof vouches for need no sample. So a proved run pays for them, even if their worker is convicted for another reply after the receipt.
The receipt could withhold a suspect's pay for those too, but a suspect may be honest, and a receipt cannot be amended. That was not tried.
`a_late_convict_earns_nothing_in_a_run_that_was_proved` is expected to fail. The simulator still reports such a receipt, if a seed meets one.
