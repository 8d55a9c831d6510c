//! No restore takes an earlier generation for the present one, while any store knows of the later.

use std::fs;

use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{ErrorCode, SpanMode};

use super::{ARCHIVING, FIRST, spans};
use crate::backup::{embedded, restored};
use crate::restoring::{restore, restore_with_loss, restore_with_loss_and};
use crate::service::{Service, Shape, code};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_every_generation_and_the_withdrawn_proofs() {
    let service = Service::start(ARCHIVING).await;
    service.alice.start(FIRST).await.unwrap();
    let old = service.prove_from(FIRST, &[0, 1, 2, 3]).await;
    service.alice.rewind(FIRST + 1).await.unwrap();
    let new = service.prove_from(FIRST + 1, &[11, 12]).await;
    service.await_place("alice", FIRST + 1, 2).await;
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");

    let (_cluster, alice) = restored(&service, embedded(&service)).await;
    for (batch, proof) in (FIRST..).zip(&old) {
        assert_eq!(alice.proof_in(1, batch).await.unwrap().proof, *proof);
    }
    let page = alice.proofs(FIRST).await.unwrap();
    assert!(page.proofs.iter().map(|it| &it.proof).eq([&old[0]].into_iter().chain(&new)));
    assert_eq!(service.submit_as(&alice, FIRST + 3, 3).await, None);
    assert_eq!(alice.wait(FIRST + 3).await.unwrap().attempts, 0, "it was proved again");
}

#[tokio::test]
async fn the_marks_bring_a_rewind_back() {
    let service = Service::start(ARCHIVING).await;
    service.prove_from(0, &[0, 1]).await;
    let stopped = service.stop().await;
    let snapshot = stopped.records().await;
    stopped.start().await;
    service.alice.rewind(1).await.unwrap();
    let stopped = service.stop().await;
    stopped.set_all(&snapshot).await;
    restore(&service, stopped).await;
    service.prove_from(1, &[11]).await;
}

/// The old records have a proved span, a kept witness and a live job, all of which are withdrawn.
#[tokio::test]
async fn with_the_marks_gone_the_archive_does() {
    for later in [0, 2] {
        let service = Service::spanning(spans::SHAPE, SpanMode::Both).await;
        service.join(0, &[0, 1]).await;
        service.join(2, &[2, 3]).await;
        service.prove_from(4, &[4]).await;
        service.await_place("alice", 3, 0).await;
        service.cluster.fleet.workers().iter().for_each(|it| it.process.kill());
        service.submit(5, 5).await.unwrap();
        let stopped = service.stop().await;
        let snapshot = stopped.records().await;
        stopped.start().await;
        service.alice.rewind(2).await.unwrap();
        service.cluster.fleet.add(vec![Role::Worker]).unwrap();
        if later > 0 {
            service.prove_from(2, &[12, 13, 14]).await;
            service.await_place("alice", 3, 1).await;
        }

        let stopped = service.stop().await;
        stopped.set_all(&snapshot).await;
        stopped.blobs.delete_prefix("deployment").await.unwrap();
        assert_eq!(restore_with_loss(&service, stopped).await["floors"]["alice"], 2 + later);
        let listed = service.alice.jobs(Some(0), 9).await.unwrap();
        assert_eq!((listed.jobs.len() as u64, listed.next_batch), (2 + later, 2 + later));
        assert_eq!(service.spans_of(&service.alice).await, [[0, 1]]);
        assert_eq!(service.alice.proof_in(0, 4).await.unwrap().public, service.public(4));
        assert_eq!(
            service.submit_as(&service.alice.in_generation(0), 5, 5).await,
            Some(ErrorCode::Forked)
        );
        if later == 0 {
            service.join(2, &[12, 13]).await;
        }
        service.prove_from(2, &[12, 13, 14, 15]).await;
        service.await_place("alice", 4, 1).await;
        service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    }
}

/// No store knows of the rewind then. The tenant's client does.
#[tokio::test]
async fn a_restore_that_gives_up_a_rewind_is_noticed_and_the_rewind_is_made_again() {
    let service = Service::start(Shape { workers: 1, ..ARCHIVING }).await;
    service.prove_from(0, &[0, 1]).await;
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    service.alice.rewind(1).await.unwrap();
    let followed = service.alice.history().await.unwrap();

    let stopped = service.stop().await;
    stopped.set_all(&<_>::default()).await;
    fs::remove_dir_all(service.disk("blobs")).unwrap();
    fs::create_dir(service.disk("blobs")).unwrap();
    let backup = service.folder.path("backup");
    restore_with_loss_and(&["--replace", "--from", backup.to_str().unwrap()], &service, stopped)
        .await;
    assert_ne!(service.alice.history().await.unwrap(), followed);
    assert_eq!(code(service.submit(2, 12).await), ErrorCode::Forked);
    // The restore alone has not made calls name a generation.
    service.call("alice", "POST /v1/batches/3/skip", "").await.ok();
    assert_eq!(service.alice.rewind(1).await.unwrap().number, 2);
    service.prove_from(1, &[11]).await;
}
