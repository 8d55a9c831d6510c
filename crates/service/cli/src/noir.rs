//! Noir's files, as the .r1cs and .wtns files that the commands work on.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde_json::json;
use shardproof_circuit::{Relation, Witness};
use shardproof_noir::{Error, Form, Program};
use tempfile::{NamedTempFile, TempPath};

use crate::output::{Outcome, Output};
use crate::progress;

fn unreadable(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// A file that cannot be read is left to whoever opens it next.
pub fn is_program(path: &Path) -> bool {
    path.is_file() && Program::is_at(path).unwrap_or(false)
}

fn open(path: &Path) -> Result<Program> {
    Program::open(path).with_context(|| unreadable(path))
}

/// If `circuit` names a Noir program, it then names a .r1cs or circuit file, while the result is kept.
pub fn lower(circuit: &mut PathBuf, form: Option<Form>) -> Result<Option<TempPath>> {
    if !is_program(circuit) {
        ensure!(form != Some(Form::Lookups), "only a Noir program has the layout `lookups`");
        return Ok(None);
    }
    let (program, mut file) = (open(circuit)?, NamedTempFile::new()?);
    let written = match form.unwrap_or_else(|| program.cheaper_form()) {
        Form::R1cs => program.write_r1cs(&mut file),
        Form::Lookups => program.circuit_with_lookups().and_then(|it| Ok(it.write_to(&file)?)),
    };
    written.with_context(|| format!("cannot lower {}", circuit.display()))?;
    *circuit = file.path().into();
    Ok(Some(file.into_temp_path()))
}

/// For witnesses that came with no program, of which the first may be nargo's.
pub fn check_unneeded(files: &[PathBuf]) -> Result<()> {
    let is_nargos = files.first().is_some_and(|it| it.is_file() && shardproof_noir::is_witness(it));
    ensure!(!is_nargos, "{} is a witness of nargo: give its --program too", files[0].display());
    Ok(())
}

/// A file of values that its program rejects.
pub struct Rejected {
    number: usize,
    file: PathBuf,
    reason: String,
}

impl Rejected {
    pub fn report(&self, output: Output) -> Result<Outcome> {
        let Self { number, file, reason } = self;
        output.no(
            json!({ "satisfied": false, "witness": number, "reason": reason }),
            format_args!("the program rejects {}: {reason}", file.display()),
        )
    }
}

/// What `keep` makes of each file's witness for a circuit of this relation, or the first file that is rejected.
pub fn witnesses<T: Send>(
    program: &Path,
    relation: &Relation,
    files: &[PathBuf],
    keep: impl Fn(Witness) -> Result<T> + Sync,
) -> Result<Result<Vec<T>, Rejected>> {
    let (program, bar) = (open(program)?, progress::bar("calculating", files.len() as u64));
    let form = Form::of(relation);
    let one = |(number, file): (usize, &PathBuf)| {
        let witness =
            program.witness(&std::fs::read(file).with_context(|| unreadable(file))?, form);
        bar.inc(1);
        match witness {
            Err(Error::Failed(reason)) => Ok(Err(Rejected { number, file: file.clone(), reason })),
            witness => keep(witness.with_context(|| unreadable(file))?).map(Ok),
        }
    };
    files.par_iter().enumerate().map(one).collect::<Vec<_>>().into_iter().collect()
}

pub fn written(witness: Witness) -> Result<TempPath> {
    let path = NamedTempFile::with_suffix(".wtns")?.into_temp_path();
    witness.write_to(&path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
