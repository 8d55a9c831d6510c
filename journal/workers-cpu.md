# A stacked chunk without IFMA

**The problem.** On hosts with only AVX2, a batch of [the target](the-target.md) took about 60 core-seconds, so 15 a second filled 900 of 1,000 cores. Its leaders wanted fewer requests too.

**The result is modest.** With AVX2 a batch takes 0.84 to 0.87 of its earlier CPU. Ten barriers for twelve give about half of that back, which leaves 0.91 to 0.93. The MSMs, three quarters of the time, gained under a tenth.

**The method.** Sixteen witnesses of `payments` (4 payments), `sha256` (8 blocks) and `poseidon` (400 hashes), in chunks of 2^13 rows, scaled to 2^25 gates. Figures are one thread's CPU time, as medians of three runs.
The machine was a **very busy Zen 5** that counts no cycles, and whose cores share their vector units in pairs. Old and new shared one core at the same time. Equal code differed by up to a tenth in one step.
**No processor without AVX-512 was measured.** `cargo bench -p shardproof-prover --bench job` times the same steps. Every variant gave the same proof.

## By step

| AVX2, core-seconds: before → after (roofline) | `payments` | `sha256` | `poseidon` |
|---|---|---|---|
| deriving and checking | 2.1 → 0.8 | 7.3 → 2.5 | 1.9 → 0.6 |
| `wires` | 9.0 → 8.4 (3.6) | 8.2 → 7.8 (2.5) | 8.4 → 7.8 (3.5) |
| `lanes` | 2.0 → 1.6 | 7.9 → 5.5 | 2.6 → 1.9 |
| `helper` | 0.6 → 0.6 (0.2) | 2.5 → 2.1 (0.8) | 0.6 → 0.5 (0.2) |
| `rounds`: five narrow grids → three wide ones | 1.6 → 2.9 | 5.0 → 9.1 | 1.4 → 2.5 |
| `open` | 8.0 → 7.0 (3.0) | 25.4 → 24.1 (10.0) | 7.0 → 6.3 (2.6) |
| **all: before; after with twelve barriers; with ten** | **23.5; 19.7; 22.0** | **56.8; 49.5; 51.5** | **22.1; 18.8; 20.6** |
| the same with IFMA | 9.3; 8.8; 9.4 | 24.5; 21.7; 22.3 | 8.8; 8.0; 8.7 |
| width 4 in four lanes, AVX2: before → after | 22.3 → 19.4 | 44.2 → 35.8 | 20.5 → 16.8 |

The rooflines count curve additions alone. One takes 425 vector operations, and a core starts four a cycle at 3.55 GHz: 30 ns. A core that is shared has about half of that rate.
We measured 52 ns at best, and 70 to 77 under load. The field work has no roofline here.

## What each change gained

| | by itself |
|---|---|
| **The AVX2 product:** 784 instructions for 973, and 494 of arithmetic for 552 | a product 0.87 to 0.90, a sum of four 0.92, an MSM 0.91 to 0.96 |
| **Gates are checked in the vectors that derived them,** by programs with a row's zeros and units compiled in. A gate that a step solved exactly is skipped. | loading 0.30 to 0.37 with AVX2, and 0.38 to 0.58 with IFMA |
| **Deriving abreast from eight witnesses on,** not from eight lanes | with the row above, loading width 4 takes 0.17 to 0.27 with AVX2 |
| **A monomial's coefficient is multiplied in at the corners,** and five monomials share a reduction | `lanes` 0.70 to 0.80 with AVX2, of which the product gives a tenth; 0.68 to 0.85 with IFMA |
| **An opening's blocks are divided side by side** | 0.3 to 0.4% of a batch with AVX2, and 1% with IFMA |

Skipping a gate is the one change that could hide a false witness. It needs a constant slope of ±1, no power left out, a solved variable that is in one cell only, and no later write to the row.
We took each of those four conditions out in turn, and `lanes_refuse_every_gate_that_a_step_leaves_broken` caught each. If any gate fails, the earlier check runs and names the row.

