//! Records that are damaged, in the metadata store and in the archive.

use std::fs;

use serde_json::Value;
use shardproof_coordinator::records::key;
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{JobState, WorkerState};

use crate::restoring::restore_with_loss;
use crate::service::{SMALL, Service, Shape, by, eventually};

const BATCHES: u64 = 5;

/// Makes a value into a damaged one, given the value of another key.
type Blow = fn(Vec<u8>, Vec<u8>) -> Option<Vec<u8>>;

const BLOWS: [(&str, Blow); 4] = [
    ("flipped", |mut value, _| {
        let middle = value.len() / 2;
        value[middle] ^= 1;
        Some(value)
    }),
    ("cut", |value, _| Some(value[..value.len() - 1].to_vec())),
    ("deleted", |_, _| None),
    ("swapped", |_, other| Some(other)),
];

pub fn rogue(behaviour: &str) -> Vec<Role> {
    vec![Role::Rogue(vec!["--behaviour".into(), behaviour.into()])]
}

/// With a verdict, and batches and receipts that are archived and that are not.
async fn service_with_a_past() -> Service {
    let service = Service::start(Shape { workers: 0, flags: "--recent-batches 2", ..SMALL }).await;
    let operator = service.cluster.operator().unwrap();
    service.cluster.fleet.add(rogue("malformed")).unwrap();
    service.submit(0, 0).await.unwrap();
    eventually("a verdict", async || operator.verdicts(0).await.unwrap().len() == 1).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    for batch in 0..BATCHES {
        service.submit(batch, batch).await.unwrap();
        service.proved(batch, batch).await;
    }
    service.await_receipts(BATCHES as usize).await;
    eventually("the archive", async || {
        let stopped = service.stop().await;
        let records = stopped.records().await;
        stopped.start().await;
        service.cluster.leader().await.unwrap();
        // The last that go. A kill between a record's two copies would count as one more mending.
        [key::job("alice", 2), key::receipt(2)].iter().all(|key| !records.contains_key(key))
    })
    .await;
    service
}

async fn answers(service: &Service) -> Vec<Value> {
    service.cluster.leader().await.unwrap();
    let mut answers = Vec::new();
    for path in ["/v1/batches?from=0", "/v1/proofs?from=0", "/v1/circuits"] {
        answers.push(service.get("alice", path).await.ok());
    }
    for path in ["/v1/receipts", "/v1/verdicts"] {
        answers.push(service.get("operator", path).await.ok());
    }
    answers
}

async fn counts(service: &Service) -> (Option<u64>, Option<u64>) {
    let overview = service.get("operator", "/v1/overview").await.ok();
    (overview["mended_records"].as_u64(), overview["unreadable_records"].as_u64())
}

#[tokio::test]
async fn any_one_damaged_record_is_mended_and_changes_no_answer() {
    let service = service_with_a_past().await;
    let expected = answers(&service).await;
    let stopped = service.stop().await;
    let keys: Vec<_> = stopped.records().await.into_keys().collect();
    stopped.start().await;
    for (key, other) in keys.iter().zip(keys.iter().cycle().skip(1)) {
        for (name, blow) in BLOWS {
            let stopped = service.stop().await;
            let records = stopped.records().await;
            // A record that says that a worker has done verified work is dropped, and not mended.
            let Some((value, other)) = records.get(key).zip(records.get(other)) else { continue };
            stopped.set(key, blow(value.clone(), other.clone())).await;
            stopped.start().await;
            assert!(answers(&service).await == expected, "{key} was {name}");
            assert_eq!(counts(&service).await, (Some(1), Some(0)), "{key} was {name}");
        }
    }
}

