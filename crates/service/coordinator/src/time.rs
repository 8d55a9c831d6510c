//! The state machines have no clock, and are told the time.

/// Microseconds since the Unix epoch, or a span of them. It never goes back within one term.
pub type Time = u64;

pub const MILLISECOND: Time = 1_000;
pub const SECOND: Time = 1_000_000;
