//! The loop that brings the contract up to the service.

mod comparing;
mod posting;
mod reading;
mod telling;

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::B256;
use alloy_rpc_types_eth::BlockNumberOrTag::{self, Latest};
use anyhow::{Result, ensure};
use futures::{future::OptionFuture, stream::BoxStream};
use shardproof_client::{Client, Error};
use shardproof_protocol::Id;
use shardproof_protocol::api::ErrorCode;
use tokio::{sync::watch, time::Instant};

use self::posting::{GAS_MARGIN, Offer};
pub use self::telling::Accepted;
use crate::anchor::Anchor;
use crate::chain::{Block, Chain};
use crate::contract::{Contract, Registry, Rollup, State};
use crate::feed::{Read, each_before, pages};
use crate::metrics::{self, Standing};
use crate::queue::{Part, Queue};
use crate::rewinds::Rewinds;
use crate::voiding::Fence;
use crate::{Config, Refusal, Target, pace::Pace, recut, thrift::Thrift};

const WARN_EVERY: Duration = Duration::from_secs(30);
/// How many of the contract's statements are read at once.
const READS_AT_ONCE: u64 = 16;

/// How a relay ends, unless the service refuses it.
type End = Result<(), Refusal>;

/// While this stays the same, nothing has happened.
#[derive(PartialEq)]
struct View {
    queued: Range<u64>,
    has_refusal: bool,
    history: Option<Id>,
    rewinds: u64,
    mined: u64,
    offered: Option<Instant>,
}

struct Relay<'a, C> {
    config: &'a Config,
    /// It reads the series that is posted.
    client: &'a Client,
    /// It reads the tenant's batches.
    tenant: &'a Client,
    chain: &'a Chain<'a>,
    contract: C,
    pages: BoxStream<'a, Result<Read, Error>>,
    /// The service's number and the contract's from which proofs are read.
    origin: (u64, u64),
    /// For spans, unless [`Self::read_all_spans`] looks after them.
    anchor: Option<Anchor>,
    rewinds: Rewinds<'a>,
    /// The contract's number for its first batch.
    first: u64,
    queue: Queue,
    /// The service's number after those of the batches that have left the queue.
    next_number: u64,
    /// The service's number after those that it has deleted, if it has said so since the queue began.
    first_kept: u64,
    /// The block at which the batches that have left the queue were last compared.
    compared: Option<Block>,
    /// Since when the node has been behind that block.
    behind_since: Option<Instant>,
    /// The service's, from before its generations and what is queued were read.
    history: Option<Id>,
    /// Whether a statement of the contract may have more witnesses than are queued.
    reads_ahead: bool,
    thrift: Thrift,
    offer: Option<Offer>,
    fence: Fence,
    /// The position of a post that the node has refused, and how many batches the next try may have.
    halved: Option<(u64, u64)>,
    /// Posts in a row that were paid for in vain.
    failures: u32,
    /// In percent. It grows with each failure, since the usual cause is an estimate that is too low.
    gas_margin: u64,
    /// The contract's count at the latest block, when last seen.
    mined: u64,
    /// The contract's number of the first batch to report. Those that it had counted at the start are no news.
    unreported: Option<u64>,
    /// The first block that may have the event of such a batch.
    unsearched: Option<u64>,
    /// The batch of which it was last said that it waits at the highest fee.
    capped: Option<u64>,
    pace: Pace<View>,
    has_read_chain: bool,
    standing: Standing,
    /// At which count of the contract the balance in that was read, and when.
    balance_read: Option<(u64, Instant)>,
    metrics: Option<watch::Sender<Standing>>,
}

/// Runs until [`Config::until`] is reached, or a batch is refused. It waits out any outage of the
/// service or the node. After a reorganization that undoes a batch, that is reported a second time.
#[crate::boxed(?Send)]
pub async fn relay(
    client: &Client,
    config: &Config,
    report: &mut dyn FnMut(Accepted),
) -> Result<End> {
    let chain = &Chain::new(config)?;
    match &config.target {
        Target::Rollup(_) => run(client, chain, Rollup(chain), report).await,
        Target::Registry(_, verifiers) => {
            verifiers.read()?;
            run(client, chain, Registry::new(chain, client, verifiers), report).await
        }
    }
}

async fn run<C: Contract>(
    tenant: &Client,
    chain: &Chain<'_>,
    contract: C,
    mut report: impl FnMut(Accepted),
) -> Result<End> {
    let config = chain.config;
    let client = &if config.spans { tenant.spans() } else { tenant.clone() };
    let mut relay = Relay {
        config,
        client,
        tenant,
        chain,
        contract,
        pages: pages(client, config.from),
        queue: C::queue(config.at).of_spans(config.spans),
        origin: (config.from, config.at),
        anchor: Anchor::before(config.from)
            .filter(|_| config.spans && !(C::COUNTS_BATCHES && config.from == config.at)),
        rewinds: Rewinds::new(client, config.spans),
        first: 0,
        next_number: config.from,
        first_kept: 0,
        compared: None,
        history: None,
        reads_ahead: false,
        thrift: Thrift::default(),
        offer: None,
        fence: Fence::default(),
        halved: None,
        behind_since: None,
        failures: 0,
        gas_margin: GAS_MARGIN.0,
        mined: 0,
        unreported: (!C::COUNTS_BATCHES).then_some(config.at),
        unsearched: None,
        capped: None,
        pace: Pace::new(),
        has_read_chain: false,
        standing: Standing::default(),
        balance_read: None,
        metrics: OptionFuture::from(config.metrics.map(metrics::serve)).await.transpose()?,
    };
    relay.check_options().await?;
    let mut warned: Option<(String, Instant)> = None;
    loop {
        relay.tell_standing(warned.is_some()).await;
        relay.read_service().await?;
        relay.check_history().await;
        if relay.rewinds.present().is_none() || !relay.is_due(warned.is_some()) {
            continue;
        }
        match relay.step(&mut report).await {
            Ok(Break(end)) => return Ok(end),
            Ok(Continue(())) => warned = None,
            Err(error) => {
                chain.nodes.note_failure();
                let text = relay.chain.describe(&error);
                if warned.as_ref().is_none_or(|(it, at)| *it != text || at.elapsed() > WARN_EVERY) {
                    tracing::warn!("trying again: {text}");
                    warned = Some((text, Instant::now()));
                }
            }
        }
    }
}

