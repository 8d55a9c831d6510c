//! The gateway's settings, from flags, the environment or a configuration file.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use shardproof_protocol::wire::ALPN;
use shardproof_protocol::{Address, Admission};
use tokio_rustls::TlsAcceptor;

use crate::sockets;

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewayConfig {
    /// Where workers connect
    #[arg(long, env = "SHARDPROOF_GATEWAY", default_value_t = Self::default().gateway)]
    pub gateway: SocketAddr,
    /// This coordinator's certificate chain, in PEM
    #[arg(long, env = "SHARDPROOF_TLS_CERT")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, env = "SHARDPROOF_TLS_KEY")]
    pub tls_key: Option<PathBuf>,
    /// Admit only workers with a ticket from the market that has this address
    #[arg(long, env = "SHARDPROOF_MARKET")]
    pub market: Option<Address>,
    /// Admit any worker. Whoever connects may then see parts of witnesses
    #[arg(long, env = "SHARDPROOF_OPEN_ADMISSION")]
    pub open_admission: bool,
    /// The most workers that may be connected
    #[arg(long, env = "SHARDPROOF_MAX_WORKERS", default_value_t = Self::default().max_workers)]
    pub max_workers: usize,
    /// The most connections that have not logged in yet; beyond it the oldest is closed
    #[arg(long, env = "SHARDPROOF_MAX_STRANGERS", default_value_t = Self::default().max_strangers)]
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
            max_workers: 4096,
            max_strangers: 1024,
        }
    }
}

impl GatewayConfig {
    pub(super) fn admission(&self) -> Result<Admission> {
        match (self.market, self.open_admission) {
            (Some(market), false) => Ok(Admission::Market(market)),
            (None, true) => Ok(Admission::Open),
            _ => bail!("say who may join: give either --market ADDRESS or --open-admission"),
        }
    }

    /// TLS 1.3 only, where the secret that a login signs is sure to be one connection's alone.
    pub(super) fn acceptor(&self) -> Result<TlsAcceptor> {
        let (Some(chain), Some(key)) = (&self.tls_cert, &self.tls_key) else {
            bail!("workers connect over TLS: give --tls-cert and --tls-key");
        };
        sockets::tls(chain, key, &[&rustls::version::TLS13], ALPN)
    }
}
