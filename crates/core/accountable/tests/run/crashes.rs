//! A coordinator that dies after any save, and may lose the body of its last record.

use shardproof_accountable::Part;

use crate::bench::{Bench, CHUNKS, HONEST, Says, Turn, address};

#[test]
fn a_crash_asks_nothing_again_unless_a_body_is_lost_and_never_changes_a_challenge() {
    for loses_bodies in [false, true] {
        let mut bench = Bench { lifetime: 1, loses_bodies, ..Bench::new() };
        bench.run(|_| (HONEST, Says::Truth)).unwrap();
        let requests = bench.barriers() * CHUNKS as usize;
        assert_eq!(bench.asked.len() > requests, loses_bodies);
        assert!(bench.shown.values().all(|queries| queries.len() == 1) && bench.read.is_empty());
        let journal = bench.journal();
        assert_eq!(
            journal.lines(true).iter().filter(|line| line.part == Part::Used).count(),
            requests
        );
    }
}

#[test]
fn a_worker_that_changes_its_answer_after_a_crash_is_convicted_and_sees_no_new_challenge() {
    let mut bench = Bench { lifetime: 1, loses_bodies: true, ..Bench::new() };
    let adapts = |turn: &Turn| turn.by(1, if turn.life > 0 { Says::Garbage } else { Says::Truth });
    bench.run(|turn| if turn.chunk == 5 { adapts(turn) } else { (HONEST, Says::Truth) }).unwrap();
    assert_eq!((&bench.convicts, bench.journal().attempt()), (&[address(1)].into(), 1));
    assert!(bench.shown.values().all(|queries| queries.len() == 1));
}

/// Whoever is asked again tells the truth, repeats the lie, or cannot answer.
#[test]
fn a_lie_that_is_lost_with_its_body_convicts_its_signer_before_any_challenge_changes() {
    let barriers = Bench::new().barriers();
    for (wrong, again) in (0..barriers - 1).flat_map(|at| {
        [(HONEST, Says::Truth), (1, Says::Truth), (2, Says::Garbage), (HONEST, Says::Nothing)]
            .map(|it| (at, it))
    }) {
        let mut bench = Bench { lifetime: wrong + 1, loses_bodies: true, ..Bench::new() };
        let script = |turn: &Turn| match (turn.life, turn.attempt, turn.barrier, turn.chunk) {
            (0, _, barrier, 5) if barrier == wrong => (1, Says::Garbage),
            (1, 1, barrier, 5) if barrier == wrong => turn.by(again.0, again.1),
            _ => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        assert!(bench.convicts.contains(&address(1)), "{wrong}, {again:?}");
        assert!(!bench.convicts.contains(&address(HONEST)) && bench.rewinds() == [wrong]);
    }
}

#[test]
fn many_lost_lies_of_one_key_cost_one_replay() {
    let mut bench = Bench { lifetime: 1, loses_bodies: true, ..Bench::new() };
    bench
        .run(|turn| if turn.life == 0 { (1, Says::Garbage) } else { (HONEST, Says::Truth) })
        .unwrap();
    assert_eq!((bench.convicts, bench.read), ([address(1)].into(), vec![0]));
}

#[test]
fn what_blame_has_settled_stays_settled_through_crashes() {
    let rewinds = [usize::MAX, 1, 2, 3].map(|lifetime| {
        let mut bench = Bench { lifetime, ..Bench::new() };
        let says = |turn: &Turn| if turn.attempt <= 10 { Says::Garbage } else { Says::Truth };
        bench.run(|turn| (turn.attempt as u8, says(turn))).unwrap();
        bench.rewinds()
    });
    assert!(rewinds[0].len() > 6 && rewinds.iter().all(|each| *each == rewinds[0]), "{rewinds:?}");
}

#[test]
fn a_key_that_is_convicted_of_a_lost_lie_loses_its_earlier_answers_too() {
    let mut bench = Bench { lifetime: 4, loses_bodies: true, ..Bench::new() };
    let script = |turn: &Turn| match (turn.life, turn.barrier, turn.chunk) {
        (0, 0, 2) | (0, 3, 5) => (1, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!((bench.rewinds(), bench.convicts), (vec![0], [address(1)].into()));
}

/// The next attempt has other challenges there, and a line that cannot be sampled is not paid.
#[test]
fn the_honest_answers_that_were_lost_beside_that_lie_can_still_be_sampled() {
    let mut bench = Bench { lifetime: 4, loses_bodies: true, ..Bench::new() };
    let script = |turn: &Turn| match (turn.life, turn.barrier, turn.chunk) {
        (0, 0, 2) | (0, 3, 5) => (1, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    let (journal, queries) = (bench.journal(), bench.journal().queries(&bench.assignment));
    let mut lost = journal.lines(true);
    lost.retain(|line| line.worker == address(HONEST) && line.lost.is_some());
    let known = lost.iter().filter_map(|line| line.request(&bench.assignment, &queries));
    assert_eq!([lost.len(), known.count()], [CHUNKS as usize - 1; 2]);
}

#[test]
fn whoever_gives_a_lost_answer_again_has_a_line_beside_its_first_signers() {
    let mut bench = Bench { lifetime: 2, loses_bodies: true, ..Bench::new() };
    bench.run(|turn| (turn.life as u8, Says::Truth)).unwrap();
    let (journal, requests) = (bench.journal(), bench.barriers() * CHUNKS as usize);
    let lines = journal.lines(true);
    assert!(bench.asked.len() > requests && !lines.iter().any(|line| line.needs_sample()));
    let used = lines.iter().filter(|line| line.part == Part::Used).count();
    assert_eq!((lines.len(), used), (bench.asked.len(), requests));
}
