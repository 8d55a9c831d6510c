# What a worker does around its MSMs

**The problem.** Without IFMA a batch of [the target](the-target.md#the-tenth-question) took 49 core-seconds, and about 33 would meet it. This entry is about everything but the MSM itself and the field's product.

**The result.** A chunk takes 0.84 to 0.90 of its CPU with AVX2, and 0.88 to 0.91 with IFMA. Proofs keep their bytes. MSMs are now over three quarters of `payments`, and we found few terms to leave out.

**The method.** `cargo bench -p shardproof-prover --bench job`, with 16 distinct witnesses of each default circuit, in the target's chunks of 2^13 rows. Old and new shared one core of a **very busy Zen 5** at the same time, three times.
Figures are one thread's CPU time, for a worker that has served the chunk before. No Zen 3 was measured.

## Where a real worker's time went

A worker process with one thread and AVX2 served `payments` with three jobs in flight. MSMs and sums of points had about 63% of its samples, `rounds` 14%, `lanes` 8%, and mixing columns for the opening 3%.
The operating system had 4%, of which page faults were 1.5. Hashing, decoding, signing and TLS did not show. So the process adds little to the chunk function.

## What each change gains by itself

| AVX2, ms: before → after; share of the batch | `payments` | `sha256` | `poseidon` |
|---|---|---|---|
| **Eleven barriers for ten,** in `rounds` | 605 → 341; 5.8% | 597 → 338; 7.8% | 188 → 105; 5.1% |
| **Keeping each variable's sum of points,** in `wires` | 1,797 → 1,646; 3.3% | 505 → 390; 3.5% | 656 → 604; 3.2% |
| **Bits and fifth powers,** in `lanes` | 370 → 287; 1.8% | 379 → 252; 3.8% | 158 → 111; 2.9% |
| All, after over before, in each run | 0.90; 0.88; 0.90 | 0.86; 0.84; 0.84 | 0.90; 0.87; 0.89 |
| The same with IFMA, once | 0.91 | 0.88 | |
| In a lone job's chunks of 2^9 rows, once: AVX2; IFMA | 0.95; 0.99 | not run; 1.00 | |

With [the new order of the product](scheduled-products.md) too, three real workers proved nine batches of `payments` for 4.24 µs a row, where they had taken 5.59. A worker's peak rose from 175 to 229 MiB, and a chunk's replies fell from 107 to 88 KB. That is one run of each, side by side on the busy machine.

### Barriers

| widths of the grids | barriers | points a row | `rounds` of `payments`, ms |
|---|---:|---:|---:|
| 2, 3, 3, [as before](workers-cpu.md#ten-barriers) | 10 | 24.3 | 605 |
| **1, 2, 2, 3** | 11 | 12.5 | 341 |
| 1, 1, 1, 2, 3 | 12 | 9.0 | 297 |

On the rented machines a light barrier took about 0.2 s at half the rate, and 0.3 s at the full one. With the fleet 76% busy, 6% less work shortens a plain queue's wait by a fifth, which is about a second there. That is an estimate, and was not run.
The twelfth barrier would buy only 1% more. What a grid costs grows with the chunk and a barrier's price does not, so the bound is on a whole grid's points. Chunks of up to 2^12 rows, and so lone jobs, keep their schedules.

### Sums of points

A variable is in about three cells of its column. Adding their points took an eighth of the additions of `wires`, in every job. The sums follow from the shard and the basis alone.
A worker makes them when a second job finds both keys decoded, so a hedge, a replay and `prove` pay nothing. They take 8 MB more for a chunk of `poseidon`, about 14 for `payments` and 23 for `sha256`, within `--memory-size`.

That gains only while keys stay decoded. We played the requests of the scheduler's model, for a quarter of the target, against [the rule that keeps them](lean-workers.md#memory).

| keys stay if they served | chunks that decode them | that find the sums | most sets held: the median worker; the worst |
|---|---:|---:|---|
| **3 of the last 32 runs (kept)** | 6.4% | 90% | 5; 10 |
| 2 of 64 | 3.6% | 94% | 5; 12 |
| always | 3.0% | 94% | 5; 12 |

The difference is about 0.3% of a batch, so the rule is as it was.

### Lanes

A monomial of bits is a small integer at each point, so its coefficient needs no product in the field. A fifth power along one variable follows from five products, where its six points took twelve.
By a count we expected half of `sha256`'s `lanes` to go, and a third went. Working out the coefficients, and the second grid, whose values are no longer bits, are the rest.
**With IFMA this gains nothing:** `lanes` took 0.95 to 1.11 of its time, which is under 1% of a batch either way.

## Terms that cannot be left out

`payments` has 878,000 long scalars in `wires`, for 971,000 rows in all lanes. Zeros, repeats within a lane, and short or negative values already cost little.

| | |
|---|---|
| Variables that have one value in every lane | 0.2% of those terms. |
| Any value that recurs in another lane | 7.4% of them, or 3% of a batch. **Not built:** the lab draws its 16 lanes from a pool of eight witnesses, so the benchmark would have shown over half of `wires` gone, which no tenant would see. |
| A value and its negative | A few dozen terms in a chunk. |
| A variable that is in two columns | Each column has its own commitment, so no addition is shared. |
| The quotients of `open` | Each is `ξ` times the next plus a cell's mixture, so it is long even if all cells are bits. Grouping by the powers of `ξ` takes hundreds of additions a row, where the MSM takes 21. |
| Stored multiples of a chunk's points | By a count they take a quarter off the MSMs, for 280 MB a chunk, and repay their making after 55 jobs. |

The combiner's time at the end of a job was not changed.

## The worker's queue

Field work already went before any MSM that had not begun, and MSMs ran one at a time, the earliest turn first. But an MSM did not [pause](queues-at-workers.md#what-was-kept) for another tenant's later turn, which a market has many of. The two shared the core, and the barrier took twice as long.
It now pauses for those too, until its waits add up to 0.2 s more than it has run. So other tenants can about halve its speed, as they could before.

In the scheduler's model, without that bound, the median fell by 0.26 s and the 99th percentile by 0.8 s. It was not timed on real workers.
Pausing a later `wires` for an earlier `open` cost 0.7 s there. Stopping a cancelled MSM gained 1% of the CPU, and was not built.
