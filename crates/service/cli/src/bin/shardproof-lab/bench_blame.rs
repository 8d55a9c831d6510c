use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use shardproof::output::{Outcome, Output};
use shardproof_lab::bench::Report;
use shardproof_lab::rogue::read_logs;

/// Complete the report of a benchmark on separate machines: compare its verdicts with the rogues'
/// own logs.
#[derive(clap::Args)]
pub struct Args {
    /// What `bench --join --json` printed.
    #[arg(long)]
    report: PathBuf,
    /// A folder that holds every rogue's *.rogue.jsonl, at any depth.
    #[arg(long)]
    logs: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let parse = || anyhow::Ok(serde_json::from_slice::<Report>(&fs::read(&args.report)?)?);
    let mut report = parse().with_context(|| format!("cannot read {}", args.report.display()))?;
    report.settle_blame(&read_logs(&args.logs)?);
    crate::bench::conclude(&report, output)
}
