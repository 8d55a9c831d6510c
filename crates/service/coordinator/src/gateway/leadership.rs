//! Connects the gateway to this coordinator's terms of leadership.

use std::convert::Infallible;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use shardproof_protocol::api::ApiError;
use shardproof_protocol::wire::pb::{Cursor, Inquiry, Mail};
use shardproof_protocol::{Address, Hello, Order, Report};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::{CellEndpoint, Gateway, GatewayConfig, LeaderHandle, Reports, Shared};
use crate::{Cells, Leader, Node, Session, ledger::Revoked, payroll::Payroll};

const POLL: Duration = Duration::from_millis(10);
/// A worker that waits sends a ping every two seconds. A cut connection stays open for much longer.
const SILENCE: Duration = Duration::from_secs(4);

type Announce = watch::Sender<Option<(u64, Arc<dyn LeaderHandle>)>>;

/// Serves workers until `shutdown`. While this coordinator does not lead their cell, they wait.
#[shardproof_store::boxed]
pub async fn serve(
    cells: Cells,
    config: GatewayConfig,
    shutdown: futures::future::BoxFuture<'static, ()>,
) -> anyhow::Result<()> {
    let secret = |node: &Node| node.metadata.has_standbys().then(|| node.resources.secret());
    let (first, (announce, terms)) = (cells.opened(0).await, watch::channel(None));
    let (blobs, key_blobs) = (first.blobs().clone(), first.key_blobs().clone());
    let gateway = Gateway::bind(&config, blobs, key_blobs, secret(&first), terms)?;
    tracing::info!(address = %gateway.address()?, "listening for workers");
    let (shared, mut others) = (gateway.shared.clone(), JoinSet::new());
    shared.cells.get_or_init(|| cells.clone());
    let open_others = async {
        for cell in 1.. {
            let (node, (announce, terms)) = (cells.opened(cell).await, watch::channel(None));
            let (blobs, key_blobs) = (node.blobs().clone(), node.key_blobs().clone());
            let (endpoint, cells) =
                (CellEndpoint::new(blobs, key_blobs, secret(&node), terms), cells.clone());
            shared.endpoints.send_modify(|all| all.push(endpoint));
            let shared = shared.clone();
            others.spawn(async move {
                tokio::join!(follow(&shared, &cells, &node, announce), node.blobs().find_rations())
            });
        }
    };
    tokio::select! {
        never = gateway.serve() => match never {},
        never = follow(&shared, &cells, &first, announce) => match never {},
        () = open_others => Ok(()),
        () = shutdown => Ok(()),
    }
}

/// Does the gateway's part in one cell.
async fn follow(shared: &Shared, cells: &Cells, node: &Node, announce: Announce) -> Infallible {
    let served = shared.endpoints.borrow()[node.cell() as usize].blob_proxy.served.clone();
    let count_workers = async {
        loop {
            for (shown, count) in node.vitals.served_bytes.iter().zip(&*served) {
                shown.store(count.load(Relaxed), Relaxed);
            }
            node.vitals
                .workers
                .store(cells.count_welcome(shared.limiter.members(SILENCE)), Relaxed);
            tokio::time::sleep(SILENCE / 8).await;
        }
    };
    let terms = announce_terms(shared, cells, node, announce);
    futures::future::join(terms, count_workers).await.0
}

async fn announce_terms(
    shared: &Shared,
    cells: &Cells,
    node: &Node,
    announce: Announce,
) -> Infallible {
    let hearing = shared.endpoints.borrow()[node.cell() as usize].hearing.clone();
    // A worker's first home depends on the number of cells, so all must have their counters.
    let may_welcome = async |leader: Leader| {
        hearing.send_replace(Some(leader.clone()));
        tokio::select! { () = cells.informed(&leader) => {}, () = leader.ended() => return false }
        let count = cells.count() as usize;
        shared.endpoints.subscribe().wait_for(|all| all.len() >= count).await.is_ok()
    };
    loop {
        if let Ok(leader) = node.leader()
            && may_welcome(leader.clone()).await
            && let Ok(revoked) = leader.revoked().await
            && let Ok(payroll) = Payroll::new(leader.clone()).await.map(Arc::new)
        {
            let (strain, spares_bucket) = watch::channel(false);
            let term = Leading {
                leader: leader.clone(),
                revoked,
                spares_bucket,
                payroll: payroll.clone(),
            };
            announce.send_replace(Some((leader.epoch, Arc::new(term))));
            tokio::select! {
                () = leader.ended() => {}
                never = payroll.run() => match never {},
                never = leader.follow_strain(strain) => match never {},
            }
            announce.send_replace(None);
        }
        hearing.send_if_modified(|leader| leader.take().is_some());
        tokio::time::sleep(POLL).await;
    }
}

struct Leading {
    leader: Leader,
    revoked: watch::Receiver<Revoked>,
    spares_bucket: watch::Receiver<bool>,
    payroll: Arc<Payroll>,
}

#[async_trait]
impl LeaderHandle for Leading {
    async fn join(
        &self,
        worker: Address,
        hello: Hello,
        orders: mpsc::Sender<Order>,
    ) -> Result<Box<dyn Reports>, ApiError> {
        Ok(Box::new(self.leader.join(worker, hello, orders).await?))
    }

    fn notes(&self, worker: Address, from: Cursor) -> mpsc::Receiver<Mail> {
        self.payroll.clone().open(worker, from)
    }

    async fn inquire(&self, worker: Address, inquiry: Inquiry) -> Result<Mail, ApiError> {
        self.payroll.inquire(worker, inquiry).await
    }

    async fn hear(&self, worker: Address, token: &str) -> Result<(), ApiError> {
        self.leader.hear(token, Some(worker)).await
    }

    fn token(&self) -> Option<String> {
        Some(self.leader.token())
    }

    fn spares_bucket(&self) -> bool {
        *self.spares_bucket.borrow()
    }

    fn revoked(&self) -> watch::Receiver<Revoked> {
        self.revoked.clone()
    }
}

#[async_trait]
impl Reports for Session {
    async fn report(&self, report: Report) {
        Session::report(self, report).await;
    }
}
