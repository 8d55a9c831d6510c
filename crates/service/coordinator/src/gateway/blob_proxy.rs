//! Passes blobs on to workers that cannot read the store themselves.
//!
//! A blob is sent from a file, a piece at a time. So a transfer holds nothing that another needs
//! while it waits for its worker, however slowly that reads.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_limits::{Limit, Permit};
use shardproof_protocol::{Source, wire::pb};
use shardproof_slicing::blocking;
use shardproof_store::Blobs;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tonic::Status;

use super::grants::Grant;

/// For blobs on their way from the store to a file, which no worker can slow.
const BUDGET_BYTES: u64 = 256 << 20;
const PIECE_BYTES: u64 = 128 << 10;
/// Workers that cannot reach the store at all must not have every key read from it each time.
const BETWEEN_CHECKS: Duration = Duration::from_secs(600);

type Outgoing = Result<pb::Piece, Status>;

#[derive(Clone)]
pub(super) struct BlobProxy {
    blobs: Blobs,
    key_blobs: Blobs,
    budget: Limit,
    /// Temporary files of blobs that have none on this machine, while any transfer reads them.
    spilled: Arc<Mutex<BTreeMap<Digest, Weak<File>>>>,
    checked: Arc<Mutex<BTreeMap<Digest, Instant>>>,
    /// The bytes that it has sent: against vouchers, and to its own sessions.
    pub served: Arc<[AtomicU64; 2]>,
}

impl BlobProxy {
    pub fn new(blobs: Blobs, key_blobs: Blobs) -> Self {
        let budget = Limit::new(BUDGET_BYTES);
        let (spilled, checked, served) = Default::default();
        Self { blobs, key_blobs, budget, spilled, checked, served }
    }

    pub fn start(&self, grant: Grant) -> mpsc::Receiver<Outgoing> {
        let (blob_proxy, (out, pieces)) = (self.clone(), mpsc::channel(1));
        tokio::spawn(async move {
            let transfer = tokio::select! {
                transfer = grant.ended.run_until_cancelled(blob_proxy.transfer(&grant, &out)) => transfer,
                () = out.closed() => return,
            };
            let Some(transfer) = transfer else {
                // A stream that merely ends tells the worker that it has the whole blob.
                return drop(out.send(Err(Status::aborted("the session ended"))).await);
            };
            if let Err(error) = transfer {
                tracing::warn!("cannot read a worker's input: {error:#}");
                let _ =
                    out.send(Err(Status::unavailable("the blob store could not supply it"))).await;
                return;
            }
            blob_proxy.served[usize::from(grant.is_last_resort)]
                .fetch_add(grant.source.bytes, Relaxed);
            if grant.is_last_resort && !grant.is_slice {
                drop(out);
                blob_proxy.mend(&grant.source).await;
            }
        });
        pieces
    }

    async fn transfer(&self, grant: &Grant, out: &mpsc::Sender<Outgoing>) -> anyhow::Result<()> {
        let Grant { source, is_slice, transfers, .. } = grant;
        let store = if *is_slice { &self.blobs } else { &self.key_blobs };
        let store = store.at_most(source.bytes).fail_fast();
        let _slot = transfers.acquire().await;
        if source.bytes <= PIECE_BYTES {
            let data = self.read(&store, source).await?.0.to_vec();
            return Ok(out.send(Ok(pb::Piece { data })).await?);
        }
        let (file, start) = self.open(&store, source).await?;
        let sent = send(file, start, source, out).await;
        if sent.is_err() && !out.is_closed() {
            // A checked read replaces a damaged file of the cache, ready for the worker's next try.
            drop(self.read(&store, source).await?);
        }
        sent
    }

    /// A file that has the blob, and where in it the blob starts.
    async fn open(&self, store: &Blobs, source: &Source) -> anyhow::Result<(Arc<File>, u64)> {
        let spilled = || self.spilled.lock().expect("no holder panics");
        let at_hand = async || {
            let own = own_file(store, &source.key).await;
            own.or_else(|| Some((spilled().get(&source.digest)?.upgrade()?, 0)))
        };
        if let Some(found) = at_hand().await {
            return Ok(found);
        }
        let (blob, _share) = self.read(store, source).await?;
        if let Some(cached) = at_hand().await {
            return Ok(cached);
        }
        let spill = move || tempfile::tempfile().and_then(|mut f| f.write_all(&blob).map(|()| f));
        let file = Arc::new(blocking(spill).await?);
        spilled().retain(|_, file| file.strong_count() > 0);
        spilled().insert(source.digest, Arc::downgrade(&file));
        Ok((file, 0))
    }

    async fn read(&self, store: &Blobs, source: &Source) -> anyhow::Result<(Bytes, Permit)> {
        let share = self.budget.take(source.bytes).await;
        Ok((store.get(&source.key, source.digest).await?, share))
    }

    /// A worker asks us when the store fails it, perhaps because the store's copy is damaged.
    async fn mend(&self, key: &Source) {
        if self.key_blobs.cache_bytes().is_some() && self.is_due(key.digest) {
            let _share = self.budget.take(key.bytes).await;
            if let Err(error) = self.key_blobs.fail_fast().mend(&key.key, key.digest).await {
                tracing::warn!(%error, "cannot check a key in the blob store");
            }
        }
    }

    fn is_due(&self, key: Digest) -> bool {
        let mut checked = self.checked.lock().expect("no holder panics");
        checked.retain(|_, at| at.elapsed() < BETWEEN_CHECKS);
        let is_due = !checked.contains_key(&key);
        checked.entry(key).or_insert_with(Instant::now);
        is_due
    }
}

