//! The prices of books that kept only sums.
//!
//! Each file of receipts had one price, and each sheet is the sum of the files up to some point. So
//! the prices follow from one sheet to the one before, if they changed at most once in between.
//! All amounts are [blended](blend), so a price that fits one fits every worker's part of it.

use alloy_primitives::U256;
use shardproof_protocol::Address;

/// It bounds the search to about a second.
const MOST_TRIES: usize = 1 << 24;

/// A sum of workers' amounts, with weights that are as good as random.
pub(super) fn blend(amounts: impl IntoIterator<Item = (Address, U256)>) -> U256 {
    amounts.into_iter().map(|(worker, it)| it * U256::from_be_slice(&worker.0[..8])).sum()
}

/// For files with these `costs`, the prices that give the `sum`. The latest are taken to be `last`.
pub(super) fn infer(costs: &[U256], sheets: &[U256], sum: U256, last: u128) -> Option<Vec<u128>> {
    let mut before = vec![U256::ZERO];
    costs.iter().for_each(|cost| before.push(before[before.len() - 1] + cost));
    let mut earlier = Vec::from_iter(sheets.iter().copied().filter(|it| *it < sum));
    earlier.sort_by(|a, b| b.cmp(a));
    [&earlier[..], &[]].into_iter().find_map(|sheets| {
        let (mut prices, mut sum, mut end, mut price) =
            (vec![last; costs.len()], sum, costs.len(), last);
        for &sheet in sheets.iter().chain([&U256::ZERO]) {
            let (start, change, old) = split(&before[..=end], sum - sheet, price, sheet.is_zero())?;
            prices[start..change].fill(old);
            prices[change..end].fill(price);
            (sum, end, price) = (sheet, start, old);
        }
        Some(prices)
    })
}

/// Finds the last files that have `earned` so much: where they start, where the `price` took over,
/// and the one that held until then. `before` has the cost of the files before each, and then of all.
fn split(
    before: &[U256],
    earned: U256,
    price: u128,
    are_all: bool,
) -> Option<(usize, usize, u128)> {
    let end = before.len() - 1;
    let rest =
        |change: usize| earned.checked_sub((before[end] - before[change]) * U256::from(price));
    let starts = (0..=if are_all { 0 } else { end }).rev();
    if let Some(start) = starts.clone().find(|&start| rest(start) == Some(U256::ZERO)) {
        return Some((start, start, price));
    }
    let tries = starts.flat_map(|start| (start + 1..=end).rev().map(move |change| (start, change)));
    tries.take(MOST_TRIES).find_map(|(start, change)| {
        let (rest, cost) = (rest(change)?, before[change] - before[start]);
        let old = rest.checked_div(cost).filter(|old| old * cost == rest && !old.is_zero())?;
        Some((start, change, old.try_into().ok()?))
    })
}
