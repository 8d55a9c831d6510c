//! Reading a chunk's inputs for a replay, and keeping a spare copy of its slices for a later one.

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, stream};
use shardproof_protocol::Source;
use shardproof_prover::InputKind;
use shardproof_store::{Error, part_key};

use crate::{
    Workshop, keys,
    proving::tasks::Slices,
    setback::{KeyName, Setback},
};

const COPIES_AT_ONCE: usize = 4;

type Sources = [(InputKind, Source)];

/// It gives up soon: its task is tried again, and holds no memory meanwhile.
pub(super) async fn fetch(shop: &Workshop, sources: &Sources) -> Result<Vec<Bytes>, Setback> {
    let (keys, slices) = sources.split_at(sources.partition_point(|(kind, _)| kind.is_key()));
    let (keys, slices) = try_join(read(shop, keys), read_either(shop, slices)).await?;
    Ok([keys, slices].concat())
}

/// Returns those that it could not read. If there are none, a write that has failed is an error.
pub(super) async fn make_spares(
    shop: &Workshop,
    chunks: &[Slices],
) -> Result<Vec<Slices>, Setback> {
    let copies = Vec::from_iter(chunks.iter().map(|slices| make_spare(shop, &slices.sources)));
    let copies: Vec<_> = stream::iter(copies).buffered(COPIES_AT_ONCE).collect().await;
    let (mut unread, mut written) = (Vec::new(), Ok(()));
    for (slices, copy) in chunks.iter().zip(copies) {
        match copy {
            Ok(write) => written = written.and(write),
            Err(error) => {
                tracing::warn!("the slices of a chunk in doubt cannot be read: {error}");
                unread.push(slices.clone());
            }
        }
    }
    if unread.is_empty() { written.and(Ok(unread)) } else { Ok(unread) }
}

/// The outer error is the read's, and the inner one the write's.
async fn make_spare(shop: &Workshop, slices: &Sources) -> Result<Result<(), Setback>, Setback> {
    let _memory = shop.memory.take(slices.iter().map(|(_, slice)| 2 * slice.bytes).sum()).await;
    let bytes = read(shop, slices).await?.concat();
    Ok(shop.blobs.put(&keys::spare(slices), bytes.into()).await.map_err(Into::into))
}

async fn read_either(shop: &Workshop, slices: &Sources) -> Result<Vec<Bytes>, Setback> {
    let loss = match read(shop, slices).await {
        Err(loss @ (Setback::Lost(_) | Setback::Passing(_) | Setback::Unreadable(..))) => loss,
        read => return read,
    };
    let spare = keys::spare(slices);
    // Most chunks have none, and a read takes seconds to believe that.
    if !shop.blobs.list(spare.rsplit_once('/').unwrap_or_default().0).await?.contains(&spare) {
        return Err(loss);
    }
    let parts = slices.iter().scan(0, |end, (kind, slice)| {
        *end += slice.bytes;
        Some((*kind, Source { key: part_key(&spare, *end - slice.bytes..*end), ..*slice }))
    });
    read(shop, &Vec::from_iter(parts)).await
}

/// For a failed read of this key, or else of a slice.
pub(super) fn unread(key: Option<KeyName>, error: Error) -> Setback {
    match (key, &error) {
        (_, Error::Unreadable(_)) => Setback::Unreadable(key, error.to_string()),
        (Some(key), _) if error.is_loss() => Setback::LostKey(key, format!("{error:#}")),
        _ => error.into(),
    }
}

pub(super) async fn read(shop: &Workshop, sources: &Sources) -> Result<Vec<Bytes>, Setback> {
    let inputs = sources.iter().map(async |(kind, source)| {
        let store = if kind.is_key() { &shop.key_blobs } else { &shop.blobs };
        let read = store.at_most(source.bytes).impatient().get(&source.key, source.digest).await;
        let key = KeyName { digest: source.digest, bytes: source.bytes };
        read.map_err(|error| unread(kind.is_key().then_some(key), error))
    });
    try_join_all(inputs.collect::<Vec<_>>()).await
}
