# Field arithmetic on two kernels

**The problem.** A gate costs five MSM terms and about 70 field multiplications, and an MSM is itself nearly all field multiplications. arkworks
takes 18 ns for one. AVX-512 IFMA can do it in 2, but no crate has that for BN254, a rented fleet is mixed, and a worker whose kernel differs by
one byte is convicted. So we need two kernels, and as little as possible written twice.

Figures are from one thread of an AMD EPYC (Zen 5, 3.2 GHz by a chain of multiplies) that was **busy with other work throughout**. They are the best of many short runs.

## What is in memory

| | for | against |
|---|---|---|
| each kernel's own layout (limbs, radix `2^260`) | loads are free | every table and every type that holds one is generic over the kernel; 40 bytes an element |
| plain arkworks elements (**kept**) | tables, caches and tests know no kernel; gathers and even/odd splits take the same instructions as loads | a transposition on each load and store, and a shift by 4 bits in each product |

Only the second was built, because its price could be measured by itself. Taking the shift out of four of the six products of a curve addition (their factors
of 16 cancel in the shared inversion) changed an MSM from 817 to 815 ns a point, so that was dropped as well.

## One invariant

Fully lazy limbs would make a sum five instructions, but then every formula in the prover needs its own bound, and a mistake shows only on rare values.
Here every value is below `2p`, always. To make that cheap, a sum is reduced by looking up a multiple of `p` from its top four bits (28 instructions, where an exact
comparison takes 39), and three fused operations reduce once where they would have twice or more.

A wrong first idea, caught on paper: compare only the top limb with that of `2p` and subtract. Its slack doubles with each addition, and overflows after about 45 doublings.

## Latency was the limit

The first kernel had 8 lanes. The processor starts two IFMA instructions a cycle, so a product should take 1.8 ns an element. Timed alone, in a throwaway loop:

| ns an element | independent products | each needs the last |
|---|---:|---:|
| 8 lanes | 2.79 | 3.38 |
| 8 lanes, three columns cleared at once by precomputed powers | 2.44 | 3.30 |
| 16 lanes, the two reductions alternating (**kept**) | 2.17 | 2.22 |
| 16 lanes, and three columns at once | 2.06 | 2.08 |
| 16 lanes, product and reduction row by row | 2.86 | 2.89 |
| 24 and 32 lanes, row by row | 2.57, 2.68 | 2.63, 2.95 |

We had expected the processor to overlap neighbouring products by itself. It does not look far enough ahead. The 5% of the fourth row was not worth a second argument about bounds.
The 8-lane kernel is in `707d4c7`.

## Dispatch

Intrinsics are fast only inside a function compiled for their features. Marking everything `inline(always)` achieves that, until somebody's closure is not inlined
and each *instruction* becomes a call. So each *operation* is a function with the features, which the compiler may inline or not: the worst case is a call for each operation.
Forcing all of them inline changed nothing (815 against 815 ns a point), and neither did `target-cpu=native` (811).

## Inversion

A batch of 1,024 curve additions takes about 30 µs, and small MSMs are mostly inversions. In the first profile arkworks' inversion was 10% of a large MSM.

| | one inversion |
|---|---:|
| arkworks | 6.4 µs |
| crypto-bigint 0.7, variable time (`5ba4f33`) | 4.5 µs |
| our division steps, 84 lines (**kept**) | 1.7 µs |

## The portable kernel

We expected to beat arkworks' product by skipping its final subtraction. We did not: an inner product takes 19 ns an element against 18. Half of the samples are on moves, because
plain x86-64 multiplies only through two fixed registers. The portable MSM's gain is all from the algorithm. Tried, in ns a point of an MSM of 2^14, each pair run together:

| | with | without |
|---|---:|---:|
| two plain chains of carries in place of one mixed | 4,427 | 3,952 |
| the product as a function call | 4,333 | 3,952 |
| compiled for BMI2 and ADX | 3,697 | 3,845 |

4% does not pay for a third kernel. Assembly with `mulx` and `adx` might, on fleets without IFMA. It was [tried later](avx2-kernel.md), and AVX2 beat it.

## Result

| ns an element, `cargo bench -p shardproof-kernels -- field` | IFMA | portable | arkworks |
|---|---:|---:|---:|
| inner product | 3.9 | 19.4 | 18.0 |
| fold, for each value read | 2.7 | 13.5 | |
| eight products and eight sums, in registers | 26.6 | 156 | |
| inverse, 1,024 at once | 10.3 | 57.8 | |

## Can the checks fail?

Seven bugs were planted, one at a time, and the tests caught each: no margin in the table of multiples, a margin of the wrong sign, `p` not seen as zero,
`p` in place of `2p` under a difference, a borrow lost when top words are equal, opposite points taken as equal, and an unreduced `y` accepted.
Each fuzz target ran for ten minutes under AddressSanitizer with overflow checks (207,144 field programs, 88,919 curve inputs) and found nothing.
The tests also pass when built for aarch64 and run under QEMU.
