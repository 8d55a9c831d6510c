//! A link that is slower than everything else.

mod to_the_bucket;

use std::fs::{File, read_to_string};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use shardproof_client::{Client, ClientConfig, Slicing};
use shardproof_lab::cluster::Link;
use shardproof_lab::damage::{Meddler, Meddling};
use shardproof_protocol::api::JobState;
use tracing::instrument::WithSubscriber;

use crate::lone::OnS3;
use crate::service::{SMALL, Service, Shape, by, eventually};

/// A witness of 8 MB, with 16 MB of slices and 50 MB of shards.
const LARGE: Shape =
    Shape { log_gates: 18, log_chunk: 12, workers: 0, cuttable_api: true, ..SMALL };

async fn link(service: &Service) -> &Link {
    service.cluster.leader().await.unwrap().from_clients.as_ref().unwrap()
}

#[tokio::test]
async fn batches_that_separate_processes_send_at_once_are_acknowledged_one_after_another() {
    let service = Service::start(LARGE).await;
    let (url, token) = (&service.cluster.urls()[0], service.token("alice"));
    let flags = format!("--url {url} --token {token} --cache cache");
    service.folder.run(0, &format!("register --circuit circuit {flags}"));
    link(&service).await.throttle(60.0);
    for (first, slicing) in [(0, Slicing::Auto), (4, Slicing::Coordinator)] {
        let batches = first..first + 4;
        batches.clone().for_each(|batch| drop(service.witness(batch)));
        let (folder, circuit, flags, start) =
            (&service.folder, service.circuit, &flags, Instant::now());
        let submit = move |batch| {
            let what = format!("--batch {batch} --witness {batch}.wtns --slicing {slicing}");
            folder.run(0, &format!("submit --circuit {circuit} {what} {flags}"));
            start.elapsed()
        };
        let ends: Vec<_> = std::thread::scope(|scope| {
            let senders: Vec<_> = batches.rev().map(|n| scope.spawn(move || submit(n))).collect();
            senders.into_iter().rev().map(|sender| sender.join().unwrap()).collect()
        });
        println!("{slicing}: {ends:.2?}");
        assert!(ends.is_sorted() && ends[0] < ends[3].mul_f64(0.7), "{slicing}: {ends:?}");
    }
}

#[tokio::test]
async fn an_upload_that_has_stalled_keeps_no_later_one_out() {
    let service = Service::start(SMALL).await;
    let (stalled, witness) = (service.open(0, 0).await, service.witness_bytes(0));
    let _hanging = crate::resuming::start_sending(&service, &stalled, &witness, 1000).await;
    service.submit(1, 1).await.unwrap();
    // Its body is given up only after 30 s, and with it the call.
    assert_eq!(service.get("alice", &stalled).await.ok()["offset"], 1000);
    let is_proved = async || service.alice.status(1).await.unwrap().state == JobState::Proved;
    eventually("the later batch is proved", is_proved).await;
}

/// On a store that never syncs, since after a slow write all rightly goes through the leader.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_batch_waits_for_no_shards_and_direct_ones_spare_the_link_to_the_leader() {
    let site = OnS3::start(LARGE).await;
    let service = &site.service;
    let (link, cache) = (link(service).await, service.folder.path("cache"));
    let config = service.cluster.tenant("alice").unwrap();
    let client = Client::new(ClientConfig { cache: Some(cache.clone()), ..config }).unwrap();
    let submit = async |batch, slicing| {
        let (witness, before, start) = (service.witness(batch), link.carried(), Instant::now());
        client.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
        let [up, down] = [0, 1].map(|lane| (link.carried()[lane] - before[lane]) >> 20);
        println!("{slicing}: {:.2?}, {up} MiB to the leader and {down} back", start.elapsed());
        up
    };
    let chunks = service.cut_key().await.chunks;
    let shards = || chunks.iter().filter(|it| cache.join(it.shard.to_string()).exists()).count();

    link.throttle(40.0);
    assert_eq!(submit(0, Slicing::Auto).await, 8, "the file is sent as it is");
    assert!(shards() < 64, "and not all shards have come yet");
    link.throttle(1000.0);
    eventually("the shards come by themselves", async || shards() == 64).await;
    let (all, some) = (submit(1, Slicing::Client).await, submit(2, Slicing::Direct).await);
    assert!(some < all, "{some} of {all} MiB passed through the leader");
}

/// A store that syncs may be slow. The client then goes around it, but only once a PUT has had no
/// answer, for which a full pack gets six seconds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn direct_batches_spare_that_link_on_replicated_stores_that_sync_too() {
    let service = Service::start(Shape { coordinators: 3, ..LARGE }).await;
    let link = link(&service).await;
    let submit = async |batch, slicing| {
        let (witness, before, start) = (service.witness(batch), link.carried()[0], Instant::now());
        service.alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
        ((link.carried()[0] - before) >> 20, start.elapsed())
    };
    let (all, _) = submit(0, Slicing::Client).await;
    let log = service.folder.path("client.log");
    let logger = tracing_subscriber::fmt().with_writer(File::create(&log).unwrap()).finish();
    let (some, took) = submit(1, Slicing::Direct).with_subscriber(logger).await;
    let log = read_to_string(log).unwrap();
    let mut failures = log.lines().filter(|it| it.contains("the blob store failed"));
    let timed_out = took.as_secs() >= 6 && failures.any(|it| it.contains("error sending request"));
    assert!(some < all || timed_out, "{some} of {all} MiB passed the leader in {took:?}: {log}");
}

/// The first is for a witness that carries too much, and the second for a leader with a small disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_the_leader_will_not_slice_is_sliced_in_the_client() {
    let service = Service::start(LARGE).await;
    let proxy = Meddler::before(service.cluster.urls()[0].trim_start_matches("http://")).await;
    let (proxy, version) = (proxy.unwrap(), shardproof_protocol::API_PROTOCOL.version);
    for (batch, (status, code)) in (0..).zip([(413, "too_large"), (503, "unavailable")]) {
        let body = format!(r#"{{"code":"{code}","message":"no"}}"#);
        let head = format!("shardproof-version: {version}\r\ncontent-length: {}", body.len());
        let answer = format!("HTTP/1.1 {status} No\r\nconnection: close\r\n{head}\r\n\r\n{body}");
        let was_plain = Arc::new(AtomicBool::new(false));
        let seen = was_plain.clone();
        proxy.meddle(move |request| {
            seen.fetch_or(request.contains("/witness"), Relaxed);
            request.contains("/witness").then(|| Meddling::Say(answer.clone()))
        });
        let urls = vec![format!("http://{}", proxy.address)];
        let config = ClientConfig::new(urls, service.token("alice"));
        let cache = Some(service.folder.path(code));
        let client = Client::new(ClientConfig { cache, ..config }).unwrap();
        client
            .submit(service.circuit, batch, &service.witness(batch), <_>::default())
            .await
            .unwrap();
        assert!(was_plain.load(Relaxed));
    }
}
