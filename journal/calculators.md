# Calculating witnesses from inputs

## The problem

Tried as a rollup would use it, the longest wait was outside the service. circom's WebAssembly took 22 to 29 s under Node for one batch of Hermez's circuit, and the Python and TypeScript clients
then uploaded the whole witness, which is 650 MB for 2^25 gates. So a circuit can now be registered with its calculator, and a batch can be its JSON inputs.

## What it gains

This is the tenant's CPU time in seconds, for a batch of 16 witnesses of `payments`, which is 6.6 million gates. `scripts/time-inputs` ran 80150ee and this version in turn, with four workers, and with Node and Python not pinned to cores.
The machine had four times more runnable threads than cores, so wall times meant little, and we have none from a quiet one. One run met our limit of 90 s before its last step.

| | 80150ee | now |
|---|---|---|
| Python, from inputs to a proof | 36.5, 35.1 and 27.4, nearly all in `generate_witness.js` | 0.46 and 0.32. The leader calculates instead. |
| The command, from inputs to the acknowledgement | 37.3, 35.7 and 28.0, likewise | 14.6, 11.5 and 8.5 |

## The engine

We use Wasmtime with Cranelift, since it counts fuel and bounds memory. These are for one witness of `payments` with 4 payments, which has 245,471 values and 2.3 MB of code.
Each is the thread's CPU time over six witnesses, in one run on a busy machine.

| setting | ms a witness | peak memory, compiling on six threads |
|---|---:|---:|
| No fuel, and no way to stop it | 371 | 203 MB |
| With epochs, which let us stop it | 411 | 203 MB |
| With fuel | 483 | 211 MB |
| **With both** | **486** | 226 MB |
| With both, and inlining | 415 | 880 MB |

Node took 490 to 720 ms. Inlining gains 15%, but the leader compiles hostile code, so we did not pay four times the memory for it.
The client could save 15% by counting no fuel, but then an endless calculator would hang it, where it should fail the job.

**A wrong guess.** We expected circom's field multiplication, with its 32-bit limbs, to dominate, and meant to replace it. In a profile it was 11%. Inversion was 20%, copying 17%, and the rest was spread thinly.
So no one replacement gains much, but [several together do](#faster-field-arithmetic).

Compiling takes about 4 core-seconds, which is eight witnesses. So the commands keep the machine code on disk. Loading it is `unsafe`: the file must be the user's own, and match its seal.
Wasmtime's own cache would spare us that call, but adds zstd and more to a build that already grows by about forty crates.

## Faster field arithmetic

circom's module names its field functions. Before compiling, we put a shortcut at the start of eighteen of them. A function whose number of instructions is not the known one gets none, so another version of circom only runs slower.
These are milliseconds for one witness of each [benchmark circuit](../circuits/README.md), with each kind by itself. Each is the best of four runs on a busy machine, so a tenth is noise.

| shortcut | `payments` | `sha256` | `curve` |
|---|---:|---:|---:|
| None | 431 | 340 | 579 |
| Products and reduction, as calls to arkworks | 413 | 263 | 408 |
| Sums and differences, likewise | 413 | 393 | 464 |
| Inversion, likewise | 324 | 323 | 165 |
| One instruction where the operands and the result are below 2^31 | 331 | 90 | 566 |
| `memory.copy` for arrays | 418 | 326 | 473 |
| **All** | **266** | **80** | **132** |

In single runs `bigint` went from 368 to 192, and `poseidon` from 123 to 106. We had looked only at `payments`. All witnesses were the same bytes, and `every_operator_gives_what_circoms_own_code_gives` compares edge cases with snarkjs.

The small values were the surprise. circom turns an operand into its long form in place, and `%` and `\` always give one. So loop counters and indices soon take the slow path. The shortcut makes them short again.

A quarter of what is left in `payments` is `Fr_copy`. Page faults for each fresh instance and arkworks' inversion come next. circom's C++ is still about twice as fast.

## Native calculators

`submit --calculator` and `prove --calculator` run circom's C++ program, or `calc-witness` on a graph, once for each input. For 16 inputs of `payments`, `submit` took 3.3 core-seconds with the C++ program, and 9.2 with WebAssembly before its shortcuts.

- We rewrite each input with decimal strings, so that every calculator reads it alike.
- Linking `circom-witnesscalc` would load a graph only once. But its build needs `protoc` and libclang, which every user of ours would then need. The suite uses a stand-in for `calc-witness`. Version 0.3.0 itself gave the right witnesses for two of its own bytecode samples. No graph was timed.
- The witness passes through a temporary file, since both programs can only write one.

## Through the service

`scripts/time-inputs` on 32 inputs of ten payments, which is 34.6 million gates. The tenant, one coordinator and 24 workers shared one quiet machine of 32 cores. Witnesses were not stacked. These are three runs, in seconds.

| | wall | the tenant's CPU |
|---|---|---|
| The command on 8 cores, witnesses acknowledged | 1.38, 1.44, 1.42 | 5.1, 5.5, 5.3 |
| The same, from inputs | 4.36, 4.23, 3.45 | 25.8, 25.3, 20.9 |
| Python on 2 cores, inputs to proof | 7.75, 8.25, 6.60 | 0.4, 0.3, 0.2 |
| TypeScript, likewise | 9.06, 7.33, 6.31 | 0.2, 0.2, 0.1 |

The aims were 0.6 s and 3 core-seconds for the first row, and 6 s on a fleet for the third. 80150ee's runs failed, since the script's setup was then too small for its layout.

4,096 inputs of one Poseidon hash each were acknowledged in 3.8 s by the command, and in 3.7 s through Python, in one run on an overloaded machine. TypeScript opened all the files at once, and failed under a limit of 1,024. It now reads 16 at a time.

## The bounds

Fuel and memory follow from the calculator alone, so that an input fails alike in the client and in the leader.

| circuit | `poseidon` | `payments` | `bigint` | `sha256` | `curve` | the limit |
|---|---:|---:|---:|---:|---:|---:|
| fuel for each value of the witness | 5,404 | 16,332 | 22,059 | 24,045 | 77,592 | 2,097,152 |

The margin is wide since `--O2` removes values and not work. Its cost is that an endless loop in a circuit of this size runs for about a minute. It holds only its own tenant's threads, which have a low priority, and stops when nobody waits for it.

Compiling cannot be stopped. We refuse functions with many variables, and charge an estimate of the memory, which is fitted to circom's output. Each tenant compiles one at a time.
That did not bound a hostile module, so the leader now [compiles in a child process](reviews/rows-and-inputs.md#one-calculator-could-exhaust-the-leaders-memory).

## In the service

- **The acknowledgement still means durable slices.** Acknowledging the inputs alone would shorten the call, but needs a new stage of a job, which has no statement yet. The call can outlast a timeout, so a repeated call joins the calculation that is under way.
- **Wrong inputs have no statement,** since circom's outputs are part of it. Their job gets [a stand-in](bugs/long-witness-is-too-large.md#values-beyond-the-modulus).
- **A calculator lies in a folder of `_uploads/`.** Under `keys/` nothing is ever deleted, so replacing a wrong calculator would have needed a limit for life. Here the collector, its accounts and a backup's hold all apply unchanged.
- **A missing signal cannot be named.** The WebAssembly has only the hashes of names, so the message lists the signals that were given.

[Calculators on the fleet](calculators-on-the-fleet.md) moves this work to the workers.
