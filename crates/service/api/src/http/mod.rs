//! The HTTP API of tenants, operators and markets. `docs/api.md` is its guide.
//!
//! Handlers only authenticate, parse and wait. Decisions are the leader's, and large bodies go to
//! [`crate::intake`]. Routes and the OpenAPI document are made from the same annotations.

mod auth;
mod batches;
mod body;
mod capacity;
mod cells;
mod circuits;
mod dashboard;
mod deletions;
mod error;
mod events;
mod feeds;
mod fleet;
mod forward;
mod generations;
mod inputs;
mod listener;
mod marks;
mod metrics;
mod openapi;
mod parameters;
mod poll;
mod pools;
mod routing;
mod seen;
mod spans;
mod uploads;
mod usage;
mod version;

use std::{net::SocketAddr, path::Path, path::PathBuf, sync::Arc, sync::Weak};

use anyhow::Context;
use axum::{Router, middleware};
use futures::FutureExt;
use shardproof_coordinator::certificate::Certificate;
use shardproof_coordinator::{Cells, Node};
use tokio::task::JoinSet;

use crate::intake::Intake;
pub use crate::intake::IntakeConfig;
pub use auth::{Holders, read_tokens};
use forward::Forwarder;
pub use pools::Pools;
use routing::Front;

/// How tenants and the operator reach a coordinator.
#[derive(Clone, Debug)]
pub struct HttpConfig {
    /// Where it listens.
    pub api: SocketAddr,
    /// Whether it serves TLS, with the gateway's certificate.
    pub api_tls: bool,
    /// Whether it may do without TLS beyond the loopback address.
    pub allow_plain_http: bool,
    /// The authority that it trusts when it forwards a call to the leader.
    pub api_ca: Option<PathBuf>,
    /// The file of tokens.
    pub tenants: PathBuf,
    /// For registration and uploads.
    pub intake: IntakeConfig,
}

impl HttpConfig {
    /// Fails if tokens and witnesses would cross a network in the clear, and nobody has asked for that.
    pub fn check_secrecy(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.api_tls || self.allow_plain_http || self.api.ip().to_canonical().is_loopback(),
            "on {}, tokens and witnesses would travel in the clear. Give --api-tls, or \
             --allow-plain-http if a proxy or a private network protects them",
            self.api
        );
        Ok(())
    }
}

/// What every handler is given. There is one for each cell.
#[derive(Clone)]
struct Api {
    cells: Cells,
    front: Weak<Front>,
    node: Node,
    intake: Arc<Intake>,
    holders: Arc<Holders>,
    forwarder: Arc<Forwarder>,
    certificate: Option<Arc<Certificate>>,
}

/// Serves until `shutdown`. Uploads are spooled under `dir`. `tls` is a certificate and its key.
#[shardproof_store::boxed]
pub async fn serve(
    cells: Cells,
    config: HttpConfig,
    dir: &Path,
    tls: Option<(&Path, &Path)>,
    shutdown: futures::future::BoxFuture<'static, ()>,
) -> anyhow::Result<()> {
    let holders = Holders::read(&config.tenants)?;
    let certificate = tls.map(|(chain, key)| Certificate::open(chain, key)).transpose()?;
    let certificate = certificate.map(Arc::new);
    let tls = certificate.clone().context("--api-tls needs --tls-cert and --tls-key");
    let tls = config.api_tls.then_some(tls);
    let node = cells.opened(0).await;
    let intake = Arc::new(Intake::open(node.clone(), config.intake, dir.join("spool"))?);
    let pools = Arc::new(Pools::trusting(config.api_ca.as_deref()).context("cannot use --api-ca")?);
    let forwarder = Arc::new(Forwarder::new(node.clone(), pools.clone()));
    let holders = Arc::new(holders);
    let front =
        Arc::new(Front { cells: cells.clone(), holders: holders.clone(), routes: <_>::default() });
    let first = Api {
        cells,
        front: Arc::downgrade(&front),
        node,
        intake,
        holders: holders.clone(),
        forwarder,
        certificate,
    };
    let open_cells = async {
        let (mut api, mut upkeep) = (first, JoinSet::new());
        loop {
            front.routes.write().expect("no holder panics").push(router(api.clone()));
            upkeep.spawn(keep_up(api.clone()));
            let node = tokio::select! {
                node = api.cells.opened(api.node.cell() + 1) => node,
                Some(Err(panic)) = upkeep.join_next() => return Err(panic.into()),
            };
            let intake = Arc::new(api.intake.beside(node.clone()));
            let forwarder = Arc::new(Forwarder::new(node.clone(), pools.clone()));
            api = Api { node, intake, forwarder, ..api };
        }
    };
    let router = Router::new()
        .fallback(routing::dispatch)
        .layer(middleware::from_fn(version::exchange))
        .layer(dashboard::reads_from_other_coordinators())
        .with_state(front.clone());
    tokio::select! {
        served = listener::serve(config.api, tls.transpose()?, router, holders, shutdown) => served,
        failed = open_cells => failed,
    }
}

/// What one cell's routes need done beside the calls.
async fn keep_up(Api { node, intake, holders, forwarder, .. }: Api) {
    let revoked = |tenant: &str, hash: &str| {
        let caller = auth::Caller::Tenant(tenant.into());
        let token = auth::Token { hash: hash.into(), caller, is_read_only: false };
        holders.revoked(Some(token)).boxed().shared()
    };
    tokio::select! {
        never = intake.registrar.take_over(revoked) => never,
        never = intake.collect() => match never {},
        never = intake.watch_disk() => match never {},
        never = forwarder.watch() => match never {},
        never = pass_on_terms(&node, &holders) => never,
        never = follow_usage(&node) => never,
    }
}

/// To each of this coordinator's terms as leader, and again whenever the file changes them.
async fn pass_on_terms(node: &Node, holders: &Holders) -> ! {
    loop {
        let (leader, (terms, changed)) = (node.elected().await, holders.terms());
        leader.reserve(terms.shares).await;
        tokio::select! {
            never = leader.enforce(terms.keeping) => never,
            () = changed => {}
            () = node.deposed(&leader) => {}
        }
    }
}

async fn follow_usage(node: &Node) -> ! {
    loop {
        let leader = node.elected().await;
        tokio::select! {
            never = leader.follow_usage() => never,
            () = node.deposed(&leader) => {}
        }
    }
}

fn router(api: Api) -> Router {
    let routes = [circuits::routes, uploads::routes, batches::routes, events::routes]
        .into_iter()
        .chain([
            inputs::routes,
            spans::routes,
            generations::routes,
            deletions::routes,
            usage::routes,
            seen::routes,
            fleet::routes,
            feeds::routes,
            cells::routes,
            capacity::routes,
        ])
        .fold(openapi::frame(), |all, routes| all.merge(routes()));
    openapi::finish(routes, api.holders.clone())
        .merge(dashboard::routes())
        .merge(metrics::routes())
        .merge(auth::routes())
        .layer(middleware::map_response(error::give_a_code))
        .layer(middleware::map_response_with_state(api.clone(), error::ask_for_room))
        .layer(middleware::from_fn_with_state(api.clone(), body::count_answer))
        .layer(middleware::from_fn_with_state(api.clone(), marks::exchange))
        .layer(middleware::from_fn_with_state(api.clone(), forward::if_asked))
        .with_state(api)
}
