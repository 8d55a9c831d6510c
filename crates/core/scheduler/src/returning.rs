//! Whom a new leader waits for, so that no worker that is still there has its work done again.
//!
//! A worker stays proven for ten minutes after it has gone. So each leader records which have left it,
//! and the next awaits only the others. See journal/takeover-pause.md.

use alloc::{collections::BTreeSet, vec::Vec};

use shardproof_accountable::{Address, Id};

use crate::{
    Scheduler,
    tuning::{GATHERING, RETURNING},
};

/// A change to [`Standing::left`](crate::Standing::left), to be recorded.
#[derive(Debug, PartialEq, Eq)]
pub struct Presence {
    /// It is proven,
    pub worker: Address,
    /// since so many proofs.
    pub since: u64,
    /// If not, it has come back.
    pub has_left: bool,
}

impl Scheduler {
    /// To be called several times a second. A worker has left once two calls in a row have missed it.
    /// But a leader that hears nobody may be the one that is cut off.
    pub fn note_presence(&mut self) -> Vec<Presence> {
        let (hears_some, fleet) = (!self.is_short_of_workers(), &mut self.fleet);
        let all_had_time = fleet.time_since_first(self.now) >= RETURNING;
        let (before, mut changes) = (core::mem::take(&mut fleet.missed), Vec::new());
        let (proven, left) = (&fleet.standing.proven, &mut fleet.standing.left);
        left.retain(|worker| proven.contains_key(worker));
        for (&worker, &since) in proven {
            let has_left = !fleet.workers.contains_key(&worker);
            let has_changed = if has_left {
                let is_missed = hears_some
                    && !left.contains(&worker)
                    && (all_had_time || fleet.gone.contains_key(&worker));
                fleet.missed.extend(is_missed.then_some(worker));
                is_missed && before.contains(&worker) && left.insert(worker)
            } else {
                left.remove(&worker)
            };
            changes.extend(has_changed.then_some(Presence { worker, since, has_left }));
        }
        changes
    }

    /// Whether the run still waits for those who have its state. If nothing names them, any proven
    /// worker may be one. `awaits_all` keeps that answer for the other runs.
    pub(crate) fn awaits_return(&self, id: Id, awaits_all: &mut Option<bool>) -> bool {
        let run = &self.runs[&id];
        let most = if run.is_inherited { RETURNING } else { GATHERING };
        let target = self.queue.tenants[run.tenant].claim.service.target;
        let longest = target.map_or(most, |target| (target / 2).clamp(GATHERING, most));
        if !run.is_resumed
            || run.layout.is_some()
            || self.fleet.time_since_first(self.now) >= longest
        {
            false
        } else if run.barrier > 0 {
            // A chunk whose reply was back before the run was first read has no home yet.
            let answered = run.homes.iter().filter(|home| home.is_none()).count();
            self.awaits(run.homes.iter().flatten(), answered as u64)
        } else if !run.signers.is_empty() {
            self.awaits(run.signers.iter(), 0)
        } else {
            *awaits_all.get_or_insert_with(|| self.awaits(self.fleet.standing.proven.keys(), 0))
                && !self.is_all_begun(id)
        }
    }

    /// The more of them are missing, the more work would be repeated, and the longer it waits for the next.
    fn awaits<'a>(&self, holders: impl Iterator<Item = &'a Address>, others_back: u64) -> bool {
        let fleet = &self.fleet;
        let Some(first) = fleet.first_arrival() else { return true };
        let (mut all, mut missing, mut latest) = (others_back, 0, first);
        for holder in holders.filter(|it| fleet.is_expected(it)) {
            all += 1;
            match fleet.workers.get(holder).or_else(|| fleet.gone.get(holder)) {
                Some(worker) => latest = latest.max(worker.first_seen),
                None => missing += 1,
            }
        }
        missing > 0 && self.now < latest + GATHERING.max(2 * RETURNING * missing / all)
    }

    /// Whether those who are back have begun all its requests.
    fn is_all_begun(&self, id: Id) -> bool {
        let begun = BTreeSet::from_iter(self.begun(id).map(|(_, chunk)| chunk));
        begun.len() == self.runs[&id].homes.len()
    }
}
