//! The bound on what a tenant keeps in the blob store.

use std::{collections::BTreeSet, sync::Arc};

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Policy,
    core::Core,
    keys::SliceRef,
    ledger::{KeySize, Ledger, Limits, Prior, Unpaid},
    records::Statement,
};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, CircuitInfo, ErrorCode};
use shardproof_prover::{Cut, CutKey, commitment::CombiningKey, fixture::Fixture};
use shardproof_verifier::Relation;
use shardproof_verifier::encoding::{G1_BYTES, Reader};

use crate::rig::{CIRCUIT, Store, core_with, core_with_a_circuit, open, submit, try_open};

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
            Cut { relation: &Relation::plain(), gates: 1 << 25, log_slots: 0, log_chunk: 17 }
                .into(),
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
    // The upload of batch 2 may yet become a job, and make room, until it has been silent for a while.
    assert_eq!(try_open(&mut core, &cut, 3).unwrap_err().code, ErrorCode::QueueFull);
    core.at(30 * shardproof_coordinator::time::SECOND);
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

#[test]
fn a_tenants_cut_keys_are_bounded_in_the_leaders_memory() {
    let cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let mut core = core_with(Policy::default(), &cut);
    let chunks = vec![cut.key.chunks[0].clone(); 8192];
    let key = Arc::new(CutKey { gates: 1 << 19, chunks, ..(*cut.key).clone() });
    let mut add = |tenant: &str, number| {
        let id = Digest([number; 32]);
        core.ledger(|l| l.add_circuit(tenant, id, id, key.clone()))
    };
    let refusal = (2..40).find_map(|number| add("tenant", number).err()).unwrap();
    assert!(refusal.message.contains("the leader's memory"), "{refusal}");
    add("other", 2).unwrap();
}

#[test]
fn so_are_those_of_all_tenants_and_a_small_circuit_still_fits() {
    let cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let limits = Limits { machine_bytes: 8 << 30, ..Limits::default() };
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    let chunks = vec![cut.key.chunks[0].clone(); 8192];
    let key = Arc::new(CutKey { gates: 1 << 19, chunks, ..(*cut.key).clone() });
    let mut add = |tenant: u64, key: &Arc<CutKey>| {
        let id = Digest::of(&tenant.to_be_bytes());
        core.ledger(|l| l.add_circuit(&format!("t{tenant}"), id, id, key.clone()))
    };
    let added = (0..2000).take_while(|&tenant| add(tenant, &key).is_ok()).count() as u64;
    assert_eq!(added, (1 << 30) / KeySize::from(Cut::of(&key)).held);
    add(added, &huge().key).unwrap();
}

#[test]
fn the_slices_that_all_tenants_may_name_fit_the_leaders_memory() {
    let cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let limits = Limits { machine_bytes: 1 << 30, ..Limits::default() };
    let mut ledger = Ledger::recover(0, limits, [0; 32], Default::default(), [].into());
    let chunks = vec![cut.key.chunks[0].clone(); 8192];
    let key = Arc::new(CutKey { gates: 1 << 19, chunks, ..(*cut.key).clone() });
    let (statement, mut opened) = (Statement::new(CIRCUIT, 1, &cut.public), 0);
    for tenant in (0..40).map(|number| format!("t{number}")) {
        ledger.add_circuit(&tenant, CIRCUIT, CIRCUIT, key.clone()).unwrap();
        let prior = Prior::default();
        let open = |batch| ledger.open(&tenant, batch, statement, cut.public.clone(), None, &prior);
        opened += (0..64).flat_map(open).count();
    }
    let bytes = opened * 8192 * size_of::<SliceRef>();
    assert!(bytes < 1 << 30, "their names may take {bytes} bytes");
}

