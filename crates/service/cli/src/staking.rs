//! What the commands that use contracts/Market.sol share.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use shardproof_market::Contract;
use shardproof_protocol::Identity;
use shardproof_relay::{Address, Url};
use shardproof_system::KeyFile;
use shardproof_worker::IDENTITY_FILE;

use crate::account::wei;

#[derive(clap::Args)]
pub struct Deployment {
    /// The address of contracts/Market.sol.
    #[arg(long, env = "SHARDPROOF_CONTRACT")]
    contract: Address,
    /// An Ethereum node's JSON-RPC endpoint.
    #[arg(long, env = "RPC_URL", hide_env_values = true, default_value = "http://127.0.0.1:8545")]
    #[arg(value_parser = crate::account::node_url)]
    rpc_url: Url,
}

impl Deployment {
    pub fn contract(self) -> Result<Contract> {
        Contract::new(self.rpc_url, self.contract)
    }
}

#[derive(clap::Args)]
pub struct FeeCap {
    /// The most that is ever offered for a unit of gas.
    #[arg(long, value_parser = wei, default_value = "200")]
    pub max_fee_gwei: u128,
}

#[derive(clap::Args)]
pub struct Pace {
    /// Seconds between two looks at the chain and the service.
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "10")]
    pub poll_every: Duration,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse::<f64>().ok().filter(|it| (0.1..=600.0).contains(it));
    seconds.map(Duration::from_secs_f64).ok_or("give from 0.1 to 600 seconds")
}

/// The key in a worker's folder.
pub fn key_in(dir: &Path) -> Result<Identity> {
    Ok(Identity::load(dir.join(IDENTITY_FILE))?)
}
