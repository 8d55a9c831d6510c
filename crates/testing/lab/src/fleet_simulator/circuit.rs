//! A circuit as the scheduler meets it: the real plan, and what its steps really take.

use std::{collections::HashMap, sync::Arc};

use shardproof_circuit::Digest;
use shardproof_coordinator::{
    time::Time,
    work::{BarrierCost, ChunkKeys, ChunkRequest, Read, Workload},
};
use shardproof_protocol::{Id, JobName, Request, Source};
use shardproof_prover::{InputKind, Outline, Place, Plan, Schedule, Scheme, fixture};

use crate::faults::SPARED;

/// Nanoseconds a row, from a timeline of `bench --chunk-size 2^16` on one core with IFMA. Steps
/// with an MSM come first, in their order, and then the steps of field work.
const WITH_MSM: [u64; 3] = [3000, 1200, 1350];
const FIELD_WORK: [u64; 6] = [250, 390, 360, 48, 15, 8];
/// Decoding a chunk's keys, and deriving its state from the slice at a later step.
const DECODING: u64 = 150;
const REBUILDING: u64 = 500;
/// Bytes a row of a circuit like `rollup`.
const KEY_BYTES: [u64; 2] = [24, 64];
const SLICE_BYTES: u64 = 1;

pub struct Circuit {
    pub plan: Plan,
    pub chunks: u32,
    log_chunk: u8,
    costs: Vec<Time>,
    questions: HashMap<Digest, Question>,
}

/// What a worker can tell from a request, and from those that it saw before.
#[derive(Clone, Copy)]
pub struct Question {
    pub digest: Digest,
    pub run: Id,
    pub batch: u64,
    pub is_spared: bool,
    pub chunk: u32,
    pub chunks: u32,
    pub barrier: usize,
    pub barriers: usize,
    /// The attempt that drew its challenges.
    pub attempt: u32,
    pub heavy: bool,
    /// On a core of the usual speed, with the chunk's state in hand.
    pub cost: Time,
}

impl Circuit {
    pub fn new(gates: u64, log_chunk: u8) -> Self {
        let plain = shardproof_verifier::Relation::plain();
        let schedule = Schedule::few_barriers(log_chunk, plain.alone());
        let plan = Plan::from(Outline {
            witnesses: 1,
            row: shardproof_prover::RowSize::new(&plain, plain.alone()),
            scheme: Scheme::Pst,
            log_chunk,
            schedule,
        });
        let (mut heavy, mut light) = (WITH_MSM.into_iter(), FIELD_WORK.into_iter());
        let costs = plan.barriers().iter().map(|barrier| {
            let timed = if barrier.has_msm { heavy.next() } else { light.next() };
            timed.map_or(barrier.cost.as_micros() as Time, |ns| (ns << log_chunk) / 1000)
        });
        let (costs, chunks) = (costs.collect(), gates.div_ceil(1 << log_chunk) as u32);
        Self { plan, chunks, log_chunk, costs, questions: HashMap::new() }
    }

    pub fn decoding(&self) -> Time {
        (DECODING << self.log_chunk) / 1000
    }

    pub fn rebuilding(&self) -> Time {
        (REBUILDING << self.log_chunk) / 1000
    }

    /// One chunk's steps up to this one, on the leader.
    pub fn replay(&self, barrier: usize) -> Time {
        self.decoding() + self.costs[..=barrier].iter().sum::<Time>()
    }

    fn source(&self, name: &[&[u8]], bytes_a_row: u64) -> Source {
        let bytes = bytes_a_row << self.log_chunk;
        Source { digest: Digest::of(&name.concat()), key: String::new(), bytes }
    }

    fn keys_of(&self, chunk: u32) -> [Source; 2] {
        KEY_BYTES.map(|bytes| self.source(&[&chunk.to_le_bytes(), &bytes.to_le_bytes()], bytes))
    }

    pub fn keys(&self) -> ChunkKeys {
        let chunks = (0..self.chunks).map(|chunk| self.keys_of(chunk).to_vec()).collect();
        ChunkKeys { cut: Digest::of(b"cut"), chunks }
    }

    pub fn workload(&self, job: JobName) -> Workload {
        let barriers = self.plan.barriers().iter().map(|barrier| BarrierCost {
            name: barrier.name,
            estimate: barrier.cost.as_micros() as Time,
            heavy: barrier.has_msm,
        });
        let (keys, chunk_rows) = (self.keys(), 1 << self.log_chunk);
        Workload { job, keys, chunk_rows, barriers: barriers.collect() }
    }

    /// The request is a token, which [`Self::question`] explains.
    pub fn ask(&mut self, job: &JobName, chunk: u32, barrier: usize, attempt: u32) -> ChunkRequest {
        let step = self.plan.barriers()[barrier];
        let [shard, basis] = self.keys_of(chunk);
        let slice = self.source(&[&job.run.0, &chunk.to_le_bytes()], SLICE_BYTES);
        let challenges = Digest::of(&[barrier as u8, attempt as u8]);
        let request = Arc::new(Request {
            job: job.clone(),
            scheme: self.plan.outline().scheme,
            place: Place { log_rows: 0, log_chunk: self.log_chunk, chunk },
            inputs: fixture::inputs([shard.digest, basis.digest, challenges]),
            query: fixture::FIRST_QUERY,
        });
        let question = Question {
            digest: request.digest(),
            run: job.run,
            batch: job.batch,
            is_spared: job.tenant.starts_with(SPARED),
            chunk,
            chunks: self.chunks,
            barrier,
            barriers: self.costs.len(),
            attempt,
            heavy: step.has_msm,
            cost: self.costs[barrier],
        };
        self.questions.insert(question.digest, question);
        let inputs =
            [(InputKind::Shard, shard), (InputKind::Basis, basis), (InputKind::Slice, slice)];
        let reads = inputs.into_iter().filter(|(kind, _)| step.reads.contains(kind));
        let read = |(kind, source): (InputKind, _)| Read {
            source,
            is_key: kind.is_key(),
            builds_state: InputKind::OF_CHUNK.contains(&kind),
        };
        ChunkRequest { request, digest: question.digest, reads: reads.map(read).collect() }
    }

    pub fn question(&self, request: Digest) -> Question {
        self.questions[&request]
    }
}
