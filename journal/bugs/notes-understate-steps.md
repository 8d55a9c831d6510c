# Notes could name cheaper steps than a worker had answered, unseen

**How it showed.** A worker only counted its answers. A coordinator could accept each `wires` as a `table`, which costs a thousandth, and write the receipt to match. The counts agreed, and `earnings` exited with 0.

**Found by.** An independent review, by reading.

**Options.** Only the last was built.

| option | |
|---|---|
| Put the request's whole digest in the note, so that a claim can show the request | A coordinator that cheats would write another digest. |
| Sign every request | Being asked does not show that the answer came in time, and it puts a signature into each barrier. |
| The worker lists the name of each step | The coordinator also states the costs, so it could lower those instead. |
| **The worker lists each request with its cost, by the formula of receipts** | Chosen. The shard has all that the formula needs. |

**Fix.** `earnings` finds each accepted answer on that list. It exits with 1 if the note's barrier costs less, and lists the difference under `understated`.
An answer that is left out, or named by a false digest, shows as the gap between `computed_cost` and `accepted_cost`. That is no error by itself, since hedges that lost look the same.

**What is left.** The owner knows, and cannot prove it to a market. No protocol can change that, because a coordinator can always sign nothing.
A release that lowers a weight must raise the worker protocol's version, or older workers would report it as cheating.

**Cost.** About 20 bytes of the record for each answer.

**Test.** `notes_that_name_cheaper_steps_than_were_answered_are_shown_up` in `crates/service/cli/tests/operator/earnings.rs`. It also checks that an honest run's costs agree to the microsecond.
