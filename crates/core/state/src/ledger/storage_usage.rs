//! What each tenant has really put in the blob store, until the collector has deleted it.
//!
//! The quota lets go of an upload when it ends, and lets the first unpublished batch in beyond it.
//! So by itself it would not bound a tenant that ends uploads faster than they are collected. This
//! count is not recorded: a new leader's collector soon clears what earlier terms left.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, owner_of};

use super::Ledger;
use crate::{records::JobRecord, time::Time};

/// One for what is in use, and one for what waits to be collected.
const QUOTAS: u64 = 2;
/// Small blobs are no quicker to delete than large ones.
const BLOBS_PER_TENANT: u64 = 1 << 21;
const FOLDERS_PER_TENANT: usize = 1 << 15;

/// Of one tenant.
#[derive(Default)]
pub struct StorageUsage {
    folders: BTreeMap<Id, Folder>,
    /// Of all its folders.
    bytes: u64,
    blobs: u64,
}

#[derive(Clone, Copy, Default)]
struct Folder {
    bytes: u64,
    blobs: u64,
    /// Those of its bytes that have had a URL.
    granted: u64,
    /// It counts until then even if it is empty, since a URL may yet fill it.
    granted_until: Time,
    /// Whether workers have proved its witness, alone or in a span.
    is_proved: bool,
}

impl StorageUsage {
    /// Whether its folders but `own` are too many, or too large.
    fn is_beyond(&self, most: u64, own: Folder) -> bool {
        self.bytes - own.bytes > most
            || self.blobs - own.blobs > BLOBS_PER_TENANT
            || (own.blobs == 0 && self.folders.len() >= FOLDERS_PER_TENANT)
    }
}

impl Ledger {
    /// Whether no collection would make room for another blob.
    pub(super) fn is_littered_for_good(&self, tenant: &str) -> bool {
        let in_use = self.uploads_in_use();
        self.is_littered_by(tenant, |id, _| in_use.contains(id))
    }

    fn is_littered_by(&self, tenant: &str, counts: impl Fn(&Id, &Folder) -> bool) -> bool {
        let mut part = StorageUsage::default();
        let all = self.storage_usage.get(owner_of(tenant)).into_iter().flat_map(|it| &it.folders);
        for (&id, &folder) in all.filter(|(id, folder)| counts(id, folder)) {
            (part.bytes, part.blobs) = (part.bytes + folder.bytes, part.blobs + folder.blobs);
            part.folders.insert(id, folder);
        }
        part.is_beyond(QUOTAS * self.quota(), Folder::default())
    }

    /// Witnesses that were proved never keep the first unpublished batch out, since the fleet sets their
    /// pace. Nor do those in use, if its upload answers for no slice. Few such uploads are open at once.
    fn may_pass_litter(&self, tenant: &str, upload: Id) -> bool {
        let record = self.uploads.get(&upload).map(|it| &it.record);
        record.filter(|it| it.batch == self.next_batch(tenant)).is_some_and(|record| {
            let spared = if record.is_unseen { self.uploads_in_use() } else { [upload].into() };
            !self.is_littered_by(tenant, |id, folder| !folder.is_proved && !spared.contains(id))
        })
    }

    /// Counts a pack that is about to be stored, or to get a URL that lasts for so long.
    pub fn count_pack(
        &mut self,
        tenant: &str,
        upload: Id,
        bytes: u64,
        url_life: Time,
    ) -> Result<(), ApiError> {
        let largest = self.witness_bytes(tenant, self.upload(tenant, upload)?.statement);
        self.count_blob(tenant, upload, bytes, largest, url_life)
    }

    /// Counts bytes of a pack that is still being filled. Workers get them, so an audit may store them.
    pub fn count_part(&mut self, tenant: &str, upload: Id, bytes: u64) -> Result<(), ApiError> {
        let largest = self.witness_bytes(tenant, self.upload(tenant, upload)?.statement);
        // The folder has at least this pack.
        let storage_usage = self.storage_usage.get(owner_of(tenant));
        let blobs = u64::from(storage_usage.is_none_or(|it| !it.folders.contains_key(&upload)));
        self.count(tenant, upload, (blobs, bytes), largest, 0)
    }

    /// As [`Self::count_pack`], for any blob of a folder that may have `largest` bytes in all.
    pub(super) fn count_blob(
        &mut self,
        tenant: &str,
        upload: Id,
        bytes: u64,
        largest: u64,
        url_life: Time,
    ) -> Result<(), ApiError> {
        self.count(tenant, upload, (1, bytes), largest, url_life)
    }

    fn count(
        &mut self,
        tenant: &str,
        upload: Id,
        (blobs, bytes): (u64, u64),
        largest: u64,
        url_life: Time,
    ) -> Result<(), ApiError> {
        let (most, now) = (QUOTAS * self.quota(), self.now);
        let storage_usage = self.storage_usage.entry(owner_of(tenant).into()).or_default();
        let own = storage_usage.folders.get(&upload).copied().unwrap_or_default();
        let granted = own.granted + if url_life > 0 { bytes } else { 0 };
        if granted > largest
            || storage_usage.is_beyond(most, own) && !self.may_pass_litter(tenant, upload)
        {
            let message =
                "too many of the tenant's earlier uploads have yet to end or to be deleted";
            return Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(1000));
        }
        let storage_usage = self.storage_usage.entry(owner_of(tenant).into()).or_default();
        // We store each slice once, however often a write that fails is repeated.
        let bytes = bytes.min((largest + granted).saturating_sub(own.bytes));
        (storage_usage.bytes, storage_usage.blobs) =
            (storage_usage.bytes + bytes, storage_usage.blobs + blobs);
        let granted_until = own.granted_until.max(now + url_life);
        let (bytes, blobs) = (own.bytes + bytes, own.blobs + blobs);
        storage_usage
            .folders
            .insert(upload, Folder { bytes, blobs, granted, granted_until, ..own });
        Ok(())
    }

    /// All its slices are stored, so its URLs were not only hoarded.
    pub(super) fn count_as_complete(&mut self, tenant: &str, upload: Id) {
        let folder = self.storage_usage.get_mut(tenant).and_then(|it| it.folders.get_mut(&upload));
        folder.into_iter().for_each(|folder| folder.granted_until = 0);
    }

    pub(super) fn count_as_proved(&mut self, tenant: &str, job: &JobRecord) {
        let storage_usage = self.storage_usage.get_mut(owner_of(tenant));
        if let Some(folder) =
            storage_usage.and_then(|it| it.folders.get_mut(&job.witness.as_ref()?.upload))
        {
            folder.is_proved = true;
        }
    }

    /// Forgets the uploads that are neither in use nor `listed` in the store. Says whose the listed ones are.
    pub fn collected(&mut self, listed: &BTreeSet<Id>) -> BTreeMap<Id, String> {
        let (in_use, now, mut owners) = (self.uploads_in_use(), self.now, BTreeMap::new());
        for (tenant, StorageUsage { folders, bytes, blobs }) in &mut self.storage_usage {
            let is_gone = |id: &Id, folder: &mut Folder| {
                !listed.contains(id) && !in_use.contains(id) && folder.granted_until <= now
            };
            for (_, gone) in folders.extract_if(.., is_gone) {
                (*bytes, *blobs) = (*bytes - gone.bytes, *blobs - gone.blobs);
            }
            owners.extend(
                folders.keys().filter(|id| listed.contains(id)).map(|&id| (id, tenant.clone())),
            );
        }
        owners
    }
}
