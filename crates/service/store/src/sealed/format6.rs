//! Taking over from format 6, whose marks were empty.
//!
//! Its records, archive and blobs are read as they are. Only its head differs, so the commit that
//! writes ours is the whole upgrade, and from then on the earlier version refuses the stores.

use std::num::Wrapping;

use super::envelope::Deployment;
use super::{Pairs, REBUILT, Worth, WorthOf};
use crate::{Blobs, Error};

pub(super) const FORMAT: u8 = 6;
/// The record that began with Σ h(key, value) modulo 2^128, over the irreplaceable records.
pub(super) const DIGEST: &str = "digest";

/// Our record of what the values that format 6 had lost must add to that sum, and then, in eight
/// bytes, of how many they are. An earlier version left out their number.
pub(super) const LOST: &str = "lost-values";

/// Its value for a store that had no digest.
const ANY: &[u8] = b"any";

/// Had a blob for each restore that was not confirmed. Until then the bucket's former owner could
/// still take all back, which a leader of ours would spoil.
const PROVISIONAL: &str = "provisional";

pub(super) async fn is_provisional(blobs: &Blobs) -> Result<bool, Error> {
    Ok(!blobs.list(PROVISIONAL).await?.is_empty())
}

/// Confirms a restore of format 6. Returns whether there was one.
pub async fn confirm_restore(blobs: &Blobs) -> Result<bool, Error> {
    let was_provisional = is_provisional(blobs).await?;
    blobs.delete_prefix(PROVISIONAL).await.and(Ok(was_provisional))
}

/// What format 6 kept to show a record that is missing or old.
#[derive(Clone)]
pub(super) struct Checks {
    /// The XOR of `checksum(key) ‖ key`, without its trailing zeros.
    inventory: Vec<u8>,
    /// The first builds had none.
    digest: Option<Digest>,
}

#[derive(Clone)]
struct Digest {
    sums: Sums,
    /// Records that were lost together, so that the sums vouch for none that has come back alone.
    unknown: Vec<String>,
    /// Whether one of those has been written since. Its lost value is then still in the sums.
    is_overwritten: bool,
}

/// Σ h(key, value) and Σ h(key, value)·g(key). If one record is off, their ratio names it.
type Sums = [Wrapping<u128>; 2];

