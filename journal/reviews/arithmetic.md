# An independent review of a4579d19 to 813d438a

It looked only for lost data, wrong answers and wrong blame.

## Findings

| finding | evidence | smallest fix |
|---|---|---|
| **An honest worker is convicted.** The solver learnt the `lookups` layout, which changes the shards that a worker accepts, but the worker protocol stayed at 5. | Reproduced: a coordinator of 813d438a banned a worker of a4579d19 at the first step of a Noir SHA-256 circuit. The same program as `quintic` gave no verdict. | Protocol 6. It is now in the source; the review did not run it. |
| During a rolling upgrade of Garage, an older node's put names no reference, and an upgraded node no longer goes by the file's time. So a block that is put again just as it is deleted has neither guard. | Read only. | Pause submissions until all three nodes are upgraded, or keep the old guard for such puts. |
| The cage allows every `fcntl`. Code that has escaped Wasmtime can signal its user's other processes through `F_SETOWN`. | Read only. | Allow only the commands that Wasmtime needs. |

## What was attacked

- **288 proofs had the same bytes as those of a4579d19.** One generated R1CS of 1,571 to 3,396 rows, in four layouts and both schemes, on three kernels, with 1 to 3 threads, 1 to 8 chunks and 1 to 4 witnesses.
  Inputs were all 0, all 1, all p−1, all equal, bits, 2^k and its neighbours, GLV's rounding edges, and values with extreme Montgomery limbs.
- A Noir program gave the same proof on three kernels, both as `quintic` (111,151 rows) and as `lookups` (22,477).
- **180 witnesses that each break one constraint all failed,** with the message that a4579d19 gives. Among them were values that are right modulo 2^32 or 2^64.
- In Python, GLV's constants are exact, and its λ is that of arkworks. Over 180,000 scalars every split was right, and no half passed 0.87·2^126.
  IFMA's five products reach at most 7.23·2^253, where 8·2^253 is allowed. Its ratio for short integers errs by under 0.0001·p at 2^32.

## What was only read

AVX2's bounds, which were followed by hand; malformed shards and requests; noticing a file that changes; the slicer's threads; Garage's patch and `garage-node`; the ledger's spans, quota and lots; the cage.

An upload now notices a changed file by its metadata and a 32-bit fingerprint of each 128 bytes, in place of a digest. That guards against accidents, and not against the file's owner.
