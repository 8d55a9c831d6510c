//! A leader that stands still.

use shardproof_scheduler::{MILLISECOND, SECOND, Time, Tuning};

use crate::rig::{Habit, Rig};

/// Its orders leave only afterwards.
fn stand_still(rig: &mut Rig, time: Time) {
    rig.now += time;
    rig.hands.values_mut().flat_map(|hand| &mut hand.queue).for_each(|(.., ready)| *ready += time);
}

#[test]
fn it_copies_no_request_and_blames_no_worker_for_that() {
    let mut rig = Rig::warm(Tuning::default(), 8, 32);
    rig.submit("north", 0);
    rig.wait(10 * MILLISECOND);
    stand_still(&mut rig, 5 * SECOND);
    rig.finish();
    assert_eq!(rig.sent.iter().filter(|it| it.barrier == 0).count(), 8);
    assert!(rig.scheduler.workers().all(|it| it.late == 0));
}

#[test]
fn one_that_keeps_standing_still_gets_past_a_worker_who_sits() {
    let mut rig = Rig::warm(Tuning::default(), 8, 8);
    rig.hand(0).habit = Habit::Sits;
    rig.submit("north", 0);
    for _ in 0..100 {
        rig.wait(10 * MILLISECOND);
        rig.now += SECOND;
    }
    assert!(rig.jobs.is_empty());
}
