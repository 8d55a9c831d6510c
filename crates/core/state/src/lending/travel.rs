//! Workers on their way from one cell to another.
//!
//! A worker that is lent first finishes the chunks that it has. Then it is invited, and stays until the
//! other cell has welcomed it, so one that cannot reach that coordinator loses little time. Its
//! standing goes ahead of it, in a [`Pass`] in a notice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardproof_protocol::{Address, api::WorkerStatus};
use shardproof_scheduler::Spare;

use super::plan::{CellLoad, Pass};
use crate::core::Core;

/// A worker is invited after so long even if it still has chunks, which others then rebuild.
const DRAINING: Duration = Duration::from_secs(3);
/// A worker gives up an invitation after five seconds.
const INVITATION: Duration = Duration::from_secs(6);
/// By then the other cell has read the pass of a worker that has left, and has counted it.
const LANDING: Duration = Duration::from_secs(2);
/// A worker that has come is not lent again for so long.
const STAY: Duration = Duration::from_secs(10);
/// One that would not go is neither counted nor lent for so long.
const REFUSAL: Duration = Duration::from_secs(30);
/// It keeps a notice far below the store's limit.
const MOST_PASSES: usize = 2048;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Draining,
    Invited,
}

/// What the core must do for a worker's move.
#[allow(missing_docs, reason = "each names the call that it makes")]
pub enum Errand {
    Drain(Address),
    Invite(Address, u32),
    Stay(Address),
    Forget(Vec<Address>),
}

impl Errand {
    /// Does it.
    pub fn take(self, core: &mut Core) {
        match self {
            Self::Drain(worker) => core.fleet(|it| it.scheduler.leaving(worker, true)),
            Self::Invite(worker, cell) => core.fleet(|it| it.invite(worker, cell)),
            Self::Stay(worker) => core.fleet(|it| it.scheduler.leaving(worker, false)),
            Self::Forget(workers) => core.forget_workers(workers),
        }
    }
}

/// One term's comings and goings. Each entry has the time of its last change.
#[derive(Default)]
pub(super) struct Travel {
    now: Duration,
    sent: BTreeMap<Address, (Pass, Stage, Duration)>,
    left: Vec<(Pass, Duration)>,
    /// With the cell that each came from.
    came: BTreeMap<Address, (u32, Duration)>,
    /// With the cell that each did not go to.
    refused: BTreeMap<Address, (u32, Duration)>,
    errands: Vec<Errand>,
    has_followed: bool,
}

impl Travel {
    /// Sets the time of the calls that follow.
    pub fn at(&mut self, now: Duration) {
        self.now = now;
    }

    /// Notes who is coming to the cell `own`. Returns the proven ones, with their ages.
    pub fn expect(&mut self, own: u32, loads: &[Option<CellLoad>]) -> Vec<(Address, u64)> {
        let mut proven = Vec::new();
        for (from, cell_load) in (0..).zip(loads) {
            for pass in cell_load.iter().flat_map(|it| &it.passes).filter(|it| it.to == own) {
                self.came.insert(pass.worker, (from, self.now));
                proven.extend(pass.age.map(|age| (pass.worker, age)));
            }
        }
        proven
    }

