//! When the leader is asked to answer in the workers' place.

use shardproof_scheduler::{Command, MILLISECOND, SECOND, Time, Tuning};

use crate::rig::{Habit, Rig};

fn has_asked_the_leader(rig: &Rig) -> bool {
    rig.commands.iter().any(|it| matches!(it, Command::LastResort { .. }))
}

/// The whole seconds until the leader is asked, if the lone worker sits from this time on.
fn seconds_held(answers_for: Time) -> u64 {
    let mut rig = Rig::warm(Tuning::default(), 4, 1);
    rig.submit("north", 0);
    rig.wait(answers_for);
    rig.hand(0).habit = Habit::Sits;
    let is_asked = |_: &u64| {
        rig.wait(SECOND);
        has_asked_the_leader(&rig)
    };
    (0..100).find(is_asked).expect("the job waits for ever")
}

#[test]
fn a_run_is_held_for_ten_seconds_or_for_a_minute_if_it_has_had_no_answer() {
    assert_eq!([150 * MILLISECOND, 0].map(seconds_held), [11, 61]);
}

#[test]
fn short_holds_add_up() {
    let mut rig = Rig::warm(Tuning::default(), 4, 1);
    rig.submit("north", 0);
    let is_asked = [0; 3].map(|_| {
        rig.hand(0).habit = Habit::Answers;
        rig.wait(110 * MILLISECOND);
        rig.hand(0).habit = Habit::Sits;
        rig.wait(5 * SECOND);
        has_asked_the_leader(&rig)
    });
    assert_eq!(is_asked, [false, false, true]);
}

#[test]
fn a_backlog_puts_no_work_on_the_leader_however_long_its_requests_are_queued() {
    let mut rig = Rig::warm(Tuning::default(), 8, 2);
    rig.submit("south", 1000);
    rig.wait(150 * MILLISECOND);
    (0..100).for_each(|batch| _ = rig.submit(&format!("tenant-{batch}"), batch));
    assert!(rig.finish() > 60 * SECOND && !has_asked_the_leader(&rig));
}
