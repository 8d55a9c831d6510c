//! One worker's session: it waits until this coordinator leads, and lasts for that term at most.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardproof_protocol::api::ErrorCode;
use shardproof_protocol::wire::pb;
use shardproof_protocol::{Address, Admitted, NotAdmitted, Order, Report};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{Shared, Term, delivery, toll::Toll};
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
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// After answering a request, a worker cannot be pushed out of a full gateway for this long.
const TENURE: Duration = Duration::from_secs(600);

type Outgoing = Result<pb::ToWorker, Status>;

pub(super) fn start(
    shared: Arc<Shared>,
    Admitted { worker, until }: Admitted,
    pass: Arc<Pass<Address>>,
    toll: Arc<Toll>,
    inbound: Streaming<pb::FromWorker>,
) -> mpsc::Receiver<Outgoing> {
    let (outbox, outbound) = mpsc::channel(OUTBOX);
    tokio::spawn(async move {
        let mut session = Session { shared, worker, pass, toll, inbound, outbox: outbox.clone() };
        tokio::select! {
            Err(why) = session.run(until) => {
                tracing::info!(%worker, why = why.message(), "a session ended");
                drop(session);
                let _ = outbox.send(Err(why)).await;
            }
            () = outbox.closed() => {}
        }
    });
    outbound
}

struct Session {
    shared: Arc<Shared>,
    worker: Address,
    pass: Arc<Pass<Address>>,
    toll: Arc<Toll>,
    inbound: Streaming<pb::FromWorker>,
    outbox: mpsc::Sender<Outgoing>,
}

/// A worker whose answer got it banned must not keep its place by that answer.
impl Drop for Session {
    fn drop(&mut self) {
        self.pass.protect(Duration::ZERO);
    }
}

impl Session {
    /// `expires` is that of the worker's ticket, if it needs one.
    async fn run(&mut self, expires: Option<u64>) -> Result<Infallible, Status> {
        let over = || Status::unavailable("this coordinator no longer leads");
        let mut terms = self.shared.terms.clone();
        let term = terms.wait_for(Option::is_some).await.ok().and_then(|term| term.clone());
        let (epoch, term) = term.ok_or_else(over)?;
        let (worker, mut revoked) = (self.worker, term.revoked());
        let is_revoked =
            |all: &Revoked| expires.is_some_and(|expires| is_revoked(all, worker, expires));
        tokio::select! {
            biased;
            true = async { revoked.wait_for(is_revoked).await.is_ok() } => {
                Err(Status::unauthenticated(NotAdmitted::Revoked.to_string()))
            }
            ended = self.serve(epoch, &*term) => ended,
            _ = terms.changed() => Err(over()),
        }
    }

    async fn serve(&mut self, epoch: u64, term: &dyn Term) -> Result<Infallible, Status> {
        let Self { shared, worker, pass, toll, inbound, outbox } = self;
        let left = || Status::cancelled("the worker left");
        outbox.send(Ok(pb::ToWorker::welcome(epoch))).await.map_err(|_| left())?;
        let first = tokio::time::timeout(HELLO_TIMEOUT, inbound.message()).await;
        let first = first.map_err(|_| Status::deadline_exceeded("no hello came"))?;
        let mut first = first?.ok_or_else(left)?;
        let (shown, hello) = (first.mark().and_then(Option::take), first.into_hello()?);
        let heard = term.hear(*worker, shown.as_deref().unwrap_or_default()).await;
        heard.map_err(|error| Status::unavailable(error.message))?;
        // A worker of an earlier build shows no token, and is given none.
        let told = Mutex::new(shown);
        let news = || {
            let mut told = told.lock().expect("no holder panics");
            let token = told.as_ref().and_then(|told| term.token().filter(|token| token != told));
            token.inspect(|token| *told = Some(token.clone()))
        };
        let listed = hello.keys.len() + hello.chunks.len();
        let (orders, mut unsent) = mpsc::channel(MAX_UNSENT_ORDERS);
        let reports =
            term.join(*worker, hello, orders).await.map_err(|error| match error.code {
                ErrorCode::Forbidden => Status::permission_denied(error.message),
                _ => Status::unavailable(error.message),
            })?;
        toll.joined(listed);
        tracing::info!(%worker, "a worker joined");
        let grants = shared.grants.open(*worker);
        let last_asked = Mutex::new(None);
        let last_asked = || last_asked.lock().expect("no holder panics");
        let down = async {
            while let Some(order) = unsent.recv().await {
                let last = matches!(order, Order::Dismiss { .. });
                if let Order::Assign { request, .. } = &order {
                    *last_asked() = Some(request.digest());
                }
                toll.ordered(&order);
                let is_new = grants.apply(&order);
                let message = delivery::message(shared, *worker, order, &is_new);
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
                toll.report(&report).await;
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
