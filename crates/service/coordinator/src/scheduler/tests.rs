use shardproof_protocol::{Hello, Report};

use super::{tuning::RETENTION, *};
use crate::{records::key, time::SECOND};

#[test]
fn verified_work_is_forgotten_once_its_worker_has_long_been_gone() {
    let [stays, leaves, never_returns] = [1, 2, 3].map(|byte| Address([byte; 20]));
    let mut scheduler = Scheduler::new(0, Tuning::default(), [0; 32], [never_returns].into());
    let [_, session] =
        [stays, leaves].map(|at| scheduler.join(at, Hello::default(), |_| false).unwrap());
    scheduler.vouch_for([stays, leaves].into());
    scheduler.at(RETENTION / 2).report(session, Report::Pong);
    scheduler.leave(session);

    let mut deleted_by_a_proof_at = |now| {
        scheduler.at(now).tick();
        scheduler.events.clear();
        scheduler.vouch_for([stays].into());
        let writes = scheduler.events.drain(..).flat_map(|event| match event {
            Event::Commit(writes) => writes,
            _ => Vec::new(),
        });
        writes.collect::<Vec<_>>()
    };
    let only = |worker| [Write::Delete(key::proven(worker))];
    assert_eq!(deleted_by_a_proof_at(RETENTION - SECOND), []);
    assert_eq!(deleted_by_a_proof_at(RETENTION + SECOND), only(never_returns));
    assert_eq!(deleted_by_a_proof_at(2 * RETENTION), only(leaves));
    let proven = [stays, leaves, never_returns].map(|worker| scheduler.fleet.is_proven(&worker));
    assert_eq!(proven, [true, false, false]);
}
