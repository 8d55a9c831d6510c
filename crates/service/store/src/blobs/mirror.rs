//! A witness cannot be made again. S3 keeps its own copies, so only the embedded store writes each
//! pack twice. Readers and writers see one blob.

use std::collections::BTreeSet;

use bytes::Bytes;
use shardproof_writes::PACK_INFIX;

use super::deleting::insured_by;
use super::reading::IsSound;
use super::{Backend, Blobs, copies, copy_key, pack_check, split_key};
use crate::Error;

impl Blobs {
    pub(super) fn is_mirrored(&self, key: &str) -> bool {
        matches!(&*self.backend, Backend::Folder(folder) if folder.is_embedded())
            && key.contains(PACK_INFIX)
            && !key.contains(copies::SUFFIX)
    }

    /// The names under which a put of this key stores it.
    pub fn copies_of(&self, key: &str) -> impl Iterator<Item = String> {
        [key.into()].into_iter().chain(self.is_mirrored(key).then(|| copy_key(key)))
    }

    /// Every blob's key, and each key whose read would fall back on one of those.
    pub async fn readable(&self) -> Result<BTreeSet<String>, Error> {
        let listed = self.list("").await?;
        let mirrored = listed.iter().filter_map(|it| it.strip_suffix(copies::SUFFIX));
        let others = (mirrored.filter(|it| self.is_mirrored(it)))
            .chain(listed.iter().filter_map(|it| insured_by(it)));
        Ok(others.map(String::from).chain(listed.iter().cloned()).collect())
    }

    /// Reads the second copy after any failure, and mends the first. The part is lost only if both are.
    pub(super) async fn get_mirrored(
        &self,
        part: &str,
        is_sound: &IsSound<'_>,
    ) -> Result<Bytes, Error> {
        let (key, hurried) = (split_key(part).0, self.allow_missing().fail_fast());
        let failure = match hurried.get_under(part, is_sound).await {
            Ok(bytes) => return Ok(bytes),
            Err(failure) => failure,
        };
        let (copy, mirrored) = (copy_key(key), part.replacen(key, &copy_key(key), 1));
        let bytes = match hurried.get_under(&mirrored, is_sound).await {
            Ok(bytes) => bytes,
            Err(_) => {
                let reads = [part, &mirrored].map(|it| self.get_under(it, is_sound));
                let [first, second] = reads;
                let (first, second) = futures::join!(first, second);
                return first.or_else(|first| second.map_err(|it| copies::worse(first, it)));
            }
        };
        let is_whole = |pack: &Bytes| pack_check::start(key, pack).is_some();
        // The caller's limit is that of its part. No URL writes to this store, so the pack is ours.
        let unlimited = hurried.at_most(u64::MAX);
        let mend = async { self.write(key, unlimited.get_under(&copy, &is_whole).await?).await };
        let mended = mend.await.is_ok();
        tracing::warn!(mended, "{failure}, so its copy was read");
        Ok(bytes)
    }
}

#[tokio::test]
async fn a_reader_that_takes_only_its_own_slice_mends_the_whole_pack() {
    let dir = tempfile::tempdir().unwrap();
    let (blobs, key) = (Blobs::embedded(dir.path()).unwrap(), "upload/pack-1");
    let mut pack = vec![7; 100];
    pack_check::write(key, &mut pack);
    blobs.put(key, pack.clone().into()).await.unwrap();
    let first = dir.path().join("blobs").join(key);
    std::fs::write(&first, [0; 100]).unwrap();

    let (reader, slice) = (blobs.at_most(10), super::part_key(key, 40..50));
    assert_eq!(reader.get(&slice, blake3::hash(&[7; 10])).await.unwrap(), pack[40..50]);
    assert_eq!(std::fs::read(first).unwrap(), pack);
}
