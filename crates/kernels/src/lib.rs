//! The arithmetic that a prover spends its time in.
#![deny(clippy::undocumented_unsafe_blocks)]

mod field;
mod kernel;
mod msm;

pub use field::{Field, Packed, invert_all};
pub use kernel::{Kernel, Pass};
pub use msm::Bases;
