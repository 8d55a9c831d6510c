//! From a failed proof to verdicts, and from verdicts to a repaired journal.

use std::collections::BTreeSet;

use shardproof_protocol::{
    Address, Id,
    api::{Failure, FailureCode, VerdictSummary},
};
use shardproof_store::{MAX_WRITES, Write};

use super::{Core, Effect, MILLISECOND, housekeeping::MOURNING};
use crate::{
    records::{key, put},
    tasks::{Blame, Blamed, Combine, Conviction, Repair, Task},
};

/// Beyond this many identities with verified work, a new leader does not wait to forget those that have gone.
const MAX_PROVEN: usize = 32_768;

/// The tasks under way that may convict a worker of a lie in one run.
#[derive(Default)]
pub struct Hearings {
    pub open: u32,
    /// The run is over. Its receipt waits, or it might pay a liar.
    pub receipt_due: bool,
}

impl Core {
    pub(super) fn heard(&mut self, run: Id) {
        let hearings = self.hearings.get_mut(&run).expect("it was counted when it began");
        hearings.open -= 1;
        if hearings.open == 0 && self.hearings.remove(&run).is_some_and(|last| last.receipt_due) {
            self.account(run);
        }
    }

    pub(super) fn start_blame(&mut self, id: Id) {
        let Some(run) = self.runs.get(&id) else { return };
        let job = &run.assignment.job;
        tracing::warn!(
            tenant = job.tenant,
            batch = job.batch,
            run = %id,
            attempt = run.attempt,
            "the proof failed; looking for the cause"
        );
        self.counts.failed_attempts += 1;
        self.spawn(Task::Blame(Blame {
            assignment: run.assignment.clone(),
            passed: run.passed.clone(),
            discarded: self.journals[&id].record.discarded.clone(),
        }));
    }

    pub(super) fn blamed(&mut self, Blamed { run: id, convictions, repair }: Blamed) {
        self.convict(convictions);
        let Some(run) = self.runs.get(&id) else { return };
        let repair = match repair {
            Err(failure) => return self.fail_run(id, failure),
            // A repaired opening is the end of the proof, and costs no worker anything.
            Ok(repair)
                if run.attempt >= self.policy.max_attempts
                    && repair.barrier + 1 < run.passed.len() =>
            {
                let reason =
                    format!("liars spoiled {} attempts; they are banned, so retry", run.attempt);
                return self.fail_run(id, Failure { code: FailureCode::TooManyAttempts, reason });
            }
            Ok(repair) => repair,
        };
        let journal = self.journals.get_mut(&id).expect("a failed proof has a journal");
        journal.record.attempt += 1;
        journal.record.discarded = Some(repair.discarded.clone());
        let dropped =
            (repair.barrier..journal.entries.len()).map(|n| Write::Delete(key::entry(id, n)));
        let writes = dropped.chain([put(key::run(id), &journal.record)]).collect();
        journal.entries.truncate(repair.barrier);
        self.commit(writes);
        self.once_durable(Effect::Repair { run: id, repair });
    }

    /// Replay has computed the true answers at the first wrong step, so that step is not asked again.
    pub(super) fn repair(&mut self, id: Id, Repair { barrier, passed, .. }: Repair) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        run.longest_blame = run.longest_blame.max(self.now - run.failed_at);
        run.attempt += 1;
        run.passed.truncate(barrier);
        run.sent.retain(|_, (sent, _)| *sent <= barrier);
        run.drawn.iter_mut().for_each(Vec::clear);
        let assignment = run.assignment.clone();
        self.spawn(Task::Combine(Combine { assignment, passed }));
    }

    /// The only way in which a worker is marked faulty.
    pub(super) fn convict(&mut self, convictions: Vec<Conviction>) {
        for Conviction { verdict, evidence } in convictions {
            let (worker, job) = (verdict.worker(), verdict.job());
            let sent = self.runs.get(&job.run).and_then(|run| run.sent.get(&verdict.request()));
            self.timelines.mark_lie(&verdict, sent.map(|&(barrier, _)| barrier as u32));
            if !self.fleet.banned.insert(worker) {
                continue;
            }
            tracing::warn!(tenant = job.tenant, batch = job.batch, run = %job.run, %worker, %evidence, "{verdict}");
            let summary = VerdictSummary {
                number: self.verdict_count,
                worker,
                tenant: job.tenant.clone(),
                batch: job.batch,
                chunk: verdict.chunk(),
                step: verdict.step().into(),
                evidence,
                at: self.now / MILLISECOND,
            };
            self.commit(vec![put(key::verdict(summary.number), &summary)]);
            self.verdicts.push(summary);
            self.verdict_count += 1;
            self.once_durable(Effect::Dismiss(worker));
            for barrier in self.runs.values_mut().filter_map(|run| run.barrier.as_mut()) {
                barrier.strike(worker);
            }
            self.replan();
        }
    }

    /// These workers' answers went into a verified proof. Those no longer listed are forgotten only
    /// here, so an outage of the whole fleet costs nobody its standing.
    pub(super) fn vouch_for(&mut self, workers: BTreeSet<Address>) {
        let new = workers.into_iter().filter(|worker| self.proven.insert(*worker));
        let mut writes: Vec<_> = new.map(|worker| put(key::proven(worker), &())).collect();
        let all_had_time_to_return = self.fleet.has_gathered(self.now.saturating_sub(MOURNING));
        if all_had_time_to_return || self.proven.len() > MAX_PROVEN {
            let gone = self.proven.extract_if(.., |worker| !self.fleet.knows(worker));
            writes.extend(gone.map(|worker| Write::Delete(key::proven(worker))));
        }
        for writes in writes.chunks(MAX_WRITES) {
            self.commit(writes.to_vec());
        }
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::Hello;

    use super::*;
    use crate::core::{Action, Policy, SECOND};
    use crate::records::Records;

    #[test]
    fn verified_work_is_forgotten_once_its_worker_has_long_been_gone() {
        let [stays, leaves, never_returns] = [1, 2, 3].map(|byte| Address([byte; 20]));
        let records = Records { proven: [never_returns].into(), ..Records::default() };
        let mut core = Core::recover(0, Policy::default(), [0; 32], records, [].into());
        let [_, session] = [stays, leaves].map(|at| core.join(at, Hello::default()).unwrap());
        core.vouch_for([stays, leaves].into());
        core.at(MOURNING / 2).report(session, shardproof_protocol::Report::Pong);
        core.leave(session);

        let mut deleted_by_a_proof_at = |now| {
            core.at(now).actions();
            core.vouch_for([stays].into());
            let writes = core.actions().into_iter().flat_map(|action| match action {
                Action::Commit { writes, .. } => writes,
                _ => Vec::new(),
            });
            writes.collect::<Vec<_>>()
        };
        let only = |worker| [Write::Delete(key::proven(worker))];
        assert_eq!(deleted_by_a_proof_at(MOURNING - SECOND), []);
        assert_eq!(deleted_by_a_proof_at(MOURNING + SECOND), only(never_returns));
        assert_eq!(deleted_by_a_proof_at(2 * MOURNING), only(leaves));
        assert_eq!(core.proven, [stays].into());
    }
}
