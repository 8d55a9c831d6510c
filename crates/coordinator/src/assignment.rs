//! What one try sets out to prove, and the requests that follow from it.

use std::sync::Arc;

use shardproof_circuit::Digest;
use shardproof_protocol::{Id, Inputs, JobName, Request, Source};
use shardproof_prover::{Combiner, CutKey, Query, Schedule};
use shardproof_verifier::Fr;

use crate::{keys, records::SliceRef};

#[derive(Clone)]
pub struct Assignment {
    pub job: JobName,
    pub circuit: Digest,
    pub key: Arc<CutKey>,
    pub public: Vec<Fr>,
    pub schedule: Schedule,
    pub upload: Id,
    /// One for each chunk. Some are absent only while the upload is still running.
    pub slices: Vec<Option<SliceRef>>,
}

/// Where a chunk's inputs are.
#[derive(Clone)]
pub struct Sources {
    pub shard: Source,
    pub basis: Source,
    pub slice: Source,
}

impl Assignment {
    pub fn chunks(&self) -> u32 {
        self.key.chunks.len() as u32
    }

    pub fn rows(&self) -> u64 {
        u64::from(self.chunks()) << self.key.log_chunk
    }

    pub fn combiner(&self) -> Arc<Combiner> {
        Arc::new(Combiner::new(self.key.clone(), self.public.clone(), self.schedule.clone()))
    }

    pub fn has_slice(&self, chunk: u32) -> bool {
        self.slices[chunk as usize].is_some()
    }

    fn slice(&self, chunk: u32) -> SliceRef {
        self.slices[chunk as usize].expect("a chunk is asked only once its slice is stored")
    }

    pub fn inputs(&self, chunk: u32) -> Inputs {
        let key = &self.key.chunks[chunk as usize];
        Inputs { shard: key.shard, basis: key.basis, slice: self.slice(chunk).digest }
    }

    pub fn request(&self, chunk: u32, query: Query) -> Request {
        let (job, place) = (self.job.clone(), self.key.place(chunk));
        Request { job, place, inputs: self.inputs(chunk), query }
    }

    pub fn sources(&self, chunk: u32) -> Sources {
        let [shard, basis] = key_sources(&self.key, chunk);
        let stored @ SliceRef { digest, bytes, .. } = self.slice(chunk);
        let slice = Source { digest, key: keys::slice(self.upload, chunk, &stored), bytes };
        Sources { shard, basis, slice }
    }
}

/// A chunk's shard and basis.
pub fn key_sources(key: &CutKey, chunk: u32) -> [Source; 2] {
    let chunk = &key.chunks[chunk as usize];
    [(chunk.shard, chunk.shard_bytes), (chunk.basis, chunk.basis_bytes)]
        .map(|(digest, bytes)| Source { digest, key: keys::key(digest), bytes })
}
