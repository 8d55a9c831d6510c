//! Both stores are put back together, so that they agree. Only a witness knows better.

mod observers;
mod services;

use std::fs;
use std::path::Path;
use std::process::Command;

use shardproof_client::Client;
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::damage::Lone;
use shardproof_local::process::Launch;
use shardproof_store::{HighWaterMark, StoreConfig};
use shardproof_system::MARK_HEADER;

use crate::common::Folder;
use crate::drills::succeeds;
use crate::lone::{OnS3, log, readiness, run_on, says};
use crate::restoring::{restore, restore_with_loss};
use crate::service::{OURS, SMALL, Service, Shape, eventually};
use crate::stopped::{Contents, Stopped};

const BEHIND: &str = "both stores have been put back";
const FOUNDED_AGAIN: &str = "was founded in its place";
const WRONG_BACKUP: &str = "the backup may be another service's";

type Both = (Contents, Contents);

async fn save(stopped: &Stopped<'_>) -> Both {
    (stopped.records().await, stopped.bucket().await)
}

async fn put_back(stopped: &Stopped<'_>, (records, bucket): &Both) {
    stopped.set_all(records).await;
    for folder in stopped.blobs.folders("").await.unwrap() {
        stopped.blobs.delete_prefix(&folder).await.unwrap();
    }
    for (key, bytes) in bucket {
        stopped.blobs.put(key, bytes.clone().into()).await.unwrap();
    }
}

/// Returns what the stores held before batch 0 was published.
async fn publish(service: &Service) -> Both {
    let stopped = service.stop().await;
    let before = save(&stopped).await;
    stopped.start().await;
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    // A standby looks at the bucket once a second.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    before
}

/// Until then, no coordinator may lead.
async fn one_says(service: &Service, why: &str) {
    eventually(why, async || {
        let mut is_said = false;
        for coordinator in &service.cluster.coordinators {
            is_said |= readiness(coordinator).await.expect_err("it leads").contains(why);
        }
        is_said
    })
    .await;
}

async fn is_repaired(service: &Service) {
    service.stop().await.release().await;
    succeeds(service, "restore --accept-loss").await;
    service.stop().await.start().await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.alice.register(&service.folder.path("circuit"), Some(64), |_| {}).await.unwrap();
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn a_coordinator_refuses_stores_that_are_behind_what_it_has_seen() {
    let service = Service::start(SMALL).await;
    let before = publish(&service).await;
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.start().await;
    one_says(&service, "older than the bucket").await;
    assert!(log(&service.cluster.coordinators[0]).contains(BEHIND));
    is_repaired(&service).await;
}

#[tokio::test]
async fn a_backup_of_such_stores_says_that_it_is_behind() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let stopped = service.stop().await;
    let before = save(&stopped).await;
    let file = service.disk("seen-marks");
    drop(fs::remove_file(&file));
    stopped.start().await;
    service.alice.skip(0).await.unwrap();
    let first = fs::read(&file).ok();
    eventually("a later mark", async || fs::read(&file).ok() != first).await;
    let second = fs::read(&file).ok();
    eventually("a mark of this term", async || fs::read(&file).ok() != second).await;
    service.stop().await.release().await;
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out latest");

    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    assert_eq!(
        service.folder.run(1, "backup --dir cluster/coordinator-0 --out old")["behind"],
        true
    );
}

#[tokio::test]
async fn or_empty() {
    let mut service = Service::start(SMALL).await;
    publish(&service).await;
    let stopped = service.stop().await;
    put_back(&stopped, &Both::default()).await;
    stopped.start().await;
    one_says(&service, "both stores are empty").await;
    // A fresh start is another service, which the former one's clients refuse.
    service.alice = Client::new(service.cluster.tenant("alice").unwrap()).unwrap();
    is_repaired(&service).await;
}

