//! Reading a whole metadata store: what it holds, what can be mended, and what is lost.

use std::collections::{BTreeMap, BTreeSet};

use super::digest::{DIGEST, Digest, Sums, Terms};
use super::envelope::Deployment;
use super::head::HEAD;
use super::inventory::Inventory;
use super::{COPIES, Pairs, Worth, WorthOf, copy_of};

/// Either copy is tried for so many records. Any further ones take the same copy as the last.
const CHOICES: usize = 12;

#[derive(Default)]
pub(super) struct Audit {
    pub(super) values: Pairs,
    /// Those of `values` that have a damaged or missing copy.
    pub(super) mendable: Vec<String>,
    /// Records that were written, and that no copy gives.
    pub(super) lost: BTreeSet<String>,
    /// Keys that we never wrote, such as one with a flipped bit in its name.
    pub(super) strays: Vec<String>,
    /// Whether the inventory shows that no irreplaceable record is missing, apart from `lost`.
    pub(super) is_complete: bool,
    /// Whether the digest shows that all of `values` are the latest.
    pub(super) is_current: bool,
    pub(super) terms: Terms,
    /// As it should be stored from now on.
    pub(super) digest: Digest,
}

impl Audit {
    pub(super) fn of(
        stored: &Pairs,
        deployment: Deployment,
        inventory: &Inventory,
        worth: WorthOf,
    ) -> Self {
        let mut copies = BTreeMap::<_, u8>::new();
        for key in stored.keys().map(|key| key.strip_prefix(COPIES).unwrap_or(key)) {
            *copies.entry(key.to_owned()).or_default() += 1;
        }
        copies.remove(HEAD);
        copies.remove(DIGEST);
        let (mut audit, mut doubtful) = (Self::default(), Vec::new());
        for (key, copies) in copies {
            let read = |key: &str| deployment.unseal(key, stored.get(key)?);
            let (first, second) = (read(&key), read(&copy_of(&key)));
            let value = match (worth(&key), first, second) {
                (_, None, None) if copies == 1 => {
                    doubtful.push(key);
                    continue;
                }
                (Worth::Replaceable, ..) => first,
                // One is old, and only the digest can say which.
                (Worth::Irreplaceable, Some(first), Some(second)) if first != second => None,
                (Worth::Irreplaceable, ..) => first.or(second),
            };
            let Some(value) = value else {
                audit.lost.insert(key);
                continue;
            };
            if first.is_none() || second.is_none() {
                audit.mendable.push(key.clone());
            }
            audit.values.insert(key, value.to_vec());
        }

        let is_listed = |key: &&String| worth(key) == Worth::Irreplaceable;
        let seen = audit.values.keys().chain(&audit.lost).filter(is_listed);
        let unseen = inventory.clone().toggled(seen);
        let all_doubtful = || {
            let keys: Vec<_> = doubtful.iter().filter(is_listed).cloned().collect();
            (Inventory::default().toggled(&keys) == unseen).then_some(keys)
        };
        // If the one key that differs is here, it is the inventory that is wrong.
        let is_absent = |key: &String| !audit.values.contains_key(key) && !audit.lost.contains(key);
        let missing = unseen.keys().or_else(all_doubtful).filter(|keys| keys.iter().all(is_absent));
        audit.is_complete = missing.is_some();
        audit.lost.extend(missing.into_iter().flatten());
        audit.strays.extend(doubtful.into_iter().filter(|key| !audit.lost.contains(key)));
        audit.choose_copies(stored, deployment, worth);
        audit.check_values(stored, deployment, worth);
        audit
    }

    /// Of records whose two copies are sound and differ, takes the copies that make up the digest.
    fn choose_copies(&mut self, stored: &Pairs, deployment: Deployment, worth: WorthOf) {
        let Some(written) = Digest::find(stored, deployment) else { return };
        let read = |key: &str| deployment.unseal(key, stored.get(key)?);
        let copies = |key: &String| {
            let both = [read(key)?, read(&copy_of(key))?];
            Some((key.clone(), both.map(|value| (Sums::of(key, value), value))))
        };
        let split: Vec<_> = self.lost.iter().filter_map(copies).collect();
        let listed = self.values.iter().filter(|(key, _)| worth(key) == Worth::Irreplaceable);
        let chosen = |choice: usize| {
            let each = split.iter().enumerate();
            each.map(move |(at, (key, both))| (key, both[choice >> at.min(CHOICES - 1) & 1]))
        };
        let rest = listed.fold(written.sums, |rest, (key, value)| rest - Sums::of(key, value));
        let fits = |&choice: &usize| {
            chosen(choice).fold(Sums::default(), |sums, (_, (term, _))| sums + term) == rest
        };
        let choice = (0..1 << split.len().min(CHOICES)).find(fits);
        for (key, (_, value)) in choice.into_iter().flat_map(chosen) {
            self.lost.remove(key);
            self.values.insert(key.clone(), value.to_vec());
            self.mendable.push(key.clone());
        }
    }

    /// A record that is not the latest counts as lost, unless one of its copies is.
    fn check_values(&mut self, stored: &Pairs, deployment: Deployment, worth: WorthOf) {
        let sound = self.values.iter().map(|(key, value)| (key, Some(Sums::of(key, value))));
        let all = sound.chain(self.lost.iter().map(|key| (key, None)));
        let listed = all.filter(|(key, _)| worth(key) == Worth::Irreplaceable);
        self.terms = listed.map(|(key, term)| (key.clone(), term)).collect();
        let found = Digest::of(&self.terms);
        let written = Digest::find(stored, deployment).unwrap_or_else(|| found.clone());
        let (rest, mut unknown) = (written.sums - found.sums, found.unknown.clone());
        let is_culprit = |key: &&String| rest.is_of(key) && unknown.iter().all(|lost| lost == *key);
        self.is_current = true;
        let is_explained = match Vec::from_iter(&written.overwritten)[..] {
            [key] => rest.is_of(key),
            _ => rest == Sums::default(),
        };
        if is_explained && unknown.is_empty() {
            self.digest = found;
            return;
        }
        if let Some(key) = self.terms.keys().find(is_culprit).cloned() {
            let term = rest + self.terms[&key].unwrap_or_default();
            let copies = [key.clone(), copy_of(&key)];
            let mut copies = copies.iter().filter_map(|it| deployment.unseal(it, stored.get(it)?));
            self.disbelieve(&key);
            if let Some(latest) = copies.find(|value| Sums::of(&key, value) == term) {
                self.lost.remove(&key);
                self.values.insert(key.clone(), latest.to_vec());
                self.mendable.push(key.clone());
            }
            self.terms.insert(key, Some(term));
            unknown.clear();
        } else {
            unknown.extend(
                written.unknown.iter().filter(|&key| self.terms.contains_key(key)).cloned(),
            );
            unknown.iter().for_each(|key| self.disbelieve(key));
            // With two records lost the sums say nothing of the rest. With fewer, some value is old.
            self.is_current = found.unknown.len() > 1 || !written.overwritten.is_empty();
        }
        self.digest = match self.is_current && !unknown.is_empty() {
            true => Digest { unknown, ..written },
            false => Digest::of(&self.terms),
        };
    }

    fn disbelieve(&mut self, key: &str) {
        self.values.remove(key);
        self.mendable.retain(|other| other != key);
        self.lost.insert(key.into());
        self.terms.insert(key.into(), None);
    }

    pub(super) fn into_records(mut self) -> Pairs {
        self.values.extend(self.lost.into_iter().map(|key| (key, Vec::new())));
        self.values
    }
}
