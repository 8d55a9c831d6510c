use anyhow::Result;
use shardproof::output::{Outcome, Output};
use shardproof_lab::bench::{self, Options, Report};

use crate::folder::in_folder;

/// Time fresh batches on a cluster of real processes, with faults or without.
///
/// Exits with 1 if a job gives no valid proof, or if blame is not exact.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: Box<Options>,
}

pub fn run(Args { options }: Args, output: Output) -> Result<Outcome> {
    // Its tenants slice as `submit` does.
    shardproof_kernels::keep_heaps(std::thread::available_parallelism()?.get() as u32);
    let kept = options.dir.clone();
    let run = async |binary: &_, dir: &_| bench::run(*options, binary, dir).await;
    conclude(&in_folder(kept.as_deref(), run, |report| !report.errors.is_empty())?, output)
}

pub fn conclude(report: &Report, output: Output) -> Result<Outcome> {
    if report.errors.is_empty() {
        return output.yes(report, report);
    }
    output.no(report, format_args!("{report}\n{}", report.errors.join("\n")))
}
