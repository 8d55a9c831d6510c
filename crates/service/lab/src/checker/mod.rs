//! Checks a record against each promise. It calls nobody, and believes what clients saw. A leader's
//! word is only ever a further condition of an excuse.
//!
//! The fault campaign and the simulator both keep such a record.

mod blame;
mod cells;
mod damage;
pub(crate) mod generations;
pub mod history;
mod jobs;
mod order;
mod proofs;
mod quorum;
mod receipts;
mod report;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use shardproof_digest::Digest;
use shardproof_protocol::Id;

use crate::rogue::{self, read_logs};
use history::Entry;
use view::View;

pub use report::{Promise, Report};

/// All that is checked.
#[derive(Clone, Default)]
pub struct Record {
    /// Calls, faults and damage.
    pub entries: Vec<Entry>,
    /// What the workers logged. A worker that logged no lie counts as honest.
    pub logs: Vec<rogue::Record>,
    /// Each bundle that could be fetched, by the digest that its verdict gives.
    pub evidence: BTreeMap<Digest, Vec<u8>>,
    /// The service's limit on attempts, if it is so low that liars can make a job fail.
    pub max_attempts: Option<u32>,
    /// Those of the metadata store from the bucket, in order. None may lose anything.
    pub restores: Vec<Restore>,
    /// The runs that were live, and ahead of the marks, when the metadata store was rebuilt.
    pub cut_short: BTreeSet<Id>,
    /// For each run whose receipt came while a trial lacked its damaged witness, how many verdicts
    /// were stored before that. No call shows it, so only the simulator knows.
    pub unsolved: BTreeMap<Id, u64>,
    /// The runs that only pay for an upload's early steps. Only the simulator knows those too.
    pub early_runs: Option<BTreeSet<Id>>,
    /// The calls of a further tenant, which rewinds and deletes. Only the simulator has one.
    pub chain: Option<generations::Chain>,
}

/// What a restore said.
#[derive(Clone)]
pub struct Restore {
    /// What receipts carry from `next_receipt` on.
    pub history: Id,
    /// The number of the first receipt after it.
    pub next_receipt: u64,
}

impl Record {
    /// Reads what a campaign left in `dir`, and the logs of all its rogues.
    pub fn read(dir: &Path, log_folders: &[PathBuf]) -> Result<Self> {
        let mut logs = Vec::new();
        for folder in log_folders {
            logs.extend(read_logs(folder)?);
        }
        let (entries, evidence) = (history::read(dir)?, history::read_evidence(dir)?);
        Ok(Self { entries, logs, evidence, ..Self::default() })
    }

    /// An error is a record that cannot be judged.
    pub fn check(&self) -> Result<Report> {
        match self.entries.iter().any(|entry| matches!(entry, Entry::InCell(..))) {
            true => cells::check(self),
            false => self.check_one_cell(),
        }
    }

    fn check_one_cell(&self) -> Result<Report> {
        let view = View::of(self)?;
        let mut report = Report::about(&view);
        proofs::check(&view, &mut report)?;
        jobs::check(&view, &mut report);
        order::check(&view, &mut report);
        let convicts = blame::check(&view, &mut report);
        receipts::check(&view, &convicts, &mut report);
        quorum::check(&view, &mut report);
        damage::check(&view, &mut report);
        self.chain.iter().try_for_each(|chain| generations::check(chain, &mut report))?;
        Ok(report)
    }
}
