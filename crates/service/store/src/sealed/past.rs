//! Which marks led to a state of the records.
//!
//! Numbers alone cannot say, since stores that were put back soon count past the numbers that they
//! lost. But each term has a nonce of its own. So a record keeps the last mark of each term, and a
//! mark is in the past if its term is there and did not end before it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Pairs;
use super::marks::LogSegment;
use super::seen::Place;
use crate::Write;

/// The record. It is in every mark, and no user of a term sees it.
pub(super) const TERMS: &str = "terms";
/// The record that every restore changes, in format 6 too.
pub(super) const HISTORY: &str = "history";
/// Earlier terms move to records with this prefix, so that a new term rewrites only a few.
const PAGES: &str = "terms/";
const TERMS_A_PAGE: usize = 256;
const HISTORIES_KEPT: usize = 256;
/// The origin of restored stores that have taken the place of all others of their deployment.
pub(super) const SUCCESSOR: u128 = u128::MAX;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct MarkHistory {
    /// Marks with a lower number were left behind by a restore.
    pub(super) excused: u64,
    /// The nonce of the latest restore onto other stores, such as a rehearsal's, or [`SUCCESSOR`].
    pub(super) origin: u128,
    pub(super) stay: Stay,
    /// An earlier version has forgotten the terms of marks with a lower number.
    horizon: u64,
    ends: Vec<LogSegment>,
    /// For each restore, the history that it went on from, and the number of that one's last mark.
    pub(super) histories: Vec<(u128, u64)>,
    #[serde(skip)]
    pub(super) later: Later,
    /// The last number of each term in the [`PAGES`], by the low bits of its nonce.
    #[serde(skip)]
    paged: BTreeMap<u32, u64>,
}

/// What follows the other fields of a [`MarkHistory`], where an earlier version overlooks it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Later {
    /// The key of [tokens](super::observers), or zeros. It outlasts a change of the receipt key.
    pub(super) token_key: [u8; 32],
    /// The origin that these very stores had, until a lossless restore made them the [`SUCCESSOR`].
    pub(super) former_origin: Option<u128>,
    /// Whether the bucket has been given its [sentinels](super::sentinel).
    pub(super) has_sentinel: bool,
    /// That of the latest term. A new metadata store would count from the start.
    pub(super) epoch: u64,
    /// Stands for the receipt key of the latest term, or else for the address that signed a receipt.
    pub(super) signer: Place,
    /// Whether these records came from a backup on a machine that had never served them, and no
    /// coordinator has led since, but for a rehearsal. They may be another service's.
    pub(super) is_unvouched: bool,
    /// Only format 9 gave it a meaning.
    _adopted: u64,
    /// Stands for the key of the latest term's certificate.
    pub(super) certificate: Place,
}

impl Later {
    /// Earlier versions wrote the former origin alone, or fewer fields.
    fn parse(bytes: &[u8]) -> Self {
        match bytes.try_into().map(u128::from_le_bytes) {
            Ok(origin) => Self { former_origin: Some(origin), ..Self::default() },
            Err(_) => postcard::from_bytes(&[bytes, &[0; 128]].concat()).unwrap_or_default(),
        }
    }
}

/// Where a value of [`TERMS`] has the key of tokens, if it has one.
pub(super) fn token_key_in(terms: &mut [u8]) -> Option<&mut [u8; 32]> {
    let at = terms.len() - postcard::take_from_bytes::<MarkHistory>(terms).ok()?.1.len();
    terms[at..].first_chunk_mut()
}