#[tokio::test]
async fn any_one_damaged_record_of_the_archive_is_mended_and_changes_no_answer() {
    let service = service_with_a_past().await;
    let expected = answers(&service).await;
    let mut mended = 0;
    for folder in ["blobs/archive", "blobs/archive/copy"].map(|folder| service.disk(folder)) {
        for pair in [[0, 1].map(|batch| key::job("alice", batch)), [0, 1].map(key::receipt)] {
            let files = pair.clone().map(|record| folder.join(record));
            let [value, other] = files.each_ref().map(|file| fs::read(file).unwrap());
            for (name, blow) in BLOWS {
                match blow(value.clone(), other.clone()) {
                    Some(damaged) => fs::write(&files[0], damaged).unwrap(),
                    None => fs::remove_file(&files[0]).unwrap(),
                }
                assert!(answers(&service).await == expected, "{} was {name}", pair[0]);
                assert!(fs::read(&files[0]).unwrap() == value, "{} stays {name}", pair[0]);
                mended += 1;
            }
        }
    }
    assert_eq!(counts(&service).await, (Some(mended), Some(0)));

    // With both copies of every statement damaged, it is proved again, to the same bytes.
    for folder in ["blobs/archive/statement/alice", "blobs/archive/copy/statement/alice"] {
        for file in fs::read_dir(service.disk(folder)).unwrap().map(|file| file.unwrap().path()) {
            fs::write(&file, BLOWS[0].1(fs::read(&file).unwrap(), Vec::new()).unwrap()).unwrap();
        }
    }
    service.submit(BATCHES, 0).await.unwrap();
    assert_eq!(service.proved(BATCHES, 0).await, service.proved(0, 0).await);
}

#[tokio::test]
async fn any_two_records_that_are_lost_with_their_copies_are_mended_and_change_no_answer() {
    let service = service_with_a_past().await;
    let expected = answers(&service).await;
    let stopped = service.stop().await;
    let mut keys: Vec<_> = stopped.records().await.into_keys().collect();
    keys.retain(|key| !key.starts_with("copy/") && key != "deployment");
    stopped.start().await;
    for pair in keys.windows(2) {
        service.cluster.leader().await.unwrap();
        let stopped = service.stop().await;
        for (key, left) in pair.iter().zip([None, Some(vec![1])]) {
            stopped.set(key, left.clone()).await;
            stopped.set(&format!("copy/{key}"), left).await;
        }
        stopped.start().await;
        assert!(answers(&service).await == expected, "{pair:?} were lost");
        assert_eq!(counts(&service).await.1, Some(0));
    }
}

#[tokio::test]
async fn a_lost_verdict_comes_back_with_its_number_and_its_ban() {
    let service = service_with_a_past().await;
    let operator = service.cluster.operator().unwrap();
    let first = operator.verdicts(0).await.unwrap().remove(0);
    let (stopped, workers) = (service.stop().await, service.cluster.fleet.workers());
    let verdict = key::verdict(0, workers[0].address);
    for key in [verdict.clone(), format!("copy/{verdict}")] {
        stopped.set(&key, Some(vec![1])).await;
    }
    workers[1].process.kill();
    workers[0].process.restart().unwrap();
    stopped.start().await;
    eventually("the convict's being turned away", async || !workers[0].process.is_running()).await;
    let listed = operator.workers().await.unwrap();
    assert!(
        listed.iter().any(|w| (w.address, w.state) == (workers[0].address, WorkerState::Faulty))
    );

    service.cluster.fleet.add(rogue("malformed")).unwrap();
    let witness = service.witness(BATCHES);
    service.alice.submit(service.circuit, BATCHES, &witness, by(<_>::default())).await.unwrap();
    eventually("a verdict", async || !operator.verdicts(1).await.unwrap().is_empty()).await;
    let [old, next] = &operator.verdicts(0).await.unwrap()[..] else { panic!("there are two") };
    assert_eq!((next.number, next.worker), (1, service.cluster.fleet.workers()[2].address));
    assert_eq!(*old, first);
    for verdict in [old, next] {
        operator.evidence(verdict.evidence).await.unwrap();
    }
    assert_eq!(counts(&service).await, (Some(1), Some(0)));
}

/// It is lost as one is that format 6 had lost, and it is the last of the feed.
#[tokio::test]
async fn the_feed_stops_at_a_lost_verdict_until_it_is_given_up_and_its_ban_stays() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (fleet, operator) = (&service.cluster.fleet, service.cluster.operator().unwrap());
    let convict_one = async |number| {
        fleet.add(rogue("malformed")).unwrap();
        eventually("a verdict", async || !operator.verdicts(number).await.unwrap().is_empty())
            .await;
    };
    let page = async || {
        let page = service.get("operator", "/v1/verdicts").await.ok();
        Vec::from_iter(page.as_array().unwrap().iter().map(|it| it["number"].as_u64().unwrap()))
    };
    service.submit(0, 0).await.unwrap();
    convict_one(0).await;
    convict_one(1).await;
    let (stopped, convict) = (service.stop().await, fleet.workers()[1].address);
    stopped.forge(&key::verdict(1, convict), Vec::new()).await.unwrap();
    stopped.start().await;
    assert_eq!(page().await, [0]);
    assert_eq!(service.get("operator", "/v1/verdicts?from=1").await.refusal(), "503 unavailable");

    restore_with_loss(&service, service.stop().await).await;
    convict_one(2).await;
    assert_eq!(page().await, [0, 2]);
    let listed = operator.workers().await.unwrap();
    assert!(listed.iter().any(|it| (it.address, it.state) == (convict, WorkerState::Faulty)));
    assert_eq!(counts(&service).await.1, Some(0));
}

