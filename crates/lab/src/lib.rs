//! The lab of Shardproof.
