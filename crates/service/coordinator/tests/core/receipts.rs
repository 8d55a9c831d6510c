//! Receipts: their lines, and their chain when one cannot be drawn up or its head is lost.

use shardproof_coordinator::records::ReceiptRecord;
use shardproof_coordinator::{
    Resources,
    core::{Action, Core},
    panics::contain,
    proving::{Task, Work},
    records::{BatchContents, FeedHead, Lookup, Stored, encode, key},
    storing::StoredValue,
    task_error::TaskError,
    time::SECOND,
};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Identity, Report, SignedReceipt,
    api::{Credit, Receipt, WorkerState},
};
use shardproof_store::{Blobs, Error};

use crate::{
    rig::{Store, core_with_a_circuit, submit},
    service::{Service, truth},
    trial::address,
};

fn resources() -> Resources {
    Resources::new(Blobs::in_memory(), Blobs::in_memory(), Identity::from_seed([1; 32]))
}

/// The tasks that have begun to draft or sign receipts, which must be so many.
fn drawing<const N: usize>(core: &mut Core) -> [Task; N] {
    let tasks = core.actions().into_iter().filter_map(|action| match action {
        Action::Run(task @ Task { work: Work::Account(_) | Work::Sign(_), .. }) => Some(task),
        _ => None,
    });
    Vec::from_iter(tasks).try_into().unwrap_or_else(|all: Vec<_>| panic!("{} tasks", all.len()))
}

async fn run(core: &mut Core, task: Task) {
    let outcome = resources().perform(&task).await.unwrap();
    core.proving(|p| p.finished(task, Ok(outcome)));
}

/// Drafts a receipt, and signs it.
async fn finish(core: &mut Core, draft: Task) {
    run(core, draft).await;
    let [sign] = drawing(core);
    run(core, sign).await;
}

fn unavailable() -> TaskError {
    Error::Unavailable("a test".into()).into()
}

async fn batches(core: &mut Core) -> Vec<u64> {
    feed(core, &resources().blobs).await.iter().map(|receipt| receipt.batch).collect()
}

/// The feed, which must be a chain.
async fn feed(core: &mut Core, blobs: &Blobs) -> Vec<Receipt> {
    let (mut feed, mut previous) = (Vec::new(), None);
    for (number, found) in core.proving(|p| p.receipts(0, 9)) {
        let Lookup::Here(stored) = found else { panic!("{number} is archived") };
        let SignedReceipt { receipt, digest, .. } =
            stored.load::<ReceiptRecord>(blobs).await.unwrap().into();
        assert_eq!((receipt.number, receipt.previous), (number, previous.replace(digest)));
        feed.push(receipt);
    }
    feed
}

fn cancelled_jobs(count: u64) -> (Store, shardproof_prover::fixture::Fixture) {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    for batch in 0..count {
        submit(&mut core, &cut, batch);
        core.ledger(|l| l.cancel("tenant", batch)).unwrap();
    }
    store.follow(&mut core);
    (store, cut)
}

#[tokio::test]
async fn a_receipt_that_stalls_holds_up_no_other_and_takes_a_later_number() {
    let (store, cut) = cancelled_jobs(2);
    let mut core = store.elect(0, &cut).unwrap();
    let [stalled, other] = drawing(&mut core);
    let Work::Account(account) = &stalled.work else { unreachable!() };
    let late = account.journal.record.batch;
    core.proving(|p| p.finished(stalled, Err(unavailable())));
    finish(&mut core, other).await;
    let [again] = drawing(core.at(SECOND));
    finish(&mut core, again).await;
    assert_eq!(batches(&mut core).await, [1 - late, late]);
}

#[tokio::test]
async fn so_does_one_that_is_signed_and_cannot_be_stored() {
    let (store, cut) = cancelled_jobs(2);
    let mut core = store.elect(0, &cut).unwrap();
    let [first, other] = drawing(&mut core);
    run(&mut core, first).await;
    let [stalled] = drawing(&mut core);
    let Work::Sign(sign) = &stalled.work else { unreachable!() };
    let late = sign.drafts[0].batch;
    core.proving(|p| p.finished(stalled, Err(unavailable())));
    finish(&mut core, other).await;
    let [again] = drawing(core.at(SECOND));
    finish(&mut core, again).await;
    assert_eq!(batches(&mut core).await, [1 - late, late]);
}