#[test]
fn tenants_who_fill_that_room_leave_another_a_reserve_and_its_first_batch() {
    let mut cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let chunks = vec![cut.key.chunks[0].clone(); 8192];
    cut.key = Arc::new(CutKey { gates: 1 << 19, chunks, ..(*cut.key).clone() });
    cut.slices = vec![Vec::new(); 8192];
    let limits = Limits { machine_bytes: 32 << 30, ..Limits::default() };
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    submit(&mut core, &cut, 1);
    let (statement, prior) = (Statement::new(CIRCUIT, 1, &cut.public), Prior::default());
    let others = core.ledger(|l| {
        let mut opened = Vec::new();
        for other in (0..8).map(|number| format!("t{number}")) {
            l.add_circuit(&other, CIRCUIT, CIRCUIT, cut.key.clone()).unwrap();
            let open = |batch| l.open(&other, batch, statement, cut.public.clone(), None, &prior);
            opened.extend((0..64).flat_map(open).flatten());
        }
        opened
    });
    // With the job, they take 512 bytes a slice of a sixteenth of the machine.
    assert_eq!(others.len(), 511);
    let reserved = open(&mut core, &cut, 2);
    let refusal = try_open(&mut core, &cut, 3).unwrap_err();
    assert!(refusal.code == ErrorCode::QueueFull && refusal.message.contains("all tenants"));
    let first = open(&mut core, &cut, 0);
    assert!(
        core.ledger(|l| [reserved, first].map(|id| l.promise("tenant", id)))
            == [Ok(true), Ok(true)]
    );
    core.ledger(|l| others[..3].iter().for_each(|&id| l.abandon(id)));
    open(&mut core, &cut, 3);
}

#[test]
fn keys_count_from_before_the_first_is_stored_and_nothing_takes_their_room() {
    let (cut, limits) = (huge(), Limits { storage_quota_mib: 20 << 10, ..Limits::default() });
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    let (second, size) = (Digest([2; 32]), KeySize::from(Cut::of(&cut.key)));
    core.ledger(|l| l.begin_circuit("tenant", second, size)).unwrap();
    assert!(core.ledger(|l| l.begin_circuit("tenant", Digest([3; 32]), size)).is_err());
    assert!(try_open(&mut core, &cut, 1).is_err());
    open(&mut core, &cut, 0);
    core.ledger(|l| l.add_circuit("tenant", second, CIRCUIT, cut.key.clone())).unwrap();
}

#[test]
fn limits_of_time_that_mean_never_do_not_wrap() {
    let limits =
        Limits { deadline: u64::MAX / 2, upload_expiry: u64::MAX / 2, ..Limits::default() };
    let cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    core.at(5_000_000);
    let wanted = [submit(&mut core, &cut, 0), open(&mut core, &cut, 1)];
    core.at(3_600_000_000).actions();
    assert!(core.ledger(|l| wanted.iter().all(|&id| l.wants(id))));
}

/// Hashing the key for each call would hold up the threads that keep the term alive.
#[test]
fn describing_a_circuit_does_not_read_its_cut_key() {
    let (cut, recorded) = (huge(), Digest([7; 32]));
    let mut core = core_with(Policy::default(), &cut);
    core.ledger(|l| l.add_circuit("other", CIRCUIT, recorded, cut.key.clone())).unwrap();
    let (id, digest, key) = core.ledger(|l| l.circuits("other")).remove(0);
    assert_eq!(CircuitInfo::new(id, digest, &key).cut_key, Some(recorded));
}

#[test]
fn a_tenant_is_held_back_while_its_archive_lags() {
    let (mut core, _) = core_with_a_circuit();
    let mut skip = |batch| core.ledger(|l| l.skip("tenant", batch));
    let held = (0..2000).find(|&batch| skip(batch).is_err()).expect("it was never held back");
    assert_eq!(skip(held).unwrap_err().code, ErrorCode::QueueFull);
    // Every skip that was answered has moved the first unpublished batch on, which is always let in.
    assert_eq!(core.ledger(|l| l.next_batch("tenant")), held);
    let mut skip = |batch| core.ledger(|l| l.skip("tenant", batch));
    // Neither a call that is repeated nor another tenant has to wait.
    skip(held - 1).unwrap();
    core.ledger(|l| l.skip("other", 0)).unwrap();
    core.ledger(|l| l.archived("tenant", 1));
    core.ledger(|l| l.skip("tenant", held)).unwrap();
}

#[test]
fn a_tenants_uploads_are_bounded_in_the_leaders_memory_however_small_their_slices() {
    let mut cut = Fixture::generated(Kind::Random, 64, 0, 6);
    let chunks = vec![cut.key.chunks[0].clone(); 8192];
    cut.key = Arc::new(CutKey { gates: 1 << 19, chunks, ..(*cut.key).clone() });
    let limits = Limits { queue_limit: 1000, ..Limits::default() };
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    let opened = (1..200).take_while(|&batch| try_open(&mut core, &cut, batch).is_ok()).count();
    assert_eq!(opened, 128);
    open(&mut core, &cut, 0);
}

