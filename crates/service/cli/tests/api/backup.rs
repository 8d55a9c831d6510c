//! `shardproof backup` beside a service that keeps proving, and `restore --from` on new stores.

mod lost_bucket;
mod own_stores;
mod refused;

use std::fs;
use std::path::Path;
use std::process::Output;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use shardproof_client::Client;
use shardproof_coordinator::{keys, opening, records::key};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role, credentials::RECEIPT_KEY};
use shardproof_lab::damage::{Lone, Meddling, Place, RawStores};
use shardproof_protocol::{
    Identity,
    api::{JobState, NextSpan, SpanMode, SpanRange},
};
use shardproof_store::StoreConfig;
use shardproof_system::KeyFile;

use crate::lone::{OnS3, log, run_on};
use crate::mending::rogue;
use crate::service::{SMALL, Service, Shape, eventually};

const ARCHIVING: Shape = Shape { flags: "--recent-batches 2", ..SMALL };

/// `command` may have flags of its own, and `flag` takes the folder.
async fn run(stores: &StoreConfig, [command, flag]: [&str; 2], folder: &Path) -> Output {
    let words = command.split(' ').chain([flag, folder.to_str().unwrap(), "--json"]);
    run_on(stores, &Vec::from_iter(words)).await
}

pub async fn succeeds(stores: &StoreConfig, command: &str, flag: &str, folder: &Path) {
    let output = run(stores, [command, flag], folder).await;
    assert!(output.status.success(), "{output:?}");
}

/// Restores the backup, and starts a cluster on it.
pub async fn restored(service: &Service, stores: StoreConfig) -> (Cluster, Client) {
    let (folder, dir) = (&service.folder, service.folder.path("new"));
    succeeds(&stores, "restore --rehearsal", "--from", &folder.path("backup")).await;

    std::os::unix::fs::symlink(folder.path("cluster/config"), dir.join("config")).unwrap();
    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    let mut plan = ClusterConfig::new(binary, &dir, folder.path("srs"), Vec::new());
    plan.coordinator_command.extend(Lone::flags(&stores));
    let cluster = Cluster::start(plan).await.unwrap();
    cluster.fleet.add(vec![Role::Worker]).unwrap();
    let alice = Client::new(cluster.tenant("alice").unwrap()).unwrap();
    (cluster, alice)
}

/// Restores the backup, and sees the first `batches` published with the proofs that `service` has.
async fn restores(service: &Service, stores: StoreConfig, batches: u64) {
    let (_cluster, alice) = restored(service, stores).await;
    for batch in 0..batches {
        let job = alice.wait(batch).await.unwrap();
        assert_eq!(job.state, JobState::Published, "{job:?}");
        assert_eq!(alice.proof(batch).await.unwrap().proof, service.proved(batch, batch).await);
    }
}

