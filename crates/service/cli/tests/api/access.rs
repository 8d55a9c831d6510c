//! Who may call what, and that tenants cannot see or touch each other.

use std::time::Duration;

use serde_json::json;
use shardproof_client::{Client, ClientConfig, Error};
use shardproof_lab::cluster::credentials::{CA, CERTIFICATE, CERTIFICATE_KEY, TOKENS};
use shardproof_lab::process::{Launch, free_port};
use shardproof_protocol::api::JobState;

use crate::service::{SMALL, Service, Shape, by, eventually, pack};

#[tokio::test]
async fn each_operation_admits_only_its_roles() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for operation in service.document.operations() {
        let (method, path) = (&operation.method, operation.path);
        let admitted =
            match path.split(['/', '.']).nth(2) {
                None => continue,
                Some("cells") if method != "GET" => "operator",
                Some("verdicts" | "evidence" | "cells") => "alice operator market",
                Some("workers" | "receipts" | "revocations" | "capacity" | "drains") => {
                    "operator market"
                }
                Some("overview" | "tenants" | "tenant") => "operator",
                Some(
                    "batches" | "proofs" | "events" | "generation" | "generations" | "deleted",
                ) if method == "GET" => "alice operator",
                Some("usage") => "alice operator",
                Some(_) => "alice",
            };
        let whose = if operation.takes("tenant") { "?tenant=alice" } else { "" };
        let request = format!("{method} {}{whose}", path.replace(['{', '}'], ""));
        for stranger in ["", "0123456789abcdef0123456789abcdef"] {
            assert_eq!(service.call(stranger, &request, "").await.refusal(), "401 unauthenticated");
        }
        for who in ["alice", "operator", "market"] {
            if !admitted.contains(who) {
                assert_eq!(
                    service.call(who, &request, "").await.refusal(),
                    "403 forbidden",
                    "{who} {request}"
                );
            } else if path != "/v1/events" {
                assert!(
                    ![401, 403].contains(&service.call(who, &request, "").await.status),
                    "{who} {request}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_tenant_sees_nothing_of_another() {
    let service = Service::start(SMALL).await;
    let (circuit, bob) = (service.circuit, service.impatient("bob"));
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    let upload = service.open(1, 1).await;

    let circuit_path = format!("/v1/circuits/{circuit}");
    let keys = ["", "/verifying-key", "/cut-key", "/shards/0"]
        .map(|end| format!("GET {circuit_path}{end}"));
    let batches = ["GET /v1/batches/0", "GET /v1/batches/0/proof", "POST /v1/batches/0/cancel"]
        .map(String::from);
    let uploads = [
        format!("GET {upload}"),
        format!("GET {upload}/turn?held=true"),
        format!("PUT {upload}/witness?offset=0"),
        format!("PUT {upload}/slices"),
        format!("POST {upload}/grants"),
        format!("POST {upload}/stored"),
        format!("PUT /v1/batches/0/witness?circuit={circuit}"),
    ];
    for request in keys.iter().chain(&batches).chain(&uploads) {
        let body = match request.rsplit('/').next() {
            Some("grants" | "stored") => pack(&[]).0,
            _ if request.starts_with("GET") || request.ends_with("cancel") => "".into(),
            _ => "[]".into(),
        };
        assert_eq!(
            service.call("bob", request, body).await.refusal(),
            "404 not_found",
            "{request}"
        );
    }
    assert_eq!(service.get("bob", "/v1/batches/0?tenant=alice").await.refusal(), "403 forbidden");
    assert_eq!(
        service.get("operator", "/v1/batches/0?tenant=alice").await.ok()["state"],
        "published"
    );
    assert_eq!(
        service.get("bob", "/v1/batches").await.ok(),
        json!({ "next_batch": 0, "jobs": [] })
    );
    assert_eq!(bob.circuits().await.unwrap(), []);

    // The same file is Bob's once he has sent it, but Alice's proof of a statement is not.
    let file = service.folder.path("circuit");
    let same = bob.register(&file, Some(1 << SMALL.log_chunk), |_| {}).await.unwrap();
    assert_eq!([same], service.alice.circuits().await.unwrap()[..]);
    assert_ne!(bob.register(&file, Some(8), |_| {}).await.unwrap().id, circuit);
    assert_eq!(bob.register(&file, None, |_| {}).await.unwrap().id, circuit);
    bob.submit(circuit, 0, &service.witness(0), by(Default::default())).await.unwrap();
    let job = bob.wait(0).await.unwrap();
    assert_eq!((job.state, job.attempts), (JobState::Published, 1));
}

#[tokio::test]
async fn tls_is_checked_and_an_insecure_setup_must_be_asked_for() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (file, port) = (|name| service.cluster.credentials.file(name), free_port().unwrap());
    let url = format!("https://127.0.0.1:{port}");
    let launch = || {
        Launch::new(env!("CARGO_BIN_EXE_shardproof"), service.folder.path("tls.log"))
            .args(["coordinator", "--api-tls", "--open-admission", "--gateway", "127.0.0.1:0"])
            .flag("--api", format!("127.0.0.1:{port}"))
            .flag("--advertise", &url)
            .flag("--dir", service.folder.path("tls"))
            .flag("--srs", service.folder.path("srs"))
            .flag("--tenants", file(TOKENS))
            .flag("--tls-cert", file(CERTIFICATE))
            .flag("--tls-key", file(CERTIFICATE_KEY))
    };
    let refused = launch().start().unwrap();
    eventually("the coordinator stops", async || !refused.is_running()).await;
    assert!(refused.last_words().contains("--allow-insecure-setup"), "{}", refused.last_words());

    let _running = launch().args(["--allow-insecure-setup", "--found"]).start().unwrap();
    let config = ClientConfig::new(vec![url.clone()], service.token("alice"));
    let trusting = Client::new(ClientConfig { ca: Some(file(CA)), ..config.clone() }).unwrap();
    assert!(
        trusting.register(&service.folder.path("circuit"), None, |_| {}).await.unwrap().insecure
    );
    let wary = Client::new(ClientConfig { patience: Duration::ZERO, ..config }).unwrap();
    assert!(
        matches!(wary.circuits().await, Err(Error::Unreachable(why)) if why.contains("certificate"))
    );
}
