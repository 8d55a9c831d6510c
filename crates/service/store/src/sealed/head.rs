//! The record that says whose metadata store this is, and what it should hold.

use super::envelope::{Deployment, Envelope};
use super::inventory::Inventory;
use super::marks::Mark;
use super::{Pairs, copy_of};
use crate::{Error, FORMAT, Write};

pub(super) const HEAD: &str = "deployment";

#[derive(Clone, Default)]
pub(super) struct Head {
    /// A mark that was written, and then seen to have no rival.
    pub(super) last: Mark,
    /// The only later mark that this metadata store can have written.
    pub(super) next: Mark,
    /// The keys of the irreplaceable records.
    pub(super) inventory: Inventory,
}

impl Head {
    pub(super) fn put(&self) -> Write {
        Write::Put(
            HEAD.into(),
            [self.last.to_bytes(), self.next.to_bytes(), self.inventory.0.clone()].concat(),
        )
    }

    /// `None` if neither copy can be read. A store with any record of another format is refused.
    pub(super) fn find(stored: &Pairs) -> Result<Option<(Deployment, Self)>, Error> {
        let mut versions = stored.iter().filter_map(|(key, bytes)| Envelope::open(key, bytes));
        let is_first = !stored.is_empty() && stored.values().all(|value| value.first() == Some(&1));
        let other = versions.find(|found| found.version != FORMAT).map(|found| found.version);
        if let Some(version) = other.or(is_first.then_some(1)) {
            return Err(Error::Refused(format!(
                "the metadata store is in format {version}, and this version reads only format \
                 {FORMAT}; run the version that wrote it, or start on an empty metadata store and \
                 an empty bucket"
            )));
        }
        let read = |key: &String| {
            let Envelope { deployment, value, .. } = Envelope::open(key, stored.get(key)?)?;
            let (last, value) = split_mark(value)?;
            let (next, inventory) = split_mark(value)?;
            Some((deployment, Self { last, next, inventory: Inventory(inventory.to_vec()) }))
        };
        Ok([copy_of(HEAD), HEAD.into()].iter().filter_map(read).max_by_key(|(_, head)| head.next))
    }
}

/// The inverse of [`Mark::to_bytes`], and what follows.
pub(super) fn split_mark(bytes: &[u8]) -> Option<(Mark, &[u8])> {
    let (&number, rest) = bytes.split_first_chunk()?;
    let (&nonce, rest) = rest.split_first_chunk()?;
    Some((Mark { number: u64::from_le_bytes(number), nonce: u128::from_le_bytes(nonce) }, rest))
}
