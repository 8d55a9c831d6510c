//! Starting at a later batch, rewinding, and the generation that a client's calls name.

use std::sync::{Arc, Mutex, MutexGuard};

use reqwest::Method;
use serde::de::DeserializeOwned;
use shardproof_protocol::api::{ErrorCode, GENERATION, Generation, NewGeneration, PublishedProof};
use tokio::sync::OnceCell;

use crate::{Client, Error, transport::parse};

/// The generation that a client is in, once it has asked. A rewind puts another cell here, so the
/// calls that have begun keep theirs.
#[derive(Default)]
pub(crate) struct Known(Mutex<Arc<OnceCell<u64>>>);

impl Known {
    fn cell(&self) -> MutexGuard<'_, Arc<OnceCell<u64>>> {
        self.0.lock().expect("no holder panics")
    }

    fn enter(&self, number: u64) {
        *self.cell() = OnceCell::from(number).into();
    }
}

/// The way back from an upgrade leads to a service from before generations.
pub(crate) fn unless_unknown<T>(answer: Result<T, Error>, first: T) -> Result<T, Error> {
    match answer {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(first),
        answer => answer,
    }
}

impl Client {
    /// The tenant's present generation. Asking does not move this client into it.
    pub async fn generation(&self) -> Result<Generation, Error> {
        unless_unknown(self.get_own("/v1/generation").await, Generation::default())
    }

    /// All of them, the oldest first.
    pub async fn generations(&self) -> Result<Vec<Generation>, Error> {
        unless_unknown(self.get_own("/v1/generations").await, vec![Generation::default()])
    }

    /// A client whose calls name this generation. Any other names the one that it found at its first
    /// change, or has begun since. So it gets `forked` for the batches that another client withdraws.
    pub fn in_generation(&self, number: u64) -> Self {
        let known = Known::default();
        known.enter(number);
        Self { generation: known.into(), ..self.clone() }
    }

    /// Makes this the first batch of a tenant that has none. If it is the first already, nothing changes.
    pub async fn start(&self, batch: u64) -> Result<Generation, Error> {
        self.begin("/v1/start", batch).await
    }

    /// Withdraws every batch from this one on, proved or not, and every span that reaches it. The
    /// calls that this client and its clones begin afterwards are of the new generation.
    pub async fn rewind(&self, batch: u64) -> Result<Generation, Error> {
        self.begin("/v1/rewind", batch).await
    }

    /// The proof that this number had in that generation, even if it has been withdrawn.
    pub async fn proof_in(&self, generation: u64, batch: u64) -> Result<PublishedProof, Error> {
        self.read(&format!("/v1/batches/{batch}/proof?generation={generation}")).await
    }

    async fn begin(&self, path: &str, batch: u64) -> Result<Generation, Error> {
        let new = NewGeneration { batch, after: self.named().await? };
        let begun: Generation = self.transport.post(path, &new).await?;
        // A later rewind may have been answered first.
        if self.generation.cell().get() < Some(&begun.number) {
            self.generation.enter(begun.number);
        }
        Ok(begun)
    }

    /// What a call that begins now must name in all its tries. So this comes before anything slow.
    pub(crate) async fn named(&self) -> Result<u64, Error> {
        let ask = || async { self.generation().await.map(|it| it.number) };
        let cell = self.generation.cell().clone();
        cell.get_or_try_init(ask).await.copied()
    }

    /// Repeats a call that changes a batch of this generation.
    pub(crate) async fn change<T: DeserializeOwned>(
        &self,
        generation: u64,
        (method, path): (Method, &str),
        complete: impl Fn(reqwest::RequestBuilder) -> reqwest::RequestBuilder + Sync,
    ) -> Result<T, Error> {
        let name = |call: reqwest::RequestBuilder| complete(call.header(GENERATION, generation));
        parse(&self.transport.repeat(|| self.transport.once(method.clone(), path, name)).await?)
    }
}
