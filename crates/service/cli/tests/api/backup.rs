//! `shardproof backup` beside a service that keeps proving, and `restore --from` on new stores.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use shardproof_client::Client;
use shardproof_coordinator::records::key;
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::damage::{Lone, Meddling};
use shardproof_protocol::api::JobState;
use shardproof_store::StoreConfig;

use crate::lone::{OnS3, log, run_on};
use crate::service::{SMALL, Service, Shape, eventually};

const ARCHIVING: Shape = Shape { flags: "--recent-batches 2", ..SMALL };

async fn succeeds(stores: &StoreConfig, command: &str, flag: &str, folder: &Path) {
    let output = run_on(stores, &[command, flag, folder.to_str().unwrap()]).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Restores the backup, and sees the first `batches` published with the proofs that `service` has.
async fn restores(service: &Service, stores: StoreConfig, batches: u64) {
    let (folder, dir) = (&service.folder, service.folder.path("new"));
    succeeds(&stores, "restore", "--from", &folder.path("backup")).await;
    let again =
        run_on(&stores, &["restore", "--from", folder.path("backup").to_str().unwrap()]).await;
    assert!(String::from_utf8_lossy(&again.stderr).contains("is not empty"));

    std::os::unix::fs::symlink(folder.path("cluster/config"), dir.join("config")).unwrap();
    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    let mut plan = ClusterConfig::new(binary, &dir, folder.path("srs"), Vec::new());
    plan.coordinator_command.extend(Lone::flags(&stores));
    let cluster = Cluster::start(plan).await.unwrap();
    cluster.fleet.add(vec![Role::Worker]).unwrap();
    let alice = Client::new(cluster.tenant("alice").unwrap()).unwrap();
    for batch in 0..batches {
        let job = alice.wait(batch).await.unwrap();
        assert_eq!(job.state, JobState::Published, "{job:?}");
        assert_eq!(alice.proof(batch).await.unwrap().proof, service.proved(batch, batch).await);
    }
}

fn embedded(service: &Service) -> StoreConfig {
    StoreConfig::embedded(service.folder.path("new/coordinator-0"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_load_fails_no_call_and_moves_a_deployment_to_etcd_and_s3() {
    let (service, acknowledged) = (Service::start(ARCHIVING).await, AtomicU64::new(0));
    let load = async {
        for batch in 0.. {
            let (alice, witness) = (service.impatient("alice"), service.witness(batch));
            alice.submit(service.circuit, batch, &witness, <_>::default()).await.unwrap();
            acknowledged.store(batch + 1, SeqCst);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let backup = async {
        eventually("some batches", async || acknowledged.load(SeqCst) >= 8).await;
        let before = acknowledged.load(SeqCst);
        succeeds(&service.stores(), "backup", "--out", &service.folder.path("backup")).await;
        before
    };
    let batches = tokio::select! { () = load => unreachable!(), before = backup => before };
    assert!(!log(&service.cluster.coordinators[0]).contains("not leading"));

    let dir = service.folder.path("new");
    std::fs::create_dir(&dir).unwrap();
    let (etcd, s3) = tokio::try_join!(Lone::etcd(&dir), Lone::seaweedfs(&dir)).unwrap();
    restores(&service, Lone::config(&dir, &etcd.address, &s3.address), batches).await;
}

/// The job is live in the snapshot, and ends long before the backup reads its slices.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_is_kept_until_a_slow_backup_has_it() {
    let site = OnS3::start(Shape { workers: 0, ..ARCHIVING }).await;
    let (service, folder) = (&site.service, site.service.folder.path("backup"));
    service.submit(0, 0).await.unwrap();
    let slow = shardproof_lab::damage::Meddler::before(&site.garage.address).await.unwrap();
    let (is_reading, mut reading) = tokio::sync::watch::channel(false);
    slow.meddle(move |request| {
        let is_slice = request.starts_with("GET /shardproof/_uploads/");
        is_reading.send_modify(|is_reading| *is_reading |= is_slice);
        is_slice.then_some(Meddling::Delay(Duration::from_secs(10)))
    });
    let prove = async {
        reading.wait_for(|is_reading| *is_reading).await.unwrap();
        service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    };
    let stores = Lone::config(&site.config.dir, &site.etcd.address, &slow.address);
    tokio::join!(succeeds(&stores, "backup", "--out", &folder), prove);
    let blobs = site.config.open().await.unwrap().1;
    eventually("collection", async || blobs.list("_uploads").await.unwrap().is_empty()).await;
    restores(service, embedded(service), 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stopped_service_is_backed_up_too() {
    let service = Service::start(Shape { workers: 0, ..ARCHIVING }).await;
    service.submit(0, 0).await.unwrap();
    service.cluster.coordinators[0].process.kill();
    succeeds(&service.stores(), "backup", "--out", &service.folder.path("backup")).await;
    service.folder.run(2, "backup --dir cluster/coordinator-0 --out backup");
    service.folder.run(2, "backup --dir mistyped --out other");
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    restores(&service, embedded(&service), 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_a_backup_nor_its_restore_lacks_a_blob_in_silence() {
    let service = Service::start(ARCHIVING).await;
    for batch in 0..8 {
        service.alice.skip(batch).await.unwrap();
    }
    let name = |copy: &str, batch| format!("archive/{copy}{}", key::job("alice", batch));
    let (bucket, backup) = (service.disk("blobs"), service.folder.path("backup"));
    eventually("the archive", async || {
        let stopped = service.stop().await;
        let is_archived = !stopped.records().await.contains_key(&key::job("alice", 5));
        stopped.start().await;
        service.cluster.leader().await.unwrap();
        is_archived
    })
    .await;
    let lacks = async |stores, words: [&str; 2], batches: &[u64]| {
        let output =
            run_on(&stores, &[words[0], words[1], backup.to_str().unwrap(), "--json"]).await;
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let names: Vec<_> = batches.iter().map(|&batch| name("", batch)).collect();
        assert_eq!((output.status.code(), &report["lacking"]), (Some(1), &names.into()));
    };
    let harm = |folder: &Path, flipped, deleted| {
        for copy in ["", "copy/"] {
            let mut bytes = std::fs::read(folder.join(name(copy, flipped))).unwrap();
            bytes[20] ^= 1;
            std::fs::write(folder.join(name(copy, flipped)), bytes).unwrap();
            std::fs::remove_file(folder.join(name(copy, deleted))).unwrap();
        }
    };
    std::fs::write(bucket.join(name("", 0)), "one copy is enough").unwrap();
    harm(&bucket, 1, 2);
    lacks(service.stores(), ["backup", "--out"], &[1, 2]).await;
    harm(&backup, 4, 5);
    lacks(embedded(&service), ["restore", "--from"], &[1, 2, 4, 5]).await;
}
