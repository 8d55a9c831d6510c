//! The arithmetic that a prover spends its time in.

mod msm;

pub use msm::Bases;
