//! Whose turn it is: first come first served, until that would let a backlog starve anybody.
//!
//! Turns are places on a line that is measured in rows, as in start-time fair queueing. Strict
//! fairness would put each newcomer at the front, and make the busiest tenant wait out every burst
//! alone. So a job joins the back, unless more than a few jobs of its own size are ahead of it.

use shardproof_protocol::Id;

use super::{Action, Core, run::Run};

/// A job waits behind at most this many times its own rows from each other tenant.
const PATIENCE: u64 = 8;
/// So many jobs run together, to fill the time that workers spend at each other's barriers.
const OVERLAP: usize = 8;
/// But no more join two once each thread holds the state of so many rows, which is up to 1 GiB.
const ROWS_A_THREAD: u64 = 1 << 21;
/// Bounds the state that workers hold, and the journals in the coordinator's memory. Beyond it
/// each tenant may have one job, or another's tiny ones could keep it out.
const MAX_ADMITTED: usize = 32;

#[derive(Default)]
pub struct Queue {
    /// The earliest turn that is still being served.
    front: u64,
    back: u64,
}

impl Queue {
    /// `own` is where the tenant's last job ends, and is moved on.
    fn join(&mut self, own: &mut u64, rows: u64) -> u64 {
        let turn = self.back.min(self.front + PATIENCE * rows).max(*own);
        *own = turn + rows;
        self.back = self.back.max(*own);
        turn
    }
}

impl Core {
    pub(super) fn take_turn(&mut self, tenant: &str, rows: u64) -> u64 {
        let tenant = self.tenants.get_mut(tenant).expect("it has a circuit");
        self.queue.join(&mut tenant.served, rows)
    }

    /// A run is over. Uploads do not hold the front, as they may have stalled.
    pub(super) fn end_turn(&mut self, ended: &Run) {
        let turns = self.runs.values().filter(|run| run.acknowledged).map(|run| run.turn);
        let end = if self.runs.is_empty() { self.queue.back } else { ended.turn };
        self.queue.front = turns.min().unwrap_or(end).max(self.queue.front);
    }

    /// An upload that was so slow that the queue has passed it joins again.
    pub(super) fn renew_turn(&mut self, id: Id) {
        let Some(run) = self.runs.get(&id).filter(|run| run.turn < self.queue.front) else {
            return;
        };
        let assignment = run.assignment.clone();
        let turn = self.take_turn(&assignment.job.tenant, assignment.rows());
        let run = self.runs.get_mut(&id).expect("it was just there");
        (run.turn, run.priority) = (turn, run.priority.map(|_| turn + assignment.rows()));
    }

    /// Lets waiting runs in. Workers then serve the one that should end first.
    pub(super) fn admit(&mut self) {
        while let Some(next) = self.next_to_admit() {
            // Proofs are published in order, so a tenant's turn goes to its lowest batch.
            let (tenant, turn) =
                (self.runs[&next].assignment.job.tenant.clone(), self.runs[&next].turn);
            let acknowledged = self.runs[&next].acknowledged;
            let own = self.runs.iter_mut().filter(|(_, run)| {
                run.priority.is_none()
                    && run.acknowledged == acknowledged
                    && run.assignment.job.tenant == tenant
            });
            let (_, run) = own.min_by_key(|(_, run)| run.assignment.job.batch).expect("one waits");
            let left = std::mem::replace(&mut run.turn, turn);
            run.priority = Some(turn + run.assignment.rows());
            if let Some(run) = self.runs.get_mut(&next).filter(|run| run.priority.is_none()) {
                run.turn = left;
            }
            self.actions.push(Action::Changed(tenant));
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
            let chunks: u64 = ahead().map(|other| u64::from(other.assignment.chunks())).sum();
            let rows: u64 = ahead().map(|other| other.assignment.rows()).sum();
            let overlap = if rows < ROWS_A_THREAD * threads { OVERLAP } else { 2 };
            let room = !is_full && (ahead().count() < overlap || chunks < 2 * threads);
            let tenant = &run.assignment.job.tenant;
            let mut own = admitted().filter(|other| other.assignment.job.tenant == *tenant);
            match run.acknowledged {
                true => room || !own.any(|other| other.acknowledged),
                false => own.clone().next().is_none() || room && own.count() < 3,
            }
        };
        let next = waiting.filter(|(_, run)| may_start(run));
        next.min_by_key(|(_, run)| (!run.acknowledged, run.turn)).map(|(&id, _)| id)
    }
}
