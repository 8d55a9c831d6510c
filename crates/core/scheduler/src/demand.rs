//! What the scheduler reads of a run: costs, sizes and names, with no algebra.

use alloc::{collections::BTreeSet, sync::Arc, vec::Vec};

use shardproof_accountable::{Address, JobName, Question};
use shardproof_digest::Digest;

use crate::{MILLISECOND, Time};

/// An input that serves every run of a circuit, and that workers keep on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    /// Its name.
    pub digest: Digest,
    /// Its size.
    pub bytes: u64,
}

/// The keys of one cut of a circuit.
#[derive(Clone, Debug)]
pub struct Keys {
    /// Names the cut.
    pub cut: Digest,
    /// For each chunk. Every step reads the first, and some read all. A run may have only
    /// the first so many of its cut's chunks.
    pub chunks: Arc<[Vec<Key>]>,
}

/// What one barrier asks of each chunk.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// A guess at its time on one core.
    pub estimate: Time,
    /// Long enough to tell a worker's speed by. Workers do other steps first.
    pub is_heavy: bool,
    /// Otherwise it reads only a chunk's first key.
    pub reads_all_keys: bool,
}

/// All that one attempt of a run will ask.
#[derive(Clone, Debug)]
pub struct Workload {
    /// Its tenant, batch and id.
    pub job: JobName,
    /// Those of its circuit.
    pub keys: Keys,
    /// The rows of one chunk, those of all the witnesses together.
    pub chunk_rows: u64,
    /// By barrier.
    pub steps: Vec<Step>,
}

/// What one run wants now.
pub struct Demand<'a> {
    /// It does not change while the run lasts.
    pub workload: &'a Workload,
    /// For each chunk, the size of its part of the witness.
    pub slice_bytes: &'a [u64],
    /// False while the witness is still arriving.
    pub is_acknowledged: bool,
    /// Whether an earlier leader may have asked for it, so that workers have its state.
    pub is_resumed: bool,
    /// Whether an earlier leader acknowledged it. If not, at most its first step has been computed.
    pub is_inherited: bool,
    /// Those whose answers an earlier leader recorded.
    pub signers: &'a [Address],
    /// From 1.
    pub attempt: u32,
    /// Absent between barriers.
    pub question: Option<Question>,
    /// Workers whose replies the run would not take.
    pub set_aside: &'a BTreeSet<Address>,
    /// Suspects whom nothing can convict or clear. They are asked only once all others have failed the run.
    pub benched: Option<&'a BTreeSet<Address>>,
}

impl Workload {
    pub(crate) fn chunks(&self) -> usize {
        self.keys.chunks.len()
    }

    pub(crate) fn rows(&self) -> u64 {
        self.chunks() as u64 * self.chunk_rows
    }

    /// A guess at one attempt's time on one core. One row can cost a hundred times another, and the
    /// smallest request is not free.
    pub(crate) fn cost(&self) -> Time {
        self.chunks() as Time * self.step_costs().sum::<Time>()
    }

    /// What one request of each barrier adds to that.
    pub(crate) fn step_costs(&self) -> impl Iterator<Item = Time> {
        self.steps.iter().map(|step| step.estimate.max(MILLISECOND / 10))
    }

    /// The keys that a barrier reads.
    pub(crate) fn reads(&self, barrier: usize, chunk: u32) -> &[Key] {
        let keys = &self.keys.chunks[chunk as usize];
        if self.steps[barrier].reads_all_keys { keys } else { &keys[..1] }
    }
}
