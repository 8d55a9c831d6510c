use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use shardproof_coordinator::{Restored, restore};
use shardproof_store::{Blobs, StoreConfig, confirm_restore};

use crate::options::StoreOptions;
use crate::output::{Outcome, Output};

/// Long enough to win the stores from coordinators that keep refusing them.
const ELECTION: Duration = Duration::from_secs(30);
const PROVISIONAL: &str = "this restore is provisional: nothing is archived until you give up the \
    former metadata store for good, with `shardproof restore --confirm`";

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
    /// Only confirm the last restore, with no outage. Until then nothing is archived, and the
    /// bucket's former metadata store can be restored in its turn with no loss.
    #[arg(long, conflicts_with = "from")]
    confirm: bool,
    #[command(flatten)]
    store: StoreOptions,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    if args.confirm {
        return confirm(args.store.for_maintenance()?, output);
    }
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
    let Restored { deployment, history, floors, next_receipt, given_up, lacking, provisional } =
        &restored;
    let mut lines = vec![
        format!("restored deployment {deployment}"),
        format!("receipts go on from number {next_receipt}, with history {history}"),
    ];
    lines
        .extend(floors.iter().map(|(name, floor)| format!("{name}: {floor} batches are archived")));
    lines.extend(given_up.iter().map(|key| format!("gave up the damaged record {key}")));
    lines.extend(provisional.then(|| PROVISIONAL.into()));
    super::backup::report(output, &restored, lines, lacking)
}

fn confirm(stores: StoreConfig, output: Output) -> Result<Outcome> {
    let confirmed = tokio::runtime::Runtime::new()?
        .block_on(async { confirm_restore(&stores.open().await?.1).await })?;
    let words = match confirmed {
        true => "the restore is confirmed",
        false => "no restore of this bucket awaits confirmation",
    };
    output.yes(json!({ "confirmed": confirmed }), words)
}
