//! What a new leader makes of the metadata store.

use shardproof_accountable::Head;
use shardproof_coordinator::{
    Policy, Resources,
    core::{Action, Core},
    keys,
    records::{
        ArchiveBatch, Cut, EntryRecord, FeedHead, Lookup, Stored, VERDICTS_A_PAGE, encode, key,
    },
    recover,
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_digest::Digest;
use shardproof_protocol::api::{FailureCode, JobState, JobStatus};
use shardproof_protocol::{Address, Id, Identity};
use shardproof_prover::{CutKey, fixture::Fixture};
use shardproof_store::Blobs;

use crate::rig::{CIRCUIT, Store, core_with_a_circuit, open, submit};

/// Two live jobs, the first with two entries, an upload, two receipts and another tenant's skip.
fn busy_store() -> (Store, Fixture, Id, Id) {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    let [run, _] = [0, 1].map(|batch| submit(&mut core, &cut, batch));
    let upload = open(&mut core, &cut, 2);
    core.ledger(|l| l.skip("other", 0)).unwrap();
    store.follow(&mut core);
    let filler = encode(&Stored::Inline(Default::default()));
    store.0.extend([0, 1].map(|number| (key::receipt(number), filler.clone())));
    let head = |barrier| Head::Passed { barrier, answers: Vec::new() };
    let entry = |n| {
        encode(&EntryRecord {
            head: head(n),
            body: Stored::Inline(Default::default()),
            signatures: None,
            next_query: None,
        })
    };
    store.0.extend([0, 1].map(|number| (key::entry(run, number), entry(number))));
    store.0.insert(key::receipt_count(), encode(&FeedHead { count: 2, last: None }));
    (store, cut, run, upload)
}

fn damaged(store: &Store, key: &str) -> Store {
    let mut store = store.clone();
    store.0.insert(key.into(), vec![1]);
    store
}

fn status(core: &mut Core, batch: u64) -> JobStatus {
    let Ok(Lookup::Here((status, _))) = core.ledger(|l| l.job("tenant", batch)) else {
        panic!("no {batch}")
    };
    status
}

#[test]
fn an_unreadable_journal_gives_its_job_a_fresh_run_and_costs_no_other() {
    let (store, cut, run, _) = busy_store();
    let runs = |store: &Store| store.0.keys().filter(|key| key.starts_with("run/")).count();
    for key in [key::run(run), key::entry(run, 0), key::entry(run, 1)] {
        let mut after = damaged(&store, &key);
        let mut core = after.elect(0, &cut).unwrap();
        after.follow(&mut core);
        assert_eq!(runs(&after), runs(&store) + 1, "{key}");
        for batch in [0, 1] {
            let JobStatus { state, tries, barriers_passed, .. } = status(&mut core, batch);
            assert_eq!((state, tries, barriers_passed), (JobState::Queued, 1, 0), "{key}");
        }
        assert_eq!(core.overview().unreadable_records, 1);
    }
}

#[test]
fn an_unreadable_ledger_stops_its_tenant_alone_and_changes_nothing() {
    let (store, cut, ..) = busy_store();
    for key in [key::job("tenant", 0), key::floor("tenant"), key::circuit("tenant", CIRCUIT)] {
        let before = damaged(&store, &key);
        let (mut core, mut after) = (before.elect(0, &cut).unwrap(), before.clone());
        assert!(core.ledger(|l| l.check_records("tenant")).unwrap_err().message.contains(&key));
        assert_eq!(
            (core.ledger(|l| l.check_records("other")), core.ledger(|l| l.next_batch("other"))),
            (Ok(()), 1)
        );
        after.follow(&mut core);
        assert!(after.0 == before.0, "{key}");
    }
}

#[test]
fn other_unreadable_records_cost_no_job_and_renumber_no_receipt() {
    let (store, cut, _, upload) = busy_store();
    for key in [key::upload(upload), key::receipt(0), key::receipt(1), key::receipt_count()] {
        let mut core = damaged(&store, &key).elect(0, &cut).unwrap();
        assert_eq!(
            (core.overview().jobs_queued, core.proving(|p| p.receipts(0, 9)).len()),
            (2, 2),
            "{key}"
        );
    }
}

#[test]
fn a_receipt_that_is_mended_after_it_was_archived_replaces_that_copy_and_renumbers_none() {
    let ((_, cut), mut store) = (core_with_a_circuit(), Store::default());
    let filler = encode(&Stored::Inline(Default::default()));
    store.0.extend([
        (key::receipt(7), filler.clone()),
        (key::receipt_count(), encode(&FeedHead { count: 200, last: None })),
    ]);
    assert_eq!(store.elect(0, &cut).unwrap().proving(|p| p.receipts(0, 999)).len(), 200);

    store.0.extend((128..200).map(|number| (key::receipt(number), filler.clone())));
    let archived = store.elect(0, &cut).unwrap().actions().into_iter().find_map(|action| {
        if let Action::Archive(archive) = action { Some(archive.records) } else { None }
    });
    assert_eq!(archived.unwrap()[0], (key::receipt(7), filler));
}

#[tokio::test]
async fn a_damaged_key_is_not_used_even_if_it_decodes() {
    let ((_, cut), blobs) = (core_with_a_circuit(), Blobs::in_memory());
    let resources = Resources::new(blobs.clone(), blobs.clone(), Identity::from_seed([1; 32]));
    let (stored, mut other) = (Digest::of(&cut.key.to_bytes()), CutKey::clone(&cut.key));
    other.chunks[0].shard.0[0] ^= 1;
    for (bytes, is_used) in [(cut.key.to_bytes(), true), (other.to_bytes(), false)] {
        blobs.put(&keys::key(stored), bytes.into()).await.unwrap();
        let records = vec![(
            key::circuit("tenant", CIRCUIT),
            encode(&Cut { key: stored, scheme: cut.key.scheme(), log_chunk: cut.key.log_chunk }),
        )];
        let mut core = recover(records, &resources, Policy::default(), [0; 32], 0).await.unwrap();
        assert_eq!(core.ledger(|l| l.circuit("tenant", CIRCUIT)).is_ok(), is_used);
    }
}

#[test]
fn entries_that_outlived_their_receipts_commit_are_deleted() {
    let (mut store, cut, run, _) = busy_store();
    let stray = key::entry(Id([9; 16]), 70);
    store.0.insert(stray.clone(), store.0[&key::entry(run, 0)].clone());
    let mut core = store.elect(0, &cut).unwrap();
    store.follow(&mut core);
    assert!(!store.0.contains_key(&stray) && store.0.contains_key(&key::entry(run, 1)));
}

#[test]
fn nobody_leads_on_a_record_of_an_unknown_kind() {
    let (store, cut, ..) = busy_store();
    assert!(damaged(&store, &format!("unknown/{}", Address([1; 20]))).elect(0, &cut).is_err());
}

#[test]
fn a_job_ends_when_leaders_have_spent_its_allowance_whatever_their_clocks() {
    const TERM: Time = 600 * SECOND + 500 * MILLISECOND;
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    submit(&mut core, &cut, 0);
    store.follow(&mut core);
    let allowance = status(&mut core, 0).deadline * MILLISECOND;
    let mut spent = 0;
    for term in 0..2 * allowance / TERM {
        let clock = (term * 7 % 5) * 86_400 * SECOND;
        let mut core = store.elect(clock, &cut).unwrap();
        for tick in 1..=TERM / (100 * MILLISECOND) {
            store.follow(core.at(clock + tick * 100 * MILLISECOND));
            spent += 100 * MILLISECOND;
            if let Some(failure) = status(&mut core, 0).failure {
                assert_eq!(failure.code, FailureCode::DeadlinePassed);
                return assert!(
                    (allowance..=allowance + term * SECOND).contains(&spent),
                    "{spent}"
                );
            }
        }
    }
    panic!("the job never ended");
}

#[tokio::test(start_paused = true)]
async fn old_verdicts_leave_the_metadata_store_and_keep_their_places_and_their_bans() {
    const COUNT: u64 = 20_000;
    let (blobs, mut store) = (Blobs::in_memory(), Store::default());
    let resources = Resources::new(blobs.clone(), blobs.clone(), Identity::from_seed([1; 32]));
    for number in 0..COUNT {
        let mut worker = Address([0; 20]);
        worker.0[..8].copy_from_slice(&number.to_le_bytes());
        let fields = (number, worker, crate::rig::job(), 0u32, "wires", Digest::default(), 0u64);
        store.0.insert(key::verdict(number, worker), encode(&fields));
    }
    let elect = async |store: &Store| {
        let pairs = store.0.clone().into_iter().collect();
        recover(pairs, &resources, Policy::default(), [0; 32], 0).await.unwrap()
    };
    let (mut core, first) = (elect(&store).await, store.0.first_key_value().unwrap());
    let (feed, first) =
        (core.proving(|it| it.verdicts(0, usize::MAX)), (first.0.clone(), first.1.clone()));
    for tick in 0..200 {
        for action in core.at(tick * SECOND).actions() {
            match action {
                Action::Commit { number, writes } => {
                    store.apply(writes);
                    core.committed(number);
                }
                Action::Archive(ArchiveBatch { contents, records }) => {
                    assert!(resources.archive.add(&records[0].0, &records[0].1).await.unwrap());
                    core.archived(contents, Ok(()));
                }
                _ => {}
            }
        }
    }
    assert_eq!(store.0.len() as u64, COUNT % VERDICTS_A_PAGE + COUNT / VERDICTS_A_PAGE + 1);

    // As if the leader had died before it deleted this one.
    store.0.insert(first.0.clone(), first.1);
    let mut core = elect(&store).await;
    store.follow(&mut core);
    assert!(
        core.proving(|it| it.verdicts(0, usize::MAX)) == feed && !store.0.contains_key(&first.0)
    );
    assert_eq!(
        (core.fleet(|it| it.workers()).len() as u64, core.overview().verdicts),
        (COUNT, COUNT)
    );

    for copy in ["archive", "archive/copy"] {
        blobs.put(&format!("{copy}/{}", key::verdict_page(1)), "damaged".into()).await.unwrap();
    }
    let mut core = elect(&store).await;
    assert_eq!(core.proving(|it| it.lost_verdict(0)).unwrap().0, VERDICTS_A_PAGE);
    assert_eq!((core.overview().unreadable_records, core.overview().verdicts), (1, COUNT));

    // As a restore notes a loss that is accepted.
    blobs.put(&format!("given-up/archive/{}/note", key::verdict_page(1)), "".into()).await.unwrap();
    let mut core = elect(&store).await;
    assert_eq!(core.proving(|it| it.lost_verdict(0)), None);
    assert_eq!(core.fleet(|it| it.workers()).len() as u64, COUNT, "its bans have ended");
}
