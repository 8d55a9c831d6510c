//! Which marks led to a state of the records.
//!
//! Numbers alone cannot say, since stores that were put back soon count past the numbers that they
//! lost. But each term has a nonce of its own. So a record keeps the last mark of each term, and a
//! mark is in the past if its term is there and did not end before it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Pairs;
use super::marks::Mark;
use super::seen::Place;

/// The record. It is in every mark, and no user of a term sees it.
pub(super) const TERMS: &str = "terms";
/// The record that every restore changes, in format 6 too.
pub(super) const HISTORY: &str = "history";
const TERMS_KEPT: usize = 256;
/// The origin of restored stores that have taken the place of all others of their deployment.
pub(super) const SUCCESSOR: u128 = u128::MAX;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Past {
    /// Marks with a lower number were left behind by a restore.
    pub(super) excused: u64,
    /// The nonce of the latest restore onto other stores, such as a rehearsal's, or [`SUCCESSOR`].
    pub(super) origin: u128,
    pub(super) stay: Stay,
    /// Marks with a lower number are too old to compare.
    horizon: u64,
    ends: Vec<Mark>,
    /// For each restore, the history that it went on from, and the number of that one's last mark.
    pub(super) histories: Vec<(u128, u64)>,
    /// The origin that these very stores had, until a lossless restore made them the [`SUCCESSOR`].
    /// If there is one it follows the other fields, where an earlier version overlooks it.
    #[serde(skip)]
    pub(super) former_origin: Option<u128>,
}

/// Where the stores are, and when they were on their way there. Times are microseconds since 1970.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Stay {
    pub(super) place: Option<Place>,
    /// When the latest term began.
    pub(super) since: u64,
    /// From the last term at the place before, until the first at this one.
    pub(super) away: Range<u64>,
    /// When a coordinator founded the deployment on two empty stores, if one did.
    pub(super) founded: u64,
}

/// Stands for the record [`HISTORY`].
pub(super) fn history_of(records: &Pairs) -> u128 {
    let hash = records.get(HISTORY).map(|history| *blake3::hash(history).as_bytes());
    hash.and_then(|it| it.first_chunk().copied()).map_or(0, u128::from_le_bytes)
}

impl Past {
    /// Of records that go with these marks, which are in order.
    pub(super) fn of(records: &Pairs, marks: &[Mark]) -> Self {
        // Format 6 kept no terms. Its history still tells a rehearsal from production.
        let unknown =
            || Self { origin: history_of(records), horizon: marks[0].number, ..Self::default() };
        let read = records.get(TERMS).and_then(|bytes| {
            let (past, rest) = postcard::take_from_bytes(bytes).ok()?;
            Some(Self { former_origin: rest.try_into().ok().map(u128::from_le_bytes), ..past })
        });
        let mut past = read.unwrap_or_else(unknown);
        marks.iter().for_each(|&mark| past.add(mark));
        past
    }

    pub(super) fn into_bytes(mut self) -> Vec<u8> {
        let forgotten = self.ends.drain(..self.ends.len().saturating_sub(TERMS_KEPT));
        self.horizon = forgotten.map(|end| end.number + 1).fold(self.horizon, u64::max);
        self.histories.drain(..self.histories.len().saturating_sub(TERMS_KEPT));
        let mut bytes = postcard::to_extend(&self, Vec::new()).expect("it is plain data");
        bytes.extend(self.former_origin.into_iter().flat_map(u128::to_le_bytes));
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

    /// Whether a restore has gone on from this history, at this mark or a later one.
    pub(super) fn went_on_from(&self, history: u128, mark: Mark) -> bool {
        self.histories.iter().any(|&(left, end)| left == history && mark.number <= end)
    }

    /// Whether somebody who saw this mark has no news. What a restore left behind is no news.
    pub(super) fn explains(&self, mark: Mark) -> bool {
        self.has(mark) || self.is_too_old(mark) || mark.number < self.excused
    }

    /// Whether no term has been recorded in it, by any version.
    pub(super) fn is_new(&self) -> bool {
        self.stay.place.is_none() && self.horizon == 0 && self.excused == 0
    }

    /// Whether a restore made these stores, and was not told that they replace the former ones.
    pub(super) fn may_be_rehearsal(&self) -> bool {
        ![0, SUCCESSOR].contains(&self.origin)
    }

    /// Those whose marks these stores must have, at any address.
    pub(super) fn origins(&self) -> [u128; 3] {
        [self.origin, self.former_origin.unwrap_or(self.origin), SUCCESSOR]
    }

    /// Whether a mark of another origin may be of the service that took the place of these stores.
    /// Otherwise it is a rehearsal's. The marks that follow a restore are numbered from its time.
    pub(super) fn was_away_at(&self, mark: Mark) -> bool {
        self.stay.away.contains(&mark.number)
    }
}
