# An independent review of the quintic layout and of calculators

The reviewer wrote neither. The review found no fault in the converter, and two in the handling of calculators. Both are fixed.

## The converter

We read every pass and the check. We then read what the check leaves out: reading the file, deciding which wires are private, renumbering, and giving each public wire a cell.
We found no way for the rows to accept public values that the R1CS does not.

The check does not show that a prover can work out each new variable from its first row. The existing random systems also gave nearly every constraint a fresh wire, and the forger never met a second window. So we added *tangled* systems, in `tests/quintic/tangled.rs`.
They may have more constraints than wires, shuffled wires, repeated and empty sides, and coefficients that are zero or cancel.

| what we tried | result |
|---|---|
| 30,000 tangled systems, each with its witness and against the forger, and converted again with a contradiction added | All passed. The suite runs 400. |
| 1,500 of them through `keygen` and `prove --chunks 4` | All were proved. |
| Windows of 7 constraints, in a build of our own, so that many wires are shared. 2,000 systems of each kind. | The witnesses passed, and the forger gained no freedom. |
| 2 million empty constraints, on one thread and on seven | The files were the same. No pass depends on the order of a hash table. |
| Four hostile files of 24 to 36 MB: dense, with long products, with long sums, and empty | They took at most 28 s of CPU and 467 MB. That is near what the service charges for a window, and what the manual says. |
| `keygen` into a folder of 80150ee's, and into a new one with `--layout plain` | Both gave 80150ee's verifying key. |

For registered circuits we only read the code and its test, `api/layouts.rs`.

Three things are left as they are.

- **The command of 80150ee cannot slice for a quintic circuit.** It registers a new `.r1cs` file, and then `submit` fails with "the shard is malformed or larger than the chunk". With `--slicing coordinator` it gets a proof, and verifies it. A tenant should upgrade before it registers a new file.
- **`keygen` into a new folder may give another key than 80150ee did,** unless it is given `--layout`. The manual says so.
- **A layout can change if both copies of a cut key are lost** and this version cannot make the same cut again. The file then gets a new id, as before, but now perhaps in the quintic layout. We found this by reading, and did not reproduce it.

## One calculator could exhaust the leader's memory

The leader compiled a tenant's WebAssembly in its own process, and charged an estimate that was fitted to circom's output. We compiled small modules of other shapes, on two threads.

| module | file, kB | estimate, MiB | peak, MB |
|---|---:|---:|---:|
| 500 calls with 1,000 arguments and results | 4 | 0 | 530 |
| 127 variables in 300 nested loops | 5 | 2 | 82 |
| 127 variables and a `br_table` of 20,000 | 22 | 12 | 342 |
| 10,000 empty loops | 30 | 16 | 231 |
| 50,000 elements of a table | 50 | 0 | 349 |
| 20,000 data segments | 160 | 0 | 686 |
| 50,000 empty functions | 200 | 6 | 306 |
| 20,000 types | 360 | 1 | 168 |
| circom's `poseidon`, for comparison | 2,318 | 214 | 112 |

A file may have 256 MiB. One of 400 kB took a real leader from 231 MB to 1,072 MB.

| option | verdict |
|---|---|
| Screen for more shapes. | Loops and branches are ordinary code, and the list would change with each version of Cranelift. |
| Raise the estimate. | The worst module took 130,000 times its size. At that price no real calculator fits. |
| **Compile in a child process, with limits on its memory and CPU time.** | Kept. |

The child is the leader's own program, and its limit is the memory that was charged for it. That is the estimate, but at least 512 MiB where the tenant's share allows.
If the child fails, a second one gets the whole share and one thread, so a low estimate refuses nothing. The machine code comes back through a pipe, and loading it is a second `unsafe` call.
The leader now also counts the calculators that it keeps by their machine code, and not by their files.

A hostile file of 9 MB is now refused as `too_large` after 20 s, and the leader stays at 140 MB. Eight real calculators compiled in 0.1 to 1.8 s each, after the program's file had been replaced as in an upgrade.
Only Linux enforces the limits. The commands still compile in their own process, since the calculator is their user's.

## Two different batches had one digest

A batch's digest ignored all white space, even inside strings. So `"1 000"` was the same as `"1000"`, and the signal `"fee "` the same as `"fee"`. One of each pair is refused and the other is proved.
A call for one could join a calculation of the other that was under way, and get its answer. Spaces in strings now count.

## The rest of the calculators

We sent nine wrong inputs to a real circom calculator, through the command and through the leader. Each gave the same message both ways, a corrected batch was then published, and a wrong repeat did not disturb a published batch.
Endless recursion, an endless loop and an endless `memory.fill` each ended with a clear reason.

Two things are left as they are.

- **A loop of `memory.grow` calls that fail uses fuel slowly.** It was still running after 90 s, where an empty loop ended after 27 s. It holds its tenant's threads and memory meanwhile. Other tenants [can now evict it](../bugs/two-tenants-hold-calculator-memory.md).
- **The seal on cached machine code has no key.** The owner and the mode are checked on the open file, and the bytes that are checked are those that are loaded. But someone who can write to the cache's folder could link to another file of the user's, if they could choose that file's content. The default folder is in the user's home.
