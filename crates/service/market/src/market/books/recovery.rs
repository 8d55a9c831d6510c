//! Receipts that both the books and the service have lost, though the contract may have paid them.
//!
//! A leaf is a sum, so such pay would come out of its worker's later pay. The worker's payslip is a
//! signed copy of its part of the receipt, and puts that part back under the name of its run.

use std::collections::BTreeMap;

use anyhow::Result;
use redb::{ReadableTable, TableDefinition as Table, WriteTransaction};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardproof_pay::Settled;
use shardproof_protocol::{Address, Id, Note, Says};

use super::entries::{ENTRIES, Entries, find};
use super::pricing::{IN_FORCE, in_force};
use super::{Books, RUNS};

/// Each cell's first, and those of the receipts that were read or recovered. Another service may sign with the same key.
pub(super) const HISTORIES: Table<[u8; 16], ()> = Table::new("histories");
/// The latest [`Rebuild`], as JSON.
const REBUILD: Table<(), &[u8]> = Table::new("rebuild");

#[derive(Serialize, Deserialize)]
struct Rebuild {
    /// In Unix seconds. The books have lost no later receipt.
    at: u64,
}

pub(super) fn note_rebuild(change: &WriteTransaction) -> Result<()> {
    let rebuild = Rebuild { at: crate::unix_seconds() };
    change.open_table(REBUILD)?.insert((), &*serde_json::to_vec(&rebuild)?)?;
    Ok(())
}

fn last_rebuild(change: &WriteTransaction) -> Result<Option<Rebuild>> {
    let table = change.open_table(REBUILD)?;
    Ok(table.get(())?.map(|json| serde_json::from_slice(json.value())).transpose()?)
}

impl Books {
    /// The service has these cells. A restore may have left no receipt that names them.
    pub(in crate::market) fn note_deployments(&self, ids: impl Iterator<Item = Id>) -> Result<()> {
        let (change, mut is_news) = (self.change()?, false);
        for id in ids {
            is_news |= change.open_table(HISTORIES)?.insert(id.0, ())?.is_none();
        }
        if is_news {
            change.commit()?;
        }
        Ok(())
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
            let entry = find(&entries, run)?;
            let cost = entry.cost(worker).or(entry.receipt.map(|_| 0));
            if cost.is_some() || entry.is_paid || read.get(run.0)?.is_some() {
                counted.insert(run, cost.filter(|_| !entry.is_paid));
            }
        }
        Ok(counted)
    }

    /// Counts a payslip whose receipt the books may have lost, and says whether it did. The caller
    /// has checked the signatures. A restore can lose every receipt of a history, and then only a note
    /// that `accepted` answers of the run shows whose it was.
    pub(in crate::market) fn recover(&self, note: &Note, accepted: Option<&Note>) -> Result<bool> {
        let Note { worker, job, says: Says::Payslip(payslip), terms: Some(terms) } = note else {
            return Ok(false);
        };
        let (change, worker, run, cost) = (self.change()?, *worker, job.run, payslip.earned());
        {
            let signed = terms.stamp.at / 1000;
            if last_rebuild(&change)?.is_none_or(|it| it.at < signed) {
                return Ok(false);
            }
            let mut entries = Entries::open(&change)?;
            let mut entry = entries.get(run)?;
            let (mut histories, history) = (change.open_table(HISTORIES)?, terms.stamp.deployment);
            // A deployment's id is that of its first history.
            let deployment = accepted
                .filter(|it| it.job.run == run && matches!(it.says, Says::Accepted(_)))
                .and_then(|it| it.terms.as_ref())
                .map_or(history, |it| it.stamp.deployment);
            let is_ours = histories.get(history.0)?.or(histories.get(deployment.0)?).is_some();
            // An earlier version has it in the sums.
            let lacks_costs =
                entry.receipt.is_none() && change.open_table(RUNS)?.get(run.0)?.is_some();
            let (prices, began) = (in_force(&change.open_table(IN_FORCE)?)?, note.began());
            let price = match began {
                Some(began) => prices.at(began),
                None => prices.of_lost(payslip.cell, payslip.receipt, signed),
            };
            if !is_ours
                || lacks_costs
                || entry.is_paid
                || !price.is_some_and(|price| entry.raise(worker, cost, began, price))
            {
                return Ok(false);
            }
            entries.put(run, &entry)?;
            histories.insert(history.0, ())?;
            let settled = Settled { worker, run, cost, in_full: true, ..Settled::default() };
            self.add_file(&change, &json!({ "owed": [settled] }))?;
        }
        change.commit()?;
        Ok(true)
    }
}
