# An MSM's additions, in chains

**The problem.** On a Zen 4, an addition inside [the MSM](msm.md) took 163 cycles with IFMA against the multiplier's limit of 72, and 333 against 105 with AVX2.
The aims were 115 and 230, which is 0.7 of the time. Each addition copied a point into a pool, converted two points to limbs and converted one back.

**The result misses both aims.** At 2^17 an MSM takes 0.81 of its earlier time with AVX2, and 0.80 to 0.95 with IFMA.

## What each change gained

Each variant shared one core of a very busy Zen 5 with the earlier code, and the two were compared by CPU time. Shares at 2^17 vary by 0.1 with what the neighbours do to the cache.
Each row includes those above it.

| share of the earlier time | IFMA, 2^15 | IFMA, 2^17 | AVX2, 2^15 | AVX2, 2^17 |
|---|---:|---:|---:|---:|
| a counting sort by bucket, and running sums that stay in limbs | 1.08 | 1.08 | 0.97 | 1.03 |
| terms dealt into the order of use, vectorized digits, and prefetches between products | 0.93 | 0.97 | 0.87 | 0.88 |
| products in place | 0.81 | 0.86 | 0.85 | 0.89 |
| 2,048 additions an inversion | 0.80 | 0.85 | 0.88 | 0.89 |
| an aligned stack for AVX2, and unrolled dealing (`66490e2`) | 0.80 | 0.87 | 0.83 | 0.86 |
| one sweep a step (`a7d8915`) | 0.82 | 0.87 | 0.81 | 0.87 |
| huge pages for the points (`9253c58`) | | 0.80 to 0.85 | | 0.80 |
| the final code again, at nine times as much work as cores | 0.84 | 0.95 | 0.81 | 0.80 |

We had expected the first row to meet the aim by itself. The sort took 15% of its time, and prefetching sixteen points at once another 18%.

The AVX2 product spills to the stack, and the compiler had aligned that to only 16 bytes. One spill slot had a sixth of the product's samples.
Aligning the stack took 4 to 12% off an MSM, and serves the sum-check's products too.

One sweep gained nothing by itself. It was kept because it needs no separate queue of prefetches. Huge pages by themselves gained 9 to 26% at 2^17, and nothing at 2^15.

## On an idle Zen 3, which has no AVX-512

Medians and ranges of three alternating runs of `cargo bench -p shardproof-kernels -- "msm size"` and `cargo bench -p shardproof-prover --bench chunk -- rollup 17 powers`,
with a worker's allocator thresholds.

| ns a point or a row | before | after |
|---|---:|---:|
| AVX2, 2^4 | 16,689 (16,681–16,722) | 17,930 (17,921–17,955) |
| AVX2, 2^15 | 2,550 (2,528–2,584) | 2,032 (2,010–2,055) |
| AVX2, 2^17 | 2,214 (2,209–2,278) | 1,789 (1,764–1,800) |
| AVX2, 2^20 | 1,979 (1,963–1,988) | 1,638 (1,632–1,668) |
| AVX2, a whole `rollup` chunk | 13,017 (12,891–13,021) | 10,731 (10,687–10,741) |
| portable, 2^17 | 3,408 (3,360–3,429) | 3,539 (3,529–3,586) |

**The costs.** A portable MSM is 4 to 8% slower, since it has no conversions to save and still pays for the dealing. MSMs of sixteen points or fewer are 7 to 13% slower.
A process that runs MSMs of 2^17 on one thread peaks 6 MB higher.

## What failed

| | result |
|---|---|
| the AVX2 product's upper columns between the steps of its reduction (`bb29757`) | no change |
| windows of at most 14 bits | no change |
| prefetching the list of handles in the single sweep | between 2% faster and 4% slower |
| the portable product in place as a call, or with its operands swapped | 1 to 3% slower |

## Stored multiples

A trial on the earlier code kept a copy of the basis for each window, and took 0.77 to 0.84 of the time. That costs 1 KB a row: 128 MB for each chunk of 2^17, where a basis is 8 MB.
Sixteen such bases would fill a worker's 2 GiB. A table also takes about twenty jobs to repay, and a worker that takes over a chunk has none. They were not built.

## What is left

With IFMA, dealing and digits take 15% of an MSM, and inversions 4%. With AVX2, products take 60%, and each needs about 970 instructions for 550 of arithmetic.
