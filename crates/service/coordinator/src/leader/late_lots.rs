//! Answers to lots that an earlier leader had not recorded when it died. Their workers still have them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use shardproof_digest::Digest;
use shardproof_protocol::wire::MAX_MESSAGE_BYTES;
use shardproof_protocol::{Address, Commission, FalseLot, Id, Lot, Order, Recall, Reply, Report};
use shardproof_prover::Examiner;
use tokio::sync::{Mutex, mpsc};

use super::Leader;
use crate::{driver::Driver, proving::HANDING_IN, records::Calculated};

/// For all of one worker's lots. No tab is open for longer.
const PATIENCE: Duration = Duration::from_micros(HANDING_IN);
/// A lot fits in an order.
const MOST_BYTES: usize = MAX_MESSAGE_BYTES + Commission::MAX_ANSWER_BYTES;

/// All workers' answers take turns, so one circuit is in memory at a time.
pub(crate) type LateLots = Mutex<Option<Circuit>>;

pub(crate) struct Circuit {
    shards: Vec<Digest>,
    shard_bytes: Vec<u64>,
    examiner: Arc<Examiner>,
}

/// A session's end of a [`Collector`].
pub(super) struct HandingIn {
    tabs: BTreeSet<Id>,
    pieces: mpsc::Sender<Bytes>,
}

struct Collector {
    leader: Leader,
    worker: Address,
    /// It must not keep the session open.
    orders: mpsc::WeakSender<Order>,
    pieces: mpsc::Receiver<Bytes>,
    circuit: Arc<LateLots>,
}

impl Leader {
    /// Starts to ask a worker that has just joined, if any tab is open.
    pub(super) fn recall_lots(
        &self,
        driver: &mut Driver,
        worker: Address,
        orders: &mpsc::Sender<Order>,
    ) -> Option<HandingIn> {
        let open = Some(driver.core.proving(|it| it.open_tabs())).filter(|it| !it.is_empty())?;
        let (circuit, (to, pieces)) =
            (driver.late_lots.upgrade().unwrap_or_default(), mpsc::channel(1));
        driver.late_lots = Arc::downgrade(&circuit);
        let (leader, orders, tabs) =
            (self.clone(), orders.downgrade(), open.iter().map(|it| it.0).collect());
        let collector = Collector { leader, worker, orders, pieces, circuit };
        tokio::spawn(tokio::time::timeout(PATIENCE, collector.collect(open)));
        Some(HandingIn { tabs, pieces: to })
    }
}

impl HandingIn {
    pub(super) fn takes(&self, report: &Report) -> bool {
        let Report::Recalled(recall, piece) = report else { return false };
        let is_of_tab = self.tabs.contains(&recall.run) && !self.pieces.is_closed();
        if is_of_tab {
            // Only a piece that nobody asked for finds no room.
            drop(self.pieces.try_send(piece.clone()));
        }
        is_of_tab
    }
}

impl Collector {
    /// It stops at the first thing that is wrong.
    async fn collect(mut self, tabs: Vec<(Id, Calculated)>) -> Option<()> {
        for (run, Calculated { cut, mut offered, .. }) in tabs {
            let held = self.recall(run, Recall::LOTS).await?;
            for &digest in held.as_chunks().0 {
                if offered.remove(&Digest(digest)) {
                    let (lot, reply) = self.recall_answer(run, Digest(digest)).await?;
                    self.examine(cut, lot, reply).await?;
                }
            }
        }
        Some(())
    }

    async fn recall_answer(&mut self, run: Id, digest: Digest) -> Option<(Lot, Reply)> {
        let FalseLot { lot, answer, signature, .. } =
            FalseLot::from_bytes(&self.recall(run, digest).await?).ok()?;
        let claim = Lot::claim(digest, Digest::of(&answer));
        let reply = Reply::check(self.worker, claim, answer, signature)?;
        (lot.digest() == digest).then_some((lot, reply))
    }

    async fn recall(&mut self, run: Id, slice: Digest) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        while bytes.len() <= MOST_BYTES {
            let recall = Recall { run, slice, offset: bytes.len() as u64 };
            self.orders.upgrade()?.try_send(Order::Recall(recall)).ok()?;
            let piece = self.pieces.recv().await?;
            bytes.extend_from_slice(&piece);
            if piece.len() < Recall::PIECE_BYTES {
                return Some(bytes);
            }
        }
        None
    }

    async fn examine(&self, cut: Digest, lot: Lot, reply: Reply) -> Option<()> {
        let (&Self { ref leader, worker, .. }, mut turn) = (self, self.circuit.lock().await);
        let circuit = match turn.take().filter(|it| it.shards == lot.shards) {
            Some(circuit) => circuit,
            None => self.read(lot.shards.clone()).await?,
        };
        let Circuit { examiner, shard_bytes, .. } = turn.insert(circuit);
        let (examiner, asked, answer) = (examiner.clone(), lot.clone(), reply.answer().clone());
        if leader.resources.compute(move || asked.examine(&examiner, &answer)).await.ok()?.is_none()
        {
            drop(leader.accuse_of_lot(lot, reply, cut, shard_bytes.clone()).await);
            return None;
        }
        leader.tell(move |driver| driver.core.proving(|it| it.hand_in(worker, &lot))).await;
        Some(())
    }

    async fn read(&self, shards: Vec<Digest>) -> Option<Circuit> {
        let resources = &self.leader.resources;
        let bytes = try_join_all(shards.iter().map(|&it| resources.key(it))).await.ok()?;
        let shard_bytes = bytes.iter().map(|it| it.len() as u64).collect();
        let examiner = resources.compute(move || Examiner::new(&bytes)).await.ok()??.into();
        Some(Circuit { shards, shard_bytes, examiner })
    }
}