pub fn embedded(service: &Service) -> StoreConfig {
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spans_go_on_after_a_restore_with_the_witnesses_that_were_kept() {
    let service = Service::spanning(Shape { log_gates: 12, ..ARCHIVING }, SpanMode::Both).await;
    let prove = async |alice: &Client, span, first, last| {
        alice.submit_span(span, SpanRange { first, last }).await.unwrap();
        eventually("a span", async || alice.spanning().await.unwrap().next_batch > last).await;
    };
    service.submit_each(0..7).await;
    service.proved(6, 6).await;
    prove(&service.alice, 0, 0, 1).await;
    succeeds(&service.stores(), "backup", "--out", &service.folder.path("backup")).await;
    let (_cluster, alice) = restored(&service, embedded(&service)).await;
    prove(&alice, 1, 2, 6).await;
    assert_eq!(service.spans_of(&alice).await, [&[0, 1][..], &[2, 3, 4, 5, 6]]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_service_knows_a_repeat_of_a_statement_that_only_a_span_proved() {
    let service = Service::spanning(Shape { log_gates: 12, ..ARCHIVING }, SpanMode::Only).await;
    service.submit_each(0..4).await;
    service.alice.submit_span(0, SpanRange { first: 0, last: 3 }).await.unwrap();
    service.await_archived("alice", 0).await;
    succeeds(&service.stores(), "backup", "--out", &service.folder.path("backup")).await;
    let (_cluster, alice) = restored(&service, embedded(&service)).await;
    for (batch, statement) in [(4, 4), (5, 0)] {
        let witness = service.witness(statement);
        alice.submit(service.circuit, batch, &witness, <_>::default()).await.unwrap();
    }
    eventually("both are ready", async || alice.spanning().await.unwrap().ready.len() == 2).await;
    let alone = NextSpan::Ready { batches: SpanRange { first: 4, last: 4 }, can_grow: false };
    assert_eq!(alice.spanning().await.unwrap().next, alone);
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

/// The circuit is in the snapshot, and is retired before the backup reads its keys.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retired_circuits_shards_are_kept_until_a_slow_backup_has_them() {
    let site = OnS3::start(Shape { workers: 0, ..ARCHIVING }).await;
    let (service, folder) = (&site.service, site.service.folder.path("backup"));
    let blobs = site.config.open().await.unwrap().1;
    let stored = async || blobs.list("keys").await.unwrap().len();
    let (before, (is_reading, mut reading)) = (stored().await, tokio::sync::watch::channel(false));
    let slow = shardproof_lab::damage::Meddler::before(&site.garage.address).await.unwrap();
    slow.meddle(move |request| {
        let is_first =
            request.starts_with("GET /shardproof/keys/") && !is_reading.send_replace(true);
        is_first.then_some(Meddling::Delay(Duration::from_secs(10)))
    });
    let retire = async {
        reading.wait_for(|is_reading| *is_reading).await.unwrap();
        service.alice.retire(service.circuit).await.unwrap();
    };
    let stores = Lone::config(&site.config.dir, &site.etcd.address, &slow.address);
    tokio::join!(succeeds(&stores, "backup", "--out", &folder), retire);
    eventually("their deletion", async || stored().await < before).await;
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
        let output = run(&stores, words, &backup).await;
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
    lacks(embedded(&service), ["restore --rehearsal", "--from"], &[1, 2, 4, 5]).await;
}

/// The status of a command, and the blobs that it says are lacking.
async fn lacking(stores: &StoreConfig, words: [&str; 2], folder: &Path) -> (i32, Vec<String>) {
    let output = run(stores, words, folder).await;
    let report: serde_json::Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.code().unwrap(), serde_json::from_value(report["lacking"].clone()).unwrap())
}

fn flip(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_names_a_damaged_witness_shard_or_bundle_and_a_restore_mends_the_bucket() {
    let service = Service::start(Shape { workers: 0, ..ARCHIVING }).await;
    let (operator, stores) = (service.cluster.operator().unwrap(), service.stores());
    service.cluster.fleet.add(rogue("malformed")).unwrap();
    service.submit(0, 0).await.unwrap();
    eventually("a verdict", async || operator.verdicts(0).await.unwrap().len() == 1).await;
    let verdict = operator.verdicts(0).await.unwrap().remove(0);
    let (digest, chunk) = (verdict.evidence, verdict.chunk as usize);
    let (evidence, shard) =
        (keys::evidence(digest), keys::key(service.cut_key().await.chunks[chunk].shard));
    let stopped = service.stop().await;
    let pack = stopped.blobs.list("_uploads").await.unwrap().remove(0);
    stopped.release().await;
    let sound = service.folder.path("sound");
    assert_eq!(lacking(&stores, ["backup", "--out"], &sound).await, (0, Vec::new()));

    let twice = |key: &String| vec![key.clone(), format!("{key}.copy")];
    let all = [twice(&pack), vec![shard], twice(&evidence)];
    for (number, (copies, is_gone)) in
        all.iter().flat_map(|it| [(it, true), (it, false)]).enumerate()
    {
        let files = Vec::from_iter(copies.iter().map(|key| service.blob(key)));
        let bytes = fs::read(&files[0]).unwrap();
        files.iter().for_each(|it| if is_gone { fs::remove_file(it).unwrap() } else { flip(it) });
        let folder = service.folder.path(&format!("backup-{number}"));
        let (status, names) = lacking(&stores, ["backup", "--out"], &folder).await;
        assert!(status == 1 && names.contains(&copies[0]), "{copies:?}: {names:?}");
        if copies[0] != evidence {
            let is_kept = folder.join(&evidence).exists() && !names.contains(&evidence);
            assert!(is_kept, "the evidence was lost with {copies:?}");
        }
        files.iter().for_each(|file| fs::write(file, &bytes).unwrap());
    }

    all.concat().iter().for_each(|key| flip(&service.blob(key)));
    assert_eq!(lacking(&stores, ["restore", "--from"], &sound).await, (0, Vec::new()));
    service.stop().await.start().await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    operator.evidence(digest).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_what_the_leader_knows_and_nothing_that_no_record_names() {
    let site = OnS3::start(SMALL).await;
    let (service, folder) = (&site.service, site.service.folder.path("backup"));
    for batch in 0..2 {
        service.submit(batch, batch).await.unwrap();
        service.proved(batch, batch).await;
    }
    let jobs = [0, 1].map(|batch| key::job("alice", batch));
    let gone = jobs.iter().flat_map(|job| [job.clone(), format!("copy/{job}")]);
    let gone = gone.map(|key| (Place::Record(key), None)).collect();
    RawStores::open(site.config.clone()).unwrap().apply(gone).await.unwrap();
    // As a tenant can put at a URL that it was granted.
    let upload = service.open(2, 2).await;
    let junk = format!("_uploads/{}/pack-{:064}", upload.rsplit('/').next().unwrap(), 0);
    site.config.open().await.unwrap().1.put(&junk, "junk".into()).await.unwrap();

    succeeds(&site.config, "backup", "--out", &folder).await;
    assert!(!folder.join(junk).exists());
    restores(service, embedded(service), 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_damaged_file_of_records_costs_nothing_and_two_are_never_restored_in_silence() {
    let service = Service::start(SMALL).await;
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    let backup = service.folder.path("backup");
    succeeds(&service.stores(), "backup", "--out", &backup).await;
    let (files, whole) = (["records", "records.copy"], fs::read(backup.join("records")).unwrap());
    // A record begins with two tags and two lengths, of which the first takes one or two bytes.
    let job = whole.windows(4).position(|bytes| bytes == b"job/").unwrap();
    for cut in job - 10..job - 8 {
        files.iter().for_each(|file| fs::write(backup.join(file), &whole[..cut]).unwrap());
        let stores = StoreConfig::embedded(service.folder.path(&format!("cut-{cut}")));
        let output =
            run_on(&stores, &["restore", "--rehearsal", "--from", backup.to_str().unwrap()]).await;
        assert!(!output.status.success(), "{output:?}");
    }
    fs::write(backup.join(files[1]), whole).unwrap();
    restores(&service, embedded(&service), 1).await;
}

#[tokio::test]
async fn a_backup_whose_receipt_key_is_damaged_or_was_never_written_is_refused() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (folder, key) = (&service.folder, service.disk(RECEIPT_KEY));
    // This stops the backup where it would copy the key.
    fs::write(&key, "no key").unwrap();
    folder.run(2, "backup --dir cluster/coordinator-0 --out unfinished");
    folder.run(2, "restore --rehearsal --dir new --from unfinished");

    fs::write(&key, format!("{:064}", 1)).unwrap();
    folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    for (secret, status) in [(3, 2), (1, 0)] {
        fs::write(folder.path("backup").join(RECEIPT_KEY), format!("{secret:064}")).unwrap();
        folder.run(status, "restore --rehearsal --dir new --from backup");
    }
}

#[tokio::test]
async fn nobody_founds_a_deployment_on_a_restore_that_has_stopped_before_its_first_blob() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let folder = &service.folder;
    folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    fs::create_dir(folder.path("bare")).unwrap();
    fs::copy(folder.path("backup/records"), folder.path("bare/records")).unwrap();
    folder.run(1, "restore --rehearsal --dir new --from bare");

    let (metadata, blobs) = StoreConfig::embedded(folder.path("new")).open().await.unwrap();
    let refusal = opening::check(&*metadata, &blobs, &<_>::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("must be run again"), "{refusal}");
    drop(metadata);
    folder.run(0, "restore --rehearsal --dir new --from backup");
}

/// A restore that lacks a blob stops where a kill would: some blobs are there, and no record is.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_has_stopped_is_finished_only_from_its_backup() {
    let service = Service::start(ARCHIVING).await;
    for batch in 0..4 {
        service.submit(batch, batch).await.unwrap();
    }
    service.await_archive(&key::job("alice", 1)).await;
    fs::copy(service.cluster.credentials.file(RECEIPT_KEY), service.disk(RECEIPT_KEY)).unwrap();
    let (backup, stores) = (service.folder.path("backup"), embedded(&service));
    succeeds(&service.stores(), "backup", "--out", &backup).await;
    let shard = keys::key(service.cut_key().await.chunks[0].shard);
    fs::rename(backup.join(&shard), service.folder.path("aside")).unwrap();
    assert_eq!(
        lacking(&stores, ["restore --rehearsal", "--from"], &backup).await,
        (1, vec![shard.clone()])
    );
    assert_eq!(run_on(&stores, &["restore", "--rehearsal"]).await.status.code(), Some(1));

    fs::rename(service.folder.path("aside"), backup.join(shard)).unwrap();
    // As a coordinator does that is started too soon.
    let other = stores.dir.join(RECEIPT_KEY);
    assert!(!other.exists(), "a restore that was refused has left its key");
    Identity::load_or_create(&other).unwrap();
    let refusal =
        run_on(&stores, &["restore", "--rehearsal", "--from", backup.to_str().unwrap()]).await;
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("is not the key"), "{refusal:?}");
    fs::remove_file(other).unwrap();
    succeeds(&stores, "restore --rehearsal", "--from", &backup).await;
    let keys = [&stores.dir, &service.disk("")].map(|dir| fs::read(dir.join(RECEIPT_KEY)).unwrap());
    assert!(keys[0] == keys[1], "the key that signs receipts was left behind");
    // Once more, which changes nothing.
    restores(&service, stores, 4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_not_restored_over_another_deployment() {
    let (service, other) = tokio::join!(Service::start(SMALL), Service::start(SMALL));
    let backup = other.folder.path("backup");
    fs::copy(other.cluster.credentials.file(RECEIPT_KEY), other.disk(RECEIPT_KEY)).unwrap();
    succeeds(&other.stores(), "backup", "--out", &backup).await;
    let before = service.stop().await.records().await;
    let words = ["restore", "--accept-loss", "--from", backup.to_str().unwrap()];
    let output = run_on(&service.stores(), &words).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not empty"), "{output:?}");
    assert!(service.stop().await.records().await == before);
    assert!(!service.disk(RECEIPT_KEY).exists(), "it has left the other deployment's key");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_loss_that_was_accepted_fails_no_later_backup() {
    let service = Service::start(ARCHIVING).await;
    let (stores, [first, second]) =
        (service.stores(), ["1", "2"].map(|it| service.folder.path(it)));
    let shard = keys::key(service.cut_key().await.chunks[0].shard);
    service.stop().await.release().await;
    let bytes = fs::read(service.blob(&shard)).unwrap();
    fs::remove_file(service.blob(&shard)).unwrap();
    assert_eq!(lacking(&stores, ["backup", "--out"], &first).await, (1, vec![shard.clone()]));
    let words = ["restore", "--accept-loss", "--from", first.to_str().unwrap()];
    assert!(run_on(&stores, &words).await.status.success());
    assert_eq!(lacking(&stores, ["backup", "--out"], &second).await, (0, Vec::new()));
    let elsewhere = lacking(&embedded(&service), ["restore --rehearsal", "--from"], &second).await;
    assert_eq!(elsewhere, (0, Vec::new()));

    // Once it has been mended, its loss is a new one.
    fs::write(service.blob(&shard), bytes).unwrap();
    succeeds(&stores, "backup", "--out", &service.folder.path("3")).await;
    fs::remove_file(service.blob(&shard)).unwrap();
    let again = lacking(&stores, ["backup", "--out"], &service.folder.path("4")).await;
    assert_eq!(again, (1, vec![shard]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_bucket_gets_back_what_was_archived_only_after_the_backup() {
    let service = Service::start(ARCHIVING).await;
    let (operator, backup) = (service.cluster.operator().unwrap(), service.folder.path("backup"));
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    service.await_receipts(1).await;
    let receipt = operator.receipts(0).await.unwrap().remove(0);
    succeeds(&service.stores(), "backup", "--out", &backup).await;
    for batch in 1..5 {
        service.submit(batch, batch).await.unwrap();
    }
    eventually("the archive", async || {
        let stopped = service.stop().await;
        let records = stopped.records().await;
        stopped.start().await;
        service.await_receipts(5).await;
        [key::job("alice", 1), key::receipt(1)].iter().all(|key| !records.contains_key(key))
    })
    .await;

    service.stop().await.release().await;
    fs::remove_dir_all(service.disk("blobs")).unwrap();
    let words = ["restore", "--replace", "--accept-loss", "--from", backup.to_str().unwrap()];
    assert!(run_on(&service.stores(), &words).await.status.success());
    service.stop().await.start().await;
    assert_eq!(service.get("alice", "/v1/proofs?from=0").await.ok()["next"], 1);
    assert_eq!(service.proved(0, 0).await, proof);
    let feed = operator.receipts(0).await.unwrap();
    assert_eq!((&feed[0], feed.len()), (&receipt, 5));
    assert!(feed[1].verify() && feed[1].receipt.receipt.is_stand_in());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_leaves_a_vacant_lead_to_a_standby_that_defers() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    site.coordinator().process.kill();
    let (metadata, _) = site.config.open().await.unwrap();
    let leader = metadata.lead("leader").await.unwrap();
    let (is_waiting, mut waiting) = tokio::sync::watch::channel(false);
    site.bucket.meddle(move |request| {
        is_waiting.send_modify(|it| *it |= request.contains("/records"));
        None
    });
    let elect = async {
        waiting.wait_for(|it| *it).await.unwrap();
        leader.resign().await;
        metadata.defer(Duration::from_millis(400));
        let before = metadata.peek().await.unwrap();
        let standby = metadata.lead("standby").await.unwrap();
        assert!(metadata.peek().await.unwrap() == before, "the backup has had a term");
        standby.resign().await;
    };
    let folder = site.service.folder.path("backup");
    tokio::join!(succeeds(&site.config, "backup", "--out", &folder), elect);
}
