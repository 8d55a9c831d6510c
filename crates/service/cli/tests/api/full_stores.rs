//! A store that takes no writes, or has a damaged key, must not keep a leader from carrying on.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::time::Duration;

use shardproof_coordinator::keys;
use shardproof_lab::cluster::Role;
use shardproof_lab::damage::{Meddling, Place, RawStores};

use crate::lone::{OnS3, log, readiness};
use crate::service::{SMALL, Shape, eventually};

fn is_mark(request: &str) -> bool {
    request.starts_with("PUT /shardproof/deployment/")
}

fn refuse_marks(site: &OnS3) {
    site.bucket.meddle(|request| is_mark(request).then_some(Meddling::Answer(403)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_bucket_loses_an_expired_upload_and_keeps_its_term_and_what_its_marks_need() {
    let site = OnS3::start(Shape { workers: 0, flags: "--upload-expiry 12", ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.submit(0, 0).await.unwrap();
    let needed = blobs.list(keys::UPLOADS).await.unwrap();
    let (upload, slices) = (service.open(1, 1).await, service.slices(&service.witness(1)).await);
    service.put_slices(&upload, &slices[..1]).await.ok();
    // The job ends, but the latest mark has it live. The leader logs a proof before it commits it.
    let file = site.coordinator().process.log().to_owned();
    let is_full = move || std::fs::read_to_string(&file).unwrap().contains("proved");
    site.bucket.meddle(move |it| (is_mark(it) && is_full()).then_some(Meddling::Answer(403)));
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    eventually("the proof", async || log(site.coordinator()).contains("proved")).await;
    let left = async || blobs.list(keys::UPLOADS).await.unwrap();
    eventually("collection", async || left().await.len() <= needed.len()).await;
    assert_eq!(left().await, needed);
    assert!(!log(site.coordinator()).contains("not leading"));
    site.bucket.meddle(|_| None);
    service.proved(0, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_term_that_has_to_mend_a_record_while_the_bucket_is_full_does_not_hang() {
    let site = OnS3::start(SMALL).await;
    let (service, raw) = (&site.service, RawStores::open(site.config.clone()).unwrap());
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    let upload = service.open(1, 1).await.replace("/v1/uploads", "upload");
    site.coordinator().process.kill();
    raw.apply([(Place::Record(upload), Some(vec![0]))].into()).await.unwrap();
    refuse_marks(&site);
    site.coordinator().process.restart().unwrap();
    assert_eq!(service.proved(0, 0).await, proof);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_etcd_that_has_reached_its_quota_is_given_room_again() {
    let site = OnS3::start(SMALL).await;
    let alarm = format!("http://{}/v3/maintenance/alarm", site.etcd.address);
    let raise = r#"{"action":"ACTIVATE","memberID":"1","alarm":"NOSPACE"}"#;
    let raised = reqwest::Client::new().post(alarm).body(raise).send().await.unwrap();
    assert!(raised.text().await.unwrap().contains("NOSPACE"));
    site.service.submit(0, 0).await.unwrap();
    site.service.proved(0, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_not_text_stops_no_leader() {
    let site = OnS3::start(SMALL).await;
    let key = OsStr::from_bytes(b"shardproof/records/\xeaob/alice/0");
    let mut put = Command::new("etcdctl");
    put.args(["--endpoints", &site.etcd.address, "put"]).arg(key).arg("value");
    assert!(put.output().unwrap().status.success());
    site.coordinator().process.restart().unwrap();
    site.service.alice.skip(0).await.unwrap();
    assert!(log(site.coordinator()).contains(r"\xeaob/alice/0"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_was_killed_does_not_stop_collection() {
    let site = OnS3::start(SMALL).await;
    let blobs = site.config.open().await.unwrap().1;
    // One is long past, and the bucket has no room to answer the other.
    let is_answer = |request: &str| request.starts_with("PUT") && request.contains("-2/records");
    site.bucket.meddle(move |request| is_answer(request).then_some(Meddling::Answer(403)));
    for name in ["1/request", "1/seen-1000", "2/request"] {
        blobs.put(&format!("{}/backup-{name}", keys::JOURNALS), "".into()).await.unwrap();
    }
    site.service.submit(0, 0).await.unwrap();
    site.service.proved(0, 0).await;
    eventually("collection", async || blobs.list(keys::UPLOADS).await.unwrap().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_keeps_what_its_records_name_and_later_witnesses_are_collected() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.submit(0, 0).await.unwrap();
    let (named, folder) = (blobs.list(keys::UPLOADS).await.unwrap(), "_journals/backup-1");
    blobs.put(&format!("{folder}/request"), "".into()).await.unwrap();
    eventually("its answer", async || blobs.size(&format!("{folder}/records")).await.is_ok()).await;

    let mut batch = 0;
    eventually("a later witness is collected", async || {
        service.alice.cancel(batch).await.and(service.alice.skip(batch).await).unwrap();
        batch += 1;
        service.submit(batch, 0).await.unwrap();
        blobs.folders(keys::UPLOADS).await.unwrap().len() as u64 <= batch
    })
    .await;
    let left = blobs.list(keys::UPLOADS).await.unwrap();
    assert!(named.iter().all(|blob| left.contains(blob)));
}

/// The request is named as by a machine whose clock is in 1970, which must not matter.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_holds_off_collection_though_the_write_of_its_answer_seemed_to_fail() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.submit(0, 0).await.unwrap();
    // While the answer is written, the job lets go of the witness that the answer names.
    let (is_answering, mut answering) = tokio::sync::watch::channel(false);
    site.bucket.meddle(move |request| {
        let is_answer = request.starts_with("PUT") && request.contains("/records");
        is_answering.send_modify(|it| *it |= is_answer);
        is_answer.then_some(Meddling::GiveUp(Duration::from_secs(1)))
    });
    let folder = format!("{}/backup-1000-1", keys::JOURNALS);
    blobs.put(&format!("{folder}/request"), "".into()).await.unwrap();
    let answering = tokio::time::timeout(Duration::from_secs(120), answering.wait_for(|it| *it));
    drop(answering.await.expect("the request was not answered").unwrap());
    service.alice.cancel(0).await.unwrap();
    service.alice.skip(0).await.unwrap();
    let has_failed = async || log(site.coordinator()).contains("cannot be given the records");
    eventually("the write's failure", has_failed).await;
    tokio::time::sleep(Duration::from_secs(2)).await;

    let is_kept = !blobs.list(keys::UPLOADS).await.unwrap().is_empty();
    assert!(is_kept || blobs.list(&folder).await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenant_can_free_a_bucket_that_its_live_witness_fills() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (alice, blobs) = (site.service.impatient("alice"), site.config.open().await.unwrap().1);
    site.service.submit(0, 0).await.unwrap();
    refuse_marks(&site);
    drop((alice.cancel(0).await, alice.skip(0).await));
    eventually("collection", async || blobs.list(keys::UPLOADS).await.unwrap().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_is_at_its_quota_finishes_its_live_jobs_and_so_empties_itself() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.submit(0, 0).await.unwrap();
    eventually("the reserve", async || !blobs.list("_reserve").await.unwrap().is_empty()).await;
    fill(&site).await;

    let refusal = service
        .put_slices(&service.open(1, 1).await, &service.slices(&service.witness(1)).await)
        .await;
    assert!(refusal.text().contains("kept for the live jobs"), "{}", refusal.text());
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_leader_keeps_the_room_of_a_reserve_that_was_given_up_for_the_live_jobs() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.submit(0, 0).await.unwrap();
    let (upload, slices) = (service.open(1, 1).await, service.slices(&service.witness(1)).await);
    eventually("the reserve", async || blobs.list("_reserve").await.unwrap().len() == 2).await;
    fill(&site).await;
    eventually("its room", async || blobs.size("_reserve/room").await.is_err()).await;

    site.coordinator().process.restart().unwrap();
    service.cluster.leader().await.unwrap();
    let refusal = service.put_slices(&upload, &slices).await;
    assert!(refusal.text().contains("kept for the live jobs"), "{}", refusal.text());
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    service.submit(1, 1).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_can_use_the_reserve_of_a_full_bucket() {
    let site = OnS3::start(SMALL).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    eventually("the reserve", async || blobs.size("_reserve/made").await.is_ok()).await;
    site.coordinator().process.kill();
    let raw = RawStores::open(site.config.clone()).unwrap();
    let records = raw.records().await.unwrap().into_keys();
    raw.apply(records.map(|place| (place, None)).collect()).await.unwrap();
    set_quota(&site);
    // Garage's quota lags behind its writes.
    let mut bytes = Vec::new();
    eventually("a full bucket", async || {
        bytes.push(0);
        blobs.put("_reserve/made", bytes.clone().into()).await.is_err()
    })
    .await;

    let restored = crate::lone::run_on(&site.config, &["restore"]).await;
    assert!(restored.status.success(), "{restored:?}");
    site.coordinator().process.restart().unwrap();
    assert_eq!(service.proved(0, 0).await, proof);
}

async fn fill(site: &OnS3) {
    set_quota(site);
    eventually("a full bucket", async || log(site.coordinator()).contains("bucket is full")).await;
}

/// Gives the bucket a quota that its reserve alone fills.
fn set_quota(site: &OnS3) {
    let mut limit = Command::new("shardproof-garage");
    limit.arg("--config").arg(site.config.dir.join("garage.toml"));
    limit.args(["bucket", "set-quotas", "shardproof", "--max-size", "16MiB"]);
    assert!(limit.output().unwrap().status.success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_key_that_is_slow_to_fail_holds_up_only_its_own_jobs_and_fails_none() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, bob) = (&site.service, site.service.cluster.tenant("bob").unwrap());
    let bob = shardproof_client::Client::new(bob).unwrap();
    let his = bob.register(&service.folder.path("circuit"), Some(16), |_| {}).await.unwrap();
    // The second follows the first, which is cancelled while the key cannot be read.
    for (batch, statement) in [(0, 0), (1, 1), (2, 1)] {
        service.submit(batch, statement).await.unwrap();
    }
    let hers = service.alice.circuits().await.unwrap()[0].cut_key.unwrap();
    site.coordinator().process.kill();
    std::fs::remove_dir_all(service.disk("key-cache")).unwrap();
    let read = format!("GET /shardproof/{}", keys::key(hers));
    site.bucket.meddle(move |it| {
        it.starts_with(&read).then_some(Meddling::GiveUp(Duration::from_secs(5)))
    });
    site.coordinator().process.restart().unwrap();
    eventually("a leader", async || readiness(site.coordinator()).await.is_ok()).await;

    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.alice.cancel(1).await.and(service.alice.skip(1).await).unwrap();
    bob.submit(his.id, 0, &service.witness(0), <_>::default()).await.unwrap();
    assert!(bob.wait(0).await.unwrap().failure.is_none());
    assert_eq!(service.get("alice", "/v1/circuits").await.refusal(), "503 unavailable");
    let recut = format!("/v1/circuits/{}?check=true&chunk_size=16", service.circuit);
    assert_eq!(service.get("alice", &recut).await.refusal(), "503 unavailable");
    assert!(service.get("alice", &recut).await.text().contains("leave out --chunk-size"));
    site.bucket.meddle(|_| None);
    service.proved(0, 0).await;
    service.proved(2, 1).await;
}
