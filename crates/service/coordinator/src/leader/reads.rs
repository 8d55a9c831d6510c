//! How much of the stores one tenant's calls may be reading. Those beyond that wait.
//!
//! A call of a few bytes can need a thousand archived records, or a proof of many megabytes. The
//! bounds are here and not in the handlers, since many kinds of call lead to each such read.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Lists count as the jobs that they may have, and none as more than this.
const LONGEST_LIST: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Read {
    /// Of the archive. Each takes a few connections to the blob store.
    Record,
    /// It is held whole, and verified.
    Proof,
    /// That of a retired circuit.
    CutKey,
    List,
}

impl Read {
    fn at_once(self) -> usize {
        match self {
            Self::Record => 32,
            Self::Proof | Self::CutKey => 4,
            Self::List => 16 * LONGEST_LIST,
        }
    }
}

#[derive(Default)]
pub(super) struct Reads(Mutex<BTreeMap<(String, Read), Arc<Semaphore>>>);

impl Reads {
    /// Whoever has a turn must not wait for another of the same kind.
    pub(super) async fn turn(
        &self,
        tenant: &str,
        read: Read,
        count: usize,
    ) -> OwnedSemaphorePermit {
        let turns = {
            let mut all = self.0.lock().expect("no holder panics");
            let new = || Semaphore::new(read.at_once()).into();
            all.entry((tenant.into(), read)).or_insert_with(new).clone()
        };
        turns.acquire_many_owned(count.min(LONGEST_LIST) as u32).await.expect("it is never closed")
    }
}
