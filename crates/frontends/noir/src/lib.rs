//! Lowers a compiled Noir program to a .r1cs file, and its inputs or nargo's witness to a .wtns file.
//! From there it is treated as a circom circuit is, in any layout. See `docs/noir.md`.
//!
//! The constraints decide a verifying key, so a program must give the same file in every later version.

mod abi;
mod black_box;
mod error;
mod execution;
mod gadgets;
mod lowering;
mod source;
mod support;
mod system;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::path::Path;

use acvm::{FieldElement, acir::circuit};
use base64::{Engine, prelude::BASE64_STANDARD};
use encoding_rs::UTF_8;
use serde::Deserialize;
use shardproof_circuit::Witness;

pub use crate::error::{Error, Result};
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
        let Artifact { noir_version, abi, bytecode, debug_symbols, file_map } =
            serde_json::from_str(&UTF_8.decode(&std::fs::read(path)?).0)
                .map_err(|error| malformed!("it is not a program of `nargo compile`: {error}"))?;
        let acir = BASE64_STANDARD.decode(bytecode).map_err(io::Error::other);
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
        let (mut file, mut system) = (BufWriter::new(file), System::for_constraints());
        lowering::lower(&self.acir.functions, &[], &mut system, &mut file)?;
        let public = lowering::public_inputs(&self.acir.functions[0]).count();
        Ok(system.finish_r1cs(public as u32, &mut file)?)
    }

    /// A witness of those constraints, from the content of a file: the .gz file of `nargo execute`,
    /// a Prover.toml, or the same inputs as JSON.
    pub fn witness(&self, file: &[u8]) -> Result<Witness> {
        if file.starts_with(GZIP_MAGIC) {
            return self.assign(&self.check(file)?);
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
            None => self.assign(&calls),
        }
    }

    fn assign(&self, calls: &[Values]) -> Result<Witness> {
        let mut system = System::for_values();
        lowering::lower(&self.acir.functions, calls, &mut system, &mut io::sink())?;
        Ok(system.finish_witness())
    }
}
