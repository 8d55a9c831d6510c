//! Outbidding the posts that a rewind has overtaken.
//!
//! A relay cannot read what waits in a node's pool, and may not have sent it. So it fences by nonce:
//! when it first sees a rewind, every nonce in use is in doubt, and must go to a transaction that
//! does nothing unless it is mined already. See `journal/bugs/restarted-relay-leaves-a-withdrawn-post.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::U256;
use anyhow::{Context, Result};
use tokio::time::Instant;

use crate::chain::{Block, Chain, Sending};
use crate::fees::Fees;

/// So many nonces are outbid at once. Only a node that is far behind shows more.
const AT_ONCE: usize = 16;
/// The fees under so many nonces are kept. They only save tries.
const KEPT: usize = 256;
/// A reorganization puts a mined post back in the pool. None is expected so long after a rewind.
const FINAL_AFTER: Duration = Duration::from_hours(1);

/// The latest transaction that this relay has sent under one nonce.
#[derive(Clone, Copy)]
struct Sent {
    fees: Fees,
    /// When that was, if it does nothing.
    voided: Option<Instant>,
}

/// Which of the account's nonces may hold withdrawn proofs.
#[derive(Default)]
pub(crate) struct Fence {
    sent: BTreeMap<u64, Sent>,
    /// How often the relay had learnt of rewinds when the fence was last moved.
    rewinds: u64,
    moved: Option<Instant>,
    /// The nonces below this are in doubt.
    end: u64,
    /// A node may show an old post late. So the fence follows the node until a post is seen to
    /// wait, or this relay has made one.
    is_following: bool,
}

impl Fence {
    /// A node may have taken a post under this nonce, though it has not said so.
    pub(crate) fn note_try(&mut self, nonce: u64, fees: Fees) {
        self.sent.insert(nonce, Sent { fees, voided: None });
        if self.sent.len() > KEPT {
            self.sent.pop_first();
        }
    }

    /// A node has taken this relay's post, so no other waits there.
    pub(crate) fn note_post(&mut self) {
        self.is_following = false;
    }

    pub(crate) fn doubts(&self, nonce: u64) -> bool {
        nonce < self.end
    }

    /// Whether a withdrawn post may yet come to light, though no block is added.
    pub(crate) fn is_following(&self) -> bool {
        self.is_following
    }

    /// Whether one may yet come back with a reorganization.
    pub(crate) fn is_recent(&self) -> bool {
        self.moved.is_some_and(|it| it.elapsed() < FINAL_AFTER)
    }

    /// Outbids each nonce in doubt that `block` has not used. Returns whether there is one.
    pub(crate) async fn hold(
        &mut self,
        chain: &Chain<'_>,
        rewinds: u64,
        block: Block,
    ) -> Result<bool> {
        if rewinds == 0 {
            return Ok(false);
        }
        if rewinds != self.rewinds {
            let own = self.sent.last_key_value().map_or(0, |(nonce, _)| nonce + 1);
            (self.rewinds, self.end, self.is_following) = (rewinds, self.end.max(own), true);
            self.moved = Some(Instant::now());
        }
        let next = chain.nonce(block).await?;
        if self.is_following {
            let pending = chain.pending_nonce().await?;
            (self.end, self.is_following) = (self.end.max(pending), pending <= next);
        }
        let mut outcome = Ok(next < self.end);
        for nonce in (next..self.end).take(AT_ONCE) {
            let earlier = self.sent.get(&nonce).copied();
            let voided = earlier.and_then(|it| it.voided);
            if voided.is_none_or(|at| at.elapsed() >= chain.config.resend_after) {
                match void(chain, nonce, earlier.map(|it| it.fees), block).await {
                    Ok(sent) => drop(self.sent.insert(nonce, sent)),
                    Err(error) => outcome = Err(error),
                }
            }
        }
        outcome
    }
}

/// It takes little gas, and must be mined first. So all of its fee is a tip, and that is doubled
/// until each node takes it in place of whatever waits.
async fn void(chain: &Chain<'_>, nonce: u64, earlier: Option<Fees>, block: Block) -> Result<Sent> {
    let (nothing, market, funds) =
        futures::try_join!(chain.nothing(block), chain.market_fees(), chain.balance(block.id()))?;
    let covered = funds.checked_div(U256::from(nothing.gas)).unwrap_or_default().saturating_to();
    let cap = chain.config.max_fee.min(covered);
    let mut fee = Fees::bid(market, earlier, cap, (funds, nothing.gas)).max;
    loop {
        let fees = Fees { max: fee, tip: fee };
        match chain.send(&chain.sign(nothing.clone(), nonce, fees).await?).await {
            Sending { is_refused: true, .. } if fee < cap => {
                fee = fee.saturating_mul(2).clamp(1, cap);
            }
            Sending { hash, .. } => {
                let hash =
                    hash.context("a post from before a rewind may wait, and cannot be replaced")?;
                tracing::warn!(nonce, "a post from before a rewind may wait; {hash} replaces it");
                return Ok(Sent { fees, voided: Some(Instant::now()) });
            }
        }
    }
}
