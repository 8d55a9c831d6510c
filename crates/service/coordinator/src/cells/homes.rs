//! Which cell each worker serves.
//!
//! A worker's first home follows from its address. From then on only its leader moves it, in two
//! cases: to even out the cells, and to feed a cell whose jobs get nowhere. All leaders make the same
//! [`plan`] from the same musters, and each carries out its own part.
//!
//! A move is an invitation. The worker stays until the other cell has welcomed it, so one that cannot
//! reach that coordinator loses no time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha12Rng;
use serde::{Deserialize, Serialize};
use shardproof_protocol::Address;
use shardproof_protocol::api::{ApiError, WorkerState, WorkerStatus};
use tokio::time::Instant;

use crate::{Leader, step_down::Vitals};

/// A new leader's workers have joined by then, and a move shows in both cells' musters.
const SETTLING: Duration = Duration::from_secs(2);
/// Jobs that ask for nothing new for so long may have only workers that will never answer.
const STALL: Duration = Duration::from_secs(10);

/// One cell's workers and work.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Muster {
    /// Those that are connected and responsive.
    workers: u32,
    need: Need,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Need {
    Idle,
    Busy,
    /// It has jobs, and no worker or no progress.
    Starved,
}

/// The cells to which `own` sends a worker each. A cell with no muster takes no part. It gives up its
/// last worker only if it is idle, or that has `had_a_turn`.
fn plan(own: usize, musters: &[Option<Muster>], had_a_turn: bool) -> Vec<u32> {
    let led = || musters.iter().enumerate().filter_map(|(cell, it)| Some((cell, (*it)?)));
    let mut counts = BTreeSet::from_iter(led().map(|(cell, it)| (it.workers, cell)));
    let mut moves = Vec::new();
    // A difference of an eighth is not worth the keys that a moved worker must fetch.
    while let Some((&(least, poor), &(most, rich))) = counts.first().zip(counts.last())
        && most > least + 1 + least / 8
    {
        counts.retain(|&(_, cell)| cell != poor && cell != rich);
        counts.extend([(least + 1, poor), (most - 1, rich)]);
        moves.push((rich, poor));
    }
    let Some(ours) = musters[own] else { return Vec::new() };
    let mut to = Vec::from_iter(moves.iter().filter(|it| it.0 == own).map(|it| it.1 as u32));
    let kept = u32::from(ours.need != Need::Idle && !had_a_turn);
    // In a ring, so that a single worker comes to every cell in turn.
    for (cell, theirs) in led().filter(|it| it.0 > own).chain(led().filter(|it| it.0 < own)) {
        let is_fed = moves.iter().any(|it| it.1 == cell);
        if theirs.need == Need::Starved && !is_fed && to.len() as u32 + kept < ours.workers {
            to.push(cell as u32);
        }
    }
    to
}

/// One term's part in that.
pub(super) struct Homes {
    own: usize,
    rng: ChaCha12Rng,
    began: Instant,
    sent_at: Instant,
    /// Those that were invited elsewhere, and have not left yet.
    invited: BTreeMap<Address, Instant>,
    /// The count of first requests, and when it last grew or there was nothing to ask.
    progress: (u64, Instant),
    /// The count of ended runs when this cell last had no worker.
    turn_began: u64,
}

impl Homes {
    pub fn new(own: u32, seed: [u8; 32]) -> Self {
        let (rng, now) = (ChaCha12Rng::from_seed(seed), Instant::now());
        let (own, invited) = (own as usize, BTreeMap::new());
        Self { own, rng, began: now, sent_at: now, invited, progress: (0, now), turn_began: 0 }
    }

