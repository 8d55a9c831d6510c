//! The gateway's settings.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use shardproof_protocol::wire::ALPN;
use shardproof_protocol::{Address, Admission};
use tokio_rustls::TlsAcceptor;

use crate::certificate::Certificate;

/// How workers reach a coordinator, and which are let in.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// Where it listens.
    pub gateway: SocketAddr,
    /// The certificate that workers are shown.
    pub tls_cert: Option<PathBuf>,
    /// The private key of that certificate.
    pub tls_key: Option<PathBuf>,
    /// Whose tickets admit a worker.
    pub market: Option<Address>,
    // It spares a private fleet the market (not measured). Off, since strangers would see witnesses
    // and could flood the service (journal/guards.md). Turn it on if only your own machines reach
    // the gateway.
    /// Whether a worker needs no ticket.
    pub open_admission: bool,
    /// The most sessions at once.
    pub max_workers: usize,
    /// The most connections that have not yet logged in.
    pub max_strangers: usize,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            gateway: ([127, 0, 0, 1], 7401).into(),
            tls_cert: None,
            tls_key: None,
            market: None,
            open_admission: false,
            max_workers: 16_384,
            max_strangers: 1024,
        }
    }
}

impl GatewayConfig {
    /// Who may join, if the settings say so.
    pub fn admission(&self) -> Result<Admission> {
        match (self.market, self.open_admission) {
            (Some(market), false) => Ok(Admission::Market(market)),
            (None, true) => Ok(Admission::Open),
            _ => bail!("say who may join: give either --market ADDRESS or --open-admission"),
        }
    }

    /// TLS 1.3 only, where the secret that a login signs is sure to be one connection's alone.
    pub fn acceptor(&self) -> Result<TlsAcceptor> {
        let (Some(chain), Some(key)) = (&self.tls_cert, &self.tls_key) else {
            bail!("workers connect over TLS: give --tls-cert and --tls-key");
        };
        Arc::new(Certificate::open(chain, key)?).acceptor(&[&rustls::version::TLS13], ALPN)
    }
}
