//! What liars cost the coordinator and the fleet.

use std::collections::BTreeSet;

use shardproof_accountable::{Failure, Line, Part};

use crate::bench::{Bench, CHUNKS, HONEST, Says, Turn, address};

const LIAR: u8 = 1;
const GRABBED: u32 = 6;

fn convicts(workers: impl IntoIterator<Item = u8>) -> BTreeSet<shardproof_accountable::Address> {
    workers.into_iter().map(address).collect()
}

/// The liar takes most chunks for as long as it may.
fn grab(says: impl Fn(&Turn) -> Says) -> impl Fn(&Turn) -> (u8, Says) {
    move |turn| if turn.chunk < GRABBED { turn.by(LIAR, says(turn)) } else { (HONEST, Says::Truth) }
}

#[test]
fn an_honest_fleet_is_asked_each_request_once_and_the_coordinator_reads_no_chunk() {
    let mut bench = Bench::new();
    bench.run(|_| (HONEST, Says::Truth)).unwrap();
    assert_eq!((bench.asked.len(), bench.read.len()), (bench.barriers() * CHUNKS as usize, 0));
    let journal = bench.journal();
    assert!(
        journal.lines(true).iter().all(|line| line.part == Part::Used && line.unvouched.is_none())
    );
    assert!(journal.lines(false).iter().all(|line| line.unvouched.is_some()));
    let first_chunk = journal.lines(false).into_iter().filter(|line| line.chunk == 0);
    let bytes = first_chunk.map(|line| line.unvouched.unwrap().answer().len() as u64).sum();
    assert_eq!((journal.barriers_passed(), journal.reply_bytes()), (bench.barriers(), bytes));
}

#[test]
fn one_chunk_of_a_liar_is_replayed_and_only_its_chunks_are_asked_again_until_a_challenge_changes() {
    let last = Bench::new().barriers() - 1;
    for wrong in 0..=last {
        let mut bench = Bench::new();
        bench
            .run(grab(|turn| if turn.barrier == wrong { Says::Garbage } else { Says::Truth }))
            .unwrap();
        assert_eq!((&bench.read, &bench.read_later, bench.rewinds()), (&vec![0], &vec![], vec![0]));
        let again =
            bench.asked.iter().filter(|&&(attempt, barrier, _)| attempt == 2 && barrier <= wrong);
        let expected = (0..=wrong).flat_map(|at| (1..GRABBED).map(move |chunk| (2, at, chunk)));
        assert!(again.copied().eq(expected), "{wrong}");
        // The proof vouches for an honest chunk's wasted answers, if its helpers are the same.
        let journal = bench.journal();
        let is_unvouched = |it: &Line| it.worker == address(HONEST) && it.unvouched.is_some();
        assert_eq!(journal.lines(true).iter().any(is_unvouched), wrong == 0);
        assert_eq!(bench.convicts, convicts([LIAR]));
    }
}

