# Spans

## The problem

Gas is about 95% of what a batch costs, and [a stacked proof](stacked-witnesses.md) of 32 batches costs little more than that of one. But a tenant had to choose: a proof for each batch at once, or one for many, 48 minutes later.
To have both, it had to keep 650 MB a batch, and send it all again as another tenant.

## Options

Of these, only the chosen ones were built.

| question | options | |
|---|---|---|
| Who keeps the witnesses? | The tenant, in a folder that `span` watches | 21 GB for a span, sent twice, and a second disk to lose. |
| | **The service keeps the slices** | They are durable already. One small record a batch holds their folder back from the collector. |
| What numbers do spans have? | The tenant's own | The service would take numbers that the tenant is about to use. |
| | Those of a second tenant, with its own token | The operator must make it, every circuit is registered twice, and it may get another cell. |
| | A new kind of job | Ordering, archiving, backups, receipts and the relay would each need a second path. |
| | **Those of a tenant `NAME.spans`, which has `NAME`'s circuits and cell** | All of that works unchanged. It has its own place in the queue, so a tenant's next batch does not wait behind its span. |
| How does a span get its slices? | It names them where they lie | A run has one folder, in its record, its doubts, the collector and the backup. |
| | **The leader copies them into an upload** | A slice does not depend on its witness's place, so nothing is sliced again. |
| Where is the state? | A file beside the command | It must be written before each call, and two commands would disagree. |
| | **In the service: the next batch, and the plan of the latest span** | The command only decides when. A job must have its plan's statement, so of two rivals one gets `conflict`. |
| A batch that is not kept | It is left out | A rollup that follows spans would stop at the gap. |
| | **It is a span by itself, with the proof that it has** | That costs no work and needs no witness. So keeping is only a saving, and may be refused or lost. |
| A batch with no proof of its own | It is final once it is stored | A lost or false slice could then never be replaced. |
| | **It stays a live job with no run** | It keeps its deadline, its place in a backup and every remedy. Only a span's proof makes it `spanned`. |
| A span that fails | Find its bad batch from the failure | `inconsistent_witness` names none. |
| | **Halve it** | One rule serves every cause, and it ends with one batch, which gets its own proof or its own reason. |

Spans are proved one at a time, so that a failed one can be made again of fewer batches with nothing behind it.

## What it costs

Eight batches of 2^25 gates of `payments`, each 16 witnesses, on one quiet machine with 32 cores, 24 workers and a folder for a bucket. Three runs:

| | seconds | workers' CPU | coordinator's CPU |
|---|---|---|---|
| a batch by itself, from `submit` to its proof (mean of seven) | 3.6, 3.6, 3.8 | 44, 41, 42 | 2.8, 2.0, 2.7 |
| their span, from the start of `span` | 17.0, 16.2, 16.9 | 372, 360, 369 | 10.8, 9.5, 11.4 |
| of that, until the span is acknowledged, and after its proof | 0.4, 0.3, 0.5 | | |
| eight more with `--only`: submitting them | 4.5, 4.0, 4.1 | | |
| their span | 18.0, 15.9, 16.4 | 399, 349, 360 | 10.4, 8.7, 10.2 |

So a span takes the CPU of its batches again, and `--only` saves about half. The service kept 2.2 MB a batch, where we had feared hundreds: slices leave out what a worker can derive. Copying them is a fiftieth of a span's time, so naming them in place would gain nothing.
The quota counts a kept witness at the most that it could take, as it counts any other.

Registering that circuit for 16 witnesses took 8.2, 10.3 and 7.8 s, with the download of its shards, and stored 339 MB of keys. For 128 it took 10.0 to 10.7 s, and stored 2,465 MB more.

## Gas

A span of 32 batches of 2^25 gates takes the whole public setup, which no test can hold. But no verifier's work depends on the values that it is given.
So `conformance/src/simulated.rs` makes a proof of that shape from the setup's secret, and anvil verifies it. For 2^25 plain rows a true proof takes 469,997 gas, and a simulated one 469,949.

| whole transactions on anvil, quintic rows | registry | `settle` | a batch |
|---|---:|---:|---:|
| 32 witnesses of 2^23 rows, with one hash each | 709,625 | 89,491 | 24,972 |
| 512 of 2^19 rows, chained, with three inputs each | 1,698,600 | | 53,081 |
| 512 of 2^19 rows, with one hash each | 1,055,043 | | 32,970 |

The estimates had been 23,400 and 52,000. That `settle` is a rollup's first, and pays 17,100 more for a root that was zero.

## Why witnesses are not linked inside the proof

[The design](stacked-witnesses.md#linking-witnesses-inside-the-proof) was not built. The table bounds what it would gain.

- Linking the roots leaves each witness's digest public, which is the last row: 33,000 a batch in place of 53,000, and a little more for the 17 roots at the lanes' ends.
- To reach 25,000 the circuit must chain its digests too, as a running hash. About 34 inputs would be left, so the cost would be the first row's. The contract would then compute that hash for all 512 witnesses when they are committed.
- A link joins a lane to the same lane of the next group, so a span's witnesses must be dealt to the lanes in runs, and their number must be a multiple of the groups. A span that a bad batch ends early has no such number.
- It changes the wiring argument in three verifiers, with the only addresses above 2^32. An address of that kind gave the one forgery that the review of stacking found.

A rollup that wants 25,000 today makes each batch one witness.
