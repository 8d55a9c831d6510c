//! Circuits that are registered for many witnesses.

use std::fs;

use shardproof_circuit::Witness;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{CircuitInfo, Error, RegisterOptions, Slicing};
use shardproof_coordinator::keys;
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{ErrorCode, FailureCode};
use shardproof_prover::Scheme;

use crate::service::{SMALL, Service, Shape, code, eventually};

/// Its setup has 256 slots for a circuit of 2^8 rows.
const ROOMY: Shape = Shape { log_gates: 16, log_chunk: 14, ..SMALL };

impl Service {
    /// Alice's circuit has two ranges, and is registered for so many witnesses.
    pub async fn stacked(shape: Shape, witnesses: u16) -> (Self, CircuitInfo) {
        let mut service = Self::start(Shape { scheme: Scheme::Powers, ..shape }).await;
        service.generator = Generator::new(Kind::Random, 200, 1).unwrap();
        service.generator.write_circuit(service.folder.path("small")).unwrap();
        let info = service.register_for(witnesses, 1 << 7).await.unwrap();
        service.circuit = info.id;
        (service, info)
    }

    pub async fn register_for(
        &self,
        witnesses: u16,
        chunk_size: u64,
    ) -> Result<CircuitInfo, Error> {
        self.register_wide(witnesses, None, chunk_size).await
    }

    async fn register_wide(
        &self,
        witnesses: u16,
        width: Option<u8>,
        chunk_size: u64,
    ) -> Result<CircuitInfo, Error> {
        let options = RegisterOptions {
            witnesses: Some(witnesses),
            width,
            chunk_size: Some(chunk_size),
            scheme: None,
        };
        self.alice.register_with(&self.folder.path("small"), options, |_| {}).await
    }
}

#[tokio::test]
async fn one_key_proves_any_batch_every_way_and_the_work_follows_its_witnesses() {
    let (service, info) = Service::stacked(ROOMY, 300).await;
    assert!(info.slots == 256 && info.max_witnesses >= 300, "{info:?}");
    let counts = [300, 299, 257, 1, 3, 256];
    for ((batch, count), slicing) in (0..).zip(counts).zip(Slicing::ALL.repeat(2)) {
        let statements = Vec::from_iter(0..count);
        service.submit_all(batch, &service.witnesses(&statements), slicing).await;
        service.proved_all(batch, &statements).await;
        assert_eq!(service.settled(batch).await.attempts, 1);
    }
    let market = service.impatient("market");
    eventually("six receipts", async || market.receipts(0).await.unwrap().len() == 6).await;
    for entry in market.receipts(0).await.unwrap() {
        let receipt = entry.receipt.receipt;
        let lines = receipt.workers.iter().flat_map(|it| &it.lines);
        let chunks = lines.filter(|it| it.barrier == 0 && it.credit.is_earned()).count() as u64;
        let (paid, sent) = (chunks * receipt.chunk_rows / 256, counts[receipt.batch as usize]);
        assert!((sent..=sent * 4 / 3).contains(&paid), "{paid} witnesses are paid for {sent}");
    }
}

#[tokio::test]
async fn the_first_wrong_one_of_hundreds_is_named_alike_every_way() {
    let (service, _) = Service::stacked(Shape { workers: 0, ..ROOMY }, 300).await;
    let mut files = service.witnesses(&Vec::from_iter(0..300));
    for (statement, value) in [(270, 190), (280, 9)] {
        let mut bytes = service.witness_bytes(statement);
        bytes[Witness::HEADER_BYTES as usize + 32 * value] ^= 1;
        files[statement as usize] = service.file(&format!("broken-{statement}"), &bytes);
    }
    for slicing in Slicing::ALL {
        let job = service.submit_all(0, &files, slicing).await;
        let failure = job.failure.unwrap();
        assert_eq!((failure.code, job.tries), (FailureCode::UnsatisfiedWitness, 1));
        assert!(failure.reason.starts_with("witness 270 "), "{}", failure.reason);
    }
}

