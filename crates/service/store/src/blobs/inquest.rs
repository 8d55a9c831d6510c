//! Finding out, in the background, whether a blob is damaged that fails as it would in an outage.
//!
//! A reader believes errors only while other large blobs are served, but a bad disk can take them
//! all. So an inquest proves the store sound with a blob that it writes afresh, and takes much longer
//! to believe. Errors must still be prompt: Garage also ends a read that is only slow.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::TryFutureExt;
use object_store::{GetResult, ObjectStoreExt};
use tokio::time::{Instant, sleep, timeout};

use super::fetching::{LITTLE_BYTES, PROMPTLY, Wanted, from_disk, from_node};
use super::suspicions::SAME_POINT_BYTES;
use super::{Backend, Blobs, Key, Objects, split_key};

pub(super) const BELIEVED_AFTER: Duration = Duration::from_secs(120);
const LEAST_ROUNDS: u32 = 3;
const PAUSE: Duration = Duration::from_secs(2);
const PAUSE_AFTER_ACQUITTAL: Duration = Duration::from_secs(10);
/// An endpoint that is silent for longer cannot be told from a slow one.
const LONGEST_READ: Duration = Duration::from_secs(300);
/// A finding is for the readers who come back for it.
const KEPT: Duration = Duration::from_secs(60);
const AT_ONCE: usize = 4;
/// Always written anew. Its bytes mean nothing.
const CANARY: &str = "canary";

/// Each part of a blob that has an inquest, and when that found it damaged.
#[derive(Default)]
pub(super) struct Inquests(Mutex<HashMap<String, Option<Instant>>>);

impl Inquests {
    /// The blob was read, or written again. An inquest that is under way then finds nothing.
    pub(super) fn close(&self, is_meant: impl Fn(&str) -> bool) {
        self.all().retain(|part, _| !is_meant(part));
    }

    fn all(&self) -> MutexGuard<'_, HashMap<String, Option<Instant>>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Blobs {
    /// For a `part` that has long failed. Nothing happens if it has one, or too many others do.
    pub(super) fn open_inquest(&self, part: &str, name: Key, wanted: Wanted) {
        let mut all = self.inquests.all();
        all.retain(|_, found| found.is_none_or(|at| at.elapsed() < KEPT));
        if !all.contains_key(part) && all.values().filter(|it| it.is_none()).count() < AT_ONCE {
            all.insert(part.into(), None);
            tokio::spawn(self.clone().hold_inquest(part.into(), name, wanted));
        }
    }

    /// For a `part` whose read has just been cut. The answer comes long before a reader gives up on
    /// an outage, so a task that reads many such blobs at once hears of this one first.
    pub(super) async fn is_found_damaged(&self, part: &str) -> bool {
        let found = self.inquests.all().get(part).copied().flatten();
        found.is_some_and(|at| at.elapsed() < KEPT) && self.is_sound_but_for(part).await
    }

    async fn hold_inquest(self, part: String, name: Key, wanted: Wanted) {
        let is_damaged = self.always_fails(&part, &name, &wanted).await.is_some();
        if !is_damaged {
            // It keeps its place, or in an outage each reader would begin another.
            sleep(PAUSE_AFTER_ACQUITTAL).await;
        }
        let mut all = self.inquests.all();
        if all.remove(&part).is_some() && is_damaged {
            tracing::error!(part, "a blob has long given errors, in a store that is sound");
            all.insert(part, Some(Instant::now()));
        }
    }

    /// `None` at the first sign that the store, or the way to it, is to blame.
    async fn always_fails(&self, part: &str, name: &Key, wanted: &Wanted) -> Option<()> {
        let (began, mut rounds, mut point) = (Instant::now(), 0, None);
        while rounds < LEAST_ROUNDS || began.elapsed() < self.inquest_length {
            let is_open = self.inquests.all().contains_key(part);
            (is_open && self.is_sound_but_for(part).await).then_some(())?;
            let mut furthest = 0;
            for endpoint in self.endpoints() {
                let read = async {
                    match self.s3() {
                        Some(_) => from_node(&endpoint, name, wanted).await,
                        None => from_disk(&endpoint, name, wanted).await,
                    }
                };
                furthest = furthest.max(timeout(LONGEST_READ, read).await.ok()?.err()?.cut_at?);
            }
            (point.get_or_insert(furthest).abs_diff(furthest) <= SAME_POINT_BYTES).then_some(())?;
            rounds += 1;
            sleep(PAUSE).await;
        }
        Some(())
    }

    /// Whether every endpoint promptly serves a large blob: a new one, or in a full store another.
    async fn is_sound_but_for(&self, part: &str) -> bool {
        let name = &Key::from(CANARY);
        let serves_new = async {
            for endpoint in self.endpoints() {
                let bytes = Vec::from_iter((0..LITTLE_BYTES).map(|_| rand::random::<u8>()));
                timeout(PROMPTLY, endpoint.put(name, bytes.into())).await.ok()?.ok()?;
                timeout(PROMPTLY, endpoint.get(name).and_then(GetResult::bytes))
                    .await
                    .ok()?
                    .ok()?;
            }
            Some(())
        };
        serves_new.await.is_some()
            || timeout(PROMPTLY, self.serves_others_than(split_key(part).0)).await == Ok(true)
    }

    fn endpoints(&self) -> Vec<Objects> {
        match &*self.backend {
            Backend::Memory(objects) => vec![objects.clone()],
            Backend::Folder(folder) => vec![folder.objects.clone()],
            Backend::S3(s3) => s3.nodes().map(|node| node as Objects).collect(),
        }
    }
}
