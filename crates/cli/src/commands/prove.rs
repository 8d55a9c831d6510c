use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use shardproof_circuit::Witness;
use shardproof_prover::{Keys, Schedule, Scheme, SliceError};
use shardproof_verifier::format_public;

use crate::output::{Outcome, Output};
use crate::{files, progress, size};

/// Small enough for every thread to hold a chunk, and large enough for an MSM to be efficient.
const DEFAULT_LOG_CHUNK: u8 = 16;

/// Prove one witness on this machine.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that keygen wrote.
    #[arg(long)]
    keys: PathBuf,
    /// A .wtns file.
    #[arg(long)]
    witness: PathBuf,
    /// A power of two. More chunks take less memory, and give the same proof.
    /// [default: chunks of 2^16 rows]
    #[arg(long, value_parser = size::parse::<u64>)]
    chunks: Option<u64>,
    /// Where to write the proof.
    #[arg(long)]
    proof: PathBuf,
    /// Where to write the public inputs.
    #[arg(long)]
    public: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    ensure!(args.chunks.is_none_or(u64::is_power_of_two), "--chunks must be a power of two");
    let keys = Keys::open(&args.keys)
        .with_context(|| format!("cannot read the keys in {}", args.keys.display()))?;
    let witness = Witness::open(&args.witness)
        .with_context(|| format!("cannot read {}", args.witness.display()))?;
    let log_rows = keys.verifying.log_rows;
    let log_chunk = match args.chunks {
        Some(chunks) => log_rows.saturating_sub(chunks.ilog2() as u8),
        None => log_rows.min(DEFAULT_LOG_CHUNK),
    };
    let schedule = Schedule::few_barriers(log_chunk);
    let chunks = keys.circuit.gates().div_ceil(1 << log_chunk);
    let barriers = schedule.barriers(Scheme::of(&keys.verifying.opening));
    let bar = progress::bar("proving", chunks * (1 + barriers as u64));
    let proved = keys.prove(&witness, log_chunk, schedule, |steps| bar.inc(steps));
    drop(bar);

    let proof = match proved {
        Ok(verified) => verified.proof().to_bytes(),
        Err(failure @ SliceError::Unsatisfied { gate }) => {
            let constraint = keys.circuit.source_constraint(gate)?;
            let source = constraint.map(|number| format!(", which comes from constraint {number}"));
            return output.no(
                json!({ "satisfied": false, "gate": gate, "constraint": constraint }),
                format_args!("{failure}{}", source.unwrap_or_default()),
            );
        }
        Err(SliceError::Input(error)) => {
            return Err(error).context(format!("cannot prove {}", args.witness.display()));
        }
    };
    let public = format_public(&witness.public(keys.circuit.public_inputs())?);
    for (path, bytes) in [(&args.public, &serde_json::to_vec(&public)?), (&args.proof, &proof)] {
        files::write(path, bytes)?;
    }
    output.yes(
        json!({ "satisfied": true, "chunks": chunks, "proof_bytes": proof.len() }),
        format_args!("wrote a proof of {} bytes to {}", proof.len(), args.proof.display()),
    )
}