### The product

A column's low part was split in four operations whenever it grew too large. Now the running total takes it in one, as a part of the next product.
Volatile reads keep operands in memory, where the compiler had copied them to the stack.

We expected 0.72 from counting instructions, and the first version, with 696, gained nothing. It read two operands for each product of limbs, and a core reads two vectors a cycle.
A bare loop of that pattern reaches 4.2 instructions a cycle, whatever their order, and the product is near that. Of about ten orders, the best puts the product's upper columns between the two steps of the reduction that wait for each other.

## Ten barriers

[Wider grids lost](fewer-barriers.md) for one witness. Sixteen lanes share their rounds, so the budget of points now grows with the square root of the lanes. Widths 1, 1, 1, 2, 3 become 2, 3, 3.
A leader makes a sixth fewer requests, a chunk's replies grow from 86 to 107 KB, and the workers pay 6 to 8% of a batch. An earlier trial, with four workers on the imitated internet, took 2.27 to 2.51 s a job against 2.53 to 2.62.
Where workers are the limit and leaders are not, this is a loss, so large chunks [now have eleven](around-the-msms.md#barriers).

A table of 64 rows would allow widths 2, 2, 3, with a quarter fewer points. By a count, that takes 4% off the workers and adds about as much to the leader. It was not built.

## Pay

Weights ignored a grid's width, so three wide grids would have earned half of what five narrow ones did. They are now paid by their points.
At first that raised some narrow grids too, by about a half. A new worker then found an honest 507f417b service's notes too low, and `earnings` told it to leave.
So only a grid with twice the points of a single first round is paid more, since no earlier version plans one. That underpays the last grid, by under 1% of a batch.

| ns a row with IFMA, sixteen lanes | `wires` | `lanes` | `helper` | `rounds` | `fold` | `open` |
|---|---:|---:|---:|---:|---:|---:|
| `payments`, measured | 12,709 | 1,297; 661 | 782 | 1,546; 1,675; 374 | 146 | 9,217 |
| `poseidon`, measured | 11,567 | 1,512; 646 | 700 | 1,342; 1,507; 326 | 129 | 8,604 |
| the weight | 32,000 | 1,864; 616 | 790 | 1,614; 1,257; 115 | 248 | 15,200 |

`wires` and `open` were too high before, and **we left them so**. A receipt is drawn up by the current weights, also for a run whose notes an earlier version signed, so a lower weight would give its workers a true claim against an honest service.
Lowering one takes a version of the weights in each run's record.

## What failed, or was not built

| | |
|---|---|
| Digits that are Eisenstein integers, in a commit that the next one reverts | The curve's six units leave a third of the buckets, and products fell by 13% at 2^15. But it reads three copies of each point, and splits every scalar. With AVX2 an MSM took 0.98 to 1.01 from 2^11 to 2^15, and 1.05 or more above. With IFMA it took 1.03 to 1.16. |
| Reading a point without carrying its limbs | 0.987 of an MSM, for a second invariant. With the inverse's product moved behind the square, 0.98. |
| Huge pages for the heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 0.97 with AVX2 and 0.95 with IFMA, in one run of `payments`. That is near the noise, and a worker's memory was not measured. |
| MULX beside the vector units | By a count, the product leaves an older core less than one of its six instructions a cycle. |
| Keeping each column's sums of points | They are 6% of `payments`, and would double the memory of a basis. [They were built later.](around-the-msms.md#sums-of-points) |
| Stored multiples for the combiner's five MSMs | Those always have the same points, and take 0.12 to 0.35 core-seconds a job with AVX2. By a count a table takes off 22%, for up to 64 MB a setup and about a second that a new leader would pay first. So they gained only what every MSM did. |
| Fewer threads for those MSMs | One of 2^14 to 2^16 terms takes 7 to 22% more CPU on eight threads than on one, and 37 to 84% more on 32. The count of additions does not explain it at eight. One thread would lengthen every job. |
