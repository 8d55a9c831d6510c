use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use shardproof_circuit::MAX_GATES;
use shardproof_prover::{Scheme, Setup};

use crate::output::{Outcome, Output};
use crate::{progress, size};

/// Make a universal setup from a seed, for tests. One that nobody can forge with takes a ceremony.
#[derive(clap::Args)]
pub struct Args {
    /// The largest circuit that it will serve. The file takes 128 bytes a gate.
    #[arg(long, value_parser = size::parse::<u64>)]
    gates: u64,
    /// Whoever knows this number can forge proofs.
    #[arg(long)]
    insecure_seed: u64,
    /// The file to write.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    ensure!(args.gates <= MAX_GATES, "a circuit has at most {MAX_GATES} gates");
    let rows = args.gates.next_power_of_two();
    let bar = progress::bar("making the setup", rows);
    Setup::insecure(Scheme::Pst, &args.out, rows.ilog2() as u8, args.insecure_seed, |points| {
        bar.inc(points)
    })
    .with_context(|| format!("cannot write {}", args.out.display()))?;
    drop(bar);
    output.yes(
        json!({ "gates": rows, "insecure": true }),
        format_args!("wrote an insecure setup for up to {rows} gates to {}", args.out.display()),
    )
}
