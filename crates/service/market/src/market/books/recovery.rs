//! Receipts that both the books and the service have lost, though the contract may have paid them.
//!
//! A leaf is a sum, so such pay would come out of its worker's later pay. The worker's payslip is a
//! signed copy of its part of the receipt, and puts that part back under the name of its run.

use std::collections::BTreeMap;

use anyhow::Result;
use redb::{ReadableTable, TableDefinition as Table, WriteTransaction};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardproof_protocol::{Address, Id, Note, Says, Settled};

use super::entries::{ENTRIES, Entries, Entry};
use super::{Books, FORGOTTEN, PRICES, Prices, RUNS};
use crate::market::prices::CLOCK;

/// Those of the receipts that were read. Another service may sign with the same key.
pub(super) const HISTORIES: Table<[u8; 16], ()> = Table::new("histories");
/// A payslip is signed within so many seconds of its receipt, unless its worker is away.
const PAYSLIP_DELAY: u64 = 3;
/// The latest [`Rebuild`], as JSON.
const REBUILD: Table<(), &[u8]> = Table::new("rebuild");

#[derive(Serialize, Deserialize)]
pub(super) struct Rebuild {
    /// In Unix seconds. The books have lost no later receipt.
    pub(super) at: u64,
    /// Those of the post that they lacked.
    pub(super) prices: Prices,
}

impl Rebuild {
    pub(super) fn record(&self, change: &WriteTransaction) -> Result<()> {
        change.open_table(REBUILD)?.insert((), &*serde_json::to_vec(self)?)?;
        let mut prices = change.open_table(PRICES)?;
        prices.retain_in((CLOCK, 0)..=(CLOCK, u64::MAX), |_, _| false)?;
        for &(_, time, price) in self.prices.earlier.iter().filter(|it| it.0 == CLOCK) {
            prices.insert((CLOCK, time), price)?;
        }
        prices.insert((CLOCK, self.at + PAYSLIP_DELAY), self.prices.latest)?;
        Ok(())
    }

    fn latest(change: &WriteTransaction) -> Result<Option<Self>> {
        let table = change.open_table(REBUILD)?;
        Ok(table.get(())?.map(|json| serde_json::from_slice(json.value())).transpose()?)
    }
}

impl Books {
    /// Receipts were counted at this price at that time, in Unix seconds.
    pub(in crate::market) fn note_price(&self, time: u64, price: u128) -> Result<()> {
        let change = self.change()?;
        change.open_table(PRICES)?.insert((CLOCK, time + PAYSLIP_DELAY), price)?;
        Ok(change.commit()?)
    }

    /// Those of the `runs` that are counted for this worker, each with its cost. That is not known
    /// if the run was paid in another way, or an earlier version has it in the sums.
    pub(in crate::market) fn counted(
        &self,
        worker: Address,
        runs: &[Id],
    ) -> Result<BTreeMap<Id, Option<u64>>> {
        let (books, mut counted) = (self.read()?, BTreeMap::new());
        let (read, entries) = (books.open_table(RUNS)?, books.open_table(ENTRIES)?);
        for &run in runs {
            let entry = Entry::find(&entries, run)?;
            let cost = entry.cost(worker).or(entry.receipt.map(|_| 0));
            if cost.is_some() || entry.is_paid || read.get(run.0)?.is_some() {
                counted.insert(run, cost.filter(|_| !entry.is_paid));
            }
        }
        Ok(counted)
    }

    /// Counts a payslip whose receipt the books may have lost, and says whether it did. The caller
    /// has checked its signature.
    pub(in crate::market) fn recover(&self, note: &Note) -> Result<bool> {
        let Note { worker, job, says: Says::Payslip(payslip), terms: Some(terms) } = note else {
            return Ok(false);
        };
        let (change, worker, run, cost) = (self.change()?, *worker, job.run, payslip.earned());
        {
            let rebuild = Rebuild::latest(&change)?.filter(|it| terms.stamp.at / 1000 <= it.at);
            let Some(Rebuild { prices, .. }) = rebuild else { return Ok(false) };
            let mut entries = Entries::open(&change)?;
            let mut entry = entries.get(run)?;
            let is_ours = change.open_table(HISTORIES)?.get(terms.stamp.deployment.0)?.is_some();
            // An earlier version has it in the sums.
            let lacks_costs =
                entry.receipt.is_none() && change.open_table(RUNS)?.get(run.0)?.is_some();
            let price = prices.of_lost(payslip.cell, payslip.receipt, terms.stamp.at / 1000);
            if !is_ours
                || lacks_costs
                || price == FORGOTTEN
                || entry.is_paid
                || !entry.raise(worker, cost, price)
            {
                return Ok(false);
            }
            entries.put(run, &entry)?;
            let settled = Settled { worker, run, cost, in_full: true, ..Settled::default() };
            self.add_file(&change, &json!({ "owed": [settled] }))?;
        }
        change.commit()?;
        Ok(true)
    }
}
