//! Circuits: gates, their files and witnesses, a builder, the circom import and the generators.
//!
//! A variable's address is its index in the witness. Address 0 is circom's constant 1, which is
//! never wired, so in a cell it means "unused". Public input `i` has address `i + 1`.

mod block_file;
mod builder;
mod circom;
mod circuit;
mod digest;
mod error;
mod gate;
mod gate_block;
pub mod generate;
pub mod size;
mod witness;

pub use block_file::{BlockFile, BlockWriter, Format};
pub use builder::{Builder, Variable};
pub use circom::Copies;
pub use circuit::{Circuit, MAX_GATES};
pub use digest::{Digest, NotADigest};
pub use error::{Error, Result};
pub use gate::Gate;
pub use witness::Witness;
