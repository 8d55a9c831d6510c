# Costs before there is a key

**The problem.** A user learnt a circuit's gas only after a setup, keys, a proof and a deployment. `register` once chose a layout that cost 120,000 more gas for every proof, and did not say so.

**Gas and size** follow from the key's shape, so `inspect` makes a key whose points are all the identity. Running the contract would be exact, but would put solc and an EVM into the binary, and need a proof.
So they are formulas, fitted to solc and revm. The test `evm/cost.rs` holds them within 5% on 46 keys: both schemes, whole and split contracts, random relations, up to 4,000 inputs and eight witnesses.

**The upload** is exact with a witness, since `inspect` slices it. Without one, each value that must travel is taken to have 32 bytes.

**CPU** is counted from the shards: the terms of each MSM, with small values at their length, and a part for each column and each node of the relation.
