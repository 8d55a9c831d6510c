//! Batches of several witnesses.

use std::path::PathBuf;

use serde_json::json;
use shardproof_circuit::Witness;
use shardproof_client::Slicing;
use shardproof_protocol::api::{ErrorCode, FailureCode, JobState, JobStatus, SliceName};
use shardproof_verifier::{Proof, parse_public, verify};

use crate::service::{MIXED, SMALL, Service, Shape, by, code, eventually, names};

impl Service {
    pub fn witnesses(&self, statements: &[u64]) -> Vec<PathBuf> {
        statements.iter().map(|&statement| self.witness(statement)).collect()
    }

    pub fn publics(&self, statements: &[u64]) -> Vec<String> {
        statements.iter().flat_map(|&statement| self.public(statement)).collect()
    }

    pub async fn submit_all(&self, batch: u64, files: &[PathBuf], slicing: Slicing) -> JobStatus {
        self.alice.submit_all(self.circuit, batch, files, by(slicing)).await.unwrap().job
    }

    async fn open_all(&self, batch: u64, statements: &[u64]) -> String {
        let (witnesses, public) = (statements.len(), self.publics(statements));
        let new = json!({ "batch": batch, "circuit": self.circuit, "witnesses": witnesses, "public": public });
        let opened = self.call("alice", "POST /v1/uploads", new.to_string()).await.ok();
        format!("/v1/uploads/{}", opened["upload"]["id"].as_str().unwrap())
    }

    async fn all_slices(&self, statements: &[u64]) -> Vec<(SliceName, Vec<u8>)> {
        let mut all = Vec::new();
        for (witness, file) in (0..).zip(self.witnesses(statements)) {
            let slices = self.slices(&file).await.into_iter();
            all.extend(slices.map(|(name, bytes)| (SliceName { witness, ..name }, bytes)));
        }
        all.sort_by_key(|(name, _)| name.chunk);
        all
    }

    pub async fn proved_all(&self, batch: u64, statements: &[u64]) -> Vec<u8> {
        let job = self.settled(batch).await;
        let count = statements.len() as u16;
        assert_eq!((job.state, job.witnesses), (JobState::Published, Some(count)), "{job:?}");
        let published = self.alice.proof(batch).await.unwrap();
        assert_eq!((published.witnesses, &published.public), (count, &self.publics(statements)));
        let key = self.alice.verifying_key(self.circuit).await.unwrap();
        let proof = Proof::from_bytes(&key, &published.proof).unwrap();
        verify(&key, &parse_public(&published.public).unwrap(), &proof).unwrap();
        published.proof
    }
}

#[tokio::test]
async fn a_statement_is_its_witnesses_in_order_and_all_of_them_are_credited() {
    let service = Service::start(SMALL).await;
    let all: Vec<_> = (0..64).collect();
    let batches = [&[0, 1, 2][..], &[2, 1, 0], &[0, 1], &[0], &[0, 0], &all];
    for ((batch, statements), slicing) in (0..).zip(batches).zip(Slicing::ALL.repeat(2)) {
        service.submit_all(batch, &service.witnesses(statements), slicing).await;
        service.proved_all(batch, statements).await;
        assert_eq!(service.settled(batch).await.attempts, 1, "{statements:?} is new");
    }
    let again = service.submit_all(6, &service.witnesses(batches[0]), Slicing::Auto).await;
    assert_eq!(again.attempts, 0);
    assert_eq!(service.proved_all(6, batches[0]).await, service.proved_all(0, batches[0]).await);
    assert_eq!(code(service.submit(0, 0).await), ErrorCode::Conflict);

    let market = service.impatient("market");
    eventually("six receipts", async || market.receipts(0).await.unwrap().len() == 6).await;
    for entry in market.receipts(0).await.unwrap() {
        let receipt = entry.receipt.receipt;
        let witnesses = batches[receipt.batch as usize].len() as u64;
        assert_eq!(receipt.chunk_rows, witnesses << SMALL.log_chunk);
    }
}

#[tokio::test]
async fn the_first_wrong_witness_is_named_alike_every_way() {
    let service = Service::start(SMALL).await;
    let broken = |statement, value: usize| {
        let mut bytes = service.witness_bytes(statement);
        bytes[Witness::HEADER_BYTES as usize + 32 * value] ^= 1;
        service.file(&format!("broken-{statement}.wtns"), &bytes)
    };
    // The last one's flaw is in an earlier chunk, so slicing all together meets it first.
    let files = [service.witness(0), broken(1, 303), broken(2, 9)];
    for slicing in Slicing::ALL {
        let job = service.submit_all(0, &files, slicing).await;
        let failure = job.failure.unwrap();
        assert_eq!((failure.code, job.tries), (FailureCode::UnsatisfiedWitness, 1));
        let reason = failure.reason;
        assert!(reason.starts_with("witness 1 ") && reason.contains("300"), "{reason}");
    }
    service.submit_all(0, &service.witnesses(&[0, 1, 2]), Slicing::Auto).await;
    service.proved_all(0, &[0, 1, 2]).await;
}

