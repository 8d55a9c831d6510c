//! Where a run's inputs are in the blob store, and what the run and the scheduler are told of them.

use shardproof_accountable::Assignment;
use shardproof_circuit::Digest;
use shardproof_protocol::{Id, Source};
use shardproof_prover::{BarrierPlan, CutKey, InputKind, Inputs, Plan};
use shardproof_scheduler::{Key, Keys, Step, Workload};
use shardproof_verifier::Fr;

use crate::{
    keys::{self, SliceRef, key_source},
    spec::RunSpec,
    time::Time,
};

/// Where the inputs of a run's chunks are stored.
#[derive(Clone)]
pub struct Places {
    /// The run.
    pub spec: RunSpec,
    /// By [`keys::slice_number`]. Some are absent only while the upload is still running.
    pub slices: Vec<Option<SliceRef>>,
}

/// The keys of a cut, as the scheduler knows them.
pub fn chunk_keys(cut: Digest, key: &CutKey) -> Keys {
    let of_chunk = key.chunks.iter().map(|chunk| {
        chunk.keys().map(|(input, bytes)| Key { digest: input.digest, bytes }).collect()
    });
    Keys { cut, chunks: of_chunk.collect() }
}

/// Where a slice of this upload is read.
pub fn slice_source(
    upload: Id,
    slice @ SliceRef { digest, bytes, .. }: SliceRef,
) -> (InputKind, Source) {
    (InputKind::Slice, Source { digest, key: keys::slice(upload, &slice), bytes })
}

impl Places {
    /// The run as the accountable core takes it.
    pub fn assignment(&self, public: Vec<Fr>, plan: Plan) -> Assignment {
        let RunSpec { job, key, .. } = self.spec.clone();
        let inputs = (0..key.chunks.len() as u32).map(|chunk| self.inputs(chunk)).collect();
        Assignment { job, key, public, plan, inputs }
    }

    pub(crate) fn workload(&self, plan: &Plan) -> Workload {
        let RunSpec { job, cut, key, witnesses, .. } = &self.spec;
        let step = |&BarrierPlan { cost, has_msm, .. }| Step {
            estimate: cost.as_micros() as Time,
            is_heavy: has_msm,
        };
        Workload {
            job: job.clone(),
            keys: chunk_keys(*cut, key),
            chunk_rows: u64::from(*witnesses) << key.log_chunk,
            steps: plan.barriers().iter().map(step).collect(),
        }
    }

    /// `None` until all the chunk's slices are stored.
    pub fn inputs(&self, chunk: u32) -> Option<Inputs> {
        let slices = self.of_chunk(chunk)?;
        Some(self.spec.key.inputs(chunk, slices.into_iter().map(|slice| slice.digest)))
    }

    /// Zero until all the chunk's slices are stored.
    pub fn slice_bytes(&self, chunk: u32) -> u64 {
        self.of_chunk(chunk).map_or(0, |all| all.iter().map(|it| it.bytes).sum::<u64>().max(1))
    }

    /// A chunk's inputs of these kinds, in order.
    pub fn sources(&self, chunk: u32, kinds: &[InputKind]) -> Vec<(InputKind, Source)> {
        let slices =
            self.of_chunk(chunk).expect("a chunk is asked only once its slices are stored");
        let slices = slices.into_iter().map(|slice| slice_source(self.spec.upload, slice));
        let keys =
            self.spec.key.chunks[chunk as usize].keys().map(|key| (key.0.kind, key_source(key)));
        keys.chain(slices).filter(|(kind, _)| kinds.contains(kind)).collect()
    }

    /// Reads from another upload, if that has the same slices.
    pub fn move_to(&mut self, upload: Id, slices: Vec<SliceRef>) {
        let own = self.slices.iter().flatten().map(|it| it.digest);
        if own.eq(slices.iter().map(|it| it.digest)) {
            (self.spec.upload, self.slices) = (upload, slices.into_iter().map(Some).collect());
        }
    }

    /// `None` until all of them are stored.
    pub fn of_chunk(&self, chunk: u32) -> Option<Vec<SliceRef>> {
        let witnesses = self.spec.witnesses;
        let numbers = (0..witnesses).map(|witness| keys::slice_number(chunk, witness, witnesses));
        numbers.map(|number| self.slices[number as usize]).collect()
    }
}
