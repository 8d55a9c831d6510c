//! What a large fleet, a long queue and a slow spell cost.

use shardproof_scheduler::{Command, MILLISECOND, SECOND, Tuning};

use crate::rig::{HEAVY, Habit, LIGHT, Rig, STEPS, address};

fn work_of(rig: &mut Rig, scene: impl FnOnce(&mut Rig)) -> u64 {
    let before = rig.scheduler.work();
    scene(rig);
    rig.scheduler.work() - before
}

#[test]
fn a_job_with_stragglers_costs_little_more_on_a_fleet_ten_times_as_large() {
    let [small, large] = [200, 2000].map(|workers| {
        work_of(&mut Rig::warm(Tuning::default(), 32, workers), |rig| {
            rig.submit("north", 0);
            rig.wait(MILLISECOND);
            let asked = rig.hands.values_mut().filter(|hand| !hand.queue.is_empty());
            asked.for_each(|hand| hand.habit = Habit::SitsPolitely);
            rig.wait(SECOND);
            assert!(rig.jobs.is_empty());
        })
    });
    assert!(4 * large < 5 * small, "{large} against {small}");
}

#[test]
fn runs_that_wait_in_the_queue_cost_nothing() {
    let [short, long] = [50, 5000].map(|backlog| {
        let mut rig = Rig::warm(Tuning::default(), 8, 4);
        (1000..1000 + backlog).for_each(|batch| _ = rig.submit("north", batch));
        rig.wait(MILLISECOND);
        work_of(&mut rig, |rig| rig.wait(300 * MILLISECOND))
    });
    assert_eq!(long, short);
}

#[test]
fn a_shared_fleet_that_keeps_changing_its_speeds_is_hedged_within_the_budget() {
    let mut rig = Rig::warm(Tuning::default(), 32, 16);
    (0..60).for_each(|batch| _ = rig.submit("north", batch));
    for spell in 0.. {
        (0..16).for_each(|it| rig.hand(it).slowness = if (it + spell) % 3 == 0 { 3 } else { 1 });
        rig.wait(400 * MILLISECOND);
        if rig.jobs.is_empty() {
            break;
        }
    }
    let needed = 60 * 32 * STEPS.len();
    assert!(rig.sent.len() <= needed + 3 * needed / 100, "{} for {needed}", rig.sent.len());
}

#[test]
fn a_lone_worker_that_is_far_too_slow_loses_no_work_and_is_not_shown_as_late() {
    let (mut rig, slowness) = (Rig::warm(Tuning::default(), 2, 1), 40);
    rig.hand(0).slowness = slowness;
    (0..3).for_each(|batch| _ = rig.submit(&format!("tenant-{batch}"), batch));
    let (time, work) = (rig.finish(), 3 * 2 * slowness * STEPS.iter().sum::<u64>());
    assert_eq!(rig.sent.len(), 3 * 2 * STEPS.len());
    assert!(time < work + work / 100, "{time} for {work}");
    assert!(rig.scheduler.workers().all(|it| it.late == 0));
}

#[test]
fn a_full_leader_lets_in_the_oldest_jobs_only_until_it_has_time_again() {
    let mut rig = Rig::warm(Tuning::default(), 1, 64);
    let admitted = |rig: &mut Rig| {
        rig.wait(10 * MILLISECOND);
        let runs = rig.commands.drain(..).filter_map(|command| match command {
            Command::Admitted(run) => Some(run),
            _ => None,
        });
        Vec::from_iter(runs)
    };
    admitted(&mut rig);
    rig.scheduler.note_leader(true);
    (0..60).for_each(|batch| _ = rig.submit(&format!("tenant-{batch}"), batch));
    assert_eq!(admitted(&mut rig), Vec::from_iter((0..32).map(Rig::run_id)));
    (0..12).for_each(|_| rig.scheduler.note_leader(false));
    assert_eq!(admitted(&mut rig), Vec::from_iter((32..60).map(Rig::run_id)));
}

#[test]
fn a_large_shared_fleet_takes_a_straggler_back_soon_after_it_has_recovered() {
    let (mut rig, mut batch) = (Rig::warm(Tuning::default(), 8, 40), 0);
    let mut load = |rig: &mut Rig, seconds| {
        for _ in 0..20 * seconds {
            rig.submit(&format!("tenant-{}", batch % 16), batch);
            rig.wait(50 * MILLISECOND);
            batch += 1;
        }
    };
    rig.hand(0).slowness = 20;
    load(&mut rig, 4);
    rig.hand(0).slowness = 1;
    load(&mut rig, 5);
    rig.sent.clear();
    load(&mut rig, 2);
    let shares = rig.shares(|sent| sent.barrier == 1);
    assert!(shares.get(&address(0)) > Some(&2), "{shares:?}");
}

#[test]
fn a_job_whose_upload_was_overtaken_leaves_later_jobs_their_workers_while_others_are_idle() {
    let mut rig = Rig::warm(Tuning::default(), 8, 40);
    let slow = rig.submit("north", 0);
    (slow.is_acknowledged, slow.wanted) = (false, [].into());
    rig.wait(MILLISECOND);
    (1..3).for_each(|batch| _ = rig.submit(&format!("tenant-{batch}"), batch));
    rig.wait(HEAVY + 2 * LIGHT);
    let slow = rig.jobs.get_mut(&Rig::run_id(0)).unwrap();
    (slow.is_acknowledged, slow.wanted) = (true, (0..8).collect());
    rig.wait(MILLISECOND);
    assert_eq!(rig.shares(|sent| sent.barrier == 0).len(), 3 * 8);
}
