use std::io::Error;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;

use crate::layout::{self, LayoutOptions};
use crate::noir;
use crate::output::{Outcome, Output};

/// Convert a .r1cs file to one of our circuit files. `keygen` and `register` do that themselves.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file from circom, a compiled Noir program, or a constraint system of gnark.
    #[arg(long)]
    circuit: PathBuf,
    #[command(flatten)]
    layout: LayoutOptions,
    /// The circuit file to write.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(mut args: Args, output: Output) -> Result<Outcome> {
    let _copy = crate::files::unpipe(&mut args.circuit)?;
    let lowered = noir::lower(&mut args.circuit, args.layout.form())?;
    let read = if lowered.is_some() { layout::open } else { layout::convert };
    let circuit = read(&args.circuit, args.layout.choice())?;
    let write = |standard| match standard {
        Some(_) => Err(Error::other("a circuit cannot go to standard output; name another file")),
        None => circuit.write_to(&args.out).map_err(Error::other),
    };
    crate::files::destinations::fill(&args.out, write)
        .with_context(|| format!("cannot write {}", args.out.display()))?;
    let gates = circuit.gates();
    output.yes(
        json!({ "gates": gates }),
        format_args!("wrote {gates} gates to {}", args.out.display()),
    )
}
