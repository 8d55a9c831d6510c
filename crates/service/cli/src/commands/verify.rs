use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use shardproof_verifier::{Rejection, verify};

use crate::files::{read_key, read_proof, read_public};
use crate::output::{Outcome, Output};
use crate::provenance::ForeignKey;

/// Check a proof against a verifying key and public inputs.
#[derive(clap::Args)]
pub struct Args {
    /// The verifying.key that keygen wrote.
    #[arg(long)]
    key: PathBuf,
    /// The proof.
    #[arg(long)]
    proof: PathBuf,
    /// The public inputs: a JSON array of decimal strings, as snarkjs writes it. With several
    /// witnesses, an array of those, or one array of all their inputs in order.
    #[arg(long)]
    public: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let key = read_key(&args.key)?;
    let proof = read_proof(&key, &args.proof)?;
    let mut public = read_public(&args.public)?;
    let witnesses = proof.witnesses(&key);
    // The API and its clients give the inputs of all the witnesses as one list.
    if let ([all], each) = (&public[..], key.public_inputs)
        && witnesses > 1
        && all.len() == witnesses * each
    {
        public = (0..witnesses).map(|at| all[at * each..][..each].to_vec()).collect();
    }
    ensure!(
        public.len() == witnesses,
        "the proof is about {witnesses} witnesses, but there are public inputs for {}",
        public.len()
    );
    if let Some(own) = public.iter().find(|own| own.len() != key.public_inputs) {
        return Err(Rejection::PublicCount { expected: key.public_inputs, found: own.len() }.into());
    }
    match verify(&key, &public.concat(), &proof) {
        Ok(_) => {
            let named = ForeignKey::new(&key);
            output.yes(
                named.added_to(json!({ "valid": true })),
                format_args!("the proof is valid, under {named}"),
            )
        }
        // Files of the wrong length are bad input rather than a false proof.
        Err(misfit @ (Rejection::PublicCount { .. } | Rejection::Shape { .. })) => {
            Err(misfit.into())
        }
        Err(rejection) => output.no(
            json!({ "valid": false, "reason": rejection.to_string() }),
            format_args!("the proof is invalid: {rejection}"),
        ),
    }
}
