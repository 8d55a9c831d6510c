//! More batches than the bucket can take.

use std::time::Duration;

use futures::future::join_all;
use shardproof_api::intake::Window;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::keys::UPLOADS;
use shardproof_digest::Digest;
use shardproof_prover::fixture::Fixture;
use tokio::time::{Instant, sleep};

use crate::bucket::Fate;
use crate::rig::{Site, truth};

const TENANTS: u64 = 8;
/// Batches a second.
const CAPACITY: u64 = 2;
const SECONDS: u64 = 60;

/// From now on the bucket takes one PUT at a time, and slices take nearly all of its time.
fn narrow(site: &Site) {
    let mut free = Instant::now();
    site.bucket.obey(move |request| {
        let Some(key) = request.strip_prefix("PUT ") else { return Fate::Served };
        let cost = if key.starts_with(UPLOADS) { 1000 / CAPACITY } else { 1 };
        free = free.max(Instant::now()) + Duration::from_millis(cost);
        Fate::Delayed((free - Instant::now()).as_millis() as u64)
    });
}

/// The proofs that come in [`SECONDS`], of so many batches a second. A refusal is a panic.
async fn proofs(rate: u64) -> u64 {
    let (site, mut proofs) = (Site::proving(Fixture::generated(Kind::Random, 32, 0, 5)).await, 0);
    let name = |job: u64| (format!("tenant-{}", job % TENANTS), job / TENANTS);
    // So each batch has a statement of its own.
    let circuit = |batch: u64| Digest([batch as u8; 32]);
    site.lead(async |leader| {
        for worker in 0..4 {
            site.add_worker(&leader, worker, truth).await;
        }
        for (tenant, batch) in (0..rate * SECONDS).map(name) {
            site.register(&leader, &tenant, circuit(batch)).await;
        }
        narrow(&site);
        let (window, blobs) = (Window::default(), site.bucket.blobs());
        let put = async |key: &str, pack| {
            window.pass(blobs.put(key, pack), leader.is_bucket_strained()).await.unwrap()
        };
        let send = async |job: u64| {
            sleep(Duration::from_millis(1000 * job / rate)).await;
            let (tenant, batch) = name(job);
            site.upload(&leader, (&tenant, batch), circuit(batch), &put).await;
        };
        tokio::select! {
            _ = join_all((0..rate * SECONDS).map(send)) => panic!("the bucket has kept up"),
            () = sleep(Duration::from_secs(SECONDS)) => {}
        }
        proofs = leader.peek(|driver| driver.core.overview().proofs).await.unwrap();
    })
    .await;
    proofs
}

/// Each tenant has 60 batches, so its queue has room for them.
#[tokio::test(start_paused = true)]
async fn uploads_beyond_what_the_bucket_takes_are_not_refused_and_starve_no_job_that_runs() {
    let (proofs, most) = (proofs(4 * CAPACITY).await, CAPACITY * SECONDS);
    assert!(4 * proofs >= 3 * most, "{proofs} proofs of {most}");
}
