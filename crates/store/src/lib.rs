//! The store of Shardproof.
