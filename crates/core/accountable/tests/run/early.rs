//! Lies that show before the proof is whole.

use shardproof_accountable::{Output, Part};
use shardproof_circuit::generate::Kind;
use shardproof_prover::{Answer, Schedule, fixture::Fixture};
use shardproof_verifier::Fr;

use crate::bench::{Bench, CHUNKS, HONEST, Says, Turn, address, answer, sign};
use crate::drawn_lies::truth;

/// Two groups of two lanes in three ranges, with these barriers.
const STEPS: [&str; 8] = ["wires", "lanes", "helper", "rounds", "rounds", "table", "fold", "open"];
/// A grid's value that its own round adds up, and one that only the next depends on.
const ON_THE_CUBE: usize = 0;
const OFF_THE_CUBE: usize = 2;

/// In the first attempt, a worker holds a chunk, and changes one value at one barrier.
type Lie = (u8, u32, usize, usize);

fn spoil(lies: &[Lie], lifetime: usize) -> Bench {
    let cut = Fixture::generated_stack(Kind::Random, 22, 4, 2, 3).with_lanes(1, 1);
    let mut bench = Bench { lifetime, ..Bench::of(cut.clone(), cut.plan(Schedule(vec![1, 1]))) };
    assert!(bench.assignment.plan.barriers().iter().map(|it| it.name).eq(STEPS));
    let end = bench.drive(|turn, request| {
        let mut answer = truth(&cut, turn.chunk, &request.query);
        let lie = lies.iter().find(|it| it.1 == turn.chunk && turn.attempt == 1);
        let worker = lie.map_or(HONEST, |it| turn.by(it.0, Says::Truth).0);
        if let Some(&(.., at)) = lie.filter(|it| it.0 == worker && it.2 == turn.barrier) {
            match &mut answer {
                Answer::Grid(values) | Answer::Table(values) => values[at] += Fr::from(1),
                Answer::Opening(share) => share.scalars[at] += Fr::from(1),
                Answer::Wires(points) | Answer::Helper { commitments: points, .. } => {
                    points[at] = -points[at]
                }
                Answer::Refusal(_) => unreachable!(),
            }
        }
        Some((worker, answer.to_bytes().into()))
    });
    bench.audit(true);
    assert_eq!((end, &bench.convicts), (Ok(()), &lies.iter().map(|it| address(it.0)).collect()));
    bench
}

/// The barriers that chunk 0 was asked again.
fn repeated(bench: &Bench) -> Vec<usize> {
    let times = |at| bench.asked.iter().filter(|it| (it.1, it.2) == (at, 0)).count();
    (0..STEPS.len()).filter(|&at| times(at) > 1).collect()
}

fn all_honest_work_is_used(bench: &Bench) -> bool {
    let journal = bench.journal();
    let mut honest = journal.lines(true).into_iter().filter(|it| it.worker == address(HONEST));
    honest.all(|it| it.part == Part::Used) && journal.left_in_doubt(&bench.convicts).is_empty()
}

#[test]
fn a_lie_that_fails_its_own_barrier_reaches_no_challenge_and_costs_the_fleet_nothing() {
    for barrier in [1, 3, 4, 5, 6] {
        let bench = spoil(&[(1, 4, barrier, ON_THE_CUBE)], usize::MAX);
        assert_eq!((bench.rewinds(), &bench.read), (vec![barrier], &vec![4]));
        assert_eq!(bench.asked.len(), 6 * STEPS.len());
        assert!(bench.shown.values().all(|it| it.len() == 1) && all_honest_work_is_used(&bench));
    }
}