/// Whether each of so many acknowledged batches has a run, while `runs` wait for their receipts.
fn have_runs(runs: usize, batches: u64) -> (Core, Vec<bool>) {
    let (mut core, cut) = core_with_a_circuit();
    core.ledger(|l| l.hold_back([("tenant".into(), Unpaid { runs, unproved: 0 })].into()));
    let uploads = Vec::from_iter((0..batches).map(|batch| submit(&mut core, &cut, batch)));
    core.ledger(Ledger::tick);
    let journals = core.keep().journals;
    assert!(journals.iter().all(|run| uploads.contains(run)));
    (core, uploads.iter().map(|upload| journals.contains(upload)).collect())
}

#[test]
fn receipts_that_lag_refuse_no_batch_and_hold_back_all_but_the_first_until_they_come() {
    assert_eq!(have_runs(255, 3).1, [true; 3]);
    let (mut core, have_runs) = have_runs(1000, 3);
    assert_eq!(have_runs, [true, false, false]);
    core.ledger(|l| l.hold_back([].into()));
    core.ledger(Ledger::tick);
    assert_eq!(core.keep().journals.len(), 3);
}

#[test]
#[should_panic(expected = "known issue")]
fn no_batch_waits_for_the_audits_of_earlier_ones() {
    assert!(have_runs(256, 2).1[1], "known issue: it stays queued");
}

/// Opens an upload, is told that a slice of it is durable, and skips its batch.
fn leave_over(core: &mut Core, cut: &Fixture, batch: u64) -> Result<Id, ApiError> {
    let upload = try_open(core, cut, batch)?;
    core.ledger(|l| l.promise("tenant", upload).and_then(|_| l.skip("tenant", batch))).unwrap();
    Ok(upload)
}

#[test]
fn a_slice_that_was_answered_for_outlasts_its_batch_and_its_leader() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    let uploads = Vec::from_iter((0..100).map(|at| leave_over(&mut core, &cut, at).unwrap()));
    store.follow(&mut core);
    let mut core = store.elect(0, &cut).unwrap();
    open(&mut core, &cut, 100);
    assert!(core.ledger(|l| uploads.iter().all(|&id| l.upload("tenant", id).is_ok())));
}

#[test]
fn a_tenants_uploads_are_bounded_and_later_batches_are_held_back_first() {
    let (mut core, cut) = core_with_a_circuit();
    let mut leave = |batch| {
        let upload = try_open(&mut core, &cut, batch).ok()?;
        core.ledger(|l| l.promise("tenant", upload)).unwrap().then_some(upload)
    };
    let [later, first] = [1, 0].map(|batch| Vec::from_iter((0..2000).map_while(|_| leave(batch))));
    assert_eq!([later.len(), first.len()], [1024, 512]);
    assert!(core.ledger(|l| later.iter().chain(&first).all(|&id| l.wants(id))));
    core.at((Limits::default().upload_expiry + 1) * 1_000_000).actions();
    open(&mut core, &cut, 1);
}

/// Slices that were answered for must stay, and neither store may fill.
#[test]
fn the_first_batch_is_let_in_however_many_uploads_it_has_left() {
    let small = Limits { storage_quota_mib: 16 << 10, ..Limits::default() };
    let few = (huge(), small, 3 << 30, 11);
    for (cut, limits, bytes, most) in [few, (core_with_a_circuit().1, <_>::default(), 1, 1536)] {
        let (mut core, mut answered) =
            (core_with(Policy { limits, ..Policy::default() }, &cut), Vec::new());
        for _ in 0..most + 50 {
            let upload = open(&mut core, &cut, 0);
            core.ledger(|l| l.collected(&BTreeSet::new()));
            core.ledger(|l| l.count_pack("tenant", upload, bytes, 0)).unwrap();
            answered
                .extend(core.ledger(|l| l.promise("tenant", upload)).unwrap().then_some(upload));
        }
        assert_eq!((answered.len(), core.keep().uploads.len()), (most, most + 3));
        submit(&mut core, &cut, 0);
        assert!(core.ledger(|l| answered.iter().all(|&id| l.wants(id))));
        let mut store = Store::default();
        store.follow(&mut core);
        let uploads = store.elect(0, &cut).unwrap().ledger(|l| l.open_uploads("tenant"));
        assert_eq!(uploads.len(), most);
    }
}

#[test]
fn an_upload_gets_urls_for_one_witness_whatever_is_forgotten_of_its_slices() {
    let (mut core, cut) = core_with_a_circuit();
    let (upload, half) = (open(&mut core, &cut, 0), cut.key.max_witness_bytes() / 2);
    let mut count = |url_life| core.ledger(|l| l.count_pack("tenant", upload, half, url_life));
    assert_eq!([(); 3].map(|()| count(1).is_ok()), [true, true, false]);
    (0..10).for_each(|_through_the_leader| count(0).unwrap());
}

