//! What one tenant does, or whoever has its token, is nothing to the others.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, ClientConfig, SubmitOptions};
use shardproof_lab::cluster::{Role, credentials::TOKENS};
use shardproof_lab::damage::Meddling;
use shardproof_protocol::api::{JobState, SliceName, Tokens};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::exhaustion::{head, send, status};
use crate::lone::OnS3;
use crate::service::{SMALL, Service, Shape, eventually, pack};

fn spooled(service: &Service) -> Vec<u64> {
    let files = fs::read_dir(service.disk("spool")).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).collect()
}

/// Gives Alice another, and returns once the leader refuses the old one.
async fn replace_token(service: &Service) {
    let (file, old) = (service.cluster.credentials.file(TOKENS), service.token("alice"));
    let mut tokens: Tokens = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
    tokens.tenants.insert("alice".into(), vec!["the-new-token-of-the-owner".into()]);
    fs::rename(service.file("tokens", toml::to_string(&tokens).unwrap().as_bytes()), file).unwrap();
    let is_known = async |who| {
        let leader = &service.cluster.leader().await.unwrap().api;
        let call = reqwest::Client::new().get(format!("{leader}/v1/batches"));
        call.bearer_auth(service.token(who)).send().await.is_ok_and(|it| it.status() == 200)
    };
    eventually("the token is replaced", async || is_known("alice").await).await;
    assert!(!is_known(&old).await);
}