#[test]
fn one_that_fails_the_next_costs_it_that_barrier() {
    for barrier in [3, 4] {
        let bench = spoil(&[(1, 4, barrier, OFF_THE_CUBE)], usize::MAX);
        assert_eq!((bench.rewinds(), repeated(&bench)), (vec![barrier], vec![barrier + 1]));
        let journal = bench.journal();
        assert!(bench.read == [4] && journal.left_in_doubt(&bench.convicts).is_empty());
        let mut honest = journal.lines(true);
        honest.retain(|it| it.worker == address(HONEST));
        assert_eq!(honest.len(), bench.asked.len() - (barrier + 2), "each answer has its line");
        honest.retain(|it| it.part != Part::Used);
        let redone = honest.iter().map(|it| (it.chunk, it.barrier, it.part, it.needs_sample()));
        assert!(redone.eq([0, 1, 2, 3, 5].map(|chunk| (chunk, barrier + 1, Part::Redone, true))));
    }
}

/// Worker 2's false helper follows the false wires, so only its opening in that attempt can show it.
#[test]
fn an_older_lie_in_another_chunk_of_the_liar_lets_the_attempt_end_and_spoils_no_second() {
    let bench = spoil(&[(1, 4, 4, ON_THE_CUBE), (1, 2, 0, 0), (2, 1, 2, 0)], usize::MAX);
    assert_eq!((bench.rewinds(), repeated(&bench)), (vec![0], Vec::from_iter(1..8)));
}

#[test]
fn a_false_commitment_in_an_attempt_that_is_cut_short_is_found_in_the_next_as_cheaply() {
    let bench = spoil(&[(1, 4, 4, OFF_THE_CUBE), (2, 1, 2, 0)], usize::MAX);
    assert_eq!((bench.rewinds(), bench.read), (vec![4, 2], vec![4, 1]));
}

#[test]
fn crashes_free_none_of_these_liars_and_show_no_further_challenge() {
    for (lifetime, at) in [(1, ON_THE_CUBE), (2, ON_THE_CUBE), (1, OFF_THE_CUBE), (3, OFF_THE_CUBE)]
    {
        let bench = spoil(&[(1, 4, 3, at), (2, 1, 4, ON_THE_CUBE)][..1 + at / 2], lifetime);
        let shown: usize = bench.shown.values().map(|it| it.len()).sum();
        assert_eq!((bench.rewinds(), shown), (vec![3], STEPS.len() + at / 2));
    }
}

#[test]
fn a_replay_that_lacks_its_inputs_puts_the_lie_on_record_and_lets_the_attempt_go_on() {
    let mut bench = Bench::new();
    let mut run = bench.start();
    for (barrier, chunk) in (0..4).flat_map(|at| (0..CHUNKS).map(move |chunk| (at, chunk))) {
        bench.settle(&mut run);
        let request = run.request(chunk).unwrap().1.clone();
        let says = if (barrier, chunk) == (3, 1) { Says::Garbage } else { Says::Truth };
        let reply = sign(chunk as u8, &request, answer(&request, says));
        run.replied(barrier, chunk, reply, Default::default());
    }
    while let Some(Output::Compute(it)) = run.next_output()
        && !it.is_early()
    {
        bench.compute(&mut run, &it);
    }
    assert!(run.is_blaming_early() && run.question().is_none());
    run.adjourn();
    bench.settle(&mut run);
    assert_eq!((bench.records.len(), run.question().unwrap().barrier), (4, 4));
    bench.run(|_| (HONEST, Says::Truth)).unwrap();
    assert_eq!((bench.rewinds(), bench.convicts), (vec![3], [address(1)].into()));
}

/// Worker 2 has chunks 1 to 3, until worker 1 takes the first of them at barrier 4. Returns the replayed chunks.
fn replays_after_a_handover(liar: u8, barrier: usize, at: usize) -> Vec<u32> {
    let cut = Fixture::generated_stack(Kind::Random, 22, 4, 2, 3).with_lanes(1, 1);
    let mut bench = Bench::of(cut.clone(), cut.plan(Schedule(vec![1, 1])));
    let end = bench.drive(|turn, request| {
        let worker = match (turn.attempt, turn.chunk, turn.barrier) {
            (1, 1, 4) => 1,
            (1, 1..=3, _) => 2,
            _ => HONEST,
        };
        let mut answer = truth(&cut, turn.chunk, &request.query);
        if let Answer::Grid(values) = &mut answer
            && (worker, turn.chunk, turn.barrier) == (liar, 1, barrier)
        {
            values[at] += Fr::from(1);
        }
        Some((worker, answer.to_bytes().into()))
    });
    assert_eq!(
        (end, bench.rewinds(), bench.convicts),
        (Ok(()), vec![barrier], [address(liar)].into())
    );
    bench.read
}

