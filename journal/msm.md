# The MSM

**The problem.** Five full-size MSM terms a gate are four fifths of a worker's time. An earlier throwaway prototype showed that batched affine additions on IFMA are six times
as fast as arkworks, but it ignored doubling, cancellation, the identity and skewed scalars. Real columns are mostly bits or repeated values, and a hostile tenant picks the rest.

**How this was measured.** The machine (AMD EPYC, Zen 5) ran 25 to 90 other busy threads on 32 cores, and one binary varied from 650 to 1,200 ns a point. Best-of-N on that gave
an apparent 25% gain from more windows a task, which was noise. So variants were run *at the same time, pinned to the same core*, and compared by CPU time, on three cores at once.
**Compare only figures in one row or one table**, and expect an idle machine to be faster than all of them.

The additions were later [rebuilt as chains](msm-chains.md), which replaced the buckets of handles below.

## Conflicts

Additions in a batch must be independent, and two points for one bucket are not.

| | skewed scalars |
|---|---|
| defer the second point to the next batch (the prototype) | all equal: one addition for each inversion. Needs a second algorithm to fall back on. |
| sort by bucket, and add in trees | fine, but pays a sort and random reads of the points in every window |
| the two points leave the bucket together, and their sum arrives later like any point (**kept**) | no conflict can arise |

Only the third was built. It also turned out to be the only routine needed: summing buckets by rows and columns, pairwise sums, sums by group and fixed-base multiples are all
"add this stream by key".

Equal `x` is not tested for. It makes the batch's product of denominators zero, and then the batch is redone by the complete law.

## From the first version to this one

| ns a point | 2^10 | 2^14 | 2^17 |
|---|---:|---:|---:|
| buckets hold points, 8 lanes, arkworks' inversion (`6c32250`) | 2,231 | 1,498 | 1,255 |
| buckets hold handles; 16 lanes; fused operations; crypto-bigint's inversion (`5ba4f33`) | 1,765 | 1,217 | 978 |
| our inversion, and prefetching (**kept**) | 1,516 | 1,020 | 759 |
| arrivals in bursts, digits vectorized (`6dcf390`) | 1,551 | 1,086 | 837 |

In the first, 28% of all samples sat on the one instruction that copied a bucket into the batch. With handles the bucket is fetched while the multiplier works.

Products are now about 40% of the time, and feeding the buckets about 23%. Three attempts on the feed failed, each on a wrong guess about what it waits for:

| at 2^17 | with | without |
|---|---:|---:|
| fewer instructions: bursts, as above | 837 | 759 |
| fewer misses: prefetch the next block's points during the additions | 719 | 721 |
| no copy: handles that point into the bases (`981536a`) | 683 | 663 |

Also no better than 721 in that run: batches of 512 (763) or 2,048 (736), and reading the points again in place of keeping them for the second pass (792). Huge pages gave 709.
At 2^20, windows of at most 14, 15, 16 and 17 bits gave 813, 769, 770 and 812.

## GLV and precomputation

Both trade scalar length for points, so their best case can be timed without building them: `k·n` points with scalars of `254/k` bits. That leaves out GLV's splitting of scalars and the
making of tables, and counts recoding `k` times.

| ns for each original point | plain | k = 2 (GLV, or one table) | k = 4 | k = 16 |
|---|---:|---:|---:|---:|
| IFMA, 2^14 | 1,091 | 968 | 976 | 1,344 |
| IFMA, 2^17 | 847 | 880 | 908 | 1,296 |
| portable, 2^14 | 3,915 | 3,662 | 3,544 | 3,328 |
| portable, 2^17 | 3,103 | 3,134 | 3,256 | 3,552 |

Nothing at 2^17, and at most 15% at 2^14 before their own costs. A table takes at least 127 doublings a point, which is more than a whole proof of the chunk, and a worker that
takes over a chunk would pay it when it is most needed. **Neither was kept.** GLV came [later](shared-reductions.md), for short MSMs.

## Small values

A scalar is taken as `s` or `s − r`, so small negatives are short. Scalars of one word get their own windows, and zeros none. Recoding then showed as a large part of the cost of bits, and
removing its branches took two-bit scalars from 61 to 47 ns.

## Result

| ns a point, run together | 1 | 2^4 | 2^8 | 2^10 | 2^12 | 2^14 | 2^16 | 2^17 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| IFMA | 89,150 | 12,563 | 2,888 | 1,846 | 1,318 | 1,150 | 1,039 | **995** |
| portable | 88,735 | 20,887 | 9,409 | 6,940 | 5,210 | 4,571 | 4,157 | **3,915** |
| arkworks | 128,610 | 35,230 | 17,647 | 13,224 | 10,513 | 9,708 | 9,847 | **9,016** |

At 2^17 that is 9.1 times arkworks with IFMA and 2.3 times without. The prototype was 6.4 times, on another processor.

No input is slow. The worst found is every addition a doubling, which takes the second try in every batch (`cargo bench -p shardproof-kernels -- msm`, 2^17 points, best of at least three, busy machine):

| ns a point | IFMA | portable | arkworks |
|---|---:|---:|---:|
| full-size | 762 | 2,472 | 7,336 |
| all zero | 9 | 16 | 10 |
| bits | 32 | 95 | 151 |
| bits, 19% small negatives, 1% full-size | 47 | 164 | 301 |
| 64 bits | 193 | 784 | 1,784 |
| all scalars equal | 517 | 2,242 | 4,795 |
| all points equal | 826 | 3,687 | 5,885 |
| both | 965 | 4,834 | 5,970 |

**Threads.** Tasks are groups of windows, and also shares of the points when there are more threads than windows. The width is chosen for the number of threads.
A chunk's three wire commitments went from 1,757 to 521 ns a gate on four threads. The first version was 18 times as fast on 32 threads as on one; the machine has not been idle enough to repeat that.

**What is left.** Every full-size MSM ends with 254 doublings and up to as many additions in arkworks' projective coordinates, 70 to 150 µs. An opening has one MSM for each variable, so
that matters for chunks of 2^10 and not for 2^17. The last steps of all of an opening's MSMs could share the lanes.
