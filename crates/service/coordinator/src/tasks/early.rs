//! Making durable all that the audit of an upload's early steps will read.

use std::collections::BTreeSet;

use shardproof_digest::Digest;
use shardproof_protocol::Id;

use crate::{
    Resources,
    keys::{self, SliceRef},
    records::{Manifest, Stored},
    storing::StoredValue,
    task_error::TaskError,
};

/// Workers get light slices from memory, so their packs may never have reached the store. Those
/// slices go into one new pack.
pub(super) async fn keep(
    resources: &Resources,
    upload: Id,
    mut manifest: Manifest,
) -> Result<Stored, TaskError> {
    let (blobs, folder) = (&resources.blobs, keys::upload(upload));
    let stored = BTreeSet::from_iter(blobs.list(&folder).await?);
    let unstored =
        manifest.slices.iter_mut().filter(|it| !stored.contains(&keys::pack(upload, it.pack)));
    let held = unstored.filter_map(|it| Some((blobs.held(&keys::slice(upload, it))?, it)));
    let (bytes, slices): (Vec<_>, Vec<&mut SliceRef>) = held.unzip();
    if !slices.is_empty() {
        let _memory = resources.memory.take(slices.iter().map(|it| it.bytes).sum()).await;
        let join = move || {
            let all = bytes.concat();
            (Digest::of(&all), all)
        };
        let ((pack, all), mut end) = (resources.compute(join).await?, 0);
        blobs.put(&keys::pack(upload, pack), all.into()).await?;
        for slice in slices {
            (slice.pack, slice.offset, end) = (pack, end, end + slice.bytes);
        }
    }
    Ok(Stored::save(blobs, &folder, &manifest).await?)
}
