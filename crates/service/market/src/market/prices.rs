//! The price at which each receipt was counted.
//!
//! Each post carries it behind its arguments, where the contract ignores it. So books that are old or
//! lost can be rebuilt at the prices that were paid. While there has been one price, it adds no byte.

use alloy_primitives::B256;
use alloy_sol_types::{SolCall, SolValue};
use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::calls::postCall;
use crate::contract::first_calls;

/// Nodes take no transaction over 128 KiB, and a row has about 7 bytes.
const MOST_ROWS: usize = 6000;
/// Stands for the prices that a post has no room for. No market pays so little.
pub(super) const FORGOTTEN: u128 = 0;
/// The rows of this cell have a time in Unix seconds, in place of a number.
pub(super) const CLOCK: u32 = 127;
/// The first byte of a postscript. Earlier ones were in the ABI's encoding, which starts with 0.
const COMPACT: u8 = 1;

/// In wei, for a microsecond of one core.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Prices {
    /// In order: a cell, the number of a receipt, and the price that held up to that one.
    pub(super) earlier: Vec<(u32, u64, u128)>,
    pub(super) latest: u128,
}

impl Prices {
    /// From the price of each receipt, by its cell and number, in order.
    pub(super) fn of(receipts: impl IntoIterator<Item = (u32, u64, u128)>, latest: u128) -> Self {
        let mut earlier = Vec::<(u32, u64, u128)>::new();
        for own @ (cell, _, price) in receipts {
            earlier.pop_if(|last| last.2 == if last.0 == cell { price } else { latest });
            earlier.push(own);
        }
        earlier.pop_if(|last| last.2 == latest);
        Self { earlier, latest }
    }

    pub(super) fn at(&self, cell: u32, number: u64) -> u128 {
        let own = self.earlier.iter().find(|it| it.0 == cell && number <= it.1);
        own.map_or(self.latest, |it| it.2)
    }

    /// That of a lost receipt. Its number has gone to another, so the time at which it was issued tells more.
    pub(super) fn of_lost(&self, cell: u32, number: u64, time: u64) -> u128 {
        match self.earlier.iter().any(|it| it.0 == CLOCK) {
            true => self.at(CLOCK, time),
            false => self.at(cell, number),
        }
    }

    /// What follows the arguments of a post.
    pub(super) fn postscript(&self) -> Vec<u8> {
        let cells = Vec::from_iter(self.earlier.chunk_by(|a, b| a.0 == b.0));
        let mut rows = Vec::new();
        for own in &cells {
            let (old, recent) = own.split_at(own.len().saturating_sub(MOST_ROWS / cells.len()));
            rows.extend(old.last().map(|&(cell, number, _)| (cell, number, FORGOTTEN)));
            rows.extend(recent);
        }
        match rows.is_empty() {
            true => Vec::new(),
            false => postcard::to_extend(&rows, vec![COMPACT]).expect("they are numbers"),
        }
    }

    /// A post's root and its prices, from the input of its transaction.
    pub(super) fn read(input: &[u8]) -> Result<(B256, Self)> {
        let (root, latest, arguments) = match postCall::abi_decode(input) {
            Ok(post) => (post.root, post.price, post.abi_encode()),
            Err(_) => {
                let post = first_calls::postCall::abi_decode(input)?;
                (post.root, post.price, post.abi_encode())
            }
        };
        let earlier = match input.get(arguments.len()..).unwrap_or_default() {
            [] => Vec::new(),
            [COMPACT, rows @ ..] => postcard::from_bytes(rows)?,
            postscript => Vec::abi_decode(postscript)?,
        };
        Ok((root, Self { earlier, latest }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_prices_makes_a_post_too_long_and_earlier_posts_are_still_read() {
        let post =
            first_calls::postCall { root: Default::default(), total: Default::default(), price: 5 };
        let daily = |days| {
            let of_cell =
                |cell| (1..days).map(move |day: u64| (cell, 1000 * day, 5000 + u128::from(day)));
            Prices::of((0..16).flat_map(of_cell), 5)
        };
        let read = |postscript: Vec<u8>| {
            assert!(postscript.len() < 120 << 10);
            Prices::read(&[post.abi_encode(), postscript].concat()).unwrap().1
        };
        assert_eq!(read(daily(9).earlier.abi_encode()), daily(9));
        assert_eq!(read(daily(365).postscript()), daily(365));
        let decade = read(daily(3650).postscript());
        assert_eq!([1000, 3_600_000].map(|it| decade.at(15, it)), [FORGOTTEN, 8600]);
    }

    #[test]
    fn a_post_gives_back_the_price_of_every_receipt() {
        let cells = [&[10, 10, 5, 7, 5, 5][..], &[5, 5], &[10]];
        let all = Vec::from_iter((0..).zip(cells).flat_map(|(cell, prices)| {
            (0..).zip(prices).map(move |(number, &price)| (cell, number, price))
        }));
        let (keys, sums) = (vec![Default::default(); 3], vec![Default::default(); 3]);
        let post = postCall { root: Default::default(), price: 5, keys, sums };
        let input = [post.abi_encode(), Prices::of(all.clone(), 5).postscript()].concat();
        let (_, prices) = Prices::read(&input).unwrap();
        assert!(all.iter().all(|&(cell, number, price)| prices.at(cell, number) == price));
        assert_eq!((prices.earlier.len(), prices.at(2, 1)), (4, 5));
        assert_eq!(Prices::of([(0, 0, 5), (1, 0, 5)], 5).postscript(), [0; 0]);
    }
}
