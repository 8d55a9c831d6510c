//! The judge replays a request and compares. It trusts nobody: the request names its inputs by
//! digest, the reply names the request, and only the worker can have signed the reply.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::fmt;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_prover::{Answer, Input, Inputs, Place, Scheme};

use crate::{
    Address, Evidence, JobName, Lot, Request, Signature, Testimony, Workbench, WrongInput,
};

/// Replays requests for one chunk.
pub struct Judge {
    scheme: Scheme,
    place: Place,
    inputs: Inputs,
    held: BTreeMap<Digest, Bytes>,
    bench: Workbench,
    truths: BTreeMap<Digest, Answer>,
}

/// Why nothing can be said about a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// The judge lacks an input.
    #[error(transparent)]
    WrongInput(#[from] WrongInput),
    /// The judge was made for another chunk.
    #[error("the request is for another chunk or other inputs")]
    OtherChunk,
    /// The reply names another request.
    #[error("the reply is to another request")]
    OtherRequest,
    /// The signature is not valid.
    #[error("the worker did not sign this answer to this request")]
    Unsigned,
    /// No honest leader makes a lot of them.
    #[error("the lot's shards are malformed, or have lookups")]
    NoCircuit,
}

/// That a worker signed something other than the true answer. Only the judge can make one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    worker: Address,
    job: JobName,
    chunk: u32,
    step: &'static str,
    request: Digest,
    lie: Digest,
    signature: Signature,
    truth: Digest,
}

impl Judge {
    /// A judge for the chunk that `request` is about, of any step whose inputs are all `held`.
    pub fn new(
        request: &Request,
        held: impl IntoIterator<Item = (Digest, Bytes)>,
    ) -> Result<Self, WrongInput> {
        let checked = |(digest, bytes): (Digest, Bytes)| match Digest::of(&bytes) == digest {
            true => Ok((digest, bytes)),
            false => Err(WrongInput(digest)),
        };
        Ok(Self {
            scheme: request.scheme,
            place: request.place,
            inputs: request.inputs.clone(),
            held: held.into_iter().map(checked).collect::<Result<_, _>>()?,
            bench: Workbench::default(),
            truths: BTreeMap::new(),
        })
    }

    fn read_by(&self, request: &Request) -> Result<Vec<Bytes>, WrongInput> {
        let bytes =
            |Input { digest, .. }| self.held.get(&digest).cloned().ok_or(WrongInput(digest));
        request.reads().map(bytes).collect()
    }

    /// What an honest worker answers. Each request is computed once.
    pub fn truth(&mut self, request: &Request) -> Result<Answer, ReplayError> {
        if (request.scheme, request.place, &request.inputs)
            != (self.scheme, self.place, &self.inputs)
        {
            return Err(ReplayError::OtherChunk);
        }
        self.read_by(request)?;
        let digest = request.digest();
        if let Some(truth) = self.truths.get(&digest) {
            return Ok(truth.clone());
        }
        let truth = self.bench.answer(request, |input| self.held.get(&input).cloned())?;
        self.truths.insert(digest, truth.clone());
        Ok(truth)
    }

    /// `None` if the reply is the true answer, byte for byte.
    pub fn convict(
        &mut self,
        request: &Request,
        reply: impl Into<Testimony>,
    ) -> Result<Option<(Verdict, Evidence)>, ReplayError> {
        let reply = reply.into();
        if reply.request != request.digest() {
            return Err(ReplayError::OtherRequest);
        }
        if !reply.is_signed() {
            return Err(ReplayError::Unsigned);
        }
        let (lie, truth) = (reply.answer.digest(), Digest::of(&self.truth(request)?.to_bytes()));
        if lie == truth {
            return Ok(None);
        }
        let verdict = Verdict {
            worker: reply.worker,
            job: request.job.clone(),
            chunk: request.place.chunk,
            step: request.query.name(),
            request: reply.request,
            lie,
            signature: reply.signature,
            truth,
        };
        let evidence = Evidence {
            request: request.clone(),
            worker: reply.worker,
            answer: reply.answer,
            signature: reply.signature,
            inputs: self.read_by(request)?,
        };
        Ok(Some((verdict, evidence)))
    }
}

impl Verdict {
    pub(super) fn of_lot(lot: &Lot, reply: Testimony, truth: Digest) -> Self {
        let Testimony { worker, request, answer, signature } = reply;
        let (job, chunk, lie) = (lot.job.clone(), lot.first.into(), answer.digest());
        Self { worker, job, chunk, step: Lot::STEP, request, lie, signature, truth }
    }

    /// The liar.
    pub fn worker(&self) -> Address {
        self.worker
    }

    /// The run in which it lied.
    pub fn job(&self) -> &JobName {
        &self.job
    }

    /// The digest of the request that it answered falsely.
    pub fn request(&self) -> Digest {
        self.request
    }

    /// The digest of its answer.
    pub fn lie(&self) -> Digest {
        self.lie
    }

    /// The liar's, over the request and that answer.
    pub fn signature(&self) -> Signature {
        self.signature
    }

    /// The digest of the true answer. It is zero for a lot's false claim, which has none.
    pub fn truth(&self) -> Digest {
        self.truth
    }

    /// The chunk of that request, or the first witness of a lot.
    pub fn chunk(&self) -> u32 {
        self.chunk
    }

    /// The name of its step.
    pub fn step(&self) -> &'static str {
        self.step
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { worker, job: JobName { tenant, batch, .. }, chunk, step, .. } = self;
        let part = if *step == Lot::STEP { "the lot from input" } else { "chunk" };
        write!(
            f,
            "worker {worker} lied: tenant {tenant:?}, batch {batch}, {part} {chunk}, step {step}"
        )
    }
}
