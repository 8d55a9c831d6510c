use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_protocol::Identity;

use crate::output::{Outcome, Output};

/// Print the address of a worker's or a market's key, making the key if it is missing.
#[derive(clap::Args)]
pub struct Args {
    /// The file of the private key. A worker's is `identity` in its --dir.
    key: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let identity = Identity::load_or_create(&args.key)
        .with_context(|| format!("cannot use {}", args.key.display()))?;
    output.yes(json!({ "address": identity.address() }), identity.address())
}
