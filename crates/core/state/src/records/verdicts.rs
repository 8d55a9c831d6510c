//! The feed of verdicts as it is stored: the latest in the metadata store, and the rest in pages of
//! the archive.
//!
//! A leader may begin before it has read a page, and a page may be lost. So the metadata store keeps
//! a list of each page's convicts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use shardproof_protocol::{Address, Id};
use shardproof_writes::Write;

use super::receipt::none_at_the_end;
use super::{ArchiveBatch, BatchContents, Convict, VerdictRecord, decode, encode, key, put};

/// So many numbers of the feed make one record of the archive.
pub const VERDICTS_A_PAGE: u64 = 512;

/// A verdict's key and value.
type Pair = (String, Vec<u8>);

/// What earlier versions kept in place of the lists: a Bloom filter of 2^16 bits. An address is a
/// hash already, so its first bytes choose three bits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConvictFilter(Vec<u8>);

impl ConvictFilter {
    fn may_have(&self, worker: Address) -> bool {
        let bits = [0, 1, 2].map(|at| u16::from_le_bytes(worker.0.as_chunks().0[at]));
        bits.into_iter().all(|bit| self.0[usize::from(bit / 8)] & 1 << (bit % 8) != 0)
    }
}

/// What the metadata store keeps of the archived verdicts.
#[derive(Serialize, Deserialize)]
pub struct PageCount {
    pages: u64,
    /// Of all pages that have no list. Format 7 had none, and a restore that moves the count writes none.
    #[serde(deserialize_with = "none_at_the_end")]
    filter: Option<ConvictFilter>,
}

/// All verdicts.
#[derive(Debug, Default)]
pub struct Verdicts {
    /// Those that can be read, by number.
    pub sound: BTreeMap<u64, VerdictRecord>,
    /// For each that cannot, and has not been given up, the record that should hold it.
    pub lost: BTreeMap<u64, String>,
    /// Of each verdict that is read, whether or not its value can be.
    pub convicts: Vec<Convict>,
    /// One past the last.
    pub count: u64,
    /// How many pages the archive has.
    pub pages: u64,
    /// Those of them that the blob store has neither given nor lost.
    pub unread: BTreeSet<u64>,
    /// How many of them are lost, and have not been given up.
    pub lost_pages: u64,
    /// Which those are.
    missing: BTreeSet<u64>,
    filter: Option<ConvictFilter>,
    /// The pages whose convicts are listed.
    listed: BTreeSet<u64>,
    /// Lists that are yet to be committed.
    new_lists: Vec<Write>,
    earlier_runs: OnceLock<BTreeSet<Id>>,
    /// Those of the metadata store. One that is lost is not among them, and so stays there.
    recent: BTreeMap<u64, Pair>,
    /// Keys that the metadata store has, although they are archived.
    pub strays: Vec<String>,
}

fn numbers(page: u64) -> Range<u64> {
    page * VERDICTS_A_PAGE..(page + 1) * VERDICTS_A_PAGE
}

/// The page's first copy in the blob store.
pub fn verdict_page_blob(page: u64) -> String {
    format!("archive/{}", key::verdict_page(page))
}

impl Verdicts {
    /// Takes the record that counts the pages.
    pub fn add_count(&mut self, value: &[u8]) -> anyhow::Result<()> {
        PageCount { pages: self.pages, filter: self.filter } = decode(value)?;
        Ok(())
    }

    /// Takes the list of a page's convicts.
    pub fn add_list(&mut self, page: u64, value: &[u8]) -> anyhow::Result<()> {
        self.convicts.extend(decode::<Vec<Address>>(value)?.into_iter().map(Convict));
        self.listed.insert(page);
        Ok(())
    }

    fn list(&mut self, page: u64, convicts: Vec<Address>) {
        if self.listed.insert(page) {
            self.new_lists.push(put(key::convicts(page), &convicts));
        }
    }

    /// The pages whose convicts are not listed.
    pub fn unlisted_pages(&self) -> Vec<u64> {
        (0..self.pages).filter(|page| !self.listed.contains(page)).collect()
    }

    /// Those that the metadata store lacks. Each is given once.
    pub fn take_new_lists(&mut self) -> Vec<Write> {
        std::mem::take(&mut self.new_lists)
    }

    /// Takes one of the metadata store.
    pub fn add(&mut self, key: &str, value: &[u8]) -> anyhow::Result<()> {
        let number = self.read(key, value)?;
        self.recent.insert(number, (key.into(), value.into()));
        Ok(())
    }

    /// Its key keeps its place in the feed, and its worker out, even if its value cannot be read.
    fn read(&mut self, key: &str, value: &[u8]) -> anyhow::Result<u64> {
        let (number, worker) =
            key::parse_verdict(key).ok_or(anyhow::anyhow!("it has no number"))?;
        self.count = self.count.max(number + 1);
        self.convicts.push(Convict(worker));
        // That is what a restore leaves of one that it gives up.
        if value != encode(&()) {
            let record = decode(value).inspect_err(|_| _ = self.lost.insert(number, key.into()))?;
            self.sound.insert(number, record);
        }
        Ok(number)
    }

