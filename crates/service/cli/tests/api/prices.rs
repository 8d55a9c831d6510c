//! Work is priced before it is accepted, whatever a circuit's rows are like.

use std::path::PathBuf;

use serde_json::json;
use shardproof_circuit::{CircuitWriter, Row};
use shardproof_client::SubmitOptions;
use shardproof_protocol::api::{ErrorCode, JobState};
use shardproof_relation::{Columns, Definition, Expr};
use shardproof_verifier::Fr;

use crate::bad_input::r1cs;
use crate::service::{SMALL, Service, Shape, code};

const LONG: Shape = Shape { log_gates: 13, log_chunk: 13, workers: 1, ..SMALL };

/// Rows of these columns that require nothing. The one public input is the whole witness.
fn idle(service: &Service, columns: Columns, rows: usize) -> PathBuf {
    let mut writer = CircuitWriter::new(Definition::new(columns).finish().unwrap(), 1, 2).unwrap();
    let (fixed, mut cells) = (vec![Fr::from(0); columns.fixed], vec![0; columns.cells()]);
    for row in 0..rows {
        cells[0] = u32::from(row == 0);
        writer.push(Row { fixed: &fixed, cells: &cells }).unwrap();
    }
    writer.finish().unwrap().write_to(service.folder.path("idle")).unwrap();
    service.folder.path("idle")
}

#[tokio::test]
async fn a_batch_whose_chunk_no_process_could_hold_is_refused_at_once() {
    let service = Service::start(LONG).await;
    let file = idle(&service, Columns { fixed: 0, wired: 1, local: 126 }, 1 << 13);
    let info = service.alice.register(&file, Some(1 << 13), |_| {}).await.unwrap();
    let open = async |witnesses: u16| {
        let public = vec!["1"; witnesses.into()];
        let new =
            json!({ "batch": 0, "circuit": info.id, "witnesses": witnesses, "public": public });
        service.call("alice", "POST /v1/uploads", new.to_string()).await
    };
    // Its slices alone could take two gigabytes.
    let refused = open(64).await;
    assert_eq!(refused.refusal(), "400 bad_request");
    assert!(refused.text().contains("MiB of memory for one chunk"), "{}", refused.text());
    assert_eq!(open(info.max_witnesses + 1).await.refusal(), "400 bad_request");
    open(info.max_witnesses).await.ok();
}

#[tokio::test]
async fn a_chunk_that_is_too_dear_is_cut_smaller() {
    let service = Service::start(LONG).await;
    let file = idle(&service, Columns { fixed: 0, wired: 1, local: 511 }, 1 << 13);
    let register = async |size| service.alice.register(&file, Some(size), |_| {}).await.unwrap();
    // In one chunk, a slice could be larger than all that a tenant may have under way.
    let info = register(1 << 13).await;
    assert_eq!(info.log_chunk, 12);
    assert_eq!([register(1 << 13).await.id, register(1 << 12).await.id], [info.id; 2]);
    let witness = shardproof_circuit::Witness::from_values(&[Fr::from(7)]).to_bytes();
    let witness = service.file("idle.wtns", &witness);
    service.alice.submit(info.id, 0, &witness, SubmitOptions::default()).await.unwrap();
    assert_eq!(service.settled(0).await.state, JobState::Published);
}

#[tokio::test]
async fn a_cut_whose_key_would_fill_the_leader_is_refused_with_a_size_that_fits() {
    let service = Service::start(Shape { workers: 0, ..LONG }).await;
    let file = idle(&service, Columns { fixed: 256, wired: 64, local: 0 }, 1 << 11);
    let refused = service.alice.register(&file, Some(1), |_| {}).await;
    assert!(format!("{refused:?}").contains("use a chunk size of 2^1 or more"), "{refused:?}");
    assert_eq!(code(refused), ErrorCode::BadRequest);
    service.alice.register(&file, None, |_| {}).await.unwrap();
}

/// A service with no worker, and how many live batches fill Alice's quota.
async fn full_of_live_jobs() -> (Service, u64) {
    let service =
        Service::start(Shape { flags: "--storage-quota-mib 1", workers: 0, ..SMALL }).await;
    let mut batches = 0;
    let impatient = service.impatient("alice");
    let options = SubmitOptions::default;
    while impatient
        .submit(service.circuit, batches, &service.witness(batches), options())
        .await
        .is_ok()
    {
        batches += 1;
    }
    (service, batches)
}

#[tokio::test]
async fn a_refusal_for_want_of_room_does_not_outlast_its_cause() {
    let (service, batches) = full_of_live_jobs().await;
    // A cancelled job keeps its witness, and frees no room by itself.
    for batch in 0..batches {
        service.alice.cancel(batch).await.unwrap();
    }
    let file = service.folder.path("circuit");
    assert_eq!(code(service.alice.register(&file, Some(16), |_| {}).await), ErrorCode::Forbidden);
    for batch in 0..batches {
        service.alice.skip(batch).await.unwrap();
    }
    service.alice.register(&file, Some(16), |_| {}).await.unwrap();
}

#[tokio::test]
async fn a_registration_waits_for_the_room_that_live_jobs_will_free() {
    let (service, batches) = full_of_live_jobs().await;
    let free = async {
        let log = || crate::lone::log(&service.cluster.coordinators[0]);
        let is_waiting = async || log().contains("a registration waits for room");
        crate::service::eventually("its wait", is_waiting).await;
        for batch in 0..batches {
            service.alice.cancel(batch).await.unwrap();
            service.alice.skip(batch).await.unwrap();
        }
    };
    let file = service.folder.path("circuit");
    tokio::join!(service.alice.register(&file, Some(16), |_| {}), free).0.unwrap();
}

#[tokio::test]
async fn key_generation_takes_little_memory_whatever_the_file() {
    let service = Service::start(Shape { log_gates: 15, log_chunk: 13, workers: 0, ..SMALL }).await;
    let status = format!("/proc/{}/status", service.cluster.coordinators[0].process.id().unwrap());
    let peak_mib = || {
        let status = std::fs::read_to_string(&status).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    // Each row is of its own kind, and has a slope for each of the gates.
    let mut definition = Definition::new(Columns { fixed: 2, wired: 1, local: 0 });
    (0..1024).for_each(|_| _ = definition.gate("off", Expr::fixed(0) * Expr::cell(0)));
    let mut writer = CircuitWriter::new(definition.finish().unwrap(), 1, 2).unwrap();
    for row in 0..1 << 15 {
        writer.push(Row { fixed: &[0, row].map(Fr::from), cells: &[1] }).unwrap();
    }
    let (file, before) = (service.folder.path("kinds"), peak_mib());
    writer.finish().unwrap().write_to(&file).unwrap();
    service.alice.register(&file, Some(1 << 15), |_| {}).await.unwrap();
    assert!(peak_mib() < before + 400, "{} MiB, and {before} before", peak_mib());

    let long = service.file("long.r1cs", &r1cs(1 << 20, 0));
    let refusal = service.alice.register(&long, None, |_| {}).await.unwrap_err();
    assert!(refusal.to_string().contains("shardproof convert"), "{refusal}");
}