#[test]
fn a_liar_that_lies_sooner_in_another_chunk_spoils_one_attempt_all_the_same() {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match (turn.chunk, turn.barrier) {
        (0, ..2) => turn.by(LIAR, Says::Truth),
        (0 | 1, _) => turn.by(LIAR, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!((bench.read.clone(), bench.rewinds()), (vec![0], vec![0]));
}

/// Garbage is quick, so it wins hedges. The chunk that is replayed may show nothing else of its signer.
#[test]
fn a_liar_that_is_convicted_of_an_opening_alone_is_not_believed_at_earlier_barriers() {
    let (mut bench, last) = (Bench::new(), Bench::new().barriers() - 1);
    let script = |turn: &Turn| match (turn.chunk, turn.barrier) {
        (1, 0) => turn.by(LIAR, Says::Garbage),
        (0 | 1, barrier) if barrier == last => turn.by(LIAR, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!((bench.read.clone(), bench.rewinds()), (vec![0, 1], vec![0]));
}

#[test]
fn false_openings_of_a_few_chunks_are_repaired_with_no_work_of_the_fleet() {
    let (mut bench, last) = (Bench::new(), Bench::new().barriers() - 1);
    let says = |turn: &Turn| if turn.barrier == last { Says::Garbage } else { Says::Truth };
    let script =
        |it: &Turn| if it.chunk < 4 { it.by(LIAR, says(it)) } else { (HONEST, Says::Truth) };
    bench.run(script).unwrap();
    assert_eq!((bench.rewinds(), bench.asked.len()), (vec![last], bench.barriers() * 8));
}

/// The chunk that is replayed shows only a false opening.
#[test]
fn a_key_spoils_one_attempt_however_many_chunks_it_has_and_wherever_it_lies() {
    let last = Bench::new().barriers() - 1;
    for (held, wrong) in
        [3, CHUNKS].into_iter().flat_map(|held| (0..last).map(move |at| (held, at)))
    {
        let mut bench = Bench::new();
        let script = |turn: &Turn| match (turn.chunk, turn.barrier) {
            (chunk, _) if chunk >= held => (HONEST, Says::Truth),
            at if at == (0, last) || at == (2, wrong) => turn.by(LIAR, Says::Garbage),
            _ => turn.by(LIAR, Says::Truth),
        };
        bench.run(script).unwrap();
        assert_eq!(bench.rewinds().len(), 1, "{held} chunks, and a lie at {wrong}");
    }
}

#[test]
fn liars_who_take_every_opening_in_turn_cost_the_coordinator_one_chunk_each() {
    let (mut bench, last) = (Bench::new(), Bench::new().barriers() - 1);
    let script = |turn: &Turn| match turn.barrier == last && turn.attempt <= 2 && turn.chunk > 0 {
        true => (turn.attempt as u8, Says::Garbage),
        false => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    // The second failure also tests the wires of the two chunks that the second liar did not get.
    assert_eq!((&bench.read, bench.rewinds()), (&vec![1, 2, 0, 1], vec![last; 2]));
    assert!(bench.read_later.len() <= 2 && bench.convicts == convicts(1..=2));
}

#[test]
fn the_run_waits_for_four_trials_and_the_other_liars_are_convicted_later() {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match turn.attempt {
        1 => (1 + turn.chunk.min(6) as u8, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!((&bench.read, &bench.read_later), (&vec![0, 1, 2, 3], &vec![4, 5, 6]));
    assert_eq!((bench.convicts.clone(), bench.journal().attempt()), (convicts(1..=7), 2));
}

#[test]
fn trials_that_the_run_did_not_wait_for_do_not_disturb_its_next_blame() {
    let [late, early] = [false, true].map(|trials_end_in_blame| {
        let mut bench = Bench { trials_end_in_blame, ..Bench::new() };
        let script = |turn: &Turn| match (turn.attempt, turn.chunk, turn.barrier) {
            (1, ..) => (1 + turn.chunk as u8, Says::Garbage),
            (2, 0, 3) => (9, Says::Garbage),
            _ => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        (bench.rewinds(), bench.read, bench.convicts)
    });
    assert_eq!(late, early);
}

#[test]
fn a_liar_that_hides_behind_another_is_found_all_the_same() {
    for second in [Says::Garbage, Says::OtherWitness] {
        let mut bench = Bench::new();
        let script = |turn: &Turn| match (turn.chunk, second) {
            (1, Says::Garbage) if turn.barrier > 0 && turn.attempt == 1 => turn.by(3, second),
            (7, Says::OtherWitness) => turn.by(3, second),
            _ => grab(|_| Says::Garbage)(turn),
        };
        bench.run(script).unwrap();
        assert_eq!(bench.convicts, convicts([LIAR, 3]), "{second:?}");
    }
}

#[test]
fn so_is_one_that_took_over_a_chunk_from_a_liar_at_the_opening() {
    let mut bench = Bench::with_two_attempts();
    let last = bench.barriers() - 1;
    let script = |turn: &Turn| match (turn.attempt, turn.chunk, last - turn.barrier) {
        (1, 0, 0) => turn.by(LIAR, Says::Garbage),
        (1, 2, 1) => turn.by(3, Says::Garbage),
        (1, 0, _) | (1, 2, 2..) => turn.by(LIAR, Says::Truth),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!(bench.convicts, convicts([LIAR, 3]));

    // Otherwise the false table cuts the attempt short, so the false opening comes in the next.
    let mut bench = Bench::new();
    let later = |turn: &Turn| match (turn.attempt, turn.chunk, last - turn.barrier) {
        (2, 0, 0) => turn.by(LIAR, Says::Garbage),
        _ => script(turn),
    };
    bench.run(later).unwrap();
    assert_eq!(bench.convicts, convicts([LIAR, 3]));
}

/// In each attempt a new identity lies once, at the first barrier that it is asked.
#[test]
fn the_worst_coalition_gets_as_many_attempts_as_there_are_barriers_and_two() {
    let (mut bench, spoiled) = (Bench::new(), std::cell::Cell::new(0));
    let script = |turn: &Turn| {
        // Two chunks at first, so that frugal blame leaves one to the fleet.
        let lies = spoiled.replace(turn.attempt) < turn.attempt
            || (turn.attempt, turn.barrier, turn.chunk) == (1, 0, 1);
        if lies { (turn.attempt as u8, Says::Garbage) } else { (HONEST, Says::Truth) }
    };
    bench.run(script).unwrap();
    let settling = 0..bench.barriers();
    assert!(
        bench.rewinds().into_iter().eq([0].into_iter().chain(settling)),
        "{:?}",
        bench.rewinds()
    );
    assert_eq!(bench.journal().attempt() as usize, bench.barriers() + 2);
    let (replays, tests) = (bench.barriers() + 1, CHUNKS as usize - 1);
    assert_eq!(bench.read.len(), replays + tests, "every chunk is tested once, and no more");
}

#[test]
fn no_mix_of_lies_gets_more_attempts_or_convicts_the_honest() {
    let mix = |seed: u32| {
        let mut bench = Bench::new();
        let script = |turn: &Turn| {
            let draw =
                |of: u32| (seed + 1).wrapping_mul(2 * of + 1).wrapping_mul(2_654_435_761) >> 24;
            let liar = 1 + (turn.attempt * CHUNKS + turn.chunk) as u8;
            match draw(draw(draw(turn.attempt) + turn.chunk) + turn.barrier as u32) % 32 {
                drawn if turn.is_repeat => {
                    (201, if drawn < 8 { Says::Nothing } else { Says::Truth })
                }
                _ if turn.chunk == seed % CHUNKS && turn.attempt < seed % 4 => {
                    turn.by(200, Says::OtherWitness)
                }
                0..3 => turn.by(liar, Says::Garbage),
                3 => turn.by(liar, Says::Malformed),
                4 => turn.by(liar, Says::OtherWitness),
                _ => (HONEST, Says::Truth),
            }
        };
        bench.run(script).unwrap();
        assert!(bench.journal().attempt() as usize <= bench.barriers() + 2, "seed {seed}");
        assert!(bench.convicts.is_disjoint(&convicts([HONEST, 201])), "seed {seed}");
        assert!(bench.rewinds().len() <= bench.convicts.len(), "seed {seed}");
    };
    // It is most of this crate's tests, so it should not keep to one core.
    std::thread::scope(|scope| {
        (0..4).for_each(|first| _ = scope.spawn(move || (first..60).step_by(4).for_each(mix)));
    });
}

#[test]
fn a_hidden_lie_is_found_when_its_barrier_is_settled_though_a_later_one_explains_the_failure() {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match (turn.chunk, turn.barrier, turn.attempt) {
        (7, ..) => turn.by(9, Says::OtherWitness),
        (0, 3, 1) | (0, 4, 2) => (turn.attempt as u8, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!(bench.rewinds(), [3, 0]);
    // Its answers fitted each other in the first attempt, but the proof has other wires.
    let is_believed = |it: &Line| it.worker == address(9) && it.is_consistent;
    assert!(!bench.journal().lines(true).iter().any(is_believed));
}

/// A false helper with a sum to fit shows only so. Here it is the statement that does not fit.
#[test]
fn before_the_helpers_are_settled_they_are_tested_if_and_only_if_their_sums_do_not_cancel() {
    for (wrong, shift, passes) in [(1, 0, 1), (3, 0, 1), (0, 1, 1), (1, 1, 2), (3, 1, 2)] {
        let mut bench = Bench { max_attempts: 1, ..Bench::new() };
        bench.assignment.public[0] += shardproof_verifier::Fr::from(shift);
        let says = |turn: &Turn| {
            if (turn.chunk, turn.barrier) == (0, wrong) { Says::Garbage } else { Says::Truth }
        };
        assert_eq!(bench.run(|turn| (LIAR, says(turn))), Err(Failure::TooManyAttempts(1)));
        assert_eq!(bench.read.len(), 1 + passes * (CHUNKS as usize - 1), "{wrong}, {shift}");
    }
}

#[test]
fn the_limit_on_attempts_fails_the_job_unless_only_the_last_barrier_is_wrong() {
    let last = Bench::new().barriers() - 1;
    for (wrong, end) in [(0, Err(Failure::TooManyAttempts(1))), (last, Ok(()))] {
        let mut bench = Bench { max_attempts: 1, ..Bench::new() };
        assert_eq!(
            bench.run(grab(|turn| if turn.barrier == wrong { Says::Garbage } else { Says::Truth })),
            end
        );
        assert_eq!(bench.convicts, convicts([LIAR]));
    }
}

/// The liar proves another witness, and `repeater` checks its chunks while it may.
fn checked_by(repeater: u8, says: Says) -> impl Fn(&Turn) -> (u8, Says) {
    move |turn| match turn.is_repeat {
        true if turn.chunk < GRABBED => {
            Some(turn.by(repeater, says)).filter(|it| it.0 != HONEST).unwrap_or((4, Says::Truth))
        }
        true => (4, Says::Truth),
        false => grab(|_| Says::OtherWitness)(turn),
    }
}

#[test]
fn the_fleet_finds_a_flawless_run_on_another_witness_and_the_coordinator_reads_one_chunk() {
    for lifetime in [usize::MAX, 1, 2] {
        let mut bench = Bench { lifetime, ..Bench::new() };
        let table = bench.barriers() - 2;
        let script = |turn: &Turn| {
            assert!(!turn.is_repeat || turn.barrier == table, "only the table is repeated");
            checked_by(3, Says::Truth)(turn)
        };
        bench.run(script).unwrap();
        assert_eq!(
            (&bench.convicts, &bench.read, bench.rewinds()),
            (&convicts([LIAR]), &vec![0], vec![0])
        );
    }
}

#[test]
fn each_step_that_blame_has_repeated_has_a_line_and_a_colluders_convicts() {
    for (says, liars) in [(Says::Truth, &[LIAR][..]), (Says::OtherWitness, &[LIAR, 3])] {
        let (mut bench, repeats) = (Bench::new(), std::cell::Cell::new(0));
        let script = |turn: &Turn| {
            repeats.set(repeats.get() + usize::from(turn.is_repeat));
            checked_by(3, says)(turn)
        };
        bench.run(script).unwrap();
        let journal = bench.journal();
        let (mut lines, queries) = (journal.lines(true), journal.queries(&bench.assignment));
        lines.retain(|line| convicts([3, 4]).contains(&line.worker));
        assert!(repeats.get() > 0 && lines.len() == repeats.get(), "{says:?}");
        for line in lines.iter().filter(|line| line.needs_sample()) {
            let request = line.request(&bench.assignment, &queries).unwrap();
            let (assignment, signed) = (bench.assignment.clone().into(), line.testimony().unwrap());
            let sample =
                shardproof_accountable::Computation::settle(assignment, request, vec![signed]);
            bench.compute(&mut Bench::new().start(), &sample);
        }
        assert_eq!(bench.convicts, convicts(liars.iter().copied()));
    }
}

/// It was convicted in another run.
#[test]
fn the_coordinator_reads_one_chunk_also_if_that_liar_is_a_convict_by_then() {
    let mut bench = Bench::new();
    bench.run(checked_by(3, Says::Truth)).unwrap();
    bench.records.truncate(bench.barriers());
    bench.read.clear();
    bench.run(checked_by(3, Says::Truth)).unwrap();
    assert_eq!((&bench.read, bench.rewinds()), (&vec![0], vec![0]));
}

#[test]
fn a_repeater_that_colludes_lies_or_is_silent_saves_no_liar_and_frames_nobody() {
    let cases =
        [(Says::OtherWitness, &[LIAR][..]), (Says::Nothing, &[LIAR]), (Says::Garbage, &[LIAR, 3])];
    for (says, liars) in cases {
        let mut bench = Bench::new();
        bench.run(checked_by(3, says)).unwrap();
        assert_eq!(
            (bench.convicts.clone(), bench.journal().attempt()),
            (convicts(liars.iter().copied()), 2),
            "{says:?}"
        );
    }
}

#[test]
fn a_statement_that_the_witness_does_not_fit_fails_and_blames_nobody() {
    let mut bench = Bench::new();
    bench.assignment.public[0] += shardproof_verifier::Fr::from(1);
    let script = |turn: &Turn| (u8::from(turn.is_repeat), Says::Truth);
    assert_eq!((bench.run(script), bench.convicts.len()), (Err(Failure::Inconsistent), 0));
}

/// In each attempt a fresh key answers for every chunk, which are too many to replay.
#[test]
fn it_fails_in_two_attempts_beside_endless_liars_who_cannot_make_a_true_witness_pass_for_it() {
    for is_consistent in [false, true] {
        let mut bench = Bench::new();
        bench.assignment.public[0] += shardproof_verifier::Fr::from(!is_consistent);
        let end = bench.run(|turn| {
            let liar = 10 + turn.attempt as u8;
            match (turn.barrier, turn.chunk) {
                _ if is_consistent && turn.attempt > 3 => (HONEST, Says::Truth),
                (at, 0) if at == 2 + turn.attempt as usize => turn.by(liar, Says::Garbage),
                (_, chunk) if is_consistent && chunk == CHUNKS / 2 => {
                    turn.by(liar, Says::OtherWitness)
                }
                _ => turn.by(liar, Says::Truth),
            }
        });
        let expected = if is_consistent { (Ok(()), 4) } else { (Err(Failure::Inconsistent), 2) };
        assert_eq!((end, bench.journal().attempt()), expected);
        assert!(bench.convicts.len() >= 2 && !bench.convicts.contains(&address(HONEST)));
    }
}

#[test]
fn work_that_a_lie_wasted_is_vouched_for_unless_its_chunk_was_a_suspect() {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match (turn.chunk, turn.barrier) {
        (0 | 1, 0) => turn.by(LIAR, Says::Garbage),
        _ => (10 + turn.chunk as u8, Says::Truth),
    };
    bench.run(script).unwrap();
    let (journal, queries) = (bench.journal(), bench.journal().queries(&bench.assignment));
    for line in journal.lines(true).iter().filter(|line| line.worker != address(LIAR)) {
        let is_unvouched = line.part == Part::Redone && line.chunk == 1;
        let needs_sample =
            !line.is_consistent && line.request(&bench.assignment, &queries).is_some();
        assert_eq!(needs_sample, is_unvouched);
        assert!(line.barrier > 0 || line.part == Part::Used, "a kept answer has one line");
    }
    assert!(
        journal
            .lines(false)
            .iter()
            .all(|it| it.unvouched.is_some() == it.request(&bench.assignment, &queries).is_some())
    );
    assert!(
        !journal.signers().contains(&address(LIAR)) && journal.signers().contains(&address(17))
    );
}

/// The first liar changes no challenge, so the second attempt could keep all of the other's answers.
#[test]
fn no_answer_is_kept_of_a_key_that_is_convicted_after_the_rewind() {
    let (mut bench, last) = (Bench::new(), Bench::new().barriers() - 1);
    let script = |turn: &Turn| match (turn.chunk, turn.barrier) {
        (7, _) => turn.by(3, Says::Truth),
        _ => grab(|turn| if turn.barrier == last { Says::Garbage } else { Says::Truth })(turn),
    };
    bench.run(script).unwrap();
    bench.records.truncate(last + 2);
    bench.convicts.insert(address(3));
    bench.run(script).unwrap();
    assert!(bench.rewinds() == [0] && !bench.journal().signers().contains(&address(3)));
}

/// It lies in two runs at once, and the other's blame convicts it when this one is half way.
#[test]
#[should_panic(expected = "known issue")]
fn a_key_that_is_convicted_in_another_run_spoils_no_attempt_of_this_one() {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match (turn.chunk, turn.barrier) {
        (7, 0) => turn.by(LIAR, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    bench.records.truncate(2);
    bench.run(script).unwrap();
    assert!(bench.rewinds().is_empty(), "known issue: an attempt failed, and cost no new key");
}

/// Each key has too many chunks to replay, so the first barrier is not settled.
#[test]
fn no_number_of_keys_makes_the_coordinator_compute_a_whole_proof() {
    for keys in [10, 20] {
        let mut bench = Bench::new();
        let script = |turn: &Turn| match (turn.attempt <= keys, turn.chunk) {
            (true, 1..) => (turn.attempt as u8, Says::Garbage),
            (true, 0) => (turn.attempt as u8, Says::Truth),
            (false, _) => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        let journal = bench.journal();
        assert!(bench.convicts.len() == bench.rewinds().len() && journal.attempt() == keys + 1);
        let used = journal.lines(true).iter().filter(|it| it.part == Part::Used).count();
        let computed = bench.barriers() * CHUNKS as usize - used;
        assert!(computed <= keys as usize, "only the answer that convicts each key is its own");
        // For each key it replays one chunk, and may test the sums of all, which takes no MSM.
        let steps = bench.assignment.plan.barriers();
        let each = CHUNKS * (steps[0].cost / 4) + steps.iter().map(|it| it.cost).sum();
        assert!(bench.cost <= keys * each && bench.read.len() as u32 <= keys * (1 + CHUNKS));
    }
}

/// The first lie changes the challenges, so the request of the second is never asked again. The
/// first liar also lies at another barrier of each chunk, or the run ends during its blame.
#[test]
fn a_second_liar_in_a_spoiled_attempt_is_always_convicted() {
    let barriers = Bench::new().barriers();
    let firsts = [0, 3, barriers - 1].into_iter();
    for (first, second) in firsts.flat_map(|at| (1..barriers).map(move |it| (at, it))) {
        let mut bench = Bench::new();
        let script = |turn: &Turn| match (turn.attempt, turn.barrier, turn.chunk) {
            (1, at, ..GRABBED) if at == 0 || at == first && at != second => (LIAR, Says::Garbage),
            (1, at, 5) if at == second => (3, Says::Garbage),
            _ => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        for is_proved in [true, false] {
            bench.records.truncate(if is_proved { usize::MAX } else { barriers });
            bench.convicts = convicts([LIAR]);
            bench.audit(is_proved);
            assert_eq!(bench.convicts, convicts([LIAR, 3]), "{first}, {second}, {is_proved}");
        }
    }
}

/// Without that convict's answer, its request has only one.
#[test]
fn so_is_one_whose_lie_was_put_right_by_a_key_that_is_convicted_later() {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match (turn.attempt, turn.barrier, turn.chunk) {
        (1, 0, 5) => (3, Says::Garbage),
        (1, 3, ..GRABBED) => (LIAR, Says::Garbage),
        (1, 1, 1) => (4, Says::Truth),
        (2, 0, 5) => (2, Says::Truth),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    bench.convicts = convicts([LIAR, 2]);
    bench.audit(true);
    assert_eq!(bench.convicts, convicts([LIAR, 2, 3]));
}

/// Its chunk passed every check, on the wires that its accomplice committed to.
#[test]
fn so_is_one_that_carries_on_with_another_witness() {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match (turn.attempt, turn.barrier, turn.chunk) {
        (1, 0, 0) => (LIAR, Says::Garbage),
        (1 | 2, 0, 5) => turn.by(2, Says::OtherWitness),
        (1, _, 5) => (3, Says::OtherWitness),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    bench.audit(true);
    assert_eq!(bench.convicts, convicts([LIAR, 2, 3]));
}

#[test]
fn one_lie_in_each_of_many_chunks_leaves_the_audit_of_a_proved_run_nothing_to_replay() {
    for wrong in 0..Bench::new().barriers() {
        let mut bench = Bench::new();
        let script = |turn: &Turn| match turn.barrier == wrong && turn.chunk > 0 {
            true => turn.by(LIAR, Says::Garbage),
            false => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        assert!(bench.audit(true).is_zero(), "{wrong}");
    }
}

/// The run ends during its blame, and any of those chunks could hide another liar.
#[test]
fn the_audit_of_an_unproved_run_computes_only_a_liars_own_step_of_the_chunks_that_it_shared() {
    let plan = Bench::new().assignment.plan;
    for (wrong, step) in plan.barriers().iter().enumerate() {
        let mut bench = Bench::new();
        let script = |turn: &Turn| match turn.barrier == wrong && turn.chunk > 0 {
            true => turn.by(LIAR, Says::Garbage),
            false => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        bench.records.truncate(plan.barriers().len());
        let rebuilding = plan.barriers()[0].cost / 4;
        assert!(bench.audit(false) <= (CHUNKS - 1) * (rebuilding + step.cost), "{wrong}");
        assert_eq!(bench.convicts, convicts([LIAR]));
    }
}
