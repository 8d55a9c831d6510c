use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_circuit::{Circuit, R1csChoice, R1csLayout};

use crate::output::{Outcome, Output};

/// Convert a .r1cs file to a layout of your choice. `keygen` and `register` choose one themselves.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file from circom.
    #[arg(long)]
    circuit: PathBuf,
    /// [default: the cheapest in CPU and gas]
    #[arg(long)]
    layout: Option<Layout>,
    /// How many witnesses a proof will usually have. It is a hint for the layout of a .r1cs file.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64), conflicts_with = "layout")]
    witnesses: u8,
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
    /// Six cells, and checks of bits that take no row: range checks take the least CPU.
    Bits,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let choice = match args.layout {
        Some(Layout::Plain) => R1csChoice::Given(R1csLayout::Plain),
        Some(Layout::Six) => R1csChoice::Given(R1csLayout::Six),
        Some(Layout::Bits) => R1csChoice::Given(R1csLayout::Bits),
        None => R1csChoice::Cheapest { witnesses: args.witnesses },
    };
    let circuit = Circuit::from_r1cs_file(&args.circuit, choice)
        .with_context(|| format!("cannot read {}", args.circuit.display()))?;
    circuit.write_to(&args.out).with_context(|| format!("cannot write {}", args.out.display()))?;
    let gates = circuit.gates();
    output.yes(
        json!({ "gates": gates }),
        format_args!("wrote {gates} gates to {}", args.out.display()),
    )
}
