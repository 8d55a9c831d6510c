//! The benchmark's tenants, who use either this build's client library or another's commands.

use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use async_trait::async_trait;
use serde::Deserialize;
use shardproof_client::{CircuitInfo, ClientConfig, RegisterOptions, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_protocol::api::Timeline;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;

use super::commands::{CommandLineTenant, Commands};
use super::observer::Observer;
use super::report::Outcome;
use super::taped::{Reel, TapedTenant};
use crate::tenant::{Batch, Batches, Tenant};
use crate::workload::Workload;

/// What the service says of a circuit.
#[derive(Clone, Copy, Deserialize)]
pub struct Registered {
    pub id: Digest,
    pub gates: u64,
    pub chunks: u32,
    pub public_inputs: u32,
}

/// A batch, and the room that its witnesses take until it is acknowledged.
pub struct Stocked {
    pub batch: Batch,
    pub room: Option<OwnedSemaphorePermit>,
}

impl Stocked {
    /// Deleting a gigabyte takes a while, so nobody waits for it.
    pub fn discard(self) {
        spawn_blocking(move || drop((self.batch, self.room)));
    }
}

/// One way to have batches proved.
#[async_trait]
pub trait Submitter: Send + Sync {
    fn circuit(&self) -> Registered;

    fn batches(&self) -> &Batches;

    /// It blocks.
    fn make(&self, number: u64, witnesses: u16, dir: &Path) -> Result<Batch> {
        self.batches().numbered(number, witnesses, dir)
    }

    /// Succeeds only once the proof is verified here, against the batch's own public inputs.
    async fn prove(
        &self,
        stocked: Stocked,
        options: SubmitOptions,
        due: Instant,
    ) -> Result<Outcome>;

    /// Keeps a batch that gave no proof from holding up the later ones.
    async fn abandon(&self, batch: u64);
}

pub struct Sender {
    pub name: String,
    pub submitter: Box<dyn Submitter>,
    /// Of its circuit.
    pub kind: String,
    pub witness_bytes: u64,
    observer: Observer,
}

/// How a tenant sends its batches.
#[derive(Clone, Copy)]
pub enum Way<'a> {
    Library,
    /// Everything goes through the commands of this binary.
    Commands(&'a Path),
    /// It sends a tape's batches, which have so many witnesses.
    Tape(&'a Reel, u16),
}

impl Sender {
    pub async fn register(
        name: &str,
        config: ClientConfig,
        way: Way<'_>,
        workload: &Workload,
        options: RegisterOptions,
    ) -> Result<Self> {
        let observer = Observer::new(config.clone())?;
        let (made, file) = (workload.witnesses.clone(), &workload.circuit);
        let submitter: Box<dyn Submitter> = match way {
            Way::Commands(binary) => {
                let commands = Commands { binary: binary.to_owned(), config };
                Box::new(CommandLineTenant::register(name, commands, workload, options).await?)
            }
            Way::Library => {
                Box::new(Tenant::register_with(name, config, made, file, options).await?)
            }
            Way::Tape(reel, witnesses) => {
                let tenant = Tenant::without_shards(name, config, made, file, options).await?;
                Box::new(TapedTenant { tenant, reel: reel.clone(), witnesses })
            }
        };
        Ok(Self {
            name: name.to_owned(),
            submitter,
            kind: workload.kind.clone(),
            witness_bytes: workload.witness_bytes,
            observer,
        })
    }

    pub async fn timeline(&self, batch: u64) -> Result<Timeline> {
        self.observer.get(&format!("/v1/batches/{batch}/timeline")).await
    }
}

#[async_trait]
impl Submitter for Tenant {
    fn circuit(&self) -> Registered {
        let CircuitInfo { id, gates, chunks, public_inputs, .. } = self.circuit;
        Registered { id, gates, chunks, public_inputs }
    }

    fn batches(&self) -> &Batches {
        &self.batches
    }

    async fn prove(
        &self,
        stocked: Stocked,
        options: SubmitOptions,
        due: Instant,
    ) -> Result<Outcome> {
        let sent = self.send(&stocked.batch, options, due).await?;
        stocked.discard();
        self.await_proof(sent).await.map(Outcome::from)
    }

    async fn abandon(&self, batch: u64) {
        // Each is refused if there is no need.
        let _ = self.client.cancel(batch).await;
        let _ = self.client.skip(batch).await;
    }
}
