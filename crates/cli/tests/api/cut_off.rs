//! A leader that still reaches etcd, but not all that a job needs.

use shardproof_lab::cluster::Cut;
use shardproof_lab::operator::await_workers;

use crate::service::{MIXED, Service, Shape, eventually};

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
