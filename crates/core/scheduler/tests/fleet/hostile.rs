//! Workers and tenants who try to stall a job, starve a tenant, multiply hedges or load the leader.

use std::{ops::Range, sync::Arc};

use shardproof_accountable::Address;
use shardproof_scheduler::{
    Command, HandedBack, MILLISECOND, Newcomer, Placement, SECOND, Time, Tuning,
};

use crate::rig::{HEAVY, Habit, KEY_BYTES, Rig, STEPS, address};

/// The batch of a job whose heavy steps take so many times as long as usual.
const DEAR: u64 = 5000;
const DEARNESS: Time = 200;

impl Rig {
    /// It keeps one worker busy for each chunk, for 40 s.
    fn submit_a_dear_job(&mut self) {
        let workload = &mut self.submit("dear", DEAR).workload;
        workload.keys.cut.0[0] = 1;
        workload.steps.iter_mut().filter(|it| it.is_heavy).for_each(|it| it.estimate *= DEARNESS);
        self.wait_beside_it(MILLISECOND);
    }

    fn wait_beside_it(&mut self, time: Time) {
        for _ in 0..time / MILLISECOND {
            let before = self.sent.len();
            self.wait(MILLISECOND);
            for sent in self.sent[before..].iter().filter(|sent| sent.batch == DEAR) {
                let queue = self.hands.get_mut(&sent.worker).unwrap().queue.iter_mut();
                let heavy = queue.filter(|it| (it.1, it.2) == (HEAVY, sent.priority));
                heavy.for_each(|(_, step, ..)| *step *= DEARNESS);
            }
        }
    }

    /// These workers hand back each request that they have held for so long.
    fn hand_back(&mut self, workers: Range<usize>, after: Time, why: HandedBack) {
        for worker in workers.map(address) {
            let queue = &mut self.hands.get_mut(&worker).unwrap().queue;
            for (request, ..) in queue.extract_if(.., |(.., ready)| self.now >= *ready + after) {
                self.scheduler.handed_back(worker, request, why);
            }
        }
    }

    fn is_live(&self, batch: u64) -> bool {
        self.jobs.contains_key(&Self::run_id(batch))
    }
}

/// A tenant sends ten jobs a second for 30 s, which is about a quarter of what 32 workers can do.
/// Another may send one a second. Returns how many of the first tenant's are left.
fn backlog_of_a_steady_tenant(has_dear_job: bool, has_light_tenant: bool) -> usize {
    let mut rig = Rig::warm(Tuning::default(), 4, 32);
    if has_dear_job {
        rig.submit_a_dear_job();
    }
    for batch in 0..300 {
        rig.submit("steady", batch);
        if has_light_tenant && batch % 10 == 0 {
            rig.submit("light", 1000 + batch);
        }
        rig.wait_beside_it(100 * MILLISECOND);
    }
    (0..300).filter(|&batch| rig.is_live(batch)).count()
}

#[test]
fn a_dear_job_on_an_eighth_of_the_fleet_keeps_no_tenant_from_the_rest() {
    assert!(backlog_of_a_steady_tenant(false, true) <= 10);
    let left = [false, true].map(|has_light| backlog_of_a_steady_tenant(true, has_light));
    assert!(left.iter().all(|&it| it <= 10), "{left:?} wait beside idle workers");
}

/// The large job's answers go nowhere, as when its blame is slow. Two tenants send ten jobs a second.
#[test]
fn nor_does_a_large_job_that_stands_still() {
    let mut rig = Rig::warm(Tuning::default(), 128, 32);
    let large = rig.submit("large", DEAR);
    (large.workload.keys.cut.0[0], large.set_aside) = (1, (0..32).map(address).collect());
    large.workload.steps[0].estimate = SECOND;
    rig.chunks = 4;
    for batch in 0..400 {
        rig.submit(["steady", "other"][batch as usize % 2], batch).workload.steps[1].estimate =
            SECOND;
        rig.wait(50 * MILLISECOND);
    }
    assert!(rig.is_live(DEAR) && rig.jobs.len() <= 30, "{}", rig.jobs.len());
}

/// The flood waits behind its own tenant's jobs, which stand still and are as many as it may have.
#[test]
fn a_flood_gains_no_turns_from_waiting_for_its_own_tenant() {
    let mut rig = Rig::warm(Tuning::default(), 4, 16);
    rig.chunks = 1;
    for batch in 500..532 {
        let blocker = rig.submit("flood", batch);
        (blocker.workload.keys.cut.0[0], blocker.set_aside) = (1, (0..16).map(address).collect());
        blocker.workload.steps.iter_mut().for_each(|step| step.estimate = 1);
    }
    rig.chunks = 4;
    (1000..1200).for_each(|batch| _ = rig.submit("flood", batch));
    for batch in 0..100 {
        rig.submit("steady", batch);
        rig.wait(100 * MILLISECOND);
    }
    rig.wait(SECOND);
    assert!(!rig.is_live(99) && rig.is_live(1000));
    rig.jobs.retain(|_, job| job.workload.job.batch >= 1000);
    rig.submit("steady", 100);
    while rig.is_live(100) {
        rig.wait(MILLISECOND);
    }
    let passed = (1000..1200).filter(|&batch| !rig.is_live(batch)).count();
    assert!(passed <= 16, "{passed}");
}

