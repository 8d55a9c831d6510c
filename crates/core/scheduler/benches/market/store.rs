//! A blob store whose bandwidth all downloads share evenly, as those on one link share that.

use shardproof_accountable::Address;
use shardproof_scheduler::{Key, MILLISECOND, SECOND, Time};

/// Downloads advance in steps of this.
pub const TICK: Time = 5 * MILLISECOND;

pub struct Download {
    pub worker: Address,
    /// With the bytes that are left.
    pub key: Key,
    /// The number of its link, and that link's bytes a second.
    pub link: (usize, u64),
    /// When its first byte arrives.
    pub begins: Time,
}

pub struct Store {
    pub bytes_per_s: u64,
    pub downloads: Vec<Download>,
}

impl Store {
    /// What one more transfer would take.
    pub fn time_for(&self, bytes: u64) -> Time {
        bytes * (1 + self.downloads.len() as u64) * SECOND / self.bytes_per_s
    }

    /// Returns those that have ended.
    pub fn tick(&mut self, now: Time, links: usize) -> Vec<Download> {
        let mut flowing = Vec::from_iter(self.downloads.iter_mut().filter(|it| it.begins <= now));
        let mut sharers = vec![0; if flowing.is_empty() { 0 } else { links }];
        flowing.iter().for_each(|it| sharers[it.link.0] += 1);
        let most = |it: &Download| it.key.bytes.min(it.link.1 * TICK / SECOND / sharers[it.link.0]);
        flowing.sort_by_cached_key(|it| most(it));
        let mut left = self.bytes_per_s * TICK / SECOND;
        for (others, download) in (1..=flowing.len() as u64).rev().zip(flowing) {
            let bytes = most(download).min(left / others);
            (download.key.bytes, left) = (download.key.bytes - bytes, left - bytes);
        }
        self.downloads.extract_if(.., |it| it.key.bytes == 0).collect()
    }
}
