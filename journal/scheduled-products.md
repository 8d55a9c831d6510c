# The AVX2 product, in an order that was searched for

**The problem.** [The target](the-target.md) is missed on AMD's Zen 3, where a batch costs workers 49 core-seconds, three quarters of it in MSMs. [Earlier tuning](workers-cpu.md) was done on processors with AVX-512.

**The result.** On Zen 3 an MSM takes 0.79 to 0.81 of its time. A worker's part of a whole job takes 0.85 to 0.87, where we had aimed for 0.67. IFMA is unchanged, and so is every proof.

| busy, ns a point: medians and ranges of four alternating runs | 2^13 | 2^15 | 2^17 |
|---|---:|---:|---:|
| before | 3,392 (3,259–3,433) | 3,053 (2,984–3,094) | 2,656 (2,615–2,693) |
| after | 2,668 (2,644–2,738) | 2,435 (2,357–2,486) | 2,142 (2,084–2,164) |

**The method.** Rented Zen 3 machines of 32 virtual cores at 3.1 to 3.2 GHz, which count no cycles. Figures are a thread's CPU time, with variants taking turns or running side by side.
*Busy* means all 32 threads. Other tenants then use most cores' second threads, and how much differs by host and by minute, so **compare only figures of one table**.

## The roofline

| Zen 3, measured in bare loops | a whole core | a shared core |
|---|---:|---:|
| vector operations a cycle, of two adders and two multipliers | 3.2 to 3.4 | 2.4 |
| instructions a cycle | 6 | 3, and 2 in a loop of 5,000 |
| vectors loaded a cycle | 2 | |

Eight products take 460 vector operations, so one takes at least 5.6 ns on a whole core and 7.7 on a shared one. It took 9.0 and 14.1, and now takes 7.1 and 11.3.
An addition of points is six products and about a seventh in sums and conversions, and an MSM of 2^17 takes 19.3 additions a point. That makes 1,020 ns a point on a shared core, so we are at twice the limit.

## What bound the product

**Not the count of instructions, as we first thought.** Assembly with 622 of them, for the compiler's 789, took 0.94 to 0.99 of the time. Changing that code so that it computed nonsense showed why:

| ns a product | idle | busy |
|---|---:|---:|
| the compiler's | 8.9 | 11.5 |
| 622 instructions, in an order chosen by hand and a list scheduler | 8.8 | 10.9 |
| the same, with no instruction waiting for another | 6.8 | 9.5 |
| the same, with no operand in memory | 6.8 | 8.8 |
| neither | 5.7 | 7.6 |

So loads and waiting cost about as much as each other, and fewer loads alone did not help: a version with 170 for about 300 took 8.8 ns too.
With sixteen registers, the two and the count of instructions can only be traded against each other. We wrote a rough model of the core, and let simulated annealing choose the order and what stays in registers.

| | instructions | loads | the model, cycles | idle, cycles | idle, ns | busy, ns |
|---|---:|---:|---:|---:|---:|---:|
| the compiler's | 789 | | | 230 | 9.0 | 14.1 |
| a plain order | 661 | 170 | 253 | 226 | 8.8 | 13.2 |
| searched, with loads nearly free | 677 | 305 | 186 | 191 | 7.5 | 12.4 |
| searched, with a toll of 0.4 cycles on each load and instruction (**kept**) | 662 | 246 | 185 | 183 | 7.1 | 11.3 |
| searched, with a toll of a cycle on each load | 666 | 142 | 196 | 201 | 7.9 | 11.6 |
| searched, four lanes at a time | 630 | 174 | 258 | 236 | 9.2 | 12.8 |

The sizes of the model's queues hardly mattered. The order suits Zen 5 too: 0.84. **No Intel processor was measured.**

The price is assembly in the repository, and the program that writes it. A test runs each file on symbols, and finds the very expressions whose bounds are proved in `examples/schedule`.

## What each change gained

| on a busy Zen 3 | by itself |
|---|---|
| 460 operations for 494: a column takes the high part of the one below in one operation, and two columns are absorbed where they were settled. With it, 661 instructions for 789. | a product 0.93 |
| the searched order | a product 0.86 more |
| points are read without carrying their limbs, carries need no copies, and operands are no longer copied to the stack: 1,050 instructions around the products, for 1,350 | not timed apart. The products' gain explains about 0.87 of an MSM, and this the rest. |
| no routine for squares | an MSM 1.00 at 2^17, and 0.97 at 2^15 |

`cargo bench -p shardproof-prover --bench job` ran once as 32 processes on a Zen 3, eight for each row. Each had one witness in all sixteen lanes, and chunks of 2^13 rows. Jobs had ten barriers.

| mean ms | loading | `wires` | `lanes` | `helper` | `rounds` | `open` | all |
|---|---:|---:|---:|---:|---:|---:|---:|
| `payments`, before | 257 | 3,128 | 524 | 206 | 1,035 | 2,473 | 7,664 |
| after | 236 | 2,572 | 521 | 182 | 944 | 2,172 | 6,665 |
| `sha256`, before | 239 | 766 | 590 | 242 | 1,070 | 2,790 | 5,738 |
| after | 225 | 676 | 514 | 192 | 907 | 2,300 | 4,852 |

There the MSMs' steps took 0.82 to 0.88. Both `open`s do about the same work, and differ by up to an eighth.

## What failed

The first rows are code that only had the right instructions and dependences. They are in a commit that the next one reverts.

| | idle; busy, against 8.8; 10.9 ns a product |
|---|---|
| MULX and ADX | 16.6; 21.1 |
| one or two MULX products woven into each eight | 8.2; 10.8 and 7.6; 10.3. Two gain 5% on a busy core, for a second form of every point. |
| nine limbs of 29 bits on the integer multiplier | 10.5; 12.6 |
| ten limbs of 25.5 bits, whose products are exact in one operation | 12.9; 15.0 |

| an MSM on a busy core | 2^17 | 2^15 |
|---|---:|---:|
| 512, 1,024 or 4,096 additions an inversion, for 2,048 | 1.05; 1.01; 1.01 | 1.04; 1.01; 0.98 |
| windows of at most 13 or 14 bits | 1.04; 0.99 | |
| a bucket priced at one addition, with up to 16 bits | 1.01 | 0.98 |
| a quarter or four times the buckets in a task | 1.02; 1.02 | 1.01; 1.02 |
| the endomorphism | 1.06 | 0.98 |
| prefetching half as far ahead, or the handles too | 1.01; 1.01 | 1.00; 1.00 |
| sums and differences as calls, for a smaller loop | 1.07 | 1.07 |

Rejected by counting:

- **Karatsuba.** A product of limbs is five instructions. Sharing the diagonal saves ten of them in 25, and the differences and sums give back nearly all.
- **Shifted copies of a factor that two products share** save 4% on four products of six.
- **Stored multiples** would leave 15 additions for 19. But a table of 128 MB takes about twelve MSMs to make, so it repays after some 50 openings. `wires` could not use it, since it first sums the points of equal values.

## What is left

Products are 61% of an MSM, the sums, conversions and cache misses around them 24%, and dealing the terms 9%. Nothing that we found would take off more than a twentieth.
