use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_verifier::solidity_verifier;

use crate::files::read_key;
use crate::output::{Outcome, Output};
use crate::provenance::Provenance;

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
    let source = Provenance::of_key(&key);
    source.warn();
    let out = args.out.display();
    fs::write(&args.out, solidity_verifier(&key)).with_context(|| format!("cannot write {out}"))?;
    output.yes(
        source.added_to(json!({ "contract": args.out })),
        format_args!("wrote {out}, for a key from {source}"),
    )
}
