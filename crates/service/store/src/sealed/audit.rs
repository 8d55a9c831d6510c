//! Reading a whole metadata store: what it holds, what can be mended, and what is lost.

use std::collections::{BTreeMap, BTreeSet};

use super::envelope::Deployment;
use super::head::HEAD;
use super::inventory::Inventory;
use super::{COPIES, Pairs, Worth, WorthOf, copy_of};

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
                // One was put back from a backup, and nothing says which.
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
        audit
    }

    pub(super) fn into_records(mut self) -> Pairs {
        self.values.extend(self.lost.into_iter().map(|key| (key, Vec::new())));
        self.values
    }
}
