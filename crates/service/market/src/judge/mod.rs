//! `shardproof judge`: it votes for what it has replayed, and objects to every other accusation.
//!
//! Objecting protects honest workers from everybody else together, so it needs nothing but the chain.
//! Whatever comes from the service is read and replayed by [children](ReplayProcess), which may hang or die.

mod adjourned;
mod cases;
mod courier;
mod replay_process;
mod vote_store;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alloy_primitives::U256;
use alloy_provider::Provider;
use anyhow::{Context, Result, ensure};
use futures::future::select_all;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Identity, api::MAX_CELLS};
use shardproof_relay::Signer;
use tokio::sync::{Semaphore, watch};
use tokio::time::{error::Elapsed, timeout};

use adjourned::Adjourned;
use cases::{Cases, Stakers};
use courier::Courier;
pub use replay_process::ReplayProcess;
use vote_store::VoteStore;

use crate::duty::{each, repeat};
use crate::plea::Holding;
use crate::{Contract, MarketClient, Terms, Vote, Wallet, calls, ether, unix_seconds};

/// More than a block has room to accuse.
const OBJECTIONS_AT_ONCE: usize = 500;
/// The limit of a transaction with one.
const OBJECTION_GAS: u64 = 100_000;
const STALE_AFTER_SECONDS: u64 = 3600;
/// In periods: how long the service has to give a bundle, before another judge is asked for it.
const HEAD_START: u32 = 6;
/// How long the service has to list its cells, or to show that it has one.
const SURVEY: Duration = Duration::from_secs(10);

/// What a judge is started with.
pub struct Config {
    /// Whose panel it is on.
    pub contract: Contract,
    /// Signs its votes, and pays for its objections.
    pub key: Identity,
    /// The most that is offered for a unit of gas, in wei.
    pub max_fee: u128,
    /// Where its votes go, and where it meets the other judges.
    pub market: MarketClient,
    /// For its votes and their bundles.
    pub dir: PathBuf,
    /// Runs its children.
    pub replay_process: ReplayProcess,
    /// How often it looks for news.
    pub period: Duration,
}

struct Judge {
    config: Config,
    wallet: Wallet,
    /// Its own among a worker's objections.
    bit: u8,
    vote_store: VoteStore,
    /// How many cells the service is known to have.
    cells: watch::Sender<u32>,
    /// `None` until the chain has been read.
    held: watch::Sender<Option<Stakers>>,
    /// However many cells there are, their bundles take the memory of one replay.
    bench: Semaphore,
}

/// Fails only at the start.
#[crate::boxed(?Send)]
pub async fn run(config: Config) -> Result<Infallible> {
    let (address, period) = (config.key.address(), config.period);
    let vote_store = VoteStore::open(&config.dir, address)
        .with_context(|| format!("cannot use {}", config.dir.display()))?;
    let terms = config.contract.await_terms().await;
    let panel = &terms.judges;
    let seat = panel.iter().position(|it| *it == address);
    let seat = seat.with_context(|| format!("{address} is not one of this contract's judges"))?;
    let signer = Signer::from_key(&hex::encode(config.key.secret()))?;
    let wallet = Wallet::dedicated(signer, config.max_fee);
    let (cells, held, bench) = (watch::Sender::new(1), watch::Sender::new(None), Semaphore::new(1));
    let judge = Judge { config, wallet, bit: 1 << seat, vote_store, cells, held, bench };
    tracing::info!(%address, "judge started");
    let (mut handed, mut probed, mut round) = (Adjourned::new(period), 0, 0..);
    let feeds = select_all((0..MAX_CELLS).map(|cell| Box::pin(judge.follow(cell))));
    let Config { market, key, contract, .. } = &judge.config;
    let courier =
        Courier { market, key, contract: Address(contract.address.into()), panel, period };
    let (mut lacked, mut asked) = (BTreeSet::new(), Adjourned::new(period));
    let ask = async || judge.ask_others(&courier, &mut lacked, &mut asked).await;
    let serve = async || courier.serve(|holding| judge.vote_store.find(holding)).await;
    tokio::select! {
        never = repeat("objecting", period, async || judge.object(round.next().unwrap_or(0)).await) => Ok(never),
        never = repeat("reading the stakes", period, async || judge.read_stakes().await) => Ok(never),
        never = repeat("finding the cells", period, async || judge.survey(&mut probed).await) => Ok(never),
        (never, ..) = feeds => Ok(never),
        never = repeat("reading its folder", period, async || judge.hear_handed(&mut handed).await) => Ok(never),
        never = repeat("voting", period, async || judge.send_votes(&terms).await) => Ok(never),
        never = repeat("asking other judges", period * HEAD_START, ask) => Ok(never),
        never = repeat("answering other judges", period, serve) => Ok(never),
    }
}

