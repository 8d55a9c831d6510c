//! The client of Shardproof.
