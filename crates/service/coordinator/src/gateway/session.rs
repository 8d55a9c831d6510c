//! One worker's session: it waits until this coordinator leads a cell that the worker seeks, and
//! lasts for that term at most.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures::{FutureExt, future::join_all, future::select_all};
use shardproof_digest::Digest;
use shardproof_protocol::api::ErrorCode;
use shardproof_protocol::wire::{MAX_SEEN, SEEN_HEADER, pb};
use shardproof_protocol::{Address, Admitted, NotAdmitted, Order, Report};
use tokio::{sync::mpsc, time::Instant};
use tonic::{Status, Streaming};

use super::delivery::KeysFrom;
use super::{
    CellEndpoint, LeaderHandle, LeaderHandles, Shared, delivery, rate_limiter::RateLimiter,
};
use crate::{
    connection_limits::Pass,
    ledger::{Revoked, is_revoked},
};

/// A worker this far behind with its orders is not reading them, and loses its session.
const MAX_UNSENT_ORDERS: usize = 1 << 14;
/// Orders that are ready together leave in one write.
const OUTBOX: usize = 32;
/// A worker that gets no orders is told of the latest mark this often.
const TOKEN_PERIOD: Duration = Duration::from_secs(1);
/// A worker that logged in longer ago may have seen later marks since, so a hearing still awaits it.
const FRESH: Duration = Duration::from_secs(3);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// After answering a request, a worker cannot be pushed out of a full gateway for this long.
const TENURE: Duration = Duration::from_secs(600);

type Outgoing = Result<pb::ToWorker, Status>;

pub(super) fn start(
    shared: Arc<Shared>,
    Admitted { worker, until }: Admitted,
    pass: Arc<Pass<Address>>,
    rate_limiter: Arc<RateLimiter>,
    endpoint: Arc<OnceLock<Arc<CellEndpoint>>>,
    call: tonic::Request<Streaming<pb::FromWorker>>,
) -> mpsc::Receiver<Outgoing> {
    let (outbox, outbound) = mpsc::channel(OUTBOX);
    let seen = call.metadata().get_all(SEEN_HEADER).iter().take(MAX_SEEN).filter_map(|header| {
        let (cell, token) = header.to_str().ok()?.split_once(':')?;
        Some((cell.parse::<usize>().ok()?, token.to_owned()))
    });
    let mut seen = BTreeMap::from_iter(seen.map(|(cell, token)| (cell, (token, Some(worker)))));
    // Any cell's token can show that the service was founded again.
    if let Some((token, _)) = seen.values().next().cloned() {
        for cell in 0..shared.endpoints.borrow().len() {
            seen.entry(cell).or_insert_with(|| (token.clone(), None));
        }
    }
    let show = |(cell, (token, worker))| show_mark(shared.clone(), worker, cell, token);
    let seen = join_all(seen.into_iter().map(show)).then(|_| std::future::pending::<Infallible>());
    let (seek, inbound) = (pb::Seek::from_headers(call.metadata()), call.into_inner());
    tokio::spawn(async move {
        let mut session = Session {
            shared,
            worker,
            pass,
            rate_limiter,
            endpoint,
            early: None,
            inbound,
            outbox: outbox.clone(),
        };
        tokio::select! {
            Err(why) = session.run(seek, until) => {
                tracing::info!(%worker, why = why.message(), "a session ended");
                drop(session);
                let _ = outbox.send(Err(why)).await;
            }
            () = outbox.closed() => {}
            never = seen => match never {},
        }
    });
    outbound
}

/// Shows a worker's token to each term of that cell here. The worker may decline that term's session,
/// or serve another cell, and the term would then never learn that its stores were put back. A hearing no
/// longer awaits the `worker` after that.
async fn show_mark(
    shared: Arc<Shared>,
    worker: Option<Address>,
    cell: usize,
    token: String,
) -> Option<()> {
    let (mut endpoints, shown) = (shared.endpoints.subscribe(), Instant::now());
    let mut terms =
        endpoints.wait_for(|all| cell < all.len()).await.ok()?[cell].hearing.subscribe();
    loop {
        let term = terms.borrow_and_update().clone();
        if let Some(leader) = term {
            let (token, worker) = (token.clone(), worker.filter(|_| shown.elapsed() < FRESH));
            // A worker that declines hangs up at once, which must not cut the alarm short.
            drop(tokio::spawn(async move { leader.hear(&token, worker).await }).await);
        }
        terms.changed().await.ok()?;
    }
}

struct Session {
    shared: Arc<Shared>,
    worker: Address,
    pass: Arc<Pass<Address>>,
    rate_limiter: Arc<RateLimiter>,
    /// Tells the connection which cell has welcomed the worker.
    endpoint: Arc<OnceLock<Arc<CellEndpoint>>>,
    /// A hello that has come before the welcome.
    early: Option<pb::FromWorker>,
    inbound: Streaming<pb::FromWorker>,
    outbox: mpsc::Sender<Outgoing>,
}

/// A worker whose answer got it banned must not keep its place by that answer.
impl Drop for Session {
    fn drop(&mut self) {
        self.pass.protect(Duration::ZERO);
    }
}

fn left() -> Status {
    Status::cancelled("the worker left")
}

