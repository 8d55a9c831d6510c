//! The metadata store: elections, and commits fenced by the epoch. A deposed term runs on, and is
//! called by tenants and workers, until it is told or one of its commits fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use rand::RngExt;
use shardproof_store::{Error, Metadata, STORE_COMMIT_BYTES, STORE_WRITES, Term, Write};
use tokio::sync::{Notify, oneshot};

use super::coordinators::Store;
use super::process::{Port, Seat};
use super::{MILLISECOND, World};

#[derive(Default)]
pub struct MetadataStore {
    pub records: BTreeMap<String, Vec<u8>>,
    /// Who won the last election.
    pub leader: Seat,
    epoch: u64,
    /// Tells the term that holds it of its end.
    lease: Option<Arc<Notify>>,
    candidates: Vec<(Seat, oneshot::Sender<Elected>)>,
}

impl MetadataStore {
    /// No commit that is on its way applies afterwards.
    pub fn replace(&mut self, records: BTreeMap<String, Vec<u8>>) {
        *self = Self { records, epoch: self.epoch + 1, ..Self::default() };
    }
}

type Elected = (u64, Arc<Notify>);

pub fn connect(port: Port) -> Arc<dyn Metadata> {
    Arc::new(Client(port))
}

struct Client(Port);

#[async_trait]
impl Metadata for Client {
    async fn lead(&self, _advertise: &str) -> Result<Arc<dyn Term>, Error> {
        let (seat, (result, elected)) = (self.0.seat, oneshot::channel());
        self.0.post(move |world| {
            world.metadata.candidates.push((seat, result));
            world.elect();
            Ok(())
        });
        let (epoch, lost) = elected.await.map_err(|_| timed_out())?;
        Ok(Arc::new(Lease { port: self.0.clone(), epoch, lost }))
    }

    /// Callers try every coordinator, and need no hint.
    async fn leader(&self) -> Result<Option<String>, Error> {
        Ok(None)
    }

    fn has_standbys(&self) -> bool {
        true
    }
}

struct Lease {
    port: Port,
    epoch: u64,
    lost: Arc<Notify>,
}

impl Lease {
    async fn fenced<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut World) -> Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let epoch = self.epoch;
        let fenced = move |world: &mut World| {
            let leads = epoch == world.metadata.epoch;
            world.tally.fenced += u64::from(!leads);
            leads.then(|| act(world)).transpose()
        };
        self.port.call(Store::Metadata, fenced).await.ok_or_else(timed_out)?.ok_or(Error::Deposed)
    }

    fn give_up(&self) {
        let epoch = self.epoch;
        self.port.post(move |world| {
            world.soon(move |world| world.end_lease(epoch));
            Ok(())
        });
    }
}

#[async_trait]
impl Term for Lease {
    fn epoch(&self) -> u64 {
        self.epoch
    }

    async fn commit(&self, writes: Vec<Write>) -> Result<(), Error> {
        let bytes: usize = writes.iter().map(Write::bytes).sum();
        assert!(
            writes.len() <= STORE_WRITES && bytes <= STORE_COMMIT_BYTES,
            "a commit is too large"
        );
        self.fenced(|world| writes.into_iter().try_for_each(|write| world.apply(write))).await
    }

    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let mut records = self.fenced(|world| Ok(world.metadata.records.clone())).await?;
        records.retain(|key, _| key.starts_with(prefix));
        Ok(records.into_iter().collect())
    }

    async fn lost(&self) {
        self.lost.notified().await;
    }

    async fn resign(&self) {
        self.give_up();
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.give_up();
    }
}

fn timed_out() -> Error {
    Error::Unavailable("the call timed out".into())
}

impl World {
    fn apply(&mut self, write: Write) -> Result<()> {
        match write {
            Write::Put(key, value) => {
                if !self.is_restoring {
                    self.check_write(&key, &value)?;
                }
                self.metadata.records.insert(key, value)
            }
            Write::Delete(key) => {
                self.written.intact.remove(&key);
                self.metadata.records.remove(&key)
            }
        };
        Ok(())
    }

    fn elect(&mut self) {
        let store = &mut self.metadata;
        store.candidates.retain(|(_, result)| !result.is_closed());
        if store.lease.is_none() && !store.candidates.is_empty() {
            let winner = self.rng.random_range(0..store.candidates.len());
            let (seat, result) = store.candidates.swap_remove(winner);
            (store.leader, store.epoch) = (seat, store.epoch + 1);
            let elected = (store.epoch, store.lease.insert(Arc::default()).clone());
            self.tally.terms += 1;
            self.answer(result, elected);
        }
    }

    fn end_lease(&mut self, epoch: u64) -> Result<()> {
        if epoch == self.metadata.epoch
            && let Some(lost) = self.metadata.lease.take()
        {
            if self.rng.random_bool(0.2) {
                lost.notify_one();
            }
            self.elect();
        }
        Ok(())
    }

    pub(super) fn let_lease_expire(&mut self, seat: Seat) {
        if seat == self.metadata.leader {
            let (epoch, left) =
                (self.metadata.epoch, self.rng.random_range(MILLISECOND..500 * MILLISECOND));
            self.after(left, move |world| world.end_lease(epoch));
        }
    }
}