#[tokio::test]
async fn receipts_are_drafted_side_by_side_and_those_that_are_ready_are_signed_together() {
    let (store, cut) = cancelled_jobs(8);
    let mut core = store.elect(0, &cut).unwrap();
    for draft in drawing::<8>(&mut core) {
        run(&mut core, draft).await;
    }
    for signed in [1, 8] {
        let [sign] = drawing(&mut core);
        run(&mut core, sign).await;
        assert_eq!(batches(&mut core).await.len(), signed);
    }
}

/// An overloaded core makes few turns a second, and ends many runs in each.
#[tokio::test]
async fn hundreds_of_small_runs_get_their_receipts_in_three_turns_of_the_core() {
    let (store, cut) = cancelled_jobs(250);
    let mut core = store.elect(0, &cut).unwrap();
    for draft in drawing::<250>(&mut core) {
        run(&mut core, draft).await;
    }
    for signed in [1, 250] {
        let [sign] = drawing(&mut core);
        run(&mut core, sign).await;
        assert_eq!(core.proving(|p| p.feed_head().count), signed);
    }
}

#[tokio::test]
async fn the_chain_goes_on_from_its_last_receipt_if_its_head_is_lost() {
    let (mut store, cut) = cancelled_jobs(2);
    let mut core = store.elect(0, &cut).unwrap();
    let [first, _] = drawing(&mut core);
    finish(&mut core, first).await;
    store.follow(&mut core);
    store.0.remove(&key::receipt_count()).unwrap();
    let mut core = store.elect(0, &cut).unwrap();
    let [last] = drawing(&mut core);
    finish(&mut core, last).await;
    assert_eq!(batches(&mut core).await.len(), 2);
}

fn panic() -> anyhow::Error {
    contain(|| panic!("a test")).unwrap_err().into()
}

#[tokio::test]
async fn a_receipt_that_panics_holds_up_no_other_and_is_tried_again_by_each_leader() {
    let (mut store, cut) = cancelled_jobs(2);
    let mut core = store.elect(0, &cut).unwrap();
    let [task, other] = drawing(&mut core);
    core.proving(|p| p.finished(task, Err(TaskError::Bug("a test".into()))));
    finish(&mut core, other).await;
    store.follow(&mut core);
    assert!(core.at(59 * SECOND).actions().is_empty());
    let [_again] = drawing(core.at(60 * SECOND));
    let mut core = store.elect(0, &cut).unwrap();
    let [last] = drawing(&mut core);
    finish(&mut core, last).await;
    assert_eq!(batches(&mut core).await.len(), 2);
}

#[test]
fn records_whose_archiving_panics_are_not_tried_again_and_hold_up_no_others() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    (0..64).for_each(|batch| core.ledger(|l| l.skip("tenant", batch)).unwrap());
    store.follow(&mut core);
    let filler = encode(&Stored::Inline(Default::default()));
    store.0.extend((0..64).map(|number| (key::receipt(number), filler.clone())));
    store.0.insert(key::receipt_count(), encode(&FeedHead { count: 64, last: None }));
    let (mut core, mut tried) = (store.elect(0, &cut).unwrap(), Vec::new());
    for second in 0..9 {
        for action in core.at(second * SECOND).actions() {
            let Action::Archive(archive_batch) = action else { continue };
            tried.push(matches!(archive_batch.contents, BatchContents::Receipts { .. }));
            core.archived(archive_batch.contents, Err(panic()));
        }
    }
    assert_eq!(tried, [false, true]);
}

#[test]
fn tenants_and_receipts_take_turns_at_an_archive_that_is_behind() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    for tenant in ["north", "south"] {
        (0..200).for_each(|batch| core.ledger(|l| l.skip(tenant, batch)).unwrap());
    }
    store.follow(&mut core);
    let filler = encode(&Stored::Inline(Default::default()));
    store.0.extend((0..200).map(|number| (key::receipt(number), filler.clone())));
    store.0.insert(key::receipt_count(), encode(&FeedHead { count: 200, last: None }));
    let (mut core, mut turns) = (store.elect(0, &cut).unwrap(), Vec::new());
    for second in 0..6 {
        for action in core.at(second * SECOND).actions() {
            let Action::Archive(archive_batch) = action else { continue };
            turns.push(archive_batch.records[0].0.rsplit('/').nth(1).unwrap().to_owned());
            core.archived(archive_batch.contents, Err(anyhow::anyhow!("no answer")));
        }
    }
    assert_eq!(turns, ["north", "south", "receipt"].repeat(2));
}

