//! Records that are well formed and wrong, as a bug would leave them. No checksum can tell.

use serde::{Serialize, de::DeserializeOwned};
use shardproof_accountable::Head;
use shardproof_coordinator::records::{
    EntryRecord, JobRecord, Manifest, ProofRecord, RunRecord, Stage, Stored, decode, encode, key,
};
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::FailureCode;

use crate::damage::{read, swap};
use crate::service::{SMALL, Service, Shape};

async fn change<T: Serialize + DeserializeOwned>(
    service: &Service,
    key: String,
    change: impl FnOnce(&mut T),
) {
    let mut record = decode(&read(service, &key).await).unwrap();
    change(&mut record);
    swap(service, &key, encode(&record)).await;
}

async fn change_job(service: &Service, batch: u64, to: impl FnOnce(&mut JobRecord)) {
    change(service, key::job("alice", batch), to).await;
}

fn change_inline<T: Serialize + DeserializeOwned>(
    stored: &mut Stored,
    change: impl FnOnce(&mut T),
) {
    let Stored::Inline(bytes) = stored else { panic!("it is in a blob") };
    let mut value = decode(bytes).unwrap();
    change(&mut value);
    *bytes = encode(&value).into();
}

fn change_manifest(job: &mut JobRecord, change: fn(&mut Manifest)) {
    change_inline(job.witness.as_mut().unwrap().manifest.as_mut().unwrap(), change);
}

fn change_proof(job: &mut JobRecord, change: impl FnOnce(&mut ProofRecord)) {
    let Stage::Proved(stored) = &mut job.stage else { panic!("it has no proof") };
    change_inline(stored, change);
}

#[tokio::test]
async fn a_stored_proof_that_is_not_of_its_statement_is_neither_served_nor_adopted() {
    let service = Service::start(SMALL).await;
    let mut proofs = Vec::new();
    for batch in 0..3 {
        service.submit(batch, batch).await.unwrap();
        proofs.push(service.proved(batch, batch).await);
    }
    change_job(&service, 0, |job| change_proof(job, |record| record.proof = proofs[2].clone()))
        .await;
    let foreign = ProofRecord { public: service.public(2), proof: proofs[2].clone() };
    change_job(&service, 1, |job| change_proof(job, |record| *record = foreign)).await;

    for batch in 0..2 {
        let reply = service.get("alice", &format!("/v1/batches/{batch}/proof")).await;
        assert_eq!(reply.refusal(), "503 unavailable");
        assert!(reply.text().contains(&key::job("alice", batch)), "{}", reply.text());
        service.submit(3 + batch, batch).await.unwrap();
        assert_eq!(service.proved(3 + batch, batch).await, proofs[batch as usize]);
        assert_eq!(service.proved(batch, batch).await, proofs[batch as usize]);
    }
    assert_eq!(service.submit(5, 2).await.unwrap().attempts, 0, "a sound proof is adopted");
}

#[tokio::test]
async fn a_proof_that_was_lost_and_made_again_outlasts_its_archiving() {
    let service = Service::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    let lost = Stored::Blob { key: "proofs/lost".into(), digest: Default::default() };
    change_job(&service, 0, |job| job.stage = Stage::Proved(lost)).await;
    // A batch has left the leader's memory once the next is in the archive.
    let archive = async |batch: u64| {
        for later in [batch + 1, batch + 2] {
            service.alice.skip(later).await.unwrap();
            service.await_archive(&key::job("alice", later - 1)).await;
        }
    };
    archive(0).await;
    service.submit(3, 0).await.unwrap();
    service.proved(3, 0).await;
    archive(3).await;
    assert_eq!(service.impatient("alice").proof(0).await.unwrap().proof, proof);
}

/// Poisons batch 0 of two. Returns its failure's code and reason, and how many terms it ended.
async fn poisoned(poison: impl AsyncFnOnce(&Service)) -> (FailureCode, String, usize) {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for batch in 0..2 {
        service.submit(batch, batch).await.unwrap();
    }
    poison(&service).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    let failure = service.settled(0).await.failure.unwrap();
    service.alice.skip(0).await.unwrap();
    service.proved(1, 1).await;
    let log = std::fs::read_to_string(service.cluster.logs().join("coordinator-0.log")).unwrap();
    let ended =
        log.lines().filter(|line| line.contains("not leading") && line.contains("panicked"));
    (failure.code, failure.reason, ended.count())
}

#[tokio::test]
async fn a_witness_that_was_sliced_for_another_cut_fails_its_job_and_ends_no_term() {
    let recut = |manifest: &mut Manifest| {
        manifest.log_chunk += 1;
        manifest.slices.truncate(4);
    };
    let poison =
        async |service: &Service| change_job(service, 0, |job| change_manifest(job, recut)).await;
    let (code, reason, terms) = poisoned(poison).await;
    assert!((code, terms) == (FailureCode::WitnessLost, 0) && reason.contains("2^7"), "{reason}");
}

#[tokio::test]
async fn a_job_that_makes_a_task_panic_fails_and_ends_no_term() {
    let too_few = |job: &mut _| change_manifest(job, |manifest| manifest.slices.truncate(4));
    let first = poisoned(async |service| change_job(service, 0, too_few).await).await;
    let second = poisoned(async |service| {
        let job: JobRecord = decode(&read(service, &key::job("alice", 0)).await).unwrap();
        let overlong = |run: &mut RunRecord| run.outline.schedule.0 = vec![1; 20];
        change(service, key::run(job.run().unwrap()), overlong).await;
    })
    .await;
    for (code, reason, terms) in [first, second] {
        assert!(
            (code, terms) == (FailureCode::Internal, 0) && reason.contains("panicked"),
            "{reason}"
        );
    }
}

#[tokio::test]
async fn a_job_that_makes_the_core_panic_ends_two_terms_and_no_other_job() {
    let in_recovery =
        async |service: &Service| change_job(service, 0, |job| job.witness = None).await;
    // The journal has a barrier with no digests, to which the first reply is compared.
    let at_a_reply = async |service: &Service| {
        let job: JobRecord = decode(&read(service, &key::job("alice", 0)).await).unwrap();
        let (run, stopped) = (job.run().unwrap(), service.stop().await);
        let head = Head::Passed { barrier: 0, answers: Vec::new() };
        let value = encode(&EntryRecord {
            head,
            body: Stored::Inline(Default::default()),
            signatures: None,
            next_query: None,
        });
        stopped.forge(&key::entry(run, 0), value).await;
        stopped.start().await;
    };
    for (code, reason, terms) in [poisoned(in_recovery).await, poisoned(at_a_reply).await] {
        assert_eq!((code, terms), (FailureCode::Internal, 2), "{reason}");
    }
}
