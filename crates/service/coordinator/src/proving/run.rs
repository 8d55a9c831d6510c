//! One run from its start to its end, and its journal.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, Reply};
use shardproof_prover::Plan;
use shardproof_store::Write;
use shardproof_verifier::Fr;

use super::{
    Event, Move, Proving,
    assignment::Assignment,
    barrier::Barrier,
    rewind::Kept,
    tasks::{Combined, Passed, Resume, Resumed, Stand, Task},
};
use crate::{
    keys::{SliceRef, slice_origin},
    panics::Handling,
    records::{Effort, Journal, RunRecord, Stored, key, put},
    spec::RunSpec,
    time::Time,
};

pub struct Run {
    pub assignment: Arc<Assignment>,
    pub attempt: u32,
    pub passed: Vec<Passed>,
    /// Absent while a task or a commit has the run's next move.
    pub barrier: Option<Barrier>,
    /// Of the last attempt that failed.
    pub kept: Kept,
    /// Those with a reply that is being replayed.
    pub on_trial: BTreeSet<Address>,
    /// False while the upload is still running.
    pub acknowledged: bool,
    /// The barrier and chunk of each request of this attempt, to place unexpected replies.
    pub asked: BTreeMap<Digest, (usize, u32)>,
    /// Whether workers may answer the open barrier from their caches.
    pub resumed: bool,
    pub attempted_at: Time,
    pub failed_at: Time,
    pub longest_blame: Time,
}

fn last_signers(passed: &[Passed]) -> BTreeSet<Address> {
    let chunks = passed.last().into_iter().flat_map(|passed| &passed.entry.chunks);
    chunks.flat_map(|chunk| &chunk.replies).map(Reply::worker).collect()
}

impl Proving {
    /// The first barrier has no challenge, so it can run while the witness is still arriving.
    pub fn start_early(&mut self, spec: RunSpec, public: Vec<Fr>) {
        let plan = Plan::new(&spec.key, spec.witnesses.into(), self.rules.grouping);
        let slices = vec![None; spec.key.chunks.len() * usize::from(spec.witnesses)];
        let (id, assignment) = (spec.job.run, Assignment { spec, public, plan, slices });
        let combiner = assignment.combiner();
        self.insert_run(assignment, None);
        self.open_barrier(id, combiner);
    }

    /// Once for each slice of an early run.
    pub fn add_slice(&mut self, id: Id, number: u32, slice: SliceRef) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        Arc::make_mut(&mut run.assignment).slices[number as usize] = Some(slice);
        let (chunk, _) = slice_origin(number, run.assignment.witnesses);
        self.events.extend(run.ask(chunk));
    }

    /// Returns what must be committed with the job's own record.
    pub fn start(&mut self, spec: RunSpec, manifest: Stored) -> Write {
        let plan = Plan::new(&spec.key, spec.witnesses.into(), self.rules.grouping);
        let record = RunRecord::new(&spec, manifest.clone(), &plan);
        let write = put(key::run(spec.job.run), &record);
        self.journals.insert(spec.job.run, Journal { record, entries: Vec::new() });
        self.take_over(spec, manifest);
        write
    }

    /// Carries on with a run that is, or is about to be, on record.
    pub fn take_over(&mut self, spec: RunSpec, manifest: Stored) {
        let (id, _handling) = (spec.job.run, Handling(spec.job.run));
        if !self.journals.contains_key(&id) {
            return self.emit(Event::JournalLost(id));
        }
        self.report_progress(id);
        self.once_durable(id, Move::TakeUp(spec, manifest));
    }

    pub(super) fn take_up(&mut self, spec: RunSpec, manifest: Stored) {
        let id = spec.job.run;
        let Some(journal) = self.journals.get(&id).filter(|_| self.is_live(id)) else { return };
        if let Some(early) = self.runs.get_mut(&id) {
            early.acknowledged = true;
            self.emit(Event::Acknowledged(id));
            self.close_if_settled(id);
        } else {
            let resume = Resume { spec, journal: journal.clone(), manifest };
            self.spawn(Task::Resume(Box::new(resume)));
        }
    }

    pub(super) fn resumed(&mut self, Resumed { assignment, passed, kept, stand }: Resumed) {
        let id = assignment.job.run;
        if self.is_live(id) {
            self.insert_run(assignment, Some((passed, kept)));
            self.report_progress(id);
            self.once_durable(id, Move::Advance(stand));
        }
    }

    /// An early run has passed nothing, and has no journal yet.
    fn insert_run(&mut self, assignment: Assignment, so_far: Option<(Vec<Passed>, Kept)>) {
        let (id, acknowledged) = (assignment.job.run, so_far.is_some());
        let (passed, kept) = so_far.unwrap_or_default();
        self.events.extend(acknowledged.then(|| Event::Expected(last_signers(&passed))));
        self.emit(Event::Begun { workload: assignment.workload(), acknowledged });
        let run = Run {
            assignment: Arc::new(assignment),
            attempt: self.journals.get(&id).map_or(1, |journal| journal.record.attempt),
            passed,
            kept,
            on_trial: BTreeSet::new(),
            barrier: None,
            acknowledged,
            asked: BTreeMap::new(),
            resumed: acknowledged,
            attempted_at: self.now,
            failed_at: self.now,
            longest_blame: 0,
        };
        self.runs.insert(id, run);
    }

    pub(super) fn combined(&mut self, id: Id, Combined { passed, entry, stand }: Combined) {
        let Some((run, journal)) = self.runs.get_mut(&id).zip(self.journals.get_mut(&id)) else {
            return;
        };
        let write = put(key::entry(id, journal.entries.len()), &entry);
        journal.entries.push(entry);
        run.passed.push(passed);
        run.failed_at = self.now;
        let Stand::Proved(proved) = stand else {
            self.report_progress(id);
            self.emit(Event::Commit(vec![write]));
            return self.once_durable(id, Move::Advance(stand));
        };
        journal.record.proved = Some(true);
        // Only those who saw the proof through: a stranger may have been left out after a failed attempt.
        let workers = last_signers(&run.passed);
        self.report_progress(id);
        self.emit(Event::Proved(id, proved));
        self.emit(Event::Vouched(workers));
    }

    /// Returns what must be committed with the job's own record. A proof's last entry is among it.
    pub fn end(&mut self, id: Id) -> Vec<Write> {
        self.release(id);
        let Some(Journal { record, entries }) = self.journals.get_mut(&id) else {
            return Vec::new();
        };
        let proved = *record.proved.get_or_insert(false);
        let last = entries.iter().enumerate().next_back().filter(|_| proved);
        let last = last.map(|(barrier, entry)| put(key::entry(id, barrier), entry));
        let writes = last.into_iter().chain([put(key::run(id), record)]).collect();
        self.once_durable(id, Move::Account);
        writes
    }

    /// Stops all work on a run.
    pub fn release(&mut self, id: Id) {
        self.events.extend(self.runs.remove(&id).map(|_| Event::Released(id)));
    }

    pub(super) fn report_progress(&mut self, id: Id) {
        let (Journal { record, entries }, run) = (&self.journals[&id], self.runs.get(&id));
        let passed = run.into_iter().flat_map(|run| &run.passed);
        let effort = Effort {
            attempts: record.attempt,
            barriers_passed: entries.len() as u32,
            barriers: record.plan().barriers().len() as u32,
            reply_bytes_per_chunk: passed.map(|p| p.entry.chunks[0].answer().len() as u64).sum(),
            blame: run.map_or(0, |run| run.longest_blame),
        };
        self.emit(Event::Progress(id, effort));
    }
}
