//! The loop that brings the contract up to the service.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use alloy_rpc_types_eth::BlockId;
use anyhow::{Context, Result, ensure};
use futures::stream::{self, BoxStream, StreamExt};
use serde::Serialize;
use shardproof_client::{Client, Error};
use shardproof_protocol::api::PublishedProof;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::chain::{Chain, Post, State};
use crate::queue::{Batch, Queue};
use crate::{Config, Refusal, fees::Fees};

const PERIOD: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(30);
/// Nodes pass on no transaction of more than 128 KiB.
const MAX_POST_BYTES: usize = 120 << 10;
/// Ethereum takes no transaction with a higher gas limit (EIP-7825).
const MAX_POST_GAS: u64 = 1 << 24;
/// What a batch adds to a call, beside its proof and its inputs: offsets, lengths and padding.
const FRAMING_BYTES: usize = 5 * 32;

/// A batch that is in the contract, with all its confirmations.
#[derive(Debug, Serialize)]
pub struct Accepted {
    /// The service's number.
    pub batch: u64,
    /// The contract's number.
    pub position: u64,
}

/// How a relay ends, unless the service refuses it.
type End = Result<(), Refusal>;

/// The transaction that holds the account's next nonce, as far as this relay knows.
#[derive(Clone, Copy)]
struct Offer {
    nonce: u64,
    fees: Fees,
    made: Instant,
}

struct Relay<'a> {
    config: &'a Config,
    client: &'a Client,
    chain: Chain<'a>,
    pages: BoxStream<'a, Result<Vec<PublishedProof>, Error>>,
    queue: Queue,
    offer: Option<Offer>,
    /// The contract's count at the latest block, when last seen.
    mined: u64,
    /// The contract's number of the first batch to report. Those from before the start are no news.
    unreported: Option<u64>,
}

/// Runs until [`Config::until`] is reached, or a batch is refused. It waits out any outage of the
/// service or the node. After a reorganization that undoes a batch, that is reported a second time.
pub async fn relay(
    client: &Client,
    config: &Config,
    mut report: impl FnMut(Accepted),
) -> Result<End> {
    let (chain, pages, queue) =
        (Chain::new(config)?, pages(client, config.from), Queue::new(config.at));
    let mut relay =
        Relay { config, client, chain, pages, queue, offer: None, mined: 0, unreported: None };
    let mut warned: Option<(String, Instant)> = None;
    loop {
        relay.read_service().await?;
        match relay.step(&mut report).await {
            Ok(Break(end)) => return Ok(end),
            Ok(Continue(())) => warned = None,
            Err(error) => {
                let text = relay.chain.describe(&error);
                if warned.as_ref().is_none_or(|(it, at)| *it != text || at.elapsed() > WARN_EVERY) {
                    tracing::warn!("trying again: {text}");
                    warned = Some((text, Instant::now()));
                }
            }
        }
    }
}

/// Every published proof, from batch `first` on.
fn pages(client: &Client, first: u64) -> BoxStream<'_, Result<Vec<PublishedProof>, Error>> {
    let is_passing = |error: &Error| {
        matches!(error, Error::Unreachable(_)) || error.code().is_some_and(|it| it.is_transient())
    };
    let next = move |from| async move {
        loop {
            match client.proofs(from).await {
                Err(error) if is_passing(&error) => tracing::warn!("trying again: {error}"),
                page => return page.map(|page| Some((page.proofs, page.next))),
            }
            sleep(PERIOD).await;
        }
    };
    stream::try_unfold(first, next).boxed()
}

