//! Bounds on what callers take of a process: how much at once, and how much in a period.

mod limit;
mod per_tenant;
mod rate;

pub use limit::{Limit, Permit, Reserve, Source};
pub use per_tenant::PerTenant;
pub use rate::Rate;
