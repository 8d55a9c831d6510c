//! Nothing is shown to a client until a mark holds it, so the bucket alone can give it back.
//!
//! Readers wait only for the records that they show. So a bucket that takes no writes still serves
//! all that its marks hold.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::MutexGuard;
use std::time::Duration;

use tokio::time::Instant;

use super::log::SegmentCheck;
use super::marks::{self, LogSegment};
use super::pace::Pace;
use super::{DurableLog, Pairs, visible};
use crate::Error;

/// For so long after it has seen no rival, a term may answer reads. A restore waits as long after
/// its fence, so the bucket's former owner gives no stale answer.
pub(super) const LEASE: Duration = Duration::from_secs(3);

/// How far the marks have followed the commits.
pub(super) struct MarkProgress {
    /// Counts the commits. What earlier terms left counts as the first.
    pub(super) changes: u64,
    /// When the latest was made.
    pub(super) changed: Instant,
    /// A mark holds so many of them.
    marked: u64,
    /// So does one that is on its way.
    pub(super) expected: u64,
    pub(super) pace: Pace,
    /// The most for which somebody waits.
    awaited: u64,
    /// The most for which challenges wait, or soon will.
    urgent: u64,
    /// For each record that no mark holds as it is now, the change that put it.
    unmarked: BTreeMap<String, u64>,
    /// The latest mark that was written, and then seen to have no rival.
    pub(super) confirmed: LogSegment,
    /// When the latest listing began that showed no rival.
    owned: Option<Instant>,
    /// When the last attempt at a mark ended.
    pub(super) tried: Instant,
    /// Of that attempt.
    pub(super) failure: Option<Error>,
    /// An observer has shown that the stores were put back.
    pub(super) refusal: Option<Error>,
}

/// Records that cannot be shown yet.
pub struct Unmarked {
    /// In order.
    pub keys: Vec<String>,
    /// Why the bucket takes no mark.
    pub why: Error,
}

impl MarkProgress {
    pub(super) fn new(confirmed: LogSegment) -> Self {
        let (marked, awaited, urgent, unmarked, owned, failure, refusal) = <_>::default();
        let (tried, changed, pace) = (Instant::now(), Instant::now(), Pace::new());
        Self {
            changes: 1,
            changed,
            marked,
            expected: 0,
            pace,
            awaited,
            urgent,
            unmarked,
            confirmed,
            owned,
            tried,
            failure,
            refusal,
        }
    }

    /// A commit has put these keys.
    pub(super) fn note(&mut self, keys: Vec<String>) {
        (self.changes, self.changed) = (self.changes + 1, Instant::now());
        self.unmarked.extend(keys.into_iter().map(|key| (key, self.changes)));
    }

    /// This mark holds so many changes. A later one may have been confirmed already.
    pub(super) fn confirm(&mut self, mark: LogSegment, changes: u64) {
        (self.confirmed, self.marked) = (self.confirmed.max(mark), self.marked.max(changes));
        (self.tried, self.failure) = (Instant::now(), None);
        self.unmarked.retain(|_, change| *change > changes);
    }

    pub(super) fn owned_at(&mut self, time: Instant) {
        self.owned = self.owned.max(Some(time));
    }

    /// All who wait give up, so no mark is awaited until somebody asks again. Returns the failure before.
    pub(super) fn fail(&mut self, error: Error) -> Option<Error> {
        (self.tried, self.awaited, self.expected) = (Instant::now(), 0, 0);
        self.failure.replace(error)
    }

    /// Whether somebody waits for a mark that has not begun.
    pub(super) fn is_awaited(&self) -> bool {
        self.marked.max(self.expected) < self.awaited
    }

    /// How long that mark must wait. `None` if another must end first.
    pub(super) fn delay(&self) -> Option<Duration> {
        if self.is_urgent() { self.pace.delay() } else { self.pace.spaced_delay() }
    }

    /// Whether it still has to begin. If so, it is about to.
    pub(super) fn claim_mark(&mut self) -> bool {
        if self.is_awaited() && !self.is_urgent() {
            self.pace.space(self.changes - self.marked.max(self.expected));
        }
        self.is_awaited()
    }

    fn is_urgent(&self) -> bool {
        self.marked.max(self.expected) < self.urgent
    }

    pub(super) fn has_marked(&self) -> bool {
        self.marked > 0
    }
}

