# Shared reductions, short integers and short MSMs

**The problem.** `curve` and `bigint` gain nothing from [quintic rows](quintic-rows.md), and took 0.98 and 0.92 of 80150ee's CPU against an aim of 0.85.
A profile gave about two thirds of their time to MSMs, and a quarter to the sum-check. The service cuts them into chunks of 2^13 rows, so most of those MSMs are short.
In a stacked job of 16 witnesses, `wires` and `open` are about 70% of the time.

**The method.** The machine, a Zen 5, had three to eight times as much work as cores, and runs in turn differed by up to a half. So all variants shared one core at the same time, and were compared by CPU time.
Figures are medians of three such runs of `cargo bench -p shardproof-prover --bench job -- 13 CIRCUIT WITNESS...`. A step of 0.02 is within the noise. Every variant gave the same proof on both kernels.

## What each change gained

| a whole job of `curve`, as a share of the row above | AVX2 | IFMA |
|---|---:|---:|
| Up to five products share one reduction (`7b77fd22`) | 0.97 | 0.98 |
| Addresses and multiplicities are converted with one limb, not a whole product (`d1666432`) | 0.96 | 0.98 |
| Four rows are bound with one reduction (`718921ee`) | 0.99 | 1.00 |
| GLV up to 2^13 terms, and an addition's rare cases out of line (`a11c515f`) | 0.94 | 0.95 |
| Variables with one value are one term of a column (`a874f6fd`) | 0.98 | 0.98 |
| **All, as a share of the start** | **0.85** (0.77 to 0.87) | **0.89** (0.88 to 0.95) |

We had expected a tenth from the first row, since a further term costs half a product. Few products of the wiring's constraint are only added together, and the walk's additions remain.

The rare cases alone took 3% off an MSM of 2^17 with IFMA, and nothing with AVX2. Inline, they made the compiler copy every operand of the usual case.

| GLV alone, as a share of an MSM's time | 2^6 | 2^10 | 2^13 | 2^14 | 2^17 |
|---|---:|---:|---:|---:|---:|
| AVX2 | 0.86 | 0.92 | 0.96 | 1.00 | 1.03 |
| IFMA | 0.83 | 0.92 | 0.99 | 1.02 | 1.09 |

Equal values are merged only within one witness. The benchmark draws its witnesses from a small pool, so merging across them would have shown a gain that no tenant gets. `bigint` gained nothing from merging.

| 16 distinct witnesses of one payment, stacked, as a share of the start | `wires` | `open` | the job |
|---|---:|---:|---:|
| AVX2 | 0.95 | 0.95 | 0.95 (0.94 to 0.98) |
| IFMA | 0.93 | 0.86 | 0.92 (0.85 to 0.95) |

## What failed

| | result |
|---|---|
| IFMA's reduction with three independent steps in place of a chain (`7dae6937`) | 0.5% faster at 2^17. The chain had twice the samples of the product before it, and we took that for latency. An idle machine was not tried. |
| GLV at every size | Slower from 2^14 on, as above. |
| Windows chosen with a bucket at 1.5 or 3 additions, not 2 | Up to 8% slower below 2^16, and within the noise above. |
| 2^12 buckets a task, not 2^14 | Up to 8% slower. |
| 1,024 or 4,096 additions an inversion; fetching 64 points ahead | 0 to 3% slower. |

[Stored multiples](msm-chains.md#stored-multiples) were weighed again, by counting. Keys must not grow, so a worker would make them itself. At 2^13 they save 7 of 26 additions a term, for 18 times the basis's memory and 240 doublings a point.
That takes about eleven jobs to repay, and falls on workers that have just fetched their keys, who are already the fleet's slowest. They were not built.

## The aims for an addition are still missed

They were 0.7 of 80150ee's time. An MSM of 2^17 takes 1,773 ns a point (1,704 to 1,783) on an idle Zen 3 with AVX2, which is 90 ns an addition and 0.80 of [the earlier time](msm-chains.md). With IFMA an addition takes about 28 ns on the busy Zen 5.
Cycles were not counted. With AVX2, products are 69% of an MSM, and 410 of a product's 970 instructions only move data, since there are sixteen registers. With IFMA, additions are 72% and dealing 9%.

## Every run against 80150ee

[Performance](../docs/performance.md#what-does-a-proof-cost) has the commands and the ratios. The binaries had the prover of 0f6f0f0c, and were built before its last rebase. These are core-seconds on a Zen 3 with AVX2, which ran the nine circuits side by side and nothing else.

| | 80150ee's worker | the worker | `prove` | with `--O2`: 80150ee's worker | the worker |
|---|---|---|---|---|---|
| `payments` | 5.77, 5.13, 5.19 | 1.21, 1.09, 1.05 | 1.38, 1.46, 1.41 | 6.25, 6.30, 6.21 | 1.08, 1.01, 1.03 |
| `poseidon` | 2.85, 2.56, 2.57 | 0.54, 0.43, 0.36 | 0.48, 0.55, 0.60 | 4.00, 3.96, 3.81 | 0.41, 0.37, 0.36 |
| `sha256` | 2.34, 2.33, 2.23 | 0.91, 0.90, 1.00 | 1.55, 1.23, 0.98 | 2.20, 2.10, 2.23 | 1.02, 0.92, 0.95 |
| `curve` | 2.18, 2.03, 1.94 | 1.61, 1.69, 1.56 | 2.02, 2.06, 1.52 | 2.07, 1.86, 1.96 | 1.64, 1.52, 1.56 |
| `bigint` | 1.79, 1.80, 1.78 | 1.88, 1.47, 1.54 | 1.88, 2.13, 2.08 | 2.91, 3.10, 3.22 | 2.43, 2.35, 2.44 |
| halo2 `range` | 1.76, 1.80, 1.92 | 1.29, 1.32, 1.28 | | | |
| halo2 `poseidon` | 2.11, 2.18, 1.87 | 1.54, 1.37, 1.33 | | | |
| halo2 `ecdsa` | 3.53, 3.72, 3.53 | 3.29, 2.84, 2.80 | | | |
| halo2 `hash-a-row` | 11.49, 10.90, 11.19 | 9.19, 9.00, 8.86 | | | |

With IFMA the runs were on the busy Zen 5. The newer binary's command-line crate was not optimized, which may count against it.

| | 80150ee's worker | the worker |
|---|---|---|
| `payments` | 2.34, 1.75, 1.91 | 0.56, 0.45, 0.61 |
| `poseidon` | 1.23, 1.13, 0.96 | 0.18, 0.18, 0.15 |
| `sha256` | 0.73, 0.76, 0.73 | 0.46, 0.41, 0.33 |
| `curve` | 0.84, 0.66, 0.80 | 0.68, 0.65, 0.58 |
| `bigint` | 0.81, 0.72, 0.82 | 0.82, 0.72, 0.71 |
| halo2 `range` | 0.51, 0.64, 0.60 | 0.59, 0.62, 0.45 |
| halo2 `poseidon` | 0.53, 0.64, 0.65 | 0.58, 0.52, 0.42 |
| halo2 `ecdsa` | 1.12, 1.27, 1.18 | 1.05, 0.90, 1.17 |
| halo2 `hash-a-row` | 5.14, 5.37, 4.84 | 4.62, 4.46, 4.46 |
