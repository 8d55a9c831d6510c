//! A service's stores, while none of its coordinators runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use shardproof_coordinator::worth;
use shardproof_lab::stores::Stores;
use shardproof_store::{Blobs, DurableLog, StoreConfig, Term, Write};

use crate::service::{Service, eventually};

/// Keys, and the very bytes that are stored under them.
pub type Contents = BTreeMap<String, Vec<u8>>;

pub struct Stopped<'a> {
    service: &'a Service,
    term: Arc<dyn Term>,
    pub blobs: Blobs,
}

impl Service {
    pub fn stores(&self) -> StoreConfig {
        let embedded = || StoreConfig::embedded(self.disk(""));
        self.cluster.stores.as_ref().map_or_else(embedded, Stores::config)
    }

    pub async fn stop(&self) -> Stopped<'_> {
        self.cluster.coordinators.iter().for_each(|coordinator| coordinator.process.kill());
        self.seize().await
    }

    /// For coordinators that are dead or frozen already.
    pub async fn seize(&self) -> Stopped<'_> {
        let (metadata, blobs) = self.stores().open().await.unwrap();
        Stopped { service: self, term: metadata.lead("").await.unwrap(), blobs }
    }

    pub async fn await_receipts(&self, count: usize) {
        let operator = self.cluster.operator().unwrap();
        eventually("receipts", async || operator.receipts(0).await.unwrap().len() == count).await;
    }
}

impl Stopped<'_> {
    pub async fn records(&self) -> Contents {
        self.term.scan("").await.unwrap().into_iter().collect()
    }

    pub async fn bucket(&self) -> Contents {
        let mut contents = Contents::new();
        for key in self.blobs.list("").await.unwrap() {
            contents.insert(key.clone(), self.blobs.get_if(&key, |_| true).await.unwrap().into());
        }
        contents
    }

    pub async fn set(&self, key: &str, value: Option<Vec<u8>>) {
        let write = value.map_or(Write::Delete(key.into()), |value| Write::Put(key.into(), value));
        self.term.commit(vec![write]).await.unwrap();
    }

    /// Commits a record under a term of its own, so that no check can tell. Returns what it held.
    pub async fn forge(&self, key: &str, value: Vec<u8>) -> Option<Vec<u8>> {
        let (term, blobs) = (self.term.clone(), self.blobs.clone());
        let nonce = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos();
        let opened = DurableLog::open(term, blobs, worth, nonce, <_>::default()).await;
        let (term, mut records) = opened.unwrap();
        term.commit(vec![Write::Put(key.into(), value)]).await.unwrap();
        records.remove(key)
    }

    /// As a restore from a snapshot does.
    pub async fn set_all(&self, records: &Contents) {
        for key in self.records().await.keys().chain(records.keys()) {
            self.set(key, records.get(key).cloned()).await;
        }
    }

    pub async fn release(self) {
        self.term.resign().await;
    }

    pub async fn start(self) {
        let coordinators = &self.service.cluster.coordinators;
        self.release().await;
        coordinators.iter().for_each(|coordinator| coordinator.process.restart().unwrap());
    }
}
