use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use shardproof_market::market::{self, Config};
use shardproof_market::{Wallet, parse_units};
use shardproof_protocol::{Address, Identity};
use shardproof_relay::Confirmations;
use shardproof_system::KeyFile;
use tokio::net::TcpListener;

use crate::account::Account;
use crate::files::read_books;
use crate::output::Outcome;
use crate::service::Service;
use crate::signals::until_stopped;
use crate::staking::{Deployment, FeeCap, Pace};

/// Run a market on contracts/Market.sol: give and revoke tickets, accuse, slash and post pay. Needs a
/// market's token.
///
/// It can be killed at any moment. Its account is the contract's payer, and nothing else may use that.
#[derive(clap::Args)]
pub struct Args {
    /// The private key that signs tickets. Coordinators start with --market and its address.
    #[arg(long, env = "SHARDPROOF_MARKET_KEY")]
    key: PathBuf,
    /// The address of the coordinators' --receipt-key. If the key has changed, give each.
    #[arg(long = "signer", value_name = "ADDRESS", required = true, value_delimiter = ',')]
    signers: Vec<Address>,
    /// The pay for a second of one core. A new price holds for the runs that begin from this start on.
    #[arg(long, value_name = "GWEI", value_parser = wei_a_microsecond)]
    price_gwei: u128,
    /// Folder for its books.
    #[arg(long, default_value = "shardproof-market")]
    dir: PathBuf,
    /// Where judges and workers call, over plain HTTP.
    #[arg(long, default_value = "127.0.0.1:7410")]
    listen: SocketAddr,
    /// The least time between two posts of pay.
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    pay_every: u64,
    /// Receipts and claims that you have paid in another way, as for `tally`.
    #[arg(long, value_name = "FILE", num_args = 1.., value_delimiter = ',')]
    paid: Vec<PathBuf>,
    /// A stake counts once it is in so many blocks, its own included, or once it is `finalized`.
    #[arg(long, default_value = "12")]
    confirmations: Confirmations,
    #[command(flatten)]
    deployment: Deployment,
    #[command(flatten)]
    account: Account,
    #[command(flatten)]
    fees: FeeCap,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    service: Service,
}

/// A gwei a second is a thousand wei a microsecond.
fn wei_a_microsecond(gwei: &str) -> Result<u128, &'static str> {
    let wei = parse_units(gwei, 3).and_then(|wei| wei.try_into().ok());
    wei.ok_or("give a number of gwei above 0, with at most three decimals")
}

pub fn run(args: Args) -> Result<Outcome> {
    let (mut paid, mut settled) = (BTreeSet::new(), Vec::new());
    for file in &args.paid {
        let books = read_books(file)?;
        paid.extend(books.receipts.iter().map(|entry| entry.receipt.receipt.run));
        settled.extend(books.settled);
    }
    let config = Config {
        contract: args.deployment.contract()?,
        wallet: Wallet::dedicated(args.account.signer()?, args.fees.max_fee_gwei),
        key: Identity::load(&args.key)?,
        service: args.service.client()?,
        signers: args.signers,
        price: args.price_gwei,
        paid,
        settled,
        dir: args.dir,
        confirmations: args.confirmations,
        pay_every: Duration::from_secs(args.pay_every),
        period: args.pace.poll_every,
    };
    let serve = async {
        let listener = TcpListener::bind(args.listen).await;
        market::run(config, listener.with_context(|| format!("cannot listen on {}", args.listen))?)
            .await
    };
    until_stopped(serve)?.transpose().and(Ok(Outcome::Yes))
}
