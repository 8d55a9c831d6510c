use std::path::PathBuf;

use anyhow::Result;
use shardproof_market::MarketClient;
use shardproof_market::judge::{self, Config, ReplayProcess};
use shardproof_protocol::Identity;
use shardproof_relay::Url;
use shardproof_system::KeyFile;

use crate::output::Outcome;
use crate::service::Service;
use crate::signals::until_stopped;
use crate::staking::{Deployment, FeeCap, Pace};

/// As one of a market's judges, replay each verdict's evidence and vote, and veto any accusation
/// that no replay here bears out. Needs a judge's token.
///
/// It can be killed at any moment. Use a node of your own: one that hides an accusation hides it from you.
#[derive(clap::Args)]
pub struct Args {
    /// The judge's private key, as `shardproof identity --create` makes it. Its account pays for
    /// objections, and nothing else may use it.
    #[arg(long, env = "SHARDPROOF_JUDGE_KEY")]
    key: PathBuf,
    /// Folder for its votes, and the bundles that bear them out.
    #[arg(long, default_value = "shardproof-judge")]
    dir: PathBuf,
    /// Where `shardproof market` listens.
    #[arg(long, env = "SHARDPROOF_MARKET_URL")]
    market_url: Url,
    #[command(flatten)]
    deployment: Deployment,
    #[command(flatten)]
    fees: FeeCap,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args) -> Result<Outcome> {
    let config = Config {
        contract: args.deployment.contract()?,
        key: Identity::load(&args.key)?,
        max_fee: args.fees.max_fee_gwei,
        market: MarketClient::new(&args.market_url)?,
        dir: args.dir,
        replay_process: ReplayProcess::new(std::env::current_exe()?, args.service.variables())?,
        period: args.pace.poll_every,
    };
    until_stopped(judge::run(config))?.transpose().and(Ok(Outcome::Yes))
}
