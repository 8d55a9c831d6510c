//! One try at a job: barrier after barrier, each journaled before the next is opened.

use std::{collections::BTreeMap, sync::Arc};

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id, JobName,
    api::{ApiError, Credit, Failure, FailureCode},
};
use shardproof_prover::Combiner;
use shardproof_store::Write;
use shardproof_verifier::Fr;

use super::{Core, Effect, Time, barrier::Barrier};
use crate::{
    assignment::Assignment,
    panics::{Handling, STRIKES_ALLOWED},
    records::{Effort, JobRecord, Journal, RunRecord, SliceRef, Stage, UploadRecord, key, put},
    setback,
    tasks::{Combine, Combined, Passed, Resume, Resumed, Stand, Task},
};

pub struct Run {
    pub assignment: Arc<Assignment>,
    pub attempt: u32,

    pub passed: Vec<Passed>,
    /// Absent while a task or a commit has the run's next move.
    pub barrier: Option<Barrier>,
    /// False while the upload is still running.
    pub acknowledged: bool,
    /// Its place in the queue.
    pub turn: u64,
    /// Where its turn ends, once it has been let in.
    pub priority: Option<u64>,
    /// For each chunk, the workers that hold its state.
    pub holders: Vec<Vec<Address>>,
    /// For each chunk, the workers drawn to guard it in this attempt.
    pub drawn: Vec<Vec<Address>>,
    /// The barrier and chunk of each request sent in this attempt, to place unexpected replies.
    pub sent: BTreeMap<Digest, (usize, u32)>,
    /// Whether workers may answer the open barrier from their caches.
    pub resumed: bool,
    pub failed_at: Time,
    pub longest_blame: Time,
}

impl Run {
    pub fn is_asking(&self) -> bool {
        self.priority.is_some() && self.barrier.is_some()
    }
}

impl Core {
    fn insert_run(&mut self, assignment: Assignment, attempt: u32) -> &mut Run {
        let (id, chunks) = (assignment.job.run, assignment.chunks() as usize);
        if let Some(circuit) = self.circuits.get_mut(&assignment.circuit)
            && circuit.used.replace(self.now).is_none()
        {
            self.next_warming = self.now;
        }
        let mut holders = vec![Vec::new(); chunks];
        for (worker, chunk) in self.fleet.claims_on(id) {
            if let Some(holders) = holders.get_mut(chunk as usize) {
                holders.push(worker);
            }
        }
        let turn = self.take_turn(&assignment.job.tenant, assignment.rows());
        self.runs.entry(id).or_insert(Run {
            assignment: Arc::new(assignment),
            attempt,
            passed: Vec::new(),
            barrier: None,
            acknowledged: false,
            turn,
            priority: None,
            holders,
            drawn: vec![Vec::new(); chunks],
            sent: BTreeMap::new(),
            resumed: false,
            failed_at: 0,
            longest_blame: 0,
        })
    }

    /// The first barrier has no challenge, so it can run while the witness is still arriving.
    pub(super) fn start_early(&mut self, id: Id, upload: &UploadRecord, public: Vec<Fr>) {
        let circuit = upload.statement.circuit;
        let key = self.circuits[&circuit].key.clone();
        let assignment = Assignment {
            job: JobName { tenant: upload.tenant.clone(), batch: upload.batch, run: id },
            circuit,
            public,
            plan: self.policy.plan(&key),
            upload: id,
            slices: vec![None; key.chunks.len()],
            key,
        };
        let combiner = assignment.combiner();
        self.insert_run(assignment, 1);
        self.open_barrier(id, combiner);
    }

    /// A slice of an open upload is durable.
    pub fn slice_stored(&mut self, upload: Id, chunk: u32, slice: SliceRef) {
        let Some(open) = self.uploads.get_mut(&upload) else { return };
        open.touched = self.now;
        let Some(run) = self.runs.get_mut(&upload) else { return };
        if run.assignment.slices.get(chunk as usize) == Some(&None) {
            Arc::make_mut(&mut run.assignment).slices[chunk as usize] = Some(slice);
            self.plan_soon();
        }
    }

    /// Names the first try on a witness: the early run, if that worked on these very slices.
    pub(super) fn keep_early(&mut self, upload: Id, slices: Vec<SliceRef>) -> Id {
        let Some(run) = self.runs.get_mut(&upload) else { return upload };
        let mut pairs = run.assignment.slices.iter().zip(&slices);
        if pairs.all(|(early, slice)| early.is_none_or(|early| early == *slice)) {
            Arc::make_mut(&mut run.assignment).slices = slices.into_iter().map(Some).collect();
            return upload;
        }
        self.release(upload);
        self.fresh_id()
    }

