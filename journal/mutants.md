# What the tests would not notice

**The problem.** A review once cut nine mechanisms out of the coordinator, and 230 tests still passed. The core has since been rewritten, with new tests by its author.

## The nine cuts

Each that still has a meaning was made in today's code, one at a time.

| the cut, then | the cut, now | the first test to fail |
|---|---|---|
| A new leader does not await its workers | the same | scheduler: `a_new_leader_waits_a_second_for_a_worker_that_holds_a_chunk_and_no_longer` |
| Recovered replies do not reach the scheduler | a chunk does not stay with its last signer | the same |
| Suspects get work | the same | wiring: `suspects_get_no_work_while_the_job_goes_on_without_the_evidence_against_them` |
| A lie is not passed on | it is not marked in the timeline | wiring: `a_second_answer_to_one_request_convicts_with_no_attempt_and_shows_in_the_timeline` |
| No worker becomes proven | the same | wiring: `a_proof_makes_its_workers_proven_for_later_leaders_and_releases_them` |
| A spare reply is not compared | the same | run: `a_second_answer_that_differs_convicts_whichever_is_false_and_unseats_only_its_signer` |
| Hedges are not doubled | none: that rule is gone | |
| A replica sets its own terms | none: replicas are gone | |
| A claimed slow link is believed | the same | **None,** since the backstop hid it. Now `a_worker_that_claims_a_slow_link_is_hedged_before_the_backstop_all_the_same`. |

## Mutants

cargo-mutants 27.1 listed them. How to run them was the question.

| option | what came of it |
|---|---|
| cargo-mutants itself, with each crate's own tests | Good for `accountable` and the backstop: 15 and 9 minutes. For the coordinator it did 50 mutants in 16 minutes on a busy machine, and it never reached the simulator. |
| The same, with the simulator and the tests of real processes | Not tried. It is a build of the lab for each of 700 mutants. |
| **All the mutants in one build, each behind a switch, and for each only the tests that reach it** | Chosen. A pass over 1,085 took under 20 minutes on seven cores. It was a throwaway script, and is not kept. |

A mutant that cannot be put behind a switch was given to cargo-mutants. Nearly all of those do not compile. A test that hangs counts as a catch.

| | mutants behind a switch | left by the first pass | left now |
|---|---:|---:|---:|
| `accountable`: the run, blame and the judge | 281 | 23 | 1 |
| the backstop | 55 | 7 | 0 |
| the coordinator's `core`, `proving` and `fleet` | 276 | 65 | 4 |
| the ledger | 273 | 106 | 3 |
| the verifier | 431 | 46 of 230 | 61 |

The first pass had the tests that need no processes, and up to 100 seeds of the simulator. The code grew meanwhile: the verifier gained its split contracts and its estimates of gas.
Later passes added tests of real processes and of the contracts, for up to a minute a mutant. Fifteen mutants of constants and iterators, 14 of them in the verifier, fit no switch and were not run.

| left | why |
|---:|---|
| 2 | A field that is deleted became its default, which is the value that it has anyway. That is the switch's doing. |
| 2 | `batch <= next_batch` for a proved batch, which is never the next. |
| 2 | Sessions and tasks are numbered downwards. The numbers are still unique, and a debug build panics. |
| 2 | A run that is over stays in memory until its tasks end; a liar's evidence may be stored twice. Nothing shows either. |
| 46 | Estimates of a contract's gas and size, and where its code is split. Each stays within the 5% that the test allows, or was not reached in its minute. |
| 14 | Which terms of the Solidity are written inline, and the words of a comment. The values are the same. |
| 1 | The depth of the stack under a right operand is one too few (`bytecode.rs`). That finds another copy of the modulus, as long as operations nest at most three deep. With four, a test fails. |

Nine more were left by gaps in the tests: an audit that hands back the samples that it used, and when accepted answers are on offer. Each gap now has a test.
So has the bytecode. Its first test passed with broken code, since its gates were linear: those are zero at the verifier's point too, just like a gate that was skipped.

**What the survivors showed.** The simulator is good at safety and blind to much else. It passed with `retry` doing nothing, since its tenants skip a failed batch sooner or later.
It passed with no queue limit, no archiving of batches, and no timelines. Those now have small tests of their own, which run in a second. No survivor was a bug in the code.
The bugs came from [the tests that were made strict again](reviews/README.md#the-tests-of-the-new-core-and-the-bound-on-attempts).

## The edit loop

From a one-line edit to the tests' result, three times each, on two cores of a machine with a load of 26 to 52.

| | seconds | target |
|---|---|---|
| `scripts/quick scheduler` | 7.3, 8.2, 9.1 | 20 |
| `scripts/quick accountable`, at first | 25.4, 23.4, 20.7 | 20 |
| the same, with its longest test on several threads | 16.2, 17.2, 24.2 | 20 |
| `scripts/quick` | 21.5, 30.7, 28.8 | 60 |

The build takes 2 s for `accountable`, and the rest is real pairings. The cores were not ours alone, and the run of 24.2 s used no more CPU than the others.
