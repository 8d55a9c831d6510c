//! The coordinator of Shardproof.

pub mod gateway;
