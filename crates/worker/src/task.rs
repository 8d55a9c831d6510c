//! What runs on the proving threads. A task carries its decoded inputs out of the core's cache,
//! and its result carries them back, so nothing is shared or locked.

use std::sync::Arc;

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::{Identity, Reply, Request, Workbench, WrongInput};
use shardproof_prover::{Answer, Basis, Shard};

use crate::Item;

/// One request to answer, or one key to decode ahead of need.
pub struct Task(Kind);

enum Kind {
    Answer { identity: Identity, request: Arc<Request>, bench: Box<Workbench>, encode: Encode },
    Decode(Digest),
}

type Encode = Box<dyn FnOnce(&mut Work) -> Result<Bytes, WrongInput> + Send>;

/// A request on the proving threads.
pub struct Work<'a> {
    pub request: &'a Request,
    pub bench: &'a mut Workbench,
    /// The bytes of the request's inputs, unchecked.
    pub read: &'a dyn Fn(Digest) -> Option<Bytes>,
}

impl Work<'_> {
    pub fn truth(&mut self) -> Result<Answer, WrongInput> {
        self.bench.answer(self.request, self.read)
    }
}

/// The result of a [`Task`], for the core that made it.
pub struct Computed(pub(crate) Box<Outcome>);

pub(crate) struct Outcome {
    pub bench: Workbench,
    /// `None` for a key that was only decoded.
    pub reply: Result<Option<Reply>, WrongInput>,
}

impl Task {
    pub(crate) fn answer(identity: Identity, request: Arc<Request>, bench: Workbench) -> Self {
        let encode: Encode = Box::new(|work| Ok(work.truth()?.to_bytes().into()));
        Self(Kind::Answer { identity, request, bench: Box::new(bench), encode })
    }

    pub(crate) fn decode(key: Digest) -> Self {
        Self(Kind::Decode(key))
    }

    /// `None` if the task only decodes a key.
    pub fn request(&self) -> Option<&Arc<Request>> {
        match &self.0 {
            Kind::Answer { request, .. } => Some(request),
            Kind::Decode(_) => None,
        }
    }

    /// Lets a wrapper choose the bytes that are signed.
    pub fn sign_instead(
        &mut self,
        choose: impl FnOnce(&mut Work) -> Result<Bytes, WrongInput> + Send + 'static,
    ) {
        if let Kind::Answer { encode, .. } = &mut self.0 {
            *encode = Box::new(choose);
        }
    }

    /// Runs on the current rayon pool. What `disk` returns is checked against its digest.
    pub fn run(self, disk: &dyn Fn(Item) -> Option<Bytes>) -> Computed {
        let outcome = match self.0 {
            Kind::Answer { identity, request, mut bench, encode } => {
                let read = &|digest| {
                    let is_slice = digest == request.inputs.slice;
                    disk(if is_slice {
                        Item::Slice(request.job.run, digest)
                    } else {
                        Item::Key(digest)
                    })
                };
                let answer = encode(&mut Work { request: &request, bench: &mut bench, read });
                let reply =
                    answer.map(|bytes| Some(Reply::sign(&identity, request.digest(), bytes)));
                Outcome { bench: *bench, reply }
            }
            Kind::Decode(key) => {
                match disk(Item::Key(key)).filter(|bytes| Digest::of(bytes) == key) {
                    Some(bytes) => Outcome { bench: decode(&bytes), reply: Ok(None) },
                    None => Outcome { bench: Workbench::default(), reply: Err(WrongInput(key)) },
                }
            }
        };
        Computed(Box::new(outcome))
    }
}

fn decode(key: &[u8]) -> Workbench {
    let shard = Shard::from_bytes(key).ok().map(Arc::new);
    let basis = shard.is_none().then(|| Basis::from_bytes(key).ok()).flatten().map(Arc::new);
    Workbench { shard, basis, chunk: None }
}
