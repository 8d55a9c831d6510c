//! Whose turn it is: first come first served, until that would let a backlog starve anybody.
//!
//! Turns are places on a line that is measured in rows, as in start-time fair queueing. Strict
//! fairness would put each newcomer at the front, and make the busiest tenant wait out every burst
//! alone. So a job joins the back, unless more than a few jobs of its own size are ahead of it.

use std::collections::BTreeMap;

use shardproof_protocol::Id;

use super::{
    Event, Scheduler,
    runs::Run,
    tuning::{EARLY_RUNS, MAX_ADMITTED, OVERLAP, PATIENCE, ROWS_A_THREAD},
};
use crate::work::Workload;

#[derive(Default)]
pub struct Queue {
    /// The earliest turn that is still being served.
    front: u64,
    back: u64,
    /// Where each tenant's latest turn ends.
    served: BTreeMap<String, u64>,
}

impl Queue {
    pub fn join(&mut self, workload: &Workload) -> u64 {
        let (own, rows) =
            (self.served.entry(workload.job.tenant.clone()).or_default(), workload.rows());
        let turn = self.back.min(self.front + PATIENCE * rows).max(*own);
        *own = turn + rows;
        self.back = self.back.max(*own);
        turn
    }
}

impl Scheduler {
    /// A run is over. Uploads do not hold the front, as they may have stalled.
    pub(super) fn end_turn(&mut self, ended: &Run) {
        let turns = self.runs.values().filter(|run| run.acknowledged).map(|run| run.turn);
        let end = if self.runs.is_empty() { self.queue.back } else { ended.turn };
        self.queue.front = turns.min().unwrap_or(end).max(self.queue.front);
    }

    /// The run's upload is complete. If that was so slow that the queue has passed it, it joins again.
    pub fn acknowledge(&mut self, id: Id) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        run.acknowledged = true;
        if run.turn < self.queue.front {
            run.turn = self.queue.join(&run.workload);
            run.priority = run.priority.map(|_| run.turn + run.workload.rows());
        }
        self.replan();
    }

    /// Lets waiting runs in. Workers then serve the one that should end first.
    pub(super) fn admit(&mut self) {
        while let Some(next) = self.next_to_admit() {
            // Proofs are published in order, so a tenant's turn goes to its lowest batch.
            let (tenant, turn) =
                (self.runs[&next].workload.job.tenant.clone(), self.runs[&next].turn);
            let acknowledged = self.runs[&next].acknowledged;
            let own = self.runs.iter_mut().filter(|(_, run)| {
                run.priority.is_none()
                    && run.acknowledged == acknowledged
                    && run.workload.job.tenant == tenant
            });
            let (&id, run) = own.min_by_key(|(_, run)| run.workload.job.batch).expect("one waits");
            let left = std::mem::replace(&mut run.turn, turn);
            run.priority = Some(turn + run.workload.rows());
            if let Some(run) = self.runs.get_mut(&next).filter(|run| run.priority.is_none()) {
                run.turn = left;
            }
            self.events.push_back(Event::Admitted(id));
        }
    }

    /// A tenant with nothing running never waits for room.
    fn next_to_admit(&self) -> Option<Id> {
        let mut waiting = self.runs.iter().filter(|(_, run)| run.priority.is_none()).peekable();
        waiting.peek()?;
        let threads: u64 = self.fleet.connected().map(|worker| u64::from(worker.threads)).sum();
        let admitted = || self.runs.values().filter(|run| run.priority.is_some());
        let proving = || admitted().filter(|run| run.acknowledged);
        let is_full = proving().count() >= MAX_ADMITTED;
        let may_start = |run: &Run| {
            // Those who were let in ahead of their turn do not take its place.
            let ahead = || proving().filter(|other| other.turn <= run.turn);
            let chunks: u64 = ahead().map(|other| other.workload.chunks() as u64).sum();
            let rows: u64 = ahead().map(|other| other.workload.rows()).sum();
            let overlap = if rows < ROWS_A_THREAD * threads { OVERLAP } else { 2 };
            let room = !is_full && (ahead().count() < overlap || chunks < 2 * threads);
            let tenant = &run.workload.job.tenant;
            let mut own = admitted().filter(|other| other.workload.job.tenant == *tenant);
            match run.acknowledged {
                true => room || !own.any(|other| other.acknowledged),
                false => own.clone().next().is_none() || room && own.count() < EARLY_RUNS,
            }
        };
        let next = waiting.filter(|(_, run)| may_start(run));
        next.min_by_key(|(_, run)| (!run.acknowledged, run.turn)).map(|(&id, _)| id)
    }
}
