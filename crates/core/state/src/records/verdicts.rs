//! The feed of verdicts as it is stored: the latest in the metadata store, and the rest in pages of
//! the archive. A leader reads them all, since each is a ban.
//!
//! A leader may begin before it has read a page. So the record that counts the
//! pages also has a Bloom filter of their convicts, which shows who is certainly not among them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use shardproof_protocol::{Address, Id};
use shardproof_writes::Write;

use super::receipt::none_at_the_end;
use super::{Convict, Shelf, Shelved, VerdictRecord, decode, encode, key, put};

/// So many numbers of the feed make one record of the archive.
pub const VERDICTS_A_PAGE: u64 = 512;

/// A verdict's key and value.
type Pair = (String, Vec<u8>);

/// A Bloom filter of 2^16 bits. An address is a hash already, so its first bytes choose three bits.
/// It mistakes 1% of honest workers for convicts at 5,000 verdicts, and 20% at 20,000.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConvictFilter(Vec<u8>);

impl ConvictFilter {
    fn new() -> Self {
        Self(vec![0; (1 << 16) / 8])
    }

    /// Each as a byte's position and a mask.
    fn bits(worker: Address) -> [(usize, u8); 3] {
        let bits = [0, 1, 2].map(|at| u16::from_le_bytes(worker.0.as_chunks().0[at]));
        bits.map(|bit| (usize::from(bit / 8), 1 << (bit % 8)))
    }

    fn add(&mut self, worker: Address) {
        Self::bits(worker).into_iter().for_each(|(at, mask)| self.0[at] |= mask);
    }

    fn may_have(&self, worker: Address) -> bool {
        Self::bits(worker).into_iter().all(|(at, mask)| self.0[at] & mask != 0)
    }
}

/// What the metadata store keeps of the archived verdicts.
#[derive(Serialize, Deserialize)]
pub struct PageCount {
    pages: u64,
    /// Of all those pages. Format 7 had none, and a restore that moves the count writes none.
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
        if let Err(error) = self.add_page(bytes)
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

    /// The blob of a page that is unread or lost, unless no such page can ban this worker.
    pub fn unread_page_of(&self, worker: Address) -> Option<String> {
        let is_clear = self.filter.as_ref().is_some_and(|filter| !filter.may_have(worker));
        self.unread
            .first()
            .or(self.missing.first())
            .filter(|_| !is_clear)
            .map(|&page| verdict_page_blob(page))
    }

    /// Brings the filter up to date, if that is possible. Returns whether it has changed.
    pub fn refresh_filter(&mut self) -> bool {
        let before = self.filter.clone();
        if self.unread.is_empty() && self.missing.is_empty() && self.pages > 0 {
            self.filter.get_or_insert_with(ConvictFilter::new);
        }
        if let Some(filter) = &mut self.filter {
            self.convicts.iter().for_each(|convict| filter.add(convict.worker()));
        }
        self.filter != before
    }

    /// The record that counts the pages.
    pub fn count_record(&self) -> Write {
        put(
            key::verdict_page_count(),
            &PageCount { pages: self.pages, filter: self.filter.clone() },
        )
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
    pub fn shelf(&self) -> Shelf {
        let page = Vec::from_iter(self.recent.range(numbers(self.pages)).map(|(_, pair)| pair));
        let records = vec![(key::verdict_page(self.pages), encode(&page))];
        Shelf { shelved: Shelved::Verdicts { page: self.pages }, records }
    }

    /// The page is in the archive. Returns the keys that the metadata store no longer needs.
    pub fn archived(&mut self, page: u64) -> Vec<String> {
        (self.pages, self.earlier_runs) = (page + 1, OnceLock::new());
        self.recent.extract_if(numbers(page), |_, _| true).map(|(_, (key, _))| key).collect()
    }
}
