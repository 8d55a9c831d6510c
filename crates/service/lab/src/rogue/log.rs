//! A rogue's own account of what it saw and did, against which verdicts can be checked.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Request};
use shardproof_prover::InputKind::{Basis, Shard};
use shardproof_prover::{Query, Step};

use crate::cluster::ROGUE_LOG_SUFFIX;

/// What a rogue did with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// It signed a false answer. This is written before the reply leaves.
    Lie,
    /// It was assigned the request.
    Seen,
    /// The request that it has just seen needed no new work.
    Cached,
    /// It started to compute the request.
    Computed,
    /// It signed an answer with this digest, true or false.
    Signed(Digest),
}

/// One line of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// What happened.
    pub event: Event,
    /// Whose log it is.
    pub worker: Address,
    /// Whose job the request is from.
    pub tenant: String,
    /// The number of that job.
    pub batch: u64,
    /// The id of its run.
    pub run: Id,
    /// The chunk that was asked about.
    pub chunk: u32,
    /// The step that was asked for.
    pub step: Step,
    /// How many variables the sum-check has bound. With the step, it names the barrier.
    pub bound: usize,
    /// Its digest.
    pub request: Digest,
    /// Of the query, which holds every challenge.
    pub challenges: Digest,
    /// For an answer, the chunk's shard and basis.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<Digest>,
    /// Since the Unix epoch. Zero in memory, where a simulation must not see a clock.
    pub at_ms: u64,
}

/// Clones write to the same place.
#[derive(Clone)]
pub struct Log {
    sink: Arc<Mutex<Sink>>,
    requests: bool,
}

enum Sink {
    Memory(Vec<Record>),
    Lines(Box<dyn Write + Send>),
}

impl Log {
    /// Keeps every kind of event, for [`Self::take`].
    pub fn in_memory() -> Self {
        Self { sink: Arc::new(Mutex::new(Sink::Memory(Vec::new()))), requests: true }
    }

    /// Appends lines of JSON to `path`, or else to standard error: lies, and `requests` if asked.
    pub fn open(path: Option<&Path>, requests: bool) -> io::Result<Self> {
        let lines: Box<dyn Write + Send> = match path {
            Some(path) => Box::new(File::options().create(true).append(true).open(path)?),
            None => Box::new(io::stderr()),
        };
        Ok(Self { sink: Arc::new(Mutex::new(Sink::Lines(lines))), requests })
    }

    /// What a log in memory has gathered since the last call.
    pub fn take(&self) -> Vec<Record> {
        match &mut *self.sink.lock().expect("a rogue does not outlive a panic") {
            Sink::Memory(records) => std::mem::take(records),
            Sink::Lines(_) => Vec::new(),
        }
    }

    pub(super) fn write(&self, event: Event, worker: Address, request: &Request) {
        if event != Event::Lie && !self.requests {
            return;
        }
        let record = Record {
            event,
            worker,
            tenant: request.job.tenant.clone(),
            batch: request.job.batch,
            run: request.job.run,
            chunk: request.place.chunk,
            step: request.query.step(),
            bound: bound(&request.query),
            request: request.digest(),
            challenges: challenges(&request.query),
            keys: match event {
                Event::Lie | Event::Signed(_) => {
                    [Shard, Basis].map(|kind| request.inputs.digest(kind)).into()
                }
                _ => Vec::new(),
            },
            at_ms: 0,
        };
        match &mut *self.sink.lock().expect("a rogue does not outlive a panic") {
            Sink::Memory(records) => records.push(record),
            Sink::Lines(lines) => write_line(lines, json!(record)),
        }
    }
}

fn write_line(lines: &mut impl Write, mut line: Value) {
    line["at_ms"] = (UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64).into();
    lines.write_all(format!("{line}\n").as_bytes()).expect("a lie must not leave unlogged");
}

/// The whole lines of a log, which may still be growing.
pub fn read_log(path: impl AsRef<Path>) -> Result<Vec<Record>> {
    let read = || {
        let text = fs::read_to_string(&path)?;
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        anyhow::Ok(whole.map(serde_json::from_str).collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("cannot read {}", path.as_ref().display()))
}

/// Every record in the rogues' logs under `path`, at any depth.
pub fn read_logs(path: &Path) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for entry in fs::read_dir(path).with_context(|| format!("cannot list {}", path.display()))? {
        let path = entry?.path();
        if path.is_dir() {
            records.extend(read_logs(&path)?);
        } else if path.to_string_lossy().ends_with(ROGUE_LOG_SUFFIX) {
            records.extend(read_log(&path)?);
        }
    }
    Ok(records)
}

pub(super) fn bound(query: &Query) -> usize {
    match query {
        Query::Rounds { r, .. } | Query::Table { r, .. } | Query::Open { r, .. } => r.len(),
        Query::Lanes { rho, .. } | Query::Helper { rho, .. } => rho.len(),
        Query::Wires => 0,
    }
}

pub(super) fn challenges(query: &Query) -> Digest {
    Digest::of(&query.to_bytes())
}
