//! The state machines have no clock, and are told the time: microseconds since the Unix epoch.

pub use shardproof_scheduler::{MILLISECOND, SECOND, Time};
