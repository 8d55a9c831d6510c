//! A tenant that sends generated batches through the public API, and trusts no proof it gets.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use shardproof_calculator::{Input, Interest};
use shardproof_client::{
    CircuitInfo, Client, ClientConfig, RegisterOptions, SubmitOptions, Submitted,
};
use shardproof_digest::Digest;
use shardproof_protocol::api::{JobState, JobStatus};
use shardproof_verifier::{Fr, Proof, VerifyingKey, verify};
use tempfile::{NamedTempFile, TempPath};

use crate::workload::Witnesses;

/// A tenant with one registered circuit.
pub struct Tenant {
    /// It has the tenant's token.
    pub client: Client,
    /// What the service made of the circuit.
    pub circuit: CircuitInfo,
    /// Makes its witnesses.
    pub batches: Batches,
    key: Arc<VerifyingKey>,
}

/// Makes one tenant's batches.
pub struct Batches {
    /// Each tenant has its own stretch of the statements, so that no two jobs share one and no
    /// cache can help.
    first_statement: u64,
    witnesses: Box<dyn Witnesses>,
    public_inputs: u32,
    next: AtomicU64,
}

/// A batch that is ready to be sent. Its witnesses are deleted with it.
pub struct Batch {
    /// Its place among the tenant's batches.
    pub number: u64,
    /// The witnesses' inputs, one after another.
    pub public: Vec<Fr>,
    /// The .wtns files, or the JSON inputs.
    pub witnesses: Vec<TempPath>,
}

/// A batch that the service has acknowledged.
pub struct Sent {
    number: u64,
    public: Vec<Fr>,
    due: Instant,
    witness_bytes: u64,
    acknowledged_after: Duration,
}

/// A proof that this side has verified against its own public inputs.
#[derive(Clone)]
pub struct Proved {
    /// Of its job, once that was published.
    pub status: JobStatus,
    /// Encoded.
    pub proof: Vec<u8>,
    /// What was sent for it.
    pub witness_bytes: u64,
    /// Since the batch was due to be sent.
    pub acknowledged_after: Duration,
    /// Likewise.
    pub fetched_after: Duration,
}

impl Batch {
    fn inputs(&self) -> Result<Vec<Input>> {
        Ok(Input::read(&self.witnesses)?.into_iter().map(|(_, input)| input).collect())
    }
}

impl Sent {
    /// A batch that was `due` then, and has just been acknowledged.
    pub(crate) fn new(batch: &Batch, submitted: &Submitted, due: Instant) -> Self {
        let (number, public, witness_bytes) =
            (batch.number, batch.public.clone(), submitted.witness_bytes);
        Self { number, public, due, witness_bytes, acknowledged_after: due.elapsed() }
    }
}

impl Batches {
    /// `next` is the number of the first batch to make.
    pub fn new(tenant: &str, witnesses: impl Witnesses, public_inputs: u32, next: u64) -> Self {
        let [a, b, c, ..] = Digest::of(tenant.as_bytes()).0;
        let first_statement = u64::from_le_bytes([0, 0, 0, a, b, c, 0, 0]);
        Self { first_statement, witnesses: Box::new(witnesses), public_inputs, next: next.into() }
    }

    /// Generates the next batch, with its witnesses in `dir`. It blocks.
    pub fn next(&self, witnesses: u16, dir: &Path) -> Result<Batch> {
        self.numbered(self.take_number(), witnesses, dir)
    }

    /// If there is one, the batches are its JSON inputs.
    pub fn calculator(&self) -> Option<&Path> {
        self.witnesses.calculator()
    }

    /// Has the calculator traced into the client's cache, as a tenant's earlier batches would have.
    async fn trace(&self, client: &Client, circuit: Digest) -> Result<()> {
        let Some(file) = self.calculator() else { return Ok(()) };
        let calculator = client.open_calculator(circuit, file).await?;
        let inputs = self.numbered(0, 1, &std::env::temp_dir())?.inputs()?;
        let trace = move || {
            calculator.calculate(&inputs, 1, &Interest::default().wanted(), || ())?;
            calculator.await_trace();
            Ok(())
        };
        tokio::task::spawn_blocking(trace).await?
    }

    /// The number of the next batch, for a caller who will generate it.
    pub fn take_number(&self) -> u64 {
        self.next.fetch_add(1, Ordering::Relaxed)
    }

