//! What runs on the proving threads. A task carries its decoded inputs out of the core's cache,
//! and its result carries them back, so nothing is shared or locked.

use std::sync::Arc;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_kernels::unless_stopped;
use shardproof_protocol::{Accepted, Id, Identity, Reply, Request, Workbench, WrongInput};
use shardproof_prover::Answer;

use crate::{Answered, Item};

/// One request to answer.
pub struct Task {
    identity: Identity,
    request: Arc<Request>,
    bench: Box<Workbench>,
    encode: Encode,
    /// Whether the MSM that is running should wait for this field work, and not share the cores with it.
    pub holds_msm: bool,
}

type Encode = Box<dyn FnOnce(&mut Work) -> Result<Bytes, WrongInput> + Send>;

/// A request on the proving threads.
pub struct Work<'a> {
    /// What is asked.
    pub request: &'a Request,
    /// The chunk's state, which the answer moves on.
    pub bench: &'a mut Workbench,
    /// The bytes of the request's inputs, unchecked.
    pub read: &'a dyn Fn(Digest) -> Option<Bytes>,
}

impl Work<'_> {
    /// The honest answer, unless an input is not what the request names.
    pub fn truth(&mut self) -> Result<Answer, WrongInput> {
        // Keys that an earlier job has left decoded are likely to serve later ones too.
        if let Workbench { shard: Some(shard), basis: Some(basis), chunk: None } = &*self.bench
            && self.request.query.has_msm()
        {
            basis.keep_sums(shard);
        }
        self.bench.answer(self.request, self.read)
    }
}

/// The result of a [`Task`], for the core that made it.
pub struct Computed(pub(crate) Box<Outcome>);

impl Computed {
    /// The digest of its request.
    pub fn request(&self) -> Digest {
        self.0.request
    }

    /// The run and the work, unless the task was stopped or its inputs were refused.
    pub(crate) fn answered(&self) -> Option<(Id, Answered)> {
        self.0.answered
    }
}

pub(crate) struct Outcome {
    pub request: Digest,
    pub bench: Workbench,
    /// `None` if it was stopped.
    pub reply: Option<Result<Reply, WrongInput>>,
    pub answered: Option<(Id, Answered)>,
}

impl Task {
    pub(crate) fn new(identity: Identity, request: Arc<Request>, bench: Workbench) -> Self {
        let encode: Encode = Box::new(|work| Ok(work.truth()?.to_bytes().into()));
        Self { identity, request, bench: Box::new(bench), encode, holds_msm: false }
    }

    /// What it will answer.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// Lets a wrapper choose the bytes that are signed.
    pub fn sign_instead(
        &mut self,
        choose: impl FnOnce(&mut Work) -> Result<Bytes, WrongInput> + Send + 'static,
    ) {
        self.encode = Box::new(choose);
    }

    /// Runs on the current rayon pool. What `disk` returns is checked against its digest.
    pub fn run(self, disk: &dyn Fn(Item) -> Option<Bytes>) -> Computed {
        let Self { identity, request, mut bench, encode, .. } = self;
        let read = &|digest| {
            let input = request.reads().filter(|input| input.digest == digest).last()?;
            disk(Item::of(request.job.run, input))
        };
        let answer =
            unless_stopped(|| encode(&mut Work { request: &request, bench: &mut bench, read }));
        let bench = if answer.is_some() { *bench } else { Workbench::default() };
        let digest = request.digest();
        let sign = |bytes| Reply::sign(&identity, digest, bytes);
        let reply = answer.map(|answer| answer.map(sign));
        let chunk = bench.chunk.as_ref().filter(|_| matches!(reply, Some(Ok(_))));
        let cost = chunk.and_then(|chunk| chunk.usual_cost(request.scheme, &request.query));
        let answered = cost.map(|cost| Answered(request.place.chunk, Accepted::name(digest), cost));
        let answered = answered.map(|it| (request.job.run, it));
        Computed(Box::new(Outcome { request: digest, bench, reply, answered }))
    }
}
