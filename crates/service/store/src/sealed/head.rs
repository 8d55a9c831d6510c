//! The record that says whose metadata store this is, and what it should hold.

use super::envelope::{Deployment, Envelope, VERSION};
use super::inventory::Inventory;
use super::{Pairs, copy_of};
use crate::{Error, Write};

pub(super) const HEAD: &str = "deployment";

#[derive(Clone, Default)]
pub(super) struct Head {
    /// The latest mark that may be in the bucket. Zero until the bucket is known to be ours.
    pub(super) mark: u64,
    /// The keys of the irreplaceable records.
    pub(super) inventory: Inventory,
}

impl Head {
    pub(super) fn put(&self) -> Write {
        Write::Put(HEAD.into(), [&self.mark.to_le_bytes(), &self.inventory.0[..]].concat())
    }

    /// `None` if neither copy can be read.
    pub(super) fn find(stored: &Pairs) -> Result<Option<(Deployment, Self)>, Error> {
        let open = |key: &String| Envelope::open(key, stored.get(key)?);
        let Some(envelope) = [HEAD.into(), copy_of(HEAD)].iter().find_map(open) else {
            let is_first_version =
                !stored.is_empty() && stored.values().all(|value| value.first() == Some(&1));
            return if is_first_version { Err(another_version(1)) } else { Ok(None) };
        };
        if envelope.version != VERSION {
            return Err(another_version(envelope.version));
        }
        Ok(envelope.value.split_first_chunk().map(|(mark, inventory)| {
            let (mark, inventory) = (u64::from_le_bytes(*mark), Inventory(inventory.to_vec()));
            (envelope.deployment, Self { mark, inventory })
        }))
    }
}

fn another_version(version: u8) -> Error {
    Error::Refused(format!(
        "the metadata store is in format {version}, and this version reads only format {VERSION}; \
         run the version that wrote it, or start on an empty metadata store and an empty bucket"
    ))
}
