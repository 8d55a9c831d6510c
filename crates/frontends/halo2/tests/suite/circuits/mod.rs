//! halo2 circuits, for the tests and for the comparison with halo2's prover.

pub mod base;
pub mod wide;
