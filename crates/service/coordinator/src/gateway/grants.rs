//! A worker can fetch only what its session was given. Each input in an order becomes a grant on
//! its way out, and the grant of a slice ends when its run is released.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Order, Source};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::keys;

/// A grant that no order has named for this long is forgotten.
const GRANT_LIFE: Duration = Duration::from_secs(3600);
/// A worker tries twice, and twice more if its disk damages the copy. So orders bound downloads.
const FETCHES_AN_ORDER: u8 = 4;
const TRANSFERS_PER_SESSION: usize = 4;

/// The grants of each worker's latest session.
#[derive(Default)]
pub(super) struct Registry {
    sessions: Mutex<BTreeMap<Address, Weak<Grants>>>,
    /// Since those that have ended were last swept out.
    opened: AtomicUsize,
}

/// The grants of one session.
pub(super) struct Grants {
    /// A slice is granted for a run, and a key for none.
    entries: Mutex<BTreeMap<(Digest, Option<Id>), Entry>>,
    transfers: Arc<Semaphore>,
    ended: CancellationToken,
}

struct Entry {
    source: Source,
    named: Instant,
    fetches_left: u8,
}

/// Leave to read one blob once.
pub(super) struct Grant {
    pub source: Source,
    pub is_slice: bool,
    /// Whether the worker may have tried elsewhere first, and found the blob damaged.
    pub is_last_resort: bool,
    /// Shared by all of the session's transfers.
    pub transfers: Arc<Semaphore>,
    /// Cancelled when the session ends.
    pub ended: CancellationToken,
}

impl Registry {
    /// The grants end when the result is dropped.
    pub fn open(&self, worker: Address) -> Arc<Grants> {
        let grants = Arc::new(Grants {
            entries: Mutex::default(),
            transfers: Arc::new(Semaphore::new(TRANSFERS_PER_SESSION)),
            ended: CancellationToken::new(),
        });
        let mut sessions = lock(&self.sessions);
        // A sweep for each session would make a fleet's joining quadratic.
        if self.opened.fetch_add(1, Relaxed) >= sessions.len() / 2 {
            self.opened.store(0, Relaxed);
            sessions.retain(|_, grants| grants.strong_count() > 0);
        }
        sessions.insert(worker, Arc::downgrade(&grants));
        grants
    }

    /// Uses up one fetch of an input. A tenant can give its slice any digest, so that alone does not
    /// say which is meant. With no `run` it is a key.
    pub fn take(&self, worker: Address, digest: Digest, run: Option<Id>) -> Option<Grant> {
        let grants = lock(&self.sessions).get(&worker)?.upgrade()?;
        let mut entries = lock(&grants.entries);
        let entry = entries.get_mut(&(digest, run)).filter(|it| it.fetches_left > 0)?;
        entry.fetches_left -= 1;
        let (transfers, ended) = (grants.transfers.clone(), grants.ended.clone());
        Some(Grant {
            source: entry.source.clone(),
            is_slice: run.is_some(),
            is_last_resort: true,
            transfers,
            ended,
        })
    }
}

impl Grants {
    /// Says of each of the order's sources whether it had not been granted before.
    pub fn apply(&self, order: &Order) -> Vec<bool> {
        let (mut entries, named) = (lock(&self.entries), Instant::now());
        let mut grant = |source: &Source, run: Option<Id>| {
            let (name, mut source) = ((source.digest, run), source.clone());
            let is_bare = source.key.is_empty();
            // The worker should have it, but may yet lose it. It then asks us.
            if is_bare {
                if let Some(earlier) = entries.get_mut(&name) {
                    (earlier.named, earlier.fetches_left) = (named, FETCHES_AN_ORDER);
                    return false;
                } else if run.is_some() {
                    return false;
                }
                source.key = keys::key(source.digest);
            }
            let entry = Entry { source, named, fetches_left: FETCHES_AN_ORDER };
            entries.insert(name, entry).is_none() && !is_bare
        };
        match order {
            Order::Assign { request, sources, .. } => {
                let runs =
                    request.reads().map(|input| (!input.kind.is_key()).then_some(request.job.run));
                sources.iter().zip(runs).map(|(source, run)| grant(source, run)).collect()
            }
            Order::Prefetch { sources } => {
                sources.iter().map(|source| grant(source, None)).collect()
            }
            Order::Release { run } => {
                entries
                    .retain(|(_, of), entry| *of != Some(*run) && named - entry.named < GRANT_LIFE);
                Vec::new()
            }
            Order::Cancel { .. }
            | Order::Dismiss { .. }
            | Order::Move { .. }
            | Order::Recall(_)
            | Order::Ping => Vec::new(),
        }
    }
}

impl Drop for Grants {
    fn drop(&mut self) {
        self.ended.cancel();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}
