//! A bucket that is slow, that says for a while that blobs are absent, or that refuses requests.

mod unreadable;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::future::join_all;
use shardproof_client::Slicing;
use shardproof_digest::Digest;
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::damage::{Lone, Meddler, Meddling, Place, RawStores};
use shardproof_store::Secret;

use crate::lone::{OnS3, log, readiness, says};
use crate::service::{SMALL, Shape, by, eventually};

const NO_WORKERS: Shape = Shape { workers: 0, ..SMALL };

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_bucket_keeps_its_leader_and_gets_a_new_one() {
    let site = OnS3::start(SMALL).await;
    site.bucket.meddle(|_| Some(Meddling::Delay(Duration::from_millis(1100))));
    site.service.submit(0, 0).await.unwrap();
    site.service.proved(0, 0).await;
    assert!(!log(site.coordinator()).contains("not leading"), "{}", log(site.coordinator()));
    site.coordinator().process.restart().unwrap();
    eventually("a leader", async || readiness(site.coordinator()).await.is_ok()).await;
    site.service.alice.skip(1).await.unwrap();
}

/// The bucket does four writes of witnesses a second. Like Garage, it gives up on one after five
/// seconds and does the work all the same, so those who only send again keep it busy for ever.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_overloaded_bucket_is_given_less_until_it_has_caught_up() {
    const LIMIT: Duration = Duration::from_secs(5);
    let site = OnS3::start(SMALL).await;
    let busy_until = Mutex::new(Instant::now());
    site.bucket.meddle(move |request| {
        request.starts_with("PUT /shardproof/_uploads/").then(|| {
            let (mut busy_until, now) = (busy_until.lock().unwrap(), Instant::now());
            *busy_until = now.max(*busy_until) + Duration::from_millis(250);
            match *busy_until - now {
                wait if wait < LIMIT => Meddling::Delay(wait),
                _ => Meddling::GiveUp(LIMIT),
            }
        })
    });
    let service = &site.service;
    let witnesses = Vec::from_iter((0..60).map(|statement| service.witness(statement)));
    let submit = async |(batch, witness): (u64, &PathBuf)| {
        let slicing = by([Slicing::Client, Slicing::Direct][batch as usize % 2]);
        service.alice.submit(service.circuit, batch, witness, slicing).await.unwrap();
    };
    let all = join_all((0..).zip(&witnesses).map(submit));
    tokio::time::timeout(Duration::from_secs(120), all).await.expect("it never caught up");
    service.proved(59, 59).await;
}

/// One record at a time, this archive would take five a second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_distant_archive_keeps_up_with_twenty_batches_a_second_and_their_receipts() {
    let site = OnS3::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    let delay = || Meddling::Delay(Duration::from_millis(100));
    site.bucket.meddle(move |request| request.contains(" /shardproof/archive/").then(delay));
    let mut pace = tokio::time::interval(Duration::from_millis(50));
    for batch in 0..400 {
        pace.tick().await;
        match batch {
            100..103 => drop(service.submit(batch, batch).await.unwrap()),
            _ => drop(service.alice.skip(batch).await.unwrap()),
        }
    }
    let count = async |folder| blobs.list(folder).await.unwrap().len();
    let (jobs, receipts) = (count("archive/job").await, count("archive/receipt").await);
    assert!(jobs >= 250 && receipts == 2, "{jobs} batches and {receipts} receipts");
}

/// Reads of blobs in `folder` get a 404 for `spell`, counted from the first. Returns how many did.
fn hide(bucket: &Meddler, folder: &str, spell: Duration) -> Arc<AtomicU32> {
    let (first, path) = (std::sync::OnceLock::new(), format!(" /shardproof/{folder}/"));
    let hidden = Arc::new(AtomicU32::new(0));
    let count = hidden.clone();
    bucket.meddle(move |request| {
        let is_read = request.contains(&path) && !request.starts_with("PUT");
        let is_hidden = is_read && first.get_or_init(Instant::now).elapsed() < spell;
        count.fetch_add(is_hidden.into(), Relaxed);
        is_hidden.then_some(Meddling::Answer(404))
    });
    hidden
}