impl<C: Contract> Relay<'_, C> {
    async fn state(&self, block: BlockNumberOrTag) -> Result<State> {
        self.contract.state(self.chain.block(block).await?, &self.queue).await
    }

    /// Whether to look at the chain now.
    fn is_due(&mut self, has_failed: bool) -> bool {
        let Self { queue, rewinds, offer, .. } = self;
        let view = View {
            queued: queue.start()..queue.end(),
            has_refusal: queue.refusal.is_some(),
            history: self.history,
            rewinds: rewinds.news(),
            mined: self.mined,
            offered: offer.as_ref().map(|it| it.made),
        };
        let is_busy = has_failed || !view.queued.is_empty() || self.fence.is_recent();
        self.pace.is_due(view, is_busy, Instant::now())
    }

    /// Finds what would make it wait for ever. An outage is left to the loop.
    async fn check_options(&self) -> Result<()> {
        let surveyed = self.chain.nodes.survey().await;
        self.chain.nodes.check_chains()?;
        if surveyed.is_ok()
            && let Ok(state @ State { is_deployed: true, .. }) = self.state(Latest).await
        {
            self.contract.check(state).await?;
        }
        let from = self.config.from;
        let is_unknown = async |batch| {
            self.client.status(batch).await.is_err_and(|it| it.code() == Some(ErrorCode::NotFound))
        };
        if from > 0 && is_unknown(from).await && is_unknown(from - 1).await {
            tracing::warn!(
                "--from is {from}, but the service has neither that {} nor the one before",
                self.client.noun()
            );
        }
        Ok(())
    }

    async fn step(&mut self, report: &mut impl FnMut(Accepted)) -> Result<ControlFlow<End>> {
        self.chain.nodes.survey().await?;
        let block = self.chain.block(Latest).await?;
        let rests = self.pace.rests_at(block.hash);
        if rests && !self.fence.is_following() {
            return Ok(Continue(()));
        }
        // This comes first, so that nothing that is wrong with the contract leaves a post waiting.
        let is_held = self.fence.hold(self.chain, self.rewinds.news(), block).await;
        if self.offer.take_if(|it| self.fence.doubts(it.nonce)).is_some() {
            self.failures = 0;
        }
        if is_held? || rests {
            return Ok(Continue(()));
        }
        let Some((latest, confirmed)) = self.read_chain(block).await? else {
            return Ok(Continue(()));
        };
        self.rewinds.check_not_lost()?;
        self.pass_deleted(confirmed).await?;
        if let Err(refusal) = self.take_accepted(confirmed, report).await? {
            return Ok(Break(Err(Refusal { at: latest.next_batch, ..refusal })));
        }
        let until = self.config.until.unwrap_or(u64::MAX);
        if self.queue.start() >= until {
            return Ok(Break(Ok(())));
        }
        let is_drained = self.queue.end() <= confirmed.next_batch;
        if is_drained && self.origin.0 > 0 && self.queue.may_repeat_an_unread_batch() {
            each_before(self.client, self.origin.0, |batch| self.queue.remember(batch)).await?;
            self.pages = pages(self.client, self.queue.reconsider_refusal());
        }
        if let Some(batch) = self.queue.take_back_refusal() {
            self.pages = pages(self.client, batch);
        }
        if let Some(refusal) = &self.queue.refusal
            && is_drained
        {
            return Ok(Break(Err(Refusal { at: latest.next_batch, ..refusal.clone() })));
        }
        let (taken, read) = (confirmed.next_batch, self.queue.end());
        if taken > read && self.queue.first().is_none() && self.rewinds.present() > Some(0) {
            let statement = self.contract.statement(confirmed, read, B256::ZERO).await?;
            self.check_not_withdrawn(statement).await?;
        }
        ensure!(
            taken <= read,
            "the contract has {taken} batches, and the service has given {read}"
        );
        if let Some(rest) = self.queue.first().filter(|it| it.part == Part::Rest) {
            // What is not confirmed yet may have more of it.
            if latest.next_batch == taken {
                match recut::pieces(self.tenant, rest).await? {
                    Ok(pieces) => self.queue.split_first(pieces),
                    Err(reason) => {
                        return Ok(Break(Err(Refusal::of_statement(rest.number, taken, reason))));
                    }
                }
            }
            return Ok(Continue(()));
        }
        Ok(match self.post(latest, until).await? {
            // A reorganization could still change what the contract takes.
            Err(refusal) if latest.next_batch == confirmed.next_batch => {
                // A node that is taking in a block may have mixed it with the one before.
                let again = self.state(Latest).await?;
                let stands = (again.next_batch, again.root) == (latest.next_batch, latest.root);
                if stands && !self.read_all_spans() { Break(Err(refusal)) } else { Continue(()) }
            }
            _ => Continue(()),
        })
    }
}
