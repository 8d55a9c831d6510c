# Slicing witnesses abreast

**Problem.** In [the target's run](the-target.md#the-fifth-question) a batch took a median of 1.7 s from being due to its acknowledgement, 7.6 s at the 99th percentile, and up to 18.9 s.

| seconds to the acknowledgement | median | 99% |
|---|---:|---:|
| `payments`, with none of its tenant's ahead | 1.4 | 3.3 |
| `payments`, behind another batch | 2.1 | 7.0 |
| `sha256`, with none ahead | 2.2 | 5.3 |
| `sha256`, behind another | 3.8 | 17.4 |

**The tail was a queue for the tenant's own cores.** The busiest machines used six or seven of their eight. The slowest uploads spanned the leader's kill, but were as slow before it: that machine finished a batch every 2.3 s, on 4.6 cores, with several waiting.

**A wrong guess** was that `sha256` sends too many bytes. It sends 4.4 MB a batch, like `payments`, which is 35 ms at 1 Gbit/s.

**The roofline.** The four calls take 80 ms of round trips, and each waits for a commit or a PUT. A batch is 630 MB of `payments` or 1,030 MB of `sha256`, and is read three times. At 10 GB/s that is 0.2 or 0.3 core-seconds.
Mapping and unmapping its pages takes about as much again. So by this estimate eight cores could slice one in under 0.1 s.

## One witness in each lane

Each witness decoded the kept constraints again, looked up each term's wire and coefficient, and ran its partial sums in scalar code. Now up to 16 witnesses share all that, with one in each lane of a vector.
Wires are transposed in pages of 16, and kept both as 32-bit integers and as field vectors. A constraint on small values is checked modulo 2^64, under a bound that makes that exact.

This path only ever says yes. After a broken constraint, an unreadable value, or reads too scattered for pages, the chunk is done again one witness at a time. So errors are as they were, and the slices are the same bytes.

These are core-seconds for 16 witnesses and 2^25 gates, without the first pass over the files. Each is the median of five runs on a busy machine, and only figures in one cell ran in turn.

| before → after | `payments` | `poseidon` | `sha256` |
|---|---|---|---|
| Abreast, with IFMA | 1.53 → 1.02 | 1.57 → 1.04 | 4.01 → 2.33 |
| Then prefetching each page and the next | 1.07 → 1.00 | 1.18 → 1.08 | 2.27 → 2.12 |
| Both, with AVX2 | 2.74 → 1.68 | 2.56 → 1.93 | 4.96 → 2.99 |
| Both, with IFMA and only four witnesses | 0.58 → 0.61 | 0.50 → 0.60 | 1.37 → 1.14 |

So a group needs six witnesses. About 40% of what is left copies, compares and transposes pages, and mostly waits for memory. `payments` reads each page 1.8 times, and `sha256` 2.6 times, since the check and the slices each have their own.

## Through the service

The tenant had eight cores of a quiet machine, and a coordinator and 20 workers had the other 24. The commits ran in turn, three times, with three batches each time.
The command was `shardproof-lab bench --kind KIND --gates 2^25 --witnesses 16 --scheme powers --chunk-size 2^13 --workers 20 --network loopback`.

| seconds: median, and range | cd99431f | 8c16a078 |
|---|---|---|
| `payments`, to the acknowledgement | 0.59 (0.52 to 0.63) | 0.42 (0.38 to 0.45) |
| `payments`, to the proof | 3.58 (3.30 to 4.31) | 3.45 (3.18 to 3.90) |
| `poseidon`, to the acknowledgement | 0.62 (0.55 to 0.64) | 0.54 (0.47 to 0.57) |
| `poseidon`, to the proof | 3.40 (3.21 to 3.78) | 3.27 (3.15 to 3.76) |

The gain in a whole job is within the noise. **`sha256` has no such figure:** it came last, and our time limit ended every run first.
`poseidon` gains little time, probably because a few of its runs have 126,000 constraints, and one thread now checks a run for all the witnesses. We are still about four times above the roofline.

## What lost

| option | why not |
|---|---|
| Ask for the circuit's cut during the first pass. | It would save one round trip. But that pass fixes what the batch is, and a tenant may write its next witness from the first call on. |
| Slice while the upload is being opened. | A batch learns only from that answer whether an earlier one should have the cores. It was not built. |
| Send the proof with the status that publishes it. | From the last answer to the client's proof took a median of 0.13 s on uncrowded hosts. It was not built. |
