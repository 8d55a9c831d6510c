//! A leader that stands still, or hears no worker.

use shardproof_scheduler::{MILLISECOND, SECOND, Time, Tuning};

use crate::rig::{Habit, Rig, address};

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

#[test]
fn it_is_deserted_only_once_a_job_has_waited_through_the_silence() {
    for is_lent_first in [true, false] {
        let mut rig = Rig::warm(Tuning::default(), 1, 2);
        rig.hand(1).habit = Habit::Sits;
        rig.leave(0);
        for lends in [is_lent_first, !is_lent_first] {
            rig.wait(10 * SECOND);
            if lends {
                rig.leave(1);
                rig.scheduler.forget(address(1));
            } else {
                rig.submit("north", 0);
            }
        }
        rig.wait(7 * SECOND);
        assert!(!rig.scheduler.is_deserted(8 * SECOND));
        rig.wait(2 * SECOND);
        assert!(rig.scheduler.is_deserted(8 * SECOND));
    }
}
