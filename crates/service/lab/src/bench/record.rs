//! One part's timed jobs as lines of JSON, written as they happen, so that a stopped run has figures too.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::api::VerdictSummary;

use super::report::Job;

/// Times count from the start of the timed jobs.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    /// All come first, so a batch counts though it was never sent. Their order numbers them.
    Planned { kind: String, due_s: Option<f64> },
    /// With a verified proof, or an error.
    Ended { number: usize, job: Box<Job> },
    /// The part was still running.
    Clock { at_s: f64 },
    /// What the whole fleet had spent by then.
    Workers { at_s: f64, cpu_s: f64 },
    /// It may be written more than once.
    Convicted(VerdictSummary),
    /// A verdict's evidence was checked here.
    Replayed { evidence: Digest, error: Option<String> },
}

/// By default it writes nothing.
#[derive(Clone, Default)]
pub struct Record(Option<Arc<Mutex<File>>>);

impl Record {
    pub fn create(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else { return Ok(Self(None)) };
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self(Some(Arc::new(file.into()))))
    }

    pub fn write(&self, line: &Line) -> Result<()> {
        let Some(file) = &self.0 else { return Ok(()) };
        let text = serde_json::to_string(line)? + "\n";
        let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
        file.write_all(text.as_bytes()).context("cannot write to --record")
    }

    /// Its whole lines, since it may still be growing.
    pub fn read(path: &Path) -> Result<Vec<Line>> {
        let read = || {
            let text = fs::read_to_string(path)?;
            let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            anyhow::Ok(whole.map(serde_json::from_str).collect::<Result<_, _>>()?)
        };
        read().with_context(|| format!("cannot read {} as a --record", path.display()))
    }
}
