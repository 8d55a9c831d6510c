//! What a liar costs the leader and the fleet.

use shardproof_protocol::api::Credit;

use crate::trial::{CHUNKS, Says, Trial, Turn, address, credits};

const LIAR: u8 = 1;
const HONEST: u8 = 2;
const GRABBED: u32 = 6;
const LIFETIMES: [usize; 3] = [usize::MAX, 1, 2];

/// The liar takes most chunks for as long as it may.
fn grab(says: impl Fn(&Turn) -> Says) -> impl Fn(Turn) -> (u8, Says) {
    move |turn| match turn.chunk < GRABBED && turn.may_ask(LIAR) {
        true => (LIAR, says(&turn)),
        false => (HONEST, Says::Truth),
    }
}

#[tokio::test]
async fn the_leader_reads_one_chunk_of_a_liar_that_took_many_and_pays_no_answer_twice() {
    for says in [Says::Garbage, Says::Malformed] {
        for lifetime in LIFETIMES {
            let mut trial = Trial::new([0]).await;
            trial.lifetime = lifetime;
            let receipt = trial.run(grab(|_| says)).await;
            assert!(receipt.proved && trial.convicts == [address(LIAR)].into(), "{says:?}");
            let (barriers, paid) = (receipt.steps.len(), credits(&receipt, HONEST));
            // A leader that died after a verdict leaves the next to ask the fleet for the truth.
            let used = paid[&Credit::Used];
            assert!((CHUNKS as usize * barriers).abs_diff(used) <= 1, "{paid:?}");
            let redone = if says == Says::Garbage { 2 * (barriers - 1) } else { 0 };
            assert_eq!(paid.get(&Credit::Redone).copied().unwrap_or(0), redone);
        }
    }
}

#[tokio::test]
async fn a_lie_that_changes_no_challenge_costs_only_the_other_chunks_of_its_liar() {
    for lifetime in LIFETIMES {
        let mut trial = Trial::new([0]).await;
        trial.lifetime = lifetime;
        let at_the_end = |turn: &Turn| if turn.is_last { Says::Garbage } else { Says::Truth };
        let receipt = trial.run(grab(at_the_end)).await;
        let again = trial.asked.iter().filter(|(attempt, ..)| *attempt > 1);
        assert!(again.clone().all(|(.., chunk)| (1..GRABBED).contains(chunk)), "{lifetime}");
        assert_eq!(again.count(), (GRABBED as usize - 1) * receipt.steps.len());
        let used = (CHUNKS as usize - 1) * receipt.steps.len();
        assert_eq!(credits(&receipt, HONEST), [(Credit::Used, used)].into());
    }
}

#[tokio::test]
async fn the_fleet_finds_a_flawless_run_on_another_witness_and_the_leader_reads_one_chunk() {
    for lifetime in LIFETIMES {
        let mut trial = Trial::new([0]).await;
        trial.lifetime = lifetime;
        let script = |turn: Turn| match turn.is_repeat {
            true => (if turn.may_ask(3) { 3 } else { 4 }, Says::Truth),
            false => grab(|_| Says::OtherWitness)(turn),
        };
        assert!(trial.run(script).await.proved);
        assert_eq!(trial.convicts, [address(LIAR)].into(), "{lifetime}");
    }
}

#[tokio::test]
async fn liars_that_keep_coming_back_pay_a_key_for_each_attempt_and_get_one_chunk_replayed() {
    let mut trial = Trial::new(0..CHUNKS).await;
    let script = |turn: Turn| match turn.attempt {
        ..=12 => (10 + turn.attempt as u8, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    let receipt = trial.run(script).await;
    assert!(receipt.proved && trial.convicts.len() == 12);
    let used = credits(&receipt, HONEST)[&Credit::Used];
    assert!(used + 12 >= receipt.steps.len() * CHUNKS as usize);
}

#[tokio::test]
async fn liars_whom_the_run_did_not_wait_for_are_convicted_before_its_receipt() {
    let mut trial = Trial::new(0..CHUNKS).await;
    let script = |turn: Turn| match turn.attempt {
        1 => (10 + turn.chunk as u8, Says::Garbage),
        _ => (HONEST, Says::Truth),
    };
    let receipt = trial.run(script).await;
    assert!(receipt.proved && trial.convicts.len() == CHUNKS as usize);
    assert!((10..18).all(|liar| credits(&receipt, liar).into_keys().eq([Credit::Forfeited])));
}

#[tokio::test]
async fn a_convict_whose_verdict_is_lost_forfeits_its_work() {
    let mut trial = Trial::new([0]).await;
    (trial.lifetime, trial.loses_verdicts) = (1, true);
    let receipt = trial.run(grab(|_| Says::Garbage)).await;
    assert!(credits(&receipt, LIAR).into_keys().eq([Credit::Forfeited]));
}

#[tokio::test]
async fn blame_that_has_begun_is_finished_though_the_job_is_cancelled() {
    for (seed, says) in (0..8).zip([Says::Garbage, Says::OtherWitness].into_iter().cycle()) {
        let mut trial = Trial::new(0..CHUNKS).await;
        (trial.seed, trial.is_cancelled_in_blame) = ([seed; 32], true);
        // One false chunk in eight, which a sample would seldom meet.
        let receipt =
            trial.run(|turn| (LIAR, if turn.chunk == 5 { says } else { Says::Truth })).await;
        assert!(!receipt.proved && trial.convicts == [address(LIAR)].into(), "{says:?}");
    }
}

#[tokio::test]
async fn so_it_is_by_the_next_leader() {
    for seed in 0..4 {
        let mut trial = Trial::new(0..CHUNKS).await;
        (trial.seed, trial.is_cancelled_in_blame, trial.lifetime) = ([seed; 32], true, 1);
        let says = |turn: &Turn| if turn.chunk == 5 { Says::OtherWitness } else { Says::Truth };
        let receipt = trial.run(|turn| (LIAR, says(&turn))).await;
        assert!(!receipt.proved && trial.convicts == [address(LIAR)].into(), "{seed}");
    }
}
