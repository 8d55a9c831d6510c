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
    /// What `bench --join --json` printed. Give that of every --part, and they are merged.
    #[arg(long, required = true, num_args = 1..)]
    report: Vec<PathBuf>,
    /// A folder that holds every rogue's *.rogue.jsonl, at any depth.
    #[arg(long)]
    logs: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let parse = |file| anyhow::Ok(serde_json::from_slice::<Report>(&fs::read(file)?)?);
    let parts = args
        .report
        .iter()
        .map(|file| parse(file).with_context(|| format!("cannot read {}", file.display())));
    let parts = parts.collect::<Result<Vec<_>>>()?;
    let mut report = parts.into_iter().reduce(Report::merge).expect("one is required");
    report.settle_blame(&read_logs(&args.logs)?);
    crate::bench::conclude(&report, output)
}
