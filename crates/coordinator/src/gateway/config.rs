//! The gateway's settings, from flags, the environment or a configuration file.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use shardproof_protocol::wire::ALPN;
use shardproof_protocol::{Address, Admission};
use tokio_rustls::TlsAcceptor;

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
        let chain = CertificateDer::pem_file_iter(chain)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read {}", chain.display()))?;
        let key = PrivateKeyDer::from_pem_file(key)
            .with_context(|| format!("cannot read {}", key.display()))?;
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let mut tls = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("cannot use --tls-cert with --tls-key")?;
        tls.alpn_protocols = vec![ALPN.to_vec()];
        Ok(Arc::new(tls).into())
    }
}
