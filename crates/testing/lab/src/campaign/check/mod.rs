//! Checks a record against each promise. It calls nobody, and believes only what clients saw.

mod blame;
mod damage;
mod jobs;
mod order;
mod proofs;
mod quorum;
mod receipts;
mod report;
mod view;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::history::{self, Entry};
use crate::cluster::ROGUE_LOG_SUFFIX;
use crate::rogue::{self, read_log};
use view::View;

pub use report::{Promise, Report};

/// All that is checked.
#[derive(Clone)]
pub struct Record {
    pub entries: Vec<Entry>,
    /// What the workers logged. A worker that logged no lie counts as honest.
    pub logs: Vec<rogue::Record>,
    /// Where the evidence is.
    pub dir: PathBuf,
}

impl Record {
    pub fn read(dir: &Path, log_folders: &[PathBuf]) -> Result<Self> {
        let mut logs = Vec::new();
        for folder in log_folders {
            let files = fs::read_dir(folder);
            for file in files.with_context(|| format!("cannot list {}", folder.display()))? {
                let path = file?.path();
                if path.to_string_lossy().ends_with(ROGUE_LOG_SUFFIX) {
                    logs.extend(read_log(path)?);
                }
            }
        }
        Ok(Self { entries: history::read(dir)?, logs, dir: dir.to_owned() })
    }

    pub fn check(&self) -> Result<Report> {
        let view = View::of(self)?;
        let mut report = Report::about(&view);
        proofs::check(&view, &mut report)?;
        jobs::check(&view, &mut report);
        order::check(&view, &mut report);
        let convicts = blame::check(&view, &mut report);
        receipts::check(&view, &convicts, &mut report);
        quorum::check(&view, &mut report);
        damage::check(&view, &mut report);
        Ok(report)
    }
}
