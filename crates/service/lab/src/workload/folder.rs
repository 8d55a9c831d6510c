//! A user's own circuit, and a folder of witnesses of which each is sent once.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result, ensure};
use shardproof_circuit::{Circuit, R1csChoice, R1csLayout, Witness};

use super::{Format, Witnesses, Workload};

struct Folder {
    files: Vec<PathBuf>,
    /// The number that each file has been given to, in order.
    dealt: Mutex<Vec<u64>>,
}

pub(super) fn prepare(
    file: &Path,
    witness_dir: &Path,
    format: Format,
    circuit: PathBuf,
) -> Result<Workload> {
    // Another commit may have only the plain layout, and the setup must serve that.
    let choice = match format {
        Format::Converted => R1csChoice::default(),
        Format::Source => R1csChoice::Given(R1csLayout::Plain),
    };
    let opened = Circuit::open_with(file, choice)
        .with_context(|| format!("cannot read {}", file.display()))?;
    let files = witness_files(witness_dir)?;
    match format {
        Format::Converted => opened.write_to(&circuit)?,
        Format::Source => fs::copy(file, &circuit).map(drop)?,
    }
    Ok(Workload {
        kind: file.file_stem().unwrap_or_default().to_string_lossy().into(),
        circuit,
        gates: opened.gates(),
        constraints: None,
        witness_bytes: Witness::file_bytes(opened.witness_len()),
        witnesses: Arc::new(Folder { files, dealt: Mutex::default() }),
    })
}

/// In the order of their names. There is at least one.
pub(super) fn witness_files(dir: &Path) -> Result<Vec<PathBuf>> {
    let listing = fs::read_dir(dir).with_context(|| format!("cannot list {}", dir.display()))?;
    let mut files = listing.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "wtns"));
    files.sort();
    ensure!(!files.is_empty(), "{} has no .wtns file", dir.display());
    Ok(files)
}

impl Witnesses for Folder {
    fn write(&self, number: u64, path: &Path) -> Result<Witness> {
        let place = {
            let mut dealt = self.dealt.lock().unwrap_or_else(PoisonError::into_inner);
            dealt.iter().position(|&known| known == number).unwrap_or_else(|| {
                dealt.push(number);
                dealt.len() - 1
            })
        };
        let count = self.files.len();
        let file = self.files.get(place).with_context(|| {
            format!("all {count} witnesses are used: add more, or lower --jobs and --warmups")
        })?;
        let read = || {
            fs::copy(file, path)?;
            anyhow::Ok(Witness::open(path)?)
        };
        read().with_context(|| format!("cannot read {}", file.display()))
    }
}
