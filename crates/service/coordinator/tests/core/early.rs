//! Steps that workers do while a witness arrives are paid once, however its upload ends.

use std::collections::BTreeSet;

use shardproof_coordinator::{
    keys,
    ledger::{FinishedUpload, Prior},
    proving::Work,
    records::{Cause, Manifest, Statement, Stored},
    storing::StoredValue,
    task_error::TaskError,
    time::SECOND,
};
use shardproof_digest::Digest;
use shardproof_protocol::{Id, api::Receipt};
use shardproof_verifier::format_public;

use crate::rig::{CIRCUIT, slices};
use crate::service::{CHUNKS, Script, Service, truth};

/// Of the upload's chunks.
const ARRIVED: u32 = 5;

/// A service whose first job has been cancelled, and has its receipt.
async fn idle() -> Service {
    let mut service = Service::start(4).await;
    service.core.ledger(|it| it.cancel("tenant", 0)).unwrap();
    service.run(SECOND, truth).await;
    service
}

fn open(service: &mut Service) -> Id {
    let public = service.cut.public.clone();
    let (statement, prior) = (Statement::new(CIRCUIT, 1, &public), Prior::default());
    service
        .core
        .ledger(|it| it.open("tenant", 1, statement, public, None, &prior))
        .unwrap()
        .unwrap()
}

async fn store(service: &mut Service, upload: Id, chunks: u32) {
    for (number, slice) in (0..chunks).zip(slices(&service.cut)) {
        let (pack, bytes) = (keys::pack(upload, slice.pack), &service.cut.slices[number as usize]);
        service.resources.blobs.put(&pack, bytes.clone().into()).await.unwrap();
        service.core.ledger(|it| it.slice_stored(upload, number, slice));
    }
}

/// Workers have answered for the chunks that have arrived.
async fn begun(script: Script) -> (Service, Id) {
    let mut service = idle().await;
    let upload = open(&mut service);
    store(&mut service, upload, ARRIVED).await;
    service.run(SECOND, script).await;
    (service, upload)
}

async fn submit(service: &mut Service, upload: Id) {
    store(service, upload, CHUNKS).await;
    let (public, slices) = (service.cut.public.clone(), slices(&service.cut));
    let log_chunk = service.cut.key.log_chunk;
    let manifest = Manifest { public: format_public(&public), log_chunk, slices: slices.clone() };
    let manifest = Stored::save(&service.resources.blobs, &keys::upload(upload), &manifest).await;
    let witness = Ok((slices, manifest.unwrap()));
    let finished = FinishedUpload { public, digest: Digest::default(), witness };
    service.core.ledger(|it| it.submit("tenant", upload, finished, &Prior::default())).unwrap();
}

/// Those of the upload's batch, once nothing is left to do.
async fn receipts(service: &mut Service) -> Vec<Receipt> {
    service.run(3 * SECOND, truth).await;
    let mut all = service.all_receipts().await;
    all.retain(|it| it.batch == 1);
    assert_eq!(BTreeSet::from_iter(all.iter().map(|it| it.run)).len(), all.len());
    assert!(service.core.keep().journals.is_empty());
    all
}

/// The chunks whose first step the upload's own receipt pays.
fn paid(receipts: &[Receipt], upload: Id) -> Vec<u32> {
    let lines = receipts.iter().filter(|it| it.run == upload).flat_map(|it| &it.workers);
    let lines = lines.flat_map(|it| &it.lines).filter(|it| it.barrier == 0);
    let mut chunks = Vec::from_iter(lines.filter(|it| it.credit.is_earned()).map(|it| it.chunk));
    chunks.sort_unstable();
    chunks
}

#[tokio::test]
async fn early_steps_are_paid_though_their_upload_is_never_submitted() {
    for ending in ["is deleted", "expires", "is found flawed"] {
        let (mut service, upload) = begun(truth).await;
        match ending {
            "is deleted" => service.core.ledger(|it| it.abandon(upload)),
            "expires" => service.now += 901 * SECOND,
            _ => {
                let (public, digest) = (service.cut.public.clone(), Digest::default());
                let witness = Err(Cause::UnsatisfiedWitness.with("its last chunk is wrong"));
                let (flawed, prior) =
                    (FinishedUpload { public, digest, witness }, Prior::default());
                service.core.ledger(|it| it.submit("tenant", upload, flawed, &prior)).unwrap();
            }
        }
        let all = receipts(&mut service).await;
        assert_eq!(paid(&all, upload), Vec::from_iter(0..ARRIVED), "it {ending}");
        assert!(all.len() == 1 && !service.core.keep().uploads.contains(&upload));
    }
}

