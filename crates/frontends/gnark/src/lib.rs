//! Imports what gnark's `WriteTo` writes of an R1CS, and of its solved witness. See `docs/gnark.md`.
//!
//! A system with no challenge is converted as a .r1cs file is, straight from its own file. One that
//! has a challenge first goes through its `removal`, and gets `tables` for its lookups. `check`
//! confirms both.
//!
//! The rows decide a verifying key, so a file must give the same ones in every later version.

mod body;
mod check;
mod file;
mod order;
mod packed;
mod reduced;
mod removal;
mod solved;
mod tables;
#[cfg(test)]
mod tests;

use ark_bn254::Fr;
use shardproof_circuit::{
    Circuit, Constraints, Conversion, R1csChoice, Result, Witness, ensure, malformed,
};

pub use crate::file::System;
use crate::reduced::Reduced;
pub use crate::solved::{is_witness, witness};

type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;
type HashSet<K> = std::collections::HashSet<K, foldhash::fast::RandomState>;

/// A system without its challenge.
pub struct Import<'a>(Reduced<'a>);

/// Why a well-formed witness does not satisfy its system.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection(pub String);

impl System {
    /// Removes its challenge, if it has one.
    pub fn import(&self) -> Result<Import<'_>> {
        removal::remove(self).map(Import)
    }
}

impl Import<'_> {
    /// Its rows, in a temporary file. A system that reads tables has only one layout.
    pub fn circuit(&self, how: Conversion) -> Result<Circuit> {
        check::check(&self.0).map_err(|fault| {
            malformed!(
                "removing the challenge failed its own check, as {fault}: please report that"
            )
        })?;
        let tables = Vec::from_iter(self.0.tables.iter().filter(|table| !table.reads.is_empty()));
        if tables.is_empty() {
            return how.convert(&self.0);
        }
        ensure!(
            !matches!(how.choice, R1csChoice::Given(_)),
            "it reads tables, so it has only the layout `tables`: leave out --layout"
        );
        shardproof_circuit::tables::convert(&self.0, &tables, how.progress)
    }

    /// The witness of that circuit, from the content of a solved witness's file. It has gnark's
    /// wires, and then those that the removal added.
    pub fn witness(&self, file: &[u8]) -> Result<std::result::Result<Witness, Rejection>> {
        let mut values: Vec<Fr> = solved::values(file)?;
        let (has, needs) = (values.len(), self.0.system.wires() as usize);
        ensure!(
            has == needs,
            "the witness has {has} values and the system has {needs} wires: is it for this system?"
        );
        // Without a challenge, the circuit itself names the constraint that a witness breaks.
        if self.0.system.challenge().is_some() {
            self.0.extend(&mut values);
            if let Some(rejection) = self.0.rejection(&values)? {
                return Ok(Err(rejection));
            }
        }
        Ok(Ok(Witness::from_values(&values[1..])))
    }
}
