# Review of the end of lots, the refactors and routines

A reviewer who wrote none of it tried 938b28f8 on real processes, beside 507f417b.

## Found

| what | state |
|---|---|
| [Pay came out of later pay if its whole history was lost](../bugs/lost-history-is-another-services.md). 507f417b has it too. | Fixed by the reviewer, and later for a cell's first history too. |
| P106 had lost "a false lot is never used or paid", though stored lots are still judged. | P113 has it now. |
| A new worker ends its session when a 507f417b leader gives it a lot, and joins again. Every job was proved. | Left. Workers are upgraded after coordinators. |
| If one file has many inputs, `prove` names the file and not the input that fails, as 507f417b did. `--json` has its number. | Left. |

## Held

**Upgrades.** Two cells of 507f417b proved stated batches beside a market, three judges, a worker that sat on lots and one that lied in them. We held up the liar's trial, and then upgraded in four ways: a kill of everything, a rolling upgrade with old workers, a backup and restore, and a restore that lost 14 s of work.
Each time every batch was published, the new leader convicted only the liar, and it was slashed. Lots were paid with and without a run. The audit of `tests/pay` found each worker's record, the receipts, `tally`, the contract and 29 claims in agreement. A lot that was answered and not yet on record is unpaid, also in a rolling upgrade.

**Interfaces.** No command or option of 507f417b's `--help` is refused. `--no-calculators` is taken as a flag, in a file and as a variable. 507f417b's `submit --public` works with the new leader.

**Replaced tests.** Those that went test how lots were given out, or handed in. `core/lots.rs` and `api/stated.rs` keep the rest, with one gap: no test has a claim for a lot any more. The last upgrade above had such claims. `lie:wires` takes the place of `false-lot` in `tests/pay`, and its liar must still be slashed.

**Refactors.** We compared all string literals, serialized fields and log fields across the renames, the split of `Proving` and the new crates. No stored key, JSON field, option or metric changed. By reading, every limit, reserve and pause has its former bounds. The split of `Proving` was read only in part.
Of 76 scripts of earlier bugs, 74 hold, and two need a worker to calculate a lot. Twelve cases of a rollup hold, one of them once it was given `rewind --from`.

**Routines.** No witness differed. We drew 315 circuits whose functions branch 66 to 90 times or more, call each other under branches, return early, assert, and leave elements unset. Inputs were at the edges of 1 to 254 bits. The oracle was circom's own JavaScript.

| way | witnesses |
|---|---:|
| `prove`, 1 to 40 at once, with each of three kernels | 77,189 |
| `submit` of 68 circuits: sliced by the client, direct, by the coordinator, and stated | 8,335 |

127 tapes interpreted nothing. In 33 circuits some inputs failed, and the right one was named. 210 circuits had a loop that only the WebAssembly pays for, and in 209 of them the tape cut the CPU time to under a third, so it did serve the lanes.

## Not tried

An upgrade on etcd and Garage with standbys, spans across an upgrade, the scripts about distance, and modules of circom before 2.2.
