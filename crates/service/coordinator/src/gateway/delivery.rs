//! How an order's inputs reach its worker. Nothing here waits for a store.
//!
//! A slice that is in this coordinator's memory travels inside the order, and costs no round trip.
//! Any other input gets a URL of the blob store, if that limits its uses, and otherwise a voucher for
//! the other coordinators. With neither, or if that fails, the worker asks us. So it does for an input
//! that it was thought to have. Keys may get both, or no URL: see [`KeysFrom`].

use std::time::Duration;

use futures::FutureExt;
use shardproof_protocol::api::SliceHeader;
use shardproof_protocol::wire::{MAX_MESSAGE_BYTES, RangeLink, pb};
use shardproof_protocol::{Address, Order, Source};
use shardproof_store::{part_key, split_key};

use super::{CellEndpoint, connection::unix_seconds};

/// A URL cannot be revoked, so it is short-lived. It allows for a queue at the worker, and for the
/// store's clock. Later, a worker that still has its session asks us.
const URL_LIFE: Duration = Duration::from_secs(120);
/// Later orders wait behind these bytes.
const ENCLOSED_BYTES: u64 = MAX_MESSAGE_BYTES as u64 / 2;

/// Where workers should get keys, if the bucket has URLs for them. A coordinator reads each from the
/// bucket once, and then serves it for half of what Garage spends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeysFrom {
    /// With one cell, the other coordinators are idle. If none answers, the bucket is asked.
    Standbys,
    /// With several they lead, and their orders must not queue behind keys.
    Bucket,
    /// The bucket is strained.
    Coordinators,
}

/// The order as the worker may see it. `is_new` says of each source whether this session is told
/// of it for the first time.
pub(super) fn message(
    endpoint: &CellEndpoint,
    worker: Address,
    mut order: Order,
    is_new: &[bool],
    keys_from: KeysFrom,
) -> pb::ToWorker {
    let mut enclosed = Vec::new();
    let sources = match &mut order {
        Order::Assign { sources, .. } | Order::Prefetch { sources } => Some(sources),
        _ => None,
    };
    if let Some(sources) = sources {
        let mut room = ENCLOSED_BYTES;
        let enclose = |(source, &is_new): (&Source, _)| {
            let fits = is_new && source.bytes <= room;
            let data = fits.then(|| endpoint.blobs.held(&source.key)).flatten();
            data.inspect(|_| room -= source.bytes).map(|data| data.to_vec())
        };
        enclosed = sources.iter().zip(is_new).map(enclose).collect();
        let named = sources.chunk_by_mut(are_neighbours).filter(|it| !it[0].key.is_empty());
        named.for_each(|sources| link(endpoint, worker, sources, keys_from));
    }
    pb::ToWorker::from(order).enclosing(enclosed)
}

/// Whether only a header lies between two slices, so that one request can read both.
fn are_neighbours(first: &Source, second: &Source) -> bool {
    match (split_key(&first.key), split_key(&second.key)) {
        ((blob, Some(first)), (same, Some(second))) => {
            blob == same && first.end + SliceHeader::BYTES == second.start
        }
        _ => false,
    }
}

/// Replaces the keys of one blob, or of neighbours, with a URL that reads those bytes and no others.
fn link(
    CellEndpoint { blobs, vouchers, .. }: &CellEndpoint,
    worker: Address,
    sources: &mut [Source],
    keys_from: KeysFrom,
) {
    let (blob, first) = split_key(&sources[0].key);
    let (_, last) = split_key(&sources[sources.len() - 1].key);
    let span = first.zip(last).map(|(first, last)| first.start..last.end);
    let key = span.clone().map_or(blob.to_owned(), |span| part_key(blob, span));
    // What is held may not be stored yet. Signing waits only while credentials are renewed.
    if blobs.held(&key).is_some() {
        return sources.iter_mut().for_each(|source| source.key.clear());
    }
    let sign = || blobs.presign_rationed_get(&key, URL_LIFE).now_or_never().flatten();
    let url = if keys_from == KeysFrom::Coordinators && span.is_none() { None } else { sign() };
    for source in sources {
        let voucher = || vouchers.as_ref().map(|it| it.sign(worker, source, unix_seconds()));
        source.key = match (&url, span.clone().zip(split_key(&source.key).1)) {
            (Some(url), Some((range, own))) => {
                RangeLink { url, skip: own.start - range.start, range }.to_string()
            }
            (Some(url), None) if keys_from == KeysFrom::Standbys => {
                voucher().map_or_else(|| url.clone(), |voucher| format!("{url}#{voucher}"))
            }
            (Some(url), None) => url.clone(),
            (None, _) => voucher().unwrap_or_default(),
        };
    }
}
