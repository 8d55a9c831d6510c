use anyhow::{Result, bail};
use shardproof_client::NumberedReceipt;
use shardproof_protocol::api::Receipt;

use crate::output::{Outcome, Output};
use crate::service::{Feed, lines};

pub fn run(feed: Feed, output: Output) -> Result<Outcome> {
    feed.service.call(async |client| {
        if feed.csv {
            return output.raw(&client.receipts_csv(feed.from).await?);
        }
        let receipts = client.receipts(feed.from).await?;
        if let Some(forged) = receipts.iter().find(|entry| !entry.receipt.verify()) {
            bail!("receipt {} has a bad signature", forged.number);
        }
        output.yes(&receipts, lines(&receipts, "no receipts", line))
    })
}

fn line(NumberedReceipt { number, receipt: signed }: &NumberedReceipt) -> String {
    let Receipt { tenant, batch, proved, workers, .. } = &signed.receipt;
    let (outcome, workers) = (if *proved { "proved" } else { "not proved" }, workers.len());
    format!(
        "{number}: {tenant} batch {batch}, {outcome}, {workers} workers, signed by {}",
        signed.signer
    )
}
