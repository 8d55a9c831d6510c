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
    pub notices: BTreeMap<String, Vec<u8>>,
    epoch: u64,
    /// Tells the term that holds it of its end.
    lease: Option<Arc<Notify>>,
    candidates: Vec<(Seat, oneshot::Sender<Elected>)>,
}

impl MetadataStore {
    /// No commit that is on its way applies afterwards.
    pub fn replace(&mut self, [records, notices]: [BTreeMap<String, Vec<u8>>; 2]) {
        *self = Self { records, notices, epoch: self.epoch + 1, ..Self::default() };
    }
}

type Elected = (u64, Arc<Notify>);

pub fn connect(port: Port) -> Arc<dyn Metadata> {
    Arc::new(Client(port))
}

struct Client(Port);

/// A cell's founder may stop waiting when the news of its election is already there.
struct Candidacy(Port, oneshot::Receiver<Elected>);

impl Drop for Candidacy {
    fn drop(&mut self) {
        if let (Ok((epoch, _)), cell) = (self.1.try_recv(), self.0.cell) {
            self.0.post(move |world| {
                world.miss_pulses(cell, epoch);
                Ok(())
            });
        }
    }
}

#[async_trait]
impl Metadata for Client {
    async fn lead(&self, _advertise: &str) -> Result<Arc<dyn Term>, Error> {
        let (seat, cell, (result, elected)) = (self.0.seat, self.0.cell, oneshot::channel());
        self.0.post(move |world| {
            world.cells[cell].metadata.candidates.push((seat, result));
            world.elect(cell);
            Ok(())
        });
        let mut candidacy = Candidacy(self.0.clone(), elected);
        let (epoch, lost) = (&mut candidacy.1).await.map_err(|_| timed_out())?;
        Ok(Arc::new(Lease { port: self.0.clone(), epoch, lost }))
    }

    /// Callers try every coordinator, and need no hint.
    async fn leader(&self) -> Result<Option<String>, Error> {
        Ok(None)
    }

    async fn notice(&self, name: &str) -> Result<Vec<u8>, Error> {
        let (cell, name) = (self.0.cell, name.to_owned());
        let read =
            move |world: &mut World| Ok(world.cells[cell].metadata.notices.get(&name).cloned());
        Ok(self.0.call(Store::Metadata, read).await.ok_or_else(timed_out)?.unwrap_or_default())
    }

    async fn bid(&self, name: &str, offer: Vec<u8>) -> Result<(), Error> {
        let (cell, name) = (self.0.cell, name.to_owned());
        let post =
            move |world: &mut World| Ok(world.cells[cell].metadata.notices.insert(name, offer));
        self.0.call(Store::Metadata, post).await.map(drop).ok_or_else(timed_out)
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
        act: impl FnOnce(&mut World, usize) -> Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (cell, epoch) = (self.port.cell, self.epoch);
        let fenced = move |world: &mut World| {
            let leads = epoch == world.cells[cell].metadata.epoch;
            world.tally.fenced += u64::from(!leads);
            leads.then(|| act(world, cell)).transpose()
        };
        self.port.call(Store::Metadata, fenced).await.ok_or_else(timed_out)?.ok_or(Error::Deposed)
    }

    fn give_up(&self) {
        let (cell, epoch) = (self.port.cell, self.epoch);
        self.port.post(move |world| {
            world.soon(move |world| world.end_lease(cell, epoch));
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
        self.fenced(|world, cell| writes.into_iter().try_for_each(|write| world.apply(cell, write)))
            .await
    }

    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let mut records =
            self.fenced(|world, cell| Ok(world.cells[cell].metadata.records.clone())).await?;
        records.retain(|key, _| key.starts_with(prefix));
        Ok(records.into_iter().collect())
    }

    async fn post(&self, name: &str, notice: Vec<u8>) -> Result<(), Error> {
        let name = name.to_owned();
        self.fenced(|world, cell| Ok(world.cells[cell].metadata.notices.insert(name, notice)))
            .await
            .map(drop)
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
    fn apply(&mut self, cell: usize, write: Write) -> Result<()> {
        match write {
            Write::Put(key, value) => {
                if !self.cells[cell].is_restoring {
                    self.check_write(cell, &key, &value)?;
                }
                self.cells[cell].metadata.records.insert(key, value)
            }
            Write::Delete(key) => {
                self.cells[cell].written.intact.remove(&key);
                self.cells[cell].metadata.records.remove(&key)
            }
        };
        Ok(())
    }

    fn elect(&mut self, cell: usize) {
        let store = &mut self.cells[cell].metadata;
        store.candidates.retain(|(_, result)| !result.is_closed());
        if store.lease.is_none() && !store.candidates.is_empty() {
            let winner = self.rng.random_range(0..store.candidates.len());
            let (seat, result) = store.candidates.swap_remove(winner);
            (store.leader, store.epoch) = (seat, store.epoch + 1);
            let elected = (store.epoch, store.lease.insert(Arc::default()).clone());
            self.tally.terms += 1;
            self.soon(move |world| {
                // A cell's founder may have stopped waiting, though it lives. It then gives no pulse.
                if let (Err((epoch, _)), 1..) = (result.send(elected), cell) {
                    world.miss_pulses(cell, epoch);
                }
                Ok(())
            });
        }
    }

    fn miss_pulses(&mut self, cell: usize, epoch: u64) {
        self.after(2000 * MILLISECOND, move |world| world.end_lease(cell, epoch));
    }

    fn end_lease(&mut self, cell: usize, epoch: u64) -> Result<()> {
        if epoch == self.cells[cell].metadata.epoch
            && let Some(lost) = self.cells[cell].metadata.lease.take()
        {
            if self.rng.random_bool(0.2) {
                lost.notify_one();
            }
            self.elect(cell);
        }
        Ok(())
    }

    pub(super) fn let_lease_expire(&mut self, seat: Seat) {
        for cell in 0..self.cells.len() {
            if seat != self.cells[cell].metadata.leader {
                continue;
            }
            let (epoch, left) = (
                self.cells[cell].metadata.epoch,
                self.rng.random_range(MILLISECOND..500 * MILLISECOND),
            );
            self.after(left, move |world| world.end_lease(cell, epoch));
        }
    }
}