#[test]
fn what_an_upload_stored_counts_until_the_collector_no_longer_finds_it() {
    let (cut, limits) = (huge(), Limits { storage_quota_mib: 16 << 10, ..Limits::default() });
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    let store = |core: &mut Core| {
        let upload = open(core, &cut, 0);
        core.ledger(|l| l.count_pack("tenant", upload, 3 << 30, 0)).ok().map(|()| upload)
    };
    let listed: BTreeSet<_> = (0..100).map_while(|_| store(&mut core)).collect();
    assert_eq!(core.ledger(|l| l.collected(&listed)).len(), 11);
    assert!(store(&mut core).is_none());
    core.ledger(|l| l.collected(&BTreeSet::new()));
    assert!(store(&mut core).is_some());
}

#[test]
fn no_circuit_is_added_while_a_cut_key_that_counts_is_unread() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    store.follow(&mut core);
    let (mut records, digest) = (store.records().unwrap(), Digest::of(&cut.key.to_bytes()));
    records.ledger.unread_keys.insert(digest);
    let mut core = Core::recover(0, Policy::default(), [0; 32], records, [].into());
    let size = KeySize::from(Cut::of(&cut.key));
    let may_add = |core: &mut Core, id| core.ledger(|l| l.may_add_circuit("tenant", id, size));
    assert_eq!(may_add(&mut core, Digest([2; 32])).unwrap_err().code, ErrorCode::Unavailable);
    may_add(&mut core, CIRCUIT).unwrap();
    core.ledger(|l| l.key_read(digest, Some(cut.key.clone())));
    may_add(&mut core, Digest([2; 32])).unwrap();
}

#[test]
fn retiring_frees_a_place_at_once_and_the_room_once_the_shards_are_deleted() {
    let (mut core, cut) = core_with_a_circuit();
    let add = |core: &mut Core, cut: &Fixture, number| {
        core.ledger(|l| l.add_circuit("tenant", Digest([number; 32]), CIRCUIT, cut.key.clone()))
    };
    assert_eq!((2..99).find(|&number| add(&mut core, &cut, number).is_err()), Some(65));
    core.ledger(|l| l.retire("tenant", Digest([2; 32]))).unwrap();
    assert_eq!(
        [65, 66, 2].map(|number| add(&mut core, &cut, number).is_ok()),
        [true, false, false]
    );

    let (cut, limits) = (huge(), Limits { storage_quota_mib: 16 << 10, ..Limits::default() });
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    core.ledger(|l| l.retire("tenant", CIRCUIT)).unwrap();
    assert_eq!(add(&mut core, &cut, 2).unwrap_err().code, ErrorCode::QueueFull);
    core.ledger(|l| l.shards_deleted(&l.retired_with_shards()[0]));
    add(&mut core, &cut, 2).unwrap();
}

#[test]
#[should_panic(expected = "known issue")]
fn the_first_unpublished_batch_is_stored_however_many_abandoned_uploads_are_undeleted() {
    let (cut, limits) = (huge(), Limits { storage_quota_mib: 16 << 10, ..Limits::default() });
    let mut core = core_with(Policy { limits, ..Policy::default() }, &cut);
    for _ in 0..40 {
        let upload = open(&mut core, &cut, 0);
        let counted = core.ledger(|l| l.count_pack("tenant", upload, 1 << 30, 0));
        assert!(counted.is_ok(), "known issue: {counted:?}");
        core.ledger(|l| l.abandon(upload));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_new_leader_counts_the_undeleted_uploads_of_earlier_terms() {
    let (cut, mut store) = (huge(), Store::default());
    let mut core = core_with(Policy::default(), &cut);
    let abandon = |core: &mut Core| {
        let upload = open(core, &cut, 0);
        let counted = core.ledger(|l| l.count_pack("tenant", upload, 1 << 30, 0));
        core.ledger(|l| l.abandon(upload));
        counted.ok().map(|()| upload)
    };
    let undeleted = BTreeSet::from_iter((0..1000).map_while(|_| abandon(&mut core)));
    assert_eq!(undeleted.len(), 513);
    store.follow(&mut core);
    let mut core = store.elect(0, &cut).unwrap();
    core.ledger(|l| l.collected(&undeleted));
    assert!(abandon(&mut core).is_none(), "known issue: the tenant may store as much again");
}
