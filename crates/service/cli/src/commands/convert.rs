use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_circuit::Circuit;

use crate::layout::LayoutOptions;
use crate::output::{Outcome, Output};

/// Convert a .r1cs file to one of our circuit files. `keygen` and `register` do that themselves.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file from circom.
    #[arg(long)]
    circuit: PathBuf,
    #[command(flatten)]
    layout: LayoutOptions,
    /// The circuit file to write.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let circuit = Circuit::from_r1cs_file(&args.circuit, args.layout.choice())
        .with_context(|| format!("cannot read {}", args.circuit.display()))?;
    circuit.write_to(&args.out).with_context(|| format!("cannot write {}", args.out.display()))?;
    let gates = circuit.gates();
    output.yes(
        json!({ "gates": gates }),
        format_args!("wrote {gates} gates to {}", args.out.display()),
    )
}
