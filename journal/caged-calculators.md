# A second wall around a worker's key

*Workers [no longer](no-lots.md) run calculators. Coordinators still use this cage.*

**Problem.** A worker ran tenants' WebAssembly in the process that signs. One escape from Wasmtime would give a tenant the keys of the whole fleet, and a stolen key can have its stake slashed.

Only the last option was built.

| option | why not, or why |
|---|---|
| A plain child process | It has the same user, so it can read the key's file. It would also inherit the `PRIVATE_KEY` of an owner who staked in that shell. |
| A limit of no open files | Root can raise it, and it stops neither `ptrace` nor deleting the key. |
| One lasting child for each calculator | It would save about 25 ms a lot. It needs a pool and its accounts, and an escape would outlive its lot. |
| **A child for each lot, under seccomp** | It has no environment, and only system calls for its pipes, its memory and its traps. It needs no privilege. |

The child locks itself before it reads anything. If it cannot, the lot is handed back. The worker holds the machine code only as bytes, since even asking a calculator for its size runs some of it.
Slicing and the judge's check stay in the worker, so a child that has escaped cannot have a false answer signed.

## The cost

For one witness of ten `payments`, which has 9 MB of machine code and gives 20 MB, in three runs on a busy machine:

| the child's CPU, ms | user | system |
|---|---|---|
| Starting and loading, with no input | 5, 0, 7 | 15, 19, 27 |
| With the witness | 423, 465, 596 | 60, 116, 135 |

So starting takes about 4% of such a lot, and all the system's time 12 to 20%, some of which the old way took too. The worker's end of the pipes was not measured. Each witness was the same bytes as circom's own.

## The leader

The leader calculated in the process that has the stores' credentials and signs receipts. By reading, we found no calculator that stalls it: loops end with their fuel, calls back into the module nest at most 600 deep, and their threads are the tenant's own, at a low priority.
Two things could still end it, and we provoked neither. Any crash of Wasmtime would, and again in each next leader when the client repeats its call. And a calculator may touch 4 GiB, so on a small machine the kernel would kill the leader.

So the leader uses the cage too, with a child for each thread of a batch. The child now reports why an input fails, and its CPU time. It streams each witness, so only the parent holds one.
It dies with its parent, and is the kernel's first choice when memory runs out. A child that dies gives `unavailable`, and fails no job.
What that costs the leader was not measured. The worker's figures above should be near it.

## What is left

- Without Linux there is the child, and no filter.
- The compiler's child runs none of the tenant's code, and has only limits on memory and time.
