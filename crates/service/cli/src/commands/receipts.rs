use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail};
use serde_json::json;
use shardproof_circuit::Digest;
use shardproof_client::{Client, Error, NumberedReceipt};
use shardproof_protocol::api::{ErrorCode, Receipt, ReceiptCursor};

use crate::files::read_books;
use crate::output::{Outcome, Output};
use crate::service::{Feed, lines};

/// List who did what for each job; --json and --csv give every line. Needs an operator's or a
/// market's token.
///
/// Exits with 1 if the service's history has forked from yours, as after a restore from a backup.
#[derive(clap::Args)]
pub struct Args {
    /// The digest of your last receipt, the one before --from.
    #[arg(long, value_name = "DIGEST", requires = "from")]
    after: Option<Digest>,
    /// Go on after the receipts in these files, oldest first. If the history forked, say where.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["from", "after"])]
    resume: Vec<PathBuf>,
    #[command(flatten)]
    feed: Feed,
}

pub fn run(Args { after, resume, feed }: Args, output: Output) -> Result<Outcome> {
    let held = cursors(&resume)?;
    let cursor = held.last().copied().unwrap_or(ReceiptCursor { from: feed.from, after });
    feed.service.call(async |client| {
        let read = match feed.csv {
            true => client.receipts_csv(cursor).await.map(|csv| output.raw(&csv)),
            false => client.receipts(cursor).await.map(|receipts| show(&receipts, output)),
        };
        match read {
            Err(error) if is_fork(&error) => {
                let forked_at = last_shared(&client, &held).await?;
                let reason = match forked_at {
                    Some(at) => format!(
                        "the history forked at receipt {at}: read on with --from {at}, and give \
                         `tally --paid` the files that you have, so that no run is paid twice"
                    ),
                    None => format!("{error}; --resume with older files finds where"),
                };
                output.no(json!({ "forked_at": forked_at, "reason": reason }), &reason)
            }
            read => read?,
        }
    })
}

/// Every place in the history that the files end in. A later file overrides an earlier one.
fn cursors(files: &[PathBuf]) -> Result<Vec<ReceiptCursor>> {
    let mut digests = BTreeMap::new();
    for file in files {
        for entry in read_books(file)?.receipts {
            let end = entry.cursor();
            digests.split_off(&entry.number);
            digests.extend([(entry.number, entry.receipt.receipt.previous), (end.from, end.after)]);
        }
    }
    Ok(digests.into_iter().map(|(from, after)| ReceiptCursor { from, after }).collect())
}

/// A digest covers every receipt before it, so the places that the service shares come first.
async fn last_shared(client: &Client, mut held: &[ReceiptCursor]) -> Result<Option<u64>> {
    let mut shared = None;
    while let (before, [middle, after @ ..]) = held.split_at(held.len() / 2) {
        match client.receipt_page(*middle).await {
            Ok(_) => (shared, held) = (Some(middle.from), after),
            Err(error) if is_fork(&error) => held = before,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(shared)
}

fn is_fork(error: &Error) -> bool {
    error.code() == Some(ErrorCode::Forked)
}

fn show(receipts: &[NumberedReceipt], output: Output) -> Result<Outcome> {
    if let Some(forged) = receipts.iter().find(|entry| !entry.verify()) {
        bail!("receipt {} has a bad signature", forged.number);
    }
    output.yes(receipts, lines(receipts, "no receipts", line))
}

fn line(NumberedReceipt { number, receipt: signed }: &NumberedReceipt) -> String {
    let Receipt { tenant, batch, proved, workers, .. } = &signed.receipt;
    let (outcome, workers) = (if *proved { "proved" } else { "not proved" }, workers.len());
    format!(
        "{number}: {tenant} batch {batch}, {outcome}, {workers} workers, signed by {}",
        signed.signer
    )
}
