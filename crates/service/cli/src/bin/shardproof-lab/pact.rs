use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result};
use shardproof::output::Outcome;
use shardproof_lab::rogue::Pact;

/// Let rogues on separate machines collude. It trusts whoever connects.
#[derive(clap::Args)]
pub struct Args {
    /// Where the rogues' --pact-host points.
    #[arg(long, default_value = "127.0.0.1:7499")]
    listen: SocketAddr,
}

pub fn run(Args { listen }: Args) -> Result<Outcome> {
    Pact::host(TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?);
    anyhow::bail!("the listener has closed")
}
