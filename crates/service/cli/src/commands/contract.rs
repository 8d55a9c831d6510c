use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde_json::json;
use shardproof_verifier::{
    ContractForm, MAX_TRANSACTION_GAS, Stacking, VerifyingKey, solidity_verifier,
};

use crate::costs::deployment;
use crate::files::read_key;
use crate::output::{Outcome, Output};
use crate::provenance::ForeignKey;

/// Write a Solidity verifier for a key.
#[derive(clap::Args)]
pub struct Args {
    /// The verifying.key that keygen wrote.
    #[arg(long)]
    key: PathBuf,
    /// The file to write. Its contract is called Verifier.
    #[arg(long)]
    out: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let key = read_key(&args.key)?;
    let (form, gas) = write(&key, &args.out)?;
    let (parts, bytes, named, out) =
        (form.parts(&key), form.bytes(&key), ForeignKey::new(&key), args.out.display());
    output.yes(
        named.added_to(json!({ "contract": args.out, "gas": gas, "contract_bytes": bytes, "parts_to_deploy_first": parts })),
        format_args!("wrote {out}, for {named}\nA proof of one witness takes about {gas} gas. {}", deployment(parts)),
    )
}

/// Returns the contract's form, and the gas for a proof of one witness.
pub fn write(key: &VerifyingKey, out: &Path) -> Result<(ContractForm, usize)> {
    let form = ContractForm::of(key);
    let gas = form.gas(key, Stacking::side_by_side(key.relation.alone()));
    ensure!(
        gas <= MAX_TRANSACTION_GAS,
        "no transaction could verify a proof for this key: with {} public inputs and {} columns it \
         would take about {gas} gas, and a transaction may use {MAX_TRANSACTION_GAS}. Publish a hash \
         of the inputs in their place, or make the rows narrower",
        key.public_inputs,
        key.relation.alone().width()
    );
    crate::files::write(out, solidity_verifier(key).as_bytes())?;
    Ok((form, gas))
}
