//! The backstop by itself: placement gives every request to worker 0, or to nobody.

use std::sync::Arc;

use shardproof_accountable::Address;
use shardproof_scheduler::{
    Acceptable, Books, Command, HandedBack, Key, MILLISECOND, Overdue, Placement, SECOND, Time,
    Tuning,
};

use crate::rig::{HEAVY, Habit, KEY_BYTES, LIGHT, Rig, STEPS, address, key};

#[derive(Debug)]
struct ToFirst;

impl Placement for ToFirst {
    fn choose(&self, _: usize, _: u32, workers: &[Address]) -> Option<Address> {
        workers.iter().copied().find(|worker| *worker == address(0))
    }
}

/// To the lowest whom the run has not set aside.
#[derive(Debug)]
struct ToLowest;

impl Placement for ToLowest {
    fn choose(&self, _: usize, _: u32, workers: &[Address]) -> Option<Address> {
        workers.first().copied()
    }
}

/// To the worker with the chunk's number.
#[derive(Debug)]
struct ByChunk;

impl Placement for ByChunk {
    fn choose(&self, _: usize, chunk: u32, workers: &[Address]) -> Option<Address> {
        workers.iter().copied().find(|worker| *worker == address(chunk as usize))
    }
}

/// A round trip, a key, and twice the first step.
const ALLOWANCE: Time = 300 * MILLISECOND + 500 * MILLISECOND + 2 * HEAVY;
const LOOK: Time = 30 * MILLISECOND;

fn rigged(chunks: u32, proven: usize, habits: impl IntoIterator<Item = Habit>) -> Rig {
    placed(Arc::new(ToFirst), chunks, proven, habits)
}

fn placed(
    placement: Arc<dyn Placement>,
    chunks: u32,
    proven: usize,
    habits: impl IntoIterator<Item = Habit>,
) -> Rig {
    let acceptable = Acceptable {
        slowness: 2.0,
        link_bytes_per_s: 2 * KEY_BYTES,
        round_trip: 300 * MILLISECOND,
    };
    let tuning = Tuning { placement: Some(placement), acceptable, ..Tuning::default() };
    let mut rig = Rig::new(tuning, chunks, proven);
    habits.into_iter().enumerate().for_each(|(number, habit)| _ = rig.join(number, habit));
    rig.wait(SECOND);
    rig.submit("north", 0);
    rig
}

#[test]
fn copies_double_with_each_allowance_and_not_before() {
    for proven in [0, 40] {
        let mut rig = rigged(1, proven, [Habit::Sits; 40]);
        rig.wait(LOOK);
        for copies in [(1, 3), (3, 7), (7, 15), (15, 31)] {
            rig.wait(ALLOWANCE - 2 * LOOK);
            let before = rig.sent.len();
            rig.wait(2 * LOOK);
            assert_eq!((before, rig.sent.len()), copies);
        }
    }
}

#[test]
fn the_bytes_of_a_slice_lengthen_the_allowance() {
    let mut rig = rigged(1, 0, [Habit::Sits; 3]);
    rig.submit("north", 0).slice_bytes.fill(KEY_BYTES);
    rig.wait(2 * SECOND);
    let expected = ALLOWANCE + 500 * MILLISECOND;
    assert!((expected..expected + LOOK).contains(&(rig.sent[1].at - rig.sent[0].at)));
}

/// The simulator's check of the backstop rests on these.
#[test]
fn the_books_list_what_is_overdue_its_copies_and_who_is_idle_or_barred() {
    let mut rig = rigged(1, 1, [Habit::Sits; 5]);
    rig.wait(ALLOWANCE - LOOK);
    assert!(rig.scheduler.books().overdue.is_empty());
    rig.wait(2 * LOOK);
    let drawn = rig.sent[1].worker;
    let request = rig.hands[&drawn].queue[0].0;
    rig.scheduler.handed_back(drawn, request, HandedBack::Otherwise);
    assert_eq!(rig.scheduler.books().overdue[0].barred, [drawn]);
    rig.wait(200 * MILLISECOND);
    let Books { overdue, idle, has_proven, .. } = rig.scheduler.books();
    let [Overdue { allowances: 1, copies: 1, barred, .. }] = &overdue[..] else {
        panic!("{overdue:?}")
    };
    assert!(*barred == [drawn] && has_proven && idle.len() == 3 && idle.contains(&(drawn, false)));
    rig.wait(50 * MILLISECOND);
    assert_eq!(rig.scheduler.books().overdue[0].barred, []);
}

#[test]
fn a_later_barrier_allows_for_rebuilding_the_chunk() {
    let mut rig = rigged(1, 0, [Habit::Answers, Habit::Sits]);
    rig.wait(HEAVY + 4 * MILLISECOND);
    rig.hand(0).habit = Habit::Sits;
    rig.wait(2 * SECOND);
    let expected = ALLOWANCE - 2 * HEAVY + 2 * (LIGHT + 4 * HEAVY / 10);
    assert!(
        (expected..expected + LOOK).contains(&(rig.sent[2].at - rig.sent[1].at)),
        "{:?}",
        rig.sent
    );
}

