//! The verifier of Shardproof.