    /// Counts this cell's workers, and sends some away if the `musters` of all cells call for that.
    pub async fn round(
        &mut self,
        leader: &Leader,
        vitals: &Vitals,
        mut musters: Vec<Option<Muster>>,
    ) -> Result<Option<Muster>, ApiError> {
        let look = leader.peek(|it| (it.core.fleet(|fleet| fleet.workers()), it.core.overview()));
        let (mut workers, all) = look.await?;
        self.invited.retain(|_, at| at.elapsed() < STALL);
        let gone = workers.iter().filter(|it| !it.connected).map(|it| it.address);
        let moved = Vec::from_iter(gone.filter(|it| self.invited.remove(it).is_some()));
        let connected = workers.iter().filter(|it| it.connected).count();
        workers.retain(|it| it.connected && it.state == WorkerState::Ready);

        let (asked, ended) = (all.requests - all.hedges, all.proofs + all.failures);
        let has_jobs = all.jobs_queued + all.jobs_proving > 0;
        if !has_jobs || asked > self.progress.0 {
            self.progress = (asked, Instant::now());
        }
        if workers.is_empty() {
            self.turn_began = ended;
        }
        let is_stalled = self.progress.1.elapsed() > STALL;
        let need = match has_jobs {
            true if workers.is_empty() || is_stalled => Need::Starved,
            true => Need::Busy,
            false => Need::Idle,
        };
        let can_spare = |it: &Muster| it.workers > u32::from(it.need != Need::Idle);
        musters[self.own] = None;
        let is_shunned = has_jobs && connected == 0 && musters.iter().flatten().any(can_spare);
        vitals.is_shunned.store(is_shunned, Relaxed);
        let muster = Muster { workers: workers.len() as u32, need };
        musters[self.own] = (self.began.elapsed() >= SETTLING).then_some(muster);

        let mut moves = Vec::new();
        if self.sent_at.elapsed() >= SETTLING {
            let is_stuck = is_stalled && workers.iter().all(|it| it.outstanding == 0);
            let to = plan(self.own, &musters, ended > self.turn_began || is_stuck);
            moves.extend(self.leaving_order(workers).into_iter().zip(to));
        }
        if !moves.is_empty() {
            self.sent_at = Instant::now();
            self.invited.extend(moves.iter().map(|&(worker, _)| (worker, self.sent_at)));
        }
        if !moves.is_empty() || !moved.is_empty() {
            let act = leader.peek(|driver| {
                driver.core.forget_workers(moved);
                driver.core.fleet(|it| moves.into_iter().for_each(|(who, to)| it.invite(who, to)));
            });
            act.await?;
        }
        Ok(musters[self.own])
    }

    /// At random, so that no worker chooses its tenants. Idle ones go first, and those that have
    /// ignored an invitation last. One proven worker is the last to go of all.
    fn leaving_order(&mut self, mut workers: Vec<WorkerStatus>) -> Vec<Address> {
        workers.shuffle(&mut self.rng);
        let kept = workers.iter().find(|it| it.proven).map(|it| it.address);
        workers.sort_by_key(|it| {
            (self.invited.contains_key(&it.address), Some(it.address) == kept, it.outstanding > 0)
        });
        workers.into_iter().map(|it| it.address).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::{Need::*, *};

    fn plans(cells: &[(u32, Need)], had_a_turn: bool) -> Vec<Vec<u32>> {
        let musters =
            Vec::from_iter(cells.iter().map(|&(workers, need)| Some(Muster { workers, need })));
        (0..cells.len()).map(|own| plan(own, &musters, had_a_turn)).collect()
    }

    #[test]
    fn a_new_cell_gets_its_share_and_even_cells_stay_as_they_are() {
        let moves = plans(&[(6, Busy), (6, Idle), (0, Idle)], false);
        assert_eq!(moves, [vec![2, 2], vec![2, 2], vec![]]);
        assert!(plans(&[(105, Idle), (95, Busy), (100, Busy)], true).concat().is_empty());
    }

    #[test]
    fn a_cell_with_no_leader_is_sent_nobody() {
        assert!(plan(0, &[Some(Muster { workers: 9, need: Idle }), None], true).is_empty());
    }

    #[test]
    fn a_single_worker_goes_round_the_cells_that_have_jobs() {
        let cells = [(0, Starved), (1, Busy), (0, Idle), (0, Starved)];
        assert!(plans(&cells, false).concat().is_empty());
        assert_eq!(plans(&cells, true)[1], [3]);
        assert_eq!(plans(&[(0, Starved), (1, Idle)], false)[1], [0]);
    }

    #[test]
    fn a_cell_whose_workers_get_nowhere_is_sent_others() {
        assert_eq!(plans(&[(4, Starved), (4, Busy)], false), [vec![], vec![0]]);
    }
}
