//! Evidence in the blob store.
//!
//! Most of a bundle is the chunk's keys, which are kept for good under the digests that
//! the signed request names. So a bundle is filed without them, under the digest of the whole.

use anyhow::Context;
use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::{Bundle, Evidence};
use shardproof_store::Error;

use crate::{Workshop, keys};

/// Returns the bundle's digest, once it can be assembled from what is durable.
pub(crate) async fn file(shop: &Workshop, evidence: Evidence) -> Result<Digest, Error> {
    let whole = evidence.to_bytes();
    drop(evidence);
    let (digest, mut bundle) =
        (Digest::of(&whole), Bundle::from_bytes(&whole).expect("it was just encoded"));
    drop(whole);
    bundle.keys().into_iter().for_each(|(_, key)| *key = Bytes::new());
    shop.blobs.put(&keys::evidence(digest), bundle.to_bytes().into()).await?;
    Ok(digest)
}

/// The very bytes that have this digest.
pub async fn assemble(shop: &Workshop, digest: Digest) -> anyhow::Result<Bytes> {
    let mut bundle = filed(shop, digest).await?;
    for (key, bytes) in bundle.keys() {
        *bytes = shop.key(key).await.with_context(|| lacks_key(digest))?;
    }
    let bundle = bundle.to_bytes();
    anyhow::ensure!(Digest::of(&bundle) == digest, Error::Damaged(keys::evidence(digest)));
    Ok(bundle.into())
}

/// What [`assemble`] adds to the filed blob.
pub(crate) async fn key_bytes(shop: &Workshop, digest: Digest) -> anyhow::Result<u64> {
    let (mut bundle, mut bytes) = (filed(shop, digest).await?, 0);
    for (key, _) in bundle.keys() {
        bytes += shop.blobs.size(&keys::key(key)).await.with_context(|| lacks_key(digest))?;
    }
    Ok(bytes)
}

async fn filed(shop: &Workshop, digest: Digest) -> anyhow::Result<Bundle> {
    let key = keys::evidence(digest);
    let blob = shop.blobs.get_if(&key, |blob| Bundle::from_bytes(blob).is_ok()).await?;
    Ok(Bundle::from_bytes(&blob)?)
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
    use shardproof_store::Blobs;
    use shardproof_verifier::{Fr, Wiring};

    use super::*;

    /// A store with a chunk's keys, and the evidence of a lie about that chunk.
    async fn lie(query: Query) -> (Workshop, Evidence) {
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
        let request = Request { job, scheme: cut.key.scheme(), place, inputs, query };
        let reply = Reply::sign(&liar, request.digest(), "garbage".into());
        let held = [shard, basis, slice].map(|bytes| (Digest::of(&bytes), bytes));
        let mut judge = Judge::new(&request, held).unwrap();
        let (_, evidence) = judge.convict(&request, &reply).unwrap().unwrap();
        (Workshop::new(blobs.clone(), blobs, liar), evidence)
    }

    #[tokio::test]
    async fn a_bundle_is_filed_without_its_keys_and_comes_back_whole() {
        let wiring = Wiring { beta: Fr::from(2), gamma: Fr::from(3), delta: Fr::from(4) };
        for query in [Query::Wires, Query::Table { wiring, r: vec![Fr::from(5); 7] }] {
            let (shop, whole) = lie(query).await;
            let (bundle, slice_bytes) =
                (whole.to_bytes(), whole.inputs.last().unwrap().len() as u64);
            let digest = file(&shop, whole).await.unwrap();
            let stored = shop.blobs.size(&keys::evidence(digest)).await.unwrap();
            assert!(stored < slice_bytes + 1000, "{stored} of {} bytes", bundle.len());
            assert_eq!(stored + key_bytes(&shop, digest).await.unwrap(), bundle.len() as u64);
            assert_eq!(assemble(&shop, digest).await.unwrap(), bundle);
        }
    }

    #[tokio::test]
    async fn a_bundle_that_was_stored_whole_is_served_and_a_damaged_one_is_not() {
        let (shop, whole) = lie(Query::Wires).await;
        let damaged = Evidence { answer: "rubbish".into(), ..whole.clone() };
        let digest = Digest::of(&whole.to_bytes());
        for (stored, served) in [(whole, true), (damaged, false)] {
            shop.blobs.put(&keys::evidence(digest), stored.to_bytes().into()).await.unwrap();
            assert_eq!(assemble(&shop, digest).await.is_ok(), served);
        }
    }
}
