//! The arithmetic that a prover spends its time in.
#![deny(clippy::undocumented_unsafe_blocks)]

mod curve;
mod field;
mod kernel;
mod prefetch;

pub use curve::{Bases, FixedBase};
pub use field::{Field, Packed, invert_all};
pub use kernel::{Kernel, Pass};
