# Costs before there is a key

**The problem.** A user learnt a circuit's gas only after a setup, keys, a proof and a deployment. `register` once chose a layout that cost 120,000 more gas for every proof, and did not say so.

**Gas and size** follow from the key's shape, so `inspect` makes a key whose points are all the identity. Running the contract would be exact, but would put solc and an EVM into the binary, and need a proof.
So they are formulas, fitted to solc and revm. The test `evm/cost.rs` holds them within 5% on 46 keys: both schemes, whole and split contracts, random relations, up to 4,000 inputs and eight witnesses.

**The upload** is exact with a witness, since `inspect` slices it. Without one, each value that must travel is taken to have 32 bytes.

**CPU** is counted from the shards: the terms of each MSM, with small values at their length, and a part for each column and each node of the relation.
The scheduler's own guess from a row's width was at hand, but it knows nothing of values, and a circuit of bits commits to its wires almost for free.

Three constants were fitted to the five circom circuits under both flags, in chunks of 2^16 with IFMA. On those ten, workers took 0.91 to 1.10 of the forecast.
On Zen 3 they took 3.0 to 3.4 times it. Two circuits that had no part in the fit:

| CPU seconds, one run | forecast | workers |
|---|---:|---:|
| 16,384 hashes of the Poseidon gadget | 2.61 | 2.36 |
| 256 blocks of the SHA-256 gadget | 9.50 | 8.24 |

That is 32 ms a block, against about 150 for circom's SHA-256 at the same time. The forecast for several witnesses was not checked.
