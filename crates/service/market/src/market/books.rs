//! The market's folder. `books.redb` has the runs that were counted, the place in each feed and what
//! each worker has earned, which change together. `receipts/` has what was counted, for `tally` and `claim`.

mod entries;
mod old_prices;
mod pricing;
mod recovery;
#[cfg(test)]
mod tests;
mod upgrade;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use alloy_primitives::{B256, U256};
use anyhow::{Context, Result, ensure};
use redb::{
    Database, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition as Table,
    WriteTransaction,
};
use serde::Serialize;
use shardproof_digest::Digest;
use shardproof_pay::{Settled, Tally};
use shardproof_protocol::api::{NumberedReceipt, ReceiptCursor};
use shardproof_protocol::{Address, Id};
use shardproof_system::files::{self, PUBLIC};

use super::locked;
use super::prices::Prices;
use crate::sheet::{Earned, Sheet};
use entries::{ENTRIES, Entries};
use pricing::{IN_FORCE, LISTS, in_force};
use recovery::HISTORIES;

/// The contract that the books are for.
const NAME: Table<(), &str> = Table::new("name");
/// How many files `receipts/` has.
const FILES: Table<(), u64> = Table::new("files");
const RUNS: Table<[u8; 16], ()> = Table::new("runs");
/// The digest of each receipt, by cell and number, in the history that was last read.
const PLACES: Table<(u32, u64), [u8; 32]> = Table::new("places");
/// The price of each of those that an earlier version has posted from these books.
const POSTED_PRICES: Table<(u32, u64), u128> = Table::new("prices");
const EARNED: Table<[u8; 20], [u8; 32]> = Table::new("earned");
/// As JSON, by their roots.
const SHEETS: Table<[u8; 32], &[u8]> = Table::new("sheets");
/// Of those that have one.
const SEALS: Table<[u8; 32], [u8; 32]> = Table::new("seals");

pub(super) struct Books {
    /// It is missing while it cannot be opened again.
    tables: Mutex<Option<Database>>,
    path: PathBuf,
    receipts: PathBuf,
}

/// Makes the database under another name, since redb refuses one whose making was cut short.
fn create_whole(dir: &Path, path: &Path) -> Result<()> {
    let folder = fs::File::open(dir)?;
    folder.lock()?;
    if !path.try_exists()? {
        let draft = path.with_extension("new");
        fs::write(&draft, "")?;
        drop(Database::create(&draft)?);
        fs::rename(draft, path)?;
        folder.sync_all()?;
    }
    Ok(())
}

impl Books {
    /// Earnings add up over one contract's life, so another would pay them again.
    pub(super) fn open(dir: &Path, contract: &str) -> Result<Self> {
        let receipts = dir.join("receipts");
        fs::create_dir_all(&receipts)?;
        let path = dir.join("books.redb");
        create_whole(dir, &path)?;
        let mut tables = Database::create(&path)?;
        tables.check_integrity()?;
        let change = tables.begin_write()?;
        let known = change.open_table(NAME)?.insert((), contract)?.map(|it| it.value().to_owned());
        let known = known.unwrap_or(contract.into());
        ensure!(known == contract, "it has the books of {known}: give this contract a new --dir");
        change.open_table(RUNS)?;
        change.open_table(PLACES)?;
        change.open_table(LISTS)?;
        change.open_table(SEALS)?;
        change.open_table(EARNED)?;
        change.open_table(SHEETS)?;
        change.open_table(ENTRIES)?;
        change.commit()?;
        Ok(Self { tables: Some(tables).into(), path, receipts })
    }

    /// After a failed write, as on a full disk, redb does nothing more until it is opened again.
    pub(super) fn mend(&self) -> Result<()> {
        if self.change().is_err() {
            let mut tables = locked(&self.tables);
            drop(tables.take());
            *tables = Some(Database::open(&self.path).context("cannot open the books again")?);
        }
        Ok(())
    }

    fn change(&self) -> Result<WriteTransaction> {
        Ok(locked(&self.tables).as_ref().context("the books are closed")?.begin_write()?)
    }

    fn read(&self) -> Result<ReadTransaction> {
        Ok(locked(&self.tables).as_ref().context("the books are closed")?.begin_read()?)
    }

    /// These runs and claims were paid in another way. What they were for is not counted, or no longer.
    pub(super) fn set_off(&self, paid: &BTreeSet<Id>, claims: &[Settled]) -> Result<()> {
        let change = self.change()?;
        {
            let (runs, mut entries) = (change.open_table(RUNS)?, Entries::open(&change)?);
            let claims = claims.iter().map(|it| (it.run, Some(it)));
            for (run, claim) in paid.iter().map(|&run| (run, None)).chain(claims) {
                let mut entry = entries.get(run)?;
                let is_news = match claim {
                    Some(claim) => entry.claims.insert(claim.clone()),
                    None => !std::mem::replace(&mut entry.is_paid, true),
                };
                let is_set_off = is_news && claim.is_none_or(|it| it.in_full);
                if is_set_off && entry.receipt.is_none() && runs.get(run.0)?.is_some() {
                    tracing::warn!(
                        "--paid has run {run}, which an earlier version read. It stays as that version left it"
                    );
                }
                if is_news {
                    entries.put(run, &entry)?;
                }
            }
        }
        Ok(change.commit()?)
    }

