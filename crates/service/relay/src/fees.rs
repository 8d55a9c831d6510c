//! What a transaction offers for gas, under EIP-1559.

use alloy_primitives::U256;

/// In wei for a unit of gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fees {
    /// The base fee and the tip together.
    pub max: u128,
    /// For the block's builder.
    pub tip: u128,
}

impl Fees {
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
