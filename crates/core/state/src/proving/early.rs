//! The first barrier has no challenge, so it is asked while the witness is still arriving.
//!
//! The job's first run carries that work on. If the upload ends in any other way, its answers are
//! recorded as a run that is over, and are then audited and paid like those of
//! a cancelled run. That waits for the upload's end, since until then its id may still become a job's run.
//! `journal/bugs/early-steps-are-unpaid.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_accountable::{self as accountable, Record, Run};
use shardproof_protocol::Id;
use shardproof_prover::Plan;
use shardproof_verifier::{Fr, format_public};

use super::{
    Event, Move, Proving,
    places::Places,
    runs::Live,
    tasks::{Task, Work},
};
use crate::{
    keys::SliceRef,
    records::{Journal, Manifest, RunRecord, Stored, key, put},
    spec::RunSpec,
    task_error::TaskError,
    time::{SECOND, Time},
};

/// A full bucket may have no room for the manifest until this very upload is deleted.
const PATIENCE: Time = 300 * SECOND;
const BETWEEN_TRIES: Time = SECOND;

/// Early work that no job's run will carry on, by upload.
#[derive(Default)]
pub struct Early {
    /// Those whose uploads are still open.
    stopped: BTreeMap<Id, (Answers, Manifest)>,
    /// Those whose manifests are being stored, each with when that is given up.
    storing: BTreeMap<Id, (Answers, Time)>,
}

struct Answers {
    spec: RunSpec,
    records: Vec<Record>,
}

impl Early {
    /// The uploads whose slices an audit will read, though no record says so yet.
    pub fn uploads(&self) -> impl Iterator<Item = Id> {
        self.stopped.keys().chain(self.storing.keys()).copied()
    }

    /// The runs that are about to be recorded.
    pub fn specs(&self) -> impl Iterator<Item = &RunSpec> {
        let stopped = self.stopped.values().map(|it| &it.0);
        stopped.chain(self.storing.values().map(|it| &it.0)).map(|it| &it.spec)
    }
}

impl Proving {
    /// An upload has been opened.
    pub fn start_early(&mut self, spec: RunSpec, public: Vec<Fr>) {
        if !self.rules.starts_early {
            return;
        }
        let plan = Plan::new(&spec.key, spec.witnesses.into(), self.rules.grouping);
        let slices = vec![None; spec.key.chunks.len() * usize::from(spec.witnesses)];
        let places = Places::new(spec, &plan, slices);
        let assignment = places.assignment(public, plan);
        self.insert(Run::new(assignment, Default::default(), self.rules.max_attempts), places);
    }

    /// Once for each slice of an early run.
    pub fn add_slice(&mut self, id: Id, number: u32, slice: SliceRef) {
        let Some(Live { run, places, slice_bytes, .. }) = self.runs.get_mut(&id) else { return };
        places.slices[number as usize] = Some(slice);
        let chunk = places.reader_of(number);
        if let Some(inputs) = places.inputs(chunk) {
            slice_bytes[chunk as usize] = places.slice_bytes(chunk);
            run.add_inputs(chunk, inputs);
            self.drain(id);
        }
    }

    /// Asks for no more of this upload, and keeps its answers for `pay_apart`.
    pub fn stop_early(&mut self, id: Id) {
        if let Some(Live { run, places, is_over: false, .. }) = self.runs.get(&id)
            && !self.journals.contains_key(&id)
            && let records = run.unfinished()
            && !records.is_empty()
        {
            let journal = accountable::Journal::from_iter(records.iter().cloned());
            let answered = BTreeSet::from_iter(journal.lines(false).iter().map(|it| it.chunk));
            let if_answered = |(number, slice): (u32, &Option<SliceRef>)| {
                slice.filter(|_| answered.contains(&places.reader_of(number))).unwrap_or_default()
            };
            let manifest = Manifest {
                public: format_public(&run.assignment().public),
                log_chunk: places.spec.key.log_chunk,
                slices: (0..).zip(&places.slices).map(if_answered).collect(),
            };
            let answers = Answers { spec: places.spec.clone(), records };
            self.early.stopped.insert(id, (answers, manifest));
        }
        self.release(id);
    }

    /// No job's run will have this upload's id, so its early answers get a receipt of their own.
    pub(crate) fn pay_apart(&mut self, upload: Id) {
        let Some((answers, manifest)) = self.early.stopped.remove(&upload) else { return };
        self.early.storing.insert(upload, (answers, self.now + PATIENCE));
        self.spawn(upload, Work::KeepEarly(upload, Box::new(manifest)));
    }

    /// All that the audit of these answers reads is durable.
    pub(super) fn record_early(&mut self, upload: Id, manifest: Stored) {
        let (Answers { spec, records }, _) =
            self.early.storing.remove(&upload).expect("it waits for its task");
        let record = RunRecord { proved: Some(false), ..self.new_record(&spec, manifest) };
        self.emit(Event::Commit(vec![put(key::run(upload), &record)]));
        self.journals.insert(upload, Journal { record, entries: Vec::new() });
        self.commit_unfinished(upload, records);
        self.once_durable(upload, Move::Account);
    }

    pub(super) fn cannot_keep_early(&mut self, task: Task, error: TaskError) {
        if self.now < self.early.storing[&task.run].1 {
            tracing::warn!(run = %task.run, "its early steps cannot be recorded yet: {error}");
            return self.stall(task, BETWEEN_TRIES);
        }
        tracing::error!(run = %task.run, "its early steps stay unpaid: {error}");
        self.early.storing.remove(&task.run);
        self.retire(task.number);
    }
}
