//! Evidence in the blob store.
//!
//! Most of a bundle is the chunk's keys, which are kept for good under the digests that
//! the signed request names. So a bundle is filed without them, under the digest of the whole.
//! It cannot be made again, and a key has only one copy. So a second copy is filed whole.

use std::collections::BTreeSet;

use anyhow::Context;
use bytes::Bytes;
use futures::future::{Either, select, try_join_all};
use shardproof_digest::Digest;
use shardproof_protocol::{Bundle, Evidence};
use shardproof_store::{Blobs, Error, copy_key};

use crate::{Resources, keys};

/// Returns the bundle's digest, once it can be assembled from what is durable.
pub(crate) async fn file(resources: &Resources, evidence: Evidence) -> Result<Digest, Error> {
    let whole = Bytes::from(evidence.to_bytes());
    drop(evidence);
    file_bundle(resources, whole).await
}

/// The same for an encoded bundle of either kind.
pub(crate) async fn file_bundle(resources: &Resources, whole: Bytes) -> Result<Digest, Error> {
    let digest = Digest::of(&whole);
    let (names, copies) = (names(digest), copies(whole));
    try_join_all(names.iter().zip(copies).map(|(name, copy)| resources.blobs.put(name, copy)))
        .await?;
    Ok(digest)
}

/// The two copies of a bundle that has been checked against its digest.
fn copies(whole: Bytes) -> [Bytes; 2] {
    let mut bundle = Bundle::from_bytes(&whole).expect("it was filed");
    bundle.keys().into_iter().for_each(|(_, key)| *key = Bytes::new());
    [bundle.to_bytes().into(), whole]
}

/// Those of the two copies of a filed bundle.
pub(crate) fn names(digest: Digest) -> [String; 2] {
    [keys::evidence(digest), copy_key(&keys::evidence(digest))]
}

/// The very bytes that have this digest. A damaged first copy is mended from the second.
pub async fn assemble(resources: &Resources, digest: Digest) -> anyhow::Result<Bytes> {
    let [first, second] = names(digest);
    let hurried = [&resources.blobs, &resources.key_blobs].map(Blobs::fail_fast);
    let failure = match read(&hurried[0], &hurried[1], &first, digest).await {
        Ok(whole) => return Ok(whole),
        Err(failure) => failure,
    };
    // Both at once, since each may take long to be found damaged.
    let patiently = |name| Box::pin(read(&resources.blobs, &resources.key_blobs, name, digest));
    let again = Box::pin(async {
        let is_loss = failure.downcast_ref().is_some_and(Error::is_loss);
        if is_loss { Err(failure) } else { patiently(&first).await }
    });
    let whole = match select(again, patiently(&second)).await {
        Either::Left((Ok(whole), _)) => return Ok(whole),
        Either::Left((Err(error), second)) => second.await.or(Err(error))?,
        Either::Right((Ok(whole), _)) => whole,
        Either::Right((Err(_), first)) => return first.await,
    };
    let [filed, whole] = copies(whole);
    let mended = resources.blobs.ensure(&first, filed).await.is_ok();
    tracing::warn!(mended, "the blob {first} or a key that it names is lost, so its copy was read");
    Ok(whole)
}

/// Whether this failure to read a bundle is a loss that the operator has accepted.
pub async fn is_given_up(resources: &Resources, digest: Digest, failure: &anyhow::Error) -> bool {
    failure.downcast_ref().is_some_and(Error::needs_mending)
        && resources.blobs.is_given_up(&keys::evidence(digest)).await
}

/// Both copies as they should be, if either in `blobs` gives the bundle with the keys in `key_blobs`.
pub(crate) async fn sound_copies(
    blobs: &Blobs,
    key_blobs: &Blobs,
    digest: Digest,
) -> anyhow::Result<Option<[Bytes; 2]>> {
    for name in names(digest) {
        match read(blobs, key_blobs, &name, digest).await {
            Err(error) if error.downcast_ref().is_some_and(Error::needs_mending) => {}
            read => return Ok(Some(copies(read?))),
        }
    }
    Ok(None)
}

/// Gives a second copy to each bundle that has one, as those of format 6 do.
pub(crate) async fn copy_singles(blobs: &Blobs) -> Result<(), Error> {
    let listed = BTreeSet::from_iter(blobs.list(keys::EVIDENCE).await?);
    let digests = listed.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok());
    for digest in digests.filter(|&digest| !listed.contains(&names(digest)[1])) {
        let [first, second] = names(digest);
        match read(blobs, blobs, &first, digest).await.map_err(anyhow::Error::downcast::<Error>) {
            Ok(whole) => blobs.put(&second, whole).await?,
            Err(Ok(error)) if !error.needs_mending() => return Err(error),
            Err(_) => tracing::error!("{first} gets no copy until it and its keys are mended"),
        }
    }
    Ok(())
}

