//! Outbidding the posts whose proofs have been withdrawn.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::Instant;

use crate::chain::{Block, Chain};
use crate::{fees::Fees, rewinds::Rewinds};

/// A reorganization puts a mined post back in the pool. None is expected after so long.
const FINAL_AFTER: Duration = Duration::from_hours(1);

/// What the relay has sent under one nonce.
struct Sent {
    /// The tenant's, at the latest post.
    generation: u64,
    /// The service's number for the last batch of any post.
    last: u64,
    fees: Fees,
    made: Instant,
    /// Whether the latest transaction does nothing.
    is_void: bool,
}

/// The posts that could yet be mined, or be mined again, by nonce.
#[derive(Default)]
pub(crate) struct Posts(BTreeMap<u64, Sent>);

impl Posts {
    /// `nonce` is the account's next, and the proofs up to `last` stand in `generation`.
    pub(crate) fn note(&mut self, nonce: u64, generation: u64, last: u64, fees: Fees) {
        self.forget_final(nonce);
        let last = self.0.get(&nonce).map_or(last, |it| it.last.max(last));
        self.0.insert(nonce, Sent { generation, last, fees, made: Instant::now(), is_void: false });
    }

    fn forget_final(&mut self, next: u64) {
        self.0.retain(|&nonce, it| nonce >= next || it.made.elapsed() < FINAL_AFTER);
    }

    /// Whether a post under this nonce had a proof that is now withdrawn.
    pub(crate) fn is_withdrawn(&self, nonce: u64, rewinds: &Rewinds) -> bool {
        self.0.get(&nonce).is_some_and(|it| rewinds.have_withdrawn(it.generation, it.last))
    }

    /// Outbids each such post that `block` lacks, with a transaction that does nothing. Returns
    /// whether one of them has the account's next nonce.
    pub(crate) async fn void_withdrawn(
        &mut self,
        chain: &Chain<'_>,
        rewinds: &Rewinds<'_>,
        block: Block,
    ) -> Result<bool> {
        if !self.0.keys().any(|&nonce| self.is_withdrawn(nonce, rewinds)) {
            return Ok(false);
        }
        let next = chain.nonce(block.id()).await?;
        self.forget_final(next);
        for (&nonce, sent) in self.0.range_mut(next..) {
            let is_due = !sent.is_void || sent.made.elapsed() >= chain.config.resend_after;
            if is_due && rewinds.have_withdrawn(sent.generation, sent.last) {
                sent.void(chain, nonce, block).await?;
            }
        }
        Ok(self.is_withdrawn(next, rewinds))
    }
}

impl Sent {
    async fn void(&mut self, chain: &Chain<'_>, nonce: u64, block: Block) -> Result<()> {
        let (nothing, market, funds) =
            futures::try_join!(chain.nothing(block), chain.market_fees(), chain.balance(block))?;
        let fees = Fees::bid(market, Some(self.fees), chain.config.max_fee, (funds, nothing.gas));
        let sent = chain.send(&chain.sign(nothing, nonce, fees).await?).await;
        // What waits may have offered more than this relay knows, so the next try goes higher.
        if sent.as_ref().is_err_and(Chain::is_refusal) && !self.is_void {
            self.fees = fees;
        }
        let hash = sent.context("a waiting post has withdrawn proofs, and cannot be replaced")?;
        tracing::warn!(nonce, "a waiting post has withdrawn proofs; {hash} replaces it");
        (self.fees, self.made, self.is_void) = (fees, Instant::now(), true);
        Ok(())
    }
}