#[tokio::test]
async fn a_job_whose_journal_is_damaged_starts_a_fresh_run() {
    let service = Service::start(Shape { workers: 0, log_chunk: 9, ..SMALL }).await;
    service.cluster.fleet.add(rogue("wait:300")).unwrap();
    for (batch, (name, blow)) in (0..).zip(BLOWS) {
        service.submit(batch, batch).await.unwrap();
        let passed = async || service.alice.status(batch).await.unwrap().barriers_passed;
        eventually("two barriers", async || passed().await >= 2).await;
        let stopped = service.stop().await;
        let mut entries = stopped.records().await;
        entries.retain(|key, _| key.starts_with("entry/"));
        let ((last, value), (_, other)) =
            (entries.pop_last().unwrap(), entries.pop_last().unwrap());
        stopped.set(&last, blow(value, other)).await;
        // Or its copy, or the latest mark, would mend it.
        stopped.set(&format!("copy/{last}"), Some(vec![0])).await;
        for mark in stopped.blobs.list("deployment").await.unwrap() {
            stopped.blobs.put(&mark, "damaged".into()).await.unwrap();
        }
        stopped.start().await;

        let job = service.settled(batch).await;
        assert_eq!((job.state, job.tries), (JobState::Published, 1), "{name}: {job:?}");
        service.proved(batch, batch).await;
        // What can still be read of the first run is on a receipt of its own.
        service.await_receipts(2 * (batch as usize + 1)).await;
    }
    let operator = service.cluster.operator().unwrap();
    for pair in operator.receipts(0).await.unwrap().chunks(2) {
        let [first, second] = [0, 1].map(|run| &pair[run].receipt.receipt);
        assert!(first.run != second.run && !first.proved && !first.workers.is_empty());
    }
    assert_eq!(operator.verdicts(0).await.unwrap(), []);
}

/// As an operator might, from a snapshot, for a record whose copies are both damaged.
#[tokio::test]
async fn a_record_that_is_sound_but_old_changes_no_answer() {
    let service = service_with_a_past().await;
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    service.submit(BATCHES, BATCHES).await.unwrap();
    let stopped = service.stop().await;
    let old = stopped.records().await;
    stopped.start().await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.submit(BATCHES + 1, BATCHES + 1).await.unwrap();
    service.await_receipts(BATCHES as usize + 2).await;
    let archived = service.disk("blobs/archive").join(key::job("alice", 3));
    eventually("the archive", async || archived.exists()).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let expected = answers(&service).await;

    for key in [key::job("alice", BATCHES), key::floor("alice")] {
        let (copy, stopped) = (format!("copy/{key}"), service.stop().await);
        let latest = stopped.records().await;
        assert!(latest[&key] != old[&key], "{key} has not changed");
        stopped.set(&key, Some(old[&key].clone())).await;
        stopped.start().await;
        assert!(answers(&service).await == expected, "one copy of {key} was old");

        for other in [vec![0], old[&copy].clone()] {
            let stopped = service.stop().await;
            stopped.set(&key, Some(old[&key].clone())).await;
            stopped.set(&copy, Some(other)).await;
            stopped.start().await;
            assert!(answers(&service).await == expected, "no copy of {key} was the latest");
        }
    }

    let stopped = service.stop().await;
    for key in [key::job("alice", BATCHES), key::floor("alice"), key::receipt_count()] {
        for key in [format!("copy/{key}"), key] {
            stopped.set(&key, Some(old[&key].clone())).await;
        }
    }
    stopped.start().await;
    assert!(answers(&service).await == expected, "three records were old");
}