/// Whether the record with this key is part of the past.
pub(super) fn has_record(key: &str) -> bool {
    key == TERMS || key.starts_with(PAGES)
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

impl MarkHistory {
    /// Of records that go with these marks, which are in order.
    pub(super) fn of(records: &Pairs, marks: &[LogSegment]) -> Self {
        // Format 6 kept no terms. Its history still tells a rehearsal from production.
        let unknown =
            || Self { origin: history_of(records), horizon: marks[0].number, ..Self::default() };
        let read = records.get(TERMS).and_then(|bytes| {
            let (past, rest) = postcard::take_from_bytes(bytes).ok()?;
            Some(Self { later: Later::parse(rest), ..past })
        });
        let mut past = read.unwrap_or_else(unknown);
        for (_, page) in records.range(PAGES.to_owned()..).take_while(|(key, _)| has_record(key)) {
            let ends: Vec<(u32, u64)> = postcard::from_bytes(page).unwrap_or_default();
            for (nonce, number) in ends {
                let end = past.paged.entry(nonce).or_default();
                *end = number.max(*end);
            }
        }
        marks.iter().for_each(|&mark| past.add(mark));
        past
    }

    /// Takes the oldest terms out of [`TERMS`] if it has too many, and returns their new record.
    pub(super) fn turn_page(&mut self) -> Option<Write> {
        if self.ends.len() < 2 * TERMS_A_PAGE {
            return None;
        }
        let key = format!("{PAGES}{:020}", self.ends[0].number);
        let ends = self.ends.drain(..TERMS_A_PAGE).map(|end| (end.nonce as u32, end.number));
        let page = postcard::to_extend(&Vec::from_iter(ends), Vec::new());
        Some(Write::Put(key, page.expect("it is plain data")))
    }

    pub(super) fn into_bytes(mut self) -> Vec<u8> {
        self.histories.drain(..self.histories.len().saturating_sub(HISTORIES_KEPT));
        postcard::to_extend(&(&self, &self.later), Vec::new()).expect("it is plain data")
    }

    pub(super) fn add(&mut self, mark: LogSegment) {
        match self.ends.iter_mut().find(|end| end.nonce == mark.nonce) {
            Some(end) => *end = mark.max(*end),
            None => self.ends.push(mark),
        }
    }

    pub(super) fn has(&self, mark: LogSegment) -> bool {
        self.ends.iter().any(|end| end.nonce == mark.nonce && mark.number <= end.number)
            || self.paged.get(&(mark.nonce as u32)).is_some_and(|&end| mark.number <= end)
    }

    pub(super) fn is_too_old(&self, mark: LogSegment) -> bool {
        mark.number < self.horizon
    }

    /// Whether a restore has gone on from this history, at this mark or a later one.
    pub(super) fn went_on_from(&self, history: u128, mark: LogSegment) -> bool {
        self.histories.iter().any(|&(left, end)| left == history && mark.number <= end)
    }

    /// Whether somebody who saw this mark has no news. What a restore left behind is no news.
    pub(super) fn explains(&self, mark: LogSegment) -> bool {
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

    /// Whether they are to serve, though they may be another service's backup.
    pub(super) fn awaits_its_keys(&self) -> bool {
        self.later.is_unvouched && !self.may_be_rehearsal()
    }

    /// Those whose marks these stores must have, at any address.
    pub(super) fn origins(&self) -> [u128; 3] {
        [self.origin, self.later.former_origin.unwrap_or(self.origin), SUCCESSOR]
    }

    /// Whether a mark of another origin may be of the service that took the place of these stores.
    /// Otherwise it is a rehearsal's. The marks that follow a restore are numbered from its time.
    pub(super) fn was_away_at(&self, mark: LogSegment) -> bool {
        self.stay.away.contains(&mark.number)
    }
}

#[cfg(test)]
#[test]
fn what_earlier_versions_wrote_after_the_past_is_kept() {
    let fewer = postcard::to_extend(&([7u8; 32], Some(3u128), true, 9u64), Vec::new()).unwrap();
    let Later { token_key, former_origin, has_sentinel, epoch, certificate, .. } =
        Later::parse(&fewer);
    assert_eq!(
        (token_key, former_origin, has_sentinel, epoch, certificate),
        ([7; 32], Some(3), true, 9, [0; 16])
    );
    assert_eq!(Later::parse(&3u128.to_le_bytes()).former_origin, Some(3));
    assert_eq!(Later::parse(&[]).former_origin, None);
}
