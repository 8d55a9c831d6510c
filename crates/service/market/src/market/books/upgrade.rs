//! Books of the versions that priced a receipt as they read it. The first kept only each worker's sum.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use alloy_primitives::{B256, U256};
use anyhow::Result;
use redb::{ReadableTable, ReadableTableMetadata, TableDefinition as Table};
use shardproof_pay::RunAccount;
use shardproof_pay::Settled;
use shardproof_protocol::{Id, api::NumberedReceipt};

use super::entries::{Entries, dues};
use super::old_prices::{blend, infer};
use super::pricing::{numbered, put_in_force};
use super::{Books, EARNED, FILES, PLACES, POSTED_PRICES, SHEETS};
use crate::market::prices::{CLOCK, Prices};
use crate::sheet::Earned;

/// The places in [`POSTED_PRICES`] that no post of these books had, until they are upgraded.
pub(super) const UNPOSTED: Table<(u32, u64), ()> = Table::new("unposted");
const AGREED_AT: Table<(), u64> = Table::new("agreed at");

/// The entries of the runs that one file has the first receipts of, at a price of 1.
type Page = BTreeMap<Id, RunAccount>;

impl Books {
    /// Gives books their first list: the price that each receipt so far was counted at, and `price`
    /// for all others. `last_price` is the contract's.
    pub(in crate::market) fn upgrade(
        &self,
        (last_price, price): (u128, u128),
        paid: &BTreeSet<Id>,
        claims: &[Settled],
    ) -> Result<()> {
        if self.prices_after(B256::ZERO)?.is_some() {
            return Ok(());
        }
        self.upgrade_sums(last_price, paid, claims)?;
        let change = self.change()?;
        put_in_force(&change, B256::ZERO, &Prices::only(price).with_numbered(numbered(&change)?))?;
        {
            let mut prices = change.open_table(POSTED_PRICES)?;
            prices.retain_in((CLOCK, 0).., |_, _| false)?;
            for row in change.open_table(UNPOSTED)?.iter()? {
                prices.remove(row?.0.value())?;
            }
        }
        change.delete_table(UNPOSTED)?;
        change.delete_table(AGREED_AT)?;
        Ok(change.commit()?)
    }

    /// Makes entries of the receipts in the folder, if they give the sums at the `last_price`.
    /// Otherwise the sums stay, and posts get the prices from which a rebuild would give them.
    pub(super) fn upgrade_sums(
        &self,
        last_price: u128,
        paid: &BTreeSet<Id>,
        claims: &[Settled],
    ) -> Result<()> {
        let (sums, change) = (self.earned()?, self.change()?);
        {
            let (places, mut prices) =
                (change.open_table(PLACES)?, change.open_table(POSTED_PRICES)?);
            if places.is_empty()? || !prices.is_empty()? {
                return Ok(());
            }
            let mut pages =
                self.pages(change.open_table(FILES)?.get(())?.map_or(0, |it| it.value()));
            let inferred = if sums_of(&pages, last_price) == sums {
                change.delete_table(EARNED)?;
                let mut entries = Entries::open(&change)?;
                for (run, entry) in pages.drain(..).flatten() {
                    entries.put(run, &RunAccount { price: last_price, ..entry })?;
                }
                Some(Vec::new())
            } else {
                self.infer_prices(&mut pages, &sums, last_price, (paid, claims))?
            };
            let mut by_digest = BTreeMap::new();
            for (page, &price) in pages.iter().zip(inferred.iter().flatten()) {
                by_digest.extend(page.values().filter_map(|it| Some((it.receipt?.2.0, price))));
            }
            for row in places.iter()? {
                let (place, digest) = row.map(|(place, digest)| (place.value(), digest.value()))?;
                prices.insert(place, by_digest.get(&digest).unwrap_or(&last_price))?;
                // A post that these books lack may know better.
                if inferred.is_none() {
                    change.open_table(UNPOSTED)?.insert(place, ())?;
                }
            }
        }
        Ok(change.commit()?)
    }

    /// That version set off what was paid by hand only if it was told before it read the receipt.
    fn infer_prices(
        &self,
        pages: &mut [Page],
        sums: &Earned,
        last_price: u128,
        (paid, claims): (&BTreeSet<Id>, &[Settled]),
    ) -> Result<Option<Vec<u128>>> {
        let (mut sheets, mut staked) = (Vec::new(), BTreeSet::new());
        for row in self.read()?.open_table(SHEETS)?.iter()? {
            let sheet: Earned = serde_json::from_slice(row?.1.value())?;
            staked.extend(sheet.keys().copied());
            sheets.push(blend(sheet));
        }
        let is_staked = |it: &(_, _)| staked.is_empty() || staked.contains(&it.0);
        let sum = blend(sums.clone().into_iter().filter(is_staked));
        let cost = |page: &Page| blend(page.values().flat_map(dues).filter(is_staked));
        let whole = Vec::from_iter(pages.iter().map(cost));
        for (run, entry) in pages.iter_mut().flatten() {
            entry.is_paid = paid.contains(run);
            entry.claims = claims.iter().filter(|it| it.run == *run).cloned().collect();
        }
        let net = Vec::from_iter(pages.iter().map(cost));
        Ok([net, whole].iter().find_map(|costs| infer(costs, &sheets, sum, last_price)))
    }

    /// If a file is missing, they will not give the sums.
    fn pages(&self, files: u64) -> Vec<Page> {
        let mut seen = BTreeSet::new();
        let page = |number| {
            let all: Vec<NumberedReceipt> =
                serde_json::from_slice(&fs::read(self.file(number)).ok()?).ok()?;
            let all = all
                .iter()
                .map(|it| (it.receipt.receipt.run, RunAccount::default().counting(it, 1)));
            Some(all.filter(|it| seen.insert(it.0)).collect())
        };
        (0..files).filter_map(page).collect()
    }
}

fn sums_of(pages: &[Page], price: u128) -> Earned {
    let (mut costs, entries) = (Earned::new(), pages.iter().flat_map(Page::values));
    for (worker, cost) in entries.flat_map(dues).filter(|it| !it.1.is_zero()) {
        *costs.entry(worker).or_default() += cost * U256::from(price);
    }
    costs
}
