use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_circuit::{Circuit, R1csLayout};

use crate::output::{Outcome, Output};

/// Convert a .r1cs file to a layout of your choice. `keygen` and `register` choose one themselves.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file from circom.
    #[arg(long)]
    circuit: PathBuf,
    #[arg(long)]
    layout: Layout,
    /// The circuit file to write.
    #[arg(long)]
    out: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Layout {
    /// Three cells a row: a proof takes the least gas.
    Plain,
    /// Six cells a row: long sums take the least CPU.
    Six,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let layout = match args.layout {
        Layout::Plain => R1csLayout::Plain,
        Layout::Six => R1csLayout::Six,
    };
    let read = || anyhow::Ok(Circuit::from_r1cs_in(&fs::read(&args.circuit)?, layout)?);
    let circuit = read().with_context(|| format!("cannot read {}", args.circuit.display()))?;
    circuit.write_to(&args.out).with_context(|| format!("cannot write {}", args.out.display()))?;
    let gates = circuit.gates();
    output.yes(
        json!({ "gates": gates }),
        format_args!("wrote {gates} gates to {}", args.out.display()),
    )
}
