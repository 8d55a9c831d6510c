use anyhow::Result;
use serde_json::json;
use shardproof::output::{Outcome, Output};
use shardproof::progress;
use shardproof_lab::simulator::{Stage, simulate_on};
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
}

pub fn run(Args { seeds, first, scheme, stacked, cells }: Args, output: Output) -> Result<Outcome> {
    let bar = progress::bar("seeds", seeds);
    let stage = if stacked { Stage::stacked() } else { Stage::new(scheme) }?;
    match simulate_on(&stage.with_cells(cells), first..first.saturating_add(seeds), || bar.inc(1)) {
        Ok(tally) => {
            output.yes(json!(tally), format!("{seeds} seeds kept every promise: {tally:?}"))
        }
        Err(error) => output.no(json!({ "broken": format!("{error:#}") }), format!("{error:#}")),
    }
}
