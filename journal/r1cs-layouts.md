# How wide a row for R1CS

**The problem.** We lost to Groth16 on SHA-256, big integers and Poseidon under `--O2`, which took 3 to 8 gates a constraint. A plain gate takes one more term
of a sum, and pays a helper term and an opening term for it.

**The gate.** With `n` wired cells it is `Σ qᵢ·wᵢ + w₀·Σ mᵢ·wᵢ + constant`, where the second sum leaves out the first and last cells. At `n = 3` that is the plain gate, so one
converter serves every width. A wider row takes `n − 2` terms of a sum, and holds a short factor without a variable for it. SHA-256's XOR of three bits has such a factor,
whose wires are on the right-hand side too. A helper serves three cells, so 3, 6 and 9 were built.

CPU seconds for one witness on one thread with IFMA, from `cargo bench -p shardproof-prover --bench layouts`. Medians of three runs in turn, on a busy machine.
They include reading the circuit and slicing. The choice that the converter now makes is in bold.

| circuit | rows of 3 | of 6 | of 9 | seconds, 3 | 6 | 9 |
|---|---:|---:|---:|---:|---:|---:|
| `bigint`, `--O1` | 474,274 | 227,920 | 193,222 | 3.37 | **2.38** | 2.39 |
| `bigint`, `--O2` | 657,002 | 273,088 | 218,078 | 5.39 | **2.88** | 2.82 |
| `curve`, `--O1` | 202,014 | 83,583 | 82,719 | 1.59 | **0.89** | 1.07 |
| `curve`, `--O2` | 207,691 | 83,513 | 82,649 | 1.64 | **1.01** | 1.07 |
| `payments`, `--O1` | 409,456 | 258,169 | 252,655 | **3.25** | 3.03 | 3.76 |
| `payments`, `--O2` | 993,789 | 325,740 | 241,645 | 8.39 | **4.03** | 3.78 |
| `poseidon`, `--O1` | 152,576 | 132,352 | 132,352 | **1.29** | 1.55 | 1.84 |
| `poseidon`, `--O2` | 578,295 | 185,850 | 131,834 | 4.87 | **2.24** | 2.05 |
| `sha256`, `--O1` | 452,925 | 163,536 | 147,470 | 2.84 | **1.54** | 1.78 |
| `sha256`, `--O2` | 440,430 | 159,647 | 143,838 | 2.80 | **1.42** | 1.66 |

| `--O1` | eight witnesses, 3 | 6 | 9 | one, portable kernel, 3 | 6 | 9 |
|---|---:|---:|---:|---:|---:|---:|
| `bigint` | 10.85 | 6.95 | 7.26 | 10.44 | 7.14 | 7.63 |
| `curve` | 6.23 | 3.54 | 4.09 | 4.92 | 2.90 | 3.54 |
| `payments` | 11.99 | 11.20 | 13.24 | 10.07 | 9.62 | 11.69 |
| `sha256` | 7.18 | 4.15 | 4.89 | 8.73 | 4.78 | 5.68 |

**Nine lost.** It beat six by at most 9%, on three circuits under `--O2`, and its proof has 47 columns against 31. It is in f5c7104,
and was removed in 4c0f879.

**The choice.** A plain row took about 8 µs and one of six about 11. A proof with six cells took 126,000 more gas under either setup: 1,553,756 against 1,427,562 with PST at 2^25 rows.
No price makes gas and CPU comparable for every tenant, so the rule is blunt: a row of six counts as 13, small circuits stay plain, and `shardproof convert` overrides it.

The converter then took no hint of the number of witnesses. With eight, and with the portable kernel, the same layout was fastest on all four circuits tried.

**Not built.** Bit checks that take no row: a row would then answer for several constraints, and the first that fails could no longer be named from the row alone.
Partial sums in local cells: a sum that spans rows must be wired. Poseidon under `--O2` still costs 1.7 times what it does under `--O1`, where it was 3.8.

## Columns, bit checks and a price for gas

