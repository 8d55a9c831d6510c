//! A tenant deletes its old batches, and an operator bounds or removes a tenant.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde_json::json;
use shardproof_circuit::Builder;
use shardproof_client::{Client, Error};
use shardproof_coordinator::keys;
use shardproof_coordinator::records::key;
use shardproof_lab::cluster::{Role, credentials::TOKENS};
use shardproof_protocol::api::{
    Deleted, ErrorCode, JobState, Keeping, SpanMode, SpanRange, SpanSettings, Tokens,
};
use shardproof_verifier::Fr;

use super::{ARCHIVING, FIRST, spans};
use crate::backup::{embedded, restored};
use crate::restoring::{restore, restore_with_loss};
use crate::service::{SMALL, Service, Shape, code, eventually};

/// Where a refusal says to go on.
#[track_caller]
fn next<T: std::fmt::Debug>(answer: Result<T, Error>) -> Option<u64> {
    match answer {
        Err(Error::Api(refusal)) if refusal.code == ErrorCode::Deleted => refusal.next,
        other => panic!("{other:?}"),
    }
}

fn bounds(before_batch: u64, before_span: u64) -> Deleted {
    Deleted { before_batch, before_span }
}

impl Service {
    /// Returns once the first coordinator has read the file again.
    pub async fn edit_tokens(&self, edit: impl FnOnce(&mut Tokens)) {
        let (file, witness) = (self.cluster.credentials.file(TOKENS), Tokens::draw());
        let mut tokens: Tokens = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
        edit(&mut tokens);
        tokens.judges.push(witness.clone());
        fs::write(&file, toml::to_string(&tokens).unwrap()).unwrap();
        let is_read = async || self.get(&witness, "/v1/cells").await.status == 200;
        eventually("the tenants file is read", is_read).await;
    }

    /// The status of a call that opens an upload.
    async fn try_open(&self, batch: u64) -> u16 {
        let new = json!({ "batch": batch, "circuit": self.circuit, "public": self.public(batch) });
        self.call("alice", "POST /v1/uploads", new.to_string()).await.status
    }

    async fn stored_in(&self, folder: &str) -> Vec<String> {
        self.stores().open().await.unwrap().1.list(folder).await.unwrap()
    }

    /// Waits until the bucket has no copy of any of the tenant's jobs below this number.
    async fn await_sweep(&self, tenant: &str, before: u64) {
        let is_swept = async || {
            let first = self.stored_in(&format!("archive/job/{tenant}")).await;
            let second = self.stored_in(&format!("archive/copy/job/{tenant}")).await;
            let number = |key: &String| key.rsplit('/').next().unwrap()[..20].parse::<u64>();
            first.iter().chain(&second).all(|key| number(key).unwrap() >= before)
        };
        eventually("the jobs have left the bucket", is_swept).await;
    }

    /// A circuit whose proofs are too large for a record, and its witness.
    pub fn wide(&self) -> [PathBuf; 2] {
        let mut builder = Builder::new();
        let inputs = Vec::from_iter((1..=120).map(|it| builder.public_input(-Fr::from(it))));
        inputs.into_iter().reduce(|sum, it| builder.add(sum, it));
        let (circuit, witness) = builder.finish().unwrap();
        let files = ["wide", "wide.wtns"].map(|it| self.folder.path(it));
        circuit.write_to(&files[0]).unwrap();
        witness.write_to(&files[1]).unwrap();
        files
    }
}

