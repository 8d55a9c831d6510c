//! A market takes a ticket back.

use serde_json::json;
use shardproof_lab::cluster::credentials::CA;
use shardproof_lab::process::Launch;
use shardproof_protocol::{Identity, KeyFile, Ticket};

use crate::service::{SMALL, Service, Shape, eventually};

#[tokio::test]
async fn a_revoked_ticket_ends_its_session_and_outlasts_the_leader_and_a_later_one_admits() {
    let market = Identity::generate();
    let flags = format!("--market {}", market.address()).leak();
    let service = Service::start(Shape { workers: 0, flags, ..SMALL }).await;
    let (folder, operator) = (&service.folder, service.cluster.operator().unwrap());
    let address = Identity::load_or_create(folder.path("identity")).unwrap().address();
    let issue = |expires| {
        service
            .file("ticket", json!(Ticket::issue(&market, address, expires)).to_string().as_bytes())
    };
    let worker = Launch::new(env!("CARGO_BIN_EXE_shardproof"), folder.path("worker.log"))
        .args(["worker", "--threads", "1", "--coordinators", &service.cluster.gateways()[0]])
        .flag("--ca", service.cluster.credentials.file(CA))
        .flag("--dir", folder.path(""))
        .flag("--ticket", issue(1 << 40))
        .start()
        .unwrap();
    let is_in = async || operator.workers().await.unwrap().iter().any(|worker| worker.connected);
    eventually("it joins", is_in).await;

    let (url, token) = (&service.cluster.urls()[0], service.token("market"));
    folder.run(0, &format!("revoke --ticket ticket --url {url} --token {token}"));
    let refusals = || std::fs::read_to_string(worker.log()).unwrap().matches("revoked").count();
    eventually("it is out", async || refusals() == 1 && !is_in().await).await;

    service.cluster.coordinators[0].process.restart().unwrap();
    worker.restart().unwrap();
    eventually("the next leader refuses it", async || refusals() >= 2).await;
    assert_eq!(operator.workers().await.unwrap(), []);

    issue((1 << 40) + 1);
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}
