//! Replies that are replayed at once, and what a run asks while a witness arrives.

use shardproof_accountable::{Failure, Journal, Output, Part, Rivals, Run, Want};
use shardproof_digest::Digest;
use shardproof_prover::Refusal;

use crate::bench::{Bench, CHUNKS, HONEST, Says, address, answer, sign};

fn wanted(run: &Run) -> Vec<u32> {
    run.question().into_iter().flat_map(|question| question.wanted).map(|want| want.chunk).collect()
}

fn reply(run: &mut Run, worker: u8, chunk: u32, says: Says) -> bool {
    let (barrier, request) = run.request(chunk).unwrap();
    run.replied(barrier, chunk, sign(worker, request, answer(request, says)), Default::default())
}

#[test]
fn a_malformed_answer_costs_one_replay_and_no_attempt() {
    let (mut bench, mut run) = (Bench::new(), Bench::new().start());
    reply(&mut run, 1, 0, Says::Garbage);
    [1, 2].into_iter().for_each(|chunk| _ = reply(&mut run, 1, chunk, Says::Malformed));
    assert!(run.set_aside().contains(&address(1)) && wanted(&run).into_iter().eq(2..CHUNKS));
    run.take_news();
    bench.settle(&mut run);
    assert!(run.take_news() && wanted(&run).into_iter().eq([0].into_iter().chain(2..CHUNKS)));
    assert_eq!((bench.read, bench.convicts), (vec![1], [address(1)].into()));
}

#[test]
fn junk_does_not_take_a_request_from_a_worker_that_is_on_time_and_is_judged_at_leisure() {
    let mut run = Bench::new().start();
    let junk = sign(1, run.request(0).unwrap().1, "junk".into());
    run.replied(0, 0, junk, Rivals { late: Vec::new(), is_one_on_time: true });
    assert!(wanted(&run).contains(&0) && *run.set_aside() == [address(1)].into());
    assert!(matches!(run.next_output(), Some(Output::ComputeLater(_))));
}

#[test]
fn long_junk_is_not_kept_and_convicts_by_its_digest() {
    let (mut bench, mut run) = (Bench::new(), Bench::new().start());
    let junk = bytes::Bytes::from(vec![7; 1 << 19]);
    run.replied(0, 0, sign(1, run.request(0).unwrap().1, junk.clone()), Default::default());
    assert!(junk.is_unique());
    bench.settle(&mut run);
    assert_eq!(bench.convicts, [address(1)].into());
}

#[test]
fn a_true_reply_that_comes_while_junk_is_judged_keeps_its_pay() {
    let (mut bench, mut run) = (Bench::new(), Bench::new().start());
    let junk = sign(1, run.request(0).unwrap().1, "junk".into());
    run.replied(0, 0, junk, Rivals { late: Vec::new(), is_one_on_time: true });
    reply(&mut run, 2, 0, Says::Truth);
    bench.settle(&mut run);
    (1..CHUNKS).for_each(|chunk| _ = reply(&mut run, HONEST, chunk, Says::Truth));
    bench.settle(&mut run);
    assert_eq!(bench.journal().signers(), [HONEST, 2].map(address).into());
}

#[test]
fn a_conviction_takes_back_the_open_answers_of_the_convict_and_no_others() {
    let mut run = Bench::new().start();
    (0..3).for_each(|chunk| _ = reply(&mut run, chunk as u8, chunk, Says::Truth));
    run.evict(address(1));
    assert!(wanted(&run).into_iter().eq([1].into_iter().chain(3..CHUNKS)));
}

#[test]
fn an_answer_in_place_of_a_late_one_gives_a_line_to_each_worker() {
    let (mut bench, mut run) = (Bench::new(), Bench::new().start());
    let request = run.request(0).unwrap().1;
    let hedge = sign(2, request, answer(request, Says::Truth));
    run.replied(0, 0, hedge, Rivals { late: vec![address(1)], is_one_on_time: false });
    (1..CHUNKS).for_each(|chunk| _ = reply(&mut run, HONEST, chunk, Says::Truth));
    bench.settle(&mut run);
    let journal = bench.journal();
    let lines = journal.lines(true).into_iter().take(3).map(|line| (line.worker, line.part));
    let expected = [(2, Part::UsedHedge), (1, Part::Late), (HONEST, Part::Used)];
    assert!(lines.eq(expected.map(|(worker, part)| (address(worker), part))));
}

