//! `shardproof restore`, as docs/recovery.md has an operator use it.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use shardproof_coordinator::records::key;
use shardproof_lab::cluster::Role;
use shardproof_lab::stores::Stores;
use shardproof_protocol::api::{ErrorCode, FailureCode};

use crate::lone::run_on;
use crate::mending::rogue;
use crate::service::{SMALL, Service, Shape, code, eventually};
use crate::stopped::{Contents, Stopped};
use crate::wrong_stores::refused;

const ARCHIVING: Shape = Shape { workers: 0, flags: "--recent-batches 2", ..SMALL };
const ARCHIVED: u64 = 4;

async fn run_restore(service: &Service, flags: &[&str]) -> (Option<i32>, Value) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
    command.args(["restore", "--json", "--dir"]).arg(service.disk("")).args(flags);
    let output = command.envs(service.cluster.stores.iter().flat_map(Stores::environment)).output();
    let output = output.unwrap();
    let report = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.code(), report)
}

/// A restore that loses nothing.
pub async fn restore(service: &Service, stopped: Stopped<'_>) -> Value {
    stopped.release().await;
    let (status, report) = run_restore(service, &[]).await;
    assert_eq!(status, Some(0), "{report}");
    service.stop().await.start().await;
    report
}

/// One that must first refuse, and change nothing.
pub async fn restore_with_loss(service: &Service, stopped: Stopped<'_>) -> Value {
    restore_with_loss_and(&[], service, stopped).await
}

pub async fn restore_with_loss_and(
    flags: &[&str],
    service: &Service,
    stopped: Stopped<'_>,
) -> Value {
    let before = (stopped.records().await, stopped.blobs.list("deployment").await);
    stopped.release().await;
    let (status, refusal) = run_restore(service, flags).await;
    assert_eq!(status, Some(1), "{refusal}");
    let stopped = service.stop().await;
    assert!(before == (stopped.records().await, stopped.blobs.list("deployment").await));
    stopped.release().await;
    let (status, report) = run_restore(service, &[flags, &["--accept-loss"]].concat()).await;
    assert_eq!((status, &report["given_up"]), (Some(0), &refusal["given_up"]));
    assert_eq!(report["in_doubt"], refusal["in_doubt"]);
    service.stop().await.start().await;
    report
}

/// `left` makes what is restored of a snapshot in which batch 0 is live.
async fn nothing_is_lost_with_the_metadata_store(shape: Shape, left: fn(Contents) -> Contents) {
    let service = Service::start(shape).await;
    let (fleet, operator) = (&service.cluster.fleet, service.cluster.operator().unwrap());
    service.submit(0, 0).await.unwrap();
    let stopped = service.stop().await;
    let snapshot = left(stopped.records().await);
    stopped.start().await;
    fleet.add(rogue("malformed")).unwrap();
    eventually("a verdict", async || operator.verdicts(0).await.unwrap().len() == 1).await;
    fleet.add(vec![Role::Worker]).unwrap();
    let mut proofs = Vec::new();
    for batch in 0..ARCHIVED + 2 {
        service.submit(batch, batch).await.unwrap();
        proofs.push(service.proved(batch, batch).await);
    }
    service.await_receipts(proofs.len()).await;
    let (verdicts, receipts) =
        (operator.verdicts(0).await.unwrap(), operator.receipts(0).await.unwrap());
    fleet.workers()[1].process.kill();
    let (skipped, live) = (ARCHIVED + 2, ARCHIVED + 3);
    service.alice.skip(skipped).await.unwrap();
    service.submit(live, live).await.unwrap();

    let followed = service.alice.history().await.unwrap();
    let stopped = service.stop().await;
    stopped.set_all(&snapshot).await;
    let restored = restore(&service, refused(&service, stopped, "shardproof restore").await).await;
    assert_eq!(service.alice.history().await.unwrap(), followed, "followers are told of a fork");
    for batch in 0..=live {
        assert_eq!(code(service.submit(batch, 9).await), ErrorCode::Conflict);
    }
    for (proof, batch) in proofs.iter().zip(0..) {
        assert_eq!(service.proved(batch, batch).await, *proof);
    }
    assert_eq!(operator.verdicts(0).await.unwrap(), verdicts);
    operator.evidence(verdicts[0].evidence).await.unwrap();
    fleet.workers()[1].process.restart().unwrap();
    service.proved(live, live).await;

    let later = async || operator.receipts(receipts.len() as u64).await.unwrap();
    eventually("a receipt", async || !later().await.is_empty()).await;
    let now = operator.receipts(0).await.unwrap();
    let runs: BTreeSet<_> = now.iter().map(|entry| entry.receipt.receipt.run).collect();
    assert!(runs.len() == now.len() && now.starts_with(&receipts));
    let [last, new] = [1, 0].map(|back| &now[receipts.len() - back].receipt);
    assert_eq!(new.receipt.previous, Some(last.digest));
    let history = new.receipt.history;
    assert!(history != last.receipt.history && restored["history"] == history.to_string());
}

