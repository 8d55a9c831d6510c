//! Lowers a compiled Noir program to a .r1cs file, and its inputs or nargo's witness to a .wtns file.
//! From there it is treated as a circom circuit is, in any layout. A program of much bitwise work gets
//! rows with lookups instead. See `docs/noir.md`.
//!
//! The constraints decide a verifying key, so a program must give the same file in every later version.

mod abi;
mod black_box;
mod error;
mod execution;
mod gadgets;
mod lookups;
mod lowering;
mod packing;
mod source;
mod support;
mod system;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::path::Path;

use acvm::acir::native_types::WitnessStack;
use acvm::{FieldElement, acir::circuit};
use base64::{Engine, prelude::BASE64_STANDARD};
use encoding_rs::UTF_8;
use serde::Deserialize;
use shardproof_circuit::{Circuit, Relation, Witness, lookup_layout};

pub use crate::error::{Error, Result};
use crate::packing::bounded;
use crate::{abi::Abi, error::malformed, execution::Values, source::Sources, system::System};

const GZIP_MAGIC: &[u8] = b"\x1f\x8b";

/// What `nargo compile` writes.
#[derive(Deserialize)]
struct Artifact {
    #[serde(default)]
    noir_version: String,
    abi: Abi,
    bytecode: String,
    #[serde(default)]
    debug_symbols: String,
    #[serde(default)]
    file_map: HashMap<usize, source::File>,
}

/// What a program is lowered to. Each has its own witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// That of [`Program::write_r1cs`].
    R1cs,
    /// That of [`Program::circuit_with_lookups`].
    Lookups,
}

impl Form {
    /// The one that a circuit with this relation came from, if it came from a program.
    pub fn of(relation: &Relation) -> Self {
        if *relation == *lookup_layout::RELATION { Self::Lookups } else { Self::R1cs }
    }
}

/// Whether this is a file of `nargo execute`.
pub fn is_witness(path: &Path) -> bool {
    let mut start = [0; GZIP_MAGIC.len()];
    File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && start == GZIP_MAGIC
        && std::fs::read(path).is_ok_and(|file| {
            bounded(&file).is_ok_and(|it| WitnessStack::<FieldElement>::deserialize(it).is_ok())
        })
}

/// A compiled program that has nothing unsupported.
pub struct Program {
    acir: circuit::Program<FieldElement>,
    abi: Abi,
    sources: Sources,
}

impl Program {
    /// Whether the file starts as a compiled program does, in whatever order its keys are.
    pub fn is_at(path: impl AsRef<Path>) -> io::Result<bool> {
        let mut start = Vec::new();
        File::open(path)?.take(256).read_to_end(&mut start)?;
        let start = String::from_iter(UTF_8.decode(&start).0.split_whitespace());
        let keys = ["noir_version", "abi", "bytecode", "debug_symbols", "file_map"];
        Ok(start.starts_with('{') && keys.iter().any(|key| start.contains(&format!("\"{key}\":"))))
    }

    /// Reads the .json file of `nargo compile`.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::read(path.as_ref())
    }

    /// It is not generic, so that callers do not compile the decoders of Noir's bytecode again.
    fn read(path: &Path) -> Result<Self> {
        let Artifact { noir_version, abi, bytecode, debug_symbols, file_map } =
            serde_json::from_str(&UTF_8.decode(&std::fs::read(path)?).0)
                .map_err(|error| malformed!("it is not a program of `nargo compile`: {error}"))?;
        let acir = BASE64_STANDARD.decode(bytecode).map_err(io::Error::other);
        if let Ok(packed) = &acir {
            bounded(packed)?;
        }
        let acir = acir.and_then(|it| circuit::Program::deserialize_program(&it)).map_err(|error| {
            malformed!(
                "its bytecode, from Noir {noir_version}, is not that of Noir 1.0.0-beta.26 or 1.0.0: {error}"
            )
        })?;
        Self::new(acir, abi, Sources { debug_symbols, files: file_map })
    }

    fn new(acir: circuit::Program<FieldElement>, abi: Abi, sources: Sources) -> Result<Self> {
        support::check(&acir.functions, &sources).map(|()| Self { acir, abi, sources })
    }

    /// Writes its constraints into an empty file. The public inputs are its public parameters, and
    /// then what it returns.
    pub fn write_r1cs(&self, file: impl Write + Seek) -> Result<()> {
        self.lower(Form::R1cs, file).map(drop)
    }

    /// Quintic rows, among others that check ranges, AND, XOR, SHA-256 and Keccak by lookups.
    pub fn circuit_with_lookups(&self) -> Result<Circuit> {
        let file = tempfile::tempfile()?;
        let (wires, rows) = self.lower(Form::Lookups, &file)?;
        Ok(rows.join(&file, self.public_inputs(), wires)?)
    }

    /// The one whose CPU times gas is likely to be less.
    pub fn cheaper_form(&self) -> Form {
        if lookups::estimate::lookups_pay(&self.acir.functions) {
            Form::Lookups
        } else {
            Form::R1cs
        }
    }

    fn public_inputs(&self) -> u32 {
        lowering::public_inputs(&self.acir.functions[0]).count() as u32
    }

    /// Gives the number of wires, and the rows that are not in the file.
    fn lower(
        &self,
        form: Form,
        file: impl Write + Seek,
    ) -> Result<(u32, lookups::rows::LookupRows)> {
        let (mut file, mut system) = (BufWriter::new(file), System::for_constraints(form));
        lowering::lower(&self.acir.functions, &[], &mut system, &mut file)?;
        Ok((system.wires(), system.finish_r1cs(self.public_inputs(), &mut file)?))
    }

    /// A witness for that form, from the content of a file: the .gz file of `nargo execute`,
    /// a Prover.toml, or the same inputs as JSON.
    pub fn witness(&self, file: &[u8], form: Form) -> Result<Witness> {
        if file.starts_with(GZIP_MAGIC) {
            return self.assign(&self.check(file)?, form);
        }
        let (text, _, is_binary) = UTF_8.decode(file);
        if is_binary || text.contains('\0') {
            let refusal = "it is neither a witness of `nargo execute` nor a Prover.toml";
            return Err(malformed!("{}", shardproof_circuit::Error::wrong_kind(refusal, file)));
        }
        let (parameters, expected) = self.abi.encode(&text)?;
        let calls = self.run(parameters)?;
        let results = self.results(0, &calls[0])?;
        match expected.filter(|expected| *expected != results) {
            Some(expected) => Err(Error::Failed(format!(
                "the program returns {results:?}, and `return` says {expected:?}"
            ))),
            None => self.assign(&calls, form),
        }
    }

    fn assign(&self, calls: &[Values], form: Form) -> Result<Witness> {
        let mut system = System::for_values(form);
        lowering::lower(&self.acir.functions, calls, &mut system, &mut io::sink())?;
        Ok(system.finish_witness())
    }
}