    /// Generates any batch, perhaps again.
    pub fn numbered(&self, number: u64, witnesses: u16, dir: &Path) -> Result<Batch> {
        let mut batch = Batch { number, public: Vec::new(), witnesses: Vec::new() };
        let first = self.first_statement + number * u64::from(witnesses);
        for statement in (first..).take(witnesses.into()) {
            let file = NamedTempFile::with_suffix_in(".wtns", dir)?.into_temp_path();
            let values = self.witnesses.write(statement, &file)?;
            batch.public.extend(values.public(self.public_inputs)?);
            batch.witnesses.push(file);
        }
        Ok(batch)
    }
}

impl Tenant {
    /// Registers the witnesses' circuit, which is in `file`, and carries on after the last batch
    /// that the service knows.
    pub async fn register(
        name: &str,
        config: ClientConfig,
        witnesses: impl Witnesses,
        file: &Path,
        chunk_size: Option<u64>,
    ) -> Result<Self> {
        let options = RegisterOptions { chunk_size, ..RegisterOptions::default() };
        Self::register_with(name, config, witnesses, file, options).await
    }

    /// The same with every option.
    pub async fn register_with(
        name: &str,
        config: ClientConfig,
        witnesses: impl Witnesses,
        file: &Path,
        options: RegisterOptions,
    ) -> Result<Self> {
        let tenant = Self::without_shards(name, config, witnesses, file, options).await?;
        let (client, id) = (&tenant.client, tenant.circuit.id);
        client.prepare(id).await?;
        if let Some(file) = tenant.batches.calculator() {
            client.set_calculator(id, file).await?;
            tenant.batches.trace(client, id).await?;
            client.prepare_calculator(id).await?;
        }
        Ok(tenant)
    }

    /// The same, and it fetches the shards only if it comes to slice.
    pub(crate) async fn without_shards(
        name: &str,
        config: ClientConfig,
        witnesses: impl Witnesses,
        file: &Path,
        options: RegisterOptions,
    ) -> Result<Self> {
        let client = Client::new(config)?;
        let circuit = client.register_with(file, options, |_| {}).await?;
        let key = Arc::new(client.verifying_key(circuit.id).await?);
        let known = client.jobs(None, 1).await?.next_batch;
        let unfinished = client.jobs(Some(known), 1).await?.jobs;
        ensure!(unfinished.is_empty(), "batch {known} of {name} is unfinished; wait, or skip it");
        let batches = Batches::new(name, witnesses, circuit.public_inputs, known);
        Ok(Self { client, circuit, batches, key })
    }

    /// Sends a batch that was `due` then, waits for its proof, and verifies that.
    pub async fn prove(
        &self,
        batch: &Batch,
        options: SubmitOptions,
        due: Instant,
    ) -> Result<Proved> {
        self.await_proof(self.send(batch, options, due).await?).await
    }

    /// Its first half, after which the batch's witnesses are not needed.
    pub async fn send(&self, batch: &Batch, options: SubmitOptions, due: Instant) -> Result<Sent> {
        let (client, id, number) = (&self.client, self.circuit.id, batch.number);
        let submitted = match self.batches.calculator() {
            Some(_) => client.submit_inputs(id, number, batch.inputs()?, options, || ()).await,
            None => client.submit_all(id, number, &batch.witnesses, options).await,
        };
        Ok(Sent::new(batch, &submitted?, due))
    }

    /// Its second half.
    pub async fn await_proof(&self, sent: Sent) -> Result<Proved> {
        let Sent { number, public, due, witness_bytes, acknowledged_after } = sent;
        let proof = self.client.await_proof(number).await;
        let fetched_after = due.elapsed();
        let status = self.client.wait(number).await?;
        if status.state != JobState::Published {
            bail!(
                "it failed: {}",
                status.failure.map_or("skipped".into(), |failure| failure.reason)
            );
        }
        let proof = proof?.proof;
        let (key, decoded) = (self.key.clone(), Proof::from_bytes(&self.key, &proof)?);
        tokio::task::spawn_blocking(move || verify(&key, &public, &decoded)).await??;
        Ok(Proved { status, proof, witness_bytes, acknowledged_after, fetched_after })
    }
}
