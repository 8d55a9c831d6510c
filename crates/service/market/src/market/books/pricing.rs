//! Which list of prices the books count by: that of the contract's last post, with any change since.

use alloy_primitives::B256;
use anyhow::{Context, Result};
use redb::{ReadableTable, TableDefinition as Table, WriteTransaction};
use shardproof_pay::RunAccount;

use super::entries::{ENTRIES, Entries};
use super::{Books, PLACES, POSTED_PRICES, SHEETS, recovery};
use crate::market::prices::{Prices, Row};

/// As JSON, by the root of a post: the list that the next post is to have. That of the root zero is
/// also for the posts that an earlier version made from these books.
pub(super) const LISTS: Table<[u8; 32], &[u8]> = Table::new("lists of prices");
/// The one that every entry is counted by.
pub(super) const IN_FORCE: Table<(), &[u8]> = Table::new("list in force");

pub(super) fn in_force(table: &impl ReadableTable<(), &'static [u8]>) -> Result<Prices> {
    Ok(serde_json::from_slice(table.get(())?.context("the books have no price")?.value())?)
}

/// Each row of [`POSTED_PRICES`].
pub(super) fn numbered(change: &WriteTransaction) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for row in change.open_table(POSTED_PRICES)?.iter()? {
        let (place, price) = row?;
        rows.push((place.value().0, place.value().1, price.value()));
    }
    Ok(rows)
}

impl Books {
    /// `None` if the books lack the post with this root. A post that is mined late, or that a
    /// reorganization brings back, undoes no change that was made after it.
    pub(in crate::market) fn prices_after(&self, root: B256) -> Result<Option<Prices>> {
        let books = self.read()?;
        let lists = books.open_table(LISTS)?;
        let json = match lists.get(root.0)? {
            None if books.open_table(SHEETS)?.get(root.0)?.is_some() => lists.get([0; 32])?,
            json => json,
        };
        let Some(json) = json else { return Ok(None) };
        let own = serde_json::from_slice(json.value())?;
        let current = in_force(&books.open_table(IN_FORCE)?)?;
        Ok(Some(if current.extends(&own) { current } else { own }))
    }

    /// The contract's last post has this root, and the next is to have these prices.
    pub(in crate::market) fn count_by(&self, root: B256, prices: &Prices) -> Result<()> {
        let is_in_force = in_force(&self.read()?.open_table(IN_FORCE)?)? == *prices;
        if is_in_force && self.prices_after(root)?.as_ref() == Some(prices) {
            return Ok(());
        }
        let change = self.change()?;
        reprice(&change, root, prices)?;
        Ok(change.commit()?)
    }

    /// For books that lack this post, and have read each feed to its end. Returns the list that they
    /// now count by. What they have posted themselves keeps its price, which that post may not say.
    pub(in crate::market) fn adopt(&self, root: B256, mut posted: Prices) -> Result<Prices> {
        let change = self.change()?;
        posted.recall(&in_force(&change.open_table(IN_FORCE)?)?);
        let prices = posted.with_numbered(numbered(&change)?);
        reprice(&change, root, &prices)?;
        recovery::note_rebuild(&change)?;
        change.commit()?;
        Ok(prices)
    }

    /// When the last of all counted runs began.
    pub(in crate::market) fn last_began(&self) -> Result<Option<u64>> {
        let mut last = None;
        for row in self.read()?.open_table(ENTRIES)?.iter()? {
            last = last.max(serde_json::from_slice::<RunAccount>(row?.1.value())?.began);
        }
        Ok(last)
    }
}

pub(super) fn put_in_force(change: &WriteTransaction, root: B256, prices: &Prices) -> Result<()> {
    let json = serde_json::to_vec(prices)?;
    change.open_table(LISTS)?.insert(root.0, &*json)?;
    change.open_table(IN_FORCE)?.insert((), &*json)?;
    Ok(())
}

fn reprice(change: &WriteTransaction, root: B256, prices: &Prices) -> Result<()> {
    put_in_force(change, root, prices)?;
    let (places, mut entries) = (change.open_table(PLACES)?, Entries::open(change)?);
    for run in entries.runs()? {
        let entry = entries.get(run)?;
        let price = match (entry.began, entry.receipt) {
            (Some(began), _) => prices.at(began),
            // The number of an abandoned receipt has gone to another.
            (None, Some((cell, number, digest)))
                if places.get((cell, number))?.is_some_and(|it| it.value() == digest.0) =>
            {
                prices.of_number(cell, number)
            }
            (None, _) => continue,
        };
        let price = price.with_context(|| {
            format!("the last post lacks the price of run {run}: put back a later backup of --dir")
        })?;
        if price != entry.price {
            entries.put(run, &RunAccount { price, ..entry })?;
        }
    }
    Ok(())
}
