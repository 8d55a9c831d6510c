//! Two sums over the irreplaceable records, which show a value that is sound but not the latest.
//!
//! They are Σ h(k, v) and Σ h(k, v)·g(k) over keys k and values v, modulo 2^128. If one record is
//! not what was written, the second sum is off by g(k) times what the first is, which names it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, Sub};

use super::envelope::Deployment;
use super::{Pairs, Write};

/// The record that holds the sums. It has no copy, and is sealed for another deployment than the
/// rest. So a version that would not keep it up to date deletes it, as a key that it never wrote.
pub(super) const DIGEST: &str = "digest";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sums(u128, u128);

impl Sums {
    pub(super) fn of(key: &str, value: &[u8]) -> Self {
        let h = number(blake3::keyed_hash(blake3::hash(key.as_bytes()).as_bytes(), value));
        Self(h, h.wrapping_mul(weight(key)))
    }

    /// Whether values of this key alone make it up.
    pub(super) fn is_of(self, key: &str) -> bool {
        self.1 == self.0.wrapping_mul(weight(key))
    }
}

fn weight(key: &str) -> u128 {
    number(blake3::hash(key.as_bytes()))
}

fn number(hash: blake3::Hash) -> u128 {
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

impl Add for Sums {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0), self.1.wrapping_add(other.1))
    }
}

impl Sub for Sums {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0), self.1.wrapping_sub(other.1))
    }
}

/// What is stored under [`DIGEST`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Digest {
    pub(super) sums: Sums,
    /// Records that are lost together, so that the sums cannot vouch for one that comes back alone.
    pub(super) unknown: BTreeSet<String>,
    /// Those of them that have since been written or deleted. Their lost values are still summed.
    pub(super) overwritten: BTreeSet<String>,
}

/// What each irreplaceable record adds to the sums. `None` for those of [`Digest::unknown`].
pub(super) type Terms = BTreeMap<String, Option<Sums>>;

impl Digest {
    /// Of these terms alone. No value that comes back for an unknown one will be believed.
    pub(super) fn of(terms: &Terms) -> Self {
        let unknown = terms.iter().filter(|(_, term)| term.is_none()).map(|(key, _)| key.clone());
        let sums = terms.values().flatten().fold(Sums::default(), |sums, &term| sums + term);
        Self { sums, unknown: unknown.collect(), overwritten: BTreeSet::new() }
    }

    pub(super) fn find(stored: &Pairs, deployment: Deployment) -> Option<Self> {
        let value = other_than(deployment).unseal(DIGEST, stored.get(DIGEST)?)?;
        let (&first, rest) = value.split_first_chunk()?;
        let (&second, keys) = rest.split_first_chunk()?;
        let sums = Sums(u128::from_le_bytes(first), u128::from_le_bytes(second));
        let mut sets = str::from_utf8(keys).ok()?.split('\0');
        let mut set = || sets.next().unwrap_or_default().lines().map(String::from).collect();
        Some(Self { sums, unknown: set(), overwritten: set() })
    }

    /// The write for the store itself, which is sealed already.
    pub(super) fn put(&self, deployment: Deployment) -> Write {
        let mut value = [self.sums.0.to_le_bytes(), self.sums.1.to_le_bytes()].concat();
        for keys in [&self.unknown, &self.overwritten] {
            value.extend(keys.iter().flat_map(|key| key.bytes().chain([b'\n'])).chain([0]));
        }
        Write::Put(DIGEST.into(), other_than(deployment).seal(DIGEST, &value))
    }
}

fn other_than(deployment: Deployment) -> Deployment {
    Deployment(deployment.0.map(|byte| !byte))
}
