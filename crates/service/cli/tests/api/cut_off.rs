//! A leader that still reaches etcd, but not all that a job needs.

use std::path::Path;
use std::time::{Duration, Instant};

use shardproof_client::{Client, Slicing};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Cut};
use shardproof_lab::operator::await_workers;
use shardproof_protocol::api::FORWARD;

use crate::common::Folder;
use crate::service::{MIXED, Service, Shape, by, eventually};

const GROUP: Shape = Shape { coordinators: 3, cuttable_api: true, ..MIXED };
/// More than a leader takes to make way.
const LONG_ENOUGH: Duration = Duration::from_secs(15);

async fn epoch(cluster: &Cluster) -> u64 {
    cluster.operator().unwrap().overview().await.unwrap().epoch
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_without_workers_or_without_storage_makes_way() {
    let service = Service::start(Shape { coordinators: 3, cuttable: true, ..MIXED }).await;
    let cluster = &service.cluster;
    await_workers(&cluster.operator().unwrap(), MIXED.workers).await.unwrap();

    let first = cluster.leader().await.unwrap();
    first.from_workers.iter().for_each(|link| link.cut(Cut::Both));
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;

    let second = cluster.leader().await.unwrap();
    assert_ne!(first.api, second.api);
    first.from_workers.iter().for_each(|link| link.cut(Cut::Nothing));
    second.to_storage.iter().for_each(|link| link.cut(Cut::Both));
    eventually("another leads", async || cluster.leader().await.unwrap().api != second.api).await;
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standbys_carry_the_calls_of_clients_who_cannot_reach_the_leader() {
    let service = Service::start(GROUP).await;
    let (cluster, first) = (&service.cluster, epoch(&service.cluster).await);
    cluster.leader().await.unwrap().from_clients.as_ref().unwrap().cut(Cut::Both);
    for (batch, slicing) in (0..).zip(Slicing::ALL) {
        let witness = service.witness(batch);
        service.alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
        service.proved(batch, batch).await;
    }
    assert_eq!(epoch(cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_are_forwarded_over_tls() {
    let folder = Folder::new();
    folder.run(0, "setup --gates 2^4 --insecure-seed 1 --out srs");
    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    let mut plan =
        ClusterConfig::new(binary, &folder.path("all"), folder.path("srs"), vec!["alice".into()]);
    (plan.coordinators, plan.cuttable_api) = (2, true);
    plan.coordinator_command.push("--api-tls".into());
    let cluster = Cluster::start(plan).await.unwrap();
    let first = epoch(&cluster).await;
    cluster.leader().await.unwrap().from_clients.as_ref().unwrap().cut(Cut::Both);
    Client::new(cluster.tenant("alice").unwrap()).unwrap().skip(0).await.unwrap();
    assert_eq!(epoch(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_neither_clients_nor_standbys_reach_makes_way() {
    let service = Service::start(GROUP).await;
    let first = service.cluster.leader().await.unwrap();
    first.from_clients.iter().chain(&first.from_standbys).for_each(|link| link.cut(Cut::Both));
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_caller_can_force_an_election() {
    let service = Service::start(GROUP).await;
    let (cluster, first) = (&service.cluster, epoch(&service.cluster).await);
    let leader = cluster.leader().await.unwrap();
    let standby = cluster.coordinators.iter().find(|each| each.api != leader.api).unwrap();
    let pester = async |who, expected: u16, served: Option<&Client>| {
        let start = Instant::now();
        while start.elapsed() < LONG_ENOUGH {
            let call = reqwest::Client::new().get(format!("{}/v1/batches", standby.api));
            let answer = call.header(FORWARD, "yes").bearer_auth(service.token(who)).send().await;
            assert_eq!(answer.unwrap().status(), expected, "{who}");
            if let Some(tenant) = served {
                tenant.circuits().await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    // Even a standby that has truly lost the leader does not unseat one that serves a tenant.
    leader.from_standbys.as_ref().unwrap().cut(Cut::Both);
    pester("a stranger", 401, None).await;
    pester("bob", 503, Some(&service.alice)).await;
    assert_eq!(epoch(cluster).await, first);
}
