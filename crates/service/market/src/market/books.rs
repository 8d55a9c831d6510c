//! The market's folder. `books.redb` has the runs that were counted, the place in each feed and what
//! each worker has earned, which change together. `receipts/` has what was counted, for `tally` and `claim`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use alloy_primitives::{B256, U256};
use anyhow::{Context, Result, ensure};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition as Table};
use shardproof_circuit::Digest;
use shardproof_local::files::{self, PUBLIC};
use shardproof_protocol::api::{NumberedReceipt, ReceiptCursor};
use shardproof_protocol::{Address, Id, Tally};

use crate::sheet::{Earned, Sheet};

/// The contract that the books are for.
const NAME: Table<(), &str> = Table::new("name");
/// How many files `receipts/` has.
const FILES: Table<(), u64> = Table::new("files");
const RUNS: Table<[u8; 16], ()> = Table::new("runs");
/// The digest of each receipt, by cell and number, in the history that was last read.
const PLACES: Table<(u32, u64), [u8; 32]> = Table::new("places");
const EARNED: Table<[u8; 20], [u8; 32]> = Table::new("earned");
/// As JSON, by their roots.
const SHEETS: Table<[u8; 32], &[u8]> = Table::new("sheets");

pub(super) struct Books {
    tables: Database,
    receipts: PathBuf,
}

impl Books {
    /// Earnings add up over one contract's life, so another would pay them again.
    pub(super) fn open(dir: &Path, contract: &str) -> Result<Self> {
        let receipts = dir.join("receipts");
        fs::create_dir_all(&receipts)?;
        let mut tables = Database::create(dir.join("books.redb"))?;
        tables.check_integrity()?;
        let change = tables.begin_write()?;
        let known = change.open_table(NAME)?.insert((), contract)?.map(|it| it.value().to_owned());
        let known = known.unwrap_or(contract.into());
        ensure!(known == contract, "it has the books of {known}: give this contract a new --dir");
        change.open_table(RUNS)?;
        change.open_table(PLACES)?;
        change.open_table(EARNED)?;
        change.open_table(SHEETS)?;
        change.commit()?;
        Ok(Self { tables, receipts })
    }

    /// These runs will not be counted.
    pub(super) fn pass_over(&self, paid: &BTreeSet<Id>) -> Result<()> {
        let change = self.tables.begin_write()?;
        let mut runs = change.open_table(RUNS)?;
        paid.iter().try_for_each(|run| runs.insert(run.0, ()).map(drop))?;
        drop(runs);
        Ok(change.commit()?)
    }

    /// The last place in this cell's feed that is not beyond receipt number `limit`.
    pub(super) fn place(&self, cell: u32, limit: u64) -> Result<ReceiptCursor> {
        let places = self.tables.begin_read()?.open_table(PLACES)?;
        Ok(match places.range((cell, 0)..(cell, limit))?.next_back().transpose()? {
            Some((key, digest)) => {
                ReceiptCursor { from: key.value().1 + 1, after: Some(Digest(digest.value())) }
            }
            None => 0.into(),
        })
    }

    /// Counts the page that follows `from`, whole or not at all. `tally` is empty, and knows the signers.
    pub(super) fn count(
        &self,
        (cell, from): (u32, ReceiptCursor),
        page: &[NumberedReceipt],
        tally: Tally,
        price: u128,
    ) -> Result<()> {
        let mut tally = tally.starting(Some(from.from), from.after);
        let change = self.tables.begin_write()?;
        {
            let (mut runs, mut places) = (change.open_table(RUNS)?, change.open_table(PLACES)?);
            places.retain_in((cell, from.from)..=(cell, u64::MAX), |_, _| false)?;
            for entry in page {
                let invalid = || format!("receipt {} of cell {cell} is invalid", entry.number);
                ensure!(entry.cell() == cell, "{}: it is another cell's", invalid());
                match runs.insert(entry.receipt.receipt.run.0, ())? {
                    Some(_) => tally.add_paid(entry),
                    None => tally.add(entry),
                }
                .with_context(invalid)?;
                places.insert((cell, entry.number), entry.receipt.digest.0)?;
            }
            let mut earned = change.open_table(EARNED)?;
            for (worker, costs) in tally.proved_cost.iter().chain(&tally.unproved_cost) {
                let costs = costs.iter().filter(|(credit, _)| credit.is_earned());
                let cost: U256 = costs.map(|(_, &cost)| U256::from(cost)).sum();
                if !cost.is_zero() {
                    let before = earned.get(worker.0)?.map_or([0; 32], |it| it.value());
                    let after = U256::from_be_bytes(before) + cost * U256::from(price);
                    earned.insert(worker.0, after.to_be_bytes())?;
                }
            }
            // A crash before the commit leaves a file that the next page replaces.
            let mut count = change.open_table(FILES)?;
            let number = count.get(())?.map_or(0, |it| it.value());
            let file = self.receipts.join(format!("{number:09}.json"));
            files::write(&file, serde_json::to_vec(page)?, PUBLIC)?;
            count.insert((), number + 1)?;
        }
        Ok(change.commit()?)
    }