#[tokio::test]
async fn an_older_metadata_file_catches_up_from_the_marks() {
    nothing_is_lost_with_the_metadata_store(ARCHIVING, |snapshot| snapshot).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_an_older_etcd() {
    let shape = Shape { coordinators: 2, ..ARCHIVING };
    nothing_is_lost_with_the_metadata_store(shape, |snapshot| snapshot).await;
}

#[tokio::test]
async fn so_does_an_empty_store() {
    nothing_is_lost_with_the_metadata_store(ARCHIVING, |_| Contents::new()).await;
}

#[tokio::test]
async fn a_liar_is_convicted_though_the_metadata_store_is_lost_after_its_lie() {
    let shape = Shape { workers: 0, log_chunk: 9, flags: "--mark-lag 0", ..SMALL };
    let service = Service::start(shape).await;
    let (fleet, operator) = (&service.cluster.fleet, service.cluster.operator().unwrap());
    fleet.add(rogue("lie:wires,wait:500")).unwrap();
    service.submit(0, 0).await.unwrap();
    let has_gone_on = async || {
        let job = service.alice.status(0).await.unwrap();
        job.barriers_passed >= 2 || job.attempts > 1
    };
    eventually("a challenge after the lie", has_gone_on).await;
    let stopped = service.stop().await;
    fleet.workers()[0].process.kill();
    stopped.set_all(&Contents::new()).await;
    restore(&service, stopped).await;
    fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    let convicts = operator.verdicts(0).await.unwrap().into_iter().map(|verdict| verdict.worker);
    assert_eq!(Vec::from_iter(convicts), [fleet.workers()[0].address]);
}

/// Its challenges may have been ahead of the marks.
#[tokio::test]
async fn by_default_a_live_job_gets_a_fresh_run_after_a_restore() {
    let service = Service::start(Shape { workers: 0, log_chunk: 9, ..SMALL }).await;
    let (fleet, operator) = (&service.cluster.fleet, service.cluster.operator().unwrap());
    fleet.add(rogue("wait:500")).unwrap();
    service.submit(0, 0).await.unwrap();
    let has_gone_on = async || service.alice.status(0).await.unwrap().barriers_passed >= 2;
    eventually("a challenge", has_gone_on).await;
    fleet.workers()[0].process.kill();
    let stopped = service.stop().await;
    stopped.set_all(&Contents::new()).await;
    restore(&service, stopped).await;
    fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    service.await_receipts(2).await;
    let receipts = operator.receipts(0).await.unwrap().into_iter().map(|it| it.receipt.receipt);
    let runs = BTreeSet::from_iter(receipts.map(|it| (it.proved, it.run)));
    let [(false, first), (true, second)] = Vec::from_iter(runs)[..] else { panic!("not two runs") };
    assert_ne!(first, second);
    assert_eq!(service.alice.status(0).await.unwrap().tries, 1);
    assert_eq!(operator.verdicts(0).await.unwrap(), []);
}

#[tokio::test]
async fn with_the_marks_gone_too_no_archived_number_is_given_again() {
    let service = Service::start(ARCHIVING).await;
    let operator = service.cluster.operator().unwrap();
    service.submit(0, 0).await.unwrap();
    let stopped = service.stop().await;
    let snapshot = stopped.records().await;
    stopped.start().await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    let mut proofs = Vec::new();
    for batch in 0..ARCHIVED + 2 {
        service.submit(batch, batch).await.unwrap();
        proofs.push(service.proved(batch, batch).await);
    }
    service.await_receipts(proofs.len()).await;
    let receipts = operator.receipts(0).await.unwrap();
    for record in [key::job("alice", ARCHIVED - 1), key::receipt(ARCHIVED - 1)] {
        service.await_archive(&record).await;
    }

    let stopped = service.stop().await;
    stopped.set_all(&snapshot).await;
    stopped.blobs.delete_prefix("deployment").await.unwrap();
    let restored = restore_with_loss(&service, stopped).await;
    assert_eq!([&restored["floors"]["alice"], &restored["next_receipt"]], [ARCHIVED; 2]);
    for batch in 0..ARCHIVED {
        assert_eq!(code(service.submit(batch, 9).await), ErrorCode::Conflict);
        assert_eq!(service.proved(batch, batch).await, proofs[batch as usize]);
    }
    service.submit(ARCHIVED, ARCHIVED).await.unwrap();
    assert_eq!(service.proved(ARCHIVED, ARCHIVED).await, proofs[ARCHIVED as usize]);

    service.await_receipts(ARCHIVED as usize + 1).await;
    let mut now = operator.receipts(0).await.unwrap();
    let runs: BTreeSet<_> = now.iter().map(|entry| entry.receipt.receipt.run).collect();
    assert_eq!(runs.len(), now.len());
    let new = now.pop().unwrap().receipt.receipt;
    assert!(now == receipts[..now.len()]);
    let last = now.pop().unwrap().receipt;
    assert_eq!(new.previous, Some(last.digest));
    assert!(new.history != last.receipt.history && restored["history"] == new.history.to_string());
}

#[tokio::test]
async fn records_that_are_beyond_mending_are_given_up_only_on_request() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for batch in 0..4 {
        service.alice.skip(batch).await.unwrap();
    }
    let stopped = service.stop().await;
    for (batch, value) in [(1, Some(vec![0])), (2, None), (3, None)] {
        let job = key::job("alice", batch);
        stopped.set(&format!("copy/{job}"), value.clone()).await;
        stopped.set(&job, value).await;
    }
    for mark in stopped.blobs.list("deployment").await.unwrap() {
        stopped.blobs.put(&mark, "damaged".into()).await.unwrap();
    }
    let stopped = refused(&service, stopped, "the metadata store is damaged").await;
    let restored = restore_with_loss(&service, stopped).await;
    assert!(restored["given_up"][0].as_str().unwrap().ends_with(&key::job("alice", 1)));
    assert_eq!(code(service.submit(0, 0).await), ErrorCode::Conflict);
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
}

