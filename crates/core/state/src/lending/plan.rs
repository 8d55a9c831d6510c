//! How many workers each cell sends to each other.
//!
//! All leaders make the same plan from the same loads, and each carries out its own part. Proven
//! workers and strangers are shared out apart, so free identities cannot push a proven worker out.

use serde::{Deserialize, Serialize};
use shardproof_protocol::Address;

use super::{demand::Demand, shares::AMPLE, shares::shares};

/// A difference of so much of a share is not worth the keys that a moved worker must fetch.
const TOLERANCE: f64 = 1.0 / 8.0;
/// Nor is one that a move would only turn round.
const LEAST_DIFFERENCE: f64 = 1.25;
/// A cell keeps up if it has so many times the cores that it wants, and half of its share. While all
/// do, nobody is lent.
const SLACK: f64 = 1.5;

/// One cell's workers and work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    /// False until the workers have had time to find a new leader.
    pub is_settled: bool,
    /// Those that are connected and responsive, and are not being sent away.
    pub workers: u32,
    /// The strangers and the proven among them, but for those that would not go when they were sent.
    pub movable: [u32; 2],
    /// Those of the median proven worker.
    pub threads: Option<u32>,
    /// Whether it has work.
    pub need: Need,
    /// How much.
    pub demand: Demand,
    /// Those that it is sending away.
    pub passes: Vec<Pass>,
}

/// Whether a cell has work for workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Need {
    /// It has no job.
    #[default]
    Idle,
    /// Its jobs advance.
    Busy,
    /// It has jobs, and no worker or no progress.
    Starved,
}

/// A worker that is being sent to another cell, or has just gone there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    /// Who goes.
    pub worker: Address,
    /// To which cell.
    pub to: u32,
    /// For how many proofs it has been proven.
    pub age: Option<u64>,
    /// Whether its session here has ended.
    pub has_left: bool,
}

/// The cells to which one leader sends a worker each.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Plan {
    /// A stranger, and a proven worker.
    pub lent: [Vec<u32>; 2],
    /// Any worker, since their jobs get nowhere.
    pub fed: Vec<u32>,
    /// How many proven workers are the cell's own share.
    pub share: f64,
}

