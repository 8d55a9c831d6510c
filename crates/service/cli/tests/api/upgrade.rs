//! The rolling upgrade of docs/operations.md, while a tenant keeps submitting.

use std::cell::Cell;

use futures::future::join_all;
use shardproof_client::Slicing;
use shardproof_lab::operator::{await_workers, is_ready};
use shardproof_lab::process::Process;

use crate::service::{MIXED, Service, Shape, by, eventually};

const WORKERS: usize = 3;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_upgrade_fails_no_job_and_blames_nobody() {
    let service = Service::start(Shape { coordinators: 3, workers: WORKERS, ..MIXED }).await;
    let (cluster, operator) = (&service.cluster, service.cluster.operator().unwrap());
    await_workers(&operator, WORKERS).await.unwrap();
    let (next, proved, stop) = (Cell::new(0), Cell::new(0), Cell::new(false));

    let keep_submitting = async |slicing| {
        let mut proofs = Vec::new();
        while !stop.get() {
            let batch = next.replace(next.get() + 1);
            let witness = service.witness(batch);
            service.alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
            proofs.push((batch, service.proved(batch, batch).await));
            proved.set(proved.get() + 1);
        }
        proofs
    };
    let progress = async || {
        let wanted = proved.get() + Slicing::ALL.len();
        eventually("more batches are proved", async || proved.get() >= wanted).await;
    };
    let upgrade = async {
        let leader = &cluster.leader().await.unwrap().api;
        let mut coordinators: Vec<_> = cluster.coordinators.iter().collect();
        coordinators.sort_by_key(|each| each.api == *leader);
        for coordinator in coordinators {
            progress().await;
            stop_and_start(&coordinator.process).await;
            let health = format!("{}/healthz", coordinator.api);
            eventually("it answers", async || reqwest::get(&health).await.is_ok()).await;
        }
        for worker in cluster.fleet.workers() {
            progress().await;
            stop_and_start(&worker.process).await;
            await_workers(&operator, WORKERS).await.unwrap();
        }
        progress().await;
        stop.set(true);
    };
    let (proofs, ()) = tokio::join!(join_all(Slicing::ALL.map(keep_submitting)), upgrade);

    for (batch, proof) in proofs.concat() {
        assert!(service.proved(batch, batch).await == proof, "the proof of batch {batch} changed");
    }
    assert_eq!(operator.verdicts(0).await.unwrap(), []);
    let workers = operator.workers().await.unwrap();
    assert!(workers.len() == WORKERS && workers.iter().all(is_ready), "{workers:?}");
}

async fn stop_and_start(process: &Process) {
    process.terminate();
    eventually("it stops on SIGTERM", async || !process.is_running()).await;
    process.restart().unwrap();
}
