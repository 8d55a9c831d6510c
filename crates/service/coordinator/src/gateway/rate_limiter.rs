//! One connection's account: what each order lets its worker send, and paying for what comes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::{FutureExt, future::BoxFuture};
use shardproof_protocol::wire::{MAX_LISTED, MAX_REPORT_BYTES};
use shardproof_protocol::{Address, Order, Report};
use tokio::io::{AsyncRead, ReadBuf};

use super::budget::{Budget, Credit};

/// Three lists at their longest.
const HELLO_BYTES: u64 = 100 * MAX_LISTED as u64;
/// An input may be gained, push another out, and be lost. Each is a report that lists one key.
const ITEMS_AN_INPUT: u64 = 6;
/// Enough for a short report, or for the headers of a fetch.
const BYTES_AN_ITEM: u64 = 256;
/// A download is acknowledged by far less than one byte for so many.
const BYTES_AN_ACKNOWLEDGED_BYTE: u64 = 64;

pub(super) struct RateLimiter {
    budget: Arc<Budget>,
    items: Credit,
    bytes: Credit,
}

impl RateLimiter {
    pub fn new(budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self { budget, items: Credit::of_items(), bytes: Credit::of_bytes() })
    }

    /// Waits for a turn to open a session, which covers its hello. False if the key is waiting for
    /// one on another connection.
    pub async fn session(&self, worker: Address) -> bool {
        let Some(_place) = self.budget.line_up(worker) else { return false };
        self.budget.sessions.draw(1).await;
        self.bytes.earn(HELLO_BYTES);
        true
    }

    /// A long hello counts as several sessions, once the core has taken it: a banned worker's costs
    /// no more than its refusal. It does not wait, since a failover waits for it.
    pub fn joined(&self, listed: usize) {
        self.budget.sessions.charge((listed / self.budget.listed_a_session) as u64);
    }

    pub fn ordered(&self, order: &Order) {
        let (inputs, answer_bytes) = match order {
            Order::Assign { sources, .. } => (sources.len() as u64, MAX_REPORT_BYTES as u64),
            Order::Prefetch { sources } => (sources.len() as u64, 0),
            Order::Recall(_) => (0, MAX_REPORT_BYTES as u64),
            Order::Ping => (0, 0),
            Order::Cancel { .. }
            | Order::Release { .. }
            | Order::Dismiss { .. }
            | Order::Move { .. } => return,
        };
        let items = 1 + ITEMS_AN_INPUT * inputs;
        self.items.earn(items);
        self.bytes.earn(answer_bytes + BYTES_AN_ITEM * items);
    }

    /// A download of so many bytes was granted.
    pub fn downloading(&self, bytes: u64) {
        self.bytes.earn(8 * BYTES_AN_ITEM + bytes / BYTES_AN_ACKNOWLEDGED_BYTE);
    }

    /// Returns once the core may be given the report.
    pub async fn report(&self, report: &Report) {
        let listed = match report {
            Report::Cached { gained, lost } => gained.len() + lost.len(),
            _ => 0,
        };
        self.items(1 + listed as u64).await;
    }

    pub async fn items(&self, items: u64) {
        self.budget.items.draw(self.items.spend(items)).await;
    }
}

/// A socket that is not read again until its last bytes are paid for. It sits under TLS, so it
/// also counts what never becomes a report: padding, pings and frames that mean nothing.
pub(super) struct Metered<R> {
    socket: R,
    rate_limiter: Arc<RateLimiter>,
    paying: Option<BoxFuture<'static, ()>>,
}

impl<R> Metered<R> {
    pub fn new(socket: R, rate_limiter: Arc<RateLimiter>) -> Self {
        Self { socket, rate_limiter, paying: None }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Metered<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(paying) = &mut self.paying {
            ready!(paying.poll_unpin(context));
            self.paying = None;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let owed = self.rate_limiter.bytes.spend((buffer.filled().len() - before) as u64);
        if owed > 0 {
            // A task of its own, or a connection that stops reading would hold up the whole lane.
            let budget = self.rate_limiter.budget.clone();
            let draw = tokio::spawn(async move { budget.bytes.draw(owed).await });
            self.paying = Some(tokio_util::task::AbortOnDropHandle::new(draw).map(drop).boxed());
        }
        Poll::Ready(Ok(()))
    }
}
