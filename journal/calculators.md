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
So no one replacement gains much, and we tried none. A native inversion is the first to try.

Compiling takes about 4 core-seconds, which is eight witnesses. So the commands keep the machine code on disk. Loading it is `unsafe`: the file must be the user's own, and match its seal.
Wasmtime's own cache would spare us that call, but adds zstd and more to a build that already grows by about forty crates.

## The bounds

Fuel and memory follow from the calculator alone, so that an input fails alike in the client and in the leader.

| circuit | `poseidon` | `payments` | `bigint` | `sha256` | `curve` | the limit |
|---|---:|---:|---:|---:|---:|---:|
| fuel for each value of the witness | 5,404 | 16,332 | 22,059 | 24,045 | 77,592 | 2,097,152 |

The margin is wide since `--O2` removes values and not work. Its cost is that an endless loop in a circuit of this size runs for about a minute. It holds only its own tenant's threads, which have a low priority, and stops when nobody waits for it.

Compiling cannot be stopped. We refuse functions with many variables, and charge an estimate of the memory, which is fitted to circom's output. Each tenant compiles one at a time.
That did not bound a hostile module, so the leader now [compiles in a child process](review-rows-and-inputs.md#one-calculator-could-exhaust-the-leaders-memory).

## In the service

- **The acknowledgement still means durable slices.** Acknowledging the inputs alone would shorten the call, but needs a new stage of a job, which has no statement yet. The call can outlast a timeout, so a repeated call joins the calculation that is under way.
- **Wrong inputs have no statement,** since circom's outputs are part of it. Their job gets [a stand-in](bugs/long-witness-is-too-large.md#values-beyond-the-modulus).
- **A calculator lies in a folder of `_uploads/`.** Under `keys/` nothing is ever deleted, so replacing a wrong calculator would have needed a limit for life. Here the collector, its accounts and a backup's hold all apply unchanged.
- **A missing signal cannot be named.** The WebAssembly has only the hashes of names, so the message lists the signals that were given.

## For the fleet

`Calculator::calculate` is a function of the file and the input, which a worker could sign. Two things are not yet the same everywhere. Fuel follows Wasmtime's version, which would have to be part of the request.
And the depth at which a recursion overflows follows the size of native frames, so it differs between processors.