/// The marks that are left have batch 0 as skipped, and batch 1 as live with its first statement.
#[tokio::test]
async fn of_jobs_that_only_old_marks_have_a_final_one_is_kept_and_a_replaced_one_is_not() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.alice.skip(0).await.unwrap();
    service.submit(1, 1).await.unwrap();
    let stopped = service.stop().await;
    let old = stopped.blobs.list("deployment").await.unwrap();
    stopped.start().await;
    service.alice.cancel(1).await.unwrap();
    service.submit(1, 11).await.unwrap();
    service.submit(2, 2).await.unwrap();

    let stopped = service.stop().await;
    for job in [0, 1].map(|batch| key::job("alice", batch)) {
        stopped.set(&format!("copy/{job}"), Some(vec![0])).await;
        stopped.set(&job, Some(vec![0])).await;
    }
    let marks = stopped.blobs.list("deployment").await.unwrap();
    for mark in marks.iter().filter(|mark| !old.contains(mark)) {
        stopped.blobs.put(mark, "damaged".into()).await.unwrap();
    }
    let restored = restore_with_loss(&service, stopped).await;
    assert_eq!(code(service.submit(0, 0).await), ErrorCode::Conflict);
    service.submit(1, 11).await.expect("the cancelled statement is back");
    let names = |batch| restored["given_up"].to_string().contains(&key::job("alice", batch));
    assert_eq!([0, 1].map(names), [false, true], "{restored}");
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(1, 11).await;
    // Nothing shows that batch 2 was not replaced as well.
    assert_eq!(restored["in_doubt"][1], key::job("alice", 2));
    service.alice.retry(2).await.unwrap();
    service.proved(2, 2).await;
}

