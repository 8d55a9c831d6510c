# A second wall around a worker's key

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

## What is left

- Without Linux there is the child, and no filter.
- The compiler's child runs none of the tenant's code, and has only limits on memory and time.
- The leader still calculates in its own process.
