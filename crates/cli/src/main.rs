//! The `shardproof` binary.

fn main() {}
