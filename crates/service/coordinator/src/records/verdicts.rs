//! The feed of verdicts as it is stored: the latest in the metadata store, and the rest in pages of
//! the archive. A leader reads them all, since each is a ban.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_store::{Archive, Error};

use super::{Convict, Shelf, Shelved, VerdictRecord, decode, encode, key};

/// So many numbers of the feed make one record of the archive.
pub const VERDICTS_A_PAGE: u64 = 512;
const PAGES_AT_ONCE: usize = 16;

/// A verdict's key and value.
type Pair = (String, Vec<u8>);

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
    /// Those of the metadata store. One that is lost is not among them, and so stays there.
    recent: BTreeMap<u64, Pair>,
    /// Keys that the metadata store has, although they are archived.
    pub strays: Vec<String>,
}

fn numbers(page: u64) -> Range<u64> {
    page * VERDICTS_A_PAGE..(page + 1) * VERDICTS_A_PAGE
}

impl Verdicts {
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

    /// Takes those of the archive. Returns how many pages are lost, and not among the blobs that
    /// were `given_up`.
    pub async fn load(
        &mut self,
        archive: &Archive,
        given_up: &BTreeSet<String>,
    ) -> Result<u64, Error> {
        let get = async |page| match archive.get(&key::verdict_page(page)).await {
            Err(error) if !error.is_loss() => Err(error),
            bytes => Ok((page, bytes.unwrap_or_default())),
        };
        let (mut pages, mut lost) =
            (stream::iter(0..self.pages).map(get).buffered(PAGES_AT_ONCE), 0);
        while let Some((page, bytes)) = pages.try_next().await? {
            let record = format!("archive/{}", key::verdict_page(page));
            if let Err(error) = self.add_page(&bytes)
                && !given_up.contains(&record)
            {
                tracing::error!("cannot read the record {record}, and its bans are void: {error}");
                let gone = numbers(page).filter(|number| !self.recent.contains_key(number));
                self.lost.extend(gone.map(|number| (number, record.clone())));
                lost += 1;
            }
        }
        self.count = self.count.max(self.pages * VERDICTS_A_PAGE);
        Ok(lost)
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

    /// The next page, once it is full.
    pub fn shelf(&self) -> Option<Shelf> {
        let numbers = Some(numbers(self.pages)).filter(|numbers| numbers.end <= self.count)?;
        let page = Vec::from_iter(self.recent.range(numbers).map(|(_, pair)| pair));
        let records = vec![(key::verdict_page(self.pages), encode(&page))];
        Some(Shelf { shelved: Shelved::Verdicts { page: self.pages }, records })
    }

    /// The page is in the archive. Returns the keys that the metadata store no longer needs.
    pub fn archived(&mut self, page: u64) -> Vec<String> {
        self.pages = page + 1;
        self.recent.extract_if(numbers(page), |_, _| true).map(|(_, (key, _))| key).collect()
    }
}
