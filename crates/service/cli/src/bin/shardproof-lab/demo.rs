use std::future::pending;
use std::path::PathBuf;

use anyhow::Result;
use shardproof::output::{Outcome, Output};
use shardproof_lab::demo::Demo;

use crate::folder::in_folder;

/// Prove a chain of rollup batches on a local cluster while one worker lies, one stalls and the
/// coordinator is killed.
#[derive(clap::Args)]
pub struct Args {
    // It leaves time to look at the dashboard; there is no gain to measure. Off, so that the demo
    // ends by itself. Turn it on to explore. No journal entry or document covers it.
    /// Leave the cluster and its dashboard running until Ctrl-C.
    #[arg(long)]
    stay: bool,
    /// Public powers of tau, in a .ptau file [default: insecure ones, made from a seed].
    #[arg(long)]
    ptau: Option<PathBuf>,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let play = async |binary: &_, dir: &_| {
        let demo = Demo::start(binary, dir, args.ptau.as_deref()).await?;
        let summary = demo.play(dir).await?;
        let text = format!(
            "{} proofs verified in order, and the liar was named with evidence.",
            summary.verified
        );
        let outcome = output.yes(summary, text);
        if args.stay {
            pending::<()>().await;
        }
        outcome
    };
    in_folder(None, play, |_| false)
}