    /// The last place in this cell's feed that is not beyond receipt number `limit`.
    pub(super) fn place(&self, cell: u32, limit: u64) -> Result<ReceiptCursor> {
        let places = self.read()?.open_table(PLACES)?;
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
    ) -> Result<()> {
        let mut tally = tally.starting(Some(from.from), from.after);
        let change = self.change()?;
        {
            let (mut runs, mut places) = (change.open_table(RUNS)?, change.open_table(PLACES)?);
            let (mut posted, mut entries) =
                (change.open_table(POSTED_PRICES)?, Entries::open(&change)?);
            let (prices, mut news) = (in_force(&change.open_table(IN_FORCE)?)?, Vec::new());
            for entry in page {
                let invalid = || format!("receipt {} of cell {cell} is invalid", entry.number);
                ensure!(entry.cell() == cell, "{}: it is another cell's", invalid());
                let run = entry.receipt.receipt.run;
                if runs.insert(run.0, ())?.is_some() {
                    tally.add_paid(entry).with_context(invalid)?;
                } else {
                    tally.add(entry).with_context(invalid)?;
                    let price = match entry.receipt.receipt.began {
                        Some(began) => prices.at(began),
                        None => prices.of_number(cell, entry.number),
                    };
                    let counted = entries.get(run)?.counting(entry, price.unwrap_or(prices.latest));
                    entries.put(run, &counted)?;
                }
                change.open_table(HISTORIES)?.insert(entry.receipt.receipt.history.0, ())?;
                let place = (cell, entry.number);
                // The search for a fork steps back past it, so some are read again.
                if places.get(place)?.is_none_or(|it| it.value() != entry.receipt.digest.0) {
                    places.retain_in(place..=(cell, u64::MAX), |_, _| false)?;
                    posted.retain_in(place..=(cell, u64::MAX), |_, _| false)?;
                    places.insert(place, entry.receipt.digest.0)?;
                    news.push(entry);
                }
            }
            self.add_file(&change, &news)?;
        }
        Ok(change.commit()?)
    }

    /// A crash before the commit leaves a file that the next one replaces.
    fn add_file(&self, change: &WriteTransaction, content: &impl Serialize) -> Result<()> {
        let mut count = change.open_table(FILES)?;
        let number = count.get(())?.map_or(0, |it| it.value());
        files::write(&self.file(number), serde_json::to_vec(content)?, PUBLIC)?;
        count.insert((), number + 1)?;
        Ok(())
    }

    fn file(&self, number: u64) -> PathBuf {
        self.receipts.join(format!("{number:09}.json"))
    }

    pub(super) fn earned(&self) -> Result<Earned> {
        let mut all = Earned::new();
        for entry in self.read()?.open_table(EARNED)?.iter()? {
            let (worker, wei) = entry?;
            all.insert(Address(worker.value()), U256::from_be_bytes(wei.value()));
        }
        Ok(all)
    }

    pub(super) fn earned_by(&self, worker: Address) -> Result<U256> {
        let earned = self.read()?.open_table(EARNED)?;
        Ok(earned.get(worker.0)?.map_or(U256::ZERO, |wei| U256::from_be_bytes(wei.value())))
    }

    pub(super) fn sheet(&self, root: B256) -> Result<Option<Sheet>> {
        if root.is_zero() {
            return Ok(Some(Sheet::default()));
        }
        let books = self.read()?;
        let seal = books.open_table(SEALS)?.get(root.0)?.map(|it| it.value().into());
        let sheets = books.open_table(SHEETS)?;
        let earned = sheets.get(root.0)?;
        let earned = earned.map(|json| serde_json::from_slice(json.value())).transpose()?;
        Ok(earned.map(|earned| Sheet::new(earned, seal)))
    }

    /// A sheet is kept before it is posted, and for good, since a reorganization may bring back any root.
    pub(super) fn keep(&self, sheet: &Sheet, prices: &Prices) -> Result<()> {
        let (change, root) = (self.change()?, sheet.root().0);
        change.open_table(SHEETS)?.insert(root, &*serde_json::to_vec(&sheet.earned)?)?;
        change.open_table(LISTS)?.insert(root, &*serde_json::to_vec(prices)?)?;
        if let Some(seal) = sheet.seal {
            change.open_table(SEALS)?.insert(root, seal.0)?;
        }
        Ok(change.commit()?)
    }
}
