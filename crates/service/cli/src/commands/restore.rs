use std::time::Duration;

use anyhow::{Context, Result};
use shardproof_coordinator::{Restored, restore};
use shardproof_store::StoreConfig;

use crate::options::StoreOptions;
use crate::output::{Outcome, Output};

/// Long enough to win the stores from coordinators that keep refusing them.
const ELECTION: Duration = Duration::from_secs(30);

/// Accept that the metadata store has lost some of its past, and catch it up from the archive.
///
/// Run it after every restore from a backup, before starting the coordinators. Batches that were
/// acknowledged after the backup and never archived are gone, and must be submitted again.
#[derive(clap::Args)]
#[group(id = "restore")]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let restored = tokio::runtime::Runtime::new()?.block_on(async {
        let (metadata, blobs) =
            StoreConfig::from(args.store).open().await.context("cannot open the stores")?;
        let term = tokio::time::timeout(ELECTION, metadata.lead("restore")).await;
        let term =
            term.context("a coordinator leads, or etcd has no quorum; stop the coordinators")??;
        let restored = restore(term.clone(), blobs).await;
        term.resign().await;
        restored
    })?;
    let Restored { deployment, history, floors, next_receipt, given_up } = &restored;
    let mut lines = vec![
        format!("restored deployment {deployment}"),
        format!("receipts go on from number {next_receipt}, with history {history}"),
    ];
    lines
        .extend(floors.iter().map(|(name, floor)| format!("{name}: {floor} batches are archived")));
    lines.extend(given_up.iter().map(|key| format!("gave up the damaged record {key}")));
    output.yes(&restored, lines.join("\n"))
}
