//! Whatever a leader tells a worker is accepted, any later leader's receipt has a line for.

use std::cell::Cell;

use shardproof_protocol::{Payslip, Promised};

use crate::trial::{CHUNKS, Says, Trial, Turn};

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
