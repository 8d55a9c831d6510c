# A liar who was convicted after its receipt could be paid by it

**How it showed.** Seed 730110378 of the simulator broke the promise on receipts: two convicts had `unchecked` lines, where the checker wanted `forfeited`.
Keys were damaged, the receipt had stopped waiting for them, and [the late trial](key-mended-too-late.md) came after it.

**Cause.** In that seed the service was right: the liars earned nothing, and no receipt can forfeit a worker who has no verdict yet. The checker assumed that a run's verdicts all come before its receipt.

Reading that code showed a real bug. An audit draws one answer of each worker. If that was a true one from a chunk with sound keys, the worker was paid, though its trial in another chunk was still to come.
The liar needed a chunk of another witness, which passes every check, or junk, which is in no journal.

**The first fix** let nobody pass an audit that lacked a key or a slice. That left honest workers unpaid. It also missed the answers that a proof vouches for, which need no sample:
a proved run paid for those, though their worker was convicted for another reply afterwards. And the checker had to accept `unchecked` for a convict whenever any key had been damaged.

| option | why not |
|---|---|
| Withhold all of a suspect's pay in the receipt | A suspect may be honest, and a receipt cannot be amended. |
| Pay the suspect in a second receipt | Markets pay each run once, and would drop it. Under a new run id it would break claims, and the rule of one paid proof for each statement. |
| **Let the receipt wait until the trial ends** | Chosen. |

Only the last was built.

**Fix.** A receipt already waited for every task of its run. A task that lacks a key is now no exception, however long it waits. The proof is published as before, and
[the circuit is paused](key-mended-too-late.md) before such runs pile up. Receipts keep their form, and each run still has one.

A lost slice may never come back, so [that wait must end](damaged-slice-frees-a-liar.md). There we take the first option, for the suspects alone.

A damaged key no longer excuses anything in the checker: its convict must be `forfeited`. `unchecked` is accepted only if that run's own witness was damaged, and the receipt was stored before the verdict.

**Tests.** `a_late_convict_earns_nothing_in_a_run_that_was_proved`, `it_is_not_paid_meanwhile_for_a_true_sample_of_another_chunk`, `nor_is_a_signer_of_junk` and `and_then_does_not_pay_it` in the coordinator's `late_trials.rs`.

**Cost.** The honest workers of such a run waited for their pay as long as the suspect did, and for ever if nobody mended the key. [That wait now ends after a day](unmended-key-holds-up-pay.md).
