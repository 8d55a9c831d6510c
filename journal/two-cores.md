# A tenant on two cores

**Problem.** From JSON, a batch of 2^25 gates took its tenant 2.7 core-seconds with AVX2, and the busiest tenant of [the target](the-target.md) sends one a second. Workers could not finish the first barrier until all of that was done. Ready witnesses waited 0.8 to 1.1 s in the same way.

**The roofline.** The tape of 20 payments has 1.2 million products and 0.7 million sums, and the check about as many. For 16 witnesses that is 40 million products, or 0.45 core-seconds at 11 ns. Writing and reading 540 MB takes 0.1 more.

| a profile of `bench --from-inputs`, with AVX2 | share |
|---|---:|
| The tape: products, of which 47% only left Montgomery's form | 19% |
| The rest of the tape | 8% |
| The check of kept constraints, with its copying into pages | 37% |
| `memmove`; the kernel | 7%; about 9% |

## What we changed

These are core-seconds in a program that keeps its client, on two cores with AVX2 forced. Each is a median of three batches, on a machine with a load of 130 to 340. Only neighbouring rows ran in turn, and runs differ by a tenth.

| `payments`, 16 inputs | tape | slices | check | all | before the last slice leaves |
|---|---:|---:|---:|---:|---:|
| **Slices leave before the check,** and its products share reductions | 0.74 | 0.26 | 0.66 | 1.70 | 1.00 |
| Values stay in Montgomery's form, and their room is prefetched | 0.52 | 0.24 | 0.58 | 1.37 | 0.76 |
| Lanes are read wire by wire, with no pages | 0.54 | 0.23 | 0.54 | 1.34 | 0.77 |

| `sha256`, 64 inputs | tape | slices | check | all |
|---|---:|---:|---:|---:|
| Before the last row above | 0.19 | 1.26 | 0.45 | 1.89 |
| With it, and with partial sums that cross chunks taken abreast too | 0.20 | 1.07 | 0.37 | 1.65 |

- **The check runs while workers answer `wires`.** No slice depends on it, and only the acknowledgement waits for it. Its runs are one flat list of tasks, where before a few chunks had them all. From ready witnesses of `payments` the last slice leaves after 0.7 of 1.7 core-seconds.
  The price is that a wrong witness now costs the workers its whole first barrier. A tenant could always send them such slices. The flaw is still found by slicing again in order, so it is the same one.
- **Montgomery's form** was [rejected before](interleaved-witnesses.md#what-lost-or-was-not-built), since short values could not be told. But the tape knows most of them as integers, and bits can be compared. A witness that is read by itself now takes a reduction for each long value. We did not time that.
- **The client no longer waits for the cut key or the calculator** if it has them from the last batch. It asks while it calculates and opens the upload, and starts again if the calculator has changed. Each such read waited for a commit: 30 ms in one region, and 90 in [three](regions.md#with-a-region-lost).
- **Batches take turns.** A burst, or a change of leader, made all waiting batches calculate at once, with 0.7 GB each. Now the two lowest do on up to five cores. None waits for a later one, which the service might refuse until the earlier has come.
- **A first batch has no tape.** Its trace had the lowest priority, so on two cores with a queue it would have had under 2% of one, and needed minutes. A user's machine now traces at the usual priority, and a tape that arrives takes the rest of the batch. A test forces that order.
  **The first batch itself is no quicker.** In one run each it took 18.9 core-seconds before and 18.2 after, since the trace now competes with it. Only the batches behind it can gain.

The command pays for fresh pages and for reading the tape each time. In three turns of `submit --input` on those two cores, 97384387 took 1.87, 1.74 and 1.91 core-seconds, and this 1.63, 1.37 and 1.50. The machine was too busy for elapsed times, so **what the overlap gains a whole batch is not measured here.**

## What is left

In a program, `payments` is about 2.4 times the roofline. Products are only a quarter of its profile. Most of the rest converts, copies and adds vectors.

| option | why not |
|---|---|
| Store the kernel's own vectors | No conversions. But they take a quarter more memory, and far more for a few inputs, which a leader's bound on memory does not allow for. |
| Keep decoded shards and their programs | Under a tenth of the CPU, for memory that a client would hold for good. |
| Slice while the upload is opened | It would hide one commit. |
| Slice while the tape runs | An upload needs the public values, and a circuit may give those last. |
