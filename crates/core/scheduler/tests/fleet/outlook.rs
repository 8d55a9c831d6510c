//! What is told to those who size the fleet, and how they take workers out of it.

use shardproof_scheduler::{MILLISECOND, SECOND, Time, Tuning};

use crate::rig::{Habit, Rig, STEPS, address};

#[test]
fn work_moves_from_queued_to_done_as_it_is_answered() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    let job = 16 * STEPS.iter().sum::<Time>();
    (0..10).for_each(|batch| _ = rig.submit("south", batch));
    for _ in 0..60 {
        rig.wait(100 * MILLISECOND);
        let outlook = rig.scheduler.outlook();
        let south = outlook.tenants.iter().find(|it| it.tenant == "south").unwrap();
        assert_eq!((outlook.cores, south.jobs), (8, rig.jobs.len()));
        assert!((south.work + south.done).abs_diff(10 * job) < job, "{south:?}");
        assert!(south.job.abs_diff(job) < job / 10 && (south.work == 0) == rig.jobs.is_empty());
    }
    assert!(rig.jobs.is_empty());
}

#[test]
fn idle_strangers_and_then_far_workers_are_spared_first() {
    let mut rig = Rig::new(Tuning::default(), 1, 3);
    (0..3).for_each(|it| rig.join(it, Habit::Answers).round_trip = [2, 2, 90][it] * MILLISECOND);
    rig.warm_up();
    rig.submit("north", 0);
    rig.wait(MILLISECOND);
    rig.join(3, Habit::Answers);
    let all = rig.scheduler.sparest();
    assert_eq!([all[0].address, all[1].address], [3, 2].map(address));
    assert_eq!((all[3].address, all[3].is_idle), (rig.sent[0].worker, false));
    assert!(!rig.scheduler.is_idle(all[3].address) && rig.scheduler.is_idle(address(9)));
    assert_eq!([3, 3].map(|it| rig.scheduler.vouch(address(it), 4)), [Some(6), None]);
    assert!(rig.scheduler.sparest().iter().any(|it| (it.address, it.age) == (address(3), Some(4))));
}

#[test]
fn a_resting_worker_is_asked_nothing_and_a_leaving_one_ends_the_runs_that_it_has() {
    let mut rig = Rig::warm(Tuning::default(), 8, 4);
    rig.submit("north", 0);
    rig.wait(MILLISECOND);
    rig.scheduler.rest(address(0), true);
    rig.scheduler.leaving(address(1), true);
    rig.finish();
    rig.prove(1);
    let asked = |rig: &Rig, worker, batch, barrier| {
        let sent = rig.shares(|it| (it.batch, it.barrier) == (batch, barrier));
        sent.contains_key(&address(worker))
    };
    assert!(!asked(&rig, 0, 0, 1) && asked(&rig, 1, 0, 5));
    assert!(!asked(&rig, 0, 1, 0) && !asked(&rig, 1, 1, 0));
    assert_eq!(rig.scheduler.sparest().len(), 3);
    rig.scheduler.rest(address(0), false);
    rig.scheduler.leaving(address(1), false);
    rig.wait(SECOND);
    rig.prove(2);
    assert!(asked(&rig, 0, 2, 0) && asked(&rig, 1, 2, 0));
}
