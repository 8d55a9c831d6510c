use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use serde_json::json;
use shardproof_client::{Client, Error, NumberedReceipt};
use shardproof_digest::Digest;
use shardproof_protocol::api::{ErrorCode, Receipt, ReceiptCursor};

use crate::feed::{Feed, Source, export, numbered};
use crate::files::read_books;
use crate::output::{Outcome, Output};
use crate::service::lines;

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
    let held = |source: &Source| held.get(&source.cell).map_or(&[][..], Vec::as_slice);
    let cursor = |source: &Source| {
        held(source).last().copied().unwrap_or(ReceiptCursor { from: source.from, after })
    };
    feed.service.call(async |client| {
        let sources = feed.part.sources(&client).await?;
        ensure!(
            after.is_none() || sources.len() == 1,
            "each cell has its own chain of receipts, so use --resume, or give --after with --cell"
        );
        let read = if feed.csv {
            let table = export(&sources, async |it| it.client.receipts_csv(cursor(it)).await);
            table.await.map(|table| output.raw(&table))
        } else {
            let chains = try_join_all(sources.iter().map(|it| it.client.receipts(cursor(it))));
            chains.await.map(|chains| show(&chains.concat(), output))
        };
        let error = match read {
            Err(error) if is_fork(&error) => error,
            read => return read?,
        };
        let mut places = Vec::new();
        for source in &sources {
            places.push(match held(source) {
                [] if source.from == 0 => Some(0),
                held => last_shared(&source.client, held).await?,
            });
        }
        report_fork(&error, places.into_iter().collect(), output)
    })
}

/// `places` says where each cell's feed is to be read on, if that is known.
fn report_fork(error: &Error, places: Option<Vec<u64>>, output: Output) -> Result<Outcome> {
    let Some(places) = places else {
        let reason = format!("{error}; --resume with older files finds where");
        return output.no(json!({ "forked_at": null, "reason": reason }), &reason);
    };
    let from = Vec::from_iter(places.iter().map(u64::to_string)).join(",");
    let (forked_at, what) = match places[..] {
        [at] => (json!(at), format!("the history forked at receipt {at}")),
        _ => (json!(from), "the history of a cell forked".into()),
    };
    let reason = format!(
        "{what}: read on with --from {from}, and give `tally --paid` the files that you have, so \
         that no run is paid twice"
    );
    output.no(json!({ "forked_at": forked_at, "reason": reason }), &reason)
}

/// For each cell, every place in the history that the files end in. A later file overrides an
/// earlier one.
fn cursors(files: &[PathBuf]) -> Result<BTreeMap<u32, Vec<ReceiptCursor>>> {
    let mut cells = BTreeMap::<_, BTreeMap<_, _>>::new();
    for file in files {
        for entry in read_books(file)?.receipts {
            let start = ReceiptCursor { from: entry.number, after: entry.receipt.receipt.previous };
            let places = cells.entry(entry.cell()).or_default();
            let held = places.split_off(&entry.number).remove(&entry.number);
            // A stand-in names no receipt before it, and a place with no digest is in any history.
            let start = if start.after.is_none() && start.from > 0 { held } else { Some(start) };
            places
                .extend(start.into_iter().chain([entry.cursor()]).map(|place| (place.from, place)));
        }
    }
    Ok(cells.into_iter().map(|(cell, places)| (cell, places.into_values().collect())).collect())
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
        bail!("receipt {} has a bad signature", numbered(forged.cell(), forged.number));
    }
    output.yes(receipts, lines(receipts, "no receipts", line))
}

fn line(NumberedReceipt { number, receipt: signed }: &NumberedReceipt) -> String {
    let number = numbered(signed.receipt.cell, *number);
    let Receipt { tenant, batch, proved, workers, .. } = &signed.receipt;
    let (outcome, workers) = (if *proved { "proved" } else { "not proved" }, workers.len());
    format!(
        "{number}: {tenant} batch {batch}, {outcome}, {workers} workers, signed by {}",
        signed.signer
    )
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::{Identity, SignedReceipt};

    use super::*;

    #[test]
    fn the_place_before_a_stand_in_keeps_its_digest() {
        let sign =
            |it| NumberedReceipt::from(SignedReceipt::sign(&Identity::from_seed([1; 32]), it));
        let first = Receipt { tenant: "north".into(), ..Receipt::default() };
        let feed = [first, Receipt::stand_in(0, 1), Receipt::stand_in(0, 2)].map(sign);
        let file = tempfile::NamedTempFile::new().unwrap();
        serde_json::to_writer(&file, &feed).unwrap();
        let places = &cursors(&[file.path().into()]).unwrap()[&0];
        assert!(places[1..].iter().map(|it| it.after).eq(feed.map(|it| Some(it.receipt.digest))));
    }
}
