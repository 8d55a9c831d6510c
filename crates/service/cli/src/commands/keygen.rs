use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_circuit::{R1csChoice, R1csLayout};
use shardproof_prover::{Keys, Setup, log_rows};

use crate::costs::describe_gas;
use crate::layout::{self, LayoutOptions};
use crate::noir;
use crate::output::{Outcome, Output};
use crate::progress;
use crate::provenance::{Provenance, key_digest};

/// Make a circuit's keys, for proving on one machine and for verifying.
#[derive(clap::Args)]
pub struct Args {
    /// A setup at least as large as the circuit, and best --witnesses times that.
    #[arg(long)]
    srs: PathBuf,
    /// A .r1cs file from circom, a compiled Noir program, a constraint system of gnark, or a generated circuit.
    #[arg(long)]
    circuit: PathBuf,
    #[command(flatten)]
    layout: LayoutOptions,
    /// The folder to write. Other keys that are there are never replaced. A verifier needs only its verifying.key.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(mut args: Args, output: Output) -> Result<Outcome> {
    let _copy = crate::files::unpipe(&mut args.circuit)?;
    let unreadable = |path: &PathBuf| format!("cannot read {}", path.display());
    let setup = Setup::open(&args.srs).with_context(|| unreadable(&args.srs))?;
    let _lowered = noir::lower(&mut args.circuit, args.layout.form())?;
    // A repeated command must find its own keys, though they are from before there was a cheaper
    // layout, or more than one slot.
    let earlier = Keys::open(&args.out).ok().map(|keys| keys.verifying);
    let settled = earlier.as_ref().and_then(|key| R1csLayout::of(&key.relation));
    let mut conversion = args.layout.conversion((setup.scheme(), setup.log_rows()));
    if let (R1csChoice::Cheapest { .. }, Some(layout)) = (conversion.choice, settled) {
        conversion.choice = R1csChoice::Given(layout);
    }
    let circuit = layout::open(&args.circuit, conversion)?;
    let witnesses = usize::from(args.layout.witnesses);
    let log_slots = match earlier {
        Some(key) if key.log_slots == 0 && witnesses <= key.max_witnesses() => 0,
        _ => setup.log_slots(circuit.relation(), log_rows(&circuit), args.layout.slotting())?,
    };
    let bar = progress::bar("making the keys", circuit.gates());
    let key = Keys::generate(&setup, &circuit, log_slots, &args.out, |rows| bar.inc(rows))
        .with_context(|| format!("cannot make keys in {}", args.out.display()))?
        .verifying;
    drop(bar);
    args.layout.note_slots(key.log_rows, 1 << log_slots);
    tracing::info!("{}", describe_gas(&key, args.layout.witnesses));
    let (gates, source, digest) = (circuit.gates(), Provenance::of_own_key(&key), key_digest(&key));
    output.yes(
        source.added_to(json!({
            "key": digest,
            "gates": gates,
            "rows": 1u64 << key.log_rows,
            "slots": 1u64 << key.log_slots,
            "public_inputs": key.public_inputs,
        })),
        format_args!(
            "wrote keys for {gates} gates to {}, from {source}\nThe verifying key is {digest}",
            args.out.display()
        ),
    )
}
