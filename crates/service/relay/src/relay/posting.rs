//! Sending what the contract lacks, until it is mined.

use std::time::Duration;

use alloy_primitives::{TxHash, U256};
use alloy_rpc_types_eth::BlockNumberOrTag::Latest;
use anyhow::{Context, Result, bail, ensure};
use futures::stream::{self, StreamExt, TryStreamExt};
use shardproof_backoff::Backoff;
use tokio::time::{Instant, sleep};

use super::{End, READS_AT_ONCE, Relay, telling::ether};
use crate::chain::{Chain, Post};
use crate::contract::{Contract, State};
use crate::queue::{Batch, MAX_TRANSACTION_BYTES};
use crate::{Cause, Fees, Refusal, feed::starting_at, pace::REST};

const MAX_POST_BYTES: usize = 120 << 10;
const MAX_POST_GAS: u64 = shardproof_verifier::MAX_TRANSACTION_GAS as u64;
/// What a batch adds to a call, beside its proof and its inputs: offsets, lengths and padding.
const FRAMING_BYTES: usize = 5 * 32;
/// After a post that failed the relay waits for `resend_after`, or this if that is less.
const LEAST_PAUSE: Duration = Duration::from_secs(5);
/// Each failure in a row doubles that pause, so many times at most.
const DOUBLINGS: u32 = 6;
/// What is added to the node's estimate of gas, in percent: at first, and at most.
pub(super) const GAS_MARGIN: (u64, u64) = (10, 200);

/// The transaction that holds the account's next nonce, as far as this relay knows.
pub(super) struct Offer {
    pub(super) nonce: u64,
    /// The contract's number for its first batch.
    pub(super) first: u64,
    fees: Fees,
    pub(super) made: Instant,
    /// All that this relay sent under the nonce, since any of them may be the one that is mined.
    sent: Vec<TxHash>,
    /// When the nonce was first seen to be used, with the batch still missing.
    spent: Option<Instant>,
}

