use std::path::PathBuf;

use anyhow::Result;
use shardproof::output::{Outcome, Output};
use shardproof_lab::staking;

use crate::folder::in_folder;

/// Run a market on anvil, with five judges. One worker lies and loses its stake, one stalls and keeps
/// it, one is framed in vain, and the honest ones collect their pay.
#[derive(clap::Args)]
pub struct Args {
    /// The repository, in which scripts/install/npm has been run.
    #[arg(long, default_value = ".")]
    repository: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let repository = std::path::absolute(args.repository)?;
    let play = async |binary: &_, dir: &_| {
        let summary = staking::demo(binary, dir, &repository).await?;
        output.yes(summary, "Only the liar lost its stake, and the pay was what `tally` says.")
    };
    in_folder(None, play, |_| false)
}
