//! What proving asks of the scheduler, and gets back: costs, sizes and names, with no algebra.

use std::sync::Arc;

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, JobName, Reply, Request, Source};

use crate::time::Time;

/// The keys of one cut of a circuit, which workers cache from run to run.
pub struct ChunkKeys {
    pub cut: Digest,
    /// For each chunk. The first is the one that is the chunk's own.
    pub chunks: Vec<Vec<Source>>,
}

/// All that one run will ask.
pub struct Workload {
    pub job: JobName,
    pub keys: ChunkKeys,
    /// Those of all the witnesses together.
    pub chunk_rows: u64,
    pub barriers: Vec<BarrierCost>,
}

pub struct BarrierCost {
    pub name: &'static str,
    /// For one chunk, until the fleet has been timed.
    pub estimate: Time,
    /// Long enough to tell a worker's speed by. Workers do other steps first.
    pub heavy: bool,
}

/// A barrier that has opened.
#[derive(Clone, Copy, Default)]
pub struct Opening {
    pub barrier: usize,
    pub attempt: u32,
    /// How many randomly drawn workers must repeat each answer.
    pub replicas: usize,
    /// Whether an earlier leader may have asked it, so that answers are in workers' caches.
    pub resumed: bool,
}

/// One chunk's part in the open barrier.
pub struct ChunkRequest {
    pub request: Arc<Request>,
    pub digest: Digest,
    pub reads: Vec<Read>,
}

/// An input that a step reads.
pub struct Read {
    pub source: Source,
    pub is_key: bool,
    /// A worker that holds the chunk's state does without it.
    pub builds_state: bool,
}

/// All the replies so far to one chunk of the open barrier.
pub struct Gathered {
    pub run: Id,
    pub chunk: u32,
    pub replies: Vec<Reply>,
    /// Those who were overtaken because they were late.
    pub late: Vec<Address>,
    pub outlook: Outlook,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlook {
    MoreToCome,
    Complete,
    /// Several workers could not get the chunk's inputs.
    InputsUnavailable,
}

impl Workload {
    pub fn chunks(&self) -> usize {
        self.keys.chunks.len()
    }

    pub fn rows(&self) -> u64 {
        self.chunks() as u64 * self.chunk_rows
    }
}
