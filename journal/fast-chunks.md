# From 38 to under 4 µs a gate in the chunk function

Figures are nanoseconds a gate on one thread for a chunk of 2^17, from `cargo bench -p shardproof-prover`.
All come from a busy machine, where equal code differs by up to a quarter between runs. Variants that are
compared ran at the same time. No answer changed: the tests pin the first prover's proof, and its answers
to 20,000 damaged requests, and run them on both kernels.

## Following the bottleneck

| rollup | wires | helper | sum-check | open | a job | MiB held |
|---|---:|---:|---:|---:|---:|---:|
| arkworks throughout (ef5df00) | 18,875 | 6,092 | 5,020 | 8,202 | 38,230 | 89 |
| only the MSM replaced (its first version) | 3,237 | 1,202 | 5,041 | 1,625 | 11,144 | 89 |
| all of the below, and the tuned MSM (773f2a4) | 1,469 | 670 | 628 | 855 | 3,667 | 36 |

The sum-check was an eighth of the first prover and nearly half of the second, so it came next.

## No table of the chunk's size

The first prover laid out 15 columns, 60 MiB for 2^17 rows, and folded them between rounds. Now a pass
gathers rows from the compact shard into vectors, binds up to three variables on the way, and evaluates at
once (`rows.rs`, `sum_check.rs`). Padding is never stored, and a pass ends at the last gate.

When should a bound table be written out? Both were built, behind a switch in f6f01c3:

| keep it after | second grid | third grid | together | MiB held |
|---|---:|---:|---:|---:|
| one variable | 328 | 150 | 478 | 59 |
| **three variables** | 264 | 217 | 481 | **36** |

We expected recomputing to win on time, since it writes nothing. It is a tie, and memory decides. It also
means that a takeover is no special case: a worker that arrives at the last grid does what every worker
does at the third, in 193 ns a gate with loading, against 1,447 before.

## Committing less

Once MSMs were four fifths of a job again, only fewer terms could help.

**Each variable once a column.** Adding up the points of a variable's cells costs one addition for each
repeat, where an MSM's term costs nearly twenty. Distinct variables in 131,072 rows, and the time of the
wires step, with the other switch of f6f01c3:

| | a | b | c | each cell | each variable |
|---|---:|---:|---:|---:|---:|
| rollup | 103,157 | 60,055 | 129,860 | 2,186 | 1,688 to 2,048 |
| random | 117,717 | 117,626 | 131,072 | 1,884 | 1,861 |
| bits (all ones are one group) | 1 | 1 | 1 | 195 | 143 |

The counts promise a quarter off for `rollup`. Measured against the helper step of the same run, which
takes out most of the noise, it is 6 to 13%: the sums are a pass of their own over 8 MiB. It loses nowhere,
so there is no switch. The sums are not cached, since that would hold up to 24 MiB more for each chunk.

**Not built.**

- *The helper by variable*, `Σ_v (1/d_v)·Σ mult·B`. There are about as many variables as rows.
- *Moving linear gates into the bases.* If `c = ql·a + qr·b`, the point of `c` can be added to those of `a`
  and `b` once and for all, which leaves terms only for the nonlinear gates. But Poseidon's coefficients are
  full-size, so key generation would do two scalar multiplications for each such gate and column, many times
  all that it does now, and a judge could no longer take a basis for a piece of the setup.
- *Splitting the constraints by degree*, so that most of them are evaluated on `4^k` points instead of `5^k`.
  By a count of operations that saves 28% of a grid of three rounds and nothing of a single round: about 2% of a job.

## What grids cost

Single rounds take 535 ns a gate and 21 barriers. Widths 1, 2, 3, 3, 3 take 628 and 9. So twelve barriers
are bought for 12 ms a chunk, and 25 KB more of replies. In the first round, points 0 and 1 are rows that the
chunk has already checked, so they are not evaluated.

## Loading and slicing

A profile of `random` then showed 16% in running the gates: three multiplications a row, one after another.
Rows that do not read each other's results now run a vector at a time, which in the slicer is nearly all of
them, and values enter Montgomery form in bulk.

| | load before | after | slice before | after |
|---|---:|---:|---:|---:|
| rollup | 44 | 43 | 85 | 29 |
| random | 376 | 72 | 467 | 99 |

A Poseidon round is a chain, so loading a rollup chunk stays serial.

## A worker's memory: a guess that was half right

A worker with one `random` chunk of 2^17 peaks at 91 MiB, but in `bench` with 8 such chunks on 8 workers
the largest peaked at 339. We blamed the decoding of prefetched keys, which saves 3% of a job once,
and removed it (773f2a4). Over a short run the peak fell from 245 to 179 MiB. Over a
long one it did not fall at all (374).

The timelines gave the rest. On an overloaded machine every worker is sometimes late: in 32 chunks a job
there were about 120 MSM steps where 96 are needed, and after seven jobs one worker had been given 25 of the
chunks and had kept their keys. So that peak is a cache doing its job, bounded by `--memory-size`. The same
hedging is in these figures, taken at a load average of 70 to 130 on 32 cores (2^20 gates, 8 workers):

| | worker CPU a gate | yardstick | ratio | target |
|---|---:|---:|---:|---:|
| random | 6.7 µs | 4.9 | 1.38 | 1.25 |
| bits | 3.4 | 4.8 | 0.70 | 0.7 |
| random, portable | 27.2 | 5.0 | 5.5 | 5 |

One worker with nobody to hedge against, on the same machine, used 4.6 µs a gate on `random`.

## Setup and keys

At 2^20 gates, in seconds of CPU with the operating system's share. The files are the same bytes.

| | setup | keygen: rollup | random | bits |
|---|---:|---:|---:|---:|
| arkworks | 99 | 22 | 58 | 9.5 |
| kernels | 2.4 | 3.1 | 10.3 | 4.1 |

Three quarters of the first setup's time was spent in the operating system; it went away with the library's
batch multiplication, and we did not find out why. Key generation sums the points of each kind of gate once,
for all five selectors.