#[tokio::test]
async fn more_witnesses_than_fit_are_refused_at_registration() {
    let (service, info) = Service::stacked(Shape { workers: 0, ..SMALL }, 128).await;
    assert_eq!((info.slots, info.max_witnesses), (2, 128));
    for witnesses in [0, 129, 4097] {
        assert_eq!(code(service.register_for(witnesses, 1 << 7).await), ErrorCode::BadRequest);
    }
    let alone = service.register_for(1, 1 << 7).await.unwrap();
    assert!(alone.slots == 1 && alone.id != info.id);
}

#[tokio::test]
async fn a_recut_and_a_mended_key_keep_their_slots_under_a_larger_setup() {
    let (service, info) = Service::stacked(Shape { workers: 0, log_gates: 10, ..SMALL }, 16).await;
    let (key, statements) = (service.alice.verifying_key(info.id).await.unwrap(), [0, 1, 2, 3, 4]);
    let coordinator = &service.cluster.coordinators[0].process;
    coordinator.kill();
    service.folder.run(0, "setup --gates 2^12 --scheme powers --insecure-seed 1 --out larger");
    fs::rename(service.folder.path("larger"), service.folder.path("srs")).unwrap();
    for blob in [keys::key, keys::cut_key_copy].map(|name| name(info.cut_key.unwrap())) {
        fs::remove_file(service.blob(&blob)).unwrap();
    }
    coordinator.restart().unwrap();

    assert_eq!(service.register_for(16, 1 << 7).await.unwrap(), info);
    let recut = service.register_for(16, 1 << 6).await.unwrap();
    assert!(recut.id != info.id && service.alice.verifying_key(recut.id).await.unwrap() == key);
    assert_eq!((info.slots, service.register_for(15, 1 << 7).await.unwrap().slots), (4, 16));
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.submit_all(0, &service.witnesses(&statements), Slicing::Auto).await;
    service.proved_all(0, &statements).await;
}

#[tokio::test]
async fn a_width_gives_a_key_of_its_own_which_outlasts_loss_retirement_and_a_recut() {
    let (mut service, narrow) = Service::stacked(Shape { log_gates: 12, ..SMALL }, 16).await;
    let info = service.register_wide(16, Some(4), 1 << 7).await.unwrap();
    assert_eq!((narrow.slots, info.slots), (16, 4));
    assert_eq!(service.register_wide(16, Some(1), 1 << 7).await.unwrap(), narrow);
    assert_eq!(service.register_wide(16, Some(5), 1 << 7).await.unwrap(), info);
    for width in [0, 65] {
        assert_eq!(
            code(service.register_wide(16, Some(width), 1 << 7).await),
            ErrorCode::BadRequest
        );
    }
    let key = service.alice.verifying_key(info.id).await.unwrap();

    let coordinator = &service.cluster.coordinators[0].process;
    coordinator.kill();
    for blob in [keys::key, keys::cut_key_copy].map(|name| name(info.cut_key.unwrap())) {
        fs::remove_file(service.blob(&blob)).unwrap();
    }
    coordinator.restart().unwrap();
    assert_eq!(service.register_wide(16, Some(4), 1 << 7).await.unwrap(), info);
    service.alice.retire(info.id).await.unwrap();
    assert_eq!(service.register_wide(16, Some(4), 1 << 7).await.unwrap(), info);
    let recut = service.register_wide(16, Some(4), 1 << 6).await.unwrap();
    assert!(recut.id != info.id && service.alice.verifying_key(recut.id).await.unwrap() == key);
    assert_eq!(service.register_for(16, 1 << 7).await.unwrap(), narrow);

    service.circuit = info.id;
    for ((batch, count), slicing) in (0..).zip([16, 4, 9]).zip(Slicing::ALL.repeat(2)) {
        let statements = Vec::from_iter(0..count);
        service.submit_all(batch, &service.witnesses(&statements), slicing).await;
        service.proved_all(batch, &statements).await;
    }
}
