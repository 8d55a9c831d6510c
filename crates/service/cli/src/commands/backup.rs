use std::path::PathBuf;

use anyhow::{Context, Result};
use shardproof_coordinator::back_up;
use shardproof_store::Blobs;

use crate::options::StoreOptions;
use crate::output::{Outcome, Output};

/// Copy a deployment into a folder, while it runs. `restore --from` reads it back.
///
/// The backup has all that was acknowledged before the command began, witnesses included.
/// Exits with 1 if it lacks a blob that is damaged or missing in the bucket: keep the earlier backup too.
#[derive(clap::Args)]
#[group(id = "backup")]
pub struct Args {
    /// A new folder.
    #[arg(long)]
    out: PathBuf,
    #[command(flatten)]
    store: StoreOptions,
}

pub fn run(Args { out, store }: Args, output: Output) -> Result<Outcome> {
    let copied = tokio::runtime::Runtime::new()?.block_on(async {
        let (metadata, blobs) =
            store.for_maintenance()?.open().await.context("cannot open the stores")?;
        private_folder(&out).with_context(|| format!("cannot make {}", out.display()))?;
        back_up(&*metadata, &blobs, &Blobs::in_folder(out.clone())?).await
    })?;
    let (blobs, mib) = (copied.blobs, copied.bytes as f64 / f64::from(1 << 20));
    let line = format!("{} has the records, and {blobs} blobs of {mib:.1} MiB", out.display());
    report(output, &copied, vec![line], &copied.lacking)
}

/// A copy that lacks blobs is finished all the same, and the answer is no.
pub(super) fn report(
    output: Output,
    json: impl serde::Serialize,
    mut lines: Vec<String>,
    lacking: &[String],
) -> Result<Outcome> {
    lines.extend(lacking.iter().map(|key| format!("found no sound copy of {key}")));
    let text = lines.join("\n");
    if lacking.is_empty() { output.yes(json, text) } else { output.no(json, text) }
}

/// It will hold witnesses.
fn private_folder(path: &std::path::Path) -> std::io::Result<()> {
    use std::os::unix::fs::DirBuilderExt;
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}
