//! A cell that is restored onto other stores moves there, while the other cells go on serving.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::ensure;
use async_trait::async_trait;
use shardproof_protocol::Id;
use shardproof_store::{
    Blobs, Deployment, DurableLog, Error, HighWaterMark, Metadata, StoreConfig, Term,
};
use tokio::sync::watch;

use crate::opening::worth;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The metadata store that a cell has now, and this coordinator's latest term.
pub(super) struct Moving(watch::Sender<Arc<dyn Metadata>>, watch::Sender<Option<Weak<dyn Term>>>);

impl Moving {
    pub(super) fn new(first: Arc<dyn Metadata>) -> Arc<Self> {
        Arc::new(Self(watch::Sender::new(first), watch::Sender::new(None)))
    }

    /// Moves both of the cell's stores whenever `service` names others on which it could lead, and
    /// the present ones have no leader.
    pub(super) async fn follow(
        self: Arc<Self>,
        service: StoreConfig,
        mut present: StoreConfig,
        listed: Id,
        blobs: Blobs,
        seen: HighWaterMark,
    ) -> ! {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let named = service.of_cell(present.cell).ok().filter(|named| *named != present);
            let Some(named) = named else { continue };
            let opened = async {
                let (metadata, bucket) = named.open().await?;
                let is_ours = bucket.owner().await? == Some(Deployment(listed.0));
                ensure!(
                    is_ours,
                    "they are not of {listed}; restore them, or start this coordinator again"
                );
                DurableLog::peek(&*metadata, &bucket, worth, &seen).await?;
                // Another's term in a metadata store that goes with the new bucket is on that bucket.
                let is_led = match named.etcd.iter().any(|url| present.etcd.contains(url)) {
                    true => self.1.borrow().as_ref().is_some_and(|term| term.strong_count() > 0),
                    false => matches!(self.now().leader().await, Ok(Some(_))),
                };
                ensure!(!is_led, "it has a leader");
                Ok((metadata, bucket))
            };
            match opened.await {
                Ok((metadata, bucket)) => {
                    tracing::info!(cell = named.cell, "the cell has moved to its new stores");
                    blobs.move_to(bucket);
                    seen.move_to(&named.bucket_address());
                    self.0.send_replace(metadata);
                    present = named;
                }
                Err(why) => tracing::warn!(
                    cell = named.cell,
                    "the cell cannot move to its new stores yet: {why}"
                ),
            }
        }
    }

    fn now(&self) -> Arc<dyn Metadata> {
        self.0.borrow().clone()
    }
}

#[async_trait]
impl Metadata for Moving {
    async fn lead(&self, advertise: &str) -> Result<Arc<dyn Term>, Error> {
        let (mut moves, store) = (self.0.subscribe(), self.now());
        tokio::select! {
            term = store.lead(advertise) => {
                term.inspect(|term| _ = self.1.send_replace(Some(Arc::downgrade(term))))
            }
            _ = moves.changed() => Err(Error::Unavailable("the cell has moved".into())),
        }
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        self.now().leader().await
    }

    async fn ping(&self) -> Result<(), Error> {
        self.now().ping().await
    }

    async fn peek(&self) -> Result<Option<Vec<(String, Vec<u8>)>>, Error> {
        self.now().peek().await
    }

    async fn reaches(&self, advertise: &str) -> bool {
        self.now().reaches(advertise).await
    }

    fn has_standbys(&self) -> bool {
        self.now().has_standbys()
    }

    async fn object(&self) -> Result<(), Error> {
        self.now().object().await
    }

    async fn objections(&self) -> Result<u64, Error> {
        self.now().objections().await
    }

    async fn notice(&self, name: &str) -> Result<Vec<u8>, Error> {
        self.now().notice(name).await
    }

    async fn bid(&self, name: &str, offer: Vec<u8>) -> Result<(), Error> {
        self.now().bid(name, offer).await
    }

    fn defer(&self, by: Duration) {
        self.now().defer(by);
    }
}
