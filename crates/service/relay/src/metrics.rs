//! `/metrics` and `/healthz`. They ask for no token, so they hold nothing but numbers and fixed words.

use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use axum::{Json, Router, extract::State, http::StatusCode, routing::get};
use prometheus::{Gauge, GaugeVec, IntCounter, Opts, Registry, TextEncoder};
use serde::Serialize;
use tokio::{net::TcpListener, sync::watch};

/// A relay that has told nothing for so long is stuck in a call.
const SILENCE: Duration = Duration::from_secs(60);

/// What the relay last knew of itself.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    pub(crate) told: Option<Instant>,
    /// Whether its latest look at the chain ended in an error, or it has yet to make one.
    pub(crate) is_stopped: bool,
    pub(crate) has_service: bool,
    /// When the service acknowledged the first proof that the chain lacks.
    pub(crate) oldest: Option<SystemTime>,
    /// How many numbers are published from that one on.
    pub(crate) unposted: u64,
    /// The service's number after those that are accepted.
    pub(crate) next: u64,
    /// In ether, as is the next.
    pub(crate) balance: Option<f64>,
    /// What the account had to cover for the latest post.
    pub(crate) post_cost: Option<f64>,
    pub(crate) posts: u64,
    pub(crate) nodes: Vec<bool>,
}

#[derive(Serialize)]
struct Health {
    #[serde(skip_serializing_if = "Option::is_none")]
    trouble: Option<&'static str>,
    lag_seconds: f64,
    unposted: u64,
    balance_ether: Option<f64>,
}

impl Standing {
    fn health(&self) -> Health {
        let trouble = match self.told {
            None => Some("the relay is starting"),
            Some(told) if told.elapsed() > SILENCE => Some("a call takes too long"),
            _ if !self.has_service => Some("the service does not answer"),
            _ if self.is_stopped => Some("the relay cannot go on, and its log says why"),
            _ => None,
        };
        let lag = self.oldest.and_then(|it| it.elapsed().ok()).unwrap_or_default();
        let (lag_seconds, unposted) = (lag.as_secs_f64(), self.unposted);
        Health { trouble, lag_seconds, unposted, balance_ether: self.balance }
    }

    fn page(&self) -> prometheus::Result<String> {
        let (registry, health) = (Registry::new(), self.health());
        let named = |name: &str, help: &str| Opts::new(format!("shardproof_relay_{name}"), help);
        let is_healthy = f64::from(health.trouble.is_none());
        for (name, value, help) in [
            ("healthy", Some(is_healthy), "1 if /healthz passes"),
            (
                "lag_seconds",
                Some(health.lag_seconds),
                "Age of the first proof that the chain lacks",
            ),
            ("unposted", Some(self.unposted as f64), "Published numbers from that proof on"),
            ("next_number", Some(self.next as f64), "The batch or span after the accepted ones"),
            ("balance_ether", self.balance, "What the account holds"),
            ("post_cost_ether", self.post_cost, "What it had to cover for the latest post"),
        ] {
            let Some(value) = value else { continue };
            let gauge = Gauge::with_opts(named(name, help))?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
        let posts = IntCounter::with_opts(named("posts_total", "Posts that a node has taken"))?;
        posts.inc_by(self.posts);
        registry.register(Box::new(posts))?;
        let help = "1 if that --rpc-url answers, on the right chain";
        let nodes = GaugeVec::new(named("node_up", help), &["node"])?;
        for (number, &is_up) in (1..).zip(&self.nodes) {
            nodes.with_label_values(&[format!("{number}")]).set(is_up.into());
        }
        registry.register(Box::new(nodes))?;
        TextEncoder::new().encode_to_string(&registry.gather())
    }
}

/// Serves what is sent to the channel that this returns, until that is dropped.
pub(crate) async fn serve(address: SocketAddr) -> Result<watch::Sender<Standing>> {
    let listener = TcpListener::bind(address).await;
    let listener =
        listener.with_context(|| format!("cannot listen at {address}, for --metrics"))?;
    let (sender, mut receiver) = watch::channel(Standing::default());
    let routes = Router::new().route("/metrics", get(metrics)).route("/healthz", get(health));
    let server = axum::serve(listener, routes.with_state(receiver.clone()));
    let ended = async move { while receiver.changed().await.is_ok() {} };
    tokio::spawn(server.with_graceful_shutdown(ended).into_future());
    Ok(sender)
}

async fn metrics(State(standing): State<watch::Receiver<Standing>>) -> Result<String, StatusCode> {
    standing.borrow().page().or(Err(StatusCode::INTERNAL_SERVER_ERROR))
}

async fn health(State(standing): State<watch::Receiver<Standing>>) -> (StatusCode, Json<Health>) {
    let health = standing.borrow().health();
    (health.trouble.map_or(StatusCode::OK, |_| StatusCode::SERVICE_UNAVAILABLE), Json(health))
}
