//! A drill: a snapshot is restored into a second etcd, whose coordinator is given the same bucket.

use std::path::Path;
use std::process::Command;

use shardproof_client::Client;
use shardproof_coordinator::worth;
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::damage::Lone;
use shardproof_protocol::api::JobState;
use shardproof_store::{Blobs, DurableLog, HighWaterMark, REBUILT, StoreConfig, Term, Write};

use crate::lone::{OnS3, log, readiness, run_on, says};
use crate::service::{SMALL, Shape, by, eventually};

const TAKEN: &str = "another metadata store has used the bucket";

async fn copy_of(etcd: &Lone, dir: &Path) -> Lone {
    let save = format!("--endpoints {} snapshot save snapshot", etcd.address);
    for words in [&save, "snapshot restore snapshot --data-dir etcd"] {
        let done = Command::new("etcdctl").args(words.split(' ')).current_dir(dir).output();
        assert!(done.unwrap().status.success());
    }
    Lone::etcd(dir).await.unwrap()
}

struct Drill {
    cluster: Cluster,
    config: StoreConfig,
    _etcd: Lone,
}

impl Drill {
    /// Returns once its coordinator has been elected, whether or not it then leads.
    async fn of(production: &OnS3) -> Self {
        let folder = &production.service.folder;
        let dir = folder.path("drill");
        std::fs::create_dir(&dir).unwrap();
        std::os::unix::fs::symlink(folder.path("cluster/config"), dir.join("config")).unwrap();
        let etcd = copy_of(&production.etcd, &dir).await;
        let config = Lone::config(&dir, &etcd.address, &production.garage.address);
        let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
        let mut plan = ClusterConfig::new(binary, &dir, folder.path("srs"), Vec::new());
        plan.coordinator_command.extend(Lone::flags(&config));
        let cluster = Cluster::launch(plan).await.unwrap();
        eventually("an election", async || log(&cluster.coordinators[0]).contains("leading")).await;
        Self { cluster, config, _etcd: etcd }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_an_idle_deployment_neither_leads_nor_is_restored_beside_it() {
    let production = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, drill) = (&production.service, Drill::of(&production).await);
    let copy = &drill.cluster.coordinators[0];
    assert!(readiness(copy).await.is_err(), "both lead");
    says(copy, TAKEN).await;
    service.submit(0, 0).await.unwrap();

    let restore = run_on(&drill.config, &["restore"]).await;
    let words = String::from_utf8_lossy(&restore.stderr);
    assert!(!restore.status.success() && words.contains("the bucket is in use"), "{words}");
    says(copy, TAKEN).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    assert!(!log(production.coordinator()).contains("not leading"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_was_frozen_while_a_copy_was_restored_deletes_and_acknowledges_nothing() {
    let production = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, drill) = (&production.service, Drill::of(&production).await);
    production.coordinator().process.freeze();
    drill.cluster.coordinators[0].process.kill();
    assert!(run_on(&drill.config, &["restore", "--replace"]).await.status.success());
    drill.cluster.coordinators[0].process.restart().unwrap();
    let alice = Client::new(drill.cluster.tenant("alice").unwrap()).unwrap();
    alice.submit(service.circuit, 0, &service.witness(0), by(<_>::default())).await.unwrap();

    production.coordinator().process.thaw();
    assert!(service.impatient("alice").skip(0).await.is_err(), "both lead");
    says(production.coordinator(), TAKEN).await;
    drill.cluster.fleet.add(vec![Role::Worker]).unwrap();
    assert_eq!(alice.wait(0).await.unwrap().state, JobState::Published);
}

/// No mark is written between a term's start and the snapshot, so the bucket cannot refuse the copy.
#[tokio::test]
async fn a_snapshot_that_is_later_than_the_marks_counts_as_a_rebuild_and_a_restart_does_not() {
    let (dirs, blobs) = ([(); 3].map(|()| tempfile::tempdir().unwrap()), Blobs::in_memory());
    let nonces = std::cell::Cell::new(1);
    let lead = async |etcd: &Lone| {
        let config = Lone::config(dirs[0].path(), &etcd.address, "127.0.0.1:1");
        config.open().await.unwrap().0.lead("").await.unwrap()
    };
    let is_rebuilt = async |etcd: &Lone| {
        let (term, seen) = (lead(etcd).await, HighWaterMark::default());
        let opened =
            DurableLog::open(term, blobs.clone(), worth, nonces.replace(nonces.get() + 1), seen)
                .await;
        let (term, records) = opened.unwrap();
        let writes = vec![Write::Delete(REBUILT.into()), Write::Put("job".into(), vec![1])];
        term.commit(writes).await.unwrap();
        term.resign().await;
        records.contains_key(REBUILT)
    };
    let mut etcd = Lone::etcd(dirs[0].path()).await.unwrap();
    assert!(!is_rebuilt(&etcd).await && !is_rebuilt(&etcd).await);
    drop(etcd);
    etcd = Lone::etcd(dirs[0].path()).await.unwrap();
    assert!(!is_rebuilt(&etcd).await);

    for dir in &dirs[1..] {
        etcd = copy_of(&etcd, dir.path()).await;
        let dies_at_once = lead(&etcd).await;
        assert_eq!(dies_at_once.follows_a_snapshot().await, Ok(true));
        dies_at_once.resign().await;
        assert!(is_rebuilt(&etcd).await);
        assert!(!is_rebuilt(&etcd).await);
    }
}
