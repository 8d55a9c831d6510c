//! Whoever has seen the service, or its newer state, is enough. All options are the defaults.

use std::fs;
use std::process::Command;
use std::time::Duration;

use shardproof_client::Client;
use shardproof_lab::cluster::credentials::RECEIPT_KEY;
use shardproof_store::{Blobs, MARKS};
use shardproof_system::MARK_HEADER;
use tokio::time::{sleep, timeout};

use super::{
    BEHIND, Both, FOUNDED_AGAIN, WRONG_BACKUP, one_says, publish, put_back, put_the_disk_back, save,
};
use crate::lone::{log, readiness, run_on, says};
use crate::restoring::restore;
use crate::service::{SMALL, Service, Shape, eventually};
use crate::stopped::Contents;

const PAIR: Shape = Shape { coordinators: 2, ..SMALL };

fn kill_workers(service: &Service) {
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
}

fn lose_disk(service: &Service, coordinator: usize) {
    fs::remove_dir_all(service.folder.path(&format!("cluster/coordinator-{coordinator}"))).unwrap();
}

fn start_with_found(service: &Service, coordinator: usize) {
    let process = &service.cluster.coordinators[coordinator].process;
    process.restart_once_with(|launch| launch.args(["--found"])).unwrap();
}

fn newcomer(service: &Service) -> Client {
    Client::new(service.cluster.tenant("alice").unwrap()).unwrap()
}

async fn token(service: &Service) -> String {
    let url = format!("{}/v1/batches", newcomer(service).leader().await.unwrap());
    let answer = reqwest::Client::new().get(url).bearer_auth(service.token("alice")).send().await;
    answer.unwrap().headers()[MARK_HEADER].to_str().unwrap().to_owned()
}

async fn show(service: &Service, token: &str) -> u16 {
    let call = reqwest::Client::new().get(format!("{}/v1/batches", service.cluster.urls()[0]));
    let call = call.bearer_auth(service.token("alice")).header(MARK_HEADER, token);
    call.send().await.unwrap().status().as_u16()
}

