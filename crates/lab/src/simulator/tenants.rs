//! Tenants. Each batch has a client of its own, which calls any coordinator that thinks it leads,
//! repeats itself when it hears nothing, and mends what fails.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use rand::{Rng, RngExt};
use shardproof_circuit::Digest;
use shardproof_coordinator::core::{Core, Lookup, MILLISECOND, Prior, Submission, status_of};
use shardproof_coordinator::records::{
    JobRecord, Manifest, ProofRecord, Statement, Stored, decode, key,
};
use shardproof_coordinator::{Opened, SliceRef, keys};
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, FailureCode, JobState, JobStatus};
use shardproof_verifier::format_public;

use super::checker::Known;
use super::leaders::{Epoch, Pending};
use super::{Event, Stage, World};

pub const CIRCUIT: Digest = Digest([1; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    Good,
    /// One slice is cut short.
    Malformed,
    /// The slices are those of another statement.
    Foreign,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    Register,
    Open,
    Store(Id, u32),
    Submit(Id),
    Poll,
    Cancel,
    Retry,
    Skip,
    Done,
}

#[derive(Debug)]
pub struct Client {
    pub tenant: &'static str,
    pub batch: u64,
    pub statement: usize,
    pub witness: Witness,
    /// Whether it ever sends a bad witness, or ever cancels.
    pub careless: bool,
    pub fickle: bool,
    next: Next,
    /// Answers to calls made before the last change of `next` do not steer it.
    turn: u32,
}

pub struct Tenants(pub Vec<Client>);

pub enum Heard {
    Registered,
    Upload(Id),
    Status(Box<JobStatus>, Option<ProofRecord>),
}

pub struct Response {
    pub client: usize,
    pub call: Next,
    /// What had been heard before the call was made.
    pub known: Known,
    pub heard: Result<Heard, ApiError>,
    turn: u32,
}

impl Tenants {
    pub fn draw(rng: &mut impl Rng, stage: &Stage) -> Self {
        let mut clients = Vec::new();
        for tenant in ["north", "south"].into_iter().take(rng.random_range(1..=2)) {
            for batch in 0..rng.random_range(1..5) {
                let bad = [Witness::Malformed, Witness::Foreign].get(rng.random_range(0..12));
                clients.push(Client {
                    tenant,
                    batch,
                    statement: rng.random_range(0..stage.0.len()),
                    witness: bad.copied().unwrap_or(Witness::Good),
                    careless: bad.is_some(),
                    fickle: rng.random_bool(0.1),
                    next: if rng.random_bool(0.05) { Next::Skip } else { Next::Register },
                    turn: 0,
                });
            }
        }
        Self(clients)
    }

    pub fn are_done(&self) -> bool {
        self.0.iter().all(|client| client.next == Next::Done)
    }
}

fn status(status: JobStatus) -> Heard {
    Heard::Status(Box::new(status), None)
}

impl World<'_> {
    pub(super) fn start_tenants(&mut self) -> Result<()> {
        let fixture = &self.stage.0[0];
        for bytes in fixture.shards.iter().chain(&fixture.bases).chain([&fixture.key.to_bytes()]) {
            self.runtime.block_on(
                self.shop.blobs.put(&keys::key(Digest::of(bytes)), bytes.clone().into()),
            )?;
        }
        for client in 0..self.tenants.0.len() {
            let start = self.rng.random_range(0..self.weather.until / 2);
            self.after(start, Event::Tenant(client));
        }
        Ok(())
    }

    pub(super) fn unfinished(&self) -> String {
        let clients: Vec<_> =
            self.tenants.0.iter().filter(|client| client.next != Next::Done).collect();
        format!("{clients:?}, with the records {:?}", self.leaders.store.keys())
    }

    fn slices(&self, client: &Client) -> Vec<(SliceRef, Bytes)> {
        let statement = client.statement + usize::from(client.witness == Witness::Foreign);
        let mut slices = self.stage.0[statement % self.stage.0.len()].slices.clone();
        if client.witness == Witness::Malformed {
            slices[1].pop();
        }
        let name = |bytes: &[u8]| SliceRef {
            digest: Digest::of(bytes),
            bytes: bytes.len() as u64,
            home: Default::default(),
        };
        slices.into_iter().map(|bytes| (name(&bytes), bytes.into())).collect()
    }

    pub(super) fn archived<T: serde::de::DeserializeOwned>(&self, record: &str) -> Option<T> {
        decode(
            &self
                .runtime
                .block_on(self.shop.blobs.get_if(&keys::archived(record), |_| true))
                .ok()?,
        )
        .ok()
    }

    pub(super) fn tenant_acts(&mut self, number: usize) -> Result<()> {
        let done = self.tenants.0[number].next == Next::Done;
        let pause = self.rng.random_range(5..if done { 3000 } else { 250 }) * MILLISECOND;
        self.after(pause, Event::Tenant(number));
        let Some(epoch) = self.any_term().filter(|&epoch| self.core(epoch).is_some()) else {
            return Ok(());
        };
        let Client { next, turn, fickle, .. } = self.tenants.0[number];
        let call = match next {
            Next::Poll if fickle && !self.is_calm() && self.rng.random_bool(0.2) => Next::Cancel,
            // A client that has its proof still asks again now and then.
            Next::Done => Next::Poll,
            next => next,
        };
        let known = self.checker.known(&self.tenants.0[number]);
        let response = self.call(epoch, number, call)?.map(|heard| Response {
            client: number,
            call,
            known,
            heard,
            turn,
        });
        self.flush(epoch, response.map(|response| Pending::Tenant(Box::new(response))))
    }

    fn call(
        &mut self,
        epoch: Epoch,
        number: usize,
        call: Next,
    ) -> Result<Option<Result<Heard, ApiError>>> {
        let client = &self.tenants.0[number];
        let (tenant, batch, slices) = (client.tenant, client.batch, self.slices(client));
        let fixture = &self.stage.0[client.statement];
        let statement = Statement::new(CIRCUIT, &fixture.public).digest;
        let prior = Prior {
            floor: self.leaders.terms[&epoch].core.floor(tenant),
            job: self.archived(&key::job(tenant, batch)),
            proof: self.archived(&key::statement(tenant, statement)),
        };
        let (blobs, runtime) = (&self.shop.blobs, &self.runtime);
        let core: &mut Core = &mut self.leaders.terms.get_mut(&epoch).expect("it is running").core;
        Ok(Some(match call {
            Next::Register => {
                let stored = Digest::of(&fixture.key.to_bytes());
                core.add_circuit(tenant, CIRCUIT, stored, fixture.key.clone())
                    .map(|()| Heard::Registered)
            }
            Next::Open => core
                .open(tenant, batch, CIRCUIT, fixture.public.clone(), None, &prior)
                .map(|opened| match opened {
                    Opened::Job(job) => status(*job),
                    Opened::Upload(id) => Heard::Upload(id),
                }),
            Next::Store(id, chunk) => {
                let (slice, bytes) = slices[chunk as usize].clone();
                runtime.block_on(blobs.put(&keys::slice(id, chunk, &slice), bytes))?;
                core.slice_stored(id, chunk, slice);
                let last = chunk as usize + 1 == slices.len();
                self.tenants.0[number].next =
                    if last { Next::Submit(id) } else { Next::Store(id, chunk + 1) };
                return Ok(None);
            }
            Next::Submit(id) => {
                let slices: Vec<_> = slices.into_iter().map(|(slice, _)| slice).collect();
                let digest =
                    Digest::of(&slices.iter().flat_map(|slice| slice.digest.0).collect::<Vec<_>>());
                let manifest = Manifest { public: format_public(&fixture.public), slices };
                let stored = runtime.block_on(Stored::save(blobs, &keys::upload(id), &manifest))?;
                let (public, witness) = (fixture.public.clone(), Ok((manifest.slices, stored)));
                core.submit(tenant, id, Submission { public, digest, witness }, &prior).map(status)
            }
            Next::Cancel => core.cancel(tenant, batch).map(status),
            Next::Retry => core.retry(tenant, batch, &prior).map(status),
            Next::Skip => core.skip(tenant, batch).map(status),
            Next::Poll | Next::Done => {
                let shelved = |job: JobRecord| {
                    (status_of(tenant, batch, &job, u64::MAX), job.proof().cloned())
                };
                let (status, proof) = match (core.job(tenant, batch), prior.job) {
                    (Err(error), _) => return Ok(Some(Err(error))),
                    (Ok(Lookup::Here(found)), _) => found,
                    (Ok(Lookup::Archived(_)), Some(job)) => shelved(job),
                    (Ok(Lookup::Archived(_)), None) => bail!("batch {batch} is not in the archive"),
                };
                let proof = proof.map(|proof| runtime.block_on(proof.load(blobs))).transpose()?;
                Ok(Heard::Status(Box::new(status), proof))
            }
        }))
    }

    pub(super) fn tenant_hears(&mut self, response: Response) -> Result<()> {
        self.check_response(&response)?;
        let (client, gives_up) = (&mut self.tenants.0[response.client], self.rng.random_bool(0.2));
        if response.turn != client.turn || client.next == Next::Done {
            return Ok(());
        }
        let next = match (response.heard, response.call) {
            (Err(error), _) if error.code.is_transient() => return Ok(()),
            (Err(error), Next::Submit(_)) if error.code == ErrorCode::NotFound => Next::Open,
            (Err(error), call) => {
                ensure!(error.code == ErrorCode::Conflict, "{call:?} was refused: {error}");
                Next::Poll
            }
            (Ok(Heard::Registered), _) => Next::Open,
            (Ok(Heard::Upload(id)), _) => Next::Store(id, 0),
            (Ok(Heard::Status(_, Some(_))), _) => Next::Done,
            (Ok(Heard::Status(job, None)), _) => match job.failure.map(|failure| failure.code) {
                None if job.state == JobState::Skipped => Next::Done,
                None => Next::Poll,
                Some(_) if gives_up => Next::Skip,
                Some(FailureCode::Cancelled | FailureCode::TooManyAttempts) => Next::Retry,
                Some(_) => {
                    client.witness = Witness::Good;
                    Next::Open
                }
            },
        };
        client.turn += u32::from(next != client.next);
        client.next = next;
        Ok(())
    }
}
