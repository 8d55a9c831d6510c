//! The rule that bounds every wait, whatever placement does.
//!
//! A request's *allowance* is what a cold worker needs for it on the worst machine and link that the
//! operator accepts. For each allowance that passes unanswered it may have more copies: 2, then 4
//! more, then 8. They go to *idle* workers, who owe no answer by the leader's own books, drawn at
//! random. Every second place is kept for proven workers, while there are any.
//!
//! Nothing that a worker has said, and no measured time, is read here.

use alloc::vec::Vec;

use rand::seq::SliceRandom;
use shardproof_accountable::{Address, Id};
use shardproof_circuit::Digest;

use crate::{
    Command, SECOND, Scheduler, Time,
    runs::{Reason, Run, Slot},
    tuning::{Acceptable, LOSS, REBUILDING},
};

/// What the backstop's promise can be checked against.
#[derive(Clone, Debug, Default)]
pub struct Books {
    /// Every request that has waited for at least one allowance.
    pub overdue: Vec<Overdue>,
    /// Workers who may be given requests and owe none, each with whether it is proven.
    pub idle: Vec<(Address, bool)>,
    /// Whether any worker who may be given requests is proven.
    pub has_proven: bool,
}

/// One entry of [`Books::overdue`].
#[derive(Clone, Debug)]
pub struct Overdue {
    /// Its digest.
    pub request: Digest,
    /// How many whole allowances it has waited.
    pub allowances: u64,
    /// How many workers owe it, apart from those whom placement chose.
    pub copies: usize,
    /// Those whose answer would not be taken, and those who have just handed it back.
    pub barred: Vec<Address>,
}

impl Scheduler {
    pub(crate) fn allowance(&self, run: &Run, chunk: u32) -> Time {
        let Acceptable { slowness, link_bytes_per_s, round_trip } = self.tuning.acceptable;
        let (steps, keys) = (&run.workload.steps, run.workload.reads(run.barrier, chunk));
        let rebuilding = if run.barrier > 0 { REBUILDING * steps[0].estimate as f64 } else { 0.0 };
        let work = (steps[run.barrier].estimate as f64 + rebuilding) * slowness;
        let bytes = run.slice_bytes[chunk as usize] + keys.iter().map(|key| key.bytes).sum::<u64>();
        (round_trip + bytes * SECOND / link_bytes_per_s + work as Time).max(1)
    }

    pub(crate) fn backstop(&mut self) {
        let mut overdue = Vec::new();
        for (run, chunk, slot, allowances) in self.overdue() {
            // A repeated answer only spares the leader a test, so the run does not wait on for it.
            let is_given_up = run.is_repeat && allowances > 1;
            overdue.push((
                slot.asked.len(),
                run.turn.end,
                run.workload.job.run,
                chunk,
                allowances,
                is_given_up,
            ));
        }
        for (_, _, run, chunk, ..) in overdue.extract_if(.., |(.., is_given_up)| *is_given_up) {
            let slot = self.runs.get_mut(&run).and_then(|it| it.slots.remove(&chunk));
            self.close(run, chunk, slot.expect("it is overdue"));
            self.commands.push_back(Command::GiveUp { run, chunk });
        }
        if overdue.is_empty() {
            return;
        }
        let Books { mut idle, has_proven, .. } = self.idle();
        idle.shuffle(&mut self.rng);
        let mut proven: Vec<_> = idle.iter().filter(|(_, is)| *is).map(|(at, _)| *at).collect();
        let mut anybody: Vec<_> = idle.into_iter().map(|(at, _)| at).collect();
        // Requests take turns, one copy at a time, and the one with the fewest goes first.
        overdue.sort_unstable();
        while !overdue.is_empty() {
            overdue.retain(|&(_, _, id, chunk, allowances, _)| {
                let places = (1usize << allowances.min(20)) - 1;
                let kept = if has_proven { &mut proven } else { &mut anybody };
                self.draw(id, chunk, Reason::DrawnFromProven, places, kept)
                    || self.draw(id, chunk, Reason::Drawn, places, &mut anybody)
            });
        }
    }

    /// Fills one of the request's `places` of this kind from `idle`, which is in a random order.
    fn draw(
        &mut self,
        id: Id,
        chunk: u32,
        kind: Reason,
        places: usize,
        idle: &mut Vec<Address>,
    ) -> bool {
        let (run, slot) = (&self.runs[&id], &self.runs[&id].slots[&chunk]);
        if slot.asked.iter().filter(|(_, reason)| *reason == kind).count() >= places {
            return false;
        }
        let fits = |address: &Address, may_have_sat: bool| {
            let worker = &self.fleet.workers[address];
            worker.owed.is_empty()
                && self.is_free_to_ask(run, slot, *address, worker)
                && (may_have_sat || !worker.part(id).is_some_and(|part| part.has_sat))
        };
        let drawn =
            [false, true].into_iter().find_map(|sat| idle.iter().rposition(|at| fits(at, sat)));
        drawn.map(|at| self.send(id, chunk, idle.swap_remove(at), kind)).is_some()
    }

    /// Each with its chunk, and the number of whole allowances that it has waited.
    fn overdue(&self) -> impl Iterator<Item = (&Run, u32, &Slot, u64)> {
        let slots =
            self.runs.values().flat_map(|run| run.slots.iter().map(move |slot| (run, slot)));
        let aged = slots.map(|(run, (&chunk, slot))| {
            (run, chunk, slot, (self.now - slot.since) / self.allowance(run, chunk))
        });
        aged.filter(|&(run, .., allowances)| run.layout.is_some() && allowances > 0)
    }

    fn idle(&self) -> Books {
        let idle = self.fleet.all_usable().filter(|(_, worker)| worker.owed.is_empty());
        Books {
            overdue: Vec::new(),
            idle: idle.map(|(address, _)| (*address, self.fleet.is_proven(address))).collect(),
            has_proven: self.fleet.has_proven(),
        }
    }

    /// For a checker.
    pub fn books(&self) -> Books {
        let overdue = self.overdue().map(|(run, _, slot, allowances)| {
            let resting = slot.given_up.iter().filter(|(_, at)| self.now < at + LOSS);
            let barred = resting.map(|(worker, _)| *worker).chain(run.set_aside.iter().copied());
            let barred = barred.chain(slot.signer.filter(|_| run.is_repeat)).collect();
            let copies = slot.asked.iter().filter(|(_, reason)| *reason != Reason::Placed).count();
            Overdue { request: slot.request, allowances, copies, barred }
        });
        let overdue: Vec<_> = overdue.collect();
        if overdue.is_empty() { Books::default() } else { Books { overdue, ..self.idle() } }
    }
}