/// A cell with no muster takes no part. One with jobs gives up its last worker only if that
/// `had_a_turn`.
pub(super) fn plan(own: usize, loads: &[Option<CellLoad>], had_a_turn: bool) -> Plan {
    let led = loads.iter().enumerate().filter_map(|(cell, it)| Some((cell as u32, it.as_ref()?)));
    let (cells, led): (Vec<_>, Vec<_>) = led.unzip();
    let place = |cell: u32| cells.binary_search(&cell).ok();
    let Some(us) = place(own as u32) else { return Plan::default() };

    // One that has left may be in its new cell's muster or not. It is counted only against more moves.
    let mut counts = [0, 1].map(|kind| Vec::from_iter(led.iter().map(|it| it.movable[kind])));
    let mut landing = [0, 1].map(|_| vec![0; led.len()]);
    for pass in led.iter().flat_map(|it| &it.passes) {
        let Some(to) = place(pass.to) else { continue };
        let books = if pass.has_left { &mut landing } else { &mut counts };
        books[usize::from(pass.age.is_some())][to] += 1;
    }
    let totals = counts.each_ref().map(|all| f64::from(all.iter().sum::<u32>()));
    let demands = Vec::from_iter(led.iter().map(|it| it.demand));
    // Neither strangers nor one cell's boasters may make the fleet look too large to need fairness.
    let threads = led.iter().filter_map(|it| it.threads).min().unwrap_or(1);
    // Strangers count only for their own shares, or many newcomers would follow each swing of a few proven.
    let fleets = [totals[0] + totals[1], totals[1]];
    let fractions = fleets.map(|all| shares(&demands, all.max(1.0) * f64::from(threads)));

    let mut plan = Plan { share: fractions[1][us] * totals[1], ..Plan::default() };
    let mut left = Vec::from_iter(led.iter().map(|it| it.workers));
    let keeps_up = |at: usize| {
        let CellLoad { workers, need, demand, .. } = led[at];
        let owed = (demand.reserved * fleets[0] * f64::from(threads)).min(AMPLE * demand.wanted);
        let has_half =
            |count: u32, kind: usize| 2.0 * f64::from(count) >= fractions[kind][at] * fleets[kind];
        *need != Need::Starved
            && f64::from(*workers) * f64::from(threads) >= owed.max(SLACK * demand.wanted)
            && has_half(counts[1][at], 1)
            && has_half(counts[0][at] + counts[1][at], 0)
    };
    // Lending that has begun goes on until the shares are even.
    if (0..led.len()).all(|at| keeps_up(at) && led[at].passes.is_empty()) {
        return plan;
    }
    for kind in [1, 0] {
        let (counts, share) = (&mut counts[kind], |at: usize| fractions[kind][at] * totals[kind]);
        let mut movable = Vec::from_iter(led.iter().map(|it| it.movable[kind]));
        loop {
            let over = |at: usize| f64::from(counts[at]) - share(at);
            let least = |at: usize| u32::from(kind == 1 && led[at].need != Need::Idle);
            let short = |at: usize| match counts[at] + landing[kind][at] {
                count if count < least(at) => f64::INFINITY,
                // A cell whose share is less than one worker still has one for its next job.
                0 if kind == 1 && left[at] == 0 => f64::INFINITY,
                count => share(at) - f64::from(count),
            };
            let can_lend = |&at: &usize| left[at] > 1 && movable[at] > least(at);
            // An idle cell proves no stranger, and would send a starved cell's workers straight back.
            let spares_for_idle = |at: usize| match led[at].need {
                Need::Idle => true,
                Need::Busy => kind == 1,
                Need::Starved => false,
            };
            let pair = |may_be_idle: bool| {
                let has_jobs = |at: usize| led[at].need != Need::Idle;
                let takers = (0..led.len()).filter(|&at| may_be_idle || has_jobs(at));
                let poor = takers.max_by(|&a, &b| short(a).total_cmp(&short(b)))?;
                let givers = (0..led.len()).filter(|&at| has_jobs(poor) || spares_for_idle(at));
                let rich = givers.filter(can_lend).max_by(|&a, &b| over(a).total_cmp(&over(b)))?;
                let slack = LEAST_DIFFERENCE + TOLERANCE * share(rich).min(share(poor));
                (short(poor) > 0.0 && over(rich) + short(poor) > slack).then_some((rich, poor))
            };
            let Some((rich, poor)) = pair(true).or_else(|| pair(false)) else { break };
            (counts[rich], movable[rich]) = (counts[rich] - 1, movable[rich] - 1);
            (counts[poor], left[rich]) = (counts[poor] + 1, left[rich] - 1);
            plan.lent[kind].extend((rich == us).then_some(cells[poor]));
        }
    }

    // A tenant may be able to stall its own cell, so that gets no more than half of anybody's share.
    let kept = match led[us].need {
        Need::Idle => 0,
        _ => ((plan.share / 2.0) as u32).max(u32::from(!had_a_turn)),
    };
    // Whatever is lent may be long in coming, or may not mean to come at all. So it counts for nothing
    // here. In a ring, so that a single worker comes to every cell in turn.
    let ring = (1..led.len()).map(|step| (us + step) % led.len());
    let hungry = ring.filter(|&at| led[at].need == Need::Starved);
    plan.fed = hungry.take(left[us].saturating_sub(kept) as usize).map(|at| cells[at]).collect();
    plan
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shardproof_scheduler::{Outlook, Queued, SECOND};

    use super::{super::demand::Gauge, Need::*, *};

    fn cell_load(strangers: u32, proven: u32, need: Need, wanted: f64) -> Option<CellLoad> {
        let demand = Demand { wanted, habit: wanted, width: 1e3, tenants: 1, reserved: 0.0 };
        let (workers, movable) = (strangers + proven, [strangers, proven]);
        Some(CellLoad { workers, movable, need, demand, ..CellLoad::default() })
    }

    fn plans(cells: &[(u32, Need)], had_a_turn: bool) -> Vec<Vec<u32>> {
        let loads = Vec::from_iter(cells.iter().map(|&(n, need)| cell_load(0, n, need, 0.0)));
        let all = (0..cells.len()).map(|own| plan(own, &loads, had_a_turn));
        all.map(|it| [it.lent.concat(), it.fed].concat()).collect()
    }

    #[test]
    fn a_new_cell_gets_its_share_and_even_cells_stay_as_they_are() {
        let moves = plans(&[(6, Busy), (6, Idle), (0, Idle)], false);
        assert_eq!(moves, [vec![2, 2], vec![2, 2], vec![]]);
        assert!(plans(&[(105, Idle), (95, Busy), (100, Busy)], true).concat().is_empty());
    }

    #[test]
    fn nobody_is_lent_while_every_cell_keeps_up() {
        let lent = |wanted| {
            plan(1, &[cell_load(0, 300, Busy, wanted), cell_load(0, 300, Busy, 60.0)], true).lent[1]
                .len()
        };
        assert_eq!(lent(190.0), 0);
        assert!(lent(210.0) > 50);
    }

    #[test]
    fn workers_follow_a_change_of_load_and_not_chance() {
        const JOB: u64 = 30 * SECOND;
        let (mut lots, mut done) = (ChaCha8Rng::seed_from_u64(1), [0; 6]);
        let mut gauges = [(); 6].map(|()| Gauge::after(Demand::default()));
        let mut workers = [130; 6];
        let mut play = |seconds, jobs_a_second: [f64; 6]| {
            let mut moves = 0;
            for _ in 0..seconds {
                let loads = Vec::from_iter((0..6).map(|cell| {
                    let jobs = (0..100).filter(|_| lots.random_bool(jobs_a_second[cell] / 100.0));
                    done[cell] += JOB * jobs.count() as u64;
                    let tenant = Queued { done: done[cell], job: JOB, ..Queued::default() };
                    let outlook = Outlook { tenants: vec![tenant], ..Outlook::default() };
                    let demand = gauges[cell].read(&outlook, Duration::from_secs(1));
                    cell_load(0, workers[cell], Busy, 0.0).map(|it| CellLoad { demand, ..it })
                }));
                for from in 0..6 {
                    for to in plan(from, &loads, true).lent.concat() {
                        workers[from] -= 1;
                        workers[to as usize] += 1;
                        moves += 1;
                    }
                }
            }
            (moves, workers)
        };
        let steady = [1.4, 2.0, 2.4, 2.5, 2.7, 3.9];
        play(60, steady);
        let (moves, _) = play(300, steady);
        let (_, workers) = play(10, [10.0, 1.0, 1.0, 1.0, 1.0, 1.0]);
        assert!(moves < 1000, "{moves}");
        assert!(workers[0] >= 300, "{workers:?}");
    }

    #[test]
    fn a_cell_with_no_leader_is_sent_nobody() {
        let plan = plan(0, &[cell_load(9, 9, Idle, 0.0), None], true);
        assert!(plan.lent.concat().is_empty() && plan.fed.is_empty());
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

    #[test]
    fn a_crowd_that_is_always_on_its_way_keeps_no_starved_cell_waiting() {
        let pass = Pass { worker: Address::default(), to: 1, age: None, has_left: false };
        let lender = cell_load(90, 1, Busy, 1.0).map(|it| CellLoad { passes: vec![pass], ..it });
        assert_eq!(plan(0, &[lender, cell_load(0, 0, Starved, 1.0)], true).fed, [1]);
    }

    #[test]
    fn free_identities_push_no_proven_worker_out_even_beside_a_hog() {
        let loads = [cell_load(5000, 40, Busy, 40.0), cell_load(0, 60, Busy, 1e6)];
        assert!(plan(0, &loads, true).lent[1].is_empty());
    }

    #[test]
    fn a_cell_with_work_keeps_a_proven_worker_or_is_sent_one() {
        let loads = [cell_load(9, 0, Busy, 0.01), cell_load(0, 2, Busy, 1e6)];
        assert_eq!(plan(1, &loads, true).lent[1], [0]);
        let loads = [cell_load(9, 2, Busy, 0.01), cell_load(0, 2, Busy, 1e6)];
        assert_eq!(plan(0, &loads, true).lent[1], [1]);
    }

    #[test]
    fn an_idle_cell_gets_no_stranger_of_a_busy_one_and_nobody_of_a_starved_one() {
        let lent = |own, last| plan(0, &[own, cell_load(0, 0, Idle, 0.0), last], true).lent;
        assert_eq!(lent(cell_load(6, 4, Busy, 0.0), None), [vec![], vec![1, 1]]);
        assert!(lent(cell_load(6, 4, Starved, 0.0), None).concat().is_empty());
        assert_eq!(lent(cell_load(7, 0, Busy, 0.0), cell_load(1, 0, Busy, 0.0))[0], [2, 2]);
    }

    #[test]
    fn workers_on_their_way_are_not_asked_for_again() {
        for has_left in [false, true] {
            let pass = Pass { worker: Address::default(), to: 2, age: Some(0), has_left };
            let lender =
                cell_load(0, 20, Idle, 0.0).map(|it| CellLoad { passes: vec![pass; 10], ..it });
            let loads = [lender, cell_load(0, 30, Idle, 0.0), cell_load(0, 0, Idle, 0.0)];
            let sent: usize = (0..3).map(|own| plan(own, &loads, true).lent[1].len()).sum();
            assert!((6..=10).contains(&sent), "{sent}");
        }
    }
}