impl Judge {
    /// Others' objections count for nothing here, since a colluder may take its own back.
    async fn object(&self, round: usize) -> Result<()> {
        let Config { contract, max_fee, .. } = &self.config;
        let block = contract.latest().await?;
        let mut accused = Vec::from_iter(contract.accused(block).await?);
        accused.retain(|(_, state)| state.is_held());
        accused.sort_by_key(|(_, state)| state.slashAt);
        let (mut unproved, mut proved) = (Vec::new(), Vec::new());
        for (worker, state) in accused {
            match (state.objections & self.bit != 0, self.vote_store.convicts(worker)) {
                (false, false) => unproved.push(worker),
                (true, true) => proved.push(worker),
                _ => {}
            }
        }
        let objected = each(unproved.chunks(OBJECTIONS_AT_ONCE), async |workers| {
            let keys = workers.iter().map(|worker| worker.0.into()).collect();
            self.wallet.send(contract, calls::objectToAllCall { keys }, U256::ZERO).await?;
            tracing::warn!(?workers, "objected: no bundle here convicts them");
            Ok(())
        })
        .await;
        // One in each round, so that no number of these holds up an objection. They take turns, so
        // that one which fails holds up no other.
        let next = round.checked_rem(proved.len()).filter(|_| objected.is_ok());
        let taken_back = each(next.map(|at| proved[at]), async |worker| {
            let call = calls::objectCall { worker: worker.0.into(), objects: false };
            self.wallet.send(contract, call, U256::ZERO).await?;
            tracing::info!(%worker, "took back an objection");
            Ok(())
        })
        .await;
        // These come first, since they say why a transaction fails.
        let account = self.wallet.account();
        let funds = contract.node.get_balance(account).await.map_err(|it| contract.describe(it))?;
        let wanted = U256::from(*max_fee) * U256::from(OBJECTION_GAS);
        ensure!(funds >= wanted, "{account} needs {} to be sure of objecting", ether(wanted));
        let is_recent = unix_seconds().saturating_sub(block.time) < STALE_AFTER_SECONDS;
        ensure!(is_recent, "the node is behind, and may be hiding an accusation");
        objected.and(taken_back)
    }

    /// A duty of its own, so that no service can hold it up.
    async fn hear_handed(&self, adjourned: &mut Adjourned<PathBuf>) -> Result<()> {
        let replay = async |bundle: &Path| self.config.replay_process.replay(bundle).await;
        self.vote_store.hear_handed(&self.config.key, adjourned, replay).await
    }

    async fn read_stakes(&self) -> Result<()> {
        let contract = &self.config.contract;
        let mut staked = contract.staked(contract.latest().await?).await?;
        staked.retain(|_, state| state.is_held());
        self.held.send_replace(Some(Stakers::new(staked.into_keys().collect())));
        Ok(())
    }

    /// While cell 0 cannot list the others, each round tries the next cell, and `probed` goes
    /// round those beyond it.
    async fn survey(&self, probed: &mut u32) -> Result<()> {
        let (replay_process, known) = (&self.config.replay_process, *self.cells.borrow());
        let listed =
            timeout(SURVEY, replay_process.cells()).await.context("cell 0 is away").flatten();
        let found = |count: u32| self.cells.send_modify(|known| *known = count.max(*known));
        let probe = async |cell| {
            if let Ok(Ok(_)) = timeout(SURVEY, replay_process.verdicts(cell, 0)).await {
                found(cell + 1);
            }
        };
        match listed {
            Ok(count) => found(count),
            Err(_) => {
                *probed = 1 + if (known..MAX_CELLS - 1).contains(probed) { *probed } else { known };
                tokio::join!(probe(known), probe(*probed));
            }
        }
        listed.map(drop)
    }

