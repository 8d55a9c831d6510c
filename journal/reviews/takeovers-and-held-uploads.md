# Takeovers and held uploads

A tester who wrote none of it ran b7e06f56 on real processes, at load averages of 110 to 440. So no time here is a measurement. **No wrong answer, wrong verdict or loss was found.**

## Finds

| # | finding | what became of it |
|---|---|---|
| 1 | A full leader gave `queue_full` to a tenant's first batch just after `start`, in 3 of 31 tries, against P22. Its list of held batches is up to 250 ms old. | Fixed, with a test: a refusal first asks the ledger. None of 72 tries was refused then. |
| 2 | **Two takeovers in a row repeat steps of workers that are still there,** against P45, if each has many chunks. It costs only time. | Open, and older than these changes. |
| 3 | One of those starts logged that its generation's record "was damaged or missing, and is mended", though nothing was damaged. | Not looked into. |

For the second, honest rogues logged their requests, with `--no-hedging`. The leader got SIGKILL or SIGTERM twice in a row.

| build | workers, chunks, witnesses | blows | requests | computed twice |
|---|---|---:|---:|---:|
| b7e06f56 | 4, 8, 16 | 24 | 6,912 | 0 |
| b7e06f56 | 3, 128, 2 | 0 | 49,152 | 0 |
| b7e06f56 | 3, 128, 2 | 16 | 22,272 | 26 |
| b7e06f56 | 3, 128, 2 | 16 | 19,968 | 114 |
| 97384387 | 3, 128, 2 | 16 | 14,592 | 66 |

The likely cause is that a hello [lists only 256 requests](../takeover-pause.md#the-wait-today). In 53 of 60 cases the first worker had seen more than that since. The other seven are not explained.

## What held

The check of the promises got one more fault, which was not committed. The leader is killed or stopped, alone, with all liars or with two other workers. So are the next one or two, within 0.4 s of leading. Every promise that was judged held.

| with | jobs | terms | verdicts |
|---|---:|---:|---:|
| `depose`, `ambush`, `rewinds` | 2,447 | 74 | 62 |
| three cells, `zombie`, `terminate`, `rewinds` | 1,693 | 149 | 57 |
| `--no-mark-lag`, `depose`, `ambush` | 1,479 | 42 | 58 |

- **Backlogs.** A dozen of 24 to 170 batches went to a leader with one core or less, from the command, Python and curl. They came in order, at random, and with the first batch last. Every proof verified for its own witness. No call took over 31 s, even when the leader was frozen and its heir stopped.
- **A rewind** under 38 held calls refused each as `forked`, and the new generation got its own proofs.
- **Making way.** Three equal coordinators kept one leader for 14 minutes, first on a core each and then on one shared core.
- **Tests.** The rewritten tests of `core_time.rs` and `machine.rs` are as strict as before.

Not run: TypeScript, restores, distant regions, a starved leader with a better standby, a recut under a held call, and the Rust client's bursts of JSON inputs.
