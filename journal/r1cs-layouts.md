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

The converter takes no hint of the number of witnesses. With eight, and with the portable kernel, the same layout was fastest on all four circuits tried.

**Not built.** Bit checks that take no row: a row would then answer for several constraints, and the first that fails could no longer be named from the row alone.
Partial sums in local cells: a sum that spans rows must be wired. Poseidon under `--O2` still costs 1.7 times what it does under `--O1`, where it was 3.8.
