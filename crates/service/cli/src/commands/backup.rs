use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rustix::fs::Mode;
use serde::Serialize;
use shardproof_coordinator::backup::{Copied, Unfinished, back_up};
use shardproof_local::cluster::credentials::RECEIPT_KEY;
use shardproof_protocol::Identity;
use shardproof_store::Blobs;
use shardproof_system::KeyFile;

use super::coordinator::{KEY_IS_AWAITED, receipt_key_file, seen_marks_file};
use crate::cell_stores::{Cell, CellStores, folder_of, full_name};
use crate::options::StoreOptions;
use crate::output::{Outcome, Output};

/// In a backup, the address of its receipt key. Nearly any bytes are a key, so only this shows damage.
const SIGNER: &str = "receipts.signer";
/// A cell stops collecting while it is copied, and each copy has many blobs in memory.
const CELLS_AT_ONCE: usize = 4;

/// Copy every cell of a deployment into a folder, while it runs. `restore --from` reads it back.
///
/// The backup has all that was acknowledged before the command began, witnesses included.
/// Exits with 1 if it lacks a blob that is damaged or missing in the bucket, or if the stores have
/// been put back: keep the earlier backup too.
#[derive(clap::Args)]
#[group(id = "backup")]
pub struct Args {
    /// A new folder.
    #[arg(long)]
    out: PathBuf,
    /// What a coordinator on this machine remembers [default: DIR/seen-marks].
    #[arg(long, env = "SHARDPROOF_SEEN_MARKS", value_name = "FILE")]
    seen_marks: Option<PathBuf>,
    #[command(flatten)]
    store: StoreOptions,
}

#[derive(Serialize)]
struct Report {
    cells: usize,
    /// Of all cells together.
    #[serde(flatten)]
    copied: Copied,
}

pub fn run(Args { out, seen_marks, store }: Args, output: Output) -> Result<Outcome> {
    let stores = store.existing()?;
    let seen = seen_marks_file(seen_marks, &stores.dir);
    let (key, _) = receipt_key_file(None, &stores.dir, false);
    // A folder that is there already, such as a disk's mount point, may stay open to all.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let service = CellStores::new(stores, seen, None);
    let report = tokio::runtime::Runtime::new()?.block_on(copy_all(&service, &key, &out))?;
    let copied = &report.copied;
    let (blobs, mib) = (copied.blobs, copied.bytes as f64 / f64::from(1 << 20));
    let mut lines =
        vec![format!("{} has the records, and {blobs} blobs of {mib:.1} MiB", out.display())];
    lines.extend((report.cells > 1).then(|| format!("they are of {} cells", report.cells)));
    if out.join(RECEIPT_KEY).exists() {
        lines.push(format!("it also has {RECEIPT_KEY}, the key that signs receipts"));
    }
    lines.extend(lacking_lines(&copied.spared).map(|line| line + ", which no live job needs"));
    lines.extend(lacking_lines(&copied.given_up).map(|line| line + ", which a restore gave up"));
    lines.extend(lacking_lines(&copied.lacking).chain(cure_for_keys(&copied.lacking)));
    let behind = "it lacks whatever came after these records: a coordinator here has seen later \
                  marks, so both stores have been put back. Keep the earlier backup";
    lines.extend(copied.behind.then(|| behind.into()));
    // A copy that lacks blobs is finished all the same, and the answer is no.
    let text = lines.join("\n");
    let is_whole = copied.lacking.is_empty() && !copied.behind;
    if is_whole { output.yes(&report, text) } else { output.no(&report, text) }
}

/// Cell 0's records are taken first, since they list the other cells. They are written last, so that a
/// backup which has them has every cell.
async fn copy_all(service: &CellStores, key: &Path, out: &Path) -> Result<Report> {
    let first = copy(&service.first()?, out).await?;
    let others = stream::iter(service.others(&first.listed()?).await?).map(async |cell| {
        let copied = async { copy(&cell, out).await?.finish().await };
        copied.await.with_context(|| format!("cannot back up cell {}", cell.number))
    });
    let others: Vec<Copied> = others.buffered(CELLS_AT_ONCE).try_collect().await?;
    save_receipt_key(key, out)?;
    let mut all = first.finish().await?;
    for (cell, own) in (1..).zip(&others) {
        let named =
            |blobs: &BTreeSet<String>| Vec::from_iter(blobs.iter().map(|it| full_name(cell, it)));
        all.blobs += own.blobs;
        all.bytes += own.bytes;
        all.behind |= own.behind;
        all.lacking.extend(named(&own.lacking));
        all.spared.extend(named(&own.spared));
        all.given_up.extend(named(&own.given_up));
    }
    Ok(Report { cells: 1 + others.len(), copied: all })
}

