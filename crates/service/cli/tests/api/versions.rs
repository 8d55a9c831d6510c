//! Workers and clients of another version are told so, and nothing is held against them.

use std::time::Duration;

use shardproof_client::{Client, ClientConfig};
use shardproof_local::cluster::credentials::CA;
use shardproof_protocol::api::{ApiError, ErrorCode, FORWARD};
use shardproof_protocol::wire::pb::{self, to_worker::Kind};
use shardproof_protocol::{API_PROTOCOL, Hello, Identity, VERSION_HEADER, WORKER_PROTOCOL};
use shardproof_system::KeyFile;
use shardproof_worker::fixture::{Dialer, read_authorities};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::service::{SMALL, Service, Shape, code, eventually};

#[tokio::test]
async fn a_worker_of_another_version_is_told_which_side_to_upgrade_and_never_joins() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let authorities = read_authorities(&service.cluster.credentials.file(CA)).unwrap();
    let gateway = &service.cluster.gateways()[0];
    let dialer = Dialer::new(gateway, &authorities, Identity::generate(), None).unwrap();
    let newer = WORKER_PROTOCOL.version + 1;
    for (version, advice) in [(None, "upgrade this worker"), (Some(newer), "upgrade the service")] {
        let mut line = dialer.dial().await.unwrap();
        let hello = pb::FromWorker::from(Hello::default());
        let mut call = line.login.call(futures::stream::iter([hello]));
        match version {
            Some(version) => call.metadata_mut().insert(VERSION_HEADER, version.into()),
            None => call.metadata_mut().remove(VERSION_HEADER),
        };
        let refusal = line.client.session(call).await.unwrap_err();
        assert!(refusal.message().contains(advice), "{refusal}");
    }
    assert_eq!(service.impatient("operator").workers().await.unwrap(), []);
}

#[test]
fn a_worker_does_not_answer_a_service_from_before_versions() {
    let welcome = Kind::Welcome(pb::Welcome { epoch: 1, version: None, cell: 0 });
    let refusal = pb::ToWorker { kind: Some(welcome), mark: None }.into_welcome().unwrap_err();
    assert!(refusal.message().contains("upgrade the service"), "{refusal}");
}

#[tokio::test]
async fn a_client_of_another_version_is_refused_and_one_that_names_none_is_served() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (url, ours) = (&service.cluster.urls()[0], API_PROTOCOL.version);
    for (version, advice) in [
        ((ours - 1).to_string(), "upgrade this client"),
        ((ours + 1).to_string(), "upgrade the service"),
        ("two".into(), "not a number"),
    ] {
        let skip = reqwest::Client::new().post(format!("{url}/v1/batches/0/skip"));
        let skip = skip.bearer_auth(service.token("alice")).header(VERSION_HEADER, version);
        let body = skip.send().await.unwrap().bytes().await.unwrap();
        let refusal: ApiError = serde_json::from_slice(&body).unwrap();
        assert_eq!(refusal.code, ErrorCode::IncompatibleVersion);
        assert!(refusal.message.contains(advice), "{refusal}");
    }
    assert_eq!(code(service.alice.status(0).await), ErrorCode::NotFound);
    let plain = service.call("alice", "POST /v1/batches/0/skip", "").await;
    assert_eq!(plain.ok()["state"], "skipped");
    assert_eq!(plain.headers[VERSION_HEADER], ours.to_string());
}

#[tokio::test]
async fn a_client_reads_nothing_from_a_service_from_before_versions() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let old_service = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_u8().await.unwrap();
        socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n[]").await.unwrap();
        socket
    };
    // Nothing tells it from a proxy's own page, which may pass.
    let config = ClientConfig { patience: Duration::ZERO, ..ClientConfig::new(vec![url], "token") };
    let client = Client::new(config).unwrap();
    let (_socket, workers) = tokio::join!(old_service, client.workers());
    let error = workers.unwrap_err().to_string();
    assert!(error.contains(&format!("200 OK, with no {VERSION_HEADER}")), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_names_the_version_when_it_refuses_to_forward() {
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..SMALL }).await;
    for url in service.cluster.urls() {
        let call = async |who| {
            let call = reqwest::Client::new().get(format!("{url}/v1/batches"));
            call.bearer_auth(service.token(who)).header(FORWARD, "yes").send().await.unwrap()
        };
        eventually("it knows the leader", async || call("alice").await.status() == 200).await;
        let refusal = call("a stranger").await;
        assert_eq!(refusal.status(), 401);
        assert_eq!(refusal.headers()[VERSION_HEADER], API_PROTOCOL.version.to_string());
    }
}
