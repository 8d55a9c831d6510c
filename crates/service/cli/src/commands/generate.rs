use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_circuit::generate::{Generator, Kind};

use crate::output::{Outcome, Output};
use crate::{progress, size};

/// Make a circuit of any size, and witnesses for it.
#[derive(clap::Args)]
pub struct Args {
    /// rollup (chained batches of transfers), random (the worst case) or bits (like SHA-256).
    #[arg(long)]
    kind: Kind,
    /// The number of gates, as 2^20 or 1048576.
    #[arg(long, value_parser = size::parse::<u64>)]
    gates: u64,
    /// Equal seeds give equal files.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many witnesses to make.
    #[arg(long, default_value_t = 1)]
    batches: u32,
    /// The number of the first of them.
    #[arg(long, default_value_t = 0)]
    first_batch: u32,
    /// The folder for `circuit`, `0.wtns`, `1.wtns` and so on.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let generator = Generator::new(args.kind, args.gates, args.seed)?;
    let cannot_write = || format!("cannot write to {}", args.out.display());
    fs::create_dir_all(&args.out).with_context(cannot_write)?;

    let bar = progress::bar("generating", 1 + u64::from(args.batches));
    let circuit_path = args.out.join("circuit");
    let circuit = generator.write_circuit(&circuit_path).with_context(cannot_write)?;
    let mut witnesses = Vec::new();
    for batch in (u64::from(args.first_batch)..).take(args.batches as usize) {
        bar.inc(1);
        let path = args.out.join(format!("{batch}.wtns"));
        generator.write_witness(batch, &path).with_context(cannot_write)?;
        witnesses.push(path);
    }
    drop(bar);

    let (kind, gates, batches) = (args.kind, circuit.gates(), args.batches);
    output.yes(
        json!({ "gates": gates, "circuit": circuit_path, "witnesses": witnesses }),
        format_args!(
            "{}: a {kind} circuit of {gates} gates, {batches} batches",
            args.out.display()
        ),
    )
}
