//! Retiring a circuit frees its place and its shards, and loses nothing that was published.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use object_store::{ObjectStoreExt, limit::LimitStore, memory::InMemory, prefix::PrefixStore};
use shardproof_coordinator::{backup::back_up, keys};
use shardproof_digest::Digest;
use shardproof_lab::cluster::Role;
use shardproof_lab::operator::check_evidence;
use shardproof_protocol::api::ErrorCode;
use shardproof_prover::CutKey;
use shardproof_store::{Blobs, HighWaterMark};
use tokio::sync::oneshot;
use tokio::task::unconstrained;

use crate::bad_input::r1cs;
use crate::lone::OnS3;
use crate::mending::rogue;
use crate::service::{SMALL, Service, Shape, code, eventually};

impl Service {
    async fn shard_digests(&self) -> Vec<Digest> {
        let key = self.get("alice", &format!("/v1/circuits/{}/cut-key", self.circuit)).await.body;
        CutKey::from_bytes(&key).unwrap().chunks.iter().map(|chunk| chunk.shard).collect()
    }

    /// How many of `shards` the coordinator with this folder has in its blob store.
    fn stored(&self, folder: &str, shards: &[Digest]) -> usize {
        let path = |shard| self.folder.path(&format!("{folder}/blobs/keys/{shard}"));
        shards.iter().filter(|&&shard| path(shard).exists()).count()
    }
}

const LEADER: &str = "cluster/coordinator-0";

#[tokio::test]
async fn proofs_and_the_verifying_key_stay_and_registering_again_gives_the_same_keys() {
    let service = Service::start(Shape { workers: 0, flags: "--recent-batches 0", ..SMALL }).await;
    let (alice, circuit) = (&service.alice, service.circuit);
    let (shards, before) = (service.shard_digests().await, alice.circuits().await.unwrap());
    service.submit(0, 0).await.unwrap();
    assert_eq!(code(alice.retire(circuit).await), ErrorCode::Conflict);
    alice.cancel(0).await.unwrap();
    assert_eq!(code(alice.retire(circuit).await), ErrorCode::Conflict);
    assert_eq!(code(service.impatient("bob").retire(circuit).await), ErrorCode::NotFound);
    alice.retry(0).await.unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    let proof = service.proved(0, 0).await;

    assert_eq!(service.stored(LEADER, &shards), shards.len());
    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
    for command in [format!("retire --circuit {circuit}"), "circuits".into()] {
        assert_eq!(service.folder.run(0, &format!("{command} {at}")), serde_json::json!([]));
    }
    service.cluster.coordinators[0].process.restart().unwrap();
    assert_eq!(alice.retire(circuit).await.unwrap(), []);
    eventually("no shards", async || service.stored(LEADER, &shards) == 0).await;
    assert_eq!(service.proved(0, 0).await, proof);
    assert!(service.submit(1, 1).await.unwrap_err().to_string().contains("is retired"));

    let again = alice.register(&service.folder.path("circuit"), None, |_| ()).await.unwrap();
    assert_eq!(vec![again], before);
    service.cluster.coordinators[0].process.restart().unwrap();
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
    assert_eq!(service.stored(LEADER, &shards), shards.len());
}

#[tokio::test]
async fn shards_stay_for_another_tenant_and_for_evidence_and_a_backup_lacks_nothing() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (circuit, shards) = (service.circuit, service.shard_digests().await);
    let (bob, operator) = (service.impatient("bob"), service.cluster.operator().unwrap());
    bob.register(&service.folder.path("circuit"), Some(64), |_| ()).await.unwrap();
    service.cluster.fleet.add(rogue("garbage")).unwrap();
    service.submit(0, 0).await.unwrap();
    eventually("a verdict", async || !operator.verdicts(0).await.unwrap().is_empty()).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    service.await_receipts(1).await;

    service.alice.retire(circuit).await.unwrap();
    assert_eq!(service.stored(LEADER, &shards), shards.len());
    bob.retire(circuit).await.unwrap();
    eventually("one shard", async || service.stored(LEADER, &shards) == 1).await;
    check_evidence(&operator, &operator.verdicts(0).await.unwrap()[0]).await.unwrap();

    service.cluster.coordinators[0].process.kill();
    service.folder.run(0, &format!("backup --dir {LEADER} --out backup"));
    service.folder.run(0, "restore --dir restored --from backup --rehearsal");
    assert_eq!([LEADER, "restored"].map(|folder| service.stored(folder, &shards)), [1, 1]);
}

