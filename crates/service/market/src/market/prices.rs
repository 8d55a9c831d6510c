//! The price of a run follows from the time at which it began, and from a list that only grows.
//!
//! Each post carries the list behind its arguments, where the contract ignores it, and its root names
//! the list. So the chain says what every run is worth, whichever books read its receipt, and when.
//! While there has been one price, the list adds no byte.

use std::collections::BTreeMap;

use alloy_primitives::{B256, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::calls::postCall;
use crate::contract::first_calls;

/// Nodes take no transaction over 128 KiB, and a row has about 10 bytes.
const MOST_ROWS: usize = 6000;
/// Stands for the prices that a post has no room for. No market pays so little.
const FORGOTTEN: u128 = 0;
/// In a post, the rows of this cell are the [`Prices::changes`].
const BEGAN: u32 = 126;
/// The rows of this cell have the time of a payslip in Unix seconds, in place of a number.
pub(super) const CLOCK: u32 = 127;
/// The first byte of a postscript. Earlier ones were in the ABI's encoding, which starts with 0.
const COMPACT: u8 = 1;

/// A cell, the number of a receipt, and the price that held up to that one.
pub(super) type Row = (u32, u64, u128);

/// In wei, for a microsecond of one core.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Prices {
    /// For receipts that have no time, in order, as earlier versions counted them. Those that come
    /// after these have the first price of the others.
    pub(super) numbered: Vec<Row>,
    /// In order: a time in Unix milliseconds, and the price of the runs that began before it.
    changes: Vec<(u64, u128)>,
    pub(super) latest: u128,
}

impl Prices {
    pub(super) fn only(latest: u128) -> Self {
        Self { numbered: Vec::new(), changes: Vec::new(), latest }
    }

    /// Runs that begin `from` this time on have this price. Returns the time, which no earlier change follows.
    pub(super) fn change(&mut self, from: u64, price: u128) -> u64 {
        let from = self.changes.last().map_or(from, |last| from.max(last.0));
        self.changes.push((from, std::mem::replace(&mut self.latest, price)));
        from
    }

    /// Whether this is the `earlier` list, with any later changes.
    pub(super) fn extends(&self, earlier: &Self) -> bool {
        let next = self.changes.get(earlier.changes.len());
        self.numbered == earlier.numbered
            && self.changes.starts_with(&earlier.changes)
            && next.map_or(self.latest, |it| it.1) == earlier.latest
    }

    /// That of a run which began at this time, unless the list lacks it.
    pub(super) fn at(&self, began: u64) -> Option<u128> {
        let next = self.changes.get(self.changes.partition_point(|it| it.0 <= began));
        known(next.map_or(self.latest, |it| it.1))
    }

    /// That of a receipt with no time.
    pub(super) fn of_number(&self, cell: u32, number: u64) -> Option<u128> {
        let own = self.numbered.iter().find(|it| it.0 == cell && number <= it.1);
        own.map_or(self.at(0), |it| known(it.2))
    }

    /// That of such a receipt that is lost. Its number has gone to another, so the time of its payslip tells more.
    pub(super) fn of_lost(&self, cell: u32, number: u64, time: u64) -> Option<u128> {
        match self.numbered.iter().any(|it| it.0 == CLOCK) {
            true => self.of_number(CLOCK, time),
            false => self.of_number(cell, number),
        }
    }

    /// With these rows, which are in order, for as many of each cell's numbers as they reach.
    pub(super) fn with_numbered(mut self, mut rows: Vec<Row>) -> Self {
        let ends = BTreeMap::from_iter(rows.iter().map(|it| (it.0, it.1)));
        rows.extend(self.numbered.drain(..).filter(|it| Some(&it.1) > ends.get(&it.0)));
        rows.sort();
        let rest = self.at(0);
        for own @ (cell, _, price) in rows {
            self.numbered.pop_if(|it| Some(it.2) == if it.0 == cell { Some(price) } else { rest });
            self.numbered.push(own);
        }
        self.numbered.pop_if(|last| Some(last.2) == rest);
        self
    }

    /// Takes what a post had no room for from an `earlier` list, if that has it.
    pub(super) fn recall(&mut self, earlier: &Self) {
        if let Some(&(time, FORGOTTEN)) = self.changes.first()
            && let Some(last) = earlier.changes.iter().rposition(|it| it.0 == time)
        {
            self.changes.retain(|it| it.0 > time);
            self.changes.splice(..0, earlier.changes[..=last].iter().copied());
        }
    }

