//! What a worker's owner does. Each step can be repeated after an interruption.

use std::time::Duration;

use alloy_primitives::{B256, TxHash, U256};
use alloy_sol_types::SolValue;
use anyhow::{Context, Result, bail, ensure};
use shardproof_accountable::Domain;
use shardproof_protocol::{Address, Identity, SignedNote};
use tokio::time::{Instant, sleep, timeout};

use crate::client::is_behind;
use crate::contract::first_calls;
use crate::sheet::root_of;
use crate::{Contract, MarketClient, Pay, Standing, Wallet, Worker, calls, ether};

/// For a post that is due, to be mined.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// For a market that has just started, to rebuild its books.
const REBUILDING: Duration = Duration::from_secs(30);

/// Stakes this key, and makes the wallet its owner. `amount` confirms what the contract asks for.
#[crate::boxed(?Send)]
pub async fn deposit(
    contract: &Contract,
    wallet: &Wallet,
    key: &Identity,
    amount: U256,
) -> Result<()> {
    let (terms, worker) = (contract.terms().await?, key.address());
    let stake = ether(terms.stake);
    ensure!(amount == terms.stake, "this contract's stake is {stake}, and not {}", ether(amount));
    let known = contract.worker(worker).await?;
    match known.standing() {
        Standing::Unstaked => {}
        Standing::Admitted if known.owner == wallet.account() => return Ok(()),
        _ => bail!("{worker} was staked before, by {}: use a new --dir", known.owner),
    }
    let body = (U256::from(terms.chain), contract.address, wallet.account()).abi_encode();
    let consent = key.sign(Domain::Stake, &body).0.into();
    let call = calls::stakeCall { worker: worker.0.into(), consent };
    let sent = wallet.send(contract, call, amount).await;
    unless_done(sent, async || Ok(contract.worker(worker).await?.owner == wallet.account())).await
}

/// All of this worker's pay that is in the contract, in wei, and the path to it if the contract keeps
/// only roots. Such a one cannot tell without the `market`.
#[crate::boxed(?Send)]
pub async fn posted(
    contract: &Contract,
    market: Option<&MarketClient>,
    worker: Address,
) -> Result<Option<(U256, Option<Vec<B256>>)>> {
    if !contract.terms().await?.is_first_version {
        let call = calls::earnedCall { worker: worker.0.into() };
        return Ok(Some((contract.read(contract.latest().await?, call).await?, None)));
    }
    let Some(market) = market else { return Ok(None) };
    let Pay { posted, path, .. } = market.pay(worker).await?;
    // A reorganization may have undone a post, or the market may lie.
    let call = first_calls::isRootCall { root: root_of(worker, posted, &path) };
    let is_posted = contract.read(contract.latest().await?, call).await?;
    Ok(Some((if is_posted { posted } else { U256::ZERO }, Some(path))))
}

/// Gives the market back what it has lost of these payslips, and waits for their post if that is near.
#[crate::boxed(?Send)]
pub async fn remind(market: &MarketClient, worker: Address, notes: &[SignedNote]) -> Result<()> {
    let start = Instant::now();
    let wait = loop {
        match market.remind(worker, notes).await {
            Err(error) if is_behind(&error) && start.elapsed() < REBUILDING => {
                sleep(Duration::from_secs(1)).await
            }
            wait => break wait?,
        }
    };
    let Some(wait) = wait else { return Ok(()) };
    tracing::info!("the market had lost some of this pay, and posts it within {wait:?}");
    let posted = async {
        let mut earned = None;
        while !market
            .pay(worker)
            .await
            .is_ok_and(|it| it.posted >= *earned.get_or_insert(it.earned))
        {
            sleep(Duration::from_secs(1)).await;
        }
    };
    if wait >= LONGEST_WAIT || timeout(LONGEST_WAIT, posted).await.is_err() {
        tracing::info!("collect again after that post");
    }
    Ok(())
}

/// What one call of [`collect`] has sent.
#[derive(Debug, Default)]
pub struct Collected {
    /// It is zero if nothing was due, or another call was first.
    pub wei: U256,
    /// The one that sent it.
    pub transaction: Option<TxHash>,
}

/// Sends the owner the posted pay that it has not had. No two calls report the same pay.
#[crate::boxed(?Send)]
pub async fn collect(
    contract: &Contract,
    wallet: &Wallet,
    market: Option<&MarketClient>,
    worker: Address,
) -> Result<Collected> {
    staked(contract, worker).await?;
    let posted = posted(contract, market, worker).await?;
    let (earned, path) =
        posted.context("this contract keeps only roots of pay: give --market-url")?;
    if earned <= contract.paid(worker).await? {
        return Ok(Collected::default());
    }
    // Without it, two commands could sign the very same transaction, and both take it for their own.
    let (tag, key) = (rand::random::<[u8; 8]>(), worker.0.into());
    let sent = match path {
        None => {
            let call = calls::collectCall { worker: key };
            wallet.send_after(None, contract, (call, &tag), U256::ZERO).await
        }
        Some(path) => {
            let call = first_calls::collectCall { worker: key, earned, path };
            wallet.send_after(None, contract, (call, &tag), U256::ZERO).await
        }
    };
    let Ok(hash) = sent else {
        unless_done(sent, async || Ok(contract.paid(worker).await? >= earned)).await?;
        return Ok(Collected::default());
    };
    let wei = contract.collected_in(hash, &tag).await.with_context(|| {
        format!(
            "the pay was sent in {hash}, but the node does not say how much; see `stake status`"
        )
    })?;
    Ok(Collected { wei: wei.unwrap_or_default(), transaction: wei.and(Some(hash)) })
}

/// Starts unbonding. Returns when the stake will be free, in Unix seconds.
#[crate::boxed(?Send)]
pub async fn leave(contract: &Contract, wallet: &Wallet, worker: Address) -> Result<u64> {
    let known = staked(contract, worker).await?;
    ensure!(known.standing() != Standing::Slashed, "the stake of {worker} was slashed");
    if known.freeAt == 0 {
        let sent = wallet.send(contract, calls::unbondCall { worker: worker.0.into() }, U256::ZERO);
        unless_done(sent.await, async || Ok(contract.worker(worker).await?.freeAt != 0)).await?;
    }
    Ok(contract.worker(worker).await?.freeAt)
}

/// Sends a free stake back to its owner.
#[crate::boxed(?Send)]
pub async fn withdraw(contract: &Contract, wallet: &Wallet, worker: Address) -> Result<()> {
    match staked(contract, worker).await?.standing() {
        Standing::Withdrawn => Ok(()),
        Standing::Slashed => bail!("the stake of {worker} was slashed"),
        Standing::Admitted => bail!("{worker} has not left: run `shardproof stake leave` first"),
        _ => {
            let call = calls::withdrawCall { worker: worker.0.into() };
            let sent = wallet.send(contract, call, U256::ZERO).await;
            let is_back =
                async || Ok(contract.worker(worker).await?.standing() == Standing::Withdrawn);
            unless_done(sent, is_back).await
        }
    }
}

/// A call fails if an earlier try has done its work meanwhile.
async fn unless_done(sent: Result<TxHash>, is_done: impl AsyncFn() -> Result<bool>) -> Result<()> {
    match sent {
        Err(error) if !is_done().await.unwrap_or(false) => Err(error),
        _ => Ok(()),
    }
}

async fn staked(contract: &Contract, worker: Address) -> Result<Worker> {
    let known = contract.worker(worker).await?;
    ensure!(known.standing() != Standing::Unstaked, "{worker} has no stake in this contract");
    Ok(known)
}
