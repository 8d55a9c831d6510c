use std::net::SocketAddr;
use std::path::PathBuf;

use shardproof_coordinator::gateway::GatewayConfig;
use shardproof_protocol::Address;

#[derive(clap::Args)]
pub struct GatewayOptions {
    /// Where workers connect
    #[arg(long, env = "SHARDPROOF_GATEWAY", default_value_t = GatewayConfig::default().gateway)]
    gateway: SocketAddr,
    /// This coordinator's certificate chain, in PEM
    #[arg(long, env = "SHARDPROOF_TLS_CERT")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, env = "SHARDPROOF_TLS_KEY")]
    tls_key: Option<PathBuf>,
    /// Admit only workers with a ticket from the market that has this address
    #[arg(long, env = "SHARDPROOF_MARKET")]
    market: Option<Address>,
    // Workers then need no market and no ticket; that gain was not measured. Off, since anybody who
    // reaches the gateway then sees witnesses, and has new identities for free: 144 such liars made
    // a job of 2.7 s take 8.5 s (journal/guards.md). Turn it on if only your own machines reach the
    // gateway, or witnesses are public.
    /// Admit any worker. Whoever connects may then see parts of witnesses
    #[arg(long, env = "SHARDPROOF_OPEN_ADMISSION")]
    open_admission: bool,
    /// The most workers that may be connected; beyond it a newcomer replaces an idle one
    #[arg(long, env = "SHARDPROOF_MAX_WORKERS", default_value_t = GatewayConfig::default().max_workers)]
    max_workers: usize,
    /// The most connections that have not logged in yet; beyond it the oldest is closed
    #[arg(long, env = "SHARDPROOF_MAX_STRANGERS", default_value_t = GatewayConfig::default().max_strangers)]
    max_strangers: usize,
}

impl From<GatewayOptions> for GatewayConfig {
    fn from(options: GatewayOptions) -> Self {
        Self {
            gateway: options.gateway,
            tls_cert: options.tls_cert,
            tls_key: options.tls_key,
            market: options.market,
            open_admission: options.open_admission,
            max_workers: options.max_workers,
            max_strangers: options.max_strangers,
        }
    }
}
