//! A blob that keeps giving errors is named, and nothing is given up for it.

use shardproof_coordinator::keys;
use shardproof_digest::Digest;
use shardproof_lab::cluster::Role;
use shardproof_lab::damage::Meddling;

use crate::lone::OnS3;
use crate::service::{SMALL, Service, Shape, eventually};

impl Service {
    /// Returns once the batch, which must not fail, names a blob that begins so.
    pub async fn waits_for(&self, batch: u64, blob: &str) {
        eventually("the blob's name", async || {
            let job = self.alice.status(batch).await.unwrap();
            assert_eq!(job.failure, None);
            job.unreadable.is_some_and(|it| it.starts_with(blob))
        })
        .await;
    }
}

async fn with_a_live_job() -> OnS3 {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    site.service.submit(0, 0).await.unwrap();
    site
}

/// A new leader with no cache gets a 500 for each blob that begins so, until the job says that.
async fn spoil(site: &OnS3, blob: &str) {
    site.coordinator().process.kill();
    std::fs::remove_dir_all(site.service.disk("key-cache")).unwrap();
    let read = format!("GET /shardproof/{blob}");
    site.bucket.meddle(move |it| it.starts_with(&read).then_some(Meddling::Answer(500)));
    site.coordinator().process.restart().unwrap();
    site.service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    site.service.waits_for(0, blob).await;
}

async fn spoil_the_witness(site: &OnS3) {
    let uploads = site.config.open().await.unwrap().1.folders(keys::UPLOADS).await.unwrap();
    spoil(site, &keys::upload(uploads[0].parse().unwrap())).await;
}

async fn is_proved_by_its_first_run(site: &OnS3) {
    site.service.proved(0, 0).await;
    let job = site.service.alice.status(0).await.unwrap();
    assert_eq!((job.tries, job.unreadable), (1, None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_outlasts_errors_of_its_witness() {
    let site = with_a_live_job().await;
    spoil_the_witness(&site).await;
    site.bucket.meddle(|_| None);
    is_proved_by_its_first_run(&site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_and_its_circuit_outlast_errors_of_both_copies_of_the_cut_key() {
    let site = with_a_live_job().await;
    spoil(&site, &keys::key(Digest::of(&site.service.cut_key().await.to_bytes()))).await;
    site.bucket.meddle(|_| None);
    is_proved_by_its_first_run(&site).await;
    assert_eq!(site.service.alice.circuits().await.unwrap().len(), 1);
}

/// As with bad sectors, a blob gives errors until it is written again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_submission_mends_a_witness_whose_errors_never_pass() {
    let site = with_a_live_job().await;
    spoil_the_witness(&site).await;
    let bad = site.config.open().await.unwrap().1.list(keys::UPLOADS).await.unwrap();
    let bad = std::sync::Mutex::new(bad);
    site.bucket.meddle(move |request| {
        let mut bad = bad.lock().unwrap();
        bad.retain(|blob| !(request.starts_with("PUT") && request.contains(blob)));
        bad.iter().any(|blob| request.contains(blob)).then_some(Meddling::Answer(500))
    });
    site.service.submit(0, 0).await.unwrap();
    is_proved_by_its_first_run(&site).await;
}
