use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_protocol::api::NumberedReceipt;
use shardproof_protocol::{Address, Tally};

use crate::output::{Outcome, Output};

/// Verify receipts offline, and add up the rows that each worker is credited with.
#[derive(clap::Args)]
pub struct Args {
    /// Files as `receipts --json` prints them.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The address of the coordinators' --receipt-key, as their operator gave it to you.
    #[arg(long)]
    signer: Address,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let mut tally = Tally::new(args.signer);
    for file in &args.files {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
        let receipts: Vec<NumberedReceipt> =
            read().with_context(|| format!("cannot read {}", file.display()))?;
        for NumberedReceipt { number, receipt } in receipts {
            if let Err(flaw) = tally.add(&receipt) {
                let json = json!({ "receipt": number, "reason": flaw.to_string() });
                return output.no(json, format_args!("receipt {number} is invalid: {flaw}"));
            }
        }
    }
    let mut text = format!("{} receipts are valid", tally.runs.len());
    for (tries, workers) in [("proved", &tally.proved), ("unproved", &tally.unproved)] {
        if !workers.is_empty() {
            text += &format!("\n\nrows in {tries} tries:");
        }
        for (worker, rows) in workers {
            text += &format!("\n{worker} {}", json!(rows));
        }
    }
    output.yes(&tally, text)
}