impl DurableLog {
    pub(super) fn progress(&self) -> MutexGuard<'_, MarkProgress> {
        self.progress.lock().expect("no holder panics")
    }

    /// Returns once a mark holds every commit made so far. Callers share marks, which are written
    /// only while [`Self::keep_marking`] is polled. It fails if the next mark does.
    #[crate::boxed]
    pub async fn await_mark(&self) -> Result<(), Error> {
        let (needed, now) = (self.progress().changes, Instant::now());
        self.await_changes(needed).await?;
        self.check_lease(now).await
    }

    /// The same, for a caller that has something else to do if the last mark has failed.
    #[crate::boxed]
    pub async fn await_mark_unless_failing(&self) -> Result<(), Error> {
        self.progress().failure.clone().map_or(Ok(()), Err)?;
        self.await_mark().await
    }

    /// What a mark takes when the stores have nothing else to do, as far as this term has seen.
    pub fn quickest_mark(&self) -> Duration {
        self.progress().pace.quickest.unwrap_or_default()
    }

    /// Counts this term's commits.
    pub fn changes(&self) -> u64 {
        self.progress().changes
    }

    /// As [`Self::await_mark_unless_failing`], for the first so many [`Self::changes`] alone. Its
    /// mark is never spaced, so the wait shows how the bucket is doing.
    #[crate::boxed]
    pub async fn await_mark_through(&self, changes: u64) -> Result<(), Error> {
        let now = Instant::now();
        {
            let mut progress = self.progress();
            progress.failure.clone().map_or(Ok(()), Err)?;
            progress.urgent = progress.urgent.max(changes);
        }
        self.await_changes(changes).await?;
        self.check_lease(now).await
    }

    /// The same for these records alone. If the bucket takes no mark, it returns those that wait.
    #[crate::boxed]
    pub async fn await_mark_of(
        &self,
        keys: RangeInclusive<String>,
    ) -> Result<Option<Unmarked>, Error> {
        let now = Instant::now();
        let (needed, failure) = {
            let progress = self.progress();
            let changes = progress.unmarked.range(keys.clone()).map(|(_, &change)| change);
            (changes.max().unwrap_or(0), progress.failure.clone())
        };
        let failure = match failure {
            None => self.await_changes(needed).await.err(),
            known => known,
        };
        let unmarked = match failure {
            None => None,
            Some(why @ Error::Unavailable(_)) => {
                let keys = self.unmarked(keys);
                (!keys.is_empty()).then_some(Unmarked { keys, why })
            }
            Some(end) => return Err(end),
        };
        self.check_lease(now).await.and(Ok(unmarked))
    }

    /// Those of these records that no mark holds as they are now, in order. It does not wait.
    pub fn unmarked(&self, keys: RangeInclusive<String>) -> Vec<String> {
        self.progress().unmarked.range(keys).map(|(key, _)| key.clone()).collect()
    }

    /// The records as a restore would find them now, unless the latest mark cannot be read.
    #[crate::boxed]
    pub async fn marked_records(&self) -> Result<Option<Pairs>, Error> {
        let from = self.progress().confirmed.number;
        let found = self.marks.ours(&marks::list(&self.marks.blobs, from).await?);
        Ok(match self.marks.read_latest(&found).await? {
            Some((_, SegmentCheck::Records(records))) => Some(visible(records)),
            _ => None,
        })
    }

    async fn await_changes(&self, needed: u64) -> Result<(), Error> {
        loop {
            let marked = self.marked.notified();
            {
                let mut progress = self.progress();
                if progress.marked >= needed {
                    return Ok(());
                }
                progress.awaited = progress.awaited.max(needed);
            }
            self.wanted.notify_one();
            marked.await;
            let progress = self.progress();
            progress.failure.clone().filter(|_| progress.marked < needed).map_or(Ok(()), Err)?;
        }
    }

    /// Fails unless nobody can have led on another metadata store at this time.
    async fn check_lease(&self, time: Instant) -> Result<(), Error> {
        self.progress().refusal.clone().map_or(Ok(()), Err)?;
        let holds = || self.progress().owned.is_some_and(|owned| time < owned + LEASE);
        if holds() {
            return Ok(());
        }
        let _checking = self.checking.lock().await;
        if holds() { Ok(()) } else { self.check_owner().await }
    }
}