impl Relay<'_> {
    /// Takes one period, and queues what is published meanwhile, as far as one post can use it.
    async fn read_service(&mut self) -> Result<(), Error> {
        let wanted = self.mined.saturating_add(self.config.max_batches.get().into());
        let end = Instant::now() + PERIOD;
        while self.queue.end() < wanted
            && self.queue.refusal.is_none()
            && let Ok(Some(page)) = timeout_at(end, self.pages.next()).await
        {
            page?.into_iter().for_each(|published| self.queue.push(published));
        }
        sleep_until(end).await;
        Ok(())
    }

    async fn step(&mut self, report: &mut impl FnMut(Accepted)) -> Result<ControlFlow<End>> {
        let (latest, confirmed) = self.read_chain().await?;
        if let Err(refusal) = self.take_accepted(confirmed, report) {
            return Ok(Break(Err(refusal)));
        }
        let until = self.config.until.unwrap_or(u64::MAX);
        if self.queue.start() >= until {
            return Ok(Break(Ok(())));
        }
        if let Some(refusal) = &self.queue.refusal
            && self.queue.end() <= confirmed.next_batch
        {
            return Ok(Break(Err(Refusal { at: confirmed.next_batch, ..refusal.clone() })));
        }
        let (taken, read) = (confirmed.next_batch, self.queue.end());
        ensure!(
            taken <= read,
            "the contract has {taken} batches, and the service has given {read}"
        );
        Ok(match self.post(latest, until).await? {
            // A reorganization could still change what the contract takes.
            Err(refusal) if latest.next_batch == confirmed.next_batch => Break(Err(refusal)),
            _ => Continue(()),
        })
    }

    /// Reports the batches that are in `confirmed`, and forgets them.
    fn take_accepted(&mut self, confirmed: State, report: &mut impl FnMut(Accepted)) -> End {
        let unreported = self.unreported.get_or_insert(confirmed.next_batch);
        *unreported = confirmed.next_batch.min(*unreported);
        // Anybody may post, so only the root shows that the contract's batches are the service's.
        let last = confirmed.next_batch.checked_sub(1).and_then(|it| self.queue.since(it).next());
        let end = match last.zip(confirmed.root) {
            Some((last, root)) if last.new_root != root => {
                let reason =
                    format!("it has taken another in its place, which ends at root {root}");
                return Err(Refusal { batch: last.number, at: confirmed.next_batch, reason });
            }
            Some(_) => confirmed.next_batch,
            None => *unreported,
        };
        while let Some((position, batch)) = self.queue.pop_before(end) {
            if position >= *unreported {
                *unreported = position + 1;
                report(Accepted { batch: batch.number, position });
            }
        }
        Ok(())
    }

    /// The latest block, and the latest that has its confirmations.
    async fn read_chain(&mut self) -> Result<(State, State)> {
        let latest = self.chain.state(BlockId::latest()).await?;
        ensure!(latest.root.is_some(), "no contract is at {}; check --rollup", self.config.rollup);
        let confirmed = match self.config.confirmations.get() - 1 {
            0 => latest,
            depth => self.chain.state(latest.height.saturating_sub(depth).into()).await?,
        };
        if latest.next_batch < self.mined {
            let lost = self.mined - latest.next_batch;
            tracing::warn!("the chain was reorganized, and has lost {lost} of the batches");
            self.offer = None;
        }
        self.mined = latest.next_batch;
        let (count, at) = (confirmed.next_batch, self.config.at);
        ensure!(count >= at, "the contract has {count} confirmed batches, and --at is {at}");
        if count < self.queue.start() {
            tracing::warn!("accepted batches have lost confirmations; reading the proofs again");
            (self.pages, self.queue) = (pages(self.client, self.config.from), Queue::new(at));
        }
        Ok((latest, confirmed))
    }

    /// Sends the batches that `latest` lacks, unless a recent transaction has yet to be mined.
    async fn post(&mut self, latest: State, until: u64) -> Result<End> {
        let most =
            until.saturating_sub(latest.next_batch).min(self.config.max_batches.get().into());
        let mut bytes = 0;
        let fits = |batch: &&Batch| {
            let is_first = bytes == 0;
            bytes += batch.proof.len() + 32 * batch.inputs.len() + FRAMING_BYTES;
            is_first || bytes <= MAX_POST_BYTES
        };
        let mut batches: Vec<_> =
            self.queue.since(latest.next_batch).take(most as usize).take_while(fits).collect();
        let Some(&&Batch { number: first, old_root, .. }) = batches.first() else {
            return Ok(Ok(()));
        };
        let refuse = |reason| Ok(Err(Refusal { batch: first, at: latest.next_batch, reason }));
        if let Some(root) = latest.root.filter(|root| *root != old_root) {
            return refuse(format!("it starts at root {old_root}, but the contract is at {root}"));
        }
        let nonce = self.chain.nonce(latest.block).await?;
        let earlier = self.offer.filter(|offer| offer.nonce == nonce);
        if earlier.is_some_and(|offer| offer.made.elapsed() < self.config.resend_after) {
            return Ok(Ok(()));
        }
        let Some(post) = self.rehearse(latest, &mut batches).await? else {
            return refuse("it is for another circuit or key than the contract's verifier".into());
        };

        let market = self.chain.market_fees().await?;
        let fees = Fees::offer(market, earlier.map(|offer| offer.fees), self.config.max_fee);
        if fees.max == self.config.max_fee {
            tracing::warn!("batch {first} waits at the highest fee that --max-fee-gwei allows");
        }
        match self.chain.send(post, nonce, fees).await {
            Ok(hash) => {
                let (batches, Fees { max, tip }) = (batches.len(), fees);
                tracing::info!(first, batches, nonce, max_fee = max, tip, "sent {hash}");
            }
            // Another relay's post has the nonce, or ours from before a crash. It is outbid in time.
            Err(error) if self.chain.nonce(BlockId::pending()).await? > nonce => {
                let answer = self.chain.describe(&error);
                tracing::info!(nonce, "another transaction of this account is waiting: {answer}");
            }
            Err(error) => return Err(error).context("the node refuses the post"),
        }
        self.offer = Some(Offer { nonce, fees, made: Instant::now() });
        Ok(Ok(()))
    }

    /// Halves `batches` until they can be posted: one may be invalid, or all may need too much gas.
    async fn rehearse(&self, latest: State, batches: &mut Vec<&Batch>) -> Result<Option<Post>> {
        loop {
            let post = self.chain.rehearse(latest, batches).await;
            if batches.len() == 1 || matches!(&post, Ok(Some(post)) if post.gas <= MAX_POST_GAS) {
                return post;
            }
            batches.truncate(batches.len() / 2);
        }
    }
}
