use std::path::PathBuf;

use anyhow::Result;
use shardproof::output::{Outcome, Output};
use shardproof_lab::bench::Summary;
use shardproof_lab::rogue::read_logs;

/// Sum up the parts of a benchmark, whether they have ended, were stopped or still run.
///
/// Exits with 1 if a batch that was due has no valid proof, or if blame is not exact.
#[derive(clap::Args)]
pub struct Args {
    /// The file of each part's `bench --record`.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A folder that holds every rogue's *.rogue.jsonl, at any depth. Blame is checked against them.
    #[arg(long)]
    logs: Option<PathBuf>,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let lies = args.logs.as_deref().map(read_logs).transpose()?;
    let summary = Summary::read(&args.records, lies.as_deref())?;
    if summary.errors.is_empty() {
        return output.yes(&summary, &summary);
    }
    output.no(&summary, format_args!("{summary}\n{}", summary.errors.join("\n")))
}
