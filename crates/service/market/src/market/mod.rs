//! `shardproof market`: tickets for staked workers, accusations from judges' votes, and pay from receipts.

mod admission;
mod ballots;
mod books;
mod exchange;
mod http;
mod payroll;
mod posts;
mod prices;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use alloy_primitives::U256;
use anyhow::{Context, Result, ensure};
use shardproof_client::Client;
use shardproof_pay::Settled;
use shardproof_protocol::{Address, Id, Identity};
use shardproof_relay::Confirmations;
use tokio::net::TcpListener;

use crate::contract::{Block, Roster};
use crate::duty::{each, repeat};
use crate::sheet::Sheet;
use crate::{Contract, Standing, Terms, Wallet, calls};
pub(crate) use exchange::Exchange;
use {admission::Doorman, books::Books};

/// What a market is started with.
pub struct Config {
    /// Where the stakes are.
    pub contract: Contract,
    /// The contract's payer.
    pub wallet: Wallet,
    /// Signs tickets.
    pub key: Identity,
    /// The service, with a market's token.
    pub service: Client,
    /// The keys that sign its receipts. There is at least one.
    pub signers: Vec<Address>,
    /// In wei, for a microsecond of one core. If it is new, it is that of the runs that begin from the start on.
    pub price: u128,
    /// Runs that were paid for in another way.
    pub paid: BTreeSet<Id>,
    /// Claims that were paid by hand.
    pub settled: Vec<Settled>,
    /// For its books.
    pub dir: PathBuf,
    /// When a stake counts.
    pub confirmations: Confirmations,
    /// The least time between two posts.
    pub pay_every: Duration,
    /// How often it looks for news.
    pub period: Duration,
}

/// The contract, as last read.
struct View {
    block: Block,
    workers: Roster,
    /// The greatest height that any view has had.
    highest: u64,
    /// Those who were admitted at that height, with a stake that has had its confirmations.
    admitted: BTreeSet<Address>,
    payroll: calls::payrollReturn,
    /// The one that has the contract's latest root, if the books have it.
    sheet: Option<Arc<Sheet>>,
}

struct Market {
    config: Config,
    terms: Terms,
    books: Books,
    /// In Unix milliseconds.
    started_at: u64,
    view: Mutex<Option<Arc<View>>>,
    /// For each cell, whether its feed has been read to its end since the start.
    cells: Mutex<Vec<bool>>,
    /// The height since which each stake has been in every view.
    first_seen: Mutex<BTreeMap<Address, u64>>,
    exchange: Arc<Exchange>,
}

/// Serves judges and workers' owners on `listener`. Fails only at the start.
#[crate::boxed(?Send)]
pub async fn run(config: Config, listener: TcpListener) -> Result<Infallible> {
    let started_at = crate::unix_millis();
    let (terms, period) = (config.contract.await_terms().await, config.period);
    let (account, payer) = (config.wallet.account(), terms.payer);
    ensure!(account == payer, "this contract's payer is {payer}, and not {account}");
    let books = Books::open(&config.dir, &config.contract.name(&terms))
        .with_context(|| format!("cannot use {}", config.dir.display()))?;
    let exchange = Exchange::new(Address(config.contract.address.into()), terms.judges.clone());
    let (view, cells, first_seen) = Default::default();
    let market =
        Arc::new(Market { config, terms, books, started_at, view, cells, first_seen, exchange });
    while let Err(error) = market.watch().await {
        tracing::warn!("trying again: {error:#}");
        tokio::time::sleep(period).await;
    }
    let (Config { paid, settled, price, .. }, view) = (&market.config, market.view());
    let last_price = if view.payroll.price == 0 { *price } else { view.payroll.price };
    market.books.upgrade((last_price, *price), paid, settled)?;
    market.books.set_off(paid, settled)?;
    if let Some(prices) = market.books.prices_after(view.payroll.root)? {
        market.put_price_in_force(&view, prices)?;
    }
    drop(view);
    tracing::info!(tickets = %market.config.key.address(), %payer, "market started");
    let server = tokio::spawn(axum::serve(listener, http::routes(market.clone())).into_future());
    let (mut doorman, mut rest) = (Doorman::new(&market), None);
    tokio::select! {
        never = repeat("reading the contract", period, async || market.watch().await) => Ok(never),
        never = repeat("revoking", period, async || doorman.revoke().await) => Ok(never),
        never = repeat("penalizing", period, async || market.penalize().await) => Ok(never),
        never = repeat("keeping the books", period, async || market.books.mend()) => Ok(never),
        never = market.read_receipts() => Ok(never),
        never = repeat("paying", period, async || market.pay(&mut rest).await) => Ok(never),
        ended = server => Err(anyhow::anyhow!("the counter has stopped: {ended:?}")),
    }
}