fn number(hash: blake3::Hash) -> Wrapping<u128> {
    Wrapping(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
}

fn g(key: &str) -> Wrapping<u128> {
    number(blake3::hash(key.as_bytes()))
}

fn h(key: &str, value: &[u8]) -> Wrapping<u128> {
    number(blake3::keyed_hash(blake3::hash(key.as_bytes()).as_bytes(), value))
}

/// The irreplaceable records that format 6 had lost, and that have been neither put back nor given up.
pub(super) fn lost(records: &Pairs, worth: WorthOf) -> Vec<String> {
    let is_lost = |key: &&String| records[*key].is_empty() && worth(key) == Worth::Irreplaceable;
    records.keys().filter(is_lost).filter(|key| *key != REBUILT).cloned().collect()
}

/// Gives those their values, if `found` has them all, and they are the latest.
pub(super) fn put_back(
    records: &mut Pairs,
    worth: WorthOf,
    found: impl Fn(&str) -> Option<Vec<u8>>,
) {
    let Some(sum) = records.get(LOST) else { return };
    let values = lost(records, worth).into_iter().map(|key| found(&key).map(|it| (key, it)));
    let values = values.collect::<Option<Pairs>>().unwrap_or_default();
    let ours: Wrapping<u128> = values.iter().map(|(key, value)| h(key, value)).sum();
    if !values.is_empty() && (sum == ANY || sum.starts_with(&ours.0.to_le_bytes())) {
        records.extend(values);
        records.remove(LOST);
    }
}

/// Whether our sum is over just the records that are still lost. It is not once one of them has been
/// written again, and it then says nothing of the others.
pub(super) fn is_summed(records: &Pairs, worth: WorthOf) -> bool {
    let count = lost(records, worth).len() as u64;
    records.get(LOST).is_some_and(|sum| sum.get(16..) == Some(&count.to_le_bytes()))
}

impl Digest {
    fn read(value: &[u8]) -> Option<Self> {
        let (&first, rest) = value.split_first_chunk()?;
        let (&second, keys) = rest.split_first_chunk()?;
        let mut sets = str::from_utf8(keys).ok()?.split('\0');
        Some(Self {
            sums: [first, second].map(u128::from_le_bytes).map(Wrapping),
            unknown: sets.next()?.lines().map(String::from).collect(),
            is_overwritten: sets.next().is_some_and(|keys| !keys.is_empty()),
        })
    }

    /// What these records leave of the sums.
    fn less(&self, records: &Pairs, worth: WorthOf) -> Sums {
        let summed = records.iter().filter(|it| worth(it.0) == Worth::Irreplaceable);
        summed.filter(|it| !it.1.is_empty()).fold(self.sums, |[first, second], (key, value)| {
            [first - h(key, value), second - h(key, value) * g(key)]
        })
    }
}

impl Checks {
    pub(super) fn find(inventory: &[u8], stored: &Pairs, deployment: Deployment) -> Self {
        let sealer = Deployment(deployment.0.map(|byte| !byte));
        let digest = stored.get(DIGEST).and_then(|it| Digest::read(sealer.unseal(DIGEST, it)?));
        Self { inventory: inventory.to_vec(), digest }
    }

    pub(super) fn holds(&self, records: &Pairs, worth: WorthOf) -> bool {
        self.less(records, worth).is_empty()
            && self.digest.as_ref().is_none_or(|it| it.less(records, worth)[0].0 == 0)
    }

    /// The records on which format 6 would lead, where each that is lost or old has an empty value.
    /// `None` if it cannot be told which those are.
    pub(super) fn with_losses(
        &self,
        mut records: Pairs,
        unreadable: &[String],
        worth: WorthOf,
    ) -> Option<Pairs> {
        records.extend(unreadable.iter().map(|key| (key.clone(), Vec::new())));
        records.extend(self.missing(&records, worth).map(|key| (key, Vec::new())));
        self.less(&records, worth).is_empty().then_some(())?;
        let mut sum = ANY.to_vec();
        if let Some(digest) = &self.digest {
            let ([first, second], lost) = (digest.less(&records, worth), lost(&records, worth));
            let is_off =
                |key: &&String| second == first * g(key) && lost.iter().all(|it| it == *key);
            let disbelieved = match records.keys().find(is_off) {
                Some(key) => vec![key.clone()],
                // With two records lost, the sums say nothing of the rest.
                None if lost.len() > 1 || digest.is_overwritten => digest.unknown.clone(),
                None => return None,
            };
            for key in disbelieved {
                records.entry(key).and_modify(Vec::clear);
            }
            let count = self::lost(&records, worth).len() as u64 + u64::from(digest.is_overwritten);
            sum = digest.less(&records, worth)[0].0.to_le_bytes().into();
            sum.extend(count.to_le_bytes());
        }
        records.insert(LOST.into(), sum);
        Some(records)
    }

    /// The key that these records lack, if it is just one.
    pub(super) fn missing(&self, records: &Pairs, worth: WorthOf) -> Option<String> {
        let inventory = self.less(records, worth);
        let (checksum, key) = inventory.split_at_checked(16)?;
        let is_sound = blake3::hash(key).as_bytes().starts_with(checksum);
        String::from_utf8(key.into()).ok().filter(|key| is_sound && !records.contains_key(key))
    }

    /// The inventory without these records.
    fn less(&self, records: &Pairs, worth: WorthOf) -> Vec<u8> {
        let mut inventory = self.inventory.clone();
        for key in records.keys().filter(|key| worth(key) == Worth::Irreplaceable) {
            let term = [&blake3::hash(key.as_bytes()).as_bytes()[..16], key.as_bytes()].concat();
            inventory.resize(inventory.len().max(term.len()), 0);
            inventory.iter_mut().zip(term).for_each(|(sum, byte)| *sum ^= byte);
        }
        while inventory.pop_if(|byte| *byte == 0).is_some() {}
        inventory
    }
}