#[tokio::test]
async fn a_false_early_step_convicts() {
    let (mut service, upload) = begun(|_, it| vec![it.place.chunk.max(1)]).await;
    service.core.ledger(|it| it.abandon(upload));
    let all = receipts(&mut service).await;
    assert!(service.faulty() == 1 && !paid(&all, upload).contains(&0));
}

#[tokio::test]
async fn an_upload_that_becomes_a_job_has_no_receipt_but_its_runs() {
    let (mut service, upload) = begun(truth).await;
    submit(&mut service, upload).await;
    let all = receipts(&mut service).await;
    assert!(all.len() == 1 && all[0].proved);
    assert_eq!(paid(&all, upload), Vec::from_iter(0..CHUNKS));
}

#[tokio::test]
async fn one_that_a_rival_stopped_is_paid_apart_from_the_job_that_it_later_becomes() {
    let (mut service, upload) = begun(truth).await;
    let rival = open(&mut service);
    let (public, witness) = (service.cut.public.clone(), Stored::Inline(Default::default()));
    let witness = Ok((slices(&service.cut), witness));
    let finished = FinishedUpload { public, digest: CIRCUIT, witness };
    service.core.ledger(|it| it.submit("tenant", rival, finished, &Prior::default())).unwrap();
    service.core.ledger(|it| it.cancel("tenant", 1)).unwrap();
    submit(&mut service, upload).await;
    let all = receipts(&mut service).await;
    assert_eq!(paid(&all, upload), Vec::from_iter(0..ARRIVED));
    assert!(all.iter().any(|it| it.proved && it.run != upload));
}

#[tokio::test]
async fn the_next_leader_pays_them_though_their_slices_were_only_in_memory() {
    let mut service = idle().await;
    let upload = open(&mut service);
    for (number, slice) in (0..ARRIVED).zip(slices(&service.cut)) {
        let bytes = service.cut.slices[number as usize].clone();
        service.resources.blobs.hold(&keys::pack(upload, slice.pack), bytes.into());
        service.core.ledger(|it| it.slice_stored(upload, number, slice));
    }
    service.run(SECOND, truth).await;
    service.holds = |task| matches!(task.work, Work::Audit(_));
    service.core.ledger(|it| it.abandon(upload));
    service.run(SECOND, truth).await;
    service.resources.blobs.let_go(&[keys::upload(upload)]);
    service.change_leader();
    assert_eq!(paid(&receipts(&mut service).await, upload), Vec::from_iter(0..ARRIVED));
}

#[tokio::test]
async fn a_bucket_that_takes_no_manifest_keeps_the_upload_for_five_minutes_at_most() {
    for (seconds, is_paid) in [(290, true), (310, false)] {
        let (mut service, upload) = begun(truth).await;
        service.holds = |task| matches!(task.work, Work::KeepEarly(..));
        service.core.ledger(|it| it.abandon(upload));
        service.run(SECOND, truth).await;
        assert!(service.core.keep().uploads.contains(&upload));
        let (task, full) =
            (service.tasks.pop_front().unwrap(), TaskError::Transient("full".into()));
        service.now += seconds * SECOND;
        service.holds = |_| false;
        service.core.at(service.now).proving(|it| it.finished(task, Err(full)));
        assert_eq!(!receipts(&mut service).await.is_empty(), is_paid);
        assert!(!service.core.keep().uploads.contains(&upload));
    }
}

#[tokio::test]
async fn early_steps_that_die_with_their_leader_are_asked_again_and_paid_with_their_job() {
    let (mut service, upload) = begun(truth).await;
    service.change_leader();
    (0..4).for_each(|worker| service.join(worker));
    submit(&mut service, upload).await;
    service.run(10 * SECOND, truth).await;
    assert_eq!(paid(&receipts(&mut service).await, upload), Vec::from_iter(0..CHUNKS));
}

#[tokio::test]
async fn the_answers_at_the_barrier_where_a_witness_is_refused_are_paid() {
    let mut service = idle().await;
    let upload = open(&mut service);
    store(&mut service, upload, ARRIVED).await;
    service.run(SECOND, truth).await;
    let (junk, last) = (crate::rig::packed_alone(b"junk"), CHUNKS - 1);
    service.resources.blobs.put(&keys::pack(upload, junk.pack), "junk".into()).await.unwrap();
    service.core.ledger(|it| it.slice_stored(upload, last, junk));
    service.core.proving(|it| it.give_up(upload, last));
    service.run(SECOND, |_, _| Vec::new()).await;
    assert!(service.core.proving(|it| it.demands().is_empty()), "the run has failed");
    service.core.ledger(|it| it.abandon(upload));
    assert_eq!(paid(&receipts(&mut service).await, upload), Vec::from_iter(0..ARRIVED));
}
