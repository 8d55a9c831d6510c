//! `shardproof found`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use serde_json::json;
use shardproof_coordinator::{host::OperatingSystem, opening};
use shardproof_store::HighWaterMark;

use super::coordinator::seen_marks_file;
use crate::options::StoreOptions;
use crate::output::{Outcome, Output};

const PATIENCE: Duration = Duration::from_secs(60);

/// Make two empty stores a new service. Run it once, with the coordinator's options for its stores.
///
/// Coordinators that are waiting on those stores then begin to lead. Never run it on stores that
/// were lost, since batch and receipt numbers would be used again: `restore` those.
#[derive(clap::Args)]
#[group(id = "found")]
pub struct Args {
    /// The coordinator's --seen-marks. If it remembers a service, no new one is founded.
    #[arg(long, env = "SHARDPROOF_SEEN_MARKS", value_name = "FILE")]
    seen_marks: Option<PathBuf>,
    #[command(flatten)]
    store: StoreOptions,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let store = args.store.for_maintenance()?;
    let found = async {
        let (metadata, blobs) = store.open().await.context("cannot open the stores")?;
        let seen_marks = seen_marks_file(args.seen_marks, &store.dir);
        let seen = HighWaterMark::load(&seen_marks, &store.bucket_address());
        let found = opening::found(&*metadata, &blobs, &OperatingSystem, seen);
        let why =
            "the metadata store does not answer, or a coordinator leads on it with another bucket";
        anyhow::Ok(tokio::time::timeout(PATIENCE, found).await.context(why)??)
    };
    let (deployment, is_new) = tokio::runtime::Runtime::new()?.block_on(found)?;
    let text = match is_new {
        true => format!("deployment {deployment} is founded"),
        false => format!("the bucket is of deployment {deployment} already; nothing was changed"),
    };
    output.yes(json!({ "deployment": deployment.to_string(), "founded": is_new }), text)
}
