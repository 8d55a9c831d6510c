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
async fn a_liar_that_hides_behind_another_is_found_all_the_same() {
    for second in [Says::Garbage, Says::OtherWitness] {
        let mut trial = Trial::new(0..CHUNKS).await;
        let script = |turn: Turn| match (turn.chunk, second) {
            (1, Says::Garbage) if turn.barrier > 0 && turn.may_ask(3) => (3, second),
            (7, Says::OtherWitness) if turn.may_ask(3) => (3, second),
            _ => grab(|_| Says::Garbage)(turn),
        };
        assert!(trial.run(script).await.proved);
        assert_eq!(trial.convicts, [LIAR, 3].map(address).into(), "{second:?}");
    }
}

#[tokio::test]
async fn liars_that_always_come_back_cannot_spoil_every_attempt() {
    let mut trial = Trial::new(0..CHUNKS).await;
    let receipt = trial.run(|turn| (turn.attempt as u8, Says::Garbage)).await;
    assert!(receipt.proved && trial.convicts.len() <= 3 + receipt.steps.len());
}

/// The liar proves another witness, and `repeater` is drawn to check each chunk while it may be.
fn checked_by(repeater: u8, says: Says) -> impl Fn(Turn) -> (u8, Says) {
    move |turn| match turn.is_repeat {
        true if turn.may_ask(repeater) && turn.chunk < GRABBED => (repeater, says),
        true => (4, Says::Truth),
        false => grab(|_| Says::OtherWitness)(turn),
    }
}

#[tokio::test]
async fn the_fleet_finds_a_flawless_run_on_another_witness_and_the_leader_reads_one_chunk() {
    for lifetime in LIFETIMES {
        let mut trial = Trial::new([0]).await;
        trial.lifetime = lifetime;
        assert!(trial.run(checked_by(3, Says::Truth)).await.proved);
        assert_eq!(trial.convicts, [address(LIAR)].into());
    }
}

#[tokio::test]
async fn a_repeater_that_colludes_lies_or_is_silent_saves_no_liar_and_frames_nobody() {
    let cases =
        [(Says::OtherWitness, &[LIAR][..]), (Says::Nothing, &[LIAR]), (Says::Garbage, &[LIAR, 3])];
    for (says, convicts) in cases {
        let mut trial = Trial::new(0..CHUNKS).await;
        assert!(trial.run(checked_by(3, says)).await.proved);
        assert_eq!(trial.convicts, convicts.iter().copied().map(address).collect(), "{says:?}");
    }
}

#[tokio::test]
async fn a_convict_whose_verdict_is_lost_forfeits_its_work() {
    let mut trial = Trial::new([0]).await;
    (trial.lifetime, trial.loses_verdicts) = (1, true);
    let receipt = trial.run(grab(|_| Says::Garbage)).await;
    assert!(credits(&receipt, LIAR).into_keys().eq([Credit::Forfeited]));
}
