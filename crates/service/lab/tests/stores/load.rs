//! A steady load shaped like the coordinator's journal: a blob, then the commit that names it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use shardproof_store::{Blobs, StoreConfig, Term};
use tokio::task::JoinHandle;

use crate::{contents, eventually, put, raw, records};

const WRITERS: usize = 3;
const BLOB_BYTES: usize = 50_000;

/// Not one of its requests may fail, so it must keep its one term throughout.
pub struct Load {
    shared: Arc<Shared>,
    writers: Vec<JoinHandle<()>>,
}

struct Shared {
    term: Arc<dyn Term>,
    blobs: Blobs,
    acknowledged: [AtomicUsize; WRITERS],
    stop: AtomicBool,
}

impl Load {
    pub async fn start(config: &StoreConfig) -> Self {
        let (metadata, blobs) = config.open().await.unwrap();
        let term = metadata.lead("load").await.unwrap();
        let (acknowledged, stop) = Default::default();
        let shared = Arc::new(Shared { term, blobs, acknowledged, stop });
        let writers =
            (0..WRITERS).map(|writer| tokio::spawn(shared.clone().write(writer))).collect();
        Self { shared, writers }
    }

    /// Waits until every writer has got through several more entries.
    pub async fn progress(&self) {
        let before = self.shared.counts();
        eventually("the load makes progress", async || {
            assert!(!self.writers.iter().any(JoinHandle::is_finished), "a request failed");
            self.shared.counts().iter().zip(before).all(|(now, before)| *now >= before + 6)
        })
        .await;
    }

    pub async fn stop(self) -> Acknowledged {
        self.shared.stop.store(true, SeqCst);
        futures::future::try_join_all(self.writers).await.unwrap();
        self.shared.term.resign().await;
        Acknowledged(self.shared.counts())
    }
}

impl Shared {
    async fn write(self: Arc<Self>, writer: usize) {
        for entry in (0..).take_while(|_| !self.stop.load(SeqCst)) {
            let key = key(writer, entry);
            let bytes = contents(&key, BLOB_BYTES);
            self.blobs.put(&key, bytes.clone()).await.unwrap();
            let writes = vec![put(&key, ""), put(&format!("last/{writer}"), &key)];
            self.term.commit(writes).await.unwrap();
            assert!(raw(&self.blobs, &key).await.unwrap() == bytes);
            self.acknowledged[writer].fetch_add(1, SeqCst);
        }
    }

    fn counts(&self) -> [usize; WRITERS] {
        self.acknowledged.each_ref().map(|count| count.load(SeqCst))
    }
}

fn key(writer: usize, entry: usize) -> String {
    format!("journal/{writer}/{entry:06}")
}

/// How many entries each writer was told are durable.
pub struct Acknowledged([usize; WRITERS]);

impl Acknowledged {
    pub async fn check(&self, config: &StoreConfig) {
        let entries = self.keys().into_iter().map(|key| (key, Vec::new()));
        let last =
            |writer| (format!("last/{writer}"), key(writer, self.0[writer] - 1).into_bytes());
        assert_eq!(records(config).await, Vec::from_iter(entries.chain((0..WRITERS).map(last))));
        self.check_blobs(config).await;
    }

    pub async fn check_blobs(&self, config: &StoreConfig) {
        let (blobs, keys) = (config.open().await.unwrap().1, self.keys());
        assert_eq!(blobs.list("journal").await.unwrap(), keys);
        let check =
            async |key| assert!(raw(&blobs, key).await.unwrap() == contents(key, BLOB_BYTES));
        for batch in keys.chunks(16) {
            futures::future::join_all(batch.iter().map(|key| check(key))).await;
        }
    }

    fn keys(&self) -> Vec<String> {
        (0..WRITERS).flat_map(|writer| (0..self.0[writer]).map(move |i| key(writer, i))).collect()
    }
}
