//! The protocol of Shardproof.
