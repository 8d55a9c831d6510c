//! What a call leaves behind, or does late, must not harm the calls that follow it.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardproof_client::{Client, ClientConfig, Slicing};
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{SEEN, SpanMode, SpanSettings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::imitation::summing;
use crate::service::{SMALL, Service, Shape, by, eventually, names};

const IDLE: Shape = Shape { workers: 0, ..SMALL };

#[tokio::test]
async fn an_upload_that_nobody_was_told_of_ends_with_its_leader() {
    let service = Service::start(IDLE).await;
    let (witness, token) = (service.witness_bytes(0), service.token("alice"));
    let head = format!(
        "PUT /v1/batches/0/witness?circuit={} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n\
         content-length: {}\r\n\r\n",
        service.circuit,
        witness.len()
    );
    let mut call =
        TcpStream::connect(service.cluster.urls()[0].replace("http://", "")).await.unwrap();
    call.write_all(&[head.as_bytes(), &witness[..4000]].concat()).await.unwrap();
    service.open(1, 1).await;
    let open = async || {
        Vec::from_iter(service.alice.open_uploads().await.unwrap().iter().map(|it| it.batch))
    };
    eventually("both are open", async || open().await.len() == 2).await;
    service.cluster.coordinators[0].process.restart().unwrap();
    assert_eq!(open().await, [1]);
}

#[tokio::test]
async fn a_try_that_arrives_late_changes_no_setting() {
    let service = Service::start(IDLE).await;
    let (alice, id) = (&service.alice, service.register_sum("alice").await);
    let seen = service.get("alice", "/v1/seen").await.text();
    let newer = [summing(100), vec![0, 2, 1, b'x']].concat();
    alice.set_calculator(id, &service.file("newer", &newer)).await.unwrap();
    alice.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    for _term in 0..2 {
        for (method, path, body) in [
            ("PUT", format!("/v1/circuits/{id}/calculator"), summing(100)),
            ("DELETE", format!("/v1/circuits/{id}"), Vec::new()),
            ("PUT", "/v1/spans".into(), br#"{"mode": "off"}"#.into()),
        ] {
            let url = format!("{}{path}", alice.leader().await.unwrap());
            let call = reqwest::Client::new().request(method.parse().unwrap(), url).body(body);
            let call = call.bearer_auth(service.token("alice")).header(SEEN, &seen);
            assert_eq!(call.send().await.unwrap().status(), 503, "{path}");
        }
        service.cluster.coordinators[0].process.restart().unwrap();
        assert_eq!(alice.spanning().await.unwrap().mode, SpanMode::Both);
    }
    assert!(
        service.get("alice", &format!("/v1/circuits/{id}/calculator/wasm")).await.body == newer
    );
}

#[tokio::test]
async fn the_first_batch_is_proved_though_leftover_uploads_hold_twice_the_quota() {
    let service = Service::start(Shape { flags: "--storage-quota-mib 1", ..IDLE }).await;
    let (slices, mut answered) = (service.slices(&service.witness(9)).await, Vec::new());
    loop {
        let upload = service.open(0, 9).await;
        if service.put_slices(&upload, &slices).await.ok() != names(&slices) {
            break;
        }
        answered.push(upload);
    }
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    for (batch, slicing) in (0..).zip(Slicing::ALL) {
        let witness = service.witness(batch);
        service.alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
        service.proved(batch, batch).await;
    }
    for upload in answered {
        assert_eq!(service.get("alice", &upload).await.ok()["slices"], names(&slices));
    }
}

async fn full_of_live_jobs(flags: &'static str) -> Service {
    let service = Service::start(Shape { flags, ..IDLE }).await;
    let (allow_missing, mut batch) = (service.impatient("alice"), 0);
    while allow_missing
        .submit(service.circuit, batch, &service.witness(batch), <_>::default())
        .await
        .is_ok()
    {
        batch += 1;
    }
    service
}

#[tokio::test]
async fn a_registration_waits_for_room_no_longer_than_an_upload_lasts() {
    let service = full_of_live_jobs("--storage-quota-mib 1 --upload-expiry 3").await;
    let file = service.folder.path("circuit");
    let ended = timeout(Duration::from_secs(120), service.alice.register(&file, Some(128), |_| {}));
    let refusal = ended.await.expect("it still waits").unwrap_err();
    assert!(refusal.to_string().contains("--storage-quota-mib"), "{refusal}");
}

#[tokio::test]
async fn a_registration_waits_for_the_room_that_live_jobs_will_make() {
    let service = full_of_live_jobs("--storage-quota-mib 1").await;
    let file = service.folder.path("circuit");
    let work = async {
        let log = service.cluster.coordinators[0].process.log();
        eventually("it waits", async || {
            fs::read_to_string(log).unwrap().contains("waits for room")
        })
        .await;
        service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    };
    tokio::join!(async { service.alice.register(&file, Some(128), |_| {}).await.unwrap() }, work);
}

#[tokio::test]
async fn the_note_of_a_registration_does_not_bring_a_retired_circuit_back() {
    let service = Service::start(IDLE).await;
    let (id, file) = (service.circuit, fs::read(service.folder.path("circuit")).unwrap());
    service.alice.retire(id).await.unwrap();
    let token = shardproof_protocol::api::Tokens::hash(&service.token("alice"));
    // As its leader would have left it, had the bucket failed just then.
    let note = serde_json::json!({
        "tenant": "alice", "file": id, "id": id, "wishes": {}, "bytes": file.len(), "token": token,
        "retirements": 0,
    });
    let (stopped, key, mut note) =
        (service.stop().await, "_waiting/a/note", note.to_string().into_bytes());
    note.extend(shardproof_coordinator::sources::seal(key, &note));
    for (key, blob) in [("_waiting/a/part-0", file), (key, note)] {
        stopped.blobs.put(key, blob.into()).await.unwrap();
    }
    stopped.start().await;
    eventually("the note is gone", async || !service.blob(key).exists()).await;
    assert_eq!(service.alice.circuits().await.unwrap(), []);
}

#[tokio::test]
async fn a_sender_that_is_pushed_out_again_and_again_goes_on() {
    let (service, listener) =
        (Service::start(IDLE).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let left = Cell::new(5);
    // Rivals open three uploads just before each of its first witnesses arrives.
    let link = async |mut client: TcpStream| {
        let mut server =
            TcpStream::connect(service.cluster.urls()[0].replace("http://", "")).await.unwrap();
        let ((mut from_client, mut to_client), (mut from_server, mut to_server)) =
            (client.split(), server.split());
        let calls = async {
            let mut bytes = Vec::with_capacity(1 << 16);
            while from_client.read_buf(&mut bytes).await? > 0 {
                if bytes.starts_with(b"PUT /v1/uploads/") && left.replace(left.get() - 1) > 0 {
                    for _ in 0..3 {
                        service.open(0, 0).await;
                    }
                }
                to_server.write_all(&bytes).await?;
                bytes.clear();
            }
            std::io::Result::Ok(())
        };
        tokio::select! { _ = calls => {}, _ = tokio::io::copy(&mut from_server, &mut to_client) => {} }
    };
    let callers = stream::repeat(()).then(|()| async { listener.accept().await.unwrap().0 });
    let (sender, witness) =
        (Client::new(ClientConfig::new(urls, service.token("alice"))).unwrap(), service.witness(0));
    tokio::select! {
        job = sender.submit(service.circuit, 0, &witness, by(Slicing::Coordinator)) => drop(job.unwrap()),
        () = callers.for_each_concurrent(None, &link) => {}
    }
    assert!(left.get() < 0);
}
