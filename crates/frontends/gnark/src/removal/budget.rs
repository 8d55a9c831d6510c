//! Keeping the removal's time and memory in proportion to the file.

use shardproof_circuit::{Error, Result, malformed};

/// The terms that may be written for each of the file's, and beside those.
const WORK_A_TERM: u64 = 16;
const LEAST_WORK: u64 = 1 << 20;

pub struct Budget(u64);

impl Budget {
    pub fn for_terms(terms: u64) -> Self {
        Self(LEAST_WORK + WORK_A_TERM * terms)
    }

    pub fn spend(&mut self, terms: usize) -> Result<()> {
        self.0 = self.0.checked_sub(terms as u64).ok_or_else(too_large)?;
        Ok(())
    }
}

pub fn too_large() -> Error {
    malformed!("its polynomials in the challenge are too large, as when the challenge is hashed")
}