/// The keys that first copies leave out. They must outlive their circuits.
#[derive(Default)]
pub(crate) struct NamedKeys {
    read: BTreeSet<Digest>,
    keys: BTreeSet<Digest>,
}

impl NamedKeys {
    /// Reads the bundles that were filed since the last call, and returns the keys of all.
    pub async fn update(&mut self, blobs: &Blobs) -> anyhow::Result<BTreeSet<Digest>> {
        let listed = blobs.list(keys::EVIDENCE).await?;
        let digests = listed.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok());
        for digest in &BTreeSet::from_iter(digests) - &self.read {
            let mut outcome = Ok(());
            for name in names(digest) {
                match filed(blobs, &name).await {
                    Ok((_, mut bundle)) => {
                        self.keys.extend(bundle.keys().into_iter().map(|(key, _)| key));
                        outcome = Ok(());
                        break;
                    }
                    Err(error) if error.downcast_ref().is_some_and(Error::is_loss) => {}
                    Err(error) => outcome = Err(error),
                }
            }
            outcome?;
            self.read.insert(digest);
        }
        Ok(self.keys.clone())
    }
}

/// Gives the first copy its keys, from the second. A backup has no other keys of a retired circuit.
pub(crate) async fn unpack_keys(blobs: &Blobs, digest: Digest) -> anyhow::Result<()> {
    let (whole, mut bundle) = match filed(&blobs.allow_missing(), &names(digest)[1]).await {
        Err(error) if error.downcast_ref().is_some_and(Error::needs_mending) => return Ok(()),
        read => read?,
    };
    if Digest::of(&whole) == digest {
        for (key, bytes) in bundle.keys() {
            blobs.ensure(&keys::key(key), bytes.clone()).await?;
        }
    }
    Ok(())
}

/// The size of the bundle, which the second copy has. Without that, the first has the rest.
pub async fn size(resources: &Resources, digest: Digest) -> anyhow::Result<u64> {
    let [first, second] = names(digest);
    if let Ok(size) = resources.blobs.fail_fast().size(&second).await {
        return Ok(size);
    }
    let (blob, mut bundle) = filed(&resources.blobs, &first).await?;
    let mut bytes = blob.len() as u64;
    for (key, _) in bundle.keys() {
        bytes += resources.blobs.size(&keys::key(key)).await.with_context(|| lacks_key(digest))?;
    }
    Ok(bytes)
}

/// The whole bundle that one filed copy gives.
async fn read(
    blobs: &Blobs,
    key_blobs: &Blobs,
    name: &str,
    digest: Digest,
) -> anyhow::Result<Bytes> {
    let (blob, mut bundle) = filed(blobs, name).await?;
    if Digest::of(&blob) == digest {
        return Ok(blob);
    }
    for (key, bytes) in bundle.keys() {
        *bytes = key_blobs.get(&keys::key(key), key).await.with_context(|| lacks_key(digest))?;
    }
    let whole = bundle.to_bytes();
    anyhow::ensure!(Digest::of(&whole) == digest, Error::Damaged(name.into()));
    Ok(whole.into())
}

async fn filed(blobs: &Blobs, name: &str) -> anyhow::Result<(Bytes, Bundle)> {
    let blob = blobs.get_if(name, |blob| Bundle::from_bytes(blob).is_ok()).await?;
    let bundle = Bundle::from_bytes(&blob)?;
    Ok((blob, bundle))
}

/// The filed blob is checked only as part of the whole, so the fault may be its own.
fn lacks_key(digest: Digest) -> String {
    format!("cannot read a key that {} names", keys::evidence(digest))
}

#[cfg(test)]
mod tests {
    use shardproof_circuit::generate::Kind;
    use shardproof_protocol::{Id, Identity, JobName, Judge, Reply, Request};
    use shardproof_prover::{Query, fixture::Fixture};
    use shardproof_verifier::{Fr, Wiring};

    use super::*;