/// Batches 0 to 3 are archived, 2 and 3 in two generations, and 4 is not.
#[tokio::test]
async fn deleted_batches_say_so_and_their_numbers_are_never_free_again() {
    let service = Service::start(ARCHIVING).await;
    let alice = &service.alice;
    alice.start(FIRST).await.unwrap();
    let old = service.prove_from(FIRST, &[0, 1, 2, 3]).await;
    let late = alice.in_generation(1);
    alice.rewind(FIRST + 2).await.unwrap();
    let new = service.prove_from(FIRST + 2, &[12, 13, 14]).await;
    assert_eq!(alice.deleted().await.unwrap(), bounds(0, 0));
    assert_eq!(code(alice.delete_before(FIRST + 6).await), ErrorCode::Conflict);
    assert_eq!(code(late.delete_before(FIRST + 3).await), ErrorCode::Forked);
    assert_eq!(service.call("alice", "POST /v1/delete", r#"{"before": 1}"#).await.status, 409);
    assert_eq!(alice.proof(FIRST).await.unwrap().proof, old[0]);

    let before = FIRST + 3;
    for asked in [before, before, FIRST + 1] {
        let answer = service.command(0, &format!("delete --before {asked}"));
        assert_eq!(answer, json!(bounds(before, 0)));
    }
    for _ in 0..2 {
        for batch in [0, FIRST, FIRST + 2] {
            let refusals = [
                next(alice.status(batch).await),
                next(alice.proof(batch).await),
                next(alice.proof_in(1, batch).await),
                next(alice.jobs(Some(batch), 9).await),
                next(alice.proofs(batch).await),
                next(service.submit(batch, 0).await),
                next(alice.skip(batch).await),
                next(alice.retry(batch).await),
                next(alice.rewind(batch).await),
            ];
            assert_eq!(refusals, [Some(before); 9]);
        }
        assert_eq!(service.get("alice", "/v1/events?from=0").await.refusal(), "410 deleted");
        assert!(
            alice.proofs(before).await.unwrap().proofs.iter().map(|it| &it.proof).eq(&new[1..])
        );
        assert_eq!(alice.proof_in(1, before).await.unwrap().proof, old[3]);
        assert_eq!(alice.start(FIRST).await.unwrap().number, 2, "a sequencer does so at each boot");
        service.await_sweep("alice", before).await;
        service.restart().await;
    }

    // The latest batch goes too, though it would never have been archived.
    let statement = alice.status(FIRST + 4).await.unwrap().statement.unwrap();
    alice.delete_before(FIRST + 5).await.unwrap();
    assert_eq!(alice.jobs(None, 9).await.unwrap().jobs, []);
    service.await_archive(&key::statement("alice", statement)).await;
    let record = service.blob(&format!("archive/{}", key::statement("alice", statement)));
    let is_bare = async || fs::read(&record).unwrap().len() < 200;
    eventually("its statement has no proof", is_bare).await;
    service.await_sweep("alice", u64::MAX).await;
    assert_eq!(service.prove_from(FIRST + 5, &[0, 14]).await, [old[0].clone(), new[2].clone()]);
    alice.rewind(FIRST + 5).await.unwrap();
    service.await_receipts(9).await;
}

/// Alice's batches 0 and 1 are twins, 2 repeats them, span 0 is batch 2's proof, and Bob has it too.
#[tokio::test]
async fn a_large_proof_goes_with_the_last_job_that_has_it() {
    let service = Service::start(Shape { workers: 0, ..ARCHIVING }).await;
    let ([file, witness], alice, bob) = (service.wide(), &service.alice, service.impatient("bob"));
    let circuit = alice.register(&file, None, |_| ()).await.unwrap().id;
    assert_eq!(bob.register(&file, None, |_| ()).await.unwrap().id, circuit);
    let submit = async |client: &Client, batch| {
        client.submit(circuit, batch, &witness, <_>::default()).await.unwrap()
    };
    for (client, batch) in [(alice, 0), (alice, 1), (&bob, 0)] {
        submit(client, batch).await;
    }
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    assert_eq!(service.settled(1).await.attempts, 0, "they are no twins");
    let proof = alice.proof(0).await.unwrap().proof;
    assert_eq!(submit(alice, 2).await.state, JobState::Published);
    alice.set_spans(SpanSettings { mode: SpanMode::Both, from: Some(2) }).await.unwrap();
    alice.submit_span(0, SpanRange { first: 2, last: 2 }).await.unwrap();
    service.await_place("alice", 1, 0).await;
    bob.wait(0).await.unwrap();
    let copies = async |tenant| service.stored_in(&keys::proofs(tenant)).await.len();
    assert_eq!([copies("alice").await, copies("alice.spans").await], [4, 2]);

    for (before, left) in [(1, 4), (2, 2)] {
        alice.delete_before(before).await.unwrap();
        service.await_sweep("alice", before).await;
        assert_eq!(copies("alice").await, left);
        assert_eq!(alice.proof(before).await.unwrap().proof, proof);
    }
    assert_eq!(alice.spans().proof(0).await.unwrap().proof, proof);
    assert_eq!(alice.delete_before(3).await.unwrap(), bounds(3, 1));
    let are_gone = async || copies("alice").await + copies("alice.spans").await == 0;
    eventually("the proofs have left the bucket", are_gone).await;
    assert_eq!(bob.proof(0).await.unwrap().proof, proof);
}

#[tokio::test]
async fn a_span_goes_whole_and_a_deleted_statement_is_still_a_repeat() {
    for mode in [SpanMode::Both, SpanMode::Only] {
        let service = Service::spanning(spans::SHAPE, mode).await;
        let (alice, spans) = (&service.alice, service.alice.spans());
        for (first, statements) in [(0, &[0, 1][..]), (2, &[2, 3, 4]), (5, &[5, 6])] {
            service.join(first, statements).await;
        }
        service.offer(7, &[7]).await;
        assert_eq!(code(alice.delete_before(8).await), ErrorCode::Conflict);
        assert_eq!(alice.delete_before(1).await.unwrap(), bounds(0, 0));
        assert_eq!(alice.delete_before(4).await.unwrap(), bounds(2, 1));
        assert_eq!([next(spans.proof(0).await), next(spans.proofs(0).await)], [Some(1); 2]);
        service.await_sweep("alice.spans", 1).await;

        let withdrawn = alice.rewind(2).await.unwrap().withdrawn.unwrap();
        assert_eq!(withdrawn.from_span, 1);
        service.join(2, &[12, 13]).await;
        assert_eq!(alice.delete_before(4).await.unwrap(), bounds(4, 2));
        service.await_sweep("alice", 4).await;
        service.restart().await;
        assert_eq!(service.offer(4, &[14, 1]).await, SpanRange { first: 4, last: 4 }, "{mode:?}");
        assert_eq!(alice.spanning().await.unwrap().next_span, 2);

        // Spans that are turned on again start after what is deleted.
        alice.set_spans(SpanSettings { mode: SpanMode::Off, from: None }).await.unwrap();
        service.settled(5).await;
        alice.delete_before(6).await.unwrap();
        alice.set_spans(SpanSettings { mode, from: Some(0) }).await.unwrap();
        service.join(6, &[16, 17]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_the_statements_of_deleted_batches_and_none_of_their_proofs() {
    let service = Service::spanning(spans::SHAPE, SpanMode::Both).await;
    service.join(0, &[0, 1]).await;
    service.join(2, &[2, 3]).await;
    // A backup that is under way holds the sweep back.
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let blobs = service.stores().open().await.unwrap().1;
    blobs.put(&format!("_journals/copying/1/{now}"), "".into()).await.unwrap();
    service.await_place("alice", 2, 0).await;
    service.alice.delete_before(2).await.unwrap();
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    assert!(service.blob(&format!("archive/{}", key::job("alice", 0))).exists());
    assert!(!service.folder.path("backup").join("archive").join(key::job("alice", 0)).exists());

    let (_cluster, alice) = restored(&service, embedded(&service)).await;
    assert_eq!(next(alice.proof(1).await), Some(2));
    assert_eq!(alice.spans().proofs(1).await.unwrap().proofs.len(), 1);
    for (batch, statement) in [(4, 4), (5, 1)] {
        assert_eq!(service.submit_as(&alice, batch, statement).await, None);
        assert_eq!(alice.wait(batch).await.unwrap().attempts, 1);
    }
    let next_span = json!(alice.spanning().await.unwrap().next);
    assert_eq!(next_span["batches"], json!({ "first": 4, "last": 4 }), "batch 5 is a repeat");
}

/// The old records have a live batch 2. By the time of the restore the archive has no job at all.
#[tokio::test]
async fn no_restore_frees_a_deleted_number() {
    for has_marks in [true, false] {
        let service = Service::spanning(spans::SHAPE, SpanMode::Only).await;
        service.join(0, &[0, 1]).await;
        service.submit(2, 2).await.unwrap();
        let stopped = service.stop().await;
        let snapshot = stopped.records().await;
        stopped.start().await;
        service.join(2, &[2, 3]).await;
        service.join(4, &[4, 5]).await;
        service.await_place("alice", 4, 0).await;
        service.await_place("alice.spans", 1, 0).await;
        assert_eq!(service.alice.delete_before(6).await.unwrap(), bounds(6, 3));
        service.await_sweep("alice", u64::MAX).await;
        service.await_sweep("alice.spans", u64::MAX).await;

        let stopped = service.stop().await;
        stopped.set_all(&snapshot).await;
        if has_marks {
            restore(&service, stopped).await;
        } else {
            stopped.blobs.delete_prefix("deployment").await.unwrap();
            // As the collector does, if it comes first.
            stopped.blobs.delete_prefix("_uploads").await.unwrap();
            assert_eq!(restore_with_loss(&service, stopped).await["lacking"], json!([]));
        }
        assert_eq!(service.alice.deleted().await.unwrap(), bounds(6, 3));
        assert_eq!(next(service.submit(2, 12).await), Some(6));
        // After a loss they get proofs of their own as well.
        service.alice.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
        service.join(6, &[6, 7]).await;
        assert_eq!(service.alice.spanning().await.unwrap().next_span, 4);
        service.await_sweep("alice", 6).await;
        service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    }
}

#[tokio::test]
async fn a_retention_deletes_only_what_has_long_been_published() {
    let service = Service::start(ARCHIVING).await;
    let keep = |name: &'static str, days| {
        let keeping = Keeping { days: Some(days), most_batches: None };
        service.edit_tokens(move |tokens| _ = tokens.keeping.insert(name.into(), keeping))
    };
    let bob = service.impatient("bob");
    bob.skip(0).await.unwrap();
    service.prove_from(0, &[0, 1]).await;
    // It is proved, and waits for batch 2.
    service.submit(3, 3).await.unwrap();
    keep("bob", 1.0).await;
    keep("alice", 1.5 / 86_400.0).await;
    let has_deleted = async |before| service.alice.deleted().await.unwrap().before_batch == before;
    eventually("the first two are deleted", async || has_deleted(2).await).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(has_deleted(2).await && bob.status(0).await.is_ok());

    let published = service.alice.skip(2).await.unwrap().finished_at.unwrap();
    // Batch 3 is then the first, and was proved long ago.
    service.alice.delete_before(3).await.unwrap();
    eventually("the others are", async || has_deleted(4).await).await;
    assert!(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 >= published + 1500);
}

#[tokio::test]
async fn a_tenant_at_its_bound_is_refused_until_it_deletes() {
    let service = Service::start(SMALL).await;
    let keeping = Keeping { days: None, most_batches: 2.try_into().ok() };
    service.prove_from(0, &[0, 1]).await;
    service.edit_tokens(|tokens| _ = tokens.keeping.insert("alice".into(), keeping)).await;
    eventually("the leader has the bound", async || service.try_open(9).await == 403).await;
    let refusal = service.submit(2, 2).await.unwrap_err();
    assert!(refusal.to_string().contains("shardproof delete --before 1"), "{refusal}");
    assert_eq!(code(service.alice.skip(2).await), ErrorCode::Forbidden);
    service.prove_from(0, &[0, 1]).await;
    service.alice.delete_before(1).await.unwrap();
    service.prove_from(2, &[2]).await;
}

#[tokio::test]
async fn a_removed_tenant_leaves_only_its_receipts() {
    let service = Service::spanning(spans::SHAPE, SpanMode::Both).await;
    service.join(0, &[0, 1]).await;
    service.prove_from(2, &[2, 3]).await;
    service.alice.rewind(3).await.unwrap();
    service.alice.delete_before(2).await.unwrap();
    service.await_receipts(5).await;
    service.cluster.fleet.workers().iter().for_each(|it| it.process.kill());
    service.submit(3, 13).await.unwrap();
    let (operator, token) = (service.cluster.operator().unwrap(), service.token("alice"));
    let receipts = operator.receipts(0).await.unwrap();
    assert_eq!(code(operator.remove_tenant("alice").await), ErrorCode::Conflict);
    assert_eq!(code(operator.remove_tenant("alicia").await), ErrorCode::NotFound);

    service.edit_tokens(|tokens| drop(tokens.tenants.remove("alice"))).await;
    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("operator"));
    for _ in 0..2 {
        service.folder.run(0, &format!("remove-tenant alice {at} --cache cache"));
        service.restart().await;
    }
    for folder in ["job/alice", "job/alice.spans", "statement/alice", "statement/alice.spans"] {
        let is_empty = async || service.stored_in(&format!("archive/{folder}")).await.is_empty();
        eventually(folder, is_empty).await;
    }
    for folder in [keys::UPLOADS, keys::CUTS] {
        eventually(folder, async || service.stored_in(folder).await.is_empty()).await;
    }
    assert!(operator.receipts(0).await.unwrap().starts_with(&receipts));
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");

    service.edit_tokens(|tokens| drop(tokens.tenants.insert("alice".into(), vec![token]))).await;
    assert_eq!(next(service.alice.skip(0).await), None);
    assert_eq!(next(service.alice.proof_in(0, 3).await), None);
}

#[tokio::test]
async fn a_read_only_token_reads_what_its_tenant_does_and_changes_nothing() {
    let service = Service::start(SMALL).await;
    service.prove_from(0, &[0]).await;
    let (file, operator) = (service.cluster.credentials.file(TOKENS), service.token("operator"));
    let add = |holder| format!("token add {holder} --read-only --tenants {}", file.display());
    service.folder.run(2, &add("--tenant alicia"));
    let added = service.folder.run(0, &add("--tenant alice"));
    let reader = added["token"].as_str().unwrap();
    let reads = async || service.get(reader, "/v1/batches/0/proof").await.status == 200;
    eventually("the token is known", reads).await;
    for operation in service.document.operations().filter(|it| it.method != "GET") {
        let request = format!("{} {}", operation.method, operation.path.replace(['{', '}'], ""));
        assert_eq!(service.call(reader, &request, "").await.refusal(), "403 forbidden");
    }

    let at = format!("--url {} --token {operator} --cache cache", service.cluster.urls()[0]);
    for command in ["status", "proof --batch 0", "generations"] {
        service.folder.run(0, &format!("{command} --tenant alice {at}"));
    }
}
