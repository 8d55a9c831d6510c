//! The prover's tests, as one program so that they share the reference and the samples.

mod boundary;
mod chunk_function;
mod codecs;
mod commitment;
mod derivation;
mod examiner;
mod groups;
mod hostile;
mod keys;
mod localization;
mod plan;
mod powers;
mod price;
mod reference;
mod relations;
mod same_proof;
mod sample;
mod slicing;
mod stacked;
mod stacked_blame;
