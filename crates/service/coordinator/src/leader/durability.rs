//! How durable an answer is.
//!
//! Every call on the core gives a [`Committed`] answer, which the loss of the metadata store could
//! still take back. Its holder must say what the answer rests on, and gets it as [`Marked`] once a
//! mark in the bucket holds that. The only other way to it is [`Committed::provisional`].

use std::ops::{Deref, RangeInclusive};
use std::time::Duration;

use futures::future::Either;
use shardproof_protocol::api::ErrorCode;
use shardproof_store::{DurableLog, Error, Unmarked};
use tokio::time::sleep;

use super::{Leader, Result, term_over, unavailable};
use crate::records::Place;

const BETWEEN_TRIES: Duration = Duration::from_secs(1);

/// The keys of some records.
pub(crate) type Keys = RangeInclusive<String>;

/// The keys of all records in a folder.
pub(crate) fn folder(name: &str) -> Keys {
    format!("{name}/")..=format!("{name}0")
}

/// The key of one record.
pub(crate) fn only(key: String) -> Keys {
    key.clone()..=key
}

/// An answer or a refusal. The metadata store has all that it follows from, and has confirmed this
/// term since. So it outlasts any coordinator.
#[must_use = "it may be a refusal"]
pub struct Committed<'a, T> {
    leader: &'a Leader,
    answer: Result<T>,
}

/// An answer that a mark holds too. So it outlasts the metadata store, and anybody may be told.
pub struct Marked<T>(T);

impl<T> Marked<T> {
    /// The answer.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Marked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<'a, T> Committed<'a, T> {
    pub(super) fn new(leader: &'a Leader, answer: Result<T>) -> Self {
        Self { leader, answer }
    }

    /// What follows from the answer alone is as durable.
    pub(crate) fn map<U>(self, derive: impl FnOnce(T) -> U) -> Committed<'a, U> {
        Committed::new(self.leader, self.answer.map(derive))
    }

    /// For the leader's own use, or for an answer that promises nothing if the metadata store is lost.
    pub fn provisional(self) -> Result<T> {
        self.answer
    }

    /// Waits until a mark holds every commit so far. A refusal has changed nothing, and does not wait.
    pub(crate) async fn acknowledged(self) -> Result<Marked<T>> {
        let answer = self.answer?;
        self.leader.await_mark(DurableLog::await_mark).await.and(Ok(Marked(answer)))
    }

    /// Waits until a mark holds these records. A refusal waits too, since it tells of them.
    pub(crate) async fn marked(self, records: impl IntoIterator<Item = Keys>) -> Result<Marked<T>> {
        for keys in records {
            self.leader.check_marked(keys).await?;
        }
        self.answer.map(Marked)
    }

    /// The same, where the answer says which records it tells of. A refusal tells of none.
    pub(crate) async fn marked_by(
        self,
        records: impl FnOnce(&T) -> Vec<Keys>,
    ) -> Result<Marked<T>> {
        let records = self.answer.as_ref().map(records).unwrap_or_default();
        self.marked(records).await
    }

    /// The same, for an answer that cannot be had again. It outwaits a bucket that takes no marks.
    pub(crate) async fn marked_at_last(
        self,
        records: impl FnOnce(&T) -> Vec<Keys>,
    ) -> Result<Marked<T>> {
        let answer = self.answer?;
        for keys in records(&answer) {
            while self.leader.check_marked(keys.clone()).await.is_err() {
                self.leader.confirm_term().await?;
                sleep(BETWEEN_TRIES).await;
            }
        }
        Ok(Marked(answer))
    }

    /// Only a conflict, a fork or a deletion waits for these records.
    pub(super) async fn with_conflict_marked(
        self,
        records: impl IntoIterator<Item = Keys>,
    ) -> Self {
        match self.answer.as_ref().map_err(|refusal| refusal.code) {
            Err(ErrorCode::Conflict | ErrorCode::Forked | ErrorCode::Deleted) => {
                Self::new(self.leader, self.marked(records).await.map(Marked::into_inner))
            }
            _ => self,
        }
    }

    /// As [`Self::marked`], for an answer that can `leave_out` the records which the bucket does not take.
    pub(crate) async fn marked_part(
        self,
        keys: Keys,
        leave_out: impl FnOnce(&mut T, Unmarked) -> Result<()>,
    ) -> Result<Marked<T>> {
        let mut answer = self.answer?;
        if let Some(unmarked) = self.leader.await_mark_of(keys).await? {
            leave_out(&mut answer, unmarked)?;
        }
        Ok(Marked(answer))
    }

    /// Does not wait, but has the answer `leave_out` the records that no mark holds yet.
    pub(crate) fn marked_so_far(
        self,
        keys: Keys,
        leave_out: impl FnOnce(&mut T, &[String]),
    ) -> Result<Marked<T>> {
        let mut answer = self.answer?;
        leave_out(&mut answer, &self.leader.log.unmarked(keys));
        Ok(Marked(answer))
    }
}

impl<'a, T> Committed<'a, Result<T>> {
    /// The core's refusal is like any other.
    pub fn flatten(self) -> Committed<'a, T> {
        Committed::new(self.leader, self.answer.flatten())
    }
}

impl<L, R> Committed<'_, Either<L, R>> {
    /// The left answer is provisional, and the right one acknowledges a change.
    pub(super) async fn acknowledged_if_right(self) -> Result<Either<L, Marked<R>>> {
        Ok(match self.answer? {
            Either::Left(provisional) => Either::Left(provisional),
            Either::Right(it) => {
                Either::Right(Committed::new(self.leader, Ok(it)).acknowledged().await?)
            }
        })
    }
}

/// Ends a page before the first record that no mark holds, and returns that record's number. A page
/// that has nothing left is refused.
pub(super) fn cut<T>(
    page: &mut Vec<T>,
    Unmarked { keys, why }: Unmarked,
    number_of: impl Fn(&T) -> u64,
) -> Result<u64> {
    let number = keys[0].rsplit('/').find_map(Place::parse).map_or(0, |it| it.batch);
    page.retain(|entry| number_of(entry) < number);
    if page.is_empty() { Err(unavailable(why)) } else { Ok(number) }
}

impl Leader {
    /// Waits until a mark holds these records, and fails if the bucket takes none.
    pub(crate) async fn check_marked(&self, keys: Keys) -> Result<()> {
        self.await_mark_of(keys).await?.map_or(Ok(()), |unmarked| Err(unavailable(unmarked.why)))
    }

    async fn await_mark_of(&self, keys: Keys) -> Result<Option<Unmarked>> {
        self.await_mark(|term| term.await_mark_of(keys)).await
    }

    /// Waits in one of the term's ways.
    async fn await_mark<'a, T, F: Future<Output = std::result::Result<T, Error>>>(
        &'a self,
        wait: impl FnOnce(&'a DurableLog) -> F,
    ) -> Result<T> {
        tokio::select! {
            biased;
            marked = async { self.heard().await; wait(&self.log).await } => marked.map_err(unavailable),
            () = self.ended() => Err(term_over()),
        }
    }
}