/// The former leader has lost its disk, and is elected first. The standby had only looked on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_coordinator_that_remembers_stops_a_leader_that_does_not() {
    let service = Service::start(Shape { coordinators: 2, ..SMALL }).await;
    let before = publish(&service).await;
    // The standby must be the only witness.
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    let coordinators = &service.cluster.coordinators;
    let first = usize::from(readiness(&coordinators[1]).await.is_ok());
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    fs::remove_dir_all(service.folder.path(&format!("cluster/coordinator-{first}"))).unwrap();
    coordinators[first].process.restart().unwrap();
    eventually("a leader", async || readiness(&coordinators[first]).await.is_ok()).await;
    // The new leader passes the number of the last mark that was lost.
    let bob = Client::new(service.cluster.tenant("bob").unwrap()).unwrap();
    for batch in 0..200 {
        bob.skip(batch).await.unwrap();
    }
    coordinators[1 - first].process.restart().unwrap();
    says(&coordinators[first], "older than the bucket").await;
    assert!(log(&coordinators[1 - first]).contains(BEHIND));
    is_repaired(&service).await;
}

/// The repair needs no coordinator, so it cannot know what they remember.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_that_are_put_back_and_restored_at_once_are_accepted() {
    let service = Service::start(SMALL).await;
    let before = publish(&service).await;
    for batch in 1..200 {
        service.alice.skip(batch).await.unwrap();
    }
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    is_repaired(&service).await;
}

/// Its own marks land while the listing is on its way back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_leader_raises_no_false_alarm() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (began, mut batches) = (std::time::Instant::now(), 0..);
    while began.elapsed().as_secs() < 15 {
        service.alice.skip(batches.next().unwrap()).await.unwrap();
    }
    assert!(!log(&service.cluster.coordinators[0]).contains(BEHIND));
}

/// A single coordinator's whole disk goes back to before batch 1, with all that it remembers.
/// Returns while it is stopped.
async fn put_the_disk_back(service: &Service) {
    let (disk, old) = (service.disk(""), service.folder.path("old"));
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    service.await_receipts(1).await;
    let stopped = service.stop().await;
    assert!(Command::new("cp").arg("-a").args([&disk, &old]).status().unwrap().success());
    stopped.start().await;
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
    service.stop().await.release().await;
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(old, disk).unwrap();
}

