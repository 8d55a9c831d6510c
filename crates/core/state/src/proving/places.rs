//! Where a run's inputs are in the blob store, and what the run and the scheduler are told of them.

use shardproof_accountable::Assignment;
use shardproof_digest::Digest;
use shardproof_protocol::{Id, Source};
use shardproof_prover::{Array, BarrierPlan, CutKey, Input, InputKind, Inputs, Plan};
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
    array: Array,
    /// By [`keys::slice_number`]. Some are absent only while the upload is still running.
    pub slices: Vec<Option<SliceRef>>,
}

/// Which of a request's inputs its worker is taken to have.
#[derive(Clone, Copy)]
pub(crate) struct HeldInputs {
    pub keys: bool,
    pub slices: bool,
}

/// The keys of a batch's chunks, as the scheduler knows them. Batches with as many lanes have the
/// same keys chunk by chunk, for as long as both have chunks.
fn array_keys(cut: Digest, key: &CutKey, array: Array) -> Keys {
    let named = |(input, bytes): (Input, u64)| Key { digest: input.digest, bytes };
    let of_chunk = |chunk| key.keys_at(array.place(chunk)).map(named).collect();
    let cut = match array.stacking().log_lanes {
        0 => cut,
        log_lanes => Digest::of(&[&cut.0[..], &[log_lanes]].concat()),
    };
    Keys { cut, chunks: (0..array.chunks()).map(of_chunk).collect() }
}

/// The keys of a batch that fills the slots of this cut.
pub fn chunk_keys(cut: Digest, key: &CutKey) -> Keys {
    array_keys(cut, key, key.array(key.stacking(1 << key.verifying.log_slots)))
}

/// Where a slice of this upload is read.
pub fn slice_source(
    upload: Id,
    slice @ SliceRef { digest, bytes, .. }: SliceRef,
) -> (InputKind, Source) {
    (InputKind::Slice, Source { digest, key: keys::slice(upload, &slice), bytes })
}

impl Places {
    /// The plan is the one on record, which says how the witnesses are stacked.
    pub fn new(spec: RunSpec, plan: &Plan, slices: Vec<Option<SliceRef>>) -> Self {
        Self { array: spec.key.array(plan.outline().stacking), spec, slices }
    }

    /// The chunk that reads the slice with this number.
    pub fn reader_of(&self, slice: u32) -> u32 {
        let (range, witness) = keys::slice_origin(slice, self.spec.witnesses);
        let group = usize::from(witness) / self.array.stacking().group_size();
        group as u32 * self.array.ranges() + range
    }

    /// The run as the accountable core takes it.
    pub fn assignment(&self, public: Vec<Fr>, plan: Plan) -> Assignment {
        let RunSpec { job, key, .. } = self.spec.clone();
        let inputs = (0..self.array.chunks()).map(|chunk| self.inputs(chunk)).collect();
        Assignment { job, key, public, plan, inputs }
    }

    pub(crate) fn workload(&self, plan: &Plan) -> Workload {
        let RunSpec { job, cut, key, .. } = &self.spec;
        let step = |&BarrierPlan { cost, has_msm, is_heavy, .. }| Step {
            estimate: cost.as_micros() as Time,
            is_heavy,
            reads_all_keys: has_msm,
        };
        Workload {
            job: job.clone(),
            keys: array_keys(*cut, key, self.array),
            chunk_rows: (self.array.stacking().group_size() as u64) << key.log_chunk,
            steps: plan.barriers().iter().map(step).collect(),
        }
    }

    /// `None` until all the chunk's slices are stored.
    pub fn inputs(&self, chunk: u32) -> Option<Inputs> {
        let slices = self.of_chunk(chunk)?;
        Some(
            self.spec
                .key
                .inputs_at(self.array.place(chunk), slices.into_iter().map(|slice| slice.digest)),
        )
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
            self.spec.key.keys_at(self.array.place(chunk)).map(|key| (key.0.kind, key_source(key)));
        keys.chain(slices).filter(|(kind, _)| kinds.contains(kind)).collect()
    }

    /// The same for an order, with no place in the store for what the worker holds. Naming and signing
    /// those at every barrier would cost the leader more than all else about a request.
    pub(crate) fn for_worker(
        &self,
        chunk: u32,
        kinds: &[InputKind],
        held: HeldInputs,
    ) -> Vec<Source> {
        let slices =
            self.of_chunk(chunk).expect("a chunk is asked only once its slices are stored");
        let bare = |digest, bytes| Source { digest, key: String::new(), bytes };
        let mut sources = Vec::with_capacity(1 + 2 * slices.len());
        let keys = self.spec.key.keys_at(self.array.place(chunk));
        for key @ (input, bytes) in keys.filter(|(input, _)| kinds.contains(&input.kind)) {
            sources.push(if held.keys { bare(input.digest, bytes) } else { key_source(key) });
        }
        for slice in slices.into_iter().filter(|_| kinds.contains(&InputKind::Slice)) {
            sources.push(match held.slices {
                true => bare(slice.digest, slice.bytes),
                false => slice_source(self.spec.upload, slice).1,
            });
        }
        sources
    }

    /// `None` until all of them are stored.
    pub fn of_chunk(&self, chunk: u32) -> Option<Vec<SliceRef>> {
        let range = self.array.place(chunk).range();
        let number = |witness| keys::slice_number(range, witness as u16, self.spec.witnesses);
        let all = self.array.witnesses(chunk).map(|witness| self.slices[number(witness) as usize]);
        let mut slices = Vec::with_capacity(self.array.stacking().group_size());
        for slice in all {
            slices.push(slice?);
        }
        Some(slices)
    }
}
