//! Passes blobs on to workers that cannot read the store themselves, within a fixed budget of
//! memory however many ask and however slowly they read.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardproof_circuit::Digest;
use shardproof_protocol::{Source, wire::pb};
use shardproof_store::Blobs;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use tonic::Status;

use super::grants::Grant;

const BUDGET_KIB: u32 = 256 << 10;
const PIECE_BYTES: usize = 128 << 10;
/// A transfer that takes longer gives up its share of the budget, and reads the blob again when
/// the worker is ready for more. So a worker that stops reading holds a few pieces, and no blob.
const TURN: Duration = Duration::from_secs(2);
/// Workers that cannot reach the store at all must not have every key read from it each time.
const BETWEEN_CHECKS: Duration = Duration::from_secs(600);

type Outgoing = Result<pb::Piece, Status>;

#[derive(Clone)]
pub(super) struct Relay {
    blobs: Blobs,
    key_blobs: Blobs,
    budget: Arc<Semaphore>,
    checked: Arc<Mutex<BTreeMap<Digest, Instant>>>,
}

impl Relay {
    pub fn new(blobs: Blobs, key_blobs: Blobs) -> Self {
        let budget = Arc::new(Semaphore::new(BUDGET_KIB as usize));
        Self { blobs, key_blobs, budget, checked: Arc::default() }
    }

    pub fn start(&self, grant: Grant) -> mpsc::Receiver<Outgoing> {
        let (relay, (out, pieces)) = (self.clone(), mpsc::channel(2));
        tokio::spawn(async move {
            let transfer = tokio::select! {
                transfer = relay.transfer(&grant, &out) => transfer,
                () = out.closed() => return,
            };
            if let Err(why) = transfer {
                let _ = out.send(Err(why)).await;
            } else if !grant.is_slice {
                drop(out);
                relay.mend(&grant.source).await;
            }
        });
        pieces
    }

    /// A worker asks us when the store fails it, perhaps because the store's copy is damaged.
    async fn mend(&self, key: &Source) {
        if self.key_blobs.cache_bytes().is_some() && self.is_due(key.digest) {
            let _share = self.budget.acquire_many(share(key)).await;
            if let Err(error) = self.key_blobs.mend(&key.key, key.digest).await {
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

    async fn transfer(&self, grant: &Grant, out: &mpsc::Sender<Outgoing>) -> Result<(), Status> {
        let store = if grant.is_slice { &self.blobs } else { &self.key_blobs };
        let store = store.at_most(grant.source.bytes);
        let _slot = grant.transfers.acquire().await;
        let mut sent = 0;
        while out.reserve().await.is_ok() {
            let _share = self.budget.acquire_many(share(&grant.source)).await;
            let blob =
                store.get(&grant.source.key, grant.source.digest).await.map_err(|error| {
                    tracing::warn!(%error, "cannot read a worker's input");
                    Status::unavailable("the blob store could not supply it")
                })?;
            let turn = async {
                for piece in blob.chunks(PIECE_BYTES).skip(sent) {
                    out.send(Ok(pb::Piece { data: piece.to_vec() })).await.ok()?;
                    sent += 1;
                }
                Some(())
            };
            if tokio::time::timeout(TURN, turn).await.is_ok() {
                break;
            }
        }
        Ok(())
    }
}

fn share(source: &Source) -> u32 {
    source.bytes.div_ceil(1 << 10).min(BUDGET_KIB.into()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn workers_that_stop_reading_stay_within_the_budget_and_give_it_back() {
        let (blobs, blob) = (Blobs::in_memory(), vec![0; 8 * PIECE_BYTES]);
        let digest = Digest::of(&blob);
        blobs.put("blob", blob.into()).await.unwrap();
        let relay = Relay::new(blobs.clone(), blobs);
        // Each is charged for a quarter of the budget.
        let bytes = u64::from(BUDGET_KIB) << 8;
        let source = Source { digest, key: "blob".into(), bytes };
        let start = |_| {
            let transfers = Arc::new(Semaphore::new(1));
            relay.start(Grant { source: source.clone(), is_slice: true, transfers })
        };
        let mut stalled: Vec<_> = (0..12).map(start).collect();
        tokio::time::sleep(TURN / 2).await;
        for served in [4, 8, 12] {
            assert_eq!(stalled.iter().filter(|pieces| !pieces.is_empty()).count(), served);
            tokio::time::sleep(TURN).await;
        }
        assert_eq!(relay.budget.available_permits(), BUDGET_KIB as usize);
        let mut received = 0;
        while let Some(piece) = stalled[0].recv().await {
            received += piece.unwrap().data.len();
        }
        assert_eq!(received, 8 * PIECE_BYTES);
    }
}