#[tokio::test]
async fn a_bucket_whose_marks_are_gone_is_taken_back_with_all_that_it_holds() {
    let service = Service::start(ARCHIVING).await;
    service.submit(0, 0).await.unwrap();
    let stopped = service.stop().await;
    fs::remove_dir_all(service.disk("blobs/deployment")).unwrap();
    restore(&service, refused(&service, stopped, "has no mark").await).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn with_its_marks_and_its_records_gone_a_deployment_is_known_by_its_archive() {
    let service = Service::start(Shape { workers: 1, ..ARCHIVING }).await;
    for batch in 0..ARCHIVED {
        service.submit(batch, batch).await.unwrap();
    }
    let proof = service.proved(0, 0).await;
    let last = service.disk("blobs/archive").join(key::job("alice", 1));
    eventually("the archive", async || last.exists()).await;
    let stopped = service.stop().await;
    fs::remove_dir_all(service.disk("blobs/deployment")).unwrap();
    stopped.set_all(&Contents::new()).await;
    let stopped = refused(&service, stopped, "shardproof restore").await;
    restore_with_loss_and(&["--replace"], &service, stopped).await;
    service.alice.register(&service.folder.path("circuit"), Some(64), |_| {}).await.unwrap();
    assert_eq!(service.proved(0, 0).await, proof);
}

/// `left` is given the bucket as it was some seconds ago, and makes of it what is left.
async fn a_deployment_goes_on_without_its_bucket(why: &str, left: fn(&Path)) {
    let service = Service::start(ARCHIVING).await;
    let (bucket, old) = (service.disk("blobs"), service.disk("old"));
    let stopped = service.stop().await;
    assert!(Command::new("cp").arg("-a").args([&bucket, &old]).status().unwrap().success());
    let marks = async || service.stores().open().await.unwrap().1.list("deployment").await.unwrap();
    let marked = marks().await.len();
    stopped.start().await;
    service.alice.skip(0).await.unwrap();
    service.submit(1, 1).await.unwrap();
    let mut batches = 2..;
    eventually("later marks", async || {
        service.alice.skip(batches.next().unwrap()).await.unwrap();
        marks().await.len() > marked + 5
    })
    .await;

    let stopped = service.stop().await;
    fs::remove_dir_all(&bucket).unwrap();
    left(&old);
    fs::rename(&old, &bucket).unwrap();
    let restored = restore_with_loss(&service, refused(&service, stopped, why).await).await;
    assert!(restored["lacking"][0].as_str().unwrap().starts_with("_uploads/"), "{restored}");
    service.alice.register(&service.folder.path("circuit"), Some(64), |_| {}).await.unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    assert_eq!(service.settled(1).await.failure.unwrap().code, FailureCode::WitnessLost);
    assert_eq!(code(service.submit(0, 0).await), ErrorCode::Conflict);
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
}

#[tokio::test]
async fn a_lost_bucket_is_replaced() {
    let empty = |old: &Path| fs::remove_dir_all(old).and_then(|()| fs::create_dir(old)).unwrap();
    a_deployment_goes_on_without_its_bucket("has no mark", empty).await;
}

#[tokio::test]
async fn so_is_one_that_is_older_than_the_metadata_store() {
    a_deployment_goes_on_without_its_bucket("the bucket is older", |_| {}).await;
}

#[tokio::test]
async fn another_deployments_bucket_is_not_taken_even_if_its_marks_are_gone() {
    let (service, other) = tokio::join!(Service::start(ARCHIVING), Service::start(ARCHIVING));
    for batch in 0..ARCHIVED {
        other.alice.skip(batch).await.unwrap();
    }
    let last = other.disk("blobs/archive").join(key::job("alice", 1));
    eventually("the archive", async || last.exists()).await;
    other.stop().await;
    let before = service.stop().await.records().await;
    fs::remove_dir_all(service.disk("blobs")).unwrap();
    fs::rename(other.disk("blobs"), service.disk("blobs")).unwrap();
    for _ in 0..2 {
        let output = run_on(&service.stores(), &["restore"]).await;
        assert!(String::from_utf8_lossy(&output.stderr).contains("that belong together"));
        assert!(service.stop().await.records().await == before);
        drop(fs::remove_dir_all(service.disk("blobs/deployment")));
    }
}

/// Records are archived in any order, and the marks that hold them may be lost.
#[tokio::test]
async fn a_gap_in_the_archive_is_filled_from_the_metadata_store() {
    let service = Service::start(Shape { workers: 1, ..ARCHIVING }).await;
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    let stopped = service.stop().await;
    let snapshot = stopped.records().await;
    stopped.start().await;
    for batch in 1..ARCHIVED {
        service.alice.skip(batch).await.unwrap();
    }
    let files = |batch| {
        ["blobs/archive", "blobs/archive/copy"]
            .map(|it| service.disk(it).join(key::job("alice", batch)))
    };
    eventually("the archive", async || [0, 1].map(files).concat().iter().all(|it| it.exists()))
        .await;
    let stopped = service.stop().await;
    stopped.set_all(&snapshot).await;
    stopped.blobs.delete_prefix("deployment").await.unwrap();
    files(0).iter().for_each(|file| fs::remove_file(file).unwrap());
    restore_with_loss(&service, stopped).await;
    assert_eq!(service.proved(0, 0).await, proof);
}

#[tokio::test]
async fn a_damaged_name_in_the_archive_costs_no_job_and_a_damaged_record_frees_no_number() {
    let service = Service::start(ARCHIVING).await;
    let stopped = service.stop().await;
    let early = stopped.records().await;
    stopped.start().await;
    for batch in 0..ARCHIVED {
        service.alice.skip(batch).await.unwrap();
    }
    service.submit(ARCHIVED, 0).await.unwrap();
    let (first, second) = (service.disk("blobs/archive"), service.disk("blobs/archive/copy"));
    let job = |batch| key::job("alice", batch);
    for batch in 0..2 {
        service.await_archive(&job(batch)).await;
    }
    let stopped = service.stop().await;
    stopped.blobs.delete_prefix("deployment").await.unwrap();
    for stray in [job(2), job(1001), key::job("alicd", 1), key::receipt(7)] {
        fs::create_dir_all(first.join(&stray).parent().unwrap()).unwrap();
        fs::copy(first.join(job(1)), first.join(stray)).unwrap();
    }
    let restored = restore(&service, stopped).await;
    assert_eq!(restored["floors"], serde_json::json!({ "alice": 2 }));
    assert_eq!(restored["next_receipt"], 0);
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(ARCHIVED, 0).await;
    // That pushes one more batch into the archive, and it is the last there that is damaged.
    service.await_archive(&job(2)).await;

    let stopped = service.stop().await;
    stopped.set_all(&early).await;
    [first, second].iter().for_each(|it| fs::write(it.join(job(2)), "damaged").unwrap());
    stopped.blobs.delete_prefix("deployment").await.unwrap();
    assert_eq!(restore_with_loss(&service, stopped).await["floors"]["alice"], 3);
}
