//! A worker can fetch only what its session was given. Each input in an order becomes a grant on
//! its way out, and the grant of a slice ends when its run is released.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use futures::{StreamExt, future::join_all, stream};
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, Order, Source};
use shardproof_prover::Input;
use shardproof_store::Blobs;
use tokio::sync::Semaphore;

/// A URL cannot be revoked, so it is short-lived. It is handed out during the first half only.
const URL_LIFE: Duration = Duration::from_secs(600);
/// Later orders wait behind this. Without a URL the worker fetches through the coordinator.
const SIGNING_PATIENCE: Duration = Duration::from_millis(300);
/// After a failure to get a URL, so that each barrier does not wait for the same failure.
const SIGNING_PAUSE: Duration = Duration::from_secs(5);
const SIGNINGS_AT_ONCE: usize = 8;
/// A grant that no order has named for this long is forgotten.
const GRANT_LIFE: Duration = Duration::from_secs(3600);
const TRANSFERS_PER_WORKER: usize = 4;

/// The grants of each worker's latest session.
pub(super) struct Registry {
    blobs: Blobs,
    sessions: Mutex<BTreeMap<Address, Weak<Grants>>>,
}

/// The grants of one session.
pub(super) struct Grants {
    blobs: Blobs,
    /// A slice is granted for a run, and a key for none.
    entries: Mutex<BTreeMap<(Digest, Option<Id>), Entry>>,
    transfers: Arc<Semaphore>,
}

struct Entry {
    source: Source,
    named: Instant,
    url: String,
    url_until: Instant,
}

/// Leave to read one blob.
pub(super) struct Grant {
    pub source: Source,
    pub is_slice: bool,
    /// Shared by all of the session's transfers.
    pub transfers: Arc<Semaphore>,
}

impl Registry {
    pub fn new(blobs: Blobs) -> Self {
        Self { blobs, sessions: Mutex::default() }
    }

    /// The grants end when the result is dropped.
    pub fn open(&self, worker: Address) -> Arc<Grants> {
        let grants = Arc::new(Grants {
            blobs: self.blobs.clone(),
            entries: Mutex::default(),
            transfers: Arc::new(Semaphore::new(TRANSFERS_PER_WORKER)),
        });
        let mut sessions = lock(&self.sessions);
        sessions.retain(|_, grants| grants.strong_count() > 0);
        sessions.insert(worker, Arc::downgrade(&grants));
        grants
    }

    pub fn find(&self, worker: Address, digest: Digest) -> Option<Grant> {
        let grants = lock(&self.sessions).get(&worker)?.upgrade()?;
        let entries = lock(&grants.entries);
        let named = entries.range((digest, None)..).take_while(|((of, _), _)| *of == digest);
        let ((_, run), entry) = named.max_by_key(|(_, entry)| entry.named)?;
        let transfers = grants.transfers.clone();
        Some(Grant { source: entry.source.clone(), is_slice: run.is_some(), transfers })
    }
}

impl Grants {
    /// The order as the worker may see it.
    pub async fn apply(&self, order: Order) -> Order {
        match order {
            Order::Assign { request, priority, sources } => {
                let grant = |(input, source): (Input, _)| {
                    self.grant(source, (!input.kind.is_key()).then_some(request.job.run))
                };
                let sources = join_all(request.reads().zip(sources).map(grant)).await;
                Order::Assign { request, priority, sources }
            }
            Order::Prefetch { sources } => {
                let granted = stream::iter(sources).map(|source| self.grant(source, None));
                Order::Prefetch { sources: granted.buffered(SIGNINGS_AT_ONCE).collect().await }
            }
            Order::Release { run } => {
                let stays =
                    |of, entry: &Entry| of != Some(run) && entry.named.elapsed() < GRANT_LIFE;
                lock(&self.entries).retain(|(_, of), entry| stays(*of, entry));
                order
            }
            Order::Cancel { .. } | Order::Dismiss { .. } | Order::Ping => order,
        }
    }

    async fn grant(&self, source: Source, run: Option<Id>) -> Source {
        let (name, now) = ((source.digest, run), Instant::now());
        if let Some(entry) = lock(&self.entries).get_mut(&name)
            && now < entry.url_until
            && entry.source == source
        {
            entry.named = now;
            return Source { key: entry.url.clone(), ..source };
        }
        let signing = self.blobs.presign_get(&source.key, URL_LIFE);
        let (url, url_until) = match tokio::time::timeout(SIGNING_PATIENCE, signing).await {
            Ok(Some(url)) => (url, now + URL_LIFE / 2),
            _ => (String::new(), now + SIGNING_PAUSE),
        };
        let granted = Source { key: url.clone(), ..source };
        lock(&self.entries).insert(name, Entry { source, named: now, url, url_until });
        granted
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}
