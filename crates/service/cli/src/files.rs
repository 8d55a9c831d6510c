//! The small files that commands exchange: verifying keys, proofs, public inputs, receipts and claims.

pub mod destinations;

use std::fs::File;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, ResourceBusy};
use std::io::{Read, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use encoding_rs::UTF_8;
use serde::Deserialize;
use serde::de::{DeserializeOwned, Error as _};
use serde_json::Value;
use shardproof_calculator::Calculator;
use shardproof_pay::Settled;
use shardproof_protocol::{
    SignedNote,
    api::{NumberedReceipt, VerdictSummary},
};
use shardproof_store::without_value;
use shardproof_system::files;
use shardproof_verifier::{Fr, Proof, VerifyingKey, parse_public};
use tempfile::{NamedTempFile, TempPath};

/// Far above any of these files, and far below a witness or a setup given by mistake.
const MAX_BYTES: u64 = 128 << 20;

/// In the place of a file, it means standard input or output.
const STANDARD: &str = "-";

fn or_standard_input(path: &Path) -> &Path {
    if path == STANDARD { Path::new("/dev/stdin") } else { path }
}

pub fn read_key(path: &Path) -> Result<VerifyingKey> {
    read(path, |bytes| Ok(VerifyingKey::from_bytes(bytes)?))
}

pub fn read_proof(key: &VerifyingKey, path: &Path) -> Result<Proof> {
    read(path, |bytes| Ok(Proof::from_bytes(key, bytes)?))
}

/// A pipe can be read only once. If `path` names one, it then names a copy, while the result is kept.
pub fn unpipe(path: &mut PathBuf) -> Result<Option<TempPath>> {
    *path = or_standard_input(path).into();
    if !path.metadata().is_ok_and(|it| it.file_type().is_fifo()) {
        return Ok(None);
    }
    let mut copy = NamedTempFile::new()?;
    let copied = File::open(&path).and_then(|mut pipe| std::io::copy(&mut pipe, &mut copy));
    copied
        .with_context(|| format!("cannot copy {} to {}", path.display(), copy.path().display()))?;
    tracing::info!("{} is a pipe, and is read as {}", path.display(), copy.path().display());
    *path = copy.path().into();
    Ok(Some(copy.into_temp_path()))
}

/// The content of a .wasm file, if that looks like one of circom's.
pub fn read_calculator(path: &Path) -> Result<Vec<u8>> {
    let read = || {
        let wasm = std::fs::read(path)?;
        anyhow::Ok(Calculator::compiling_bytes(&wasm).and(Ok(wasm))?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// The inputs of each witness, or one list of them all.
pub fn read_public(path: &Path) -> Result<Vec<Vec<Fr>>> {
    read(path, |bytes| {
        let lists: Vec<Vec<String>> = json(bytes)
            .and_then(|all: Value| match all[0].is_array() {
                true => json(bytes),
                false => json(bytes).map(|only| vec![only]),
            })
            .context("not a JSON array of decimal strings, or an array of such arrays")?;
        lists.iter().map(|strings| Ok(parse_public(strings)?)).collect()
    })
}

/// Windows' editors and shells write a byte order mark, or UTF-16.
pub fn json<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    let value = serde_json::from_str(&UTF_8.decode(bytes).0);
    // A key may be given in the place of any file.
    value.map_err(|error| serde_json::Error::custom(without_value(&error.to_string())))
}

/// One file of a market's books, which has receipts, claims or verdicts.
#[derive(Default, Deserialize)]
pub struct Books {
    #[serde(skip)]
    pub receipts: Vec<NumberedReceipt>,
    #[serde(skip)]
    pub verdicts: Vec<VerdictSummary>,
    #[serde(rename = "owed")]
    pub settled: Vec<Settled>,
}

/// As `receipts --json` prints it, which may be of any length, or as `claim --json` or `verdicts --json` does.
pub fn read_books(path: &Path) -> Result<Books> {
    let read = || {
        let bytes = std::fs::read(or_standard_input(path))?;
        anyhow::Ok(match UTF_8.decode(&bytes).0.trim_start().starts_with('{') {
            true => json(&bytes)?,
            false => match json(&bytes) {
                Ok(verdicts) => Books { verdicts, ..Books::default() },
                Err(_) => Books { receipts: json(&bytes)?, ..Books::default() },
            },
        })
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// As `earnings --claim` writes it.
pub fn read_claim(path: &Path) -> Result<Vec<SignedNote>> {
    read(path, |bytes| Ok(json(bytes)?))
}

/// Writes a command's data. The file may be standard output, and the command's result then goes to
/// standard error.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = |standard: Option<File>| match standard {
        Some(mut output) => output.write_all(bytes),
        None => write_whole(path, bytes),
    };
    destinations::fill(path, write).with_context(|| format!("cannot write {}", path.display()))
}

/// Whole or not at all, where the file can be replaced. A pipe, a link, or a file in a folder that
/// takes no other is written in place.
fn write_whole(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let replace = |mode| match files::write(path, bytes, mode) {
        Err(error)
            if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | ResourceBusy) =>
        {
            std::fs::write(path, bytes)
        }
        written => written,
    };
    match path.symlink_metadata() {
        Ok(old) if old.is_file() => replace(old.mode() & files::PUBLIC),
        Ok(_) => std::fs::write(path, bytes),
        Err(_) => replace(files::PUBLIC),
    }
}

fn read<T>(path: &Path, decode: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
    let attempt = || {
        let mut bytes = Vec::new();
        let length =
            File::open(or_standard_input(path))?.take(MAX_BYTES).read_to_end(&mut bytes)?;
        ensure!((length as u64) < MAX_BYTES, "it is far too large");
        decode(&bytes)
    };
    attempt().with_context(|| format!("cannot read {}", path.display()))
}
