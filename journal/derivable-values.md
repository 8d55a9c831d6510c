# Values that a chunk can derive do not travel

**The problem.** Papers time the prover with the witness already in place. At 2^25 gates it is 1 GiB,
3 GiB as columns, and a small worker takes in about 90 MB/s. Once proving costs a few microseconds a
gate, moving the witness costs as much as proving it.

**The options**, in bytes of slice for each gate of a 2^20-gate circuit. The first row is arithmetic.
The others come from `cargo bench -p shardproof-prover` at ef5df00; for the second, the one line of
`Shard::wired` that marks a row as deriving was turned off.

| | rollup, 2^14 | 2^17 | bits, 2^14 | 2^17 | random, 2^14 | 2^17 |
|---|---|---|---|---|---|---|
| three columns | 96 | 96 | 96 | 96 | 96 | 96 |
| each variable once a chunk, small ones packed | 31.9 | 31.8 | 0.26 | 0.25 | 91.3 | 70.7 |
| **and derived ones left out** | **0.060** | **0.031** | **0.010** | **0.005** | **59.0** | **38.5** |

(2^14 and 2^17 are rows a chunk.)

**Why it is nearly free.** A worker has to check every gate anyway, to refuse an unsatisfied chunk. If
`qo = −1`, computing `c` *is* that check, less a comparison. Loading a rollup chunk took 38 ns a row
with derivation and 99 without (a busy machine): what is not sent need not be converted either.

For a rollup that turns 1 GiB a batch into a megabyte or two, because all that is left is Merkle
siblings, bits of range checks, and the hash state at each cut. `random` keeps most of its cost, as it
is meant to: its inputs come from all over the array.

**What it costs.**

- A worker would silently *repair* a wrong derived value, and prove a witness that the tenant never
  sent, or fail far from the cause. So the slicer checks every gate against the tenant's own values:
  about 70 ns a gate for `rollup` and 430 for `random`, parallel over chunks.
- Loading a chunk is serial, since rows depend on each other. It is 1 to 2% of the chunk's work.
- The gain depends on gates being scaled to `qo = −1`. A circom circuit's own signals are derived
  only where a constraint has that form; the partial sums of the conversion always are.
- Those partial sums are in no .wtns file, and one may cross a cut. Extending the whole witness first
  would be serial and would hold 32 bytes for each. Instead a shard's multiplicities show which
  variables leave it (they do not cancel), and only the rows that those depend on are run in order.

**Considered and not built:** deriving through any nonzero `qo`. It takes an inverse for each kind of
gate in every shard, to do what scaling does once, when the circuit is made.
