//! Which shelves go to the archive, and when.
//!
//! Shelves compete with marks for the bucket, so tenants and feeds take turns, one at a tick. That is
//! too slow for the receipts of many tenants, and for a busy tenant among many. So a full shelf
//! does not wait for its turn.

use std::collections::BTreeSet;

use crate::records::{ArchiveBatch, BatchContents, Due};

/// No shelf goes out of turn while so many are on their way.
const AT_ONCE: usize = 4;

/// Records that must be archived in order, and so one shelf at a time. They take turns in this order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Series {
    Tenant(String),
    Verdicts,
    Receipts,
}

impl From<&BatchContents> for Series {
    fn from(contents: &BatchContents) -> Self {
        match contents {
            BatchContents::Circuits { tenant, .. }
            | BatchContents::Generations { tenant, .. }
            | BatchContents::Batches { tenant, .. }
            | BatchContents::Withdrawn { tenant, .. } => Self::Tenant(tenant.clone()),
            BatchContents::Verdicts { .. } => Self::Verdicts,
            BatchContents::Receipts { .. } => Self::Receipts,
        }
    }
}

#[derive(Default)]
pub struct Archiving {
    on_their_way: BTreeSet<Series>,
    last_turn: Option<Series>,
    /// Those whose last shelf failed. They go only in their turns.
    failing: BTreeSet<Series>,
    /// Nothing goes out of turn until the archive has taken a shelf in this term.
    has_worked: bool,
    given_up: Vec<BatchContents>,
}

impl Archiving {
    /// The shelf whose turn it is, once the last turn is over. `due` is in the order of turns.
    pub fn next_in_turn(&mut self, due: impl Iterator<Item = Due>) -> Option<Due> {
        if self.last_turn.as_ref().is_some_and(|it| self.on_their_way.contains(it)) {
            return None;
        }
        let mut due = due.filter(|archive_batch| self.may_go(archive_batch));
        let is_next = |archive_batch: &Due| self.last_turn < Some((&archive_batch.contents).into());
        let first = due.next()?;
        let archive_batch =
            if is_next(&first) { first } else { due.find(is_next).unwrap_or(first) };
        drop(due);
        self.last_turn = Some((&archive_batch.contents).into());
        self.on_their_way.extend(self.last_turn.clone());
        Some(archive_batch)
    }

    /// The full shelves that there is room for. Receipts come first, since every tenant waits for those.
    pub fn out_of_turn(&mut self, due: impl Iterator<Item = Due>) -> Vec<Due> {
        let room =
            if self.has_worked { AT_ONCE.saturating_sub(self.on_their_way.len()) } else { 0 };
        let is_urgent = |archive_batch: &Due| {
            archive_batch.records >= ArchiveBatch::FULL
                && self.may_go(archive_batch)
                && !self.failing.contains(&(&archive_batch.contents).into())
        };
        let full = Vec::from_iter(due.filter(is_urgent));
        let full = Vec::from_iter(full.into_iter().rev().take(room));
        self.on_their_way
            .extend(full.iter().map(|archive_batch| Series::from(&archive_batch.contents)));
        full
    }

    /// A shelf has arrived, or failed.
    pub fn ended(&mut self, contents: &BatchContents, has_arrived: bool) {
        let series = Series::from(contents);
        self.on_their_way.remove(&series);
        self.has_worked |= has_arrived;
        match has_arrived {
            true => self.failing.remove(&series),
            false => self.failing.insert(series),
        };
    }

    /// These records are not tried again in this term.
    pub fn give_up(&mut self, contents: BatchContents) {
        self.given_up.push(contents);
    }

    fn may_go(&self, Due { contents, .. }: &Due) -> bool {
        !self.given_up.contains(contents) && !self.on_their_way.contains(&contents.into())
    }
}
