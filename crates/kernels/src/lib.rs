//! The arithmetic that a prover spends its time in.

mod mapping;
mod msm;

pub use mapping::map_file;
pub use msm::Bases;