#[tokio::test]
async fn a_tenant_that_swaps_or_leaves_out_slices_gets_no_proof_and_nobody_is_blamed() {
    let service = Service::start(SMALL).await;
    let submit = async |upload: &str, slices: &[_]| {
        let body =
            json!({ "public": service.publics(&[0, 1]), "witness": { "slices": names(slices) } });
        service.call("alice", &format!("POST {upload}/submit"), body.to_string()).await
    };
    let (own, swapped) = (service.all_slices(&[0, 1]).await, service.all_slices(&[1, 0]).await);
    for slices in [swapped.clone(), [&own[..10], &swapped[10..12], &own[12..]].concat()] {
        let upload = service.open_all(0, &[0, 1]).await;
        service.put_slices(&upload, &slices).await.ok();
        let first_only: Vec<_> = slices.iter().step_by(2).cloned().collect();
        assert_eq!(submit(&upload, &first_only).await.refusal(), "400 bad_request");
        let third = (SliceName::of(0, 2, b"third"), b"third".to_vec());
        assert_eq!(service.put_slices(&upload, &[third]).await.refusal(), "400 bad_request");
        submit(&upload, &slices).await.ok();
        let failure = service.settled(0).await.failure.unwrap();
        assert_eq!(failure.code, FailureCode::InconsistentWitness, "{failure:?}");
    }
    assert_eq!(service.impatient("operator").verdicts(0).await.unwrap(), []);

    for (witnesses, statements) in [(0, &[][..]), (65, &[0; 65]), (2, &[0]), (1, &[0, 1])] {
        let public = service.publics(statements);
        let new = json!({ "batch": 1, "circuit": service.circuit, "witnesses": witnesses, "public": public });
        let refused = service.call("alice", "POST /v1/uploads", new.to_string()).await;
        assert_eq!(refused.refusal(), "400 bad_request", "{witnesses}");
    }
}

#[tokio::test]
async fn every_witness_counts_against_the_storage_quota() {
    // The keys count as 2.2 MiB, and a witness as 0.8.
    let service =
        Service::start(Shape { workers: 0, flags: "--storage-quota-mib 5", ..MIXED }).await;
    let files = service.witnesses(&[0, 1, 2, 3, 4, 5]);
    let refused = service.alice.submit_all(service.circuit, 1, &files, by(Slicing::Auto)).await;
    assert_eq!(code(refused), ErrorCode::Forbidden);
    service.submit_all(1, &files[..2], Slicing::Auto).await;
}

#[tokio::test]
async fn uploads_and_runs_outlive_their_leader() {
    let service = Service::start(Shape { coordinators: 3, workers: 0, ..MIXED }).await;
    service.submit_all(0, &service.witnesses(&[5, 6, 7]), Slicing::Direct).await;
    let (sliced, slices) = (service.open_all(1, &[0, 1]).await, service.all_slices(&[0, 1]).await);
    let early = [&slices[1..2], &slices[5..6]].concat();
    service.put_slices(&sliced, &early).await.ok();

    service.cluster.leader().await.unwrap().process.kill();
    assert_eq!(service.get("alice", &sliced).await.ok()["slices"], names(&early));
    service.put_slices(&sliced, &slices).await.ok();
    let body =
        json!({ "public": service.publics(&[0, 1]), "witness": { "slices": names(&slices) } });
    service.call("alice", &format!("POST {sliced}/submit"), body.to_string()).await.ok();

    let plain = service.open_all(2, &[2, 3]).await;
    let files = [service.witness_bytes(2), service.witness_bytes(3)].concat();
    let half = files.len() / 2;
    for part in [0, half - 1, half, half + 100, files.len()].windows(2) {
        let request = format!("PUT {plain}/witness?offset={}", part[0]);
        let answer = service.call("alice", &request, &files[part[0]..part[1]]).await.ok();
        assert_eq!(answer.get("job").is_some(), part[1] == files.len());
    }
    service.cluster.fleet.add(vec![shardproof_lab::cluster::Role::Worker; 2]).unwrap();
    for (batch, statements) in (0..).zip([&[5, 6, 7][..], &[0, 1], &[2, 3]]) {
        service.proved_all(batch, statements).await;
    }
}

#[tokio::test]
async fn the_commands_take_several_witnesses_and_write_their_inputs_apart() {
    let service = Service::start(SMALL).await;
    let (url, token) = (&service.cluster.urls()[0], service.token("alice"));
    let run = |command: &str| {
        service.folder.run(0, &format!("{command} --url {url} --token {token} --cache cache"))
    };
    service.witnesses(&[0, 1]);
    run("register --circuit circuit --key key");
    run(&format!(
        "submit --circuit {} --batch 0 --witness 0.wtns --witness 1.wtns",
        service.circuit
    ));
    run("proof --batch 0 --wait --proof proof --public public");
    let public = std::fs::read_to_string(service.folder.path("public")).unwrap();
    assert_eq!(public, json!([service.public(0), service.public(1)]).to_string());
    service.folder.run(0, "verify --key key --proof proof --public public");
    let flat = json!(service.alice.proof(0).await.unwrap().public);
    service.file("flat", flat.to_string().as_bytes());
    service.folder.run(0, "verify --key key --proof proof --public flat");
}

/// On a store that never syncs, since a slow write rightly goes through the leader.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_slices_of_a_batch_share_one_blob_and_workers_read_their_own_ranges_of_it() {
    let site = crate::lone::OnS3::start(Shape { workers: 0, ..MIXED }).await;
    let (service, statements) = (&site.service, [0, 1, 2, 3, 4, 5]);
    service.submit_all(0, &service.witnesses(&statements), Slicing::Direct).await;
    let (_, blobs) = site.config.open().await.unwrap();
    assert_eq!(blobs.list(shardproof_coordinator::keys::UPLOADS).await.unwrap().len(), 1);

    service.cluster.fleet.add(vec![shardproof_lab::cluster::Role::Worker]).unwrap();
    service.proved_all(0, &statements).await;
    let log = std::fs::read_to_string(service.cluster.fleet.workers()[0].process.log()).unwrap();
    assert!(!log.contains("cannot read the blob store"), "{log}");
}
