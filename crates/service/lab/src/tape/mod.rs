//! A tape: the slices of some batches, and every answer that proving them took.
//!
//! An answer depends on its request's inputs and challenges, and not on the job's name. So workers
//! can sign taped answers for any tenant, and the proof is real. Whatever is not on the tape they
//! compute, from its inputs. journal/taped-load.md has the reasons.

mod player;
mod times;
mod trace;

use std::collections::HashMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::Request;
use shardproof_protocol::api::SliceName;
use shardproof_slicing::Slice;
use tempfile::NamedTempFile;

pub(crate) use player::Player;
pub use player::{Deck, Playback};
pub(crate) use times::{Stage, Times};
pub(crate) use trace::{Note, Waits, read_traces};

/// Whether the tape also has this statement's attempt after [the taped lie](crate::rogue::Behaviour::TapedLie).
pub(crate) fn is_spoilable(statement: u64) -> bool {
    statement % 8 == 4
}

/// Its folder. Files only appear there, each whole.
#[derive(Debug)]
pub(crate) struct Tape {
    pub dir: PathBuf,
    loaded: Mutex<HashMap<u64, Arc<Statement>>>,
}

/// One batch, as its tenant sends it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub public: Vec<String>,
    /// By chunk.
    names: Vec<SliceName>,
    #[serde(skip)]
    slices: Vec<Bytes>,
}

impl Statement {
    /// The slices of each chunk.
    pub fn chunks(&self) -> Vec<Vec<Slice>> {
        let all = Vec::from_iter(self.names.iter().zip(&self.slices));
        let slice =
            |&(name, bytes): &(&SliceName, &Bytes)| Slice { name: *name, bytes: bytes.clone() };
        all.chunk_by(|a, b| a.0.chunk == b.0.chunk)
            .map(|it| it.iter().map(slice).collect())
            .collect()
    }
}

impl Tape {
    pub fn open(dir: &Path) -> Result<Self> {
        for folder in ["answers", "inputs", "statements"] {
            fs::create_dir_all(dir.join(folder))
                .with_context(|| format!("cannot keep a tape in {}", dir.display()))?;
        }
        Ok(Self { dir: dir.canonicalize()?, loaded: Mutex::default() })
    }

    /// `None` if it has not been recorded. It blocks.
    pub fn statement(&self, number: u64) -> Result<Option<Arc<Statement>>> {
        let (file, loaded) =
            (self.statement_file(number), || self.loaded.lock().expect("no holder panics"));
        if let Some(known) = loaded().get(&number) {
            return Ok(Some(known.clone()));
        }
        if !file.exists() {
            return Ok(None);
        }
        let mut statement: Statement = serde_json::from_slice(&fs::read(file)?)?;
        let slices = statement.names.iter().map(|name| self.input(name.digest));
        statement.slices =
            slices.collect::<Option<_>>().context("the tape has lost a slice; delete it")?;
        Ok(Some(loaded().entry(number).or_insert(statement.into()).clone()))
    }

    pub fn add_statement(
        &self,
        number: u64,
        public: Vec<String>,
        mut slices: Vec<Slice>,
    ) -> Result<()> {
        slices.sort_by_key(|slice| (slice.name.chunk, slice.name.witness));
        for Slice { name, bytes } in &slices {
            self.write(&self.input_file(name.digest), bytes)?;
        }
        let names = slices.iter().map(|slice| slice.name).collect();
        let statement = Statement { public, names, slices: Vec::new() };
        self.write(&self.statement_file(number), &serde_json::to_vec(&statement)?)
    }

    /// A key or a slice.
    fn input(&self, digest: Digest) -> Option<Bytes> {
        fs::read(self.input_file(digest)).ok().map(Bytes::from)
    }

    fn answer(&self, request: &Request) -> Option<Bytes> {
        fs::read(self.answer_file(request)).ok().map(Bytes::from)
    }

    fn statement_file(&self, number: u64) -> PathBuf {
        self.dir.join(format!("statements/{number}"))
    }

    fn input_file(&self, digest: Digest) -> PathBuf {
        self.dir.join(format!("inputs/{digest}"))
    }

    fn answer_file(&self, Request { place, inputs, query, .. }: &Request) -> PathBuf {
        let mut asked = query.to_bytes();
        inputs.write(&mut asked);
        self.dir.join(format!("answers/{}-{}", place.chunk, Digest::of(&asked)))
    }

    pub fn write(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        let mut draft = NamedTempFile::new_in(&self.dir)?;
        draft.write_all(bytes)?;
        Ok(draft.persist(path).map(drop)?)
    }
}
