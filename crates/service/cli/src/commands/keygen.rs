use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_circuit::{Conversion, R1csChoice, R1csLayout};
use shardproof_prover::{Keys, Setup};

use crate::costs::describe_gas;
use crate::layout::{self, LayoutOptions};
use crate::output::{Outcome, Output};
use crate::progress;
use crate::provenance::{Provenance, key_digest};

/// Make a circuit's keys, for proving on one machine and for verifying.
#[derive(clap::Args)]
pub struct Args {
    /// A setup at least as large as the circuit.
    #[arg(long)]
    srs: PathBuf,
    /// A .r1cs file from circom, or a generated circuit.
    #[arg(long)]
    circuit: PathBuf,
    #[command(flatten)]
    layout: LayoutOptions,
    /// The folder to write. Other keys that are there are never replaced. A verifier needs only its verifying.key.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let unreadable = |path: &PathBuf| format!("cannot read {}", path.display());
    let setup = Setup::open(&args.srs).with_context(|| unreadable(&args.srs))?;
    // A repeated command must find its own keys, though they are from before a cheaper layout existed.
    let earlier = Keys::open(&args.out).ok().and_then(|it| R1csLayout::of(&it.verifying.relation));
    let choice = match (args.layout.choice(), earlier) {
        (R1csChoice::Cheapest { witnesses }, Some(layout)) if layout != R1csLayout::Quintic => {
            R1csChoice::CheapestRowByRow { witnesses }
        }
        (choice, _) => choice,
    };
    let most_rows = 1 << setup.log_rows();
    let circuit = layout::open(&args.circuit, Conversion { most_rows, ..choice.into() })?;
    let bar = progress::bar("making the keys", circuit.gates());
    let key = Keys::generate(&setup, &circuit, 0, &args.out, |rows| bar.inc(rows))
        .with_context(|| format!("cannot make keys in {}", args.out.display()))?
        .verifying;
    drop(bar);
    tracing::info!("{}", describe_gas(&key, args.layout.witnesses));
    let (gates, source, digest) = (circuit.gates(), Provenance::of_own_key(&key), key_digest(&key));
    output.yes(
        source.added_to(json!({
            "key": digest,
            "gates": gates,
            "rows": 1u64 << key.log_rows,
            "public_inputs": key.public_inputs,
        })),
        format_args!(
            "wrote keys for {gates} gates to {}, from {source}\nThe verifying key is {digest}",
            args.out.display()
        ),
    )
}
