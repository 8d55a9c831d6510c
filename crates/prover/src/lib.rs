//! The prover of Shardproof.