fn locked<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing panics under this lock")
}

impl Market {
    fn view(&self) -> Arc<View> {
        locked(&self.view).clone().expect("the contract is read before any duty starts")
    }

    async fn watch(&self) -> Result<()> {
        let contract = &self.config.contract;
        let (block, last) = (contract.latest().await?, locked(&self.view).clone());
        let payroll = contract.payroll(block).await?;
        let workers = contract.roster(block).await?;
        // The node is behind, or on a branch that has yet to prevail. Neither shows that a stake has gone.
        let (highest, admitted) = match last.as_deref() {
            Some(last) if block.height < last.highest => (last.highest, last.admitted.clone()),
            last => (block.height, self.admitted(block, &workers, last).await?),
        };
        let sheet = match last.and_then(|last| last.sheet.clone()) {
            Some(sheet) if sheet.root() == payroll.root => Some(sheet),
            _ => self.books.sheet(payroll.root)?.map(Arc::new),
        };
        *locked(&self.view) =
            Some(Arc::new(View { block, workers, highest, admitted, payroll, sheet }));
        ensure!(block.height == highest, "the node is behind block {highest}, which it had before");
        Ok(())
    }

    async fn admitted(
        &self,
        block: Block,
        workers: &Roster,
        last: Option<&View>,
    ) -> Result<BTreeSet<Address>> {
        let Config { contract, confirmations, .. } = &self.config;
        let is_admitted = |roster: &Roster, worker: &Address| {
            roster.get(worker).is_some_and(|it| it.standing() == Standing::Admitted)
        };
        let mut admitted = BTreeSet::from_iter(workers.keys().copied());
        admitted.retain(|worker| is_admitted(workers, worker));
        let is_new = |worker: &Address| last.is_none_or(|last| !last.admitted.contains(worker));
        let first_seen = {
            let mut seen = locked(&self.first_seen);
            seen.retain(|worker, _| admitted.contains(worker));
            admitted.iter().for_each(|&worker| _ = seen.entry(worker).or_insert(block.height));
            seen.clone()
        };
        if !admitted.iter().any(is_new) {
            return Ok(admitted);
        }
        let confirmed = contract.confirmed(block, *confirmations).await?;
        // A node may lack the state of that block. The stake then counts from when it was first seen.
        let earlier = contract.staked(confirmed).await.unwrap_or_default();
        admitted.retain(|worker| {
            !is_new(worker)
                || is_admitted(&earlier, worker)
                || first_seen[worker] <= confirmed.height
        });
        Ok(admitted)
    }

    /// Accuses whomever a quorum has voted against, and slashes whoever's window has passed.
    async fn penalize(&self) -> Result<()> {
        let (Config { contract, wallet, .. }, view) = (&self.config, self.view());
        let now = view.block.time;
        let mut accusations = {
            let mut ballots = locked(&self.exchange.ballots);
            let is_behind = view.block.height < view.highest;
            ballots.retain(|it| view.workers.get(&it).map_or(is_behind, |it| it.takes_votes(now)));
            ballots.accusations(self.terms.quorum)
        };
        accusations
            .retain(|worker, _| view.workers.get(worker).is_some_and(|it| it.may_be_accused(now)));
        // The view may be from before this market's last call.
        let accused = each(accusations, async |(worker, call)| {
            if contract.worker(worker).await?.slashAt == 0 {
                let hash = wallet.send(contract, call, U256::ZERO).await?;
                tracing::info!(%worker, "accused in {hash}");
            }
            Ok(())
        });
        let accused = accused.await;
        let is_due = |it: &crate::Worker| it.standing() == Standing::Accused && it.slashAt <= now;
        let due = view.workers.iter().filter(|(_, state)| is_due(state));
        let slashed = each(due, async |(&worker, _)| {
            if is_due(&contract.worker(worker).await?) {
                let call = calls::slashCall { worker: worker.0.into() };
                let hash = wallet.send(contract, call, U256::ZERO).await?;
                tracing::info!(%worker, "slashed in {hash}");
            }
            Ok(())
        });
        accused.and(slashed.await)
    }
}
