//! What one run sets out to prove, and the requests that follow from it.

use std::{ops::Deref, sync::Arc};

use shardproof_circuit::Digest;
use shardproof_protocol::{Request, Source};
use shardproof_prover::{BarrierPlan, Combiner, CutKey, Footprint, InputKind, Plan, Query};
use shardproof_verifier::Fr;

use crate::{
    keys::{self, SliceRef, key_source},
    spec::RunSpec,
    time::Time,
    work::{BarrierCost, ChunkKeys, ChunkRequest, Read, Workload},
};

#[derive(Clone)]
pub struct Assignment {
    pub spec: RunSpec,
    pub public: Vec<Fr>,
    pub plan: Plan,
    /// By [`keys::slice_number`]. Some are absent only while the upload is still running.
    pub slices: Vec<Option<SliceRef>>,
}

impl Deref for Assignment {
    type Target = RunSpec;

    fn deref(&self) -> &RunSpec {
        &self.spec
    }
}

pub fn chunk_keys(cut: Digest, key: &CutKey) -> ChunkKeys {
    let chunks = key.chunks.iter().map(|chunk| chunk.keys().map(key_source).collect());
    ChunkKeys { cut, chunks: chunks.collect() }
}

impl Assignment {
    pub fn chunks(&self) -> u32 {
        self.key.chunks.len() as u32
    }

    pub fn workload(&self) -> Workload {
        let cost = |&BarrierPlan { name, cost, has_msm, .. }| BarrierCost {
            name,
            estimate: cost.as_micros() as Time,
            heavy: has_msm,
        };
        Workload {
            job: self.job.clone(),
            keys: chunk_keys(self.cut, &self.key),
            chunk_rows: u64::from(self.witnesses) << self.key.log_chunk,
            barriers: self.plan.barriers().iter().map(cost).collect(),
        }
    }

    pub fn combiner(&self) -> Arc<Combiner> {
        Arc::new(Combiner::new(self.key.clone(), self.public.clone(), &self.plan))
    }

    pub fn has_slices(&self, chunk: u32) -> bool {
        self.slice_numbers(chunk).all(|number| self.slices[number as usize].is_some())
    }

    fn slice_numbers(&self, chunk: u32) -> impl Iterator<Item = u32> {
        (0..self.witnesses).map(move |witness| keys::slice_number(chunk, witness, self.witnesses))
    }

    fn slice(&self, number: u32) -> SliceRef {
        self.slices[number as usize].expect("a chunk is asked only once its slices are stored")
    }

    pub fn request(&self, chunk: u32, query: Query) -> Request {
        let (job, scheme, place) = (self.job.clone(), self.key.scheme(), self.key.place(chunk));
        let slices = self.slice_numbers(chunk).map(|number| self.slice(number).digest);
        let inputs = self.key.inputs(chunk, slices);
        Request { job, scheme, place, inputs, query }
    }

    pub fn chunk_request(&self, chunk: u32, combiner: &Combiner) -> ChunkRequest {
        let request = Arc::new(self.request(chunk, combiner.query().clone()));
        let read = |(kind, source): (InputKind, Source)| Read {
            source,
            is_key: kind.is_key(),
            builds_state: InputKind::OF_CHUNK.contains(&kind),
        };
        let reads = self.sources(chunk, request.query.reads()).into_iter().map(read).collect();
        ChunkRequest { digest: request.digest(), request, reads }
    }

    /// Where a chunk's inputs of these kinds are, in order.
    pub fn sources(&self, chunk: u32, kinds: &[InputKind]) -> Vec<(InputKind, Source)> {
        let slices = self.slice_numbers(chunk).map(|number| {
            let stored @ SliceRef { digest, bytes, .. } = self.slice(number);
            let key = keys::slice(self.upload, number, &stored);
            (InputKind::Slice, Source { digest, key, bytes })
        });
        let keys = self.key.chunks[chunk as usize].keys().map(|key| (key.0.kind, key_source(key)));
        keys.chain(slices).filter(|(kind, _)| kinds.contains(kind)).collect()
    }

    pub fn memory_bytes(&self, chunk: u32, footprint: Footprint) -> u64 {
        let sources = self.sources(chunk, footprint.reads);
        footprint.memory_bytes(sources.iter().map(|(_, source)| source.bytes).sum())
    }
}