/// If the long job held the front of the queue, the flood's turns would begin 10 s in the past.
#[test]
fn a_flood_gains_no_turns_from_the_time_that_a_long_job_has_run() {
    let [without, with] = [false, true].map(|has_dear_job| {
        let mut rig = Rig::warm(Tuning::default(), 4, 16);
        if has_dear_job {
            rig.submit_a_dear_job();
        }
        for batch in 0..100 {
            rig.submit("steady", batch);
            rig.wait_beside_it(100 * MILLISECOND);
        }
        rig.wait_beside_it(3 * SECOND);
        assert!(!rig.is_live(99));
        (1000..1200).for_each(|batch| _ = rig.submit("flood", batch));
        rig.wait_beside_it(MILLISECOND);
        rig.submit("steady", 100);
        while rig.is_live(100) {
            rig.wait_beside_it(MILLISECOND);
        }
        (1000..1200).filter(|&batch| !rig.is_live(batch)).count()
    });
    assert!(without <= 16, "{without}");
    assert!(with <= 16, "it waited for {with} jobs of the flood, and not {without}");
}

#[test]
fn strangers_who_take_no_work_are_not_counted_again_for_each_job() {
    const CROWD: usize = 16_000;
    for is_draining in [false, true] {
        let [without, with] = [0, CROWD].map(|crowd| {
            let mut rig = Rig::warm(Tuning::default(), 4, 32);
            for stranger in (100..100 + crowd).map(address) {
                rig.scheduler.join(stranger, Newcomer::default()).unwrap();
                if is_draining {
                    rig.scheduler.draining(stranger);
                }
            }
            rig.wait(2 * SECOND);
            let before = rig.scheduler.work();
            (0..100).for_each(|batch| _ = rig.submit("north", batch));
            assert!(rig.finish() < 4 * SECOND);
            rig.scheduler.work() - before
        });
        // Three regular censuses at most fall within that time.
        assert!(with <= without + 4 * CROWD as u64, "{with} against {without}");
    }
}

/// The bound of docs/scheduling.md for a lone job, with two honest workers computing each request.
fn bound(chunks: u64, honest: u64, stalling: u64) -> Time {
    let limits = Tuning::default().acceptable;
    let wait = limits.round_trip + (KEY_BYTES + 1) * SECOND / limits.link_bytes_per_s;
    let doublings = u64::from((stalling + 2).next_power_of_two().ilog2()).max(2);
    let allowances = STEPS
        .iter()
        .enumerate()
        .map(|(barrier, step)| wait + 2 * (step + if barrier > 0 { 4 * HEAVY / 10 } else { 0 }));
    allowances.sum::<Time>() * (1 + doublings + 2 * chunks.div_ceil(honest))
}

/// To the highest who may be asked.
#[derive(Debug)]
struct ToAttackers;

impl Placement for ToAttackers {
    fn choose(&self, _: usize, _: u32, workers: &[Address]) -> Option<Address> {
        workers.last().copied().filter(|worker| *worker >= address(4))
    }
}

/// Four workers are honest, and as slow as is acceptable. Sixty are proven, control placement, and stall.
fn time_under_attack(mut attack: impl FnMut(&mut Rig)) -> (Time, Rig) {
    let tuning = Tuning { placement: Some(Arc::new(ToAttackers)), ..Tuning::default() };
    let mut rig = Rig::new(tuning, 4, 64);
    (0..4).for_each(|it| rig.join(it, Habit::Answers).slowness = 2);
    (4..64).for_each(|it| _ = rig.join(it, Habit::SitsPolitely));
    rig.wait(SECOND);
    let start = rig.now;
    rig.submit("north", 0);
    while rig.is_live(0) && rig.now < start + 120 * SECOND {
        rig.wait(MILLISECOND);
        attack(&mut rig);
    }
    (rig.now - start, rig)
}

#[test]
fn proven_workers_who_pass_a_request_around_neither_break_the_bound_nor_make_the_leader_compute() {
    for why in [HandedBack::Otherwise, HandedBack::InputUnavailable] {
        for held in [0, 15, 240, 450, 1400].map(|it| it * MILLISECOND) {
            let (time, rig) = time_under_attack(|rig| rig.hand_back(4..64, held, why));
            assert!(time <= bound(4, 4, 60), "{why:?} after {held}: {time}");
            let gave_up = rig.commands.iter().any(|it| matches!(it, Command::GiveUp { .. }));
            assert!(!gave_up, "{why:?} after {held}");
        }
    }
}

