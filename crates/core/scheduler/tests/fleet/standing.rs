//! Strangers, juniors and the proven.

use shardproof_scheduler::{MILLISECOND, Presence, SECOND, Standing, Tuning, Vouched};

use crate::rig::{Habit, Rig, address};

#[test]
fn a_crowd_of_strangers_gets_a_bounded_part_of_a_job_and_no_hedge() {
    let mut rig = Rig::warm(Tuning::default(), 16, 8);
    let clean = rig.prove(0);
    (8..200).for_each(|number| _ = rig.join(number, Habit::Sits));
    rig.wait(100 * MILLISECOND);
    for batch in 1..4 {
        assert!(rig.prove(batch) < 3 * clean);
        let strangers = rig.shares(|sent| sent.batch == batch && sent.worker >= address(8));
        assert!((1..=4).contains(&strangers.len()), "{strangers:?}");
    }
}

#[test]
fn a_newcomer_is_tried_in_its_turn_however_far_it_is_and_however_many_come_after_it() {
    let mut rig = Rig::warm(Tuning::default(), 16, 16);
    (20..23).for_each(|number| _ = rig.join(number, Habit::SitsPolitely));
    rig.wait(10 * MILLISECOND);
    rig.join(99, Habit::Answers).round_trip = 200 * MILLISECOND;
    rig.wait(SECOND);
    for batch in 0..5 {
        (0..10).for_each(|number| _ = rig.join(30 + 10 * batch + number, Habit::SitsPolitely));
        rig.prove(batch as u64);
    }
    let tried: Vec<_> = rig.sent.iter().filter(|sent| sent.worker == address(99)).collect();
    assert!(
        !tried.is_empty() && tried.iter().all(|sent| sent.barrier == 0),
        "it slows one barrier only"
    );
    assert!(rig.scheduler.workers().any(|it| it.address == address(99) && it.answered > 0));
}

#[test]
fn strangers_who_sit_or_claim_chunks_do_not_keep_their_places_in_the_line() {
    let mut rig = Rig::warm(Tuning::default(), 8, 4);
    (10..14).for_each(|number| {
        _ = rig.join_with(number, Habit::Sits, 0..8, vec![(Rig::run_id(77), 0)])
    });
    rig.wait(10 * MILLISECOND);
    rig.join(99, Habit::Answers);
    (0..6).for_each(|batch| _ = rig.prove(batch));
    assert!(rig.shares(|_| true).contains_key(&address(99)));
}

#[test]
fn after_a_failed_proof_juniors_are_passed_over_unless_the_seniors_are_too_few() {
    for (seniors, attempt, asked) in [(6, 1, 8), (6, 2, 6), (1, 2, 8)] {
        // One is proven, but only just.
        let since = (0..seniors).map(|number| (address(number), 0)).chain([(address(7), 99)]);
        let proven = since.take(if seniors > 1 { 9 } else { 1 }).collect();
        let mut rig =
            Rig::with(Tuning::default(), 24, Standing { proven, proofs: 100, left: [].into() });
        (0..8).for_each(|number| _ = rig.join(number, Habit::Answers));
        rig.wait(SECOND);
        rig.submit("north", 0).attempt = attempt;
        rig.finish();
        assert_eq!(rig.shares(|_| true).len(), asked, "{seniors} seniors, attempt {attempt}");
    }
}

#[test]
fn juniors_who_hold_a_third_of_the_chunks_get_one_rerun() {
    for (attempt, asked) in [(2, 9), (3, 5)] {
        let proven = (0..9).map(|number| (address(number), if number < 5 { 0 } else { 99 }));
        let standing = Standing { proven: proven.collect(), proofs: 100, left: [].into() };
        let mut rig = Rig::with(Tuning::default(), 18, standing);
        (0..9).for_each(|number| _ = rig.join(number, Habit::Answers));
        rig.wait(SECOND);
        rig.submit("north", 0);
        rig.wait(MILLISECOND);
        rig.jobs.values_mut().for_each(|job| job.attempt = attempt);
        rig.sent.clear();
        rig.finish();
        assert_eq!(rig.shares(|sent| sent.barrier == 1).len(), asked, "attempt {attempt}");
    }
}

#[test]
fn only_a_proven_worker_is_believed_to_be_fast() {
    let mut rig = Rig::new(Tuning::default(), 16, 4);
    (0..5).for_each(|number| {
        rig.join(number, Habit::Answers).slowness = if number < 3 { 4 } else { 1 }
    });
    rig.warm_up();
    let speeds: Vec<_> = rig.scheduler.workers().map(|worker| worker.speed.round()).collect();
    assert_eq!(speeds, [1.0, 1.0, 1.0, 4.0, 1.0]);
}

#[test]
fn verified_work_is_forgotten_once_its_worker_has_long_been_gone() {
    const RETENTION: u64 = 600 * SECOND;
    let [never_returns, stays, leaves] = [0, 1, 2].map(address);
    let mut rig = Rig::new(Tuning::default(), 1, 1);
    (1..3).for_each(|number| _ = rig.join(number, Habit::Answers));
    let vouched = rig.scheduler.vouch_for([stays, leaves].into());
    assert_eq!(vouched, Vouched { added: vec![(stays, 10), (leaves, 10)], forgotten: Vec::new() });
    rig.scheduler.at(RETENTION / 2).pong(leaves);
    rig.leave(2);
    let mut forgotten_by_a_proof_at = |now| {
        rig.now = now;
        rig.wait(MILLISECOND);
        rig.scheduler.vouch_for([stays].into()).forgotten
    };
    assert_eq!(forgotten_by_a_proof_at(RETENTION - SECOND), []);
    assert_eq!(forgotten_by_a_proof_at(RETENTION + SECOND), [never_returns]);
    assert_eq!(forgotten_by_a_proof_at(2 * RETENTION), [leaves]);
}

#[test]
fn a_leader_notes_who_has_left_it_and_who_is_back_unless_it_hears_nobody() {
    let mut rig = Rig::new(Tuning::default(), 1, 4);
    (0..3).for_each(|number| _ = rig.join(number, Habit::Answers));
    let noted = |rig: &mut Rig, time| {
        rig.wait(time);
        let notes = [(); 3].map(|()| rig.scheduler.note_presence()).into_iter().flatten();
        Vec::from_iter(notes.map(|Presence { worker, has_left, .. }| (worker, has_left)))
    };
    assert_eq!(noted(&mut rig, SECOND), [], "the fourth may yet come");
    rig.leave(0);
    assert_eq!(noted(&mut rig, SECOND), [(address(0), true)]);
    assert_eq!(noted(&mut rig, 9 * SECOND), [(address(3), true)]);
    rig.join(0, Habit::Answers);
    assert_eq!(noted(&mut rig, SECOND), [(address(0), false)]);
    rig.leave(0);
    assert_eq!(rig.scheduler.note_presence(), []);
    (1..3).for_each(|number| rig.leave(number));
    assert_eq!(noted(&mut rig, 20 * SECOND), []);
}

#[test]
fn a_newcomer_keeps_its_place_through_floods_of_junk_that_hold_all_strangers_back() {
    let mut rig = Rig::warm(Tuning::default(), 8, 4);
    rig.scheduler.hold_strangers(true);
    rig.join(99, Habit::Answers);
    rig.wait(SECOND);
    (100..400).for_each(|number| _ = rig.join(number, Habit::SitsPolitely));
    rig.prove(0);
    assert_eq!(rig.shares(|_| true).len(), 4);
    rig.scheduler.hold_strangers(false);
    rig.prove(1);
    assert!(rig.shares(|_| true).contains_key(&address(99)));
}