    /// A store with a chunk's keys, and the evidence of a lie about that chunk.
    async fn lie(query: Query) -> (Resources, Evidence) {
        let cut = Fixture::generated(Kind::Random, 256, 0, 8);
        let [shard, basis, slice] =
            [&cut.shards, &cut.bases, &cut.slices].map(|all| Bytes::from(all[0].clone()));
        let inputs = cut.key.inputs(0, [Digest::of(&slice)]);
        let blobs = Blobs::in_memory();
        for key in [&shard, &basis] {
            blobs.put(&keys::key(Digest::of(key)), key.clone()).await.unwrap();
        }
        let job = JobName { tenant: "north".into(), batch: 0, run: Id::default() };
        let (place, liar) = (cut.key.place(0), Identity::from_seed([1; 32]));
        let request =
            Request { job, scheme: cut.key.scheme(), place, inputs, query, is_extended: false };
        let reply = Reply::sign(&liar, request.digest(), "garbage".into());
        let held = [shard, basis, slice].map(|bytes| (Digest::of(&bytes), bytes));
        let mut judge = Judge::new(&request, held).unwrap();
        let (_, evidence) = judge.convict(&request, &reply).unwrap().unwrap();
        (Resources::new(blobs.clone(), blobs, liar), evidence)
    }

    #[tokio::test]
    async fn a_bundle_is_filed_without_its_keys_and_comes_back_whole() {
        let wiring = Wiring { beta: Fr::from(2), gamma: Fr::from(3), delta: Fr::from(4) };
        for query in [Query::Wires, Query::Table { wiring, r: vec![Fr::from(5); 7] }] {
            let (resources, whole) = lie(query).await;
            let (bundle, slice_bytes) =
                (whole.to_bytes(), whole.inputs.last().unwrap().len() as u64);
            let digest = file(&resources, whole).await.unwrap();
            let stored = resources.blobs.size(&keys::evidence(digest)).await.unwrap();
            assert!(stored < slice_bytes + 1000, "{stored} of {} bytes", bundle.len());
            assert_eq!(size(&resources, digest).await.unwrap(), bundle.len() as u64);
            assert_eq!(assemble(&resources, digest).await.unwrap(), bundle);
        }
    }

    #[tokio::test]
    async fn a_bit_that_flips_anywhere_in_either_copy_loses_no_evidence() {
        let (resources, whole) = lie(Query::Wires).await;
        let (bundle, digest) = (whole.to_bytes(), file(&resources, whole).await.unwrap());
        let [first, second] = names(digest);
        let sound = resources.blobs.get_if(&first, |_| true).await.unwrap();
        for (name, at) in (0..sound.len()).step_by(37).map(|at| (&first, at)).chain([(&second, 9)])
        {
            let mut flipped = sound.to_vec();
            flipped[at] ^= 1;
            resources.blobs.put(name, flipped.into()).await.unwrap();
            size(&resources, digest).await.unwrap();
            assert_eq!(assemble(&resources, digest).await.unwrap(), bundle);
            assert_eq!(resources.blobs.get_if(&first, |_| true).await.unwrap(), sound);
        }
    }

    #[tokio::test]
    async fn nor_does_the_loss_of_any_one_blob() {
        let (resources, whole) = lie(Query::Wires).await;
        let (bundle, digest) = (whole.to_bytes(), file(&resources, whole).await.unwrap());
        let all = resources.blobs.list("").await.unwrap();
        assert_eq!(all.len(), 4, "two copies, a shard and a basis");
        for lost in &all {
            let blobs = Blobs::in_memory();
            for name in all.iter().filter(|name| *name != lost) {
                blobs
                    .put(name, resources.blobs.get_if(name, |_| true).await.unwrap())
                    .await
                    .unwrap();
            }
            let resources = Resources::new(blobs.clone(), blobs, resources.identity.clone());
            assert_eq!(size(&resources, digest).await.unwrap(), bundle.len() as u64, "{lost}");
            assert_eq!(assemble(&resources, digest).await.unwrap(), bundle, "{lost}");
        }
    }

    #[tokio::test]
    async fn a_bundle_that_was_filed_once_gets_its_second_copy() {
        let (resources, whole) = lie(Query::Wires).await;
        let (bundle, digest) = (whole.to_bytes(), Digest::of(&whole.to_bytes()));
        resources.blobs.put(&keys::evidence(digest), bundle.clone().into()).await.unwrap();
        copy_singles(&resources.blobs).await.unwrap();
        resources.blobs.put(&keys::evidence(digest), "damaged".into()).await.unwrap();
        assert_eq!(assemble(&resources, digest).await.unwrap(), bundle);
    }

    #[tokio::test]
    async fn a_bundle_that_was_stored_whole_is_served_and_a_damaged_one_is_not() {
        let (resources, whole) = lie(Query::Wires).await;
        let damaged = Evidence { answer: "rubbish".into(), ..whole.clone() };
        let digest = Digest::of(&whole.to_bytes());
        for (stored, served) in [(whole, true), (damaged, false)] {
            resources.blobs.put(&keys::evidence(digest), stored.to_bytes().into()).await.unwrap();
            assert_eq!(assemble(&resources, digest).await.is_ok(), served);
        }
    }
}
