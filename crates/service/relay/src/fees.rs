//! What a transaction offers for gas, under EIP-1559.

/// In wei for a unit of gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fees {
    pub(crate) max: u128,
    pub(crate) tip: u128,
}

impl Fees {
    /// The market's fees or, if that is more, a quarter above the `earlier` offer; never above `cap`.
    /// Nodes replace a transaction only if both of its fees rise by a tenth.
    pub(crate) fn offer(market: Self, earlier: Option<Self>, cap: u128) -> Self {
        let raise = |fee: u128| fee.saturating_add(fee / 4 + 1);
        let least = earlier.map_or(market, |it| Self { max: raise(it.max), tip: raise(it.tip) });
        let max = market.max.max(least.max).min(cap);
        Self { max, tip: market.tip.max(least.tip).min(max) }
    }
}