    /// Each cell is a duty of its own, so that one which is away holds up no other's verdicts.
    async fn follow(&self, cell: u32) -> Infallible {
        let (Config { replay_process, period, .. }, duty) =
            (&self.config, format!("hearing-{cell}"));
        drop(self.cells.subscribe().wait_for(|&count| cell < count).await);
        let (mut cases, mut adjourned) = (Cases::default(), Adjourned::new(*period));
        let hear = async |&(worker, evidence): &(Address, Digest)| {
            let mut turn = None;
            let fetch = async |bundle: &Path| {
                replay_process.fetch(cell, evidence, bundle).await?;
                turn.replace(self.bench.acquire().await?);
                Ok(evidence)
            };
            let heard = self.hear(worker, &duty, fetch).await;
            heard.with_context(|| format!("{evidence} about {worker}"))
        };
        let round = async || {
            let Some(held) = self.held.borrow().clone() else { return Ok(()) };
            let read =
                cases.read(held, async |from| replay_process.verdicts(cell, from).await).await;
            let unheard = cases.all().filter(|&(_, evidence)| !self.vote_store.has(evidence));
            adjourned.hear_due(unheard.collect(), &hear).await;
            read
        };
        repeat(&duty, *period, round).await
    }

    /// For the bundles that it lacks, and `lacked` a round ago. A restore may have lost their verdicts.
    async fn ask_others(
        &self,
        courier: &Courier<'_>,
        lacked: &mut BTreeSet<Holding>,
        adjourned: &mut Adjourned<Holding>,
    ) -> Result<()> {
        let earlier = std::mem::replace(lacked, BTreeSet::from_iter(courier.holdings().await?));
        // A judge who is away costs one wait, however many votes it has left behind.
        let silent = RefCell::new(BTreeSet::new());
        let hear = async |&holding: &Holding| {
            let Holding { worker, holder, .. } = holding;
            if self.vote_store.find(holding).is_some() {
                return Ok(());
            }
            let fetch = async |bundle: &Path| {
                ensure!(!silent.borrow().contains(&holder), "that judge is away");
                courier.fetch(holding, bundle).await?;
                Ok(Digest::of_file(bundle)?)
            };
            let heard = self.hear(worker, "asking", fetch).await;
            if heard.as_ref().is_err_and(|error| error.is::<Elapsed>()) {
                silent.borrow_mut().insert(holder);
            }
            heard.with_context(|| format!("the bundle of judge {holder} about {worker}"))
        };
        adjourned.hear_due(lacked.intersection(&earlier).copied().collect(), hear).await;
        Ok(())
    }

    /// `fetch` writes a bundle, and returns its digest. Its source is not trusted.
    async fn hear(
        &self,
        worker: Address,
        duty: &str,
        fetch: impl AsyncFnOnce(&Path) -> Result<Digest>,
    ) -> Result<()> {
        ensure!(self.vote_store.has_room_for(worker), "it has been convicted often enough");
        let bundle = self.vote_store.scratch(duty)?;
        let evidence = fetch(&bundle).await?;
        let charge = self.config.replay_process.replay(&bundle).await?;
        ensure!(charge.worker == worker, "the bundle is about {}", charge.worker);
        self.vote_store.file(evidence, Vote::sign(&self.config.key, charge), &bundle)?;
        tracing::info!(%worker, %evidence, "voted: the bundle convicts");
        Ok(())
    }

    async fn send_votes(&self, terms: &Terms) -> Result<()> {
        let (Config { contract, market, key, .. }, votes) = (&self.config, self.vote_store.votes());
        if votes.is_empty() {
            return Ok(());
        }
        let block = contract.latest().await?;
        let staked = contract.staked(block).await?;
        let is_wanted = |vote: &Vote| {
            staked.get(&vote.charge.worker).is_some_and(|it| it.takes_votes(block.time))
        };
        let cast = async |vote: Vote| market.vote(&Vote::cast(key, vote.charge, terms)).await;
        each(votes.into_iter().filter(is_wanted), cast).await
    }
}
