//! The coordinator of Shardproof.
