//! The rolling upgrade of docs/operations.md, and what becomes of the keys that were made before it.
//!
//! Each test starts from the binary in `SHARDPROOF_EARLIER`, as `scripts/test` sets it, or else from this one.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use futures::future::join_all;
use shardproof_client::{Slicing, SubmitOptions};
use shardproof_coordinator::{keys, records::key};
use shardproof_digest::Digest;
use shardproof_lab::cluster::credentials::RECEIPT_KEY;
use shardproof_lab::operator::{await_workers, is_ready};
use shardproof_lab::process::Process;
use shardproof_pay::Tally;
use shardproof_protocol::Identity;
use shardproof_store::{Envelope, StoreConfig};
use shardproof_system::KeyFile;

use crate::common::Folder;
use crate::lone::run_on;
use crate::restoring::restore;
use crate::service::{MIXED, OURS, SMALL, Service, Shape, by, eventually};
use crate::stopped::Contents;
use crate::wrong_stores::refused;

const WORKERS: usize = 3;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_upgrade_fails_no_job_and_blames_nobody() {
    let programs = Folder::new();
    let installed = install_earlier(&programs);
    // Earlier builds speak an older worker protocol, so jobs wait for the first upgraded worker.
    let has_older_workers = fs::read_link(&installed).unwrap() != Path::new(OURS);
    // So that the new build also reads what the earlier one archived.
    let shape = Shape { coordinators: 3, workers: WORKERS, flags: "--recent-batches 2", ..MIXED };
    let service = Service::of(&installed, shape).await;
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
        progress().await;
        // A market upgrades its commands before the service.
        let market = cluster.operator().unwrap();
        eventually("a receipt", async || !market.receipts_after(&[]).await.unwrap().is_empty())
            .await;
        install_ours(&installed);
        for coordinator in coordinators {
            progress().await;
            stop_and_start(&coordinator.process).await;
            let health = format!("{}/healthz", coordinator.api);
            eventually("it answers", async || reqwest::get(&health).await.is_ok()).await;
        }
        for (upgraded, worker) in cluster.fleet.workers().into_iter().enumerate() {
            if upgraded > 0 || !has_older_workers {
                progress().await;
            }
            stop_and_start(&worker.process).await;
            let admitted = if has_older_workers { upgraded + 1 } else { WORKERS };
            await_workers(&operator, admitted).await.unwrap();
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

    let signer = Identity::load(cluster.credentials.file(RECEIPT_KEY)).unwrap().address();
    let receipts = async || operator.receipts(0).await.unwrap();
    eventually("each batch has a receipt", async || receipts().await.len() >= proved.get()).await;
    let (mut tally, feed) = (Tally::new(signer).starting(Some(0), None), receipts().await);
    feed.iter().for_each(|entry| tally.add(entry).unwrap());
    let batches: BTreeSet<_> = feed.iter().map(|entry| entry.receipt.receipt.batch).collect();
    assert!(batches.into_iter().eq(0..next.get()) && feed.len() == proved.get());
    let payslips = |seat| {
        let command = format!("earnings --dir cluster/workers/{seat} --signer {signer}");
        service.folder.run(0, &command)["payslips"].as_u64().unwrap()
    };
    let is_written =
        |seat| service.folder.path(&format!("cluster/workers/{seat}/earnings.jsonl")).exists();
    let is_paid = |seat| is_written(seat) && payslips(seat) > 0;
    eventually("upgraded workers have payslips", async || (0..WORKERS).any(is_paid)).await;
}

/// The earlier build may have cut the circuit otherwise, so that nothing can make its keys again.
#[tokio::test]
async fn damage_to_the_keys_of_an_earlier_build_costs_no_proof_and_no_verifying_key() {
    let programs = Folder::new();
    let installed = install_earlier(&programs);
    let service = Service::of(&installed, SMALL).await;
    let (alice, coordinator) = (&service.alice, &service.cluster.coordinators[0].process);
    service.submit(0, 0).await.unwrap();
    let (proof, cut) = (service.proved(0, 0).await, service.cut_key().await);
    install_ours(&installed);
    stop_and_start(coordinator).await;
    for worker in service.cluster.fleet.workers() {
        stop_and_start(&worker.process).await;
    }
    service.await_archive(&key::circuit("alice", service.circuit)).await;

    coordinator.kill();
    let shards = cut.chunks.iter().map(|chunk| chunk.shard);
    for digest in shards.chain([Digest::of(&cut.to_bytes())]) {
        fs::write(service.blob(&keys::key(digest)), "damaged").unwrap();
    }
    coordinator.restart().unwrap();
    service.cluster.leader().await.unwrap();
    assert!(service.impatient("alice").proof(0).await.unwrap().proof == proof);

    let file = service.folder.path("circuit");
    let circuit = match alice.register(&file, None, |_| {}).await {
        Ok(mended) => mended.id,
        Err(refusal) => {
            assert!(refusal.to_string().contains("another chunk size"), "{refusal}");
            alice.register(&file, Some(2 << SMALL.log_chunk), |_| {}).await.unwrap().id
        }
    };
    alice.submit(circuit, 1, &service.witness(1), SubmitOptions::default()).await.unwrap();
    // This verifies it under the key of the first id.
    service.proved(1, 1).await;
}

#[tokio::test]
async fn what_an_earlier_build_stored_outlasts_the_metadata_store_and_its_backup_is_restored() {
    let programs = Folder::new();
    let installed = install_earlier(&programs);
    let service = Service::of(&installed, Shape { flags: "--recent-batches 1", ..SMALL }).await;
    let mut proofs = Vec::new();
    for batch in 0..3 {
        service.submit(batch, batch).await.unwrap();
        proofs.push(service.proved(batch, batch).await);
    }
    // The second is archived only once the records say that the first is.
    service.await_archive(&key::job("alice", 0)).await;
    service.call("alice", "POST /v1/batches/3/skip", "").await.ok();
    service.await_archive(&key::job("alice", 2)).await;
    let (backup, new) = (service.folder.path("backup"), service.folder.path("new"));
    let mut back_up = Command::new(&installed);
    back_up.arg("backup").arg("--dir").arg(service.disk("")).arg("--out").arg(&backup);
    assert!(back_up.output().unwrap().status.success());

    // Our backup leaves the stores to the earlier build, and its provisional restore keeps us out.
    let (coordinator, stores) = (&service.cluster.coordinators[0], service.stores());
    let ours = service.folder.path("ours");
    coordinator.process.kill();
    assert!(run_on(&stores, &["backup", "--out", ours.to_str().unwrap()]).await.status.success());
    let first = format!("archive/{}", key::job("alice", 0));
    let [theirs, copied] = [&backup, &ours].map(|it| std::fs::read(it.join(&first)).unwrap());
    assert!(theirs == copied, "the earlier build could not read our copy of its archive");
    coordinator.process.restart().unwrap();
    service.proved(0, 0).await;
    let stopped = service.stop().await;
    let head = stopped.records().await.remove("deployment").unwrap();
    install_ours(&installed);
    if Envelope::open("deployment", &head).unwrap().version == 6 {
        // Only that format had provisional restores.
        stopped.blobs.put("provisional/1", "".into()).await.unwrap();
        refused(&service, stopped, "is provisional").await.start().await;
        assert!(run_on(&stores, &["restore", "--confirm"]).await.status.success());
    } else {
        stopped.start().await;
    }
    service.proved(0, 0).await;

    let stopped = service.stop().await;
    stopped.set_all(&Contents::new()).await;
    restore(&service, stopped).await;
    for (proof, batch) in proofs.iter().zip(0..) {
        assert_eq!(service.proved(batch, batch).await, *proof);
    }
    let from = ["restore", "--rehearsal", "--from", backup.to_str().unwrap()];
    let output = run_on(&StoreConfig::embedded(new), &from).await;
    assert!(output.status.success(), "{output:?}");
}

pub fn install_earlier(programs: &Folder) -> PathBuf {
    let installed = programs.path("shardproof");
    let earlier = env::var("SHARDPROOF_EARLIER").ok().filter(|path| !path.is_empty());
    if earlier.is_none() {
        crate::service::skipped(
            "an earlier build, as SHARDPROOF_EARLIER names none: see scripts/upgrade-from",
        );
    }
    symlink(earlier.unwrap_or(OURS.into()), &installed).unwrap();
    installed
}

pub fn install_ours(installed: &Path) {
    fs::remove_file(installed).and_then(|()| symlink(OURS, installed)).unwrap();
}

pub async fn stop_and_start(process: &Process) {
    process.terminate();
    eventually("it stops on SIGTERM", async || !process.is_running()).await;
    process.restart().unwrap();
}

#[tokio::test]
async fn a_tenant_that_came_second_to_a_file_keeps_the_ids_that_an_earlier_build_gave_it() {
    let programs = Folder::new();
    let installed = install_earlier(&programs);
    let service = Service::of(&installed, Shape { workers: 0, ..SMALL }).await;
    let file = fs::read(service.folder.path("circuit")).unwrap();
    let register = async |size: u32| {
        let call = format!("POST /v1/circuits?chunk_size={size}");
        let id = service.call("bob", &call, file.clone()).await.ok()["id"].take();
        let path = format!("/v1/circuits/{}", id.as_str().unwrap());
        eventually("it is ready", async || {
            service.get("bob", &path).await.ok()["state"] == "ready"
        })
        .await;
        id
    };
    let earlier = [register(16).await, register(1 << 20).await];
    install_ours(&installed);
    stop_and_start(&service.cluster.coordinators[0].process).await;
    eventually("it serves", async || service.get("bob", "/v1/circuits").await.status == 200).await;
    assert_eq!([register(16).await, register(1 << 20).await], earlier);
}
