//! Books of the version that kept only each worker's sum.

use std::collections::BTreeMap;
use std::fs;

use anyhow::Result;
use redb::{ReadableTable, ReadableTableMetadata};
use shardproof_protocol::{Id, api::NumberedReceipt};

use super::entries::{Entries, Entry};
use super::{Books, EARNED, FILES, PLACES, PRICES};
use crate::sheet::Earned;

impl Books {
    /// Makes entries of the receipts in the folder, if those give the sums at one price. Otherwise the
    /// sums stay as they are, and the receipts are taken to have had the `last_price`.
    pub(in crate::market) fn upgrade(&self, last_price: u128) -> Result<()> {
        let (sums, change) = (self.earned()?, self.change()?);
        {
            let (places, mut prices) = (change.open_table(PLACES)?, change.open_table(PRICES)?);
            if places.is_empty()? || !prices.is_empty()? {
                return Ok(());
            }
            let runs =
                self.first_receipts(change.open_table(FILES)?.get(())?.map_or(0, |it| it.value()));
            let price = one_price(&runs, &sums);
            for row in places.iter()? {
                prices.insert(row?.0.value(), price.unwrap_or(last_price))?;
            }
            if let Some(price) = price {
                change.delete_table(EARNED)?;
                let mut entries = Entries::open(&change)?;
                for (run, entry) in runs {
                    entries.put(run, &Entry { price, ..entry })?;
                }
            }
        }
        Ok(change.commit()?)
    }

    /// At a price of 1. If a file is missing, they will not give the sums.
    fn first_receipts(&self, files: u64) -> BTreeMap<Id, Entry> {
        let page = |number| -> Option<Vec<NumberedReceipt>> {
            serde_json::from_slice(&fs::read(self.file(number)).ok()?).ok()
        };
        let mut runs = BTreeMap::new();
        for entry in (0..files).filter_map(page).flatten() {
            runs.entry(entry.receipt.receipt.run)
                .or_insert_with(|| Entry::default().counting(&entry, 1));
        }
        runs
    }
}

fn one_price(runs: &BTreeMap<Id, Entry>, sums: &Earned) -> Option<u128> {
    let mut costs = Earned::new();
    for (worker, cost) in runs.values().flat_map(Entry::dues).filter(|it| !it.1.is_zero()) {
        *costs.entry(worker).or_default() += cost;
    }
    let price = sums.values().next()? / costs.values().next()?;
    costs.values_mut().for_each(|cost| *cost *= price);
    price.try_into().ok().filter(|_| costs == *sums)
}
