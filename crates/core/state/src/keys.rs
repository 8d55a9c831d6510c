//! Where things are in the blob store.
//!
//! The metadata store cannot fence a delete here. So whatever is collected lies in a folder named
//! by an [`Id`], which is recorded before anything is put there and never used again.
//!
//! Garage keeps a deleted blob's row for a day, and a listing walks on past its prefix until it has
//! a page of live ones. So what is collected sorts first, where no other listing meets it.

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::{Id, Source};
use shardproof_prover::{Input, InputKind};
use shardproof_writes::part_key;

/// Holds one folder for each upload. Collected.
pub const UPLOADS: &str = "_uploads";
/// Holds one folder for each run of a job. Collected.
pub const JOURNALS: &str = "_journals";
/// Holds a mark for each `CutKey`, by which followers learn of circuits.
pub const CUTS: &str = "cuts";
/// Holds the evidence of each verdict.
pub const EVIDENCE: &str = "evidence";
/// Holds the proofs that are too large for a record. Before format 10 they lay directly in it, where
/// any tenant's job may name them, so those are never deleted.
pub const PROOFS: &str = "proofs";
/// Holds the receipts that are too large for a record.
pub const RECEIPTS: &str = "receipts";

/// A slice, and where it lies in its upload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceRef {
    /// Of the slice itself.
    pub digest: Digest,
    /// Its length.
    pub bytes: u64,
    /// The digest of the blob that holds it.
    #[serde(with = "tagged")]
    pub pack: Digest,
    /// Where in that blob it begins.
    pub offset: u64,
}

/// Format 6 has a byte before the pack's digest, from when a slice could have a blob of its own.
mod tagged {
    use serde::{Deserialize, Deserializer, Serializer};
    use shardproof_digest::Digest;

    pub fn serialize<S: Serializer>(pack: &Digest, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_some(pack)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Digest, D::Error> {
        Option::deserialize(from).map(Option::unwrap_or_default)
    }
}

/// A shard, a basis or a circuit's `CutKey`.
pub fn key(digest: Digest) -> String {
    format!("keys/{digest}")
}

/// The second copy of a `CutKey`, without which no proof of its circuit could be served.
pub fn cut_key_copy(digest: Digest) -> String {
    shardproof_writes::copy_key(&key(digest))
}

/// Where a worker finds a key of this size.
pub fn key_source((Input { digest, .. }, bytes): (Input, u64)) -> Source {
    Source { digest, key: key(digest), bytes }
}

/// The mark of a `CutKey`.
pub fn cut(stored: Digest) -> String {
    format!("{CUTS}/{stored}")
}

/// The inverse of [`cut`].
pub fn parse_cut(key: &str) -> Option<Digest> {
    key.rsplit('/').next()?.parse().ok()
}

/// The folder of one upload.
pub fn upload(id: Id) -> String {
    format!("{UPLOADS}/{id}")
}

/// A batch's slices are numbered chunk by chunk, and within a chunk in the order of the witnesses.
pub fn slice_number(chunk: u32, witness: u16, witnesses: u16) -> u32 {
    chunk * u32::from(witnesses) + u32::from(witness)
}

/// The chunk and the witness of a slice.
pub fn slice_origin(number: u32, witnesses: u16) -> (u32, u16) {
    (number / u32::from(witnesses), (number % u32::from(witnesses)) as u16)
}

/// Names the part of its pack that holds the slice.
pub fn slice(id: Id, slice: &SliceRef) -> String {
    part_key(&pack(id, slice.pack), slice.offset..slice.offset + slice.bytes)
}

/// The spare copy of one chunk's slices, laid end to end. It is in the folder of their upload.
pub fn spare(slices: &[(InputKind, Source)]) -> String {
    let folder = slices.first().and_then(|(_, it)| it.key.rsplit_once('/')).unwrap_or_default().0;
    let digests = Vec::from_iter(slices.iter().map(|(_, it)| it.digest.0));
    format!("{folder}/spare-{}", Digest::of(digests.as_flattened()))
}

/// Many slices in one blob.
pub fn pack(id: Id, digest: Digest) -> String {
    format!("{UPLOADS}/{id}{}{digest}", shardproof_writes::PACK_INFIX)
}

/// The folder that one token's URL for a pack writes to. A URL cannot be taken back, so no job's
/// slices lie there.
pub fn inbox(id: Id, pack: Digest, token: Digest) -> String {
    format!("{}/inbox-{}", upload(id), Digest::of(&[pack.0, token.0].concat()))
}

/// The one blob of that folder.
pub fn granted_pack(id: Id, pack: Digest, token: Digest) -> String {
    format!("{}/pack-{pack}", inbox(id, pack, token))
}

/// The digest in a key that [`pack`] or [`granted_pack`] made.
pub fn parse_pack(key: &str) -> Option<Digest> {
    key.rsplit('/').next()?.strip_prefix("pack-")?.parse().ok()
}

/// The folder of one run.
pub fn journal(run: Id) -> String {
    format!("{JOURNALS}/{run}")
}

/// The folder of a tenant's proofs.
pub fn proofs(tenant: &str) -> String {
    format!("{PROOFS}/{tenant}")
}

/// That of one batch's, in all generations. A deleted number is never used again.
pub fn proofs_of(tenant: &str, batch: u64) -> String {
    format!("{}/{batch:020}", proofs(tenant))
}

/// The batch in whose folder this proof lies.
pub fn parse_proof(key: &str) -> Option<u64> {
    key.split('/').nth(2)?.parse().ok()
}

/// A bundle, without its keys.
pub fn evidence(digest: Digest) -> String {
    format!("{EVIDENCE}/{digest}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_is_stored_as_it_was_when_format_6_began() {
        let slice =
            SliceRef { digest: Digest([7; 32]), bytes: 2, pack: Digest([8; 32]), offset: 3 };
        let stored = [&[7; 32][..], &[2, 1], &[8; 32], &[3]].concat();
        assert_eq!(postcard::to_stdvec(&slice).unwrap(), stored);
        assert_eq!(postcard::from_bytes(&stored), Ok(slice));
    }

    #[test]
    fn what_is_collected_sorts_before_all_that_is_kept() {
        let (digest, id) = (Digest::default(), Id::default());
        let kept = [key(digest), cut(digest), evidence(digest), "archive".into()];
        let first_kept = kept.into_iter().chain([PROOFS, RECEIPTS].map(String::from)).min();
        assert!(Some(upload(id).max(journal(id))) < first_kept);
    }
}
