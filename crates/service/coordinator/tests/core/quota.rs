//! The bound on what a tenant keeps in the blob store.

use std::sync::Arc;

use shardproof_circuit::{Digest, generate::Kind};
use shardproof_coordinator::{Policy, ledger::Limits};
use shardproof_protocol::api::ErrorCode;
use shardproof_prover::{CutKey, commitment::CombiningKey, fixture::Fixture};
use shardproof_verifier::encoding::{G1_BYTES, Reader};

use crate::rig::{CIRCUIT, core_with, open, submit, try_open};

/// To the core it is a circuit of 2^25 gates, with 8.5 GiB of keys and witnesses of 3 GiB.
fn huge() -> Fixture {
    let mut cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let chunks = vec![cut.key.chunks[0].clone(); 256];
    let mut key = CutKey { gates: 1 << 25, log_chunk: 17, chunks, ..(*cut.key).clone() };
    key.verifying.log_rows = 25;
    let units = &mut Reader::new(&[0; 256 * G1_BYTES]);
    key.combining = CombiningKey::read(units, &key.verifying.opening, 25, 17).unwrap();
    (cut.key, cut.slices) = (Arc::new(key), vec![Vec::new(); 256]);
    cut
}

#[test]
fn by_default_a_full_queue_of_the_largest_witnesses_fits() {
    let cut = huge();
    let mut core = core_with(Policy::default(), &cut);
    for batch in 0..Limits::default().queue_limit as u64 {
        submit(&mut core, &cut, batch);
    }
    core.ledger(|l| {
        l.may_add_circuit(
            "tenant",
            Digest([2; 32]),
            CutKey::max_key_bytes(&shardproof_verifier::Relation::plain(), 1 << 25, 256),
        )
    })
    .unwrap();
}

#[test]
fn circuits_uploads_and_failed_jobs_count_against_their_tenant_alone() {
    let cut = huge();
    let mut core = core_with(
        Policy {
            limits: Limits { storage_quota_mib: 16 << 10, ..Limits::default() },
            ..Policy::default()
        },
        &cut,
    );
    let another = core
        .ledger(|l| l.add_circuit("tenant", Digest([2; 32]), CIRCUIT, cut.key.clone()))
        .unwrap_err();
    assert!(another.code == ErrorCode::Forbidden && another.message.contains("quota"), "{another}");
    core.ledger(|l| l.add_circuit("other", CIRCUIT, CIRCUIT, cut.key.clone())).unwrap();

    submit(&mut core, &cut, 1);
    open(&mut core, &cut, 2);
    assert_eq!(try_open(&mut core, &cut, 3).unwrap_err().code, ErrorCode::QueueFull);
    core.ledger(|l| l.cancel("tenant", 1)).unwrap();
    assert_eq!(try_open(&mut core, &cut, 3).unwrap_err().code, ErrorCode::Forbidden);
    core.ledger(|l| l.skip("tenant", 1)).unwrap();
    open(&mut core, &cut, 3);

    // The first unpublished batch is always let in, but that is no way around the bound.
    for _ in 0..50 {
        let first = core.ledger(|l| l.next_batch("tenant"));
        open(&mut core, &cut, first);
        core.ledger(|l| l.skip("tenant", first)).unwrap();
        assert!(core.keep().uploads.len() <= 3);
    }
}
