//! A stranger and a tenant try to take all of the coordinator's connections and memory.

use std::time::Duration;

use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
use shardproof_circuit::{Circuit, Gate};
use shardproof_verifier::Fr;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::service::{SMALL, Service, Shape, eventually};

pub async fn send(service: &Service, bytes: &[u8]) -> TcpStream {
    let url = &service.cluster.urls()[0];
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    socket.write_all(bytes).await.unwrap();
    socket
}

pub fn head(service: &Service, who: &str, request: &str, length: usize) -> String {
    let token = service.token(who);
    format!("{request} HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: {length}\r\n")
}

pub async fn status(socket: &mut TcpStream) -> String {
    let mut answer = [0; 4096];
    let length = socket.read(&mut answer).await.unwrap();
    String::from_utf8_lossy(&answer[..length]).split(' ').nth(1).unwrap_or("closed").into()
}

#[tokio::test]
async fn floods_of_connections_push_out_only_their_own() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    // The usual limit is 1,024 open files.
    let maximum = getrlimit(Nofile).maximum;
    setrlimit(Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let list = |who| head(&service, who, "GET /v1/batches", 0) + "\r\n";
    let mut early = send(&service, list("alice").as_bytes()).await;
    assert_eq!(status(&mut early).await, "200");
    // A stream of events never times out, so only being pushed out closes one.
    let events = head(&service, "bob", "GET /v1/events", 0) + "\r\n";
    let mut flood = Vec::new();
    for _ in 0..2100 {
        let mut follower = send(&service, events.as_bytes()).await;
        assert_eq!(status(&mut follower).await, "200");
        flood.extend([follower, send(&service, b"GET /").await]);
        early.write_all(list("alice").as_bytes()).await.unwrap();
        assert_eq!(status(&mut early).await, "200");
    }
    service.get("alice", "/v1/batches").await.ok();
    let closed = timeout(Duration::from_secs(120), flood[0].read_to_end(&mut Vec::new())).await;
    assert!(closed.is_ok());
}

#[tokio::test]
async fn json_bodies_wait_for_their_own_tenants_allowance() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    // The coordinator asks for a body when it is ready to hold it.
    let offer =
        |who| head(&service, who, "POST /v1/uploads", 16 << 20) + "expect: 100-continue\r\n\r\n";
    let mut first = send(&service, offer("bob").as_bytes()).await;
    assert_eq!(status(&mut first).await, "100");
    let mut second = send(&service, offer("bob").as_bytes()).await;
    service.open(0, 0).await;
    assert!(timeout(Duration::from_secs(1), status(&mut second)).await.is_err());
    drop(first);
    assert_eq!(status(&mut second).await, "100");
}

#[tokio::test]
async fn abandoned_uploads_are_forgotten_before_they_expire() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (first, witness) = (service.open(0, 0).await, service.witness_bytes(0));
    service.call("alice", &format!("PUT {first}/witness?offset=0"), &witness[..1000]).await.ok();
    let spooled = || std::fs::read_dir(service.disk("spool")).unwrap().count();
    assert_eq!(spooled(), 1);
    for _ in 0..260 {
        service.open(0, 0).await;
    }
    eventually("the first is forgotten", async || spooled() == 0).await;
}

#[tokio::test]
async fn circuits_with_too_many_public_inputs_or_a_gate_that_binds_nothing_are_refused() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let loose = Gate { selectors: [1, -1, 0, 0, 0].map(Fr::from), cells: [1, 0, 0] };
    for (circuit, reason) in [
        (Circuit::from_gates(4097, 4098, []), "--max-public-inputs"),
        (Circuit::from_gates(1, 2, [Gate::default(), loose]), "gate 1 reads an unused cell"),
    ] {
        let file = service.folder.path("refused");
        circuit.unwrap().write_to(&file).unwrap();
        let error = service.alice.register(&file, None, |_| {}).await.unwrap_err();
        assert!(error.to_string().contains(reason), "{error}");
    }
    service.folder.run(2, "keygen --srs srs --circuit refused --out keys");
}

fn bytes_in(folder: &std::path::Path) -> u64 {
    let size =
        |it: std::fs::DirEntry| bytes_in(&it.path()) + it.metadata().map_or(0, |it| it.len());
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Submits these statements under a quota of 1 MiB. Returns whether the folder passed three, or
/// else the first batch that was refused, and why.
async fn outgrows_the_quota(
    service: &Service,
    folder: &str,
    statements: impl Iterator<Item = u64>,
) -> Result<bool, (u64, String)> {
    for (batch, statement) in (0..).zip(statements) {
        service.submit(batch, statement).await.map_err(|why| (batch, why.to_string()))?;
        service.settled(batch).await;
        if bytes_in(&service.disk(folder)) > 3 << 20 {
            return Ok(true);
        }
    }
    Ok(false)
}

#[tokio::test]
async fn a_tenant_that_repeats_one_statement_cannot_fill_the_bucket() {
    let service = Service::start(Shape { flags: "--storage-quota-mib 1", ..SMALL }).await;
    let fills = outgrows_the_quota(&service, "blobs/archive", std::iter::repeat_n(0, 3000)).await;
    let (batch, refusal) = fills.unwrap_err();
    assert!(refusal.contains("repeated statements"), "{refusal}");
    service.cluster.coordinators[0].process.restart().unwrap();
    service.submit(batch - 1, 0).await.unwrap();
    let refusal = service.alice.skip(batch).await.unwrap_err().to_string();
    assert!(refusal.contains("skipped batches"), "{refusal}");
    service.submit(batch, 1).await.unwrap();
    service.proved(batch, 1).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn nor_can_strangers_who_sign_junk_under_open_admission() {
    let service =
        Service::start(Shape { flags: "--storage-quota-mib 1", log_chunk: 9, ..SMALL }).await;
    let swarm = ["--swarm", "throwaway", "--members", "4"].map(String::from);
    service.cluster.fleet.add(vec![shardproof_lab::cluster::Role::Rogue(swarm.into())]).unwrap();
    let fills = outgrows_the_quota(&service, "blobs/evidence", 0..1000).await.unwrap();
    assert!(!fills, "known issue: the evidence against them has no bound");
}
