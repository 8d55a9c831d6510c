//! A leader that stands still.

use shardproof_scheduler::{MILLISECOND, SECOND, Time, Tuning};

use crate::rig::{HEAVY, Habit, Rig, address};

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
fn the_time_that_an_answer_waits_in_its_queue_is_not_the_workers() {
    let mut rig = Rig::warm(Tuning::default(), 1, 1);
    for batch in 0..20 {
        let request = rig.submit("north", batch).request(0);
        rig.wait(MILLISECOND);
        let (.., ready) = rig.hand(0).queue.remove(0);
        rig.now = ready + HEAVY + 50 * MILLISECOND;
        rig.scheduler.at(rig.now).heard_at(ready + HEAVY).answered(address(0), request).unwrap();
        rig.jobs.clear();
        rig.wait(MILLISECOND);
    }
    let speed = rig.scheduler.workers().next().unwrap().speed;
    assert!(speed > 0.95, "{speed}");
}
