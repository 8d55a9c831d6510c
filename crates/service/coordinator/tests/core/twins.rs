//! Batches with one statement share a run.

use shardproof_coordinator::{core::Core, records::Lookup, time::SECOND};
use shardproof_protocol::api::Waiting;

use crate::rig::{Store, core_with_a_circuit, submit_statement};

/// How many runs have begun and not ended, and whom the batch waits for.
fn runs_and_twin(core: &mut Core, store: &Store, batch: u64) -> (usize, Option<u64>) {
    let records = store.records().unwrap().proving.journals;
    let twin = core.ledger(|l| {
        l.set_short_of_workers(false);
        match l.job("tenant", batch) {
            Ok(Lookup::Here((status, _))) => status.waiting,
            _ => panic!("there is no batch {batch}"),
        }
    });
    let twin = if let Some(Waiting::Twin { batch }) = twin { Some(batch) } else { None };
    (records.values().filter(|journal| journal.record.proved.is_none()).count(), twin)
}

#[test]
fn one_twin_runs_and_the_next_takes_over_whenever_the_leader_changes() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    for batch in [2, 0, 1] {
        submit_statement(&mut core, &cut, batch, 7);
    }
    store.follow(&mut core);
    assert_eq!(runs_and_twin(&mut core, &store, 1), (1, Some(2)));
    let mut core = store.elect(0, &cut).unwrap();
    store.follow(&mut core);
    assert_eq!(runs_and_twin(&mut core, &store, 1), (1, Some(2)));

    core.ledger(|l| l.cancel("tenant", 2)).unwrap();
    store.follow(&mut core);
    let mut next = (store.elect(0, &cut).unwrap(), store.clone());
    for (core, store) in [(&mut core, &mut store), (&mut next.0, &mut next.1)] {
        store.follow(core.at(SECOND));
        assert_eq!(runs_and_twin(core, store, 1), (1, Some(0)));
    }
}

/// Its first challenges may leave before a mark holds its start, so its id cannot be an older one.
#[test]
fn a_twin_whose_start_was_lost_with_the_metadata_store_gets_another_run() {
    let ((mut core, cut), mut marked) = (core_with_a_circuit(), Store::default());
    for batch in [0, 1] {
        submit_statement(&mut core, &cut, batch, 7);
    }
    marked.follow(&mut core);
    let [lost, again] = [core, marked.elect(SECOND, &cut).unwrap()].map(|mut core| {
        let mut store = marked.clone();
        core.ledger(|l| l.cancel("tenant", 0)).unwrap();
        store.follow(core.at(2 * SECOND));
        crate::trailing::runs(&store)
    });
    assert_eq!((lost.len(), again.len()), (1, 1));
    assert_ne!(lost, again);
}