/// A new leader has to read the job's slices, or its circuit's key.
async fn a_passing_404_costs_only_time(folder: &str, spell: Duration) {
    let site = OnS3::start(NO_WORKERS).await;
    site.service.submit(0, 0).await.unwrap();
    site.coordinator().process.kill();
    std::fs::remove_dir_all(site.service.disk("key-cache")).unwrap();
    let hidden = hide(&site.bucket, folder, spell);
    site.coordinator().process.restart().unwrap();
    site.service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    site.service.proved(0, 0).await;
    assert!(hidden.load(Relaxed) > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_passing_404_fails_no_job() {
    for seconds in [0.2, 8.0] {
        a_passing_404_costs_only_time("_uploads", Duration::from_secs_f64(seconds)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_passing_404_at_an_election_loses_no_circuit() {
    for seconds in [0.2, 8.0] {
        a_passing_404_costs_only_time("keys", Duration::from_secs_f64(seconds)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_marks_are_refused_proofs_are_served_and_soon_nothing_is_acknowledged() {
    let site = OnS3::start(SMALL).await;
    let (service, allow_missing) = (&site.service, site.service.impatient("alice"));
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    service.await_receipts(1).await;
    let is_mark = |request: &str| request.starts_with("PUT /shardproof/deployment/");
    site.bucket.meddle(move |request| is_mark(request).then_some(Meddling::Answer(403)));

    // What is acknowledged from here on would be lost unseen if etcd were rolled back.
    let mut batches = 1..;
    eventually("a refusal", async || allow_missing.skip(batches.next().unwrap()).await.is_err())
        .await;
    assert!(log(site.coordinator()).contains("the bucket takes no mark"));
    site.coordinator().process.restart().unwrap();
    assert_eq!(service.proved(0, 0).await, proof);
    assert!(allow_missing.skip(batches.start).await.is_err());

    site.bucket.meddle(|_| None);
    service.alice.skip(batches.start).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wrong_secret_or_bucket_is_named() {
    let site = OnS3::start(NO_WORKERS).await;
    site.coordinator().process.kill();
    let mut forged = site.config.clone();
    forged.s3_secret_key = Some(Secret("wrong".into()));
    let elsewhere = [Lone::flags(&site.config), vec!["--s3-bucket=absent".into()]].concat();
    for (flags, why) in [(Lone::flags(&forged), "credentials"), (elsewhere, "NoSuchBucket")] {
        let (binary, folder) = (Path::new(env!("CARGO_BIN_EXE_shardproof")), &site.service.folder);
        let mut plan = ClusterConfig::new(binary, &folder.path(why), folder.path("srs"), vec![]);
        plan.coordinator_command.extend(flags);
        says(&Cluster::launch(plan).await.unwrap().coordinators[0], why).await;
    }
    site.coordinator().process.restart().unwrap();
    site.service.alice.skip(0).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_passing_404_gets_no_archived_statement_proved_again() {
    let site = OnS3::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    // The second write begins only once the first is done, so batch 0 is then out of the leader's memory.
    for batch in 1..3 {
        service.alice.skip(batch).await.unwrap();
        let archived = async || blobs.list("archive/job").await.unwrap().len() as u64 == batch;
        eventually("the archive", archived).await;
    }
    let hidden = hide(&site.bucket, "archive", Duration::from_secs(1));
    let files = [service.witness(0)];
    let again = service.alice.submit_all(service.circuit, 3, &files, <_>::default()).await;
    assert_eq!((again.unwrap().witness_bytes, hidden.load(Relaxed) > 0), (0, true));
    assert_eq!(service.proved(3, 0).await, proof);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slices_that_the_bucket_lacks_before_the_acknowledgement_are_sent_again() {
    let site = OnS3::start(SMALL).await;
    // The client's first write is answered, and never reaches the store.
    let dropped = Arc::new(AtomicU32::new(0));
    let count = dropped.clone();
    site.bucket.meddle(move |request| {
        let is_direct = request.starts_with("PUT") && request.contains("X-Amz-Signature");
        (is_direct && count.fetch_add(1, Relaxed) == 0).then_some(Meddling::Answer(200))
    });
    let (service, direct) = (&site.service, by(Slicing::Direct));
    service.alice.submit(service.circuit, 0, &service.witness(0), direct).await.unwrap();
    service.proved(0, 0).await;
    assert!(dropped.load(Relaxed) > 0);
}

/// Reading all these bundles takes the leader ten minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn collection_goes_on_while_the_evidence_of_an_earlier_version_is_copied() {
    let site = OnS3::start(NO_WORKERS).await;
    site.coordinator().process.kill();
    let bundle = |n: u8| (Place::Blob(format!("evidence/{}", Digest::of(&[n]))), Some(vec![n]));
    let bundles = (0..200).map(bundle).collect();
    RawStores::open(site.config.clone()).unwrap().apply(bundles).await.unwrap();
    let reads = Arc::new(AtomicU32::new(0));
    let seen = reads.clone();
    site.bucket.meddle(move |request| {
        let is_bundle = request.starts_with("GET /shardproof/evidence/");
        seen.fetch_add(is_bundle.into(), Relaxed);
        is_bundle.then_some(Meddling::Delay(Duration::from_secs(3)))
    });
    site.coordinator().process.restart().unwrap();
    let blobs = site.config.open().await.unwrap().1;
    eventually("it has begun", async || reads.load(Relaxed) > 0).await;
    blobs.put(&format!("_uploads/{:032}/junk", 0), "".into()).await.unwrap();
    eventually("collection", async || blobs.list("_uploads").await.unwrap().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_parts_the_copies_that_an_earlier_version_wrote() {
    let (site, bytes) = (OnS3::start(NO_WORKERS).await, vec![7; 10_000]);
    let copies = ["proofs", "receipts"].map(|it| format!("{it}/{}.copy", Digest::of(&bytes)));
    let both = copies.iter().flat_map(|copy| [copy, copy.trim_end_matches(".copy")]);
    let plain = both.map(|key| (Place::Blob(key.into()), Some(bytes.clone()))).collect();
    site.coordinator().process.kill();
    RawStores::open(site.config.clone()).unwrap().apply(plain).await.unwrap();
    let (tries, is_rewrite) = (Arc::new(AtomicU32::new(0)), "PUT /shardproof/proofs/");
    let seen = tries.clone();
    site.bucket.meddle(move |request| {
        seen.fetch_add(request.starts_with(is_rewrite).into(), Relaxed);
        request.starts_with(is_rewrite).then_some(Meddling::Answer(503))
    });
    site.coordinator().process.restart().unwrap();
    let blobs = site.config.open().await.unwrap().1;
    eventually("it has begun", async || tries.load(Relaxed) > 0).await;
    blobs.put(&format!("_uploads/{:032}/junk", 0), "".into()).await.unwrap();
    let is_collected = async || blobs.list("_uploads").await.unwrap().is_empty();
    eventually("collection goes on meanwhile", is_collected).await;
    site.bucket.meddle(|_| None);
    for copy in &copies {
        eventually("it differs", async || blobs.size(copy).await.unwrap() > 10_000).await;
        assert!(blobs.get(copy, Digest::of(&bytes)).await.unwrap() == bytes);
    }
}