/// Turns alone would come round every ten seconds, and move 32 records each time.
#[test]
fn receipts_and_a_busy_tenant_are_archived_promptly_among_many_tenants() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    let recent = core.ledger(|l| l.limits().recent_batches);
    for (tenant, batches) in
        (0..100).map(|it| (format!("t{it}"), recent + 1)).chain([("busy".into(), 1000)])
    {
        (0..batches).for_each(|batch| core.ledger(|l| l.skip(&tenant, batch)).unwrap());
    }
    store.follow(&mut core);
    let filler = encode(&Stored::Inline(Default::default()));
    store.0.extend((0..1000).map(|number| (key::receipt(number), filler.clone())));
    store.0.insert(key::receipt_count(), encode(&FeedHead { count: 1000, last: None }));
    let mut core = store.elect(0, &cut).unwrap();
    for tick in 0..40 {
        for action in core.at(tick * SECOND / 10).actions() {
            let Action::Archive(archive_batch) = action else { continue };
            core.archived(archive_batch.contents, Ok(()));
        }
        store.follow(&mut core);
    }
    let held = |folder| store.0.keys().filter(|key| key.starts_with(folder)).count() as u64;
    assert!(held("receipt/") < recent + 32 && held("job/busy/") < recent + 32);
    assert_eq!(held("job/t30/"), recent, "the others still have their turns");
}

#[test]
fn old_receipts_leave_the_metadata_store_once_archiving_succeeds() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    store.follow(&mut core);
    let filler = encode(&Stored::Inline(Default::default()));
    let count = 8 + core.ledger(|l| l.limits().recent_batches);
    store.0.extend((3..count).map(|number| (key::receipt(number), filler.clone())));
    store.0.insert(key::receipt_count(), encode(&FeedHead { count, last: None }));
    let mut core = store.elect(0, &cut).unwrap();
    for (second, outcome) in [(0, Err(anyhow::anyhow!("no answer"))), (1, Ok(()))] {
        let archive_batch =
            core.at(second * SECOND).actions().into_iter().find_map(|action| match action {
                Action::Archive(archive_batch) => Some(archive_batch),
                _ => None,
            });
        let archive_batch = archive_batch.expect("it is tried until it succeeds");
        assert_eq!(
            (&archive_batch.contents, archive_batch.records.len()),
            (&BatchContents::Receipts { end: 8 }, 5)
        );
        core.archived(archive_batch.contents, outcome);
    }
    store.follow(&mut core);
    assert!((0..count).filter(|&number| store.0.contains_key(&key::receipt(number))).eq(8..count));
}

/// In virtual time the leader never pauses, so nothing excuses the straggler.
#[tokio::test]
async fn a_straggler_is_late_and_unresponsive_and_its_stand_in_is_credited() {
    let mut service = Service::start(4).await;
    // Nobody is late who may be waiting for the store.
    let keys = Vec::from_iter(
        service.cut.shards.iter().chain(&service.cut.bases).map(|key| Digest::of(key)),
    );
    for &session in service.sessions.keys() {
        service.core.report(session, Report::Cached { gained: keys.clone(), lost: Vec::new() });
    }
    service
        .run(20 * SECOND, |worker, request| match (worker, request.query.name()) {
            (0, "wires") | (1.., _) => truth(worker, request),
            _ => Vec::new(),
        })
        .await;
    assert!(service.is_proved());
    let workers = service.core.fleet(|fleet| fleet.workers());
    let unready = workers.iter().filter(|it| it.state != WorkerState::Ready);
    let unready = Vec::from_iter(unready.map(|it| (it.address, it.state)));
    assert_eq!(unready, [(address(0), WorkerState::Unresponsive)]);

    let [receipt] = feed(&mut service.core, &service.resources.blobs).await.try_into().unwrap();
    let (mut late, mut hedged) = (Vec::new(), Vec::new());
    for paid in receipt.workers {
        for line in paid.lines {
            let has_stopped = paid.worker == address(0) && line.barrier > 0;
            assert_eq!(line.credit == Credit::Late, has_stopped, "{line:?}");
            match line.credit {
                Credit::Late => late.push((line.chunk, line.barrier)),
                Credit::UsedHedge => hedged.push((line.chunk, line.barrier)),
                other => assert_eq!(other, Credit::Used),
            }
        }
    }
    late.sort();
    hedged.sort();
    assert!(!late.is_empty());
    assert_eq!(late, hedged);
}
