use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use serde_json::json;
use shardproof_market::{
    Contract, MarketClient, Standing, U256, Wallet, ether, owner, parse_units,
};
use shardproof_protocol::{Address, Identity};
use shardproof_relay::Url;
use shardproof_system::KeyFile;
use shardproof_worker::{IDENTITY_FILE, RECORD_FILE, read_payslips};

use crate::account::Account;
use crate::output::{Outcome, Output};
use crate::service::default_cache;
use crate::staking::{Deployment, FeeCap, key_in};

/// As a worker's owner, stake it in a market's contract, collect its pay and leave.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Stake a worker's key. The account that pays is its owner for good.
    Deposit {
        /// The worker's folder. A missing key is made.
        #[arg(long, env = "SHARDPROOF_WORKER_DIR", default_value = "shardproof-worker")]
        dir: PathBuf,
        /// The size of the stake, which must be the contract's.
        #[arg(long, value_parser = wei)]
        ether: U256,
        #[command(flatten)]
        payment: Payment,
    },
    /// Show a worker's standing and its pay, and the contract's terms.
    Status {
        #[command(flatten)]
        worker: Whose,
        /// Where `shardproof market` listens. Without it, only what the contract knows is shown.
        #[arg(long, env = "SHARDPROOF_MARKET_URL")]
        market_url: Option<Url>,
        #[command(flatten)]
        deployment: Deployment,
    },
    /// Send the owner all the pay that was posted. Any account may pay for the gas.
    ///
    /// It first shows the market the payslips in the worker's folder that its books lack.
    Collect {
        #[command(flatten)]
        worker: Whose,
        /// Where `shardproof market` listens. Only a contract that keeps Merkle roots needs it.
        #[arg(long, env = "SHARDPROOF_MARKET_URL")]
        market_url: Option<Url>,
        #[command(flatten)]
        payment: Payment,
    },
    /// End the worker's admission for good, and start the wait for its stake.
    Leave {
        #[command(flatten)]
        worker: Whose,
        #[command(flatten)]
        payment: Payment,
    },
    /// After that wait, send the owner the stake. Any account may pay for the gas.
    Withdraw {
        #[command(flatten)]
        worker: Whose,
        #[command(flatten)]
        payment: Payment,
    },
}

#[derive(clap::Args)]
struct Whose {
    /// The worker's folder.
    #[arg(long, env = "SHARDPROOF_WORKER_DIR", default_value = "shardproof-worker")]
    dir: PathBuf,
    /// The worker's address, in place of its folder.
    #[arg(long)]
    worker: Option<Address>,
}

impl Whose {
    fn address(self) -> Result<Address> {
        self.worker.map_or_else(|| Ok(key_in(&self.dir)?.address()), Ok)
    }

    /// Where a call that waits to be mined is noted.
    fn notes(&self) -> PathBuf {
        self.worker.and_then(|_| default_cache()).unwrap_or_else(|| self.dir.clone())
    }
}

#[derive(clap::Args)]
struct Payment {
    #[command(flatten)]
    deployment: Deployment,
    #[command(flatten)]
    account: Account,
    #[command(flatten)]
    fees: FeeCap,
}

impl Payment {
    fn open(self, notes: PathBuf) -> Result<(Contract, Wallet)> {
        let wallet = Wallet::shared(self.account.signer()?, self.fees.max_fee_gwei, notes);
        Ok((self.deployment.contract()?, wallet))
    }
}

fn wei(ether: &str) -> Result<U256, &'static str> {
    parse_units(ether, 18).ok_or("give an amount of ether above 0, such as 0.1")
}

pub fn run(Args { action }: Args, output: Output) -> Result<Outcome> {
    tokio::runtime::Runtime::new()?.block_on(act(action, output))
}