#[tokio::test]
async fn a_revoked_token_neither_reads_on_nor_writes_on() {
    let service = Service::start(SMALL).await;
    let events = head(&service, "alice", "GET /v1/events", 0) + "\r\n";
    let mut stream = send(&service, events.as_bytes()).await;
    assert_eq!(status(&mut stream).await, "200");
    let (witness, put) = (
        service.witness_bytes(7),
        format!("PUT /v1/batches/0/witness?circuit={}", service.circuit),
    );
    let (most, last) = witness.split_at(witness.len() - 1);
    let mut upload =
        send(&service, (head(&service, "alice", &put, witness.len()) + "\r\n").as_bytes()).await;
    upload.write_all(most).await.unwrap();
    eventually("the upload has begun", async || !spooled(&service).is_empty()).await;

    // A call with no valid token does not make its connection forget whose it is.
    let list = |who| head(&service, who, "GET /v1/batches", 0) + "\r\n";
    let mut idle = send(&service, list("alice").as_bytes()).await;
    assert_eq!(status(&mut idle).await, "200");
    idle.write_all(list("nobody").as_bytes()).await.unwrap();
    assert_eq!(status(&mut idle).await, "401");

    replace_token(&service).await;
    let _ = idle.write_all(list("nobody").as_bytes()).await;
    assert!(matches!(idle.read(&mut [0]).await, Ok(0) | Err(_)));
    let _ = upload.write_all(last).await;
    let mut heard = Vec::new();
    let _ = upload.read_buf(&mut heard).await;
    assert_eq!(String::from_utf8_lossy(&heard), "");
    service.call("alice", &put, service.witness_bytes(0)).await.ok();
    let _ = stream.read_buf(&mut heard).await;
    assert!(!String::from_utf8_lossy(&heard).contains("job"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_granted_url_can_spoil_no_slice_that_was_answered_for() {
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    let (packs, mut urls) = ([0, 1, 2].map(|at| pack(&slices[at..=at])), Vec::new());
    for (named, _) in &packs {
        let grant = service.call("alice", &format!("POST {upload}/grants"), named.clone()).await;
        urls.push(grant.ok()["url"].as_str().unwrap().to_owned());
    }
    let put = async |at: usize, body: Vec<u8>| {
        let put = reqwest::Client::new().put(&urls[at]).body(body);
        put.send().await.unwrap().error_for_status().unwrap();
    };
    let spoil = async |at: usize| put(at, vec![7; packs[at].1.len()]).await;
    let stored = async |at: usize| {
        service.call("alice", &format!("POST {upload}/stored"), packs[at].0.clone()).await
    };
    put(0, packs[0].1.clone()).await;
    stored(0).await.ok();
    // The leader makes the very pack that was granted.
    service.put_slices(&upload, &slices[1..2]).await.ok();
    replace_token(&service).await;
    spoil(2).await;
    assert_eq!(stored(2).await.refusal(), "404 not_found", "it is the old token's");
    service.put_slices(&upload, &slices[2..]).await.ok();
    spoil(0).await;
    stored(0).await.ok();
    service.submit_slices(&upload, 0, &slices).await.ok();
    for at in 0..3 {
        spoil(at).await;
    }

    service.cluster.leader().await.unwrap().process.kill();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    let owner = ClientConfig::new(service.cluster.urls(), service.token("alice"));
    let job = Client::new(owner).unwrap().wait(0).await.unwrap();
    assert_eq!(job.state, JobState::Published, "{job:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenant_cannot_abandon_uploads_faster_than_they_are_collected() {
    let site = OnS3::start(Shape { workers: 0, flags: "--storage-quota-mib 1", ..SMALL }).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    let bob = Client::new(service.cluster.tenant("bob").unwrap()).unwrap();
    bob.register(&service.folder.path("circuit"), Some(64), |_| {}).await.unwrap();
    let slices = Vec::from_iter((0..8).map(|at| (SliceName::of(at, 0, &[0; 6000]), vec![0; 6000])));
    // The bucket deletes nothing of Alice's: the collector cannot list it.
    let stuck = Arc::new(Mutex::new(Vec::<String>::new()));
    let folders = stuck.clone();
    site.bucket.meddle(move |request| {
        let is_hers = folders.lock().unwrap().iter().any(|id| request.contains(id));
        (is_hers && request.contains("list-type")).then_some(Meddling::Answer(503))
    });
    let mut batch = 0;
    let (upload, refusal) = loop {
        assert!(batch < 50, "she has stored over twice her quota");
        let upload = service.open(batch, 0).await;
        stuck.lock().unwrap().push(upload.rsplit('/').next().unwrap().into());
        match service.put_slices(&upload, &slices).await {
            stored if stored.status != 200 => break (upload, stored.refusal()),
            _ => service.submit_slices(&upload, 0, &slices).await.ok(),
        };
        service.alice.cancel(batch).await.unwrap();
        service.alice.skip(batch).await.unwrap();
        batch += 1;
    };
    assert_eq!(refusal, "429 queue_full");

    bob.submit(service.circuit, 0, &service.witness(0), <_>::default()).await.unwrap();
    bob.cancel(0).await.and(bob.skip(0).await).unwrap();
    let only_hers = async || {
        let folders = blobs.folders("_uploads").await.unwrap();
        folders.iter().all(|id| stuck.lock().unwrap().contains(id))
    };
    eventually("his witness is collected all the same", only_hers).await;

    // What a backup keeps from the collector is not her doing.
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    blobs.put(&format!("_journals/backup-{now}-0/request"), "".into()).await.unwrap();
    eventually("she goes on", async || service.put_slices(&upload, &slices).await.status == 200)
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_whose_batches_are_proved_goes_on_though_the_bucket_deletes_nothing() {
    let site = OnS3::start(Shape { flags: "--storage-quota-mib 1", ..SMALL }).await;
    site.bucket.meddle(|request| {
        request.to_lowercase().contains("delete").then_some(Meddling::Answer(503))
    });
    for batch in 0..150 {
        let limit = std::time::Duration::from_secs(60);
        let sent = tokio::time::timeout(limit, site.service.submit(batch, batch)).await;
        sent.unwrap_or_else(|_| panic!("batch {batch} is kept out")).unwrap();
        site.service.proved(batch, batch).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenants_calls_read_only_so_much_at_once() {
    // Shorter than the leader's patience, so no read that is counted takes the place of another.
    const WINDOW: Duration = Duration::from_secs(3);
    /// Its body never comes. A read that got no answer at all would be sent again.
    const ENDLESS: &str = "HTTP/1.1 200 OK\r\nETag: \"0\"\r\nContent-Length: 100\r\n\
                           Last-Modified: Thu, 01 Jan 1970 00:00:00 GMT\r\n\r\n";
    let site = OnS3::start(Shape { flags: "--recent-batches 2", ..SMALL }).await;
    let service = &site.service;
    for batch in 0..20 {
        service.alice.skip(batch).await.unwrap();
    }
    // Its proof has so many public inputs that it is a blob.
    let files = Vec::from_iter((0..64).map(|statement| service.witness(statement)));
    service.alice.submit_all(service.circuit, 20, &files, <_>::default()).await.unwrap();
    assert_eq!(service.settled(20).await.state, JobState::Published);
    let is_archived = async || {
        service.call("alice", "POST /v1/batches/15/cancel", "").await.text().contains("archived")
    };
    eventually("the skips are archived", is_archived).await;

    for (call, blobs, most) in
        [("POST /v1/batches/20/retry", "/proofs/", 4), ("GET /v1/batches?from=0", "/archive/", 100)]
    {
        let (reads, get) = (Arc::new(Mutex::new(Vec::new())), format!("GET /shardproof{blobs}"));
        let seen = reads.clone();
        site.bucket.meddle(move |request| {
            request.starts_with(&get).then(|| {
                seen.lock().unwrap().push(Instant::now());
                Meddling::Say(ENDLESS.into())
            })
        });
        let request = head(service, "alice", call, 0) + "\r\n";
        let _calls =
            futures::future::join_all((0..50).map(|_| send(service, request.as_bytes()))).await;
        eventually("it reads", async || !reads.lock().unwrap().is_empty()).await;
        tokio::time::sleep(WINDOW).await;
        let reads = reads.lock().unwrap();
        let early = reads.iter().filter(|&&at| at < reads[0] + WINDOW).count();
        assert!(early <= most, "{call} has {early} reads under way");
    }
}

#[tokio::test]
async fn a_tenants_keys_do_not_depend_on_who_registered_the_file_first() {
    let service = Service::start(SMALL).await;
    let (bob, file) = (service.cluster.tenant("bob").unwrap(), service.folder.path("public"));
    let (bob, generator) =
        (Client::new(bob).unwrap(), Generator::new(Kind::Random, 256, 2).unwrap());
    generator.write_circuit(&file).unwrap();
    generator.write_witness(0, service.folder.path("public.wtns")).unwrap();
    let id = shardproof_digest::Digest::of(&fs::read(&file).unwrap());
    let asked = async || {
        service.get("alice", &format!("/v1/circuits/{id}?check=true&chunk_size=16")).await.text()
    };
    let before = asked().await;
    assert_eq!(bob.register(&file, Some(8), |_| {}).await.unwrap().chunks, 32);
    assert_eq!(asked().await, before, "it tells that somebody has the file");

    let own = service.alice.register(&file, None, |_| {}).await.unwrap();
    assert_eq!((own.id, own.chunks), (id, 1));
    service.cluster.coordinators[0].process.restart().unwrap();
    for (tenant, chunks) in [(&service.alice, 1), (&bob, 32)] {
        assert_eq!(tenant.register(&file, None, |_| {}).await.unwrap().chunks, chunks);
        let witness = service.folder.path("public.wtns");
        tenant.submit(id, 0, &witness, SubmitOptions::default()).await.unwrap();
        assert_eq!(tenant.wait(0).await.unwrap().state, JobState::Published);
    }
}

#[tokio::test]
async fn a_refusal_quotes_little_of_what_was_sent() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let body = format!(r#"{{"batch": "{}"}}"#, "\x7f".repeat(1 << 20));
    let refused = service.call("alice", "POST /v1/uploads", body).await;
    assert_eq!(refused.refusal(), "400 bad_request");
    assert!(refused.body.len() < 32 << 10);
}

#[tokio::test]
async fn a_circuits_file_counts_against_the_quota_while_it_arrives() {
    let service =
        Service::start(Shape { flags: "--storage-quota-mib 1", workers: 0, ..SMALL }).await;
    let refused = service.call("bob", "POST /v1/circuits", vec![0; 2 << 20]).await;
    assert_eq!(refused.refusal(), "413 too_large");
}

#[tokio::test]
async fn no_other_user_of_the_machine_reads_a_witness() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for folder in ["blobs", "spool"] {
        let mode = fs::metadata(service.disk(folder)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{folder}");
    }
}
