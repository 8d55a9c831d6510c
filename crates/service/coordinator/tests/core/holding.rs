//! A full leader holds new batches back, so what it keeps is bounded however many are offered.

use shardproof_coordinator::core::Core;

use crate::rig::{Store, core_with_a_circuit, open, submit};

fn first_held(core: &mut Core) -> u64 {
    core.note_load(true)["tenant"]
}

#[test]
fn a_tenant_that_sends_all_that_it_may_has_three_batches_waiting() {
    let ((mut core, cut), mut store, mut sent) = (core_with_a_circuit(), Store::default(), 0);
    for _ in 0..100 {
        while sent < first_held(&mut core) {
            submit(&mut core, &cut, sent);
            sent += 1;
        }
        store.follow(&mut core);
    }
    assert_eq!(core.overview().jobs_queued, 3);
    core.ledger(|ledger| ledger.cancel("tenant", sent - 1)).unwrap();
    assert_eq!(first_held(&mut core), sent + 1, "one that ends makes room for one");
    assert!(core.note_load(false).is_empty());
}

#[test]
fn uploads_count_and_no_batch_before_them_is_held() {
    let (mut core, cut) = core_with_a_circuit();
    assert_eq!(first_held(&mut core), 3);
    for batch in [7, 8, 9, 10] {
        open(&mut core, &cut, batch);
    }
    assert_eq!(first_held(&mut core), 11);
}
