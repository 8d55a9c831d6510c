# Width for spans

**Problem.** The opening has one full-size term for each row of each slot, however small the values are. That is a third to a half of the workers' time. Witnesses that lie side by side in a slot share those terms, and the bases too.
Proofs could always be wide, but only when the setup was too small. A tenant got that by registering for fewer witnesses than it meant to send, and the service then priced and cut the circuit for the wrong batch.

**Chosen.** `--width W` asks for a Wth of the slots. Nothing else is new: the key is the one that fewer witnesses would get, so proofs, contracts, the registry and stored records keep their forms.
A statement must have one proof, so its width still follows from the key and its number of witnesses. Under a key for 512 witnesses and width 4, a batch of 16 has width 1, and only a span is wide.

| other option | why not |
|---|---|
| A width for each job | A statement would have several proofs. |
| A wider default | 124,000 more gas is not worth three core-seconds for a proof that is posted alone. |
| Let the width choose the layout too | `register` would have to convert the file itself. A span shares its gas, so the default's trade is no worse. |
| Cut chunks smaller by the width | Batches under the same key are narrow, and would get four times the chunks. A span's chunk takes four times the memory, and the price still bounds that. |

The id names the slots that were asked, and not the width, so widths 4 and 5 of 16 witnesses are one circuit. An id without a width is what it was.

## What it gains

Core-seconds for one batch of 64 inputs, in chunks of 2^13 rows, on `shardproof up` with IFMA. The machine had three times as much work as cores. 507f417b ran twice for `payments` and once for `sha256`, and the others are medians of three. They ran at about the same time, and not in turn.

| tenant + leader + workers | 507f417b | width 1 | width 4 |
|---|---|---|---|
| 256 payments, which are 0.8 of 2^25 gates | 13.6 + 0.7 + 8.5 | 0.9 + 0.5 + 8.6 | 0.9 + 0.2 + 5.4 |
| the sum, scaled to 2^25 | 28 | **12.5** | **8.2** |
| 1,024 blocks of `sha256`, about 2^25 gates | 23.0 + 1.2 + 21.8 | 1.6 + 1.0 + 22.3 | 1.5 + 0.7 + 15.8 |
| the sum | 46 | **25** | **18** |

So width 4 by itself takes 37% and 29% off the workers. For `payments`, `inspect` foretells 8.5 and 5.6 core-seconds, and 730,000 and 860,000 gas.
It says 5.9 for width 8, since a chunk has at most 64 witnesses, and so then has only eight lanes.

**Found by its test.** Asking for a known circuit with width 0 gave that of width 1, since only sending a file checked the options.

## On a quiet machine

These ran in turn on 32 cores of an AMD EPYC without IFMA, by [the tape's method](the-tape.md#against-507f417b-on-a-quiet-machine). A batch has 16 inputs: 2^25 gates of `payments`, or a quarter of that of `sha256`.

| core-seconds: each run, in order | 1520a70a | ba278794 | with `--width 4` |
|---|---|---|---|
| `payments`: the workers | 40.9; 39.3; 38.7 | 38.9; 35.0; 36.5 | 31.7; 32.4; 31.7 |
| the coordinator | 0.97; 0.94; 0.93 | 0.92; 0.87; 0.88 | 0.66; 0.67; 0.60 |
| the tenant | 4.27; 3.88; 4.02 | 2.80; 2.53; 2.65 | 2.68; 2.74; 2.72 |
| `sha256`: the workers | 25.1; 24.0; 24.6 | 21.6; 20.8; 21.7 | 15.3; 15.3; 14.9 |
| the coordinator | 0.75; 0.69; 0.69 | 0.65; 0.65; 0.64 | 0.43; 0.44; 0.44 |
| the tenant | 1.68; 1.52; 1.52 | 0.91; 0.88; 0.92 | 0.92; 0.94; 0.95 |

[The changes to the workers' arithmetic](workers-cpu.md) together take 7% off `payments`, where one run is within the old range, and 12% off `sha256`. Width 4 by itself takes **13%** and 29% more.
That is less for `payments` than the 37% above, which had IFMA and 64 smaller witnesses. We did not find out which difference matters.
