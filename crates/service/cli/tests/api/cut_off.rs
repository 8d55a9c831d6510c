//! A leader that still reaches etcd, but not all that a job needs.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, Slicing};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Coordinator, Cut};
use shardproof_lab::damage::{Meddler, Meddling};
use shardproof_lab::operator::await_workers;
use shardproof_protocol::api::FORWARD;

use crate::common::Folder;
use crate::service::{MIXED, SMALL, Service, Shape, by, eventually};
use crate::storage::limit_files;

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_no_worker_has_ever_reached_makes_way() {
    let service = Service::start(Shape { coordinators: 2, cuttable: true, ..MIXED }).await;
    let (leader, standby) = pair(&service.cluster).await;
    standby.from_workers.as_ref().unwrap().cut(Cut::Both);
    standby.process.restart().unwrap();
    leader.process.kill();
    eventually("the standby leads", async || {
        service.cluster.leader().await.unwrap().api == standby.api
    })
    .await;
    leader.process.restart().unwrap();
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_one_whose_own_link_to_the_bucket_passes_only_reads() {
    makes_way_if_its_puts(|| Meddling::Answer(503)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn or_only_reads_and_empty_blobs() {
    makes_way_if_its_puts(|| Meddling::RefuseBody(503)).await;
}

/// Makes the standby lead, with a link of its own to the bucket. Returns that, and the new standby.
async fn lead_through_a_meddler(service: &Service) -> (Meddler, &Coordinator) {
    let (sound, muted) = pair(&service.cluster).await;
    let node = service.cluster.stores.as_ref().unwrap().config().s3.remove(0);
    let link = Meddler::before(node.trim_start_matches("http://")).await.unwrap();
    muted
        .process
        .restart_once_with(|it| it.flag("--s3", format!("http://{}", link.address)))
        .unwrap();
    sound.process.kill();
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    sound.process.restart().unwrap();
    (link, sound)
}

async fn makes_way_if_its_puts(meet: fn() -> Meddling) {
    let service = Service::start(Shape { coordinators: 2, ..SMALL }).await;
    let (link, sound) = lead_through_a_meddler(&service).await;
    link.meddle(move |request| request.starts_with("PUT ").then(meet));
    eventually("the standby leads", async || crate::lone::readiness(sound).await.is_ok()).await;
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
}

/// The next leader would begin the keys again, and fill its own link.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_registration_fills_its_link_stays_and_one_that_is_far_without_it_goes() {
    let service = Service::start(Shape { coordinators: 2, ..SMALL }).await;
    let (link, sound) = lead_through_a_meddler(&service).await;
    // Only a leader with a job measures its distance.
    service.cluster.fleet.workers().iter().for_each(|it| it.process.kill());
    service.submit(1, 1).await.unwrap();
    let first = epoch(&service.cluster).await;

    let queued = |request: &str| {
        request.contains("/probe ").then_some(Meddling::Delay(Duration::from_secs(1)))
    };
    let are_keys_on_their_way = AtomicBool::new(false);
    link.meddle(move |request| {
        let puts = |folder| request.starts_with("PUT ") && request.contains(folder);
        if puts("/keys/") {
            are_keys_on_their_way.store(true, SeqCst);
            return Some(Meddling::Delay(Duration::from_secs(5)));
        }
        are_keys_on_their_way.fetch_and(!puts("/circuit/"), SeqCst);
        queued(request).filter(|_| are_keys_on_their_way.load(SeqCst))
    });
    let file = service.folder.path("another");
    Generator::new(Kind::Random, 1 << SMALL.log_gates, 2).unwrap().write_circuit(&file).unwrap();
    service.alice.register(&file, Some(1 << SMALL.log_chunk), |_| {}).await.unwrap();
    assert_eq!(epoch(&service.cluster).await, first);

    link.meddle(queued);
    eventually("the standby leads", async || crate::lone::readiness(sound).await.is_ok()).await;
}

async fn pair(cluster: &Cluster) -> (&Coordinator, &Coordinator) {
    let leader = cluster.leader().await.unwrap();
    (leader, cluster.coordinators.iter().find(|each| each.api != leader.api).unwrap())
}

/// Alice's call, once the standby has forwarded it.
async fn forwarded(service: &Service, standby: &Coordinator, path: &str) -> reqwest::Response {
    let mut answer = None;
    eventually("a forwarded answer", async || {
        let call = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
        let call = call.get(format!("{}{path}", standby.api)).bearer_auth(service.token("alice"));
        let call = call.header(FORWARD, "yes").header("connection", "close");
        answer = call.send().await.and_then(|it| it.error_for_status()).ok();
        answer.is_some()
    })
    .await;
    answer.unwrap()
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forwarded_calls_do_not_take_a_port_each() {
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..SMALL }).await;
    let (leader, standby) = pair(&service.cluster).await;
    let port = format!(":{:04X}", leader.api.rsplit(':').next().unwrap().parse::<u16>().unwrap());
    // A closed connection stays in this table for a minute, at whichever end closed it.
    let sockets = || {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let ends = |line: &str| String::from_iter(line.split_whitespace().skip(1).take(2));
        BTreeSet::from_iter(table.lines().map(ends).filter(|ends| ends.contains(&port)))
    };
    let before = sockets();
    for _ in 0..300 {
        forwarded(&service, standby, "/v1/circuits").await.bytes().await.unwrap();
    }
    let taken = sockets().difference(&before).count();
    assert!(taken < 100, "{taken} sockets");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forwarded_stream_ends_when_its_leader_freezes() {
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..SMALL }).await;
    let (leader, standby) = pair(&service.cluster).await;
    let events = forwarded(&service, standby, "/v1/events").await;
    leader.process.freeze();
    assert!(tokio::time::timeout(4 * LONG_ENOUGH, events.bytes()).await.is_ok(), "it stays open");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_that_no_coordinator_hears_cause_no_election() {
    let service = Service::start(Shape { coordinators: 2, ..SMALL }).await;
    let (cluster, workers) = (&service.cluster, service.cluster.fleet.workers());
    await_workers(&cluster.operator().unwrap(), SMALL.workers).await.unwrap();
    let first = epoch(cluster).await;
    workers.iter().for_each(|it| it.process.freeze());
    service.submit(0, 0).await.unwrap();
    tokio::time::sleep(LONG_ENOUGH).await;
    assert_eq!(epoch(cluster).await, first);
    workers.iter().for_each(|it| it.process.thaw());
    service.proved(0, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_with_a_full_disk_still_relieves_a_leader_without_workers() {
    let service = Service::start(Shape { coordinators: 2, cuttable: true, ..SMALL }).await;
    let (leader, standby) = pair(&service.cluster).await;
    // Too little room to lead for long, and enough for this job.
    limit_files(&standby.process, "8000000");
    leader.from_workers.as_ref().unwrap().cut(Cut::Both);
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_with_no_room_at_all_proves_the_job_once_it_has_some() {
    let service = Service::start(Shape { coordinators: 2, cuttable: true, ..SMALL }).await;
    let (leader, standby) = pair(&service.cluster).await;
    limit_files(&standby.process, "0");
    leader.from_workers.as_ref().unwrap().cut(Cut::Both);
    service.submit(0, 0).await.unwrap();
    tokio::time::sleep(2 * LONG_ENOUGH).await;
    limit_files(&standby.process, "unlimited");
    service.proved(0, 0).await;
}