#[test]
fn fresh_identities_cannot_take_the_places_that_are_kept_for_the_proven() {
    let habits = [Habit::Sits, Habit::Answers].into_iter().chain([Habit::Sits; 300]);
    let mut rig = rigged(1, 2, habits);
    assert!(rig.finish() < STEPS.len() as Time * (ALLOWANCE + HEAVY));
}

#[test]
fn strangers_get_only_half_of_the_places_while_the_proven_are_busy() {
    let mut rig = rigged(1, 1, [Habit::Sits; 40]);
    rig.wait(3 * ALLOWANCE + LOOK);
    assert_eq!(rig.sent.len(), 1 + 7);
}

#[test]
fn a_fleet_with_no_idle_worker_makes_no_copies() {
    let mut rig = rigged(30, 0, [Habit::Answers]);
    rig.finish();
    assert_eq!(rig.sent.len(), 30 * STEPS.len());
}

#[test]
fn requests_take_turns_for_the_idle_workers() {
    let mut rig = rigged(6, 0, [Habit::Sits; 7]);
    rig.wait(ALLOWANCE + LOOK);
    assert!((0..6).all(|chunk| rig.sent.iter().filter(|sent| sent.chunk == chunk).count() == 2));
}

#[test]
fn a_copy_that_is_lost_or_handed_back_frees_its_place() {
    let mut rig = rigged(1, 0, [Habit::Sits; 10]);
    rig.wait(ALLOWANCE + LOOK);
    let [leaves, hands_back] =
        [1, 2].map(|at| (0..10).find(|&n| address(n) == rig.sent[at].worker).unwrap());
    rig.leave(leaves);
    rig.hand(hands_back).habit = Habit::LacksInputs;
    rig.wait(LOOK);
    assert_eq!((rig.sent.len(), rig.shares(|_| true).len()), (5, 5));
}

#[test]
fn a_worker_that_sat_for_an_allowance_is_drawn_again_only_if_nobody_else_is_idle() {
    let habits =
        [Habit::Sits].into_iter().chain([Habit::SitsPolitely; 30]).chain([Habit::Answers; 2]);
    let mut rig = rigged(1, 0, habits);
    rig.finish();
    // Those who were asked last at a barrier did not hold the request for long.
    let end = |barrier| rig.sent.iter().rfind(|sent| sent.barrier == barrier).unwrap().at;
    let sat: Vec<_> = rig
        .sent
        .iter()
        .filter(|it| it.worker != address(0) && it.at + ALLOWANCE <= end(it.barrier))
        .collect();
    assert!(!sat.is_empty());
    for early in sat {
        let again =
            rig.sent.iter().filter(|it| it.worker == early.worker && it.barrier > early.barrier);
        assert_eq!(again.count(), 0, "{early:?}");
    }
    let mut alone = rigged(1, 0, [Habit::Sits, Habit::Answers]);
    alone.hand(1).slowness = 12;
    alone.finish();
}

#[test]
fn a_request_ages_only_while_it_could_be_asked() {
    let mut rig = rigged(1, 0, []);
    rig.wait(5 * ALLOWANCE);
    (0..9).for_each(|number| _ = rig.join(number, Habit::Sits));
    rig.wait(ALLOWANCE);
    assert_eq!(rig.sent.len(), 1);
}

#[test]
fn no_copy_goes_to_a_worker_whose_answer_would_not_be_taken() {
    let mut rig = rigged(1, 0, [Habit::Sits; 5]);
    let job = rig.submit("north", 0);
    (job.is_repeat, job.signers[0], job.set_aside) = (true, Some(address(1)), [address(2)].into());
    rig.suspects.insert(address(3));
    rig.wait(2 * ALLOWANCE - LOOK);
    assert!(rig.shares(|_| true).into_keys().eq([0, 4].map(address)));
    let give_up = Command::GiveUp { run: Rig::run_id(0), chunk: 0 };
    assert!(!rig.commands.contains(&give_up));
    rig.wait(2 * LOOK);
    assert!(rig.commands.contains(&give_up), "a repeat is not waited for any longer");
}

/// The one honest worker hands each request back at first.
#[test]
fn silent_workers_cannot_hold_a_request_for_ever() {
    for (silent, proven) in (1..=8).flat_map(|silent| [(silent, 0), (silent, silent)]) {
        let mut rig = Rig::new(Tuning::default(), 16, proven);
        (0..silent).for_each(|number| _ = rig.join(number, Habit::Sits));
        rig.join(silent, Habit::LacksInputs);
        rig.submit("north", 0);
        rig.wait(10 * SECOND);
        rig.hand(silent).habit = Habit::Answers;
        rig.finish();
    }
}

