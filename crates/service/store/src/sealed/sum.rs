//! One sum over all records, which shows any that is missing, old or foreign.
//!
//! It is the XOR of a hash for each record. So a commit updates it from the records that it changes,
//! and which of several doubtful values belong in it is a system of linear equations over GF(2).

use std::ops::BitXor;

use super::{Pairs, Worth, WorthOf};

/// With no more unknowns than this, the equations hold by chance once in 2^64.
const UNKNOWNS: usize = 192;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sum(pub(super) [u8; 32]);

impl Sum {
    /// What a record adds, or nothing if it is absent. Of a replaceable one only the key counts, so
    /// that losing its value costs no more than that record.
    pub(super) fn of(key: &str, value: Option<&Vec<u8>>, worth: WorthOf) -> Self {
        let Some(value) = value else { return Self::default() };
        let value = if worth(key) == Worth::Irreplaceable { &value[..] } else { &[] };
        Self(blake3::keyed_hash(blake3::hash(key.as_bytes()).as_bytes(), value).into())
    }

    pub(super) fn of_all(records: &Pairs, worth: WorthOf) -> Self {
        let terms = records.iter().map(|(key, value)| Self::of(key, Some(value), worth));
        terms.fold(Self::default(), Self::bitxor)
    }

    /// The positions of those `terms` that add up to this, by Gaussian elimination.
    pub(super) fn solve(self, terms: &[Self]) -> Option<Vec<usize>> {
        // Each row is a sum, and a bit for each of the terms that went into it.
        let mut rows: Vec<(Self, Self)> = Vec::new();
        let reduce = |rows: &[(Self, Self)], start| {
            rows.iter().fold(start, |(sum, used), row| match sum ^ row.0 < sum {
                true => (sum ^ row.0, used ^ row.1),
                false => (sum, used),
            })
        };
        for (at, &term) in terms.iter().take(UNKNOWNS).enumerate() {
            let mut bit = Self::default();
            bit.0[at / 8] = 1 << (at % 8);
            rows.push(reduce(&rows, (term, bit)));
        }
        let (rest, used) = reduce(&rows, (self, Self::default()));
        let is_used = |at: &usize| used.0[at / 8] >> (at % 8) & 1 == 1;
        (rest == Self::default()).then(|| (0..rows.len()).filter(is_used).collect())
    }
}

impl BitXor for Sum {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] ^ other.0[at]))
    }
}
