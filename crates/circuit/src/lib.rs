//! Circuits: gates, a builder, the circom import and the generators.

mod digest;

pub use digest::Digest;
