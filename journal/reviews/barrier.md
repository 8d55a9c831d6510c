# Review of the barrier

A tester who wrote none of [the change](../barrier-waits-for-etcd.md) listed its promises, and tried them on real processes with etcd and Garage. The programs were those of the change just before it landed, and later f0475630's. The machine was overloaded, so no speed was judged.

## Finds

All three show a worker a second challenge in one run, with no verdict, after etcd has lost commits. [One page](../bugs/lost-run-begins-again.md) has them.

| when | |
|---|---|
| A job had waited for a twin, a span or receipts. | Fixed. |
| `restore` found etcd later than the marks, and a submission was repeated. | Fixed. |
| Coordinators start on such a snapshot with no `restore`. | Open. It changes P44 and P63, which the design did not intend. |

## What held

The tester's own checks compared the clients' answers, the workers' logs of requests, their notes, and the feeds. In each scene, no honest worker was convicted, no liar was paid for its run, and every accepted answer of an honest worker had a paid line.

| promise | trial | result |
|---|---|---|
| Nothing that was told is lost with etcd. | 8 wipes under load, 5 of them after the bucket had refused marks for up to 4 s | All 120 acknowledgements, 98 proofs, 143 receipts and 8 verdicts stayed. 8,130 accepted answers were checked. |
| A liar is named, though it leaves. | 16 lies, each followed by a killed leader, a handover, a cancel, the death of every worker, or a restore | All were named. Most were caught before the fault, so only about four needed the new path. |
| So it is if its entry is destroyed. | Both copies of every entry of its run, 3 times | All were named, from the marks. |
| A killed leader repeats no work. | 4 kills and a handover, at different barriers | With `--no-hedging`, none of 6,838 answers was computed again. With hedges, two were. |
| A stalled bucket stops challenges. | It refused PUTs, hung, or refused LISTs, twice each | The last challenge left 1.73 s later, at most. |
| A backup needs no bodies. | Taken with none in the bucket, and a lie not yet found. Both stores were then lost. | The job was proved, and the liar named. |
| Bodies do not pile up. | 72 jobs of 141 chunks | The leader stayed at 114 to 128 MiB. While the bucket refused only bodies, runs of over five seconds were proved, their receipts waited, and it grew by 7 MiB a run until the bucket took them. Only the limit on waiting receipts bounds that. No full-size job was tried. |
| jemalloc works under a limit. | A coordinator with its calculators, and a worker, under `ulimit -d` of 2 GiB | 6 of 6 proved. At 512 MiB the calculator is refused, with the reason. |

`scripts/check-promises` held every promise that it judged.

| options | seed | proofs verified | verdicts |
|---|---|---:|---:|
| `--faults kill,terminate,etcd-lost,bucket-rollback,backup` | 716820444 | 1,493 | 35 |
| `--cells 2 --upgrade-from` 507f417b, `--faults kill,terminate` | 877919132 | 1,703 | 36 |
| `--no-mark-lag --faults kill,terminate,etcd-lost` | 199114211 | 1,004 | 25 |

The second did not start at first, since the check founded the stores with the new program. It now uses the earlier one.

## The tests that moved

| tests | verdict |
|---|---|
| Those of `wiring.rs`, `late_trials.rs`, `audits/replays.rs`, `api/blame.rs` and `api/restoring.rs` that now have `--mark-lag 0` | As strict for that setting: only the set-up changed. |
| `crash_points.rs` | Stricter: the same checks, in two more settings. |
| `with_its_copy_damaged_too_an_entry_is_mended_or_else_stays_lost` | As strict, of the new rule. |
| Three expected failures of `late_trials.rs`, which now assert that nobody is convicted | The same set-up and count. They follow the fault model, and no longer ask for a fix. |
| The simulator | As strict in one seed of five. The others get a check that fits the new promise, and excuse one receipt only for a run that was live at a rebuild. It found neither of the fixed bugs. |
| P44 in the check of the promises | Stricter across a restore. It still excuses a rollback, which hides the open bug. |
