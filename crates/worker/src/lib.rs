//! The worker of Shardproof.