impl Session {
    /// Returns once this coordinator leads a cell that the worker seeks.
    async fn await_cell(&mut self, mut seek: pb::Seek) -> Result<(u32, Arc<CellEndpoint>), Status> {
        let mut endpoints = self.shared.endpoints.subscribe();
        loop {
            let all = endpoints.borrow_and_update().clone();
            let mut terms = Vec::from_iter(all.iter().map(|endpoint| endpoint.terms.clone()));
            let epoch =
                |terms: &mut LeaderHandles| terms.borrow_and_update().as_ref().map(|term| term.0);
            if let Some(cell) =
                seek.choose(self.worker, &Vec::from_iter(terms.iter_mut().map(epoch)))
            {
                return Ok((cell, all[cell as usize].clone()));
            }
            let changes =
                select_all(Vec::from_iter(terms.iter_mut().map(|it| it.changed().boxed())));
            tokio::select! {
                (changed, ..) = changes => changed.map_err(|_| Status::unavailable("this coordinator is stopping"))?,
                _ = endpoints.changed() => {}
                message = self.inbound.message(), if self.early.is_none() => {
                    let message = message?.ok_or_else(left)?;
                    match message.as_seek() {
                        Some(news) => seek = news,
                        None => self.early = Some(message),
                    }
                    self.rate_limiter.items(1).await;
                }
            }
        }
    }

    /// The worker's first message but for those that it sent before it had the welcome.
    async fn first_message(&mut self) -> Result<pb::FromWorker, Status> {
        while self.early.is_none() {
            let message = self.inbound.message().await?.ok_or_else(left)?;
            match message.as_seek() {
                Some(_) => self.rate_limiter.items(1).await,
                None => self.early = Some(message),
            }
        }
        self.early.take().ok_or_else(left)
    }

    /// `expires` is that of the worker's ticket, if it needs one.
    async fn run(&mut self, seek: pb::Seek, expires: Option<u64>) -> Result<Infallible, Status> {
        let over = || Status::unavailable("this coordinator no longer leads");
        let (cell, endpoint) = self.await_cell(seek).await?;
        let mut terms = self.endpoint.get_or_init(|| endpoint.clone()).terms.clone();
        let (epoch, term) = terms.borrow_and_update().clone().ok_or_else(over)?;
        let (worker, mut revoked) = (self.worker, term.revoked());
        let is_revoked =
            |all: &Revoked| expires.is_some_and(|expires| is_revoked(all, worker, expires));
        tokio::select! {
            biased;
            true = async { revoked.wait_for(is_revoked).await.is_ok() } => {
                Err(Status::unauthenticated(NotAdmitted::Revoked.to_string()))
            }
            ended = self.serve(pb::ToWorker::welcome(cell, epoch), &endpoint, &*term) => ended,
            _ = terms.changed() => Err(over()),
        }
    }

    async fn serve(
        &mut self,
        welcome: pb::ToWorker,
        endpoint: &CellEndpoint,
        term: &dyn LeaderHandle,
    ) -> Result<Infallible, Status> {
        self.outbox.send(Ok(welcome)).await.map_err(|_| left())?;
        let first = tokio::time::timeout(HELLO_TIMEOUT, self.first_message()).await;
        let mut first = first.map_err(|_| Status::deadline_exceeded("no hello came"))??;
        let Self { shared, worker, pass, rate_limiter, inbound, outbox, .. } = self;
        let (shown, hello) = (first.mark().cloned().unwrap_or_default(), first.into_hello()?);
        let heard = term.hear(*worker, &shown).await;
        heard.map_err(|error| Status::unavailable(error.message))?;
        let told = Mutex::new(shown);
        let news = || {
            let mut told = told.lock().expect("no holder panics");
            term.token().filter(|token| *token != *told).inspect(|token| told.clone_from(token))
        };
        let listed = hello.keys.len() + hello.chunks.len();
        let (orders, mut unsent) = mpsc::channel(MAX_UNSENT_ORDERS);
        let reports =
            term.join(*worker, hello, orders).await.map_err(|error| match error.code {
                ErrorCode::Forbidden => Status::permission_denied(error.message),
                _ => Status::unavailable(error.message),
            })?;
        rate_limiter.joined(listed);
        tracing::info!(%worker, "a worker joined");
        let grants = endpoint.grants.open(*worker);
        let last_asked = Mutex::new(None);
        let last_asked = || last_asked.lock().expect("no holder panics");
        let down = async {
            while let Some(order) = unsent.recv().await {
                let last = matches!(order, Order::Dismiss { .. });
                rate_limiter.ordered(&order);
                let is_new = grants.apply(&order);
                let keys_from = match shared.endpoints.borrow().len() {
                    _ if term.spares_bucket() => KeysFrom::Coordinators,
                    1 => KeysFrom::Standbys,
                    _ => KeysFrom::Bucket,
                };
                let message = delivery::message(endpoint, *worker, order, &is_new, keys_from);
                if let Some(pb::to_worker::Kind::Assign(assign)) = &message.kind {
                    *last_asked() = Some(Digest::of(&assign.request));
                }
                if outbox.send(Ok(pb::ToWorker { mark: news(), ..message })).await.is_err() || last
                {
                    break;
                }
            }
            Err(Status::unavailable("the coordinator closed the session"))
        };
        let up = async {
            loop {
                let report = inbound.message().await?.ok_or_else(left)?.into_report(*worker)?;
                rate_limiter.report(&report).await;
                if let Report::Reply(reply) = &report
                    && last_asked().take_if(|asked| *asked == reply.request()).is_some()
                {
                    pass.protect(TENURE);
                }
                reports.report(report).await;
            }
        };
        let tokens = async {
            loop {
                tokio::time::sleep(TOKEN_PERIOD).await;
                if let mark @ Some(_) = news() {
                    outbox.send(Ok(pb::ToWorker { kind: None, mark })).await.map_err(|_| left())?;
                }
            }
        };
        tokio::select! { ended = down => ended, ended = up => ended, ended = tokens => ended }
    }
}
