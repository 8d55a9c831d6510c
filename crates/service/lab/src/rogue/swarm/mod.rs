//! Attackers who compute nothing. They speak the gateway's protocol directly, so an identity costs
//! them one connection, and one process can run hundreds.

mod claims;
mod crowd;
mod hog;
mod throwaway;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::channel::mpsc;
use shardproof_protocol::wire::pb;
use shardproof_protocol::{Hello, Identity, Order, Report};
use shardproof_worker::fixture::{Dialer, Line, read_authorities};
use tokio::time::{Interval, interval, sleep};

use super::Log;

const HEARTBEAT: Duration = Duration::from_millis(500);
const PAUSE_AFTER_AN_ERROR: Duration = Duration::from_millis(20);

/// What each member of a swarm does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Tactic {
    /// Reports keys gained and lost, as fast as it may.
    Claims,
    /// Sits on whatever it is given, and then comes back under a new key.
    Crowd,
    /// Holds slow downloads open.
    Hog,
    /// Answers one request with one byte, and then comes back under a new key.
    Throwaway,
}

/// Members who share one tactic, and attack one coordinator.
pub struct Swarm {
    /// As `https://HOST:PORT`.
    pub gateway: String,
    /// The certificate that the coordinator's is signed by.
    pub ca: PathBuf,
    /// Where lies are put on record.
    pub log: Log,
}

impl Swarm {
    /// Keeps `members` attacking for ever. Each starts again, with a new key, when it is done.
    pub async fn run(&self, tactic: Tactic, members: usize) {
        let known_keys = throwaway::KnownKeys::default();
        let member = async || loop {
            let ended = match tactic {
                Tactic::Claims => claims::run(self).await,
                Tactic::Crowd => crowd::run(self).await,
                Tactic::Hog => hog::run(self).await,
                Tactic::Throwaway => throwaway::run(self, &known_keys).await,
            };
            if let Err(error) = ended {
                tracing::debug!("a member starts again: {error:#}");
                sleep(PAUSE_AFTER_AN_ERROR).await;
            }
        };
        futures::future::join_all((0..members).map(|_| member())).await;
    }

    fn dialer(&self, identity: &Identity) -> Result<Dialer> {
        Dialer::new(&self.gateway, &read_authorities(&self.ca)?, identity.clone(), None)
    }

    async fn join(&self, identity: &Identity, hello: Hello) -> Result<Session> {
        Session::open(self.dialer(identity)?.dial().await?, hello).await
    }
}

fn plain_hello() -> Hello {
    Hello { threads: 1, ..Hello::default() }
}

struct Session {
    reports: mpsc::UnboundedSender<pb::FromWorker>,
    orders: tonic::Streaming<pb::ToWorker>,
    heartbeat: Interval,
    /// The speed that its heartbeats claim.
    link_bytes_per_s: Option<u64>,
}

impl Session {
    async fn open(mut line: Line, hello: Hello) -> Result<Self> {
        let (reports, outbound) = mpsc::unbounded();
        let mut orders = line.client.session(line.login.call(outbound)).await?.into_inner();
        orders.message().await?.context("the coordinator hung up")?.into_welcome()?;
        reports.unbounded_send(hello.into())?;
        let heartbeat = interval(HEARTBEAT);
        Ok(Self { reports, orders, heartbeat, link_bytes_per_s: None })
    }

    fn send(&self, report: Report) {
        // If the connection is gone, `next_order` is about to say so.
        let _ = self.reports.unbounded_send(report.into());
    }

    /// Meanwhile it looks healthy: it beats, answers pings, and says that it has prefetched.
    async fn next_order(&mut self) -> Result<Order> {
        loop {
            let message = tokio::select! {
                message = self.orders.message() => message?,
                _ = self.heartbeat.tick() => {
                    let link_bytes_per_s = self.link_bytes_per_s;
                    self.send(Report::Heartbeat { link_bytes_per_s, cpu_us: 0, peak_memory_bytes: 0 });
                    continue;
                }
            };
            let message = message.context("the session ended")?;
            if message.kind.is_none() {
                continue; // It has only a mark's token.
            }
            let order = message.into_order()?;
            match order {
                Order::Ping => self.send(Report::Pong),
                Order::Prefetch { .. } => self.send(Report::Prefetched),
                _ => {}
            }
            return Ok(order);
        }
    }
}