async fn copy(cell: &Cell, out: &Path) -> Result<Unfinished> {
    let (metadata, blobs) = cell.stores.open().await.context("cannot open the stores")?;
    let out = folder_of(out, cell.number);
    private_folder(&out).with_context(|| format!("cannot make {}", out.display()))?;
    let copied = back_up(&*metadata, &blobs, &cell.seen, &Blobs::in_folder(out.clone())?).await;
    let from = cell.stores.bucket_address();
    copied.with_context(|| format!("cannot copy the stores at {from} to {}", out.display()))
}

pub(super) fn lacking_lines(keys: &BTreeSet<String>) -> impl Iterator<Item = String> {
    keys.iter().map(|key| format!("found no sound copy of {key}"))
}

pub(super) fn cure_for_keys(lacking: &BTreeSet<String>) -> Option<String> {
    let cure = "the circuits that have those keys must be registered again";
    lacking.iter().any(|blob| blob.contains("keys/")).then(|| cure.into())
}

fn save_receipt_key(file: &Path, backup: &Path) -> Result<()> {
    if file.exists() {
        let mut signer = File::create(backup.join(SIGNER))?;
        writeln!(signer, "{}", Identity::load(file)?.address())?;
        signer.sync_all()?;
    }
    copy_receipt_key(file, backup)
}

/// The backup's receipt key, if it has one. That of an earlier version cannot be checked.
pub(super) fn backed_up_key(backup: &Path) -> Result<Option<PathBuf>> {
    let (key, signer) = (backup.join(RECEIPT_KEY), backup.join(SIGNER));
    if signer.exists() {
        let named = String::from_utf8_lossy(&fs::read(&signer)?).trim().to_owned();
        ensure!(
            Identity::load(&key).is_ok_and(|key| key.address().to_string() == named),
            "{} is missing, or is not the key of {named}. Put a sound copy of it there, from any \
             backup. To go on with another key, remove both it and {}",
            key.display(),
            signer.display()
        );
    }
    Ok(key.exists().then_some(key))
}

/// A coordinator that made its own key has the only copy, and markets pay by it. So the key travels
/// with a backup, and never replaces another.
fn copy_receipt_key(file: &Path, folder: &Path) -> Result<()> {
    let (to, _) = receipt_key_file(None, folder, false);
    if !file.exists() || to.exists() {
        return Ok(());
    }
    let copy = || {
        Identity::load(file)?;
        private_folder(folder)?;
        let draft = to.with_added_extension("new");
        fs::copy(file, &draft)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, &to)?;
        anyhow::Ok(File::open(folder)?.sync_all()?)
    };
    copy().with_context(|| format!("cannot copy {}", file.display()))
}

/// Keeps a coordinator from making a key of its own until the backup's is there, however the restore ends.
pub(super) fn await_receipt_key(backed_up: &Path, folder: &Path) -> Result<()> {
    Identity::load(backed_up)?;
    if receipt_key_file(None, folder, false).0.exists() {
        return check_no_other_key(backed_up, folder);
    }
    let note = folder.join(KEY_IS_AWAITED);
    let made = private_folder(folder).and_then(|()| File::create(&note));
    made.map(drop).with_context(|| format!("cannot write {}", note.display()))
}

pub(super) fn put_receipt_key_back(backed_up: &Path, folder: &Path) -> Result<()> {
    copy_receipt_key(backed_up, folder)?;
    // Beside a key, that file has no effect.
    drop(fs::remove_file(folder.join(KEY_IS_AWAITED)));
    check_no_other_key(backed_up, folder)
}

/// A coordinator that starts on an empty disk makes a key, by which no market pays.
fn check_no_other_key(backed_up: &Path, folder: &Path) -> Result<()> {
    let (own, _) = receipt_key_file(None, folder, false);
    if backed_up.exists() && own.exists() {
        ensure!(
            Identity::load(backed_up)?.address() == Identity::load(&own)?.address(),
            "{} is not the key that signed the backup's receipts. Move it away, and run this again",
            own.display()
        );
    }
    Ok(())
}

/// It will hold witnesses.
fn private_folder(path: &Path) -> std::io::Result<()> {
    use std::os::unix::fs::DirBuilderExt;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}