    /// Notes that every page is yet to be read.
    pub fn expect_pages(&mut self) {
        self.unread = (0..self.pages).collect();
        self.count = self.count.max(self.pages * VERDICTS_A_PAGE);
    }

    /// Takes what the archive has of a page, which is nothing if it is lost. Returns its convicts.
    pub fn page_read(&mut self, page: u64, bytes: &[u8], is_given_up: bool) -> Vec<Convict> {
        let (record, known) = (verdict_page_blob(page), self.convicts.len());
        self.unread.remove(&page);
        self.missing.remove(&page);
        self.lost.retain(|_, holder| *holder != record);
        let added = self.add_page(bytes);
        if added.is_ok() {
            self.list(page, self.convicts[known..].iter().map(|it| it.worker()).collect());
        }
        if let Err(error) = added
            && !is_given_up
        {
            tracing::error!("cannot read the record {record}: {error}");
            let gone = numbers(page).filter(|number| !self.recent.contains_key(number));
            self.lost.extend(gone.map(|number| (number, record.clone())));
            self.missing.insert(page);
        }
        self.lost_pages = self.missing.len() as u64;
        self.convicts[known..].to_vec()
    }

    /// The first number from this one on that is in an unread page, and that page's blob.
    pub fn unread_from(&self, from: u64) -> Option<(u64, String)> {
        let &page = self.unread.range(from / VERDICTS_A_PAGE..).next()?;
        Some((from.max(numbers(page).start), verdict_page_blob(page)))
    }

    /// The blob of a page that is unread or lost, and has no list, unless no such page can ban this worker.
    pub fn unread_page_of(&self, worker: Address) -> Option<String> {
        let is_clear = self.filter.as_ref().is_some_and(|filter| !filter.may_have(worker));
        let unknown = self.unread.union(&self.missing).find(|page| !self.listed.contains(page));
        unknown.filter(|_| !is_clear).map(|&page| verdict_page_blob(page))
    }

    /// The record that counts the pages.
    pub fn count_record(&self) -> Write {
        let filter = self.filter.clone().filter(|_| (self.listed.len() as u64) < self.pages);
        put(key::verdict_page_count(), &PageCount { pages: self.pages, filter })
    }

    /// Takes one record of the archive.
    pub fn add_page(&mut self, page: &[u8]) -> anyhow::Result<()> {
        for (key, value) in decode::<Vec<Pair>>(page)? {
            let number = self.read(&key, &value)?;
            self.lost.remove(&number);
            self.strays.extend(self.recent.remove(&number).map(|(key, _)| key));
        }
        Ok(())
    }

    /// `None` until the next page is full, and then the runs that there were at the first such call.
    pub fn runs_before_next_page(
        &self,
        runs: impl FnOnce() -> BTreeSet<Id>,
    ) -> Option<&BTreeSet<Id>> {
        (numbers(self.pages).end <= self.count).then(|| self.earlier_runs.get_or_init(runs))
    }

    /// The next page, which must be full.
    pub fn archive_batch(&self) -> ArchiveBatch {
        let page = Vec::from_iter(self.recent.range(numbers(self.pages)).map(|(_, pair)| pair));
        let records = vec![(key::verdict_page(self.pages), encode(&page))];
        ArchiveBatch { contents: BatchContents::Verdicts { page: self.pages }, records }
    }

    /// The page is in the archive. Returns the keys that the metadata store no longer needs.
    pub fn archived(&mut self, page: u64) -> Vec<String> {
        (self.pages, self.earlier_runs) = (page + 1, OnceLock::new());
        let archived = self.recent.extract_if(numbers(page), |_, _| true);
        let keys = Vec::from_iter(archived.map(|(_, (key, _))| key));
        self.list(page, keys.iter().filter_map(|it| Some(key::parse_verdict(it)?.1)).collect());
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker(number: u64) -> Address {
        Address(*shardproof_digest::Digest::of(&number.to_le_bytes()).0.first_chunk().unwrap())
    }

    /// As the next leader finds them, once so many pages are archived.
    fn after_archiving(pages: u64) -> Verdicts {
        let mut verdicts = Verdicts::default();
        for page in 0..pages {
            for number in numbers(page) {
                verdicts.add(&key::verdict(number, worker(number)), &encode(&())).unwrap();
            }
            verdicts.archived(page);
        }
        let writes = verdicts.take_new_lists().into_iter().chain([verdicts.count_record()]);
        let pair = |it| if let Write::Put(key, value) = it { Some((key, value)) } else { None };
        let records = crate::records::Records::parse(writes.filter_map(pair).collect());
        let mut next = records.unwrap().proving.verdicts;
        next.expect_pages();
        next
    }

    #[test]
    fn a_page_that_is_given_up_keeps_its_bans() {
        let mut verdicts = after_archiving(1);
        verdicts.page_read(0, &[], true);
        assert!(verdicts.convicts.iter().map(|it| it.worker()).eq(numbers(0).map(worker)));
    }

    #[test]
    fn forty_unread_pages_keep_no_honest_worker_out() {
        let verdicts = after_archiving(40);
        assert!(numbers(40).all(|honest| verdicts.unread_page_of(worker(honest)).is_none()));
    }
}
