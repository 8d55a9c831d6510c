//! The witnesses of Noir and of gnark, as the .wtns files that the commands work on.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde_json::json;
use shardproof_circuit::{Relation, Witness};
use shardproof_gnark::Rejection;
use shardproof_noir::{Error, Form};
use tempfile::{NamedTempFile, TempPath};

use crate::noir::{self, unreadable};
use crate::output::{Outcome, Output};
use crate::{layout, progress};

/// Whether these files are for [`witnesses`], and not .wtns files.
pub fn are_given(program: Option<&Path>, files: &[PathBuf]) -> Result<bool> {
    let Some(first) = files.first().filter(|it| program.is_none() && it.is_file()) else {
        return Ok(program.is_some());
    };
    let name = first.display();
    ensure!(
        !shardproof_noir::is_witness(first),
        "{name} is a witness of nargo: give its --program too"
    );
    Ok(shardproof_gnark::is_witness(first))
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

/// What `keep` makes of each file's witness, or the first file that is rejected. They are for a
/// circuit of this relation that takes so many values.
pub fn witnesses<T: Send>(
    program: Option<&Path>,
    (relation, values): (&Relation, u32),
    files: &[PathBuf],
    keep: impl Fn(Witness) -> Result<T> + Sync,
) -> Result<Result<Vec<T>, Rejected>> {
    match program {
        None => each(files, keep, |file| {
            let witness = shardproof_gnark::witness(file)?;
            witness
                .check_len(values)
                .context("if gnark's system has a challenge, give it as --program")?;
            Ok(Ok(witness))
        }),
        Some(path) if layout::is_gnarks(path) => {
            let system = shardproof_gnark::System::open(path).with_context(|| unreadable(path))?;
            let import = system.import().with_context(|| unreadable(path))?;
            each(files, keep, |file| Ok(import.witness(file)?.map_err(|Rejection(reason)| reason)))
        }
        Some(path) => {
            let program = noir::open(path)?;
            each(files, keep, |file| match program.witness(file, Form::of(relation)) {
                Err(Error::Failed(reason)) => Ok(Err(reason)),
                witness => Ok(Ok(witness?)),
            })
        }
    }
}

/// `make` gives the witness of a file's content, or the reason why it is rejected.
fn each<T: Send>(
    files: &[PathBuf],
    keep: impl Fn(Witness) -> Result<T> + Sync,
    make: impl Fn(&[u8]) -> Result<Result<Witness, String>> + Sync,
) -> Result<Result<Vec<T>, Rejected>> {
    let bar = progress::bar("calculating", files.len() as u64);
    let one = |(number, file): (usize, &PathBuf)| {
        let witness = make(&std::fs::read(file).with_context(|| unreadable(file))?);
        bar.inc(1);
        match witness.with_context(|| unreadable(file))? {
            Ok(witness) => keep(witness).map(Ok),
            Err(reason) => Ok(Err(Rejected { number, file: file.clone(), reason })),
        }
    };
    files.par_iter().enumerate().map(one).collect::<Vec<_>>().into_iter().collect()
}

pub fn written(witness: Witness) -> Result<TempPath> {
    let path = NamedTempFile::with_suffix(".wtns")?.into_temp_path();
    witness.write_to(&path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
