use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardproof_coordinator::{Restored, restore};
use shardproof_store::Blobs;

use crate::options::StoreOptions;
use crate::output::{Outcome, Output};

/// Long enough to win the stores from coordinators that keep refusing them.
const ELECTION: Duration = Duration::from_secs(30);

/// Go on from a backup, or from stores that have lost some of their past.
///
/// Run it after either store is put back by other means too, before starting the coordinators. Batches that were
/// acknowledged after the backup and never archived are gone, and must be submitted again.
#[derive(clap::Args)]
#[group(id = "restore")]
pub struct Args {
    /// A folder that `backup` wrote. The metadata store must be empty, and the bucket may be.
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    #[command(flatten)]
    store: StoreOptions,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    ensure!(args.from.as_ref().is_none_or(|from| from.is_dir()), "--from must name a folder");
    let from = args.from.map(Blobs::in_folder).transpose()?;
    let restored = tokio::runtime::Runtime::new()?.block_on(async {
        let (metadata, blobs) =
            args.store.for_maintenance()?.open().await.context("cannot open the stores")?;
        let term = tokio::time::timeout(ELECTION, metadata.lead("restore")).await;
        let term =
            term.context("a coordinator leads, or etcd has no quorum; stop the coordinators")??;
        let restored = restore(term.clone(), blobs, from).await;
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