    /// What follows the arguments of a post.
    pub(super) fn postscript(&self) -> Vec<u8> {
        let changes = self.changes.iter().map(|&(time, price)| (BEGAN, time, price));
        let all = Vec::from_iter(self.numbered.iter().copied().chain(changes));
        let (cells, mut rows) = (Vec::from_iter(all.chunk_by(|a, b| a.0 == b.0)), Vec::new());
        let mut room = MOST_ROWS;
        for (at, own) in cells.iter().enumerate() {
            let (old, recent) = own.split_at(own.len().saturating_sub(room / (cells.len() - at)));
            rows.extend(old.last().map(|&(cell, number, _)| (cell, number, FORGOTTEN)));
            rows.extend(recent);
            room -= recent.len();
        }
        match rows.is_empty() {
            true => Vec::new(),
            false => postcard::to_extend(&rows, vec![COMPACT]).expect("they are numbers"),
        }
    }

    /// What a post's root has of it. It is the hash of 32 bytes, so it passes for no leaf or node of a sheet.
    pub(super) fn seal(&self) -> Option<B256> {
        let postscript = Some(self.postscript()).filter(|it| !it.is_empty())?;
        Some(keccak256(keccak256([&self.latest.to_be_bytes()[..], &postscript].concat())))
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
        let mut numbered: Vec<Row> = match input.get(arguments.len()..).unwrap_or_default() {
            [] => Vec::new(),
            [COMPACT, rows @ ..] => postcard::from_bytes(rows)?,
            postscript => Vec::abi_decode(postscript)?,
        };
        let changes = numbered.extract_if(.., |it| it.0 == BEGAN).map(|it| (it.1, it.2)).collect();
        Ok((root, Self { numbered, changes, latest }))
    }
}

fn known(price: u128) -> Option<u128> {
    (price != FORGOTTEN).then_some(price)
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR_2027: u64 = 1_800_000_000_000;

    fn read(latest: u128, postscript: Vec<u8>) -> Prices {
        assert!(postscript.len() < 100 << 10);
        let post = postCall { root: B256::ZERO, price: latest, keys: vec![], sums: vec![] };
        Prices::read(&[post.abi_encode(), postscript].concat()).unwrap().1
    }

    #[test]
    fn no_number_of_prices_makes_a_post_too_long_and_earlier_posts_are_still_read() {
        let daily = |days| {
            let of_cell =
                |cell| (1..days).map(move |day: u64| (cell, 1000 * day, 5000 + u128::from(day)));
            Prices::only(5).with_numbered((0..16).flat_map(of_cell).collect())
        };
        assert_eq!(read(5, daily(9).numbered.abi_encode()), daily(9));
        assert_eq!(read(5, daily(365).postscript()), daily(365));
        let decade = read(5, daily(3650).postscript());
        assert_eq!([1000, 3_600_000].map(|it| decade.of_number(15, it)), [None, Some(8600)]);
    }

    #[test]
    fn changes_that_a_post_has_no_room_for_come_from_an_earlier_list() {
        let changed = |times| {
            let mut prices = Prices::only(5000).with_numbered(vec![(0, 7, 9), (3, 7, 9)]);
            (1..=times).for_each(|it| _ = prices.change(YEAR_2027 + it, 5000 + u128::from(it)));
            prices
        };
        assert_eq!(read(10_998, changed(5998).postscript()), changed(5998));
        let mut posted = read(12_000, changed(7000).postscript());
        assert_eq!([500, 6500].map(|it| posted.at(YEAR_2027 + it)), [None, Some(11_500)]);
        posted.recall(&changed(500));
        assert_eq!(posted.at(YEAR_2027 + 499), None);
        posted.recall(&changed(1500));
        assert_eq!(posted, changed(7000));
    }

    #[test]
    fn a_post_gives_back_the_price_of_every_receipt() {
        let cells = [&[10, 10, 5, 7, 5, 5][..], &[5, 5], &[10]];
        let all = Vec::from_iter((0..).zip(cells).flat_map(|(cell, prices)| {
            (0..).zip(prices).map(move |(number, &price)| (cell, number, price))
        }));
        let mut prices = Prices::only(5).with_numbered(all.clone());
        assert_eq!(
            [(200, 8), (100, 3), (300, 6)].map(|it| prices.change(it.0, it.1)),
            [200, 200, 300]
        );
        let prices = read(6, prices.postscript());
        assert!(all.iter().all(|it| prices.of_number(it.0, it.1) == Some(it.2)));
        assert_eq!((prices.numbered.len(), prices.of_number(2, 1)), (4, Some(5)));
        assert_eq!([199, 200, 299, 300].map(|it| prices.at(it).unwrap()), [5, 3, 3, 6]);
        let one = Prices::only(5).with_numbered(vec![(0, 0, 5), (1, 0, 5)]);
        assert_eq!((one.postscript(), one.seal()), (Vec::new(), None));
    }
}
