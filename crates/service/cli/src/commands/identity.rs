use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use shardproof_protocol::Identity;
use shardproof_system::KeyFile;

use crate::output::{Outcome, Output};
use crate::secrets::key_digits;

/// Print the address of a worker's, a market's or the coordinators' key.
#[derive(clap::Args)]
pub struct Args {
    /// The file of the private key. A worker's is `identity` in its --dir.
    key: PathBuf,
    // It makes a key before its first use; there is no gain to measure. Off, since a mistyped path
    // would give the address of a new key. Turn it on for a new worker or market. See
    // journal/strict-calls.md.
    /// Make the key if there is none.
    #[arg(long)]
    create: bool,
}

pub fn run(Args { key, create }: Args, output: Output) -> Result<Outcome> {
    let is_the_key = !key.exists() && key.to_str().and_then(key_digits).is_some();
    ensure!(!is_the_key, "give the file that holds the key, and not the key");
    let identity = if create { Identity::load_or_create(&key) } else { Identity::load(&key) }?;
    output.yes(json!({ "address": identity.address() }), identity.address())
}