Once [any cell could be solved for](derivable-values.md#solving-for-every-value), a gate's result no longer had to be in its last cell.

**Choosing columns.** A commitment has one term for each distinct variable of a column, and a helper has none on a row that leaves its three cells unused.
So each variable now keeps to the column that its products need, and a short gate keeps to the first three cells. Old and new ran at the same time on one core:

| CPU seconds, before → after | plain, one witness | six, one | plain, eight | six, eight |
|---|---|---|---|---|
| `payments` | 1.84 → 1.78 | 1.62 → 1.43 | 5.82 → 5.32 | 5.71 → 4.84 |
| `curve` | 1.02 → 0.98 | 0.69 → 0.66 | 3.09 → 2.92 | 2.11 → 1.84 |
| `poseidon` | 0.80 → 0.79 | 0.93 → 0.85 | 2.53 → 2.26 | 2.94 → 2.55 |
| `sha256` | 1.59 → 1.61 | 0.97 → 0.94 | 3.13 → 3.02 | 1.86 → 1.84 |
| `bigint` | 2.13 → 2.00 | 1.18 → 1.24 | | |

We had counted on 15% for one witness, and got 0 to 12%, with one loss. For eight it is 1 to 15%. Products force most of the repeats: `x·x` has `x` in two columns.

**Bit checks that take no row.** In `bigint`, 141,000 of 228,000 rows only said that a wire is a bit. Those wires are terms of a sum, four to a row. So a third layout has one more selector,
which checks the four middle cells. A selector for each cell would also catch the odd bits, for three more columns of gas; it was not built.
A circuit now records a source constraint for each *gate* of a row, so a bad bit is still named by its own constraint.

| at a load of about 20 | rows of six | with bits | one witness: plain | six | bits | eight: plain | six | bits |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| `bigint` | 227,920 | 86,720 | 2.23 | 1.23 | **0.64** | 4.15 | 2.64 | 1.73 |
| `bigint`, `--O2` | 273,088 | 133,732 | 3.36 | 1.53 | **1.12** | 7.24 | 3.91 | 2.95 |
| `sha256` | 163,536 | 124,220 | 1.60 | 0.87 | **0.79** | 2.75 | 1.60 | 1.61 |
| `curve` | 83,583 | 75,575 | 0.95 | **0.57** | 0.59 | 2.78 | 1.69 | 1.82 |
| `payments` | 258,169 | 244,827 | **1.88** | 1.53 | 1.59 | 4.91 | 5.00 | 5.14 |
| `payments`, `--O2` | 325,755 | 312,444 | 4.65 | **2.12** | 2.18 | 13.07 | 7.07 | 7.59 |
| `poseidon` | 132,352 | 132,352 | **0.85** | 0.97 | 1.03 | 2.21 | 2.49 | 2.80 |
| `poseidon`, `--O2` | 185,850 | 185,850 | 3.11 | **1.55** | 1.65 | 8.08 | 4.32 | 4.66 |

**The price.** In money, gas would always win: 130,000 gas buys hours of CPU. In latency it is free. So the converter multiplies the two, which needs no exchange rate, and the choices above are in bold.
Its CPU figures are rounded from this table, and know nothing of values: they overstate a circuit of bits, in every layout alike. Its gas is from
`cargo test --release -p shardproof-conformance every_layout -- --nocapture`, for a few rows, plus 5,300 for each doubling up to 2^25.

| gas, as measured | rows | one witness | eight |
|---|---:|---:|---:|
| plain | 2^5 | 423,246 | 627,524 |
| six | 2^4 | 551,035 | 948,284 |
| bits | 2^2 | 550,274 | 957,326 |

A further witness costs twice the gas in a wide row, so `--witnesses` moves circuits *towards* the plain layout. We had expected the opposite.

**Partial sums without wiring were not built.** A row sees only its own cells, so a sum that spans rows needs the wiring, or a rotation, which would change the protocol and all three verifiers.

## The regression against b28f2c6

`prove` on one thread had taken 1.2 to 1.56 times the CPU of b28f2c6, though workers took only 1.05 to 1.09. It kept one chunk a thread, and loaded the others again at each barrier,
so it paid ten times for the slower, interpreted derivation. It now keeps 2^20 rows. CPU seconds, medians of three in turn at a load of 25:

| | `rollup`, 2^19 | `random` | `bits` | `payments` |
|---|---:|---:|---:|---:|
| b28f2c6 | 3.02 | 5.61 | 2.17 | 2.35 |
| now | 2.77 | 5.88 | 1.91 | 1.89 |

That hides the cause and does not remove it: a larger circuit still reloads, and `prove` now also plans each shard's steps, which is a sixth of its time on `random`.

Workers are still behind on the generated circuits. µs of worker CPU a gate through the service, in chunks of 2^16, three runs in turn at a load of 20 to 60:

| | `rollup` | `random` | `bits` | `payments` |
|---|---|---|---|---|
| b28f2c6 | 3.67, 3.96, 4.45 | 4.22, 4.55, 5.14 | 2.20, 2.55, 2.66 | 3.96, 4.05, 4.14 |
| b280edb | 4.23, 4.31, 4.38 | 5.10, 5.27, 5.99 | 2.43, 2.61, 2.89 | 3.49, 3.87, 3.92 |
| ratio of medians; the aim was 1.05 | **1.09** | **1.16** | 1.02 | 0.96 |

Loading a `random` chunk takes about 400 ns a row, and took 72 when independent rows ran a vector at a time. The planner knows which steps are independent, so that is the next thing to try.

## The size of a chunk

| `payments`, one worker, median of three | 2^13 | 2^14 | 2^15 | 2^16 | 2^17 |
|---|---:|---:|---:|---:|---:|
| µs of worker CPU a gate | 5.10 | 4.76 | 4.14 | 3.89 | 3.72 |

The default aims at 2.5 chunks a worker, so a full-size circuit already has 2^17, and only small ones pay this. Larger chunks would leave some of their workers idle.
The default was **not changed**: the machine was too busy to measure what that would cost in latency.

Since then a tenant can [cut a circuit again](another-cut.md).

## Deriving a vector at a time

Loading was a tenth of a `random` job. Steps that follow each other and are independent now run as vectors. Nanoseconds a row to load a chunk of 2^16, the least of 120 runs:

| | `random` | `sha256` | `bigint` | `payments` | `curve` | `poseidon` | `rollup` | `bits` |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| one step after another | 457 | 299 | 344 | 142 | 311 | 128 | 148 | 125 |
| vectors, in the planner's old order | 437 | 338 | 229 | 156 | 280 | 140 | 160 | 150 |
| vectors, with steps sorted by depth within 2^11 rows (**kept**) | 108 | 185 | 205 | 152 | 318 | 145 | 171 | 139 |

Vectors alone gained little, because the planner follows each chain to its end. Sorting a whole chunk by depth did no better on `random` than sorting windows of it.
Circuits that are one long chain lose up to 25 ns a row, which is half a percent of a job.

| µs of worker CPU a gate, IFMA, chunks of 2^16 | b28f2c6 | ours | ratio of medians |
|---|---|---|---:|
| `random`, before, at a load of 20 to 55 | 5.05, 4.94, 4.23 | 5.91, 5.80, 5.30 | 1.17 |
| `random`, after, at a load of 70 to 190 | 5.52, 5.66, 5.53 | 6.35, 5.75, 6.03 | **1.09** |
| `rollup`, before | 4.23, 4.31, 4.22 | 4.59, 4.65, 4.80 | 1.10 |
| `rollup`, after | 4.79, 4.76, 4.36 | 5.19, 5.16, 5.19 | **1.09** |

So half of `random`'s loss is won back, and none of `rollup`'s. We had blamed loading for all of it, but on `rollup` loading is only 4% of a job.
We suspect the sum-check, which interprets the relation where b28f2c6 had the plain gate written out, and did not show it. The five circom circuits [are within the aim](against-groth16.md#every-aim-at-778be38).

## What partial sums without wiring could save

They were not built, so here is a bound. Call a partial sum a *link* if only the next row reads it. If a gate could read two rows, links could sit in one local column,
and each would free two wired cells. With perfect packing, the rows would shrink by that share of their cells. A link's value must be committed either way.
`cargo bench -p shardproof-prover --bench layouts` counts them.

| in the chosen layout | rows | links | rows saved, at most |
|---|---:|---:|---:|
| `curve` | 83,583 | 2,111 | 1% |
| `poseidon`, plain | 152,576 | 20,224 | 9% |
| `sha256` | 124,220 | 36,255 | 10% |
| `payments`, plain | 409,456 | 150,415 | 24% |
| `bigint` | 86,720 | 77,476 | 30% |
| `payments`, `--O2` | 325,755 | 173,323 | 18% |
| `poseidon`, `--O2` | 185,850 | 110,333 | 20% |

Against that, every row gets one more column, and the proof must open it at a second point. An opening was measured at 0.8 to 0.9 µs a row, which is a fifth of a plain row
and a sixth of a wide one. If the second cost as much, `curve`, `poseidon` and `sha256` would lose, the `--O2` circuits would be level, `payments` would gain under a tenth, and `bigint` under a fifth.
`bigint` is already our cheapest against Groth16, and `sha256` our dearest. Rows would also stop being independent, which is what lets a chunk end anywhere.
