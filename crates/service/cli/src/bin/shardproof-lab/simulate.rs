use anyhow::Result;
use serde_json::json;
use shardproof::output::{Outcome, Output};
use shardproof::progress;
use shardproof_lab::simulator::{Stage, sweep};
use shardproof_prover::Scheme;

/// Run the coordinator and workers in virtual time under seeded faults, and check every promise.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed. To replay a failure, give its seed here, with --seeds 1.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// The commitment scheme: pst or powers.
    #[arg(long, default_value_t = Scheme::Pst)]
    scheme: Scheme,
    /// Prove batches of stacked witnesses, under powers of tau.
    #[arg(long, conflicts_with = "scheme")]
    stacked: bool,
    /// The cells that the service has, or grows to while it runs.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=8))]
    cells: u32,
    /// Add a tenant that rewinds and deletes. Nothing is then damaged.
    #[arg(long, conflicts_with = "cells")]
    sequencer: bool,
    /// Go on after a seed has failed, and list all that did.
    #[arg(long)]
    keep_going: bool,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let Args { seeds, first, scheme, stacked, cells, sequencer, keep_going } = args;
    let (bar, (failed, failures)) = (progress::bar("seeds", seeds), std::sync::mpsc::channel());
    let stage = if stacked { Stage::stacked() } else { Stage::new(scheme) }?.with_cells(cells);
    let stage = if sequencer { stage.with_sequencer() } else { stage };
    let tally = sweep(&stage, first..first.saturating_add(seeds), |outcome| {
        bar.inc(1);
        let outcome = outcome.inspect_err(|error| drop(failed.send(format!("{error:#}"))));
        if keep_going { Ok(outcome.unwrap_or_default()) } else { outcome }
    });
    let broken = Vec::from_iter(failures.try_iter()).join("\n");
    match tally {
        Ok(tally) if broken.is_empty() => {
            output.yes(json!(tally), format!("{seeds} seeds kept every promise: {tally:?}"))
        }
        _ => output.no(json!({ "broken": broken }), broken),
    }
}
