//! Setups whose secrets nobody knows if one participant is honest. [`import_ptau`] takes one from a
//! public ceremony. The rest is a ceremony of our own, for multilinear KZG:
//! `journal/ceremony.md` has the argument and what it assumes.
//!
//! The secrets are `τ_0 … τ_{n−1}`. A ceremony's file holds the *chain* of all contributions so
//! far and the *table* of monomials, `M[i] = Π_{j ∈ bits of i} τ_j · G`. A participant multiplies
//! each `τ_j` by a factor of their own, which multiplies each point by a scalar that they know.
//! At the end anyone turns the table into the Lagrange basis that the prover reads.

#![forbid(unsafe_code)]

mod ceremony;
mod chain;
mod error;
mod lagrange;
mod ptau;
mod ratio;
mod table;
#[cfg(test)]
mod tests;

pub use ceremony::{Ceremony, Contribution};
pub use error::{Error, Flaw, Rejection, Result};
pub use ptau::{Ptau, Trust, import_ptau};

/// Told the name of each long phase, and its length, as it starts. What it returns is told of each
/// part done, from any thread, and is dropped when the phase ends.
pub type ProgressBars<'a> = &'a dyn Fn(&str, u64) -> Box<dyn Fn(u64) + Sync>;
