//! Which marks led to a state of the records.
//!
//! Numbers alone cannot say, since stores that were put back soon count past the numbers that they
//! lost. But each term has a nonce of its own. So a record keeps the last mark of each term, and a
//! mark is in the past if its term is there and did not end before it.

use super::Pairs;
use super::marks::Mark;

/// The record. It is in every mark, and no user of a term sees it.
pub(super) const TERMS: &str = "terms";
/// The record that every restore changes, in format 6 too.
pub(super) const HISTORY: &str = "history";
const TERMS_KEPT: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Past {
    /// The fence of the latest restore, if there was one.
    pub(super) restore: Mark,
    /// The nonce of the latest restore into a bucket with no marks, such as a rehearsal's.
    pub(super) origin: u128,
    /// Marks with a lower number are too old to compare.
    horizon: u64,
    ends: Vec<Mark>,
}

impl Past {
    /// Of records that go with these marks, which are in order.
    pub(super) fn of(records: &Pairs, marks: &[Mark]) -> Self {
        let read = |bytes: &Vec<u8>| {
            let (restore, rest) = Mark::split(bytes)?;
            let (Mark { number: horizon, nonce: origin }, ends) = Mark::split(rest)?;
            let ends = ends.chunks(Mark::BYTES).filter_map(|end| Some(Mark::split(end)?.0));
            Some(Self { restore, origin, horizon, ends: ends.collect() })
        };
        // Format 6 kept no terms. Its history still tells a rehearsal from production.
        let unknown = || {
            let hash = records.get(HISTORY).map(|history| *blake3::hash(history).as_bytes());
            let origin =
                hash.and_then(|it| it.first_chunk().copied()).map_or(0, u128::from_le_bytes);
            let restore = Mark { number: 0, nonce: origin };
            Self { restore, origin, horizon: marks[0].number, ends: Vec::new() }
        };
        let mut past = records.get(TERMS).and_then(read).unwrap_or_else(unknown);
        marks.iter().for_each(|&mark| past.add(mark));
        past
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let (forgotten, kept) = self.ends.split_at(self.ends.len().saturating_sub(TERMS_KEPT));
        let horizon = forgotten.iter().map(|end| end.number + 1).fold(self.horizon, u64::max);
        let mut bytes = [self.restore, Mark { number: horizon, nonce: self.origin }]
            .map(Mark::to_bytes)
            .concat();
        bytes.extend(kept.iter().flat_map(|end| end.to_bytes()));
        bytes
    }

    pub(super) fn add(&mut self, mark: Mark) {
        match self.ends.iter_mut().find(|end| end.nonce == mark.nonce) {
            Some(end) => *end = mark.max(*end),
            None => self.ends.push(mark),
        }
    }

    pub(super) fn has(&self, mark: Mark) -> bool {
        self.ends.iter().any(|end| end.nonce == mark.nonce && mark.number <= end.number)
    }

    pub(super) fn is_too_old(&self, mark: Mark) -> bool {
        mark.number < self.horizon
    }

    /// Whether somebody who saw this mark has no news. What a restore left behind is no news.
    pub(super) fn explains(&self, mark: Mark) -> bool {
        self.has(mark) || self.is_too_old(mark) || mark.number < self.restore.number
    }
}
