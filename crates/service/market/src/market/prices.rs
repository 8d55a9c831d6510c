//! The price at which each receipt was counted.
//!
//! Each post carries it behind its arguments, where the contract ignores it. So books that are old or
//! lost can be rebuilt at the prices that were paid. While there has been one price, it adds no byte.

use alloy_sol_types::{SolCall, SolValue};
use anyhow::Result;

use crate::calls::postCall;

/// In wei, for a microsecond of one core.
#[derive(Debug, PartialEq, Eq)]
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

    /// What follows the arguments of a post.
    pub(super) fn postscript(&self) -> Vec<u8> {
        if self.earlier.is_empty() { Vec::new() } else { self.earlier.abi_encode() }
    }

    /// A post, and its prices, from the input of its transaction.
    pub(super) fn read(input: &[u8]) -> Result<(postCall, Self)> {
        let post = postCall::abi_decode(input)?;
        let earlier = match &input[post.abi_encode().len()..] {
            [] => Vec::new(),
            postscript => Vec::abi_decode(postscript)?,
        };
        let latest = post.price;
        Ok((post, Self { earlier, latest }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_post_gives_back_the_price_of_every_receipt() {
        let cells = [&[10, 10, 5, 7, 5, 5][..], &[5, 5], &[10]];
        let all = Vec::from_iter((0..).zip(cells).flat_map(|(cell, prices)| {
            (0..).zip(prices).map(move |(number, &price)| (cell, number, price))
        }));
        let post = postCall { root: Default::default(), total: Default::default(), price: 5 };
        let input = [post.abi_encode(), Prices::of(all.clone(), 5).postscript()].concat();
        let (_, prices) = Prices::read(&input).unwrap();
        assert!(all.iter().all(|&(cell, number, price)| prices.at(cell, number) == price));
        assert_eq!((prices.earlier.len(), prices.at(2, 1)), (4, 5));
        assert_eq!(Prices::of([(0, 0, 5), (1, 0, 5)], 5).postscript(), [0; 0]);
    }
}
