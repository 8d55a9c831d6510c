//! What a transaction offers for gas, under EIP-1559.

use alloy_primitives::U256;
use alloy_provider::{Provider, RootProvider};
use alloy_transport::TransportResult;

/// In wei for a unit of gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fees {
    /// The base fee and the tip together.
    pub max: u128,
    /// For the block's builder.
    pub tip: u128,
}

impl Fees {
    /// 0.001 gwei. By default geth builds no block with a lower tip.
    pub const LEAST_TIP: u128 = 1_000_000;

    /// What gets a transaction mined now. Recent blocks may show no tips, as when builders are paid
    /// in other ways. So the tip is also at least `least_tip`, and what the node advises if it does.
    pub async fn of_market(node: &RootProvider, least_tip: u128) -> TransportResult<Self> {
        let (recent, advised) =
            futures::join!(node.estimate_eip1559_fees(), node.get_max_priority_fee_per_gas());
        let recent = recent?;
        let tip = recent.max_priority_fee_per_gas.max(advised.unwrap_or(0)).max(least_tip);
        let base = recent.max_fee_per_gas.saturating_sub(recent.max_priority_fee_per_gas);
        Ok(Self { max: base.saturating_add(tip), tip })
    }

    /// The next offer for so much `gas`, of an account that has `funds` for it.
    ///
    /// No node takes an offer that the account cannot cover, so the bidding then starts again.
    pub fn bid(market: Self, earlier: Option<Self>, cap: u128, (funds, gas): (U256, u64)) -> Self {
        let raised = Self::offer(market, earlier, cap);
        let is_covered = U256::from(raised.max) * U256::from(gas) <= funds;
        if is_covered { raised } else { Self::offer(market, None, cap) }
    }

    /// The market's fees or, if that is more, a quarter above the `earlier` offer; never above `cap`.
    /// Nodes replace a transaction only if both of its fees rise by a tenth.
    fn offer(market: Self, earlier: Option<Self>, cap: u128) -> Self {
        // At the cap nothing can be replaced, and a tip that went on rising would only be overpaid.
        if let Some(capped) = earlier.filter(|it| it.max == cap) {
            return Self { tip: capped.tip.max(market.tip).min(cap), ..capped };
        }
        let raise = |fee: u128| fee.saturating_add(fee / 4 + 1);
        let least = earlier.map_or(market, |it| Self { max: raise(it.max), tip: raise(it.tip) });
        let max = market.max.max(least.max).min(cap);
        Self { max, tip: market.tip.max(least.tip).min(max) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_at_the_cap_does_not_turn_the_whole_fee_into_a_tip() {
        let market = Fees { max: 800, tip: 8 };
        let next = |earlier: &Fees| Some(Fees::offer(market, Some(*earlier), 1_000));
        let offers: Vec<_> = std::iter::successors(Some(market), next).take(100).collect();
        assert_eq!([offers[1], offers[99]], [Fees { max: 1_000, tip: 11 }; 2]);
    }

    #[test]
    fn no_offer_rises_beyond_what_the_account_covers() {
        let market = Fees { max: 100, tip: 8 };
        let next = |it: &Fees| Some(Fees::bid(market, Some(*it), 1_000, (U256::from(1_600), 10)));
        let offers = std::iter::successors(Some(market), next).map(|it| it.max).take(5);
        assert_eq!(Vec::from_iter(offers), [100, 126, 158, 100, 126]);
    }
}