    pub(super) fn earned(&self) -> Result<Earned> {
        let mut all = Earned::new();
        for entry in self.tables.begin_read()?.open_table(EARNED)?.iter()? {
            let (worker, wei) = entry?;
            all.insert(Address(worker.value()), U256::from_be_bytes(wei.value()));
        }
        Ok(all)
    }

    pub(super) fn earned_by(&self, worker: Address) -> Result<U256> {
        let earned = self.tables.begin_read()?.open_table(EARNED)?;
        Ok(earned.get(worker.0)?.map_or(U256::ZERO, |wei| U256::from_be_bytes(wei.value())))
    }

    pub(super) fn sheet(&self, root: B256) -> Result<Option<Sheet>> {
        if root.is_zero() {
            return Ok(Some(Sheet::default()));
        }
        let sheets = self.tables.begin_read()?.open_table(SHEETS)?;
        let sheet = sheets.get(root.0)?;
        Ok(sheet.map(|json| serde_json::from_slice(json.value())).transpose()?.map(Sheet::new))
    }

    /// A sheet is kept before it is posted, and for good, since a reorganization may bring back any root.
    pub(super) fn keep(&self, sheet: &Sheet) -> Result<()> {
        let change = self.tables.begin_write()?;
        change.open_table(SHEETS)?.insert(sheet.root().0, &*serde_json::to_vec(&sheet.earned)?)?;
        Ok(change.commit()?)
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::api::{Credit, Receipt, ReceiptLine, WorkerReceipt};
    use shardproof_protocol::{Identity, SignedReceipt};

    use super::*;

    const WORKER: Address = Address([7; 20]);

    /// Each run earns a cost of 10, and has a line that earns nothing.
    fn page(signer: u8, from: ReceiptCursor, runs: &[u8]) -> Vec<NumberedReceipt> {
        let mut page = Vec::<NumberedReceipt>::new();
        for &run in runs {
            let at = page.last().map_or(from, NumberedReceipt::cursor);
            let line = |credit| ReceiptLine { chunk: 0, barrier: 0, credit };
            let lines = vec![line(Credit::Used), line(Credit::Late)];
            let receipt = Receipt {
                number: at.from,
                previous: at.after,
                run: Id([run; 16]),
                costs: vec![10],
                workers: vec![WorkerReceipt { worker: WORKER, lines }],
                ..Receipt::default()
            };
            page.push(SignedReceipt::sign(&Identity::from_seed([signer; 32]), receipt).into());
        }
        page
    }

    fn count(
        books: &Books,
        from: ReceiptCursor,
        page: &[NumberedReceipt],
        price: u128,
    ) -> Result<u64> {
        books.count((0, from), page, Tally::new(Identity::from_seed([1; 32]).address()), price)?;
        Ok(books.earned_by(WORKER)?.to())
    }

    #[test]
    fn a_run_is_paid_once_at_the_price_of_its_day_through_restarts_and_forks() {
        let dir = tempfile::tempdir().unwrap();
        let books = Books::open(dir.path(), "one").unwrap();
        books.pass_over(&[Id([9; 16])].into()).unwrap();
        assert_eq!(count(&books, 0.into(), &page(1, 0.into(), &[1, 9, 2, 3]), 1).unwrap(), 30);
        drop(books);
        assert!(Books::open(dir.path(), "another").is_err());
        let books = Books::open(dir.path(), "one").unwrap();
        let fork = books.place(0, 1).unwrap();
        assert_eq!(count(&books, fork, &page(1, fork, &[3, 4]), 100).unwrap(), 1030);
        assert_eq!([0, 1].map(|cell| books.place(cell, u64::MAX).unwrap().from), [3, 0]);
    }

    #[test]
    fn a_page_with_a_bad_receipt_changes_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let books = Books::open(dir.path(), "one").unwrap();
        let good = page(1, 0.into(), &[1]);
        for bad in [page(2, good[0].cursor(), &[2]), page(1, 5.into(), &[2])] {
            assert!(count(&books, 0.into(), &[&good[..], &bad].concat(), 1).is_err());
        }
        assert_eq!(books.place(0, u64::MAX).unwrap().from, 0);
        assert_eq!(count(&books, 0.into(), &good, 1).unwrap(), 10);
    }
}
