//! Reading a chunk's inputs for a replay, and keeping a spare copy of its slices for a later one.

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, stream};
use shardproof_protocol::Source;
use shardproof_prover::InputKind;
use shardproof_store::{Error, part_key};

use crate::{
    Resources, keys,
    proving::tasks::Slices,
    task_error::{KeyName, TaskError},
};

const COPIES_AT_ONCE: usize = 4;

type Sources = [(InputKind, Source)];

/// It gives up soon: its task is tried again, and holds no memory meanwhile.
pub(super) async fn fetch(
    resources: &Resources,
    sources: &Sources,
) -> Result<Vec<Bytes>, TaskError> {
    let (keys, slices) = sources.split_at(sources.partition_point(|(kind, _)| kind.is_key()));
    let (keys, slices) = try_join(read(resources, keys), read_either(resources, slices)).await?;
    Ok([keys, slices].concat())
}

/// Returns those that it could not read. If there are none, a write that has failed is an error.
pub(super) async fn make_spares(
    resources: &Resources,
    chunks: &[Slices],
) -> Result<Vec<Slices>, TaskError> {
    let copies = Vec::from_iter(chunks.iter().map(|slices| make_spare(resources, &slices.sources)));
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
async fn make_spare(
    resources: &Resources,
    slices: &Sources,
) -> Result<Result<(), TaskError>, TaskError> {
    let _memory =
        resources.memory.take(slices.iter().map(|(_, slice)| 2 * slice.bytes).sum()).await;
    let bytes = read(resources, slices).await?.concat();
    Ok(resources.blobs.put(&keys::spare(slices), bytes.into()).await.map_err(Into::into))
}

async fn read_either(resources: &Resources, slices: &Sources) -> Result<Vec<Bytes>, TaskError> {
    let loss = match read(resources, slices).await {
        Err(loss @ (TaskError::Lost(_) | TaskError::Transient(_) | TaskError::Unreadable(..))) => {
            loss
        }
        read => return read,
    };
    let spare = keys::spare(slices);
    // Most chunks have none, and a read takes seconds to believe that.
    if !resources.blobs.list(spare.rsplit_once('/').unwrap_or_default().0).await?.contains(&spare) {
        return Err(loss);
    }
    let parts = slices.iter().scan(0, |end, (kind, slice)| {
        *end += slice.bytes;
        Some((*kind, Source { key: part_key(&spare, *end - slice.bytes..*end), ..*slice }))
    });
    read(resources, &Vec::from_iter(parts)).await
}

/// For a failed read of this key, or else of a slice.
pub(super) fn unread(key: Option<KeyName>, error: Error) -> TaskError {
    match (key, &error) {
        (_, Error::Unreadable(_)) => TaskError::Unreadable(key, error.to_string()),
        (Some(key), _) if error.is_loss() => TaskError::LostKey(key, format!("{error:#}")),
        _ => error.into(),
    }
}

pub(super) async fn read(
    resources: &Resources,
    sources: &Sources,
) -> Result<Vec<Bytes>, TaskError> {
    let inputs = sources.iter().map(async |(kind, source)| {
        let store = if kind.is_key() { &resources.key_blobs } else { &resources.blobs };
        let read = store.at_most(source.bytes).fail_fast().get(&source.key, source.digest).await;
        let key = KeyName { digest: source.digest, bytes: source.bytes };
        read.map_err(|error| unread(kind.is_key().then_some(key), error))
    });
    try_join_all(inputs.collect::<Vec<_>>()).await
}