async fn leader_and_standby(service: &Service) -> (usize, usize) {
    let leader = usize::from(readiness(&service.cluster.coordinators[1]).await.is_ok());
    (leader, 1 - leader)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cold_start_answers_nothing_before_a_late_coordinator_has_had_its_say() {
    let service = Service::start(PAIR).await;
    let (before, coordinators) = (publish(&service).await, &service.cluster.coordinators);
    kill_workers(&service);
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    lose_disk(&service, 0);
    let terms = || log(&coordinators[0]).matches("leading epoch").count();
    let earlier = terms();
    coordinators[0].process.restart().unwrap();
    eventually("a term", async || terms() > earlier).await;
    let skipped = timeout(Duration::from_secs(6), newcomer(&service).skip(0)).await;
    assert!(!matches!(skipped, Ok(Ok(_))), "a published batch was skipped");
    coordinators[1].process.restart().unwrap();
    says(&coordinators[0], "older than the bucket").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_a_standby_that_takes_over_during_that_wait() {
    let service = Service::start(Shape { coordinators: 3, workers: 0, ..SMALL }).await;
    let coordinators = &service.cluster.coordinators;
    let file = |at| fs::read(service.folder.path(&format!("cluster/coordinator-{at}/seen-marks")));
    let metadata = service.stores().open().await.unwrap().0;
    eventually("the third on the roll", async || {
        let roll = metadata.notice("coordinators").await.unwrap();
        String::from_utf8_lossy(&roll).contains(&coordinators[2].api)
    })
    .await;
    service.stop().await.release().await;
    lose_disk(&service, 1);
    let terms = |at: usize| log(&coordinators[at]).matches("leading epoch").count();
    let waits = || log(&coordinators[1]).matches("going on without these coordinators").count();
    let (earlier, earlier_waits) = (terms(0), waits());
    coordinators[0].process.restart().unwrap();
    eventually("a term", async || terms(0) > earlier).await;
    coordinators[1].process.restart().unwrap();
    for _ in 0..2 {
        let known = file(1).ok();
        eventually("the standby's seeing a mark", async || file(1).ok() != known).await;
    }
    coordinators[0].process.kill();
    let is_over = metadata.notice("roll-call-owed").await.unwrap().is_empty();
    newcomer(&service).skip(0).await.unwrap();
    assert_eq!(waits(), earlier_waits + usize::from(!is_over));
    let gave_up = |at: usize| log(&coordinators[at]).contains("going on without these");
    assert!(gave_up(0) || gave_up(1), "nobody waited for the third");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_that_is_gone_for_good_is_waited_for_once() {
    let service = Service::start(PAIR).await;
    publish(&service).await;
    let survivor = &service.cluster.coordinators[0];
    let waits = || log(survivor).matches("going on without these coordinators").count();
    let earlier = waits();
    for batch in 1..3 {
        service.stop().await.release().await;
        survivor.process.restart().unwrap();
        service.alice.skip(batch).await.unwrap();
        assert_eq!(waits(), earlier + 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_is_stopped_remembers_all_that_was_shown_until_then() {
    let service = Service::start(Shape { workers: 0, ..PAIR }).await;
    let stopped = service.stop().await;
    let before = save(&stopped).await;
    stopped.release().await;
    let [leader, standby] = [0, 1].map(|at| &service.cluster.coordinators[at]);
    // It has looked at the bucket, and sleeps through the term in which the batch is skipped.
    let holder = service.stop().await;
    standby.process.restart().unwrap();
    eventually("a standby", async || {
        readiness(standby).await.is_err_and(|why| why.contains("the leader is at"))
    })
    .await;
    standby.process.freeze();
    holder.release().await;
    leader.process.restart().unwrap();
    let mut tenant = service.cluster.tenant("alice").unwrap();
    tenant.urls.truncate(1);
    Client::new(tenant).unwrap().skip(0).await.unwrap();
    // Its last look finds the bucket slow.
    let nodes = &service.cluster.stores.as_ref().unwrap().garage;
    nodes.iter().for_each(|node| node.freeze());
    standby.process.terminate();
    standby.process.thaw();
    sleep(Duration::from_secs(3)).await;
    nodes.iter().for_each(|node| node.thaw());
    eventually("its exit", async || !standby.process.is_running()).await;

    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    standby.process.restart().unwrap();
    one_says(&service, "older than the bucket").await;
    assert!(log(standby).contains(BEHIND));
}

/// Each answer has a mark of its own, and those come faster than they are saved.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_is_stopped_remembers_the_last_mark_of_every_cell() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.cluster.operator().unwrap().add_cells(2).await.unwrap();
    let (process, cell) = (&service.cluster.coordinators[0].process, service.disk("cells/1"));
    let bob = Client::new(service.cluster.tenant("bob").unwrap()).unwrap();
    assert_eq!(bob.cells().await.unwrap()[0].cell, 1);
    for round in 0..4 {
        for batch in 0..5 {
            bob.skip(5 * round + batch).await.unwrap();
        }
        process.terminate();
        eventually("its exit", async || !process.is_running()).await;
        let marks = Blobs::in_folder(cell.join("blobs")).unwrap().list(MARKS).await.unwrap();
        let name = Vec::from_iter(marks.last().unwrap().split(['/', '-']));
        let saved = fs::read(service.disk(&format!("seen-marks.{}", name[5]))).unwrap();
        let number = name[2].parse::<u64>().unwrap().to_le_bytes();
        assert!(saved.windows(8).any(|it| it == number), "its file lacks the last mark");
        process.restart().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_keeps_found_founds_nothing_again_running_or_restarted() {
    let service = Service::start(Shape { workers: 0, ..PAIR }).await;
    let (leader, standby) = leader_and_standby(&service).await;
    let coordinators = &service.cluster.coordinators;
    coordinators[standby].process.kill();
    lose_disk(&service, standby);
    start_with_found(&service, standby);
    let file = service.folder.path(&format!("cluster/coordinator-{standby}/seen-marks"));
    eventually("its file", async || file.exists()).await;
    coordinators[standby].process.freeze();
    coordinators[leader].process.kill();
    let stopped = service.seize().await;
    put_back(&stopped, &Both::default()).await;
    stopped.release().await;
    coordinators[standby].process.thaw();
    says(&coordinators[standby], "has served deployment").await;
    start_with_found(&service, standby);
    says(&coordinators[standby], "has served deployment").await;
}

#[tokio::test]
async fn a_late_client_stops_a_service_that_was_founded_again_and_is_in_use() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let former = token(&service).await;
    service.stop().await.release().await;
    lose_disk(&service, 0);
    start_with_found(&service, 0);
    newcomer(&service).skip(0).await.unwrap();
    assert_eq!(show(&service, &former).await, 503);
    says(&service.cluster.coordinators[0], "older than the bucket").await;
}

/// The token is from the coordinator that now stands by.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_does_if_the_bucket_has_a_new_address() {
    let service = Service::start(Shape { workers: 0, ..PAIR }).await;
    let [first, second] = [0, 1].map(|at| &service.cluster.coordinators[at]);
    first.process.kill();
    eventually("a leader", async || readiness(second).await.is_ok()).await;
    service.alice.skip(0).await.unwrap();
    let former = token(&service).await;
    let stopped = service.stop().await;
    put_back(&stopped, &Both::default()).await;
    stopped.release().await;
    let moved = service.stores().s3.join(",").replace("127.0.0.1", "localhost");
    for (at, coordinator) in [first, second].into_iter().enumerate() {
        lose_disk(&service, at);
        coordinator.process.restart_once_with(|it| it.args(["--found", "--s3", &moved])).unwrap();
        newcomer(&service).skip(0).await.unwrap();
    }
    eventually("the alarm", async || {
        show(&service, &former).await == 503 && log(first).contains(FOUNDED_AGAIN)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_refuses_another_services_backup_that_a_new_machine_has_restored() {
    let shape = || Shape { workers: 0, ..SMALL };
    let other = Service::start(shape()).await;
    let service = Service::start(shape()).await;
    let [wrong, right] = [&other, &service].map(|it| {
        it.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
        it.folder.path("backup").display().to_string()
    });
    let (former, coordinator) = (token(&service).await, &service.cluster.coordinators[0]);
    let restore = |status, flags: &str| {
        coordinator.process.kill();
        let report =
            service.folder.run(status, &format!("restore --dir cluster/coordinator-0 {flags}"));
        coordinator.process.restart().unwrap();
        report["deployment"].as_str().unwrap_or_default().to_owned()
    };
    let anew = |status, flags: String| {
        coordinator.process.kill();
        lose_disk(&service, 0);
        restore(status, &flags)
    };
    let serves = async || {
        newcomer(&service).skip(0).await.unwrap();
        assert_eq!(show(&service, &former).await, 200);
    };
    anew(2, format!("--replace --from {wrong} --receipt-key cluster/config/{RECEIPT_KEY}"));
    let theirs = anew(0, format!("--replace --from {wrong}"));
    says(coordinator, WRONG_BACKUP).await;
    restore(0, &format!("--deployment {theirs}"));
    serves().await;

    anew(0, format!("--rehearsal --from {wrong}"));
    serves().await;
    restore(0, "--replace");
    says(coordinator, WRONG_BACKUP).await;

    anew(0, format!("--replace --from {right}"));
    serves().await;
}

/// Its records name no receipt key, but its receipts do.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_does_an_earlier_versions_backup_unless_that_has_its_receipt_key() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let stored = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/stored/format-8.tar.gz");
    let mut tar = Command::new("tar");
    let tar = tar.args(["xzof", stored, "backup"]).current_dir(service.folder.path(""));
    assert!(tar.status().unwrap().success());
    let coordinator = &service.cluster.coordinators[0];
    let restore = || {
        coordinator.process.kill();
        lose_disk(&service, 0);
        service.folder.run(0, "restore --dir cluster/coordinator-0 --replace --from backup");
        coordinator.process.restart().unwrap();
    };
    restore();
    says(coordinator, WRONG_BACKUP).await;

    coordinator.process.kill();
    lose_disk(&service, 0);
    let key = service.folder.path("backup").join(RECEIPT_KEY);
    fs::copy(key, service.cluster.credentials.file(RECEIPT_KEY)).unwrap();
    start_with_found(&service, 0);
    newcomer(&service).skip(0).await.unwrap();
    let mistaken = token(&service).await;
    restore();
    newcomer(&service).circuits().await.unwrap();
    assert_eq!(show(&service, &mistaken).await, 200, "that one was founded by mistake");
}

#[tokio::test]
async fn no_bytes_of_a_backup_are_the_key_of_tokens() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let token = token(&service).await;
    let signed = [&hex::decode(&token[96..128]).unwrap(), &token.as_bytes()[..64]].concat();
    let has_the_key = |bytes: &[u8]| {
        let mac = |key: &[u8]| blake3::keyed_hash(key.try_into().unwrap(), &signed).to_string();
        bytes.windows(32).any(|key| mac(key).starts_with(&token[64..96]))
    };
    for name in ["live", "stopped"] {
        service.folder.run(0, &format!("backup --dir cluster/coordinator-0 --out {name}"));
        let backup = Blobs::in_folder(service.folder.path(name)).unwrap();
        for blob in backup.list("").await.unwrap() {
            assert!(!has_the_key(&backup.get_if(&blob, |_| true).await.unwrap()), "{name}/{blob}");
        }
        let stopped = service.stop().await;
        assert!(stopped.records().await.values().any(|it| has_the_key(it)), "the search is blind");
        stopped.release().await;
    }
}

#[tokio::test]
async fn a_client_counts_after_the_receipt_key_has_changed() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let stopped = service.stop().await;
    let before = save(&stopped).await;
    stopped.start().await;
    service.alice.skip(0).await.unwrap();
    let later = token(&service).await;
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    drop(fs::remove_file(service.disk("seen-marks")));
    service.folder.run(0, "identity --create new.key");
    fs::rename(service.folder.path("new.key"), service.cluster.credentials.file(RECEIPT_KEY))
        .unwrap();
    stopped.start().await;
    newcomer(&service).skip(1).await.unwrap();
    assert_eq!(show(&service, &later).await, 503);
}

#[tokio::test]
async fn followers_hear_of_a_fork_if_nobody_can_vouch_that_the_bucket_is_the_latest() {
    let service = Service::start(SMALL).await;
    let followed = service.alice.history().await.unwrap();
    put_the_disk_back(&service).await;
    kill_workers(&service);
    fs::remove_file(service.disk("seen-marks")).unwrap();
    let stopped = service.stop().await;
    stopped.set_all(&Contents::new()).await;
    restore(&service, stopped).await;
    assert_ne!(newcomer(&service).history().await.unwrap(), followed);
}

#[tokio::test]
async fn the_epoch_grows_across_a_restore_onto_a_new_metadata_store() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let epoch = async || service.cluster.operator().unwrap().overview().await.unwrap().epoch;
    for batch in 0..50 {
        service.alice.skip(batch).await.unwrap();
    }
    service.stop().await.start().await;
    let before = epoch().await;
    let stopped = service.stop().await;
    for file in ["metadata.redb", "metadata.copy.redb"] {
        fs::remove_file(service.disk(file)).unwrap();
    }
    restore(&service, stopped).await;
    assert!(epoch().await > before);
}

/// As `s3 rm --recursive` does, it spares the marks that were written after the listing.
#[tokio::test]
async fn a_bucket_that_is_listed_and_then_deleted_is_refused() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (blobs, coordinator) =
        (service.stores().open().await.unwrap().1, &service.cluster.coordinators[0]);
    let listed = blobs.list("").await.unwrap();
    for batch in 1..6 {
        service.alice.skip(batch).await.unwrap();
    }
    for key in listed {
        blobs.delete(&key).await.unwrap();
    }
    says(coordinator, "the bucket has been emptied").await;
    coordinator.process.restart().unwrap();
    sleep(Duration::from_secs(1)).await;
    says(coordinator, "the bucket has been emptied").await;
    coordinator.process.kill();
    assert_eq!(run_on(&service.stores(), &["restore"]).await.status.code(), Some(1));
    super::is_repaired(&service).await;
}
