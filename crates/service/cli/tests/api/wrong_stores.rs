//! Stores that are empty, of another deployment, of another version, or older than each other.

use std::fs;
use std::path::Path;

use shardproof_lab::cluster::{Cluster, ClusterConfig};
use shardproof_store::{Envelope, FORMAT};

use crate::common::Folder;
use crate::lone::{run_on, says};
use crate::metadata_files::files;
use crate::service::{SMALL, Service, Shape, eventually};
use crate::stopped::{Contents, Stopped};

/// Starts the coordinators, which must say `why` they do not lead, and change nothing.
pub async fn refused<'a>(service: &'a Service, stopped: Stopped<'a>, why: &str) -> Stopped<'a> {
    let before = (stopped.records().await, stopped.bucket().await);
    stopped.start().await;
    eventually("a refusal", async || {
        let mut is_refused = false;
        for url in service.cluster.urls() {
            let Ok(reply) = reqwest::get(format!("{url}/readyz")).await else { continue };
            assert!(!reply.status().is_success(), "it leads, though {why}");
            is_refused |= reply.text().await.unwrap().contains(why);
        }
        is_refused
    })
    .await;
    let stopped = service.stop().await;
    assert!(before == (stopped.records().await, stopped.bucket().await), "{why}: it changed");
    stopped
}

async fn no_other_metadata_store_is_used(shape: Shape) {
    let (service, other) = tokio::join!(Service::start(shape), Service::start(SMALL));
    let stopped = service.stop().await;
    let older = stopped.records().await;
    stopped.start().await;
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    service.submit(2, 2).await.unwrap();

    let mut stopped = service.stop().await;
    let right = stopped.records().await;
    let of_next_version = |(key, bytes): (&String, &Vec<u8>)| {
        let envelope = Envelope::open(key, bytes).unwrap();
        (key.clone(), Envelope { version: envelope.version + 1, ..envelope }.seal(key))
    };
    for (records, why) in [
        (Contents::new(), "the metadata store is empty"),
        (other.stop().await.records().await, "that belong together"),
        (older, "older than the bucket"),
        ([("floor/alice".into(), vec![1, 32])].into(), "is in format 1"),
        (right.iter().map(of_next_version).collect(), &format!("is in format {}", FORMAT + 1)),
    ] {
        stopped.set_all(&records).await;
        stopped = refused(&service, stopped, why).await;
    }
    stopped.set_all(&right).await;
    stopped.start().await;
    service.submit(1, 1).await.unwrap();
    assert_eq!(service.proved(0, 0).await, proof);
    service.proved(2, 2).await;
}

#[tokio::test]
async fn no_other_metadata_file_is_used() {
    no_other_metadata_store_is_used(SMALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_other_etcd_is_used() {
    no_other_metadata_store_is_used(Shape { coordinators: 2, ..SMALL }).await;
}

#[tokio::test]
async fn no_other_bucket_is_used() {
    let (service, other) = tokio::join!(Service::start(SMALL), Service::start(SMALL));
    let (bucket, aside) = (service.disk("blobs"), service.disk("aside"));
    let stopped = service.stop().await;
    fs::rename(&bucket, &aside).unwrap();
    fs::create_dir(&bucket).unwrap();
    let stopped = refused(&service, stopped, "has no mark").await;

    other.stop().await;
    fs::rename(other.disk("blobs"), &bucket).unwrap();
    let stopped = refused(&service, stopped, "that belong together").await;

    fs::remove_dir_all(&bucket).unwrap();
    fs::rename(&aside, &bucket).unwrap();
    stopped.start().await;
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

/// No witness is left: the coordinator's memory was on the disk that is lost.
#[tokio::test]
async fn a_coordinator_that_has_lost_everything_founds_no_second_deployment() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.alice.skip(0).await.unwrap();
    service.stop().await.release().await;
    fs::remove_dir_all(service.disk("")).unwrap();
    refused(&service, service.stop().await, "--found").await.release().await;

    // Nor does `up`, in a folder that it has used.
    fs::remove_dir_all(service.disk("")).unwrap();
    let (binary, path) = (env!("CARGO_BIN_EXE_shardproof"), |name| service.folder.path(name));
    let plan = ClusterConfig::new(binary.as_ref(), &path("cluster"), path("srs"), Vec::new());
    says(&Cluster::launch(plan).await.unwrap().coordinators[0], "both stores are empty").await;
}

#[tokio::test]
async fn a_snapshot_that_was_taken_in_mid_term_is_known_to_be_older() {
    let service = Service::start(SMALL).await;
    let marks = async || service.stores().open().await.unwrap().1.list("deployment").await.unwrap();
    let (leader, files) = (&service.cluster.coordinators[0].process, files(&service));
    leader.freeze();
    let snapshot: Vec<_> = files.iter().map(|file| (file, fs::read(file).unwrap())).collect();
    let marked = marks().await.len();
    leader.thaw();
    let mut batches = 0..;
    // The snapshot may know of one mark that had not been written yet.
    eventually("later marks", async || {
        service.alice.skip(batches.next().unwrap()).await.unwrap();
        marks().await.len() > marked + 1
    })
    .await;
    leader.kill();
    snapshot.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    refused(&service, service.stop().await, "older than the bucket").await;
}

#[tokio::test]
async fn no_crash_in_a_first_start_or_in_the_next_election_leaves_stores_that_are_refused() {
    let folder = Folder::new();
    folder.run(0, "setup --gates 2^4 --insecure-seed 1 --out srs");
    let fuse = folder.path("fuse");
    let start = async |name: &str| {
        let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
        let mut plan =
            ClusterConfig::new(binary, &folder.path(name), folder.path("srs"), Vec::new());
        let command = ["fused-coordinator", "--fuse", fuse.to_str().unwrap()];
        plan.coordinator_command = command.map(String::from).into();
        Cluster::start(plan).await.map(drop)
    };
    let crashes = async |name: &str, moment: u32| {
        fs::write(&fuse, moment.to_string()).unwrap();
        let started = start(name).await;
        let has_blown = fs::remove_file(&fuse).is_err();
        assert!(started.is_ok() || has_blown, "{name}: {started:?}");
        has_blown
    };
    for first in 0.. {
        for second in 0.. {
            let name = format!("{first}-{second}");
            if !crashes(&name, first).await {
                return assert!(first >= 8, "a first start has four writes");
            }
            let has_crashed = crashes(&name, second).await;
            start(&name).await.unwrap();
            if !has_crashed {
                break;
            }
        }
    }
}

/// As when a release has written among the records of another.
#[tokio::test]
async fn one_record_of_another_format_stops_the_leader_and_restore_before_they_write() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.submit(0, 0).await.unwrap();
    let stopped = service.stop().await;
    let mut records = stopped.records().await;
    for (key, bytes) in records.iter_mut().filter(|(key, _)| key.contains("run/")) {
        let envelope = Envelope::open(key, bytes).unwrap();
        *bytes = Envelope { version: 5, ..envelope }.seal(key);
    }
    stopped.set_all(&records).await;
    refused(&service, stopped, "is in format").await.release().await;
    let output = run_on(&service.stores(), &["restore"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("is in format"));
    assert!(service.stop().await.records().await == records);
}
