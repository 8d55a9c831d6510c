//! Reading the contract, and comparing its batches with the queue.

use std::num::NonZero;
use std::time::Duration;

use alloy_primitives::B256;
use alloy_rpc_types_eth::BlockNumberOrTag::Finalized;
use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use tokio::time::Instant;

use super::{Accepted, End, READS_AT_ONCE, Relay};
use crate::chain::{Block, Chain};
use crate::contract::{Contract, State};
use crate::queue::Part;
use crate::{Confirmations, Refusal, recut};

/// A node may be behind for so long before that is taken for a reorganization.
const LAG: Duration = Duration::from_secs(15);
/// A span that a restore has cut anew can take several positions. So many more are compared.
const SLACK: u64 = 64;

impl<C: Contract> Relay<'_, C> {
    /// Whether the queue starts with batches that the service has deleted.
    fn is_among_deleted(&self) -> bool {
        let follows = self.queue.first().is_none_or(|it| it.number >= self.first_kept);
        self.first_kept > 0 && follows && self.queue.lost_at_start() > 0
    }

    /// Passes over the contract's batches that can only be deleted ones, and reads none of them. Any
    /// of those numbers may have been skipped, so the first proof that is kept is looked for in the rest.
    pub(super) async fn pass_deleted(&mut self, confirmed: State) -> Result<()> {
        let taken = confirmed.next_batch;
        if !self.is_among_deleted() || self.queue.start() >= taken {
            return Ok(());
        }
        // The contract has no more of the kept proofs than are published.
        let kept = self.client.jobs(None, 1).await?.next_batch.saturating_sub(self.first_kept);
        if kept == 0 {
            let last = self.contract.statement(confirmed, taken - 1, B256::ZERO).await?;
            self.check_not_withdrawn(last).await?;
        }
        self.queue.pass_lost(taken.saturating_sub(if kept == 0 { 0 } else { kept + SLACK }));
        self.compared = Some(confirmed.block);
        Ok(())
    }

    pub(super) async fn check_not_withdrawn(&mut self, statement: B256) -> Result<()> {
        let why = self.rewinds.explain(statement, self.next_number).await?;
        why.map_or(Ok(()), |why| bail!(why))
    }

    /// Reports the batches whose very statements are in `confirmed`, and forgets them.
    pub(super) async fn take_accepted(
        &mut self,
        confirmed: State,
        report: &mut impl FnMut(Accepted),
    ) -> Result<End> {
        let count = confirmed.next_batch;
        self.unreported = Some(self.unreported.map_or(count, |it| it.min(count)));
        let mut events = None;
        while self.queue.start() < count.min(self.queue.end()) {
            let positions = self.queue.start()..count.min(self.queue.start() + READS_AT_ONCE);
            let batches = positions.clone().zip(self.queue.since(positions.start));
            let read =
                batches.map(|(at, batch)| self.contract.statement(confirmed, at, batch.statement));
            for (position, statement) in positions.zip(try_join_all(read).await?) {
                self.compared = Some(confirmed.block);
                let first = self.queue.first().expect("it is before the queue's end");
                let (batch, part) = (first.number, first.part);
                if first.statement != statement {
                    if self.is_among_deleted() {
                        self.check_not_withdrawn(statement).await?;
                    }
                    if self.queue.pop_lost(statement) {
                        continue;
                    }
                    let withdrawn = self.rewinds.explain(statement, self.next_number).await?;
                    if withdrawn.is_none() && self.read_all_spans() {
                        return Ok(Ok(()));
                    }
                    match (self.take_recut(confirmed, statement), withdrawn) {
                        (Ok(true), _) => break,
                        (_, Some(why)) => bail!(why),
                        (recut, None) => drop(recut?),
                    }
                    let reason = format!("it has taken another in its place, as its {position}");
                    return Ok(Err(Refusal::of_statement(batch, count, reason)));
                }
                self.queue.pop();
                self.next_number = batch + 1;
                if Some(position) >= self.unreported && part == Part::Whole {
                    self.unreported = Some(position + 1);
                    if events.is_none() {
                        events = Some(self.new_events(confirmed.block).await);
                    }
                    let events = events.as_deref().unwrap_or_default();
                    report(self.accepted((batch, position, statement), events).await);
                }
            }
        }
        if self.queue.start() >= count {
            self.unsearched = Some(confirmed.block.height + 1);
        }
        Ok(Ok(()))
    }

    /// Whether `statement` has the queue's first witnesses, in a span that ends elsewhere. They are then forgotten.
    fn take_recut(&mut self, confirmed: State, statement: B256) -> Result<bool> {
        let position = self.queue.start();
        if !self.config.spans {
            return Ok(false);
        }
        if self.queue.pop_witnesses(statement) {
            tracing::info!("the contract's {position} has the same batches, cut in another way");
            return Ok(true);
        }
        self.reads_ahead = recut::may_be_longer(&self.queue, confirmed);
        ensure!(
            !self.reads_ahead,
            "the contract's {position} has other batches than the service has so far"
        );
        Ok(false)
    }

    /// The latest block, and the latest that has its confirmations. `None` if the queue that they were
    /// counted against has been dropped.
    pub(super) async fn read_chain(&mut self, block: Block) -> Result<Option<(State, State)>> {
        let address = self.config.target.address();
        let latest = match self.contract.state(block, &self.queue).await {
            Err(error) if Chain::is_unknown_call(&error) => {
                return Err(error.context(format!("{address} refuses a read; check {}", C::OPTION)));
            }
            latest => latest?,
        };
        ensure!(latest.is_deployed, "no contract is at {address}; check {}", C::OPTION);
        if self.compared.is_none() && latest.next_batch != self.mined {
            self.first = self.contract.first(latest).await?;
        }
        if self.origin.1 < self.first {
            ensure!(self.origin.0 == 0, "the contract starts at {}, after --at", self.first);
            self.origin.1 = self.first;
            self.read_again();
            return Ok(None);
        }
        let confirmed = match self.config.confirmations {
            Confirmations::Blocks(NonZero::<u64>::MIN) => latest,
            Confirmations::Blocks(blocks) => {
                self.state(latest.block.height.saturating_sub(blocks.get() - 1).into()).await?
            }
            Confirmations::Finalized => self.state(Finalized).await?,
        };
        let is_behind = self.compared.is_some_and(|it| confirmed.block.height < it.height);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or_else(Instant::now));
        ensure!(
            self.behind_since.is_none_or(|it| it.elapsed() > LAG),
            "the node has fallen behind"
        );
        if latest.next_batch < self.mined {
            let lost = self.mined - latest.next_batch;
            tracing::warn!("the chain was reorganized, and has lost {lost} of the batches");
            self.offer = None;
        }
        (self.mined, self.has_read_chain) = (latest.next_batch, true);
        let (count, at) = (confirmed.next_batch, self.origin.1);
        ensure!(count >= at, "the contract has {count} confirmed batches, and --at is {at}");
        // Another branch may have as many batches, and other ones.
        let is_undone = match self.compared {
            Some(block) if block.hash != confirmed.block.hash => !self.chain.has(block).await?,
            _ => false,
        };
        if is_undone || count < self.queue.start() {
            tracing::warn!("accepted batches have lost confirmations; reading the proofs again");
            self.read_again();
            return Ok(None);
        }
        Ok(Some((latest, confirmed)))
    }
}