#[test]
fn the_other_chunks_of_one_who_handed_a_misfit_on_are_replayed_only_if_it_lied() {
    assert_eq!(replays_after_a_handover(1, 4, ON_THE_CUBE), [1]);
    assert_eq!(replays_after_a_handover(2, 3, OFF_THE_CUBE), [1, 2, 3]);
}

/// Worker 1 holds these chunks, and another run convicts it during barrier 2.
fn convicted_elsewhere(chunks: u32, says: Says, other: impl Fn(usize) -> Says) -> Bench {
    let mut bench = Bench { verdict_elsewhere: Some((2, 1)), ..Bench::new() };
    let script = |turn: &Turn| match (turn.barrier, turn.chunk) {
        (0, 0) => turn.by(1, says),
        (_, chunk) if chunk < chunks => turn.by(1, Says::Truth),
        (barrier, 7) => turn.by(2, other(barrier)),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    bench
}

fn challenges(bench: &Bench) -> Vec<usize> {
    bench.shown.values().map(|it| it.len()).collect()
}

#[test]
fn a_verdict_in_another_run_ends_an_attempt_that_its_convict_has_spoiled_at_the_next_barrier() {
    let bench = convicted_elsewhere(2, Says::Garbage, |_| Says::Truth);
    assert_eq!((bench.rewinds(), &bench.read), (vec![0], &vec![0, 1]));
    assert_eq!(challenges(&bench)[..4], [1, 2, 2, 1]);
    assert_eq!(bench.asked.len(), CHUNKS as usize * (bench.barriers() + 2));
}

#[test]
fn it_costs_no_attempt_and_shows_no_other_challenge_where_the_convict_told_the_truth() {
    let bench = convicted_elsewhere(2, Says::Truth, |_| Says::Truth);
    assert_eq!((bench.rewinds(), &bench.read), (vec![], &vec![0, 1]));
    assert_eq!(challenges(&bench), vec![1; bench.barriers()]);
}

#[test]
fn nor_any_replay_if_the_convict_has_many_chunks() {
    assert!(convicted_elsewhere(5, Says::Truth, |_| Says::Truth).read.is_empty());
}

#[test]
fn another_liars_answer_that_outlives_such_an_attempt_is_judged_in_the_next() {
    let other = |barrier| if barrier == 0 { Says::Garbage } else { Says::Truth };
    let bench = convicted_elsewhere(1, Says::Garbage, other);
    assert_eq!((bench.rewinds(), bench.convicts), (vec![0, 0], [1, 2].map(address).into()));
}

/// How many barriers each attempt asked. Each lie has its attempt, its barrier and its own liar and chunk.
fn barriers_asked(lies: &[(u32, usize)]) -> Vec<usize> {
    let mut bench = Bench::new();
    let script = |turn: &Turn| match lies.get(turn.chunk as usize) {
        Some(&lie) if lie == (turn.attempt, turn.barrier) => {
            turn.by(1 + turn.chunk as u8, Says::Garbage)
        }
        _ => (100 + turn.chunk as u8, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!(bench.convicts.len(), lies.len());
    let last = |attempt| bench.asked.iter().filter(|it| it.0 == attempt).map(|it| it.1 + 1).max();
    (1..).map_while(last).collect()
}

#[test]
fn a_later_attempt_is_cut_short_too_but_only_beyond_every_earlier_cut() {
    let all = Bench::new().barriers();
    assert_eq!(barriers_asked(&[(1, 0), (2, 3), (3, 4)]), [all, 4, 5, all]);
    assert_eq!(barriers_asked(&[(1, 0), (1, 4), (3, 3)]), [5, all, all, all]);
}
