//! The latest [mark](super::marks) that a coordinator has seen, kept on its own disk.
//!
//! Two stores that are put back together agree with each other, so only a third party can tell.
//! A coordinator that finds them behind what it remembers writes that mark into the bucket again.
//! The metadata store does not know it, so from then on every coordinator refuses the stores, even
//! one that remembers nothing. A store that has lost nothing knows the mark, or is past it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::envelope::Deployment;
use super::head::{Head, split_mark};
use super::marks::{self, Mark, Marks};
use crate::{Blobs, Error};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Under load there is a mark for almost every answer, and each save costs an fsync.
const BETWEEN_SAVES: Duration = Duration::from_millis(200);
/// The file is sealed as a record of this name, and of no deployment.
const NAME: &str = "seen-marks";
const BEHIND: &str = "this coordinator has seen later marks than its stores hold, so both stores \
    have been put back. Give the latest of both, or, if those are lost, run `shardproof restore`";

/// For each deployment, the latest mark that was seen. Clones share it.
#[derive(Clone, Default)]
pub struct SeenMarks(watch::Sender<BTreeMap<[u8; 16], Mark>>);

impl SeenMarks {
    /// What [`Self::keep_up`] saved in `file`. If that is missing or damaged, nothing.
    pub fn load(file: &Path) -> Self {
        let (seen, bytes) = (Self::default(), fs::read(file));
        let sound = bytes.as_ref().ok().and_then(|bytes| Deployment::default().unseal(NAME, bytes));
        let mut rest = sound.unwrap_or_default();
        while let Some((mark, after)) = split_mark(rest)
            && let Some((&deployment, after)) = after.split_first_chunk()
        {
            seen.note(Deployment(deployment), mark);
            rest = after;
        }
        if sound.is_none() && file.exists() {
            let file = file.display();
            tracing::warn!("{file} cannot be read, so an earlier rollback would go unseen here");
        }
        seen
    }

    /// Follows the bucket's marks, whoever leads, and saves the latest in `file`.
    pub async fn keep_up(&self, blobs: &Blobs, file: PathBuf) -> ! {
        tokio::select! { never = self.look(blobs) => never, never = self.save(file) => never }
    }

    pub(super) fn note(&self, deployment: Deployment, mark: Mark) {
        self.0.send_if_modified(|seen| {
            let is_news = seen.get(&deployment.0).is_none_or(|latest| latest.number < mark.number);
            seen.extend(is_news.then_some((deployment.0, mark)));
            is_news
        });
    }

    /// Whether a new deployment may be founded on two empty stores.
    pub(super) fn admit_empty(&self) -> Result<(), Error> {
        let Some(&known) = self.0.borrow().keys().next() else { return Ok(()) };
        Err(Error::Refused(format!(
            "both stores are empty, but this coordinator has served deployment {}. Give its \
             stores, or run `shardproof restore`: with --from for a backup, and without to start \
             afresh",
            Deployment(known)
        )))
    }

    /// Whether a metadata store with this head knows all that was seen.
    pub(super) async fn admit(&self, marks: &Marks, head: &Head) -> Result<(), Error> {
        let Some(seen) = self.0.borrow().get(&marks.deployment.0).copied() else { return Ok(()) };
        if marks::check_no_rival(&[(seen, marks.owner())], head, None).is_ok() {
            return Ok(());
        }
        put_back(marks, seen).await;
        Err(Error::Refused(BEHIND.into()))
    }

    async fn look(&self, blobs: &Blobs) -> ! {
        let mut before: Option<(Deployment, Mark)> = None;
        loop {
            // Our own leader may write a mark after the listing, which must not count as missing.
            let known = self.0.borrow().clone();
            // A listing from the start walks over the rows of all deleted marks.
            let found = marks::list(blobs, before.map_or(0, |(_, mark)| mark.number)).await;
            let latest =
                |(mark, owner): marks::Found| Some((marks::deployment_of(&owner).ok()?, mark));
            let now = found.map_or(before, |mut found| found.pop().and_then(latest));
            if let Some((deployment, mark)) = now {
                // An old bucket alone must stay as it is, for that is how it is known to be old.
                let is_led = before.is_some_and(|(of, last)| of == deployment && last < mark);
                match known.get(&deployment.0).filter(|seen| is_led && mark.number < seen.number) {
                    Some(&seen) => {
                        tracing::error!("{BEHIND}");
                        put_back(&Marks::new(blobs.clone(), deployment), seen).await;
                    }
                    None => self.note(deployment, mark),
                }
            }
            before = now;
            sleep(LOOK_EVERY).await;
        }
    }

    async fn save(&self, file: PathBuf) -> ! {
        let (mut seen, mut was_saved) = (self.0.subscribe(), true);
        loop {
            seen.changed().await.expect("we hold the sender");
            let entry = |(id, mark): (&[u8; 16], &Mark)| [&mark.to_bytes()[..], id].concat();
            let entries: Vec<_> = seen.borrow_and_update().iter().flat_map(entry).collect();
            let (bytes, to) = (Deployment::default().seal(NAME, &entries), file.clone());
            let saved = tokio::task::spawn_blocking(move || replace(&to, &bytes)).await;
            let saved = saved.map_err(io::Error::from).flatten();
            if let (Err(error), true) = (&saved, was_saved) {
                tracing::warn!("cannot save the latest mark in {}: {error}", file.display());
            }
            was_saved = saved.is_ok();
            sleep(BETWEEN_SAVES).await;
        }
    }
}

async fn put_back(marks: &Marks, seen: Mark) {
    if let Err(error) = marks.put(seen).await {
        tracing::warn!("other coordinators cannot be told of the rollback yet: {error}");
    }
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)
}
