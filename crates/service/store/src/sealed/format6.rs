//! Taking over from format 6, whose marks were empty.
//!
//! Its records, archive and blobs are read as they are. Only its head differs, so the commit that
//! writes ours is the whole upgrade, and from then on the earlier version refuses the stores.

use super::envelope::Deployment;
use super::{Pairs, Worth, WorthOf};
use crate::{Blobs, Error};

pub(super) const FORMAT: u8 = 6;
/// The record that began with Σ h(key, value) modulo 2^128, over the irreplaceable records.
pub(super) const DIGEST: &str = "digest";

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
    digest: Option<u128>,
}

impl Checks {
    pub(super) fn find(inventory: &[u8], stored: &Pairs, deployment: Deployment) -> Self {
        let sealer = Deployment(deployment.0.map(|byte| !byte));
        let digest = stored.get(DIGEST).and_then(|it| sealer.unseal(DIGEST, it)?.first_chunk());
        Self { inventory: inventory.to_vec(), digest: digest.copied().map(u128::from_le_bytes) }
    }

    pub(super) fn holds(&self, records: &Pairs, worth: WorthOf) -> bool {
        let (inventory, digest) = self.less(records, worth);
        inventory.is_empty() && self.digest.is_none_or(|sum| sum == digest)
    }

    /// The key that these records lack, if it is just one.
    pub(super) fn missing(&self, records: &Pairs, worth: WorthOf) -> Option<String> {
        let (inventory, _) = self.less(records, worth);
        let (checksum, key) = inventory.split_at_checked(16)?;
        let is_sound = blake3::hash(key).as_bytes().starts_with(checksum);
        String::from_utf8(key.into()).ok().filter(|key| is_sound && !records.contains_key(key))
    }

    /// The inventory without these records, and their digest.
    fn less(&self, records: &Pairs, worth: WorthOf) -> (Vec<u8>, u128) {
        let (mut inventory, mut digest) = (self.inventory.clone(), 0u128);
        for (key, value) in records.iter().filter(|(key, _)| worth(key) == Worth::Irreplaceable) {
            let checksum = blake3::hash(key.as_bytes());
            let term = [&checksum.as_bytes()[..16], key.as_bytes()].concat();
            inventory.resize(inventory.len().max(term.len()), 0);
            inventory.iter_mut().zip(term).for_each(|(sum, byte)| *sum ^= byte);
            let hash = blake3::keyed_hash(checksum.as_bytes(), value);
            let hash = *hash.as_bytes().first_chunk().expect("a hash is longer");
            digest = digest.wrapping_add(u128::from_le_bytes(hash));
        }
        while inventory.pop_if(|byte| *byte == 0).is_some() {}
        (inventory, digest)
    }
}
