//! Lies in an attempt that another worker spoiled, under challenges that are never asked again.

use shardproof_circuit::generate::Kind;
use shardproof_protocol::api::Credit;
use shardproof_prover::fixture::{Fixture, false_helper};
use shardproof_prover::{Answer, Grouping, Plan, Query, Schedule};
use shardproof_verifier::Fr;

use crate::trial::{CHUNKS, Says, Trial, Turn, address, credits};

/// With one round in each message. Also returns the schedule of that.
async fn with_chunks_of(log_rows: u8) -> (Trial, Fixture, Schedule) {
    let cut = Fixture::generated(Kind::Random, u64::from(CHUNKS) << log_rows, 0, log_rows);
    let mut trial = Trial::of([cut.clone(), cut.clone()], |_| true).await;
    trial.rules.grouping = Grouping::One;
    let plan = Plan::new(&cut.key, 1, Grouping::One);
    let rounds = plan.barriers().iter().filter(|it| it.name == "rounds").count();
    (trial, cut, Schedule(vec![1; rounds]))
}

/// Each chunk has its own worker in the first attempt, and worker 9 takes the liars' in the next.
fn forged_first(turn: Turn) -> (u8, Says) {
    match (turn.attempt, turn.chunk as u8) {
        (1, chunk) if turn.may_ask(chunk) => (chunk, Says::Forged),
        (_, chunk) => (if chunk < 2 { 9 } else { chunk }, Says::Truth),
    }
}

async fn assert_that_both_are_convicted(mut trial: Trial, script: impl Fn(Turn) -> (u8, Says)) {
    let receipt = trial.run(script).await;
    assert_eq!(trial.convicts, [0, 1].map(address).into());
    for worker in 0..CHUNKS as u8 {
        let due =
            if worker < 2 { &[Credit::Forfeited][..] } else { &[Credit::Used, Credit::Redone] };
        assert_eq!(Vec::from_iter(credits(&receipt, worker).into_keys()), due);
    }
}

#[tokio::test]
async fn a_false_helper_whose_rounds_fit_is_convicted_beside_a_liar_at_wires() {
    for (log_rows, seed) in [(4, 1), (4, 2), (10, 3)] {
        let (mut trial, cut, schedule) = with_chunks_of(log_rows).await;
        (trial.forged, trial.seed) = (false_helper::behind_false_wires(&cut, schedule), [seed; 32]);
        assert_that_both_are_convicted(trial, forged_first).await;
    }
}

/// It claims the sum that its rows have, so it needs to foresee nothing.
#[test]
fn a_false_helper_fails_the_checks_of_a_chunk_that_has_no_rounds() {
    let cut = Fixture::generated(Kind::Random, 16, 0, 3);
    let (_, history) = cut.attempt(Schedule(Vec::new()), |chunk, query: &Query, answer| {
        if chunk == 0 {
            *answer = false_helper::shifted(&cut, query);
        }
        if let (0, Answer::Helper { sums, .. }) = (chunk, answer) {
            sums[0] += Fr::from(8);
        }
    });
    let own = Vec::from_iter(history.iter().map(|(query, all)| (query, &all[0])));
    let failed = shardproof_prover::check_chunks(&cut.key, cut.array(), &[(0, own)]);
    assert_eq!(failed, [Some(shardproof_prover::Check::SumCheck)]);
}

/// The first lie shows at the next barrier, where the attempt is cut short. The second would have
/// shown at the one after.
#[tokio::test]
async fn the_answers_to_a_false_challenge_are_paid_or_judged_though_blame_is_early() {
    let script = |turn: Turn| match (turn.attempt, turn.barrier, turn.chunk as u8) {
        (1, 2, chunk @ 0) | (1, 3, chunk @ 1) => (chunk, Says::OffTheCube),
        (.., chunk) => (if turn.may_ask(chunk) { chunk } else { 9 }, Says::Truth),
    };
    assert_that_both_are_convicted(with_chunks_of(7).await.0, script).await;
}

/// The worker has answered 24 steps, and only the round of one chunk is false.
#[tokio::test]
async fn a_lie_that_fails_a_check_convicts_though_the_run_is_cancelled() {
    for seed in 0..3 {
        let (mut trial, ..) = with_chunks_of(7).await;
        (trial.seed, trial.cancelled_at) = ([seed; 32], Some(3));
        let says =
            |it: &Turn| if (it.barrier, it.chunk) == (2, 5) { Says::Garbage } else { Says::Truth };
        trial.run(|turn| (0, says(&turn))).await;
        assert_eq!(trial.convicts, [address(0)].into());
    }
}