#[test]
fn a_replay_is_expected_to_cost_a_rebuilt_chunk_and_its_step() {
    let (mut bench, mut run) = (Bench::new(), Bench::new().start());
    let first = bench.assignment.plan.barriers()[0].cost;
    for expected in [first / 4 + first, first / 4 + first, first / 4 * 2] {
        run.give_up(0);
        let Some(Output::Compute(replay)) = run.next_output() else { panic!("no replay") };
        assert_eq!(replay.cost(), expected);
        bench.compute(&mut run, &replay);
        (1..CHUNKS).for_each(|chunk| _ = reply(&mut run, HONEST, chunk, Says::Truth));
        bench.settle(&mut run);
    }
}

#[test]
fn a_second_answer_that_differs_convicts_whichever_is_false_and_unseats_only_its_signer() {
    for (first, second, liar) in [(Says::Garbage, Says::Truth, 1), (Says::Truth, Says::Garbage, 2)]
    {
        let (mut bench, mut run) = (Bench::new(), Bench::new().start());
        assert!(reply(&mut run, 1, 0, first) && !reply(&mut run, 3, 0, first));
        assert!(run.next_output().is_none(), "an answer that agrees is not replayed");
        assert!(!reply(&mut run, 2, 0, second) && !reply(&mut run, 4, 0, second));
        assert_eq!(*run.set_aside(), [address(2)].into());
        bench.settle(&mut run);
        assert_eq!((run.set_aside(), &bench.read), (&bench.convicts, &vec![0]));
        assert!(bench.convicts == [address(liar)].into() && !wanted(&run).contains(&0));
    }
}

#[test]
fn a_late_answer_is_compared_after_its_barrier_has_passed() {
    let (mut bench, mut run) = (Bench::new(), Bench::new().start());
    let request = run.request(3).unwrap().1.clone();
    (0..CHUNKS).for_each(|chunk| _ = reply(&mut run, HONEST, chunk, Says::Truth));
    bench.settle(&mut run);
    let next = run.question().unwrap();
    assert!(
        next.barrier == 1 && next.wanted.iter().all(|it: &Want| it.signer == Some(address(HONEST)))
    );
    run.replied(0, 3, sign(1, &request, answer(&request, Says::Garbage)), Default::default());
    bench.settle(&mut run);
    assert_eq!((bench.convicts, run.question()), ([address(1)].into(), Some(next)));
}

#[test]
fn the_coordinator_answers_what_the_workers_cannot() {
    let mut bench = Bench::new();
    bench.run(|turn| (HONEST, if turn.chunk == 2 { Says::Nothing } else { Says::Truth })).unwrap();
    assert_eq!(bench.read, vec![2; bench.barriers()]);
}

#[test]
fn a_true_refusal_fails_the_run_and_a_false_answer_in_its_place_convicts() {
    for says in [Says::Nothing, Says::Truth, Says::Garbage] {
        let mut bench = Bench::new();
        bench.cut.slices[4].push(0);
        bench.assignment.inputs[4] =
            Some(bench.cut.key.inputs(4, [Digest::of(&bench.cut.slices[4])]));
        bench.assignment.public[0] += shardproof_verifier::Fr::from(1);
        let end = bench.run(|turn| {
            if turn.chunk == 4 && !turn.is_repeat {
                (1, says)
            } else {
                (2 + u8::from(turn.is_repeat), Says::Truth)
            }
        });
        assert_eq!(end, Err(Failure::Refused(4, Refusal::MalformedSlice)));
        // Only a trial convicts, and an answer that passes the checks has none.
        assert_eq!(bench.convicts.len(), usize::from(says == Says::Garbage));
    }
}

#[test]
fn chunks_are_asked_as_their_inputs_arrive_and_nothing_is_saved_before_the_acknowledgement() {
    let bench = Bench::new();
    let mut early = bench.assignment.clone();
    early.inputs.fill(None);
    let mut run = Run::new(early, Journal::default(), 9);
    for chunk in (0..CHUNKS).rev() {
        run.take_news();
        run.add_inputs(chunk, bench.cut.named_inputs(chunk));
        assert!(run.take_news() && wanted(&run) == [chunk]);
        reply(&mut run, HONEST, chunk, Says::Truth);
    }
    assert!(run.next_output().is_none() && !run.is_acknowledged());
    run.acknowledge();
    assert!(run.next_output().is_some() && run.is_acknowledged());
    assert!(run.take_news() && !run.take_news());
}
