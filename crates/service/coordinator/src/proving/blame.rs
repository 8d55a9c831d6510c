//! From a failed proof to verdicts, and from verdicts to a repaired journal.

use shardproof_protocol::{Id, JobName, api::VerdictSummary};
use shardproof_store::Write;

use super::{
    Event, Move, Proving, Rules,
    tasks::{Blame, Blamed, Conviction, Depth, Repair, Task},
};
use crate::records::{Cause, VerdictRecord, key, put};

impl Proving {
    pub(super) fn start_blame(&mut self, id: Id) {
        let Some(run) = self.runs.get(&id) else { return };
        let (JobName { tenant, batch, .. }, attempt) = (&run.assignment.job, run.attempt);
        tracing::warn!(tenant, batch, run = %id, attempt, "the proof failed; looking for the cause");
        self.failed_attempts += 1;
        let Rules { optimistic_attempts, max_attempts, .. } = self.rules;
        let is_frugal = attempt - 1 <= optimistic_attempts && attempt < max_attempts;
        self.blame(id, if is_frugal { Depth::Frugal } else { Depth::Thorough });
    }

    pub(super) fn blame(&mut self, id: Id, depth: Depth) {
        let (run, journal) = (&self.runs[&id], self.journals[&id].clone());
        let (assignment, passed) = (run.assignment.clone(), run.passed.clone());
        self.spawn(Task::Blame(Box::new(Blame { assignment, passed, journal, depth })));
    }

    pub(super) fn blamed(&mut self, id: Id, Blamed { convictions, repair }: Blamed) {
        self.convict(convictions);
        let Some(run) = self.runs.get(&id) else { return };
        let repair = match repair {
            Err(failure) => return self.emit(Event::Failed(id, failure)),
            // A repair of the last barrier is the end of the proof, and costs no worker anything.
            Ok(repair)
                if run.attempt >= self.rules.max_attempts
                    && repair.barrier + 1 < run.passed.len() =>
            {
                let reason =
                    format!("liars spoiled {} attempts; they are banned, so retry", run.attempt);
                return self.emit(Event::Failed(id, Cause::TooManyAttempts.with(reason)));
            }
            Ok(repair) => repair,
        };
        let journal = self.journals.get_mut(&id).expect("a failed proof has a journal");
        journal.record.attempt += 1;
        journal.record.rewinds = Some(repair.rewinds.clone());
        let dropped =
            (repair.barrier..journal.entries.len()).map(|n| Write::Delete(key::entry(id, n)));
        let writes = dropped.chain([put(key::run(id), &journal.record)]).collect();
        journal.entries.truncate(repair.barrier);
        self.report_progress(id);
        self.emit(Event::Commit(writes));
        self.once_durable(id, Move::Repair(repair));
    }

    pub(super) fn repair(&mut self, id: Id, Repair { barrier, kept, .. }: Repair) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        run.longest_blame = run.longest_blame.max(self.now - run.failed_at);
        (run.attempt, run.attempted_at) = (run.attempt + 1, self.now);
        run.kept = kept;
        let combiner = run.passed[barrier].combiner.clone();
        run.passed.truncate(barrier);
        run.asked.retain(|_, (asked, _)| *asked <= barrier);
        self.report_progress(id);
        self.open_barrier(id, combiner);
    }

    pub(super) fn convict(&mut self, convictions: Vec<Conviction>) {
        for Conviction { verdict, evidence } in convictions {
            let (worker, JobName { tenant, batch, run }) = (verdict.worker(), verdict.job());
            self.emit(Event::Lied { run: *run, worker, request: verdict.request() });
            if !self.convicts.insert(worker) {
                continue;
            }
            tracing::warn!(tenant, batch, %run, %worker, %evidence, "{verdict}");
            let record = VerdictRecord::new(self.verdict_count, &verdict, evidence, self.now);
            self.emit(Event::Commit(vec![put(key::verdict(self.verdict_count, worker), &record)]));
            self.emit(Event::Convicted(record.clone()));
            self.verdicts.push(record);
            self.verdict_count += 1;
            for barrier in self.runs.values_mut().filter_map(|run| run.barrier.as_mut()) {
                barrier.strike(worker);
            }
        }
    }

    pub fn verdicts(&self, from: u64, limit: usize) -> Vec<VerdictSummary> {
        let first = self.verdicts.partition_point(|verdict| verdict.number() < from);
        self.verdicts[first..].iter().take(limit).map(Into::into).collect()
    }
}
