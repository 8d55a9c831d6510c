//! Passes blobs on to workers that cannot read the store themselves, within a fixed budget of
//! memory however many ask and however slowly they read.

use std::sync::Arc;
use std::time::Duration;

use shardproof_protocol::wire::pb;
use shardproof_store::Blobs;
use tokio::sync::{Semaphore, mpsc};
use tonic::Status;

use super::grants::Grant;

const BUDGET_KIB: u32 = 256 << 10;
const PIECE_BYTES: usize = 128 << 10;
/// A transfer that takes longer gives up its share of the budget, and reads the blob again when
/// the worker is ready for more. So a worker that stops reading holds a few pieces, and no blob.
const TURN: Duration = Duration::from_secs(2);

type Outgoing = Result<pb::Piece, Status>;

#[derive(Clone)]
pub(super) struct Relay {
    blobs: Blobs,
    key_blobs: Blobs,
    budget: Arc<Semaphore>,
}

impl Relay {
    pub fn new(blobs: Blobs, key_blobs: Blobs) -> Self {
        Self { blobs, key_blobs, budget: Arc::new(Semaphore::new(BUDGET_KIB as usize)) }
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
            }
        });
        pieces
    }

    async fn transfer(&self, grant: &Grant, out: &mpsc::Sender<Outgoing>) -> Result<(), Status> {
        let store = if grant.is_slice { &self.blobs } else { &self.key_blobs };
        let share = grant.source.bytes.div_ceil(1 << 10).min(BUDGET_KIB.into()) as u32;
        let _slot = grant.transfers.acquire().await;
        let mut sent = 0;
        while out.reserve().await.is_ok() {
            let _share = self.budget.acquire_many(share).await;
            let blob = store.get(&grant.source.key).await.map_err(|error| {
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
