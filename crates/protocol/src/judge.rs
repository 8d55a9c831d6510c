//! The judge replays a request and compares. It trusts nobody: the request names its inputs by
//! digest, the reply names the request, and only the worker can have signed the reply.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_prover::{Answer, Place, Step};

use crate::{Address, Evidence, Inputs, JobName, Reply, Request, Workbench, WrongInput};

/// Replays requests for one chunk.
pub struct Judge {
    place: Place,
    inputs: Inputs,
    shard: Bytes,
    slice: Bytes,
    basis: Option<Bytes>,
    bench: Workbench,
    truths: BTreeMap<Digest, Answer>,
}

/// Why nothing can be said about a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mistrial {
    #[error(transparent)]
    WrongInput(#[from] WrongInput),
    #[error("the request is for another chunk or other inputs")]
    OtherChunk,
    #[error("the reply is to another request")]
    OtherRequest,
    #[error("the worker did not sign this answer to this request")]
    Unsigned,
}

/// That a worker signed something other than the true answer. Only the judge can make one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    worker: Address,
    job: JobName,
    chunk: u32,
    step: Step,
    request: Digest,
}

impl Judge {
    /// Without the basis, only steps that are field work can be judged.
    pub fn new(
        place: Place,
        inputs: Inputs,
        shard: Bytes,
        slice: Bytes,
        basis: Option<Bytes>,
    ) -> Result<Self, WrongInput> {
        let named = [inputs.shard, inputs.slice, inputs.basis];
        for (digest, bytes) in named.into_iter().zip([&shard, &slice].into_iter().chain(&basis)) {
            if Digest::of(bytes) != digest {
                return Err(WrongInput(digest));
            }
        }
        let (bench, truths) = Default::default();
        Ok(Self { place, inputs, shard, slice, basis, bench, truths })
    }

    /// What an honest worker answers. Each request is computed once.
    pub fn truth(&mut self, request: &Request) -> Result<Answer, Mistrial> {
        if (request.place, request.inputs) != (self.place, self.inputs) {
            return Err(Mistrial::OtherChunk);
        }
        if request.query.needs_basis() && self.basis.is_none() {
            return Err(WrongInput(self.inputs.basis).into());
        }
        let digest = request.digest();
        if let Some(truth) = self.truths.get(&digest) {
            return Ok(truth.clone());
        }
        let truth = self.bench.answer(request, |input| match input {
            _ if input == self.inputs.shard => Some(self.shard.clone()),
            _ if input == self.inputs.slice => Some(self.slice.clone()),
            _ => self.basis.clone(),
        })?;
        self.truths.insert(digest, truth.clone());
        Ok(truth)
    }

    /// `None` if the reply is the true answer, byte for byte.
    pub fn convict(
        &mut self,
        request: &Request,
        reply: &Reply,
    ) -> Result<Option<(Verdict, Evidence)>, Mistrial> {
        if reply.request() != request.digest() {
            return Err(Mistrial::OtherRequest);
        }
        if !reply.is_signed() {
            return Err(Mistrial::Unsigned);
        }
        if self.truth(request)?.to_bytes() == *reply.answer() {
            return Ok(None);
        }
        let verdict = Verdict {
            worker: reply.worker(),
            job: request.job.clone(),
            chunk: request.place.chunk,
            step: request.query.step(),
            request: reply.request(),
        };
        let evidence = Evidence {
            request: request.clone(),
            worker: reply.worker(),
            answer: reply.answer().clone(),
            signature: reply.signature(),
            shard: self.shard.clone(),
            slice: self.slice.clone(),
            basis: self.basis.clone().filter(|_| request.query.needs_basis()),
        };
        Ok(Some((verdict, evidence)))
    }
}

impl Verdict {
    pub fn worker(&self) -> Address {
        self.worker
    }

    pub fn job(&self) -> &JobName {
        &self.job
    }

    pub fn request(&self) -> Digest {
        self.request
    }

    pub fn chunk(&self) -> u32 {
        self.chunk
    }

    pub fn step(&self) -> Step {
        self.step
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { worker, job: JobName { tenant, batch, .. }, chunk, step, .. } = self;
        write!(
            f,
            "worker {worker} lied: tenant {tenant:?}, batch {batch}, chunk {chunk}, step {step}"
        )
    }
}