/// The leader reads what it holds from memory, and would never notice that its file is damaged. So
/// such a file is compared first.
async fn own_file(store: &Blobs, key: &str) -> Option<(Arc<File>, u64)> {
    let (file, start) = store.local_file(key)?;
    let Some(held) = store.held(key) else { return Some((Arc::new(file), start)) };
    let compare = move || {
        let mut data = vec![0; held.len()];
        let is_sound = file.read_exact_at(&mut data, start).is_ok() && data == held;
        is_sound.then(|| (Arc::new(file), start))
    };
    blocking(compare).await
}

/// Checks the digest as it goes, so a worker that hangs up has cost only what it took.
async fn send(
    file: Arc<File>,
    start: u64,
    source: &Source,
    out: &mpsc::Sender<Outgoing>,
) -> anyhow::Result<()> {
    let mut hasher = blake3::Hasher::new();
    for offset in (0..source.bytes).step_by(PIECE_BYTES as usize) {
        let (room, file) = (out.reserve().await?, file.clone());
        let mut data = vec![0; PIECE_BYTES.min(source.bytes - offset) as usize];
        let data = blocking(move || file.read_exact_at(&mut data, start + offset).map(|()| data));
        let data = data.await?;
        hasher.update(&data);
        room.send(Ok(pb::Piece { data }));
    }
    anyhow::ensure!(Digest::from(hasher.finalize()) == source.digest, "{} is damaged", source.key);
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio_util::sync::CancellationToken;

    use super::*;

    /// With a maker of grants for its one blob, each for a session of its own.
    async fn proxy_of_eight_pieces() -> (BlobProxy, impl Fn(&CancellationToken) -> Grant) {
        let (blobs, blob) = (Blobs::in_memory(), vec![0; 8 * PIECE_BYTES as usize]);
        let source =
            Source { digest: Digest::of(&blob), key: "blob".into(), bytes: blob.len() as u64 };
        blobs.put("blob", blob.into()).await.unwrap();
        let grant = move |ended: &CancellationToken| Grant {
            source: source.clone(),
            is_slice: true,
            is_last_resort: true,
            transfers: tokio::sync::Semaphore::new(1).into(),
            ended: ended.clone(),
        };
        (BlobProxy::new(blobs.clone(), blobs), grant)
    }

    #[tokio::test]
    async fn workers_that_stop_reading_hold_none_of_the_budget_and_share_one_file() {
        let ((blob_proxy, grant), ended) =
            (proxy_of_eight_pieces().await, CancellationToken::new());
        let (source, mut stalled) = (grant(&ended).source, Vec::new());
        for _ in 0..12 {
            let mut pieces = blob_proxy.start(grant(&ended));
            pieces.recv().await.unwrap().unwrap();
            stalled.push(pieces);
        }
        assert!(blob_proxy.budget.try_take(BUDGET_BYTES).is_some());
        assert!(blob_proxy.spilled.lock().unwrap()[&source.digest].strong_count() >= 12);
        let pieces = async |from: &mut mpsc::Receiver<Outgoing>| {
            let rest = futures::stream::poll_fn(|context| from.poll_recv(context));
            1 + futures::StreamExt::count(rest).await
        };
        assert_eq!(pieces(&mut stalled[0]).await, 8);
        ended.cancel();
        tokio::task::yield_now().await;
        assert!(pieces(&mut stalled[1]).await < 8, "a transfer ends with its session");
    }

    #[tokio::test]
    async fn a_slice_that_is_held_is_served_whole_though_its_file_is_damaged() {
        let (folder, slice) = (tempfile::tempdir().unwrap(), vec![0; 8 * PIECE_BYTES as usize]);
        let blobs = Blobs::in_folder(folder.path().into()).unwrap();
        blobs.put("pack", vec![1; slice.len()].into()).await.unwrap();
        blobs.hold("pack", slice.clone().into());
        let mut grant = proxy_of_eight_pieces().await.1(&CancellationToken::new());
        grant.source.key = shardproof_store::part_key("pack", 0..grant.source.bytes);
        let (mut pieces, mut served) =
            (BlobProxy::new(blobs.clone(), blobs).start(grant), Vec::new());
        while let Some(piece) = pieces.recv().await {
            served.extend(piece.unwrap().data);
        }
        assert!(served == slice);
    }

    #[tokio::test]
    async fn one_whose_file_is_sound_needs_no_temporary_file() {
        let (folder, slice) = (tempfile::tempdir().unwrap(), vec![0; 8 * PIECE_BYTES as usize]);
        let blobs = Blobs::in_folder(folder.path().into()).unwrap();
        blobs.put("pack", slice.clone().into()).await.unwrap();
        blobs.hold("pack", slice.into());
        let mut source = proxy_of_eight_pieces().await.1(&CancellationToken::new()).source;
        source.key = shardproof_store::part_key("pack", 0..source.bytes);
        let blob_proxy = BlobProxy::new(blobs.clone(), blobs.clone());
        blob_proxy.open(&blobs, &source).await.unwrap();
        assert!(blob_proxy.spilled.lock().unwrap().is_empty());
    }

    #[tokio::test]
    async fn a_transfer_that_its_sessions_end_cuts_short_ends_with_an_error() {
        let (blob_proxy, grant) = proxy_of_eight_pieces().await;
        for taken in [0, 3] {
            let ended = CancellationToken::new();
            let mut pieces = blob_proxy.start(grant(&ended));
            for _ in 0..taken {
                pieces.recv().await.unwrap().unwrap();
            }
            ended.cancel();
            let error = loop {
                if let Err(error) = pieces.recv().await.expect("a part passed for the whole") {
                    break error;
                }
            };
            assert_eq!(error.code(), tonic::Code::Aborted);
        }
    }
}
