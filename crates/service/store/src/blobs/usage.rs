//! Counts of what this process asks of the blob store. A managed S3 bills by these.

use std::collections::BTreeMap;
use std::sync::Mutex;

use super::Blobs;

/// Of one verb in one top-level folder. A request that is sent to several nodes counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Whether or not they succeeded.
    pub requests: u64,
    /// What they wrote.
    pub bytes: u64,
}

/// By verb and folder.
type Counts = BTreeMap<(&'static str, String), Usage>;

#[derive(Default)]
pub(super) struct Counters(Mutex<Counts>);

impl Counters {
    pub(super) fn add(&self, verb: &'static str, key: &str, bytes: usize) {
        let folder = key.split('/').next().unwrap_or_default();
        let mut counts = self.0.lock().expect("no holder panics");
        let usage = counts.entry((verb, folder.into())).or_default();
        usage.requests += 1;
        usage.bytes += bytes as u64;
    }
}

impl Blobs {
    /// The requests that these blobs and their clones have made, by verb and top-level folder.
    pub fn usage(&self) -> Counts {
        self.counters.0.lock().expect("no holder panics").clone()
    }
}
