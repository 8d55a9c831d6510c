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
use tokio_util::sync::CancellationToken;

/// A URL cannot be revoked, so it is short-lived. It is handed out during the first half only.
const URL_LIFE: Duration = Duration::from_secs(600);
/// Later orders wait behind this. Without a URL the worker fetches through the coordinator.
const SIGNING_PATIENCE: Duration = Duration::from_millis(300);
/// After a failure to get a URL, so that each barrier does not wait for the same failure.
const SIGNING_PAUSE: Duration = Duration::from_secs(5);
const SIGNINGS_AT_ONCE: usize = 8;
/// A grant that no order has named for this long is forgotten.
const GRANT_LIFE: Duration = Duration::from_secs(3600);
/// A worker tries twice, and twice more if its disk damages the copy. So orders bound downloads.
const FETCHES_AN_ORDER: u8 = 4;
const TRANSFERS_PER_SESSION: usize = 4;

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
    ended: CancellationToken,
}

struct Entry {
    source: Source,
    named: Instant,
    url: String,
    url_until: Instant,
    fetches_left: u8,
}

/// Leave to read one blob once.
pub(super) struct Grant {
    pub source: Source,
    pub is_slice: bool,
    /// Shared by all of the session's transfers.
    pub transfers: Arc<Semaphore>,
    /// Cancelled when the session ends.
    pub ended: CancellationToken,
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
            transfers: Arc::new(Semaphore::new(TRANSFERS_PER_SESSION)),
            ended: CancellationToken::new(),
        });
        let mut sessions = lock(&self.sessions);
        sessions.retain(|_, grants| grants.strong_count() > 0);
        sessions.insert(worker, Arc::downgrade(&grants));
        grants
    }

    /// Uses up one fetch of an input.
    pub fn take(&self, worker: Address, digest: Digest) -> Option<Grant> {
        let grants = lock(&self.sessions).get(&worker)?.upgrade()?;
        let mut entries = lock(&grants.entries);
        let named = entries.range_mut((digest, None)..).take_while(|((of, _), _)| *of == digest);
        let usable = named.filter(|(_, entry)| entry.fetches_left > 0);
        let ((_, run), entry) = usable.max_by_key(|(_, entry)| entry.named)?;
        entry.fetches_left -= 1;
        let (transfers, ended) = (grants.transfers.clone(), grants.ended.clone());
        Some(Grant { source: entry.source.clone(), is_slice: run.is_some(), transfers, ended })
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
            (entry.named, entry.fetches_left) = (now, FETCHES_AN_ORDER);
            return Source { key: entry.url.clone(), ..source };
        }
        let signing = self.blobs.presign_get(&source.key, URL_LIFE);
        let (url, url_until) = match tokio::time::timeout(SIGNING_PATIENCE, signing).await {
            Ok(Some(url)) => (url, now + URL_LIFE / 2),
            _ => (String::new(), now + SIGNING_PAUSE),
        };
        let granted = Source { key: url.clone(), ..source };
        lock(&self.entries).insert(
            name,
            Entry { source, named: now, url, url_until, fetches_left: FETCHES_AN_ORDER },
        );
        granted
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
