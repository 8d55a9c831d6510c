//! What one try sets out to prove, and the requests that follow from it.

use std::sync::Arc;

use shardproof_circuit::Digest;
use shardproof_protocol::{Id, JobName, Request, Source};
use shardproof_prover::{Combiner, CutKey, Input, InputKind, Plan, Query};
use shardproof_verifier::Fr;

use crate::{keys, records::SliceRef};

#[derive(Clone)]
pub struct Assignment {
    pub job: JobName,
    pub circuit: Digest,
    pub key: Arc<CutKey>,
    pub public: Vec<Fr>,
    pub plan: Plan,
    pub upload: Id,
    /// One for each chunk. Some are absent only while the upload is still running.
    pub slices: Vec<Option<SliceRef>>,
}

impl Assignment {
    pub fn chunks(&self) -> u32 {
        self.key.chunks.len() as u32
    }

    pub fn rows(&self) -> u64 {
        u64::from(self.chunks()) << self.key.log_chunk
    }

    pub fn combiner(&self) -> Arc<Combiner> {
        Arc::new(Combiner::new(self.key.clone(), self.public.clone(), &self.plan))
    }

    pub fn has_slice(&self, chunk: u32) -> bool {
        self.slices[chunk as usize].is_some()
    }

    fn slice(&self, chunk: u32) -> SliceRef {
        self.slices[chunk as usize].expect("a chunk is asked only once its slice is stored")
    }

    pub fn request(&self, chunk: u32, query: Query) -> Request {
        let (job, scheme, place) = (self.job.clone(), self.key.scheme(), self.key.place(chunk));
        let inputs = self.key.inputs(chunk, self.slice(chunk).digest);
        Request { job, scheme, place, inputs, query }
    }

    /// Where a chunk's inputs of these kinds are, in order.
    pub fn sources(&self, chunk: u32, kinds: &[InputKind]) -> Vec<(InputKind, Source)> {
        let stored @ SliceRef { digest, bytes, .. } = self.slice(chunk);
        let slice = Source { digest, key: keys::slice(self.upload, chunk, &stored), bytes };
        let keys = self.key.chunks[chunk as usize].keys().map(|key| (key.0.kind, key_source(key)));
        keys.chain([(InputKind::Slice, slice)]).filter(|(kind, _)| kinds.contains(kind)).collect()
    }
}

pub fn key_source((Input { digest, .. }, bytes): (Input, u64)) -> Source {
    Source { digest, key: keys::key(digest), bytes }
}
