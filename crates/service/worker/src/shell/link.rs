//! Finding the leader. A worker logs in at every coordinator and waits. Whichever comes to lead
//! its cell says so on the connection that is already open, so a failover needs no timeout at the worker,
//! no polling and no handshake.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use shardproof_protocol::Order;
use shardproof_protocol::wire::{MAX_SEEN, SEEN_HEADER, pb};
use shardproof_system::LatestMark;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status, Streaming};

use super::dial::{Dialer, Line};
use super::fetch::ProxyClient;
use super::mail::Errand;
use super::redial::Redial;

/// A cell may accept a worker's answers after it has moved, and says so only once.
pub(super) const LINGERING: Duration = Duration::from_secs(10);

/// A session that a leader has offered. Dropping it ends it.
pub(super) struct Session {
    pub cell: u32,
    pub epoch: u64,
    pub relay: Arc<ProxyClient>,
    line: Line,
    /// Of its cell. The shell sets it as it takes the offer.
    pub mark: Arc<LatestMark>,
    /// Lasts as long as the session.
    notes: Option<AbortOnDropHandle<()>>,
    /// Never long: a coordinator that stops reading stops giving orders, or misses a ping.
    reports: mpsc::UnboundedSender<pb::FromWorker>,
    orders: Streaming<pb::ToWorker>,
    /// `None` once its link has been told to open the next session.
    ended: Option<oneshot::Sender<Status>>,
}

impl Session {
    pub fn send(&self, message: impl Into<pb::FromWorker>) {
        let mut message = message.into();
        if let Some(mark) = message.mark() {
            *mark = self.mark.token();
        }
        // If the connection is gone, `next_order` is about to say so.
        let _ = self.reports.send(message);
    }

    /// With it come the inputs that were enclosed: some or none for each source.
    pub async fn next_order(&mut self) -> Result<(Order, Vec<Option<Vec<u8>>>), Status> {
        let mut message = loop {
            let message =
                self.orders.message().await?.ok_or(Status::unavailable("the session ended"))?;
            message.mark.iter().for_each(|token| self.mark.keep(token));
            if message.kind.is_some() || message.mark.is_none() {
                break message;
            }
        };
        let enclosed = message.take_enclosed();
        Ok((message.into_order()?, enclosed))
    }

    /// Passes on the worker's notes about its pay.
    pub fn ask_for_notes(&mut self, errand: Errand) {
        self.notes = Some(AbortOnDropHandle::new(tokio::spawn(errand.follow(self.line.clone()))));
    }

    /// Lets those go on for a while after the session.
    pub fn linger(&mut self) {
        let notes = self.notes.take();
        tokio::spawn(async move {
            tokio::time::sleep(LINGERING).await;
            drop(notes);
        });
    }

    pub fn end(self, why: Status) {
        self.relay.close();
        let _ = self.ended.map(|ended| ended.send(why));
    }

    pub fn renew(&mut self) {
        let _ = self.ended.take().map(|ended| ended.send(Status::ok("renewed")));
    }

    pub fn yields_to(&self, offer: &Self) -> bool {
        self.epoch < offer.epoch || self.epoch == offer.epoch && self.ended.is_none()
    }

    /// Returns once the coordinator has read every report.
    pub async fn flush(mut self) {
        drop(self.reports);
        while let Ok(Some(_)) = self.orders.message().await {}
    }
}

/// The latest mark of each cell, in their order.
pub(super) type Marks = Arc<[Arc<LatestMark>]>;

/// What a worker shows each coordinator as it logs in. A session that it declines gets no hello, and
/// that is just what it does with the offer of stores that a restore has replaced.
fn seen(marks: &Marks) -> Vec<String> {
    let tokens = marks.iter().map(|mark| mark.token()).enumerate();
    let mut all = Vec::from_iter(tokens.filter(|(_, token)| !token.is_empty()));
    all.shuffle(&mut rand::rng());
    all.into_iter().take(MAX_SEEN).map(|(cell, token)| format!("{cell}:{token}")).collect()
}

/// Offers each session that one coordinator grants, for ever. `refused` is told when it will not have
/// the ticket.
pub(super) async fn keep_linked(
    dialer: Arc<Dialer>,
    marks: Marks,
    mut seek: watch::Receiver<pb::Seek>,
    offers: mpsc::Sender<Session>,
    refused: Arc<Notify>,
) {
    let (mut last_trouble, mut redial) = (String::new(), Redial::default());
    loop {
        let Err(error) =
            link(&dialer, &marks, &mut seek, &offers, &mut last_trouble, &mut redial).await;
        let status = error.downcast_ref::<Status>();
        match status.map(Status::code) {
            Some(Code::Ok) => continue,
            Some(Code::Unauthenticated) => refused.notify_one(),
            _ => {}
        }
        let trouble = status.map_or_else(|| format!("{error:#}"), |status| status.message().into());
        if trouble != last_trouble {
            tracing::warn!(coordinator = %dialer.url, "{trouble}");
            last_trouble = trouble;
        }
        tokio::time::sleep(redial.after(&error)).await;
    }
}

async fn link(
    dialer: &Arc<Dialer>,
    marks: &Marks,
    seek: &mut watch::Receiver<pb::Seek>,
    offers: &mpsc::Sender<Session>,
    last_trouble: &mut String,
    redial: &mut Redial,
) -> Result<std::convert::Infallible> {
    let mut line = dialer.dial().await.context("cannot connect")?;
    let (reports, outbound) = mpsc::unbounded_channel();
    let mut call = line.login.call(UnboundedReceiverStream::new(outbound));
    seek.borrow_and_update().add_to(call.metadata_mut());
    for seen in seen(marks).iter().flat_map(|seen| seen.parse()) {
        call.metadata_mut().append(SEEN_HEADER, seen);
    }
    let mut orders = line.client.session(call).await?.into_inner();
    redial.logged_in();
    let (cell, epoch) = loop {
        tokio::select! {
            first = orders.message() => break first?.context("the coordinator hung up")?.into_welcome()?,
            Ok(()) = seek.changed() => drop(reports.send((*seek.borrow_and_update()).into())),
        }
    };
    last_trouble.clear();
    let (ended, why) = oneshot::channel();
    let relay = Arc::new(ProxyClient::new(dialer.clone(), Some(line.clone())));
    let mark = Arc::new(LatestMark::open(None));
    let session = Session {
        cell,
        epoch,
        relay,
        line,
        mark,
        notes: None,
        reports,
        orders,
        ended: Some(ended),
    };
    offers.send(session).await.ok().context("stopping")?;
    Err(why.await?.into())
}
