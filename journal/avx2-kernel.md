# A kernel without AVX-512

**The problem.** Many rented machines have no AVX-512, and there a gate cost 3.6 times as much. That lost to Groth16 on nearly every real circuit.
A third kernel is more code that can get a worker convicted, so it had to win by a fifth.

Figures are from one thread of a **busy** Xeon (Emerald Rapids, about 3 GHz), the best of many short runs. It has AVX-512, which these kernels do not use.
**No processor without AVX-512 was measured.** AMD's Zen 2 and 3 also have adders beside their two multipliers; Intel's older cores do not, and will gain less.

## Four tries

| ns | eight products and sums | MSM of 2^16, a point | `random` chunk of 2^16, a gate |
|---|---:|---:|---:|
| portable | 183 | 3,290 | 23,460 |
| MULX and ADX, in assembly (`254d219`) | 169 | 3,030 | 22,240 |
| AVX2: integer limbs, multiplied as doubles (`254d219`) | 138 | 2,870 | |
| AVX2: signed limbs kept in doubles | 151 | 2,890 | |
| the same, with the order of instructions fixed | 108 | 2,380 | |
| the same, with carries that wait for no other (**kept**, `62ec2a1`) | 92 | 2% less, at 2^14 | **15,470** |
| IFMA, for comparison | 37 | 960 | 6,460 |

The kept kernel takes **0.66** of the portable one's time for a chunk: 0.72 in the MSMs, and 0.44 in the sum-check. The last column is the mean of two runs of all four
kernels at once (`cargo bench -p shardproof-prover -- random 16`), which agreed within 0.4%.

**MULX and ADX.** The [earlier guess](field-kernels.md#the-portable-kernel) was that moves held the portable product back. They did not. One `mulx` with its two
additions takes 0.43 ns in a bare loop, so 32 of them take 14 ns, and the portable product takes 20. It won 5%, and was removed (`04be826`).

**Integer limbs.** Two fused multiply-adds give the high and low halves of a 51-bit product, and their bits are summed as integers: five instructions a product of limbs.
Limbs have 51 bits, since with 52 the trick needs rounding towards zero, and Rust does not allow the mode to be changed.

**Signed limbs.** With limbs of either sign, four products fit in one running total, so the high halves add up for free and nothing is converted between products.
Arithmetic instructions fell from 740 to 560 for eight products, and **the time did not move**. We had counted instructions, and the limit was their order:
the compiler finished one half of the lanes before it began the other, and began products so early that it spilled 167 of them.
An empty `asm!` after each step keeps the order of the source, and took off two sevenths.

The price of five limbs is a radix of `2^255`. Registers hold half of what memory does, so reading halves and writing doubles. Both cost about twice what they did with integer limbs.

**Not built.** Nine limbs of 29 bits on the integer multiplier: about 770 instructions for eight products, by a count on paper, and longer sums.

## Can the checks fail?

Uniform elements come nowhere near the bounds of a column, so a new law multiplies elements whose signed limbs are all as large as they can be.
Three faults were planted. The new law caught two: one total for the fifth column, and a total that starts too low. Leaving out the split of the eighth column was not caught.
The proof of the bound needs it, and no input that we tried does.
The field and curve fuzz targets ran for 150 s each on all kernels, with overflow checks and no sanitizer (294,006 inputs), and found nothing.
The pinned digests of the chunk function are checked on every kernel that the processor has.
A `market` run of `payments` with rogues on AVX2, other workers on any kernel and the coordinator on IFMA convicted only its liar, and its eight proofs had the bytes of one machine's.