impl<C: Contract> Relay<'_, C> {
    /// Sends the batches that `latest` lacks, unless a recent transaction has yet to be mined.
    pub(super) async fn post(&mut self, latest: State, until: u64) -> Result<End> {
        let most =
            until.saturating_sub(latest.next_batch).min(self.config.max_batches.get().into());
        let most =
            self.halved.filter(|it| it.0 == latest.next_batch).map_or(most, |it| it.1.min(most));
        if most == 0 || self.queue.end() <= latest.next_batch {
            self.pace.rest(latest.block.hash, REST);
            return Ok(Ok(()));
        }
        let nonce = self.chain.nonce(latest.block).await?;
        self.settle_offer(latest, nonce).await?;
        let is_fresh =
            |it: &Offer| it.nonce < nonce || it.made.elapsed() < self.config.resend_after;
        if self.offer.as_ref().is_some_and(is_fresh) {
            return Ok(Ok(()));
        }
        self.check_unconfirmed(latest).await?;
        // A reorganization may replace an unconfirmed batch, and keep this post.
        let before = self.queue.before(latest.next_batch);
        // If the first does not fit beside it, that waits until it is confirmed.
        let mut bytes = before.map_or(0, |batch| 32 * batch.inputs.len() + FRAMING_BYTES);
        let fits = |batch: &&Batch| {
            let is_first = bytes == 0;
            bytes += batch.bytes() + FRAMING_BYTES;
            is_first || bytes <= MAX_POST_BYTES
        };
        let mut batches: Vec<_> =
            self.queue.since(latest.next_batch).take(most as usize).take_while(fits).collect();
        let Some(&&Batch { number: first, circuit, ref inputs, .. }) = batches.first() else {
            return Ok(Ok(()));
        };
        batches.truncate(batches.iter().take_while(|batch| batch.circuit == circuit).count());
        let refuse =
            |cause, reason| Ok(Err(Refusal { batch: first, at: latest.next_batch, reason, cause }));
        if let Some((root, old_root)) = latest.root.zip(inputs.first()).filter(|it| it.0 != *it.1) {
            if batches[0].lost_before > 0 {
                if self.queue.start() == latest.next_batch
                    && let Some(again) = starting_at(self.client, first, root).await
                {
                    self.queue.replace_lost(again);
                    return Ok(Ok(()));
                }
                sleep(LEAST_PAUSE).await;
                self.read_again();
                bail!(
                    "the contract lacks a lost or deleted {noun} before {noun} {first}. Rewind to \
                     the first lost batch, or after a deletion to the first that is kept. Then \
                     submit all that the contract lacks, in order. Without spans, it is enough to \
                     submit the missing statement as a new batch",
                    noun = self.client.noun()
                );
            }
            let reason = format!("it starts at root {old_root}, but the contract is at {root}");
            return refuse(Cause::Statement, reason);
        }
        let numbers = Vec::from_iter(self.queue.since(latest.next_batch).map(|it| it.number));
        if let Some(rule) = self.config.cheap_gas
            && let Some(left) =
                self.thrift.holds(self.client, rule, &numbers, latest.block.base_fee).await
        {
            self.pace.rest(latest.block.hash, left);
            return Ok(Ok(()));
        }
        let post = match self.rehearse(latest, before, &mut batches).await? {
            Ok(post) => post,
            Err((cause, reason)) => return refuse(cause, reason),
        };

        let market = self.chain.market_fees().await?;
        let (earlier, funds) =
            (self.offer.as_ref().map(|it| it.fees), self.chain.balance(latest.block.id()).await?);
        let fees = Fees::bid(market, earlier, self.config.max_fee, (funds, post.gas));
        if fees.max == self.config.max_fee && self.capped.replace(first) != Some(first) {
            let noun = self.client.noun();
            tracing::warn!("{noun} {first} waits at the highest fee that --max-fee-gwei allows");
        }
        let cost = U256::from(fees.max) * U256::from(post.gas);
        self.standing.post_cost = Some(ether(cost));
        let signed = self.chain.sign(post, nonce, fees).await?;
        // While a node takes in a block, it may give that block's nonce for the one before.
        if self.state(Latest).await?.next_batch != latest.next_batch {
            return Ok(Ok(()));
        }
        let count = batches.len();
        // This comes last, so that only a rewind during the send itself is too late.
        if !self.rewinds.are_known().await? {
            self.read_restored();
            return Ok(Ok(()));
        }
        self.fence.note_try(nonce, fees);
        let hash = match self.chain.send(&signed).await.hash {
            Ok(hash) => {
                self.fence.note_post();
                self.standing.posts += 1;
                let (batches, Fees { max, tip }) = (count, fees);
                tracing::info!(first, batches, nonce, max_fee = max, tip, "sent {hash}");
                Some(hash)
            }
            // Another relay's post has the nonce, or ours from before a crash. It is outbid in time.
            Err(error) if self.chain.pending_nonce().await? > nonce => {
                let answer = self.chain.describe(&error);
                tracing::info!(nonce, "another transaction of this account is waiting: {answer}");
                None
            }
            Err(error) => {
                if Chain::is_refusal(&error) {
                    if signed.len() > MAX_TRANSACTION_BYTES && cost <= funds {
                        let answer = self.chain.describe(&error);
                        let reason = format!("it has over 128 KiB, and the node says: {answer}");
                        return refuse(Cause::Size, reason);
                    }
                    // Nodes cap a transaction's whole fee, and so does the account's balance.
                    self.halved = Some((latest.next_batch, count.div_ceil(2) as u64));
                }
                return Err(error).context("the node refuses the post");
            }
        };
        let sent = self.offer.take().into_iter().flat_map(|it| it.sent).chain(hash).collect();
        let (first, made) = (latest.next_batch, Instant::now());
        self.offer = Some(Offer { nonce, first, fees, made, sent, spent: None });
        Ok(Ok(()))
    }

    /// No batch may follow another poster's in place of ours. A reorganization may yet undo that one,
    /// so the relay stops only when it is confirmed.
    async fn check_unconfirmed(&self, latest: State) -> Result<()> {
        let (start, noun) = (self.queue.start(), self.client.noun());
        let check = async |(position, batch): (u64, &Batch)| {
            let is_ours = self.contract.statement(latest, position, batch.statement).await?
                == batch.statement;
            ensure!(is_ours, "the contract has taken another in place of {noun} {}", batch.number);
            Ok(())
        };
        let checks =
            Vec::from_iter((start..latest.next_batch).zip(self.queue.since(start)).map(check));
        stream::iter(checks).buffered(READS_AT_ONCE as usize).try_collect().await
    }

    /// Forgets the offer once its nonce is used and its batch is in. If the batch is not, the post
    /// was paid for in vain, or the node's view is behind, and the offer stays for a pause.
    async fn settle_offer(&mut self, latest: State, nonce: u64) -> Result<()> {
        let Some(offer) = self.offer.as_mut().filter(|it| it.nonce != nonce) else { return Ok(()) };
        if offer.nonce > nonce || offer.first != latest.next_batch {
            (self.offer, self.failures) = (None, 0);
            return Ok(());
        }
        let first = self.config.resend_after.max(LEAST_PAUSE);
        let pause =
            Backoff { first, longest: first.saturating_mul(1 << DOUBLINGS) }.pause(self.failures);
        if offer.spent.get_or_insert_with(Instant::now).elapsed() >= pause {
            tracing::warn!(nonce = offer.nonce, "a transaction was mined in vain; posting again");
            (self.offer, self.failures) = (None, self.failures + 1);
            self.gas_margin = (2 * self.gas_margin + 20).min(GAS_MARGIN.1);
        } else if let Some(hash) = self.chain.failure(&offer.sent).await? {
            bail!("{hash} was mined, and failed: the next post waits {} s", pause.as_secs());
        }
        Ok(())
    }

    /// Halves `batches` until they can be posted: one may be invalid, or all may need too much gas.
    /// The inner error says why the first never can be.
    async fn rehearse(
        &self,
        latest: State,
        before: Option<&Batch>,
        batches: &mut Vec<&Batch>,
    ) -> Result<Result<Post, (Cause, String)>> {
        let most = MAX_POST_GAS.min(latest.block.gas_limit);
        let padded = |gas: u64| gas.saturating_add(gas / 100 * self.gas_margin);
        loop {
            let post = self.contract.rehearse(latest, before, batches).await;
            if batches.len() == 1 || matches!(&post, Ok(Ok(post)) if padded(post.gas) <= most) {
                // A node gives no estimate for a call that is far too long.
                let least = match &post {
                    Ok(Ok(post)) => post.gas,
                    _ => batches[0].least_gas(),
                };
                if least > MAX_POST_GAS {
                    let reason = format!(
                        "it needs at least {least} gas, and a transaction may have {MAX_POST_GAS}"
                    );
                    return Ok(Err((Cause::Size, reason)));
                }
                // Nor for one beyond its limit of gas.
                if post.as_ref().is_err_and(Chain::is_out_of_gas)
                    && let Some(excess) =
                        batches[0].excess(&self.client.verifying_key(batches[0].circuit).await?)
                {
                    let reason =
                        format!("it {excess}, and runs out of the gas that the node allows");
                    return Ok(Err((Cause::Size, reason)));
                }
                let mut post = match post? {
                    Ok(post) => post,
                    Err(reason) => return Ok(Err((Cause::Verifier, reason))),
                };
                ensure!(
                    post.gas <= most,
                    "a post needs {} gas, and the chain takes {most}",
                    post.gas
                );
                post.gas = padded(post.gas).min(most);
                return Ok(Ok(post));
            }
            batches.truncate(batches.len() / 2);
        }
    }
}