/// The witness has left an alarm, so a restore knows of the loss. Afterwards that witness has no news.
async fn the_loss_must_be_accepted(service: &Service) {
    says(&service.cluster.coordinators[0], "older than the bucket").await;
    assert!(log(&service.cluster.coordinators[0]).contains(BEHIND));
    let restored = restore_with_loss(service, service.stop().await).await;
    assert!(restored["given_up"][0].as_str().unwrap().contains(BEHIND), "{restored}");
    service.alice.skip(1).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn a_worker_stops_a_single_coordinator_whose_disk_has_gone_back() {
    let service = Service::start(SMALL).await;
    put_the_disk_back(&service).await;
    service.cluster.coordinators[0].process.restart().unwrap();
    the_loss_must_be_accepted(&service).await;
}

#[tokio::test]
async fn even_if_it_has_gone_back_to_before_a_restore() {
    let service = Service::start(SMALL).await;
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    let stopped = service.stop().await;
    let before = save(&stopped).await;
    restore(&service, stopped).await;
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    // While the coordinator's file is there, not even a restore passes over the loss.
    assert_eq!(run_on(&service.stores(), &["restore"]).await.status.code(), Some(1));
    fs::remove_file(service.disk("seen-marks")).unwrap();
    service.cluster.coordinators[0].process.restart().unwrap();
    the_loss_must_be_accepted(&service).await;
}

/// That restore finds nothing amiss, and tells followers of no fork. So it must excuse no witness.
#[tokio::test]
async fn even_after_a_restore_from_an_old_bucket_alone() {
    let service = Service::start(SMALL).await;
    let followed = service.alice.history().await.unwrap();
    put_the_disk_back(&service).await;
    let stopped = service.stop().await;
    stopped.set_all(&Contents::new()).await;
    restore(&service, stopped).await;
    the_loss_must_be_accepted(&service).await;
    assert_ne!(service.alice.history().await.unwrap(), followed);
}

#[tokio::test]
async fn so_does_a_client_even_once_the_lost_numbers_are_passed() {
    let service = Service::start(SMALL).await;
    put_the_disk_back(&service).await;
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    service.cluster.coordinators[0].process.restart().unwrap();
    let bob = Client::new(service.cluster.tenant("bob").unwrap()).unwrap();
    for batch in 0..100 {
        bob.skip(batch).await.unwrap();
    }
    tokio::select! {
        answer = service.alice.skip(1) => panic!("{answer:?}"),
        () = says(&service.cluster.coordinators[0], "older than the bucket") => {}
    }
    the_loss_must_be_accepted(&service).await;
}

#[tokio::test]
async fn after_a_cold_start_no_answer_comes_until_the_known_workers_have_had_time_to_report() {
    let service = Service::start(SMALL).await;
    service.submit(0, 0).await.unwrap();
    service.await_receipts(1).await;
    let stopped = service.stop().await;
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    let began = std::time::Instant::now();
    stopped.start().await;
    service.get("alice", "/v1/batches/0").await.ok();
    assert!(began.elapsed().as_secs() >= 3);
}

#[tokio::test]
async fn a_coordinator_that_cannot_write_its_seen_marks_does_not_start() {
    let (folder, binary) = (Folder::new(), Path::new(OURS));
    folder.run(0, "setup --gates 2^9 --insecure-seed 1 --out srs");
    for (name, file) in [("orphan", folder.path("absent/seen")), ("folder", folder.path(""))] {
        let mut plan = ClusterConfig::new(binary, &folder.path(name), folder.path("srs"), vec![]);
        plan.coordinator_command.push(format!("--seen-marks={}", file.display()));
        let cluster = Cluster::launch(plan).await.unwrap();
        let coordinator = &cluster.coordinators[0];
        eventually("its exit", async || !coordinator.process.is_running()).await;
        assert!(log(coordinator).contains("cannot write --seen-marks"), "{}", log(coordinator));
    }
}

/// Until then the service has the state and the inputs of a run in which batch 1 never came.
#[tokio::test]
async fn with_nobody_left_who_remembers_old_proofs_are_served_until_an_observer_returns() {
    let service = Service::start(SMALL).await;
    put_the_disk_back(&service).await;
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    service.cluster.coordinators[0].process.restart().unwrap();
    let newcomer = Client::new(service.cluster.tenant("alice").unwrap()).unwrap();
    newcomer.proof(0).await.unwrap();
    newcomer.skip(1).await.unwrap();
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.restart().unwrap());
    says(&service.cluster.coordinators[0], "older than the bucket").await;
}