#[test]
fn nor_do_those_who_reconnect_to_seem_idle_and_claim_every_chunk() {
    for period in [20, 260, 900].map(|it| it * MILLISECOND) {
        let (time, _) = time_under_attack(|rig| {
            for number in 4..64 {
                if rig.now % period == 0 && !rig.hand(number).queue.is_empty() {
                    rig.leave(number);
                    let chunks = (0..4).map(|chunk| (Rig::run_id(0), chunk)).collect();
                    rig.join_with(number, Habit::SitsPolitely, 0..4, chunks);
                }
            }
        });
        assert!(time <= bound(4, 4, 60), "every {period}: {time}");
    }
}

#[test]
fn a_backlog_gets_few_copies_when_the_whole_fleet_becomes_ten_times_as_slow() {
    for tenants in [1, 20] {
        let mut rig = Rig::warm(Tuning::default(), 12, 16);
        (0..20).for_each(|batch| _ = rig.submit(&format!("tenant-{}", batch % tenants), batch));
        rig.wait(SECOND);
        (0..16).for_each(|it| rig.hand(it).slowness = 10);
        rig.finish();
        let (sent, needed) = (rig.sent.len(), 20 * 12 * STEPS.len());
        assert!(sent <= needed + needed / 10, "{sent} for {needed}");
    }
}

/// The attackers first answer a backlog ten times too slowly, and then stall.
#[test]
fn slow_attackers_cannot_stretch_allowances_beside_one_honest_worker() {
    let [alone, beside] = [10, 2].map(|slowness| {
        let mut rig = Rig::warm(Tuning::default(), 16, 16);
        (0..16).for_each(|it| rig.hand(it).slowness = if it == 0 { slowness } else { 10 });
        (0..6).for_each(|batch| _ = rig.submit("north", batch));
        rig.finish();
        rig.wait(2 * SECOND);
        (0..16).for_each(|it| rig.hand(it).habit = Habit::Sits);
        let start = rig.now;
        rig.submit("north", 6);
        while rig.scheduler.books().overdue.is_empty() {
            rig.wait(MILLISECOND);
        }
        rig.now - start
    });
    let limits = Tuning::default().acceptable;
    let allowance = limits.round_trip + KEY_BYTES * SECOND / limits.link_bytes_per_s + 2 * HEAVY;
    assert!(beside <= allowance + 2 * MILLISECOND && alone > 2 * allowance, "{beside} {alone}");
}

#[test]
fn a_third_of_a_shared_fleet_cannot_hold_jobs_by_using_up_their_budget_of_hedges() {
    // A large slice is downloaded, which excuses a miss.
    for slice_bytes in [1, 300_000] {
        let mut rig = Rig::warm(Tuning::default(), 16, 16);
        (11..16).for_each(|it| rig.hand(it).habit = Habit::SitsPolitely);
        for batch in (0..60).step_by(2) {
            rig.submit("north", batch).slice_bytes.fill(slice_bytes);
            rig.submit("south", batch + 1).slice_bytes.fill(slice_bytes);
            rig.wait(SECOND);
            assert!((0..batch).all(|earlier| !rig.is_live(earlier)), "{slice_bytes}: {batch}");
        }
        let needed = 60 * 16 * STEPS.len();
        assert!(rig.sent.len() <= needed + needed / 10, "{} for {needed}", rig.sent.len());
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn proven_workers_that_were_all_slow_keep_no_request_from_an_idle_stranger() {
    let mut rig = Rig::warm(Tuning::default(), 4, 4);
    (0..4).for_each(|it| rig.hand(it).slowness = 20);
    rig.prove(0);
    rig.wait(2 * SECOND);
    (0..4).for_each(|it| rig.hand(it).habit = Habit::Sits);
    rig.submit("north", 1);
    rig.wait(10 * MILLISECOND);
    let joined = rig.now;
    rig.join(99, Habit::Answers);
    rig.wait(10 * SECOND);
    let wait = rig.sent.iter().find(|it| it.worker == address(99)).unwrap().at - joined;
    assert!(wait < SECOND, "known issue: it was asked after {wait} µs");
}

/// The slow workers are not late by their own pace, so nothing else wakes the run.
#[test]
fn a_request_is_overdue_within_two_draws_of_the_end_of_a_stretch() {
    for delay in (700..770).step_by(10) {
        let mut rig = Rig::new(Tuning::default(), 4, 5);
        (0..4).for_each(|it| rig.join(it, Habit::Answers).slowness = 20);
        rig.warm_up();
        rig.submit("north", 0);
        rig.wait(delay * MILLISECOND);
        assert!(rig.scheduler.books().overdue.is_empty());
        rig.join(4, Habit::Answers);
        rig.wait(40 * MILLISECOND);
        assert_eq!(rig.scheduler.books().overdue.len(), 4, "after {delay} ms");
    }
}
