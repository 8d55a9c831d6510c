//! Checking all that is stored for a circuit, and putting back what is at hand.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_circuit::Digest;
use shardproof_coordinator::{Workshop, keys::key_source, registrations::store_cut_key};
use shardproof_protocol::Source;
use shardproof_prover::CutKey;
use shardproof_slicing::blocking;
use shardproof_store::Error;

use super::{Memory, sources};

const READS_AT_ONCE: usize = 8;

/// Reads every blob of the circuit. A loss is an error unless a good copy was at hand to mend it.
pub async fn audit(
    shop: &Workshop,
    memory: &Memory,
    circuit: Digest,
    key: &Arc<CutKey>,
) -> Result<(), Error> {
    let whole = key.clone();
    store_cut_key(&shop.blobs, blocking(move || whole.to_bytes()).await.into()).await?;
    let check = |Source { digest, key, bytes }| async move {
        let _memory = memory.take(bytes).await;
        shop.key_blobs.mend(&key, digest).await
    };
    let blobs: Vec<_> = key.chunks.iter().flat_map(|chunk| chunk.keys()).map(key_source).collect();
    stream::iter(blobs).map(Ok).try_for_each_concurrent(READS_AT_ONCE, check).await?;
    sources::check(&shop.blobs, circuit, sources::rows(&key.verifying.relation, key.gates)).await
}