#[tokio::test]
async fn no_token_that_is_made_up_or_of_another_deployment_stops_the_service() {
    let (service, other) = tokio::join!(Service::start(SMALL), Service::start(SMALL));
    let token = async |service: &Service| {
        service.get("alice", "/v1/batches").await.headers[MARK_HEADER].to_str().unwrap().to_owned()
    };
    let (ours, url) = (token(&service).await, service.alice.leader().await.unwrap());
    let changed = (0..ours.len()).map(|at| format!("{}f{}", &ours[..at], &ours[at + 1..]));
    for shown in changed.chain([token(&other).await, "rubbish".into()]) {
        let call = reqwest::Client::new().get(format!("{url}/v1/batches"));
        let call = call.bearer_auth(service.token("alice")).header(MARK_HEADER, &shown);
        assert_eq!(call.send().await.unwrap().status(), 200, "{shown}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_has_seen_a_rehearsal_does_not_stop_production() {
    let site = OnS3::start(SMALL).await;
    let (backup, dir) = (site.service.folder.path("backup"), site.service.folder.path("rehearsal"));
    fs::create_dir(&dir).unwrap();
    let (etcd, garage) = tokio::try_join!(Lone::etcd(&dir), Lone::garage(&dir)).unwrap();
    let rehearsal = Lone::config(&dir, &etcd.address, &garage.address);
    for (stores, command) in
        [(&site.config, "backup --out"), (&rehearsal, "restore --rehearsal --from")]
    {
        let words = Vec::from_iter(command.split(' ').chain(backup.to_str()));
        assert!(run_on(stores, &words).await.status.success());
    }
    site.coordinator().process.kill();
    let file = site.service.disk("seen-marks");
    let (seen, before) =
        (HighWaterMark::load(&file, &rehearsal.bucket_address()), fs::read(&file).ok());
    let blobs = rehearsal.open().await.unwrap().1;
    tokio::select! {
        never = seen.keep_up(&blobs, file.clone()) => never,
        () = eventually("the rehearsal's mark", async || fs::read(&file).ok() != before) => {}
    }
    site.coordinator().process.restart().unwrap();
    site.service.alice.skip(0).await.unwrap();
}

#[tokio::test]
async fn nor_does_a_single_one_that_has_rehearsed_in_another_folder() {
    let service = Service::start(SMALL).await;
    let (backup, file) = (service.folder.path("backup"), service.disk("seen-marks"));
    let rehearsal = StoreConfig::embedded(service.folder.path("rehearsal"));
    service.stop().await.release().await;
    for (stores, command) in
        [(&service.stores(), "backup --out"), (&rehearsal, "restore --rehearsal --from")]
    {
        let words = Vec::from_iter(command.split(' ').chain(backup.to_str()));
        assert!(run_on(stores, &words).await.status.success());
    }
    let (seen, before) =
        (HighWaterMark::load(&file, &rehearsal.bucket_address()), fs::read(&file).ok());
    let blobs = rehearsal.open().await.unwrap().1;
    tokio::select! {
        never = seen.keep_up(&blobs, file.clone()) => never,
        () = eventually("the rehearsal's mark", async || fs::read(&file).ok() != before) => {}
    }
    service.stop().await.start().await;
    service.alice.skip(0).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_of_restored_stores_stops_the_former_ones_unless_it_was_a_rehearsal() {
    let former = Service::start(Shape { workers: 0, ..SMALL }).await;
    let folder = &former.folder;
    folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    let batches = async |cluster: &Cluster, mark: &str| {
        let call = reqwest::Client::new().get(format!("{}/v1/batches", cluster.urls()[0]));
        call.bearer_auth(former.token("alice")).header(MARK_HEADER, mark).send().await.unwrap()
    };
    for (name, flag, status) in [("spare", " --rehearsal", 200), ("new", " --replace", 503)] {
        folder.run(0, &format!("restore --dir {name}/coordinator-0 --from backup{flag}"));
        let dir = folder.path(name);
        std::os::unix::fs::symlink(folder.path("cluster/config"), dir.join("config")).unwrap();
        let plan = ClusterConfig::new(Path::new(OURS), &dir, folder.path("srs"), Vec::new());
        let restored = Cluster::start(plan).await.unwrap();
        Client::new(restored.tenant("alice").unwrap()).unwrap().skip(0).await.unwrap();
        let answer = batches(&restored, "").await;
        let mark = answer.headers()[MARK_HEADER].to_str().unwrap();
        former.cluster.leader().await.unwrap();
        assert_eq!(batches(&former.cluster, mark).await.status(), status, "{name}");
    }
    says(&former.cluster.coordinators[0], "older than the bucket").await;
}

/// The restored stores lead in a later term, so the worker declines every session of the former ones.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_a_worker_that_stays_with_the_restored_stores() {
    let former = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (folder, crashed) = (&former.folder, &former.cluster.coordinators[0]);
    folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    crashed.process.kill();
    folder.run(0, "restore --dir new/coordinator-0 --from backup --replace");
    let dir = folder.path("new");
    std::os::unix::fs::symlink(folder.path("cluster/config"), dir.join("config")).unwrap();
    let plan = ClusterConfig::new(Path::new(OURS), &dir, folder.path("srs"), Vec::new());
    let restored = Cluster::start(plan).await.unwrap();
    let _worker = Launch::new(OURS, folder.path("worker.log"))
        .args(["worker", "--threads", "1"])
        .flag("--dir", folder.path("worker"))
        .flag("--ca", dir.join("config/ca.pem"))
        .flag("--coordinators", format!("{},{}", crashed.gateway, restored.coordinators[0].gateway))
        .start()
        .unwrap();
    eventually("the worker's mark", async || folder.path("worker/latest-mark").exists()).await;

    crashed.process.restart().unwrap();
    says(crashed, "older than the bucket").await;
    assert!(log(crashed).contains(BEHIND));
    Client::new(restored.tenant("alice").unwrap()).unwrap().skip(0).await.unwrap();
}
