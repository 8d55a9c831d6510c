//! Connects the gateway to this coordinator's terms of leadership.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use shardproof_protocol::api::ApiError;
use shardproof_protocol::wire::pb::{Cursor, Inquiry, Mail};
use shardproof_protocol::{Address, Hello, Order, Report};
use tokio::sync::{mpsc, watch};

use super::{Gateway, GatewayConfig, Reports, Term};
use crate::{Leader, Node, Session, ledger::Revoked, payroll::Payroll};

const POLL: Duration = Duration::from_millis(10);

/// Serves workers until `shutdown`. While this coordinator does not lead, they wait.
pub async fn serve(
    node: Node,
    config: GatewayConfig,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let (announce, terms) = watch::channel(None);
    let secret = node.metadata.has_standbys().then(|| node.shop.identity.secret());
    let gateway =
        Gateway::bind(&config, node.blobs().clone(), node.key_blobs().clone(), secret, terms)?;
    tracing::info!(address = %gateway.address()?, "listening for workers");
    tokio::select! {
        never = gateway.serve() => match never {},
        never = follow(&node, announce) => match never {},
        () = shutdown => Ok(()),
    }
}

async fn follow(node: &Node, announce: watch::Sender<Option<(u64, Arc<dyn Term>)>>) -> Infallible {
    loop {
        if let Ok(leader) = node.leader()
            && let Ok(revoked) = leader.revoked().await
            && let Ok(payroll) = Payroll::new(leader.clone()).await.map(Arc::new)
        {
            let term = Leading { leader: leader.clone(), revoked, payroll: payroll.clone() };
            announce.send_replace(Some((leader.epoch, Arc::new(term))));
            tokio::select! { () = leader.ended() => {}, never = payroll.run() => match never {} }
            announce.send_replace(None);
        }
        tokio::time::sleep(POLL).await;
    }
}

struct Leading {
    leader: Leader,
    revoked: watch::Receiver<Revoked>,
    payroll: Arc<Payroll>,
}

#[async_trait]
impl Term for Leading {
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
        self.leader.token()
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
