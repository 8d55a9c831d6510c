//! What each run adds to its workers' earnings. The sums change only together with these.

use alloy_primitives::U256;
use anyhow::Result;
use redb::{ReadableTable, Table, TableDefinition, WriteTransaction};
use shardproof_pay::RunAccount;
use shardproof_protocol::{Address, Id, api::Receipt};

use super::EARNED;

/// A [`RunAccount`] for each run, as JSON.
pub(super) const ENTRIES: TableDefinition<[u8; 16], &[u8]> = TableDefinition::new("entries");

pub(super) fn find(
    all: &impl ReadableTable<[u8; 16], &'static [u8]>,
    run: Id,
) -> Result<RunAccount> {
    let entry = all.get(run.0)?.map(|json| serde_json::from_slice(json.value()));
    Ok(entry.transpose()?.unwrap_or_default())
}

/// What the contract is to pay each worker, in wei.
pub(super) fn dues(entry: &RunAccount) -> impl Iterator<Item = (Address, U256)> {
    entry.dues().map(|(worker, cost)| (worker, U256::from(cost) * U256::from(entry.price)))
}

pub(super) struct Entries<'a> {
    entries: Table<'a, [u8; 16], &'static [u8]>,
    earned: Table<'a, [u8; 20], [u8; 32]>,
}

impl<'a> Entries<'a> {
    pub(super) fn open(change: &'a WriteTransaction) -> Result<Self> {
        Ok(Self { entries: change.open_table(ENTRIES)?, earned: change.open_table(EARNED)? })
    }

    pub(super) fn runs(&self) -> Result<Vec<Id>> {
        self.entries.iter()?.map(|row| Ok(Id(row?.0.value()))).collect()
    }

    pub(super) fn get(&self, run: Id) -> Result<RunAccount> {
        find(&self.entries, run)
    }

    pub(super) fn put(&mut self, run: Id, entry: &RunAccount) -> Result<()> {
        if let Some(lost_second) = entry.paid_without_receipt() {
            let first = Receipt::second_of(run);
            self.replace(first, &RunAccount { lost_second, ..self.get(first)? })?;
        }
        self.replace(run, entry)
    }

    fn replace(&mut self, run: Id, entry: &RunAccount) -> Result<()> {
        for (worker, wei) in dues(entry) {
            self.adjust(worker, |earned| earned + wei)?;
        }
        for (worker, wei) in dues(&self.get(run)?) {
            self.adjust(worker, |earned| earned.saturating_sub(wei))?;
        }
        self.entries.insert(run.0, &*serde_json::to_vec(entry)?)?;
        Ok(())
    }

    /// A worker that has earned nothing has no leaf.
    fn adjust(&mut self, worker: Address, to: impl FnOnce(U256) -> U256) -> Result<()> {
        let before = self.earned.remove(worker.0)?.map_or([0; 32], |it| it.value());
        let after = to(U256::from_be_bytes(before));
        if !after.is_zero() {
            self.earned.insert(worker.0, after.to_be_bytes())?;
        }
        Ok(())
    }
}