async fn act(action: Action, output: Output) -> Result<Outcome> {
    match action {
        Action::Deposit { dir, ether: amount, payment } => {
            let (contract, wallet) = payment.open(dir.clone())?;
            let key = Identity::load_or_create(dir.join(IDENTITY_FILE))?;
            let (name, file) = (
                contract.name(&contract.terms().await?),
                dir.join(format!("stake-{}", key.address())),
            );
            if file.try_exists()? {
                let earlier = std::fs::read_to_string(&file)?;
                ensure!(
                    earlier == name,
                    "this key has been staked in {earlier}, and one lie would cost both stakes: use a new --dir"
                );
            }
            owner::deposit(&contract, &wallet, &key, amount).await?;
            crate::files::write(&file, name.as_bytes())?;
            let (worker, owner) = (key.address(), wallet.account());
            let text = format!("{worker} is staked with {}, and {owner} owns it", ether(amount));
            output.yes(json!({ "worker": worker, "owner": owner }), text)
        }
        Action::Status { worker, market_url, deployment } => {
            status(&deployment.contract()?, market_url, worker.address()?, output).await
        }
        Action::Collect { worker, market_url, payment } => {
            let ((contract, wallet), market) = (
                payment.open(worker.notes())?,
                market_url.as_ref().map(MarketClient::new).transpose()?,
            );
            let (record, worker) = (worker.dir.join(RECORD_FILE), worker.address()?);
            if let Some(market) = market.as_ref().filter(|_| record.exists()) {
                let reminded =
                    async { owner::remind(market, worker, &read_payslips(&record)?).await };
                if let Err(error) = reminded.await {
                    tracing::warn!("the market may lack pay from before a restore: {error:#}");
                }
            }
            let owner::Collected { wei, transaction } =
                owner::collect(&contract, &wallet, market.as_ref(), worker).await?;
            let text = match transaction {
                Some(hash) => format!("sent {} to the owner, in {hash}", ether(wei)),
                None => "sent nothing: the owner has had all the pay that is posted".into(),
            };
            output.yes(json!({ "collected": wei.to_string(), "transaction": transaction }), text)
        }
        Action::Leave { worker, payment } => {
            let (contract, wallet) = payment.open(worker.notes())?;
            let free_at = owner::leave(&contract, &wallet, worker.address()?).await?;
            let text = format!("it has left; `stake withdraw` frees the stake {}", when(free_at)?);
            output.yes(json!({ "free_at": free_at }), text)
        }
        Action::Withdraw { worker, payment } => {
            let (contract, wallet) = payment.open(worker.notes())?;
            owner::withdraw(&contract, &wallet, worker.address()?).await?;
            output.yes(json!({ "standing": Standing::Withdrawn }), "the owner has the stake back")
        }
    }
}

async fn status(
    contract: &Contract,
    market: Option<Url>,
    worker: Address,
    output: Output,
) -> Result<Outcome> {
    let terms = contract.terms().await?;
    let (state, paid) = (contract.worker(worker).await?, contract.paid(worker).await?);
    let market = market.as_ref().map(MarketClient::new).transpose()?;
    let posted = owner::posted(contract, market.as_ref(), worker).await?;
    let warn = |error: &anyhow::Error| {
        tracing::warn!("only the pay that the contract knows is shown: {error:#}")
    };
    let earned = match market {
        Some(market) => market.pay(worker).await.inspect_err(warn).ok().map(|it| it.earned),
        None => None,
    };
    let (standing, objections) = (state.standing(), state.objections.count_ones());
    let mut text = format!("{worker} is {}", format!("{standing:?}").to_lowercase());
    match standing {
        Standing::Accused => text += &format!(", and may be slashed {}", when(state.slashAt)?),
        Standing::Leaving => text += &format!(", and its stake is free {}", when(state.freeAt)?),
        _ => {}
    }
    if objections > 0 {
        text += &format!("\nit was accused, and the judges that object are {objections}");
    }
    let due = posted.map(|(posted, _)| posted.saturating_sub(paid));
    for (name, wei) in [("earned", earned), ("collected", Some(paid)), ("ready to collect", due)] {
        text.extend(wei.map(|wei| format!("\n{name}: {}", ether(wei))));
    }
    let (price, [unbonding, window]) =
        (contract.price().await?, [terms.unbonding, terms.window].map(|it| it.as_secs()));
    let (stake, quorum, judges) = (ether(terms.stake), terms.quorum, terms.judges.len());
    text += &format!(
        "\n\na stake is {stake}, and is free {} after leaving\nit takes {quorum} of {judges} judges \
         to accuse, and each has {} to object\nthe last price was {} gwei for a second of one core",
        span(unbonding),
        span(window),
        price as f64 / 1e3,
    );
    let [earned, due] = [earned, due].map(|wei| wei.map(|wei| wei.to_string()));
    let time = |seconds| (seconds != 0).then_some(seconds);
    let json = json!({
        "worker": worker, "standing": standing, "objections": objections,
        "owner": (standing != Standing::Unstaked).then_some(state.owner),
        "free_at": time(state.freeAt), "slash_at": time(state.slashAt),
        "earned": earned, "collected": paid.to_string(), "due": due,
        "terms": {
            "stake": terms.stake.to_string(), "judges": terms.judges, "quorum": quorum,
            "unbonding": unbonding, "window": window, "price_gwei": price as f64 / 1e3,
        },
    });
    output.yes(json, text)
}

fn when(time: u64) -> Result<String> {
    Ok(match time.saturating_sub(UNIX_EPOCH.elapsed()?.as_secs()) {
        0 => "now".into(),
        left => format!("in {}", span(left)),
    })
}

fn span(seconds: u64) -> String {
    match seconds {
        ..7200 => format!("{seconds} s"),
        _ => format!("{} hours", seconds.div_ceil(3600)),
    }
}
