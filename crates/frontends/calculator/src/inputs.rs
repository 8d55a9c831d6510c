//! The JSON files that a batch is made of.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde_json::value::RawValue;
use shardproof_digest::Digest;

use crate::Error;

/// The input signals of one witness: a JSON object, as circom's `input.json` has it.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Input(Box<RawValue>);

impl Input {
    /// One object, or an array of them.
    pub fn parse(bytes: &[u8]) -> Result<Vec<Self>, Error> {
        let text = encoding_rs::UTF_8.decode(bytes).0;
        let all: Vec<Box<RawValue>> = match text.trim_start().starts_with('[') {
            true => serde_json::from_str(&text),
            false => serde_json::from_str(&text).map(|only| vec![only]),
        }
        .map_err(|error| {
            Error::Unusable(format!(
                "the input is not JSON: {error}. It must be one object or one array, with no \
                 comment, trailing comma or NaN"
            ))
        })?;
        match all.iter().all(|it| it.get().starts_with('{')) {
            true => Ok(all.into_iter().map(Self).collect()),
            false => Err(Error::Unusable("an input is a JSON object of signals".into())),
        }
    }

    /// The inputs in these files, each with its file. A folder stands for its .json files, in the
    /// order of their names, where `2.json` comes before `10.json`.
    pub fn read(paths: &[impl AsRef<Path>]) -> Result<Vec<(PathBuf, Self)>, Error> {
        let unusable = |path: &Path, why| Error::Unusable(format!("{}: {why}", path.display()));
        let mut all = Vec::new();
        for path in paths.iter().map(AsRef::as_ref) {
            for file in files(path).map_err(|error| unusable(path, error))? {
                let inputs =
                    fs::read(&file).and_then(|it| Self::parse(&it).map_err(io::Error::other));
                let inputs = inputs.map_err(|error| unusable(&file, error))?;
                all.extend(inputs.into_iter().map(|input| (file.clone(), input)));
            }
        }
        Ok(all)
    }

    /// Tells apart what a `calculator` makes of batches, however their JSON is spaced.
    pub fn digest(calculator: Digest, all: &[Self]) -> Digest {
        let bytes = all.iter().flat_map(|input| input.json().bytes());
        let (mut in_string, mut is_escaped) = (false, false);
        let matters = |&byte: &u8| {
            in_string ^= byte == b'"' && !is_escaped;
            is_escaped = byte == b'\\' && !is_escaped;
            in_string || !byte.is_ascii_whitespace()
        };
        Digest::of(&Vec::from_iter(bytes.filter(matters).chain(calculator.0)))
    }

    /// Its text.
    pub fn json(&self) -> &str {
        self.0.get()
    }
}

fn files(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let name = entry.file_name().into_encoded_bytes();
        if name.to_ascii_lowercase().ends_with(b".json") && !name.starts_with(b".") {
            files.push((with_padded_numbers(&name), entry.path()));
        }
    }
    files.sort();
    match files.is_empty() {
        true => Err(io::Error::other("the folder has no .json file")),
        false => Ok(files.into_iter().map(|(_, path)| path).collect()),
    }
}

fn with_padded_numbers(name: &[u8]) -> String {
    let runs = name.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let pad = |run: &[u8]| {
        let width = if run[0].is_ascii_digit() { 40 } else { 0 };
        format!("{:0>width$}", String::from_utf8_lossy(run))
    };
    runs.map(pad).collect()
}
