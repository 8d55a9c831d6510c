//! Books of the version that kept only each worker's sum.

use std::collections::BTreeMap;
use std::fs;

use alloy_primitives::U256;
use anyhow::Result;
use redb::{ReadableTable, ReadableTableMetadata};
use shardproof_protocol::{Id, api::NumberedReceipt};

use super::entries::{Entries, Entry};
use super::{Books, EARNED, FILES, PLACES, PRICES};
use crate::sheet::Earned;

impl Books {
    /// Takes the receipts in the folder to have had the `last_price`, and makes entries of them if that
    /// gives the sums. Otherwise the sums stay as they are.
    pub(in crate::market) fn upgrade(&self, last_price: u128) -> Result<()> {
        let (sums, change) = (self.earned()?, self.change()?);
        {
            let (places, mut prices) = (change.open_table(PLACES)?, change.open_table(PRICES)?);
            if places.is_empty()? || !prices.is_empty()? {
                return Ok(());
            }
            let runs =
                self.first_receipts(change.open_table(FILES)?.get(())?.map_or(0, |it| it.value()));
            for row in places.iter()? {
                prices.insert(row?.0.value(), last_price)?;
            }
            if sums_of(&runs, last_price) == sums {
                change.delete_table(EARNED)?;
                let mut entries = Entries::open(&change)?;
                for (run, entry) in runs {
                    entries.put(run, &Entry { price: last_price, ..entry })?;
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

fn sums_of(runs: &BTreeMap<Id, Entry>, price: u128) -> Earned {
    let mut costs = Earned::new();
    for (worker, cost) in runs.values().flat_map(Entry::dues).filter(|it| !it.1.is_zero()) {
        *costs.entry(worker).or_default() += cost * U256::from(price);
    }
    costs
}
