# Calculators as tapes

**Problem.** For a rollup, calculating a batch's witnesses took as much CPU as proving it, and came before all else. By counts of its field operations it was 40 to 100 times above its limit, where the proof is within twice its own.
circom's WebAssembly spends its time on addresses, counters and copies, which are the same for every input.

**Chosen.** A small interpreter runs the module once on unknown inputs, and records what depends on them. The record runs up to 16 witnesses in the lanes of a vector. [The manual](../docs/inputs.md#the-tape) has the figures.

| other option | why not |
|---|---|
| More native field functions | [That gain is taken](calculators.md). What is left is copying and indexing. |
| circom's C++ | Twice as fast as the WebAssembly, and it has no sandbox. |
| A graph file from the source | Users would need another tool, and the service a second kind of calculator. |

## Timing must never choose a witness

Whether a tape is there depends on the clock and the machine. So a lane that passes its guards must have the WebAssembly's bytes, for any module, and must be one on which the WebAssembly succeeds.
Refusing is always safe, for a module and for a lane. The prototype trusted much that it did not check:

| what it assumed | now |
|---|---|
| A function named `Fr_add` adds. | One digest covers the imports, the types and code of circom's 81 field functions, their constants, and the names that get [shortcuts](calculators.md). It is the same from circom 2.0.8 to 2.2.3. Nothing else may touch their scratch. |
| Nobody reads an element's bytes. | circom changes an operand's form in place, so the bytes depend on the inputs. Each word of memory has a tag, and no integer can be read out of an element. |
| A stale stack is never read. | The stack starts unset. What is unset may be copied, as circom does with the ends of arrays, but not used. |
| Locals that the arms leave different are scratch. | They are marked, and reading one ends the trace. |
| `setInputSignal` only copies. | Its 30 instructions are matched one by one. |
| A dead division, or a dead bet on a sign, can go. | Both are guards. The first traps in the WebAssembly, and bounds rest on the second. |
| The WebAssembly has the fuel and the memory. | The machine adds up an upper bound of the fuel, and follows the least size of the memory. |
| A result never overlaps an operand. | It is checked. From circom's code we expected `x ** x` to be wrong, and wrote a test of that, which failed: the compiler adds 0 to one side. |

Three checks remain for faults in all this. A new tape must give its sample's bytes. Every witness meets the circuit's gates when it is sliced. One that breaks a gate is calculated again by the WebAssembly, and if that differs the tape is dropped and the batch is calculated anew.
A worker only hands its lot back. A wrong witness that satisfies the circuit would go unnoticed, so the drawn circuits have no constraints, and compare bytes.

**The sample** is the first input for which the WebAssembly gives a witness. It gives the order of the signals, the bytes to compare, and the fuel from which all limits follow: a trace may do 8 times that work, a lane's hints twice, and a tape that does more than once is refused.
Tracing at registration would serve the first batch too, but would have none of these, and every standby would trace calculators that are never used.

**Signs.** Bounds are loose, so SHA-256's sums seem to be negative. The tracer bets that they are not, with a guard. On drawn circuits, 7 of 16 samples lost such a bet, and those got no tape. Now a lost bet traces again without bets, and all 16 get one.

**Tried beyond CI's draws:** 160 more circuits with 150 inputs each, of which tapes gave 21,262, and 20,000 modules with one byte changed. No witness differed on any kernel.
One mutant seemed to: it had changed `getWitnessSize`, and the test had given it the original's sample.

Each lost lane costs the tape's time on top of the WebAssembly's, which [an account now bounds](routines.md#a-tape-that-leaves-its-inputs).

## Hints are interpreted

The plan was to run a function whose loops depend on the inputs in Wasmtime. That cannot be made safe cheaply: out of its place, it may read a signal or a stale frame that the tape has not set up, and only instrumenting every load would tell.
It also cannot gain where hints are most of the time, as in circom-ecdsa. So hints run on the tracer's own machine, with only the constants and their arguments set.

| | times as fast as the WebAssembly, 16 at once |
|---|---|
| RSA, with the prototype's interpreter, which interned each value in a hash table | 3.7 |
| with values held in place, out of Montgomery's form, and shifts for powers of two | 11 |
| with circom's clearing and copying of arrays as one step each | 18 to 23 |

A function is first traced, and becomes a hint if that fails or takes over 64 branches. The prototype traced an early return twice at each level, and took 103 s for one of circom-ecdsa's additions. Now a branch that may return is known to join at the function's end.

**circom-ecdsa gains nothing.** Nearly all its time is in one hint, which inverts by 500 modular products on arrays of 100 or 200 elements. That is counters and indices, where the interpreter is no quicker than Wasmtime.
Its bound on the fuel, which takes each operand in its dearest form, then passes the limit, and the trace gives up: after 10 s for `ECDSAPrivToPub`, and 26 s for a verification, whose witness takes 223 s. We did not confirm that this bound is what ends it in the final code.
Tracing it whole would take tens of millions of nodes. It needs a tape for each function, called in a loop with masked lanes, and [now has that](routines.md).

## Between commands

A trace takes two to seven witnesses' time on one core, and `submit` ends sooner.

| option | why not, or why |
|---|---|
| Trace on a thread, and drop it at the end | A command would never finish one. It is what the Rust client does, whose program lasts and cannot start a copy of itself. |
| Let the first command wait | It would be slower than before. |
| Fetch the leader's tape | It is 10 to 50 times the module's size, and both sides need the same version. `prove` has no leader. |
| **A child that outlives the command** | Its output is the cache's file, and it holds that file's lock, so it needs no system call that the cage forbids. A file without its seal and without a holder is traced again. A refusal is kept too. |

The file is trusted as the machine code beside it is, which could do far more harm: only its owner can write it or its folder. Its seal covers the module and the tracer's own source text, so no version number can be forgotten.

A leader or a worker runs the tape in its own process. It is safe Rust with no imports, and its work is bounded. In the cage, each call would pipe in the tape and pipe out all witnesses, which takes about as long as the tape.

## Lots

For 16 inputs of four `payments`, a fifth of 2^25 gates, on `shardproof up` with four workers. `submit` had two cores. The machine was busy, and the new service's crates were only lightly optimized.

| core-seconds until the acknowledgement | before | with tapes | seconds, with tapes |
|---|---|---|---|
| the tenant calculates and slices | 5.6 to 5.9 | 0.64 to 0.67 | 0.7 to 0.9 |
| the leader does, with its children | 5.8 to 6.2 | 0.82 to 0.84 | 0.4 to 0.8 |
| the leader, while workers with tapes answer lots | | 1.0 to 1.4 | 1.1 to 2.2 |

**Beside a tape, lots cost the leader more than they save.** About 0.35 of their figure is the drawn input, which the WebAssembly calculates since a worker may have no tape yet. Without that they would only draw level.
They still spare the leader a circuit that gets no tape, if its witness takes under 10 s. We found none: circom-ecdsa's take longer, so the leader keeps those anyway. One with an index of the inputs in a template would be such a circuit.

So lots should go. First the leader calculates every stated batch itself, by `calculate_here`. Then the offers, tabs, pilots and the workers' side go, and with them `--no-calculators` and the workers' cage.
`Lot`, the verdict on a false one, and the `calculate` line of receipts stay, since stored evidence and receipts have them. `tests/pay` and the promises' lots change with that.

## Not done: slices without witnesses

The slicer checks every gate, so it reads every value, chunk by chunk, while the tape makes them in the circuit's order of evaluation. Feeding one from the other needs either all values in memory, as now, or a slicer that trusts the tape and takes only the given values.
The second gives up the check above, and a worker would silently repair a wrong derived value. What is left is to keep the values in lanes and in Montgomery's form, and to check the gates 16 witnesses at a time. That is a second form of `Witness` through all of the slicer, and [came later](interleaved-witnesses.md).

## Where traces run

| where | the trace | the tape |
|---|---|---|
| `prove`, `submit` | A locked child, which goes on for some seconds after the command has ended. Up to 4 GiB. | In `--cache`, under `compiled/`. It is used only if nobody else can write there. Keep that folder between commands. |
| the Rust client | A thread of your program. | Likewise. |
| a leader | A locked child, one at a time. Up to a quarter of `--calculator-memory-mib`, beside that. | In memory. All its tapes take as much again. |

Standbys compile every calculator as soon as it is registered, so no batch waits for that after a takeover. They keep as many as a leader does: 256, or 1.5 GiB of machine code.

## circomlib's SHA-256

`Sha256(1024)` takes 63 ms of CPU a witness in WebAssembly. Its tape takes 0.5 with IFMA and 0.7 with AVX2 at 16 at once, or 3.3 one by one, and its trace 330. The machine was busy. A slow tape rests while it leaves most inputs to the WebAssembly.

## Against 507f417b, on a quiet machine

Both ran in turn, three times, on 32 cores of an AMD EPYC **without IFMA**. Cells give each run in order. This is before [interleaving](interleaved-witnesses.md#on-a-quiet-machine).

```
circuits/make.mjs KIND made --witnesses 16
cargo bench -p shardproof-calculator --bench calculate -- made/circuit_js/circuit.wasm made/inputs
```

| ms a witness, at the default size | 507f417b | 1520a70a's WebAssembly | its tape | times as fast (aim: 20) | the trace, once |
|---|---|---|---|---:|---|
| `payments` | 195; 195; 195 | 198; 193; 286 | 10.8; 10.6; 10.9 | **18** | 650; 619; 636 |
| `sha256` | 94; 95; 95 | 94; 95; 102 | 1.61; 1.57; 1.61 | 59 | 507; 480; 479 |
| `poseidon` | 88; 87; 88 | 87; 86; 86 | 6.36; 6.27; 6.21 | **14** | 275; 262; 260 |
| `curve` | 141; 139; 137 | 140; 137; 137 | 10.6; 10.3; 10.5 | **13** | 188; 174; 180 |
| `bigint` | 140; 139; 140 | 139; 145; 140 | 6.31; 6.33; 6.30 | 22 | 419; 413; 398 |

507f417b's figure is elapsed time on one thread, and the others are CPU time. Every tape gave the WebAssembly's bytes. Scaled to 2^25 gates, `payments` went from 16 core-seconds to 0.9, `sha256` from 26 to 0.4, and `poseidon` from 19 to 1.4.

The next table is for 16 inputs of 20 payments, which are 2^25 gates. Each run sends four batches from an empty cache, and waits for the trace after the first. All rows but the first are medians of the other three. The proofs were fetched, and not verified again.

```
shardproof up --dir DIR --workers 24 --gates 2^25
shardproof register --circuit R1CS --calculator WASM --witnesses 16 --chunk-size 2^13
taskset -c 0-7 shardproof submit --circuit ID --batch N --slicing client --input FILES
```

| core-seconds | 507f417b | 1520a70a |
|---|---|---|
| The tenant's first batch, without the trace | 17.1; 17.2; 18.2 | **18.7; 18.3; 18.3** |
| Its later ones (aim: 2) | 17.4; 17.8; 17.3 | **4.1; 4.2; 4.1** |
| The same, in elapsed seconds | 2.59; 2.63; 2.51 | 0.87; 0.92; 0.91 |
| The coordinator | 1.19; 1.18; 1.24 | 0.98; 1.36; 1.08 |
| The workers | 40.6; 39.0; 39.7 | 39.9; 41.8; 43.6 |

**The workers were no better, and on `payments` perhaps worse.** We did not trace that. The host delayed 1520a70a's runs more, and [its next three](width.md#on-a-quiet-machine) took 39 to 41. The benchmark, which verifies every proof, gave these:

```
shardproof-lab bench --kind KIND --gates 2^25 --witnesses 16 --scheme powers --chunk-size 2^13 --workers 24 --network loopback \
    --warmups 1 --clean-jobs 1 --jobs 2 --cache-gib 40
```

| the workers' core-seconds, and a job's seconds | 507f417b | 1520a70a |
|---|---|---|
| `payments` | 40.4, 3.0; 40.3, 3.1; 41.0, 3.3 | **49.5, 3.8; 43.9, 3.3; 48.1, 3.7** |
| `sha256` | 117, 6.2; 107, 5.7; 108, 5.9 | 112, 5.9; 105, 5.7; 113, 6.0 |