/// Placement gives the first job to a sitter, and every other to the one honest worker.
#[test]
fn a_sitter_does_not_hold_a_job_while_the_honest_are_busy_with_later_ones() {
    for is_proven in [false, true] {
        let mut rig = placed(
            Arc::new(ToLowest),
            1,
            2 * usize::from(is_proven),
            [Habit::Sits, Habit::Answers],
        );
        let mut batches = 1..;
        while rig.jobs.contains_key(&Rig::run_id(0)) {
            assert!(rig.now < STEPS.len() as Time * 3 * ALLOWANCE, "{is_proven}");
            for batch in batches.by_ref().take(4 - rig.jobs.len()) {
                rig.submit(&format!("tenant-{batch}"), batch).set_aside.insert(address(0));
            }
            rig.wait(MILLISECOND);
        }
    }
}

#[test]
fn a_run_that_is_only_queued_behind_earlier_turns_gets_no_copies() {
    let mut rig = Rig::warm(Tuning::default(), 8, 4);
    (0..40).for_each(|batch| _ = rig.submit(&format!("tenant-{batch}"), batch));
    rig.finish();
    let needed = 40 * 8 * STEPS.len();
    assert!(rig.sent.len() <= needed + needed / 20, "{} for {needed}", rig.sent.len());
}

#[test]
fn a_crowd_is_given_copies_no_faster_than_a_few_links_could_download_them() {
    let mut rig = rigged(64, 1, [Habit::Sits; 400]);
    rig.wait(5 * ALLOWANCE);
    // Four links carry eight keys a second, and there is a burst of five seconds.
    let copies = rig.sent.iter().filter(|sent| sent.worker != address(0)).count();
    assert!((40..=80).contains(&copies), "{copies}");
}

/// The sitter is given eight budgets' worth of keys, and fetches none.
#[test]
fn a_spent_budget_for_keys_withholds_no_copy_on_which_the_bound_rests() {
    let mut rig = rigged(32, 9, [Habit::Sits; 9]);
    for (batch, tenant) in (0..).zip(["north", "south"]) {
        rig.submit(tenant, batch).workload.keys.chunks =
            (32..64).map(|it| vec![Key { bytes: 16 * KEY_BYTES, ..key(it) }]).collect();
    }
    let allowance = ALLOWANCE + 15 * 500 * MILLISECOND;
    let asked = [allowance - LOOK, 2 * LOOK].map(|time| {
        rig.wait(time);
        rig.shares(|_| true).len()
    });
    assert_eq!(asked, [1, 9]);
}

#[test]
fn workers_who_spend_the_budget_for_keys_delay_copies_no_longer_than_by_sitting_on_them() {
    for (are_proven, sitters, allowances) in [(false, 9, 1), (true, 1, 2), (true, 3, 3)] {
        let mut rig = placed(Arc::new(ByChunk), sitters, 0, []);
        let honest = sitters as usize;
        for number in 0..=honest {
            let habit = if number < honest { Habit::Sits } else { Habit::Answers };
            rig.join_with(number, habit, 0..0, Vec::new());
        }
        let proven = if are_proven { 0 } else { honest }..=honest;
        rig.scheduler.vouch_for(proven.map(address).collect());
        // Each download is a whole budget, and the second run makes the fleet a shared one.
        let large = |chunk| vec![Key { bytes: 64 * KEY_BYTES, ..key(chunk) }];
        rig.submit("north", 0).workload.keys.chunks = (0..sitters).map(large).collect();
        let upload = rig.submit("north", 1);
        (upload.is_acknowledged, upload.wanted) = (false, [].into());
        let allowance = ALLOWANCE + 63 * 500 * MILLISECOND;
        rig.wait(allowances * allowance + SECOND);
        let copy = rig.sent.iter().find(|it| it.worker == address(honest));
        assert_eq!(copy.map(|it| (it.at - rig.sent[0].at) / allowance), Some(allowances));
    }
}

#[test]
fn a_lone_worker_far_beyond_the_limits_is_not_given_a_sitters_chunks_one_at_a_time() {
    let (mut rig, delay) = (rigged(16, 0, [Habit::SitsPolitely, Habit::Answers]), 10 * SECOND);
    rig.hand(1).round_trip = delay;
    let time = rig.finish();
    assert!(time < 2 * STEPS.len() as Time * delay, "{time}");
}

#[test]
fn with_nobody_proven_no_crowd_of_later_strangers_keeps_a_request_from_one_who_has_waited() {
    let mut rig = Rig::new(Tuning::default(), 1, 0);
    (0..4).for_each(|number| _ = rig.join(number, Habit::Sits));
    rig.wait(SECOND);
    rig.join(4, Habit::Answers);
    rig.wait(SECOND);
    (5..1000).for_each(|number| _ = rig.join(number, Habit::Sits));
    rig.wait(SECOND);
    rig.prove(0);
    let ahead = rig.sent.iter().position(|sent| sent.worker == address(4)).unwrap();
    assert!(ahead <= 8, "{ahead} were asked first");
}
