//! Finding the leader. A worker logs in at every coordinator and waits. Whichever comes to lead
//! says so on the connection that is already open, so a failover needs no timeout at the worker,
//! no polling and no handshake.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use shardproof_protocol::wire::pb;
use shardproof_protocol::{LatestMark, Order};
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status, Streaming};

use super::backoff::Backoff;
use super::dial::{Dialer, Line};
use super::fetch::Relay;

/// One worker may have every line of several receipts.
const MAX_MAIL_BYTES: usize = 32 << 20;
/// Before an inquiry is repeated that the leader could not answer.
const INQUIRY_PAUSE: Duration = Duration::from_secs(1);

/// A session that a leader has offered. Dropping it ends it.
pub(super) struct Session {
    pub epoch: u64,
    pub relay: Arc<Relay>,
    line: Line,
    mark: Arc<LatestMark>,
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
            *mark = Some(self.mark.token());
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

    /// Passes on the worker's notes about its pay. A coordinator of an earlier build has none.
    pub fn ask_for_notes(
        &mut self,
        place: pb::Cursor,
        inquiries: Vec<pb::Inquiry>,
        to: mpsc::Sender<pb::Mail>,
    ) {
        let Line { client, login } = self.line.clone();
        let mut client = client.max_decoding_message_size(MAX_MAIL_BYTES);
        self.notes = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let Ok(mail) = client.notes(login.call(place)).await else {
                return tracing::info!("this coordinator sends no notes about pay");
            };
            let mut mail = mail.into_inner();
            let notes = async {
                while let Ok(Some(mail)) = mail.message().await
                    && to.send(mail).await.is_ok()
                {}
            };
            let answers = async {
                for inquiry in inquiries {
                    loop {
                        match client.inquire(login.call(inquiry.clone())).await {
                            Ok(mail) => break drop(to.send(mail.into_inner()).await),
                            Err(error) if error.code() == Code::Unavailable => {
                                tokio::time::sleep(INQUIRY_PAUSE).await
                            }
                            Err(_) => return,
                        }
                    }
                }
            };
            tokio::join!(notes, answers);
        })));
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

/// Offers each session that one coordinator grants, for ever.
pub(super) async fn keep_linked(
    dialer: Arc<Dialer>,
    mark: Arc<LatestMark>,
    offers: mpsc::Sender<Session>,
) {
    let (mut last_trouble, mut backoff) = (String::new(), Backoff::default());
    loop {
        let Err(error) =
            link(&dialer, mark.clone(), &offers, &mut last_trouble, &mut backoff).await;
        let status = error.downcast_ref::<Status>();
        if status.is_some_and(|status| status.code() == Code::Ok) {
            continue;
        }
        let trouble = status.map_or_else(|| format!("{error:#}"), |status| status.message().into());
        if trouble != last_trouble {
            tracing::warn!(coordinator = %dialer.url, "{trouble}");
            last_trouble = trouble;
        }
        tokio::time::sleep(backoff.after(&error)).await;
    }
}

async fn link(
    dialer: &Arc<Dialer>,
    mark: Arc<LatestMark>,
    offers: &mpsc::Sender<Session>,
    last_trouble: &mut String,
    backoff: &mut Backoff,
) -> Result<std::convert::Infallible> {
    let mut line = dialer.dial().await.context("cannot connect")?;
    let (reports, outbound) = mpsc::unbounded_channel();
    let call = line.login.call(UnboundedReceiverStream::new(outbound));
    let mut orders = line.client.session(call).await?.into_inner();
    backoff.logged_in();
    let epoch = orders.message().await?.context("the coordinator hung up")?.into_welcome()?;
    last_trouble.clear();
    let (ended, why) = oneshot::channel();
    let relay = Arc::new(Relay::new(dialer.clone()));
    let session =
        Session { epoch, relay, line, mark, notes: None, reports, orders, ended: Some(ended) };
    offers.send(session).await.ok().context("stopping")?;
    Err(why.await?.into())
}
