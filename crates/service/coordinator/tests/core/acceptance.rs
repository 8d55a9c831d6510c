//! Whatever a leader tells a worker is accepted, any later leader's receipt has a line for.

use std::cell::Cell;

use shardproof_coordinator::time::{MILLISECOND, SECOND};
use shardproof_pay::Promised;
use shardproof_protocol::Payslip;

use crate::{
    service::{Service, truth},
    trial::{CHUNKS, Says, Trial, Turn},
};

const LIAR: u8 = 0;

/// The table's replies go to the blob store, and die with a leader that has just recorded them.
/// Its successor asks again, and other workers answer.
#[tokio::test]
async fn no_crash_gives_a_worker_a_claim() {
    for (lies, cancelled_at) in [(false, None), (true, None), (false, Some(3))] {
        for lifetime in (2..12).chain([usize::MAX]) {
            let (mut trial, turns) = (Trial::new(0..CHUNKS).await, Cell::new(0));
            (trial.lifetime, trial.cancelled_at, trial.notes) =
                (lifetime, cancelled_at, Some(vec![]));
            let script = |turn: Turn| match lies && turn.chunk == 0 && turn.may_ask(LIAR) {
                true => (LIAR, Says::Garbage),
                false => (1 + turns.replace((turns.get() + 1) % 7), Says::Truth),
            };
            let receipt = trial.run(script).await;
            let mut accepted = 0;
            for ((worker, _), promised) in Promised::gather(trial.notes.iter().flatten()) {
                let claim = promised.shortfall(&Payslip::of(&receipt, worker));
                assert_eq!(claim, None, "{lies}, {cancelled_at:?}, {lifetime}");
                accepted += promised.accepted.len();
            }
            let lines: usize = receipt.workers.iter().map(|account| account.lines.len()).sum();
            let is_whole = lifetime == usize::MAX && cancelled_at.is_none();
            assert!(accepted > 0 && (accepted == lines || !is_whole), "{accepted} of {lines}");
        }
    }
}

#[tokio::test]
async fn accepted_answers_are_on_offer_for_a_minute() {
    for (wait, is_kept) in [(0, true), (60 * SECOND, true), (60 * SECOND + 1, false)] {
        let mut service = Service::start(4).await;
        let on_offer = |service: &mut Service| service.core.proving(|it| it.has_acceptances());
        assert!(!on_offer(&mut service));
        for _ in 0..100 {
            if !on_offer(&mut service) {
                service.run(10 * MILLISECOND, truth).await;
            }
        }
        assert!(on_offer(&mut service), "the first barrier has passed");
        service.now += wait;
        for _ in 0..100 {
            service.step(truth).await;
        }
        let taken = service.core.proving(|it| it.take_acceptances());
        assert_eq!(taken[0].barrier == 0, is_kept, "after {wait} µs");
        assert!(service.is_proved() && taken.len() > 1 && !on_offer(&mut service));
    }
}
