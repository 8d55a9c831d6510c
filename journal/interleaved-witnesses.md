# From a tape to slices

**Problem.** With [a tape](the-tape.md), `submit --input` of 16 witnesses and 2^25 gates of `payments` took 1.8 core-seconds on two cores, and 2.9 on eight. Two fifths of a profile were page faults on 612 MB of `.wtns` files in memory.
The tape transposed its vectors into those files, one pass compared every value with the modulus, and the slicer transposed them back. On eight cores each thread had two inputs, and so no vector.

**The roofline** is about 0.4 core-seconds for the products of the tape and the check, at 4.6 ns each.

**Chosen.** A tape's witnesses stay *interleaved*: each wire has its lanes side by side, in the order of evaluation, and in four bytes each if they are short. A `Witness` can be one lane of that, so every path of the slicer reads it, and every constraint is still checked.

| change | by itself |
|---|---|
| Interleaving, with decimal inputs read 15 digits at a time | On one core, 1.0 to 1.1 s of user time became 0.7. The digits were 4% of the profile. |
| A thread takes a whole vector, unless its hints are interpreted | Eight cores take what one does, and not 0.9 core-seconds more. |
| Another thread touches fresh pages first | The tape's thread went from 0.59 to 0.72 s of CPU to 0.36 to 0.42, and the sum stayed. The machine had no idle core, so we saw no gain in elapsed time. |

Core-seconds in all, three runs in turn, on a machine with three times as much work as cores:

| | before | after |
|---|---|---|
| `payments`, two cores | 1.5 to 1.8 | 1.1 to 1.4 |
| `payments`, eight cores | 2.4 to 2.7 | 1.3 to 1.4 |
| circomlib's `Sha256(1024)`, two runs | 0.14 to 0.16 | 0.09 to 0.10 |
| RSA-2048, two runs | 1.2 to 1.3 | 1.3 to 1.4 |

RSA's layout is sliced one witness at a time, which now reads with a stride. That may be its loss, though the runs are too few to tell.

## Each interface

Core-seconds until the acknowledgement, for 1 and 16 inputs of 20 payments. Each is the median of three runs on that busy machine, and 507f417b ran once.

| | whose CPU | 507f417b | IFMA | AVX2 |
|---|---|---|---|---|
| the command, on two cores | the tenant's | 1.4; 20 | 0.42; 1.4 | 0.46; 2.1 |
| Rust, in `bench --from-inputs`, which also verifies | the tenant's | | 0.35; 1.4 | 0.40; 2.3 |
| Python | the leader's | 3.4; 20 | 0.86; 1.8 | 0.96; 2.6 |
| TypeScript | the leader's | 2.0; 19 | 0.53; 1.4 | 0.62; 2.3 |

Python and TypeScript take 0.1 to 0.2 themselves. The leader's figures include the start of the job, which alone varied from 0.05 to 1.6, so they show no difference between those two.

## What lost, or was not built

| option | why not |
|---|---|
| Huge pages | They should have removed the faults. But this virtual machine hands free pages back to its host, and clearing fresh huge ones took 0.2 to 1.9 s, where small ones took 0.5 to 0.6. It is in the history, just after the interleaving. |
| Trust the tape, and write only what travels | A calculator that does not fit its circuit would then fail a job in one way with a tape, and in another without. |
| Check each constraint as soon as its wires are there, and forget them | It would save the 0.5 s of page faults too. But circom numbers components by name, so it takes a schedule for each pair of tape and circuit. **So all values are still held,** though in no file. |
| Keep Montgomery's form | It would save two of about four products a wire, which matters with AVX2. But short values could not be told, and every single read would take a product. |

## The benchmark

`bench --from-inputs` compiles a circuit at full size, with a public serial number. Signing fresh payments would take longer than proving them, so inputs come from a pool of 61.
Most slices therefore recur. No cache gains from that, since workers keep a slice only for its run.

## On a quiet machine

1520a70a and ba278794 ran in turn on 32 cores of an AMD EPYC without IFMA, by [the tape's method](the-tape.md#against-507f417b-on-a-quiet-machine). `submit --input` had eight cores and 16 inputs. Those of `sha256` had 16 blocks, which makes a quarter of 2^25 gates.

| each run, in order | 1520a70a | ba278794 |
|---|---|---|
| `payments`: the tenant's core-seconds (aim: 2) | 4.27; 3.88; 4.02 | 2.80; 2.53; 2.65 |
| elapsed seconds | 0.90; 0.86; 0.85 | **1.08; 0.96; 0.97** |
| core-seconds for the first batch, which has no tape | 19.3; 16.9; 17.2 | 17.3; 18.1; 17.8 |
| `sha256`: the tenant's core-seconds | 1.68; 1.52; 1.52 | 0.91; 0.88; 0.92 |
| elapsed seconds | 0.44; 0.41; 0.43 | 0.32; 0.34; 0.33 |
| core-seconds for the first batch | 7.9; 7.0; 7.6 | 7.3; 7.0; 7.3 |

**For `payments` the CPU fell by a third, but the tenant waits 0.1 s longer.** The likely cause is that a thread now takes a whole vector, so fewer of the eight cores calculate. We did not test that.