    /// Records a new try at `job`, in one commit with `writes`.
    pub(super) fn start_try(
        &mut self,
        tenant: &str,
        batch: u64,
        mut job: JobRecord,
        id: Id,
        mut writes: Vec<Write>,
    ) -> Result<(), ApiError> {
        let statement = job.statement.expect("a job with a witness has a statement");
        let key = self.circuit(tenant, statement.circuit)?;
        let record = RunRecord {
            tenant: tenant.into(),
            batch,
            log_chunk: key.log_chunk,
            schedule: self.policy.plan(&key).outline().schedule.clone(),
            attempt: 1,

            discarded: None,
            proved: None,
            strikes: 0,
        };
        writes.push(put(key::run(id), &record));
        self.journals.insert(id, Journal { record, entries: Vec::new() });
        job.stage = Stage::Live { run: id };
        job.tries += 1;
        job.deadline = self.now + job.allowance;
        job.finished_at = None;
        self.record(tenant, batch, job, writes);
        tracing::info!(tenant, batch, run = %id, "acknowledged");
        self.once_durable(Effect::TakeUp(id));
        Ok(())
    }

    /// Carries on with a try that is on record.
    pub(super) fn take_up(&mut self, id: Id) {
        let Some(journal) = self.journals.get(&id) else { return };
        let Some((tenant, _, job)) = self.job_of(id) else { return };
        if journal.record.strikes > STRIKES_ALLOWED {
            return self.fail_run(id, setback::internal("leader after leader panicked"));
        }
        let _handling = Handling(id);
        if let Some(run) = self.runs.get_mut(&id) {
            run.acknowledged = true;
            self.renew_turn(id);
            self.replan();
            return self.close_if_settled(id);
        }
        let circuit = job.statement.expect("a live job has a statement").circuit;
        let witness = job.witness.expect("a live job has a witness");
        let key = match self.circuit(&tenant, circuit) {
            Ok(key) => key,
            Err(error) => {
                let reason = format!("{error}; then retry");
                return self.fail_run(id, Failure { code: FailureCode::WitnessLost, reason });
            }
        };
        self.spawn(Task::Resume(Resume {
            run: id,
            journal: journal.clone(),
            circuit,
            key,
            upload: witness.upload,
            manifest: witness.manifest.expect("a live job has a manifest"),
        }));
    }

    pub(super) fn resumed(&mut self, Resumed { assignment, passed, stand }: Resumed) {
        let id = assignment.job.run;
        if self.job_of(id).is_none() {
            return;
        }
        let attempt = self.journals[&id].record.attempt;
        let now = self.now;
        let run = self.insert_run(assignment, attempt);
        (run.passed, run.acknowledged, run.resumed, run.failed_at) = (passed, true, true, now);
        self.advance(id, stand);
    }

    pub(super) fn open_barrier(&mut self, id: Id, combiner: Arc<Combiner>) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        let planned = &run.assignment.plan.barriers()[combiner.barrier()];
        let witnesses = self.policy.witnesses(run.attempt, planned);
        run.barrier = Some(Barrier::new(combiner, run.assignment.chunks(), witnesses));
        self.replan();
    }

    /// Hands a barrier that has all its answers to a task, which adds them and saves them.
    pub(super) fn close_if_settled(&mut self, id: Id) {
        let Some(run) = self.runs.get_mut(&id).filter(|run| run.acknowledged) else { return };
        let Some(barrier) = run.barrier.take_if(|barrier| barrier.is_settled()) else { return };
        run.resumed = false;
        let assignment = run.assignment.clone();
        self.spawn(Task::Combine(Combine { assignment, passed: barrier.close() }));
    }

    pub(super) fn combined(&mut self, Combined { run: id, passed, entry, stand }: Combined) {
        let (Some(run), Some(journal)) = (self.runs.get_mut(&id), self.journals.get_mut(&id))
        else {
            return;
        };
        let write = put(key::entry(id, journal.entries.len()), &entry);
        journal.entries.push(entry);
        run.passed.push(passed);
        run.failed_at = self.now;
        match stand {
            Stand::Proved(proved) => {
                let workers = run.passed.iter().flat_map(|passed| passed.entry.work(0));
                let workers = workers.filter(|work| work.credit != Credit::Late);
                let workers = workers.map(|work| work.worker).collect();
                self.prove_run(id, proved, write);
                self.vouch_for(workers);
            }
            stand => {
                self.commit(vec![write]);
                self.once_durable(Effect::Advance { run: id, stand });
            }
        }
    }

    /// Moves on from a journal that is durable.
    pub(super) fn advance(&mut self, id: Id, stand: Stand) {
        let _handling = Handling(id);
        match stand {
            Stand::Asking(combiner) => self.open_barrier(id, combiner),
            Stand::Rejected => self.start_blame(id),
            Stand::Proved(_) => unreachable!("a proof is committed together with its last entry"),
        }
    }

    /// Stops all work on a run, and has the workers forget it.
    pub(super) fn release(&mut self, id: Id) {
        if let Some(run) = self.runs.remove(&id) {
            self.end_turn(&run);
            for session in self.fleet.forget_run(id) {
                self.once_durable(Effect::Release { session, run: id });
            }
            self.replan();
        }
    }

    pub(super) fn effort(&self, id: Id) -> Effort {
        let Journal { record, entries } = &self.journals[&id];
        let run = self.runs.get(&id);
        let passed = run.into_iter().flat_map(|run| &run.passed);
        Effort {
            attempts: record.attempt,
            barriers_passed: entries.len() as u32,
            barriers: record.plan().barriers().len() as u32,
            reply_bytes_per_chunk: passed.map(|p| p.entry.chunks[0].answer().len() as u64).sum(),
            blame: run.map_or(0, |run| run.longest_blame),
        }
    }
}