    /// Takes each move as far as it can go, given who is `connected`.
    pub fn follow(
        &mut self,
        connected: &[WorkerStatus],
        spares: &[Spare],
        loads: &[Option<CellLoad>],
    ) {
        let here = BTreeSet::from_iter(connected.iter().map(|it| it.address));
        // A cell sync that failed in this term may have left moves that nothing else would end.
        if !std::mem::replace(&mut self.has_followed, true) {
            self.errands.extend(here.iter().copied().map(Errand::Stay));
        }
        let is_idle = BTreeMap::from_iter(spares.iter().map(|it| (it.address, it.is_idle)));
        let is_led = |cell: u32| loads.get(cell as usize).is_some_and(Option::is_some);
        self.left.retain(|(_, at)| self.now - *at < LANDING);
        self.came.retain(|worker, (_, at)| here.contains(worker) || self.now - *at < STAY);
        // The cell's next leader may be within its reach.
        self.refused.retain(|worker, (to, at)| {
            is_led(*to) && (here.contains(worker) || self.now - *at < REFUSAL)
        });
        let (now, errands, mut gone) = (self.now, &mut self.errands, Vec::new());
        self.sent.retain(|&worker, (pass, stage, since)| {
            match (*stage, here.contains(&worker)) {
                (Stage::Invited, false) => {
                    gone.push(worker);
                    self.left.push((Pass { has_left: true, ..*pass }, now));
                }
                (Stage::Invited, true) if self.now - *since < INVITATION => return true,
                (Stage::Invited, true) => {
                    self.refused.insert(worker, (pass.to, now));
                    errands.push(Errand::Stay(worker));
                }
                // One that is no longer a spare is being drained for good.
                (_, true) if is_led(pass.to) && is_idle.contains_key(&worker) => {
                    if is_idle[&worker] || self.now - *since >= DRAINING {
                        (*stage, *since) = (Stage::Invited, now);
                        errands.push(Errand::Invite(worker, pass.to));
                    }
                    return true;
                }
                _ => errands.push(Errand::Stay(worker)),
            }
            false
        });
        if !gone.is_empty() {
            tracing::info!(workers = gone.len(), "workers have gone to other cells");
            errands.push(Errand::Forget(gone));
        }
    }

    /// Begins a move. If it `is_urgent`, the worker is invited at once, and works here until it goes.
    pub fn send(&mut self, Spare { address, age, is_idle, .. }: Spare, to: u32, is_urgent: bool) {
        if self.sent.len() + self.left.len() >= MOST_PASSES {
            return;
        }
        let stage = if is_urgent || is_idle { Stage::Invited } else { Stage::Draining };
        let pass = Pass { worker: address, to, age, has_left: false };
        self.sent.insert(address, (pass, stage, self.now));
        self.errands.extend((!is_urgent).then_some(Errand::Drain(address)));
        self.errands.extend((stage == Stage::Invited).then_some(Errand::Invite(address, to)));
    }

    pub fn take_errands(&mut self) -> Vec<Errand> {
        std::mem::take(&mut self.errands)
    }

    pub fn passes(&self) -> Vec<Pass> {
        self.sent.values().map(|it| it.0).chain(self.left.iter().map(|it| it.0)).collect()
    }

    pub fn is_sent(&self, worker: Address) -> bool {
        self.sent.contains_key(&worker)
    }

    pub fn may_lend(&self, worker: Address) -> bool {
        let is_new = self.came.get(&worker).is_some_and(|(_, at)| self.now - *at < STAY);
        !self.is_sent(worker) && !is_new && !self.has_refused(worker)
    }

    pub fn came_from(&self, worker: Address, cell: u32) -> bool {
        self.came.get(&worker).is_some_and(|(from, _)| *from == cell)
    }

    /// Whether it has lately stayed when it was invited.
    pub fn has_refused(&self, worker: Address) -> bool {
        self.refused.get(&worker).is_some_and(|(_, at)| self.now - *at < REFUSAL)
    }

    pub fn has_ever_refused(&self, worker: Address) -> bool {
        self.refused.contains_key(&worker)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_sync_that_starts_again_calls_off_the_moves_of_the_one_before() {
        let mut core = Core::recover(0, <_>::default(), [0; 32], <_>::default(), [].into());
        let worker = Address([7; 20]);
        core.join(worker, <_>::default()).unwrap();
        let (connected, mut travel) = (core.fleet(|fleet| fleet.workers()), Travel::default());
        travel.follow(&connected, &[], &[]);
        assert!(matches!(travel.take_errands()[..], [Errand::Stay(it)] if it == worker));
        travel.follow(&connected, &[], &[]);
        assert!(travel.take_errands().is_empty());
    }
}
