//! Noir's programs, as the .r1cs files that the commands work on.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use shardproof_noir::{Form, Program};
use tempfile::{NamedTempFile, TempPath};

pub fn unreadable(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// A file that cannot be read is left to whoever opens it next.
pub fn is_program(path: &Path) -> bool {
    path.is_file() && Program::is_at(path).unwrap_or(false)
}

pub fn open(path: &Path) -> Result<Program> {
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