#[tokio::test]
async fn a_retired_circuit_loses_its_calculator_and_a_recut_has_its_verifying_key() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (alice, sum) = (&service.alice, service.register_sum("alice").await);
    let key = alice.verifying_key(sum).await.unwrap();
    alice.retire(sum).await.unwrap();
    let file = service.file("sum.r1cs", &r1cs(100, 0));
    let recut = alice.register(&file, Some(32), |_| ()).await.unwrap().id;
    assert!(recut != sum && alice.verifying_key(recut).await.unwrap() == key);
    assert_eq!(alice.register(&file, None, |_| ()).await.unwrap().id, sum);
    assert_eq!(service.get("alice", &format!("/v1/circuits/{sum}/calculator")).await.status, 404);
}

#[tokio::test]
async fn a_delete_that_lands_after_the_next_registration_loses_no_shard() {
    let service = Service::start(SMALL).await;
    let shards = Vec::from_iter(service.shard_digests().await.into_iter().map(keys::key));
    let blobs = Blobs::in_folder(service.blob("")).unwrap();
    for batch in 0..2 {
        let mut deleted = blobs.list("").await.unwrap();
        deleted.retain(|name| shards.iter().any(|shard| name.contains(shard)));
        service.alice.retire(service.circuit).await.unwrap();
        let are_gone = async || deleted.iter().all(|name| !service.blob(name).exists());
        eventually("the deletion", are_gone).await;
        service.cluster.coordinators[0].process.restart().unwrap();
        service.register_again().await;
        for name in &deleted {
            blobs.delete(name).await.unwrap();
        }
        service.submit(batch, batch).await.unwrap();
        service.proved(batch, batch).await;
    }
}

#[tokio::test]
async fn nor_does_a_restore_call_such_a_shard_lost() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let shards = service.shard_digests().await;
    service.alice.retire(service.circuit).await.unwrap();
    eventually("the deletion", async || service.stored(LEADER, &shards) == 0).await;
    service.folder.run(0, &format!("backup --dir {LEADER} --out backup"));
    service.register_again().await;
    service.cluster.coordinators[0].process.kill();
    std::fs::remove_file(service.blob(&keys::key(shards[0]))).unwrap();
    service.folder.run(0, &format!("restore --dir {LEADER} --from backup"));
    assert_eq!(service.stored(LEADER, &shards), shards.len());
}

/// The backup stands still at its first write, when it has its records and lacks the calculator too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_lacks_nothing_though_the_next_leader_retires_its_circuit() {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, (metadata, blobs)) = (&site.service, site.config.open().await.unwrap());
    let sum = service.register_sum("alice").await;
    service.submit(0, 0).await.unwrap();
    // The target serves one request at a time, and a read that is never finished takes that turn.
    // Not to poll the backup would also let its requests to the bucket time out.
    let (target, other) = (Arc::new(LimitStore::new(InMemory::new(), 1)), "other".into());
    target.put(&other, "".into()).await.unwrap();
    let to = Blobs::simulated(Arc::new(PrefixStore::new(target.clone(), "backup")));
    let ((send, first_write), seen) = (oneshot::channel(), HighWaterMark::default());
    let send = Mutex::new(Some(send));
    let to = to.watched(move || {
        if let Some(send) = send.lock().unwrap().take() {
            drop(send.send(unconstrained(target.get(&other)).now_or_never().unwrap().unwrap()));
        }
    });
    let stored_keys = async || blobs.list("keys").await.unwrap().len();
    let retire = async {
        let _turn = first_write.await.unwrap();
        let before = stored_keys().await;
        site.coordinator().process.restart().unwrap();
        service.alice.retire(sum).await.unwrap();
        // The collector has a round every three seconds.
        tokio::time::sleep(Duration::from_secs(4)).await;
        Ok(before)
    };
    let (backup, before) =
        tokio::try_join!(back_up(&*metadata, &blobs, &seen, &to), retire).unwrap();

    let copied = backup.finish().await.unwrap();
    assert!(copied.lacking.is_empty() && copied.spared.is_empty(), "{copied:?}");
    eventually("the deletion", async || stored_keys().await < before).await;
}
