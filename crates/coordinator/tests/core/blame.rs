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
