//! First steps that are asked again while blame is still replaying.

use shardproof_accountable::{Computation, Output, Run};

use crate::bench::{Bench, CHUNKS, HONEST, Says, address, answer, sign};

const LIAR: u8 = 1;

fn reply(run: &mut Run, chunk: u32, worker: u8, says: Says) {
    let (barrier, request) = run.request(chunk).unwrap();
    let reply = sign(worker, request, answer(request, says));
    assert!(run.replied(barrier, chunk, reply, Default::default()));
}

fn wanted(run: &Run) -> (u32, usize, Vec<u32>) {
    let question = run.question().unwrap();
    (run.attempt_asked(), question.barrier, question.wanted.iter().map(|it| it.chunk).collect())
}

/// The liar has had three chunks, and has lied at one barrier. The first chunk's replay is due.
fn blaming(lie: usize) -> (Bench, Run, Computation) {
    let mut bench = Bench::with_two_attempts();
    let mut run = bench.start();
    for (barrier, chunk) in (0..bench.barriers()).flat_map(|at| (0..CHUNKS).map(move |it| (at, it)))
    {
        bench.settle(&mut run);
        let says = if barrier == lie && chunk < 3 { Says::Garbage } else { Says::Truth };
        reply(&mut run, chunk, if chunk < 3 { LIAR } else { HONEST }, says);
    }
    loop {
        match run.next_output().unwrap() {
            Output::Compute(it) if it.reads().is_some() => return (bench, run, it),
            Output::Compute(it) => bench.compute(&mut run, &it),
            Output::Save(records, next) => bench.save(&mut run, records, next),
            _ => unreachable!(),
        }
    }
}

fn end_blame(bench: &mut Bench, run: &mut Run, replay: &Computation) -> bool {
    bench.compute(run, replay);
    bench.settle(run).is_some_and(|end| end.is_ok())
}

#[test]
fn the_liars_other_chunks_are_asked_before_its_verdict_and_their_replies_are_used() {
    let (mut bench, mut run, replay) = blaming(0);
    assert_eq!((wanted(&run), bench.convicts.len()), ((2, 0, vec![1, 2]), 0));
    reply(&mut run, 1, 2, Says::Truth);
    assert_eq!(wanted(&run), (2, 0, vec![2]));
    end_blame(&mut bench, &mut run, &replay);
    assert_eq!((wanted(&run), bench.rewinds()), ((2, 0, vec![2]), vec![0]));
    reply(&mut run, 2, HONEST, Says::Truth);
    bench.settle(&mut run);
    bench.run(|_| (HONEST, Says::Truth)).unwrap();
    let journal = bench.journal();
    let mut lines = journal.lines(true);
    lines.retain(|it| it.worker == address(2));
    assert!(lines.iter().map(|it| (it.chunk, it.barrier)).eq([(1, 0)]));
}

#[test]
fn a_held_reply_of_the_convict_is_refused_and_junk_is_judged() {
    let (mut bench, mut run, replay) = blaming(0);
    reply(&mut run, 1, LIAR, Says::Garbage);
    reply(&mut run, 2, 2, Says::Malformed);
    end_blame(&mut bench, &mut run, &replay);
    assert_eq!((wanted(&run), bench.convicts), ((2, 0, vec![1]), [LIAR, 2].map(address).into()));
}

#[test]
fn a_held_reply_cannot_replace_an_answer_that_stays() {
    let last = Bench::new().barriers() - 1;
    let (mut bench, mut run, replay) = blaming(last);
    reply(&mut run, 1, 2, Says::Garbage);
    assert!(end_blame(&mut bench, &mut run, &replay));
    assert_eq!(bench.rewinds(), [last]);
    assert!(bench.journal().lines(true).iter().all(|it| it.worker != address(2)));
}
