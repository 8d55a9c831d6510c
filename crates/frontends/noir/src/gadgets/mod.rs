//! What each black box, and memory, comes to in rank-one constraints.

pub mod bits;
pub mod blake;
pub mod curve;
pub mod keccak;
pub mod memory;
pub mod network;
pub mod poseidon2;
pub mod sha256;
pub mod word;
