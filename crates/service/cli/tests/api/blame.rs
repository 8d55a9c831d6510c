//! Lies that no failed proof shows up, and lies that the fleet finds.

use std::collections::BTreeSet;

use shardproof_lab::cluster::Role;
use shardproof_lab::operator::{await_workers, check_evidence};
use shardproof_protocol::api::Credit;

use crate::mending::rogue;
use crate::service::{SMALL, Service, Shape, eventually};

#[tokio::test]
async fn a_cancelled_run_pays_honest_work_and_convicts_garbage_though_its_leader_restarts() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let operator = service.cluster.operator().unwrap();
    for (batch, behaviour, credit) in
        [(0, "honest", Credit::Used), (1, "garbage", Credit::Forfeited)]
    {
        service.cluster.fleet.add(rogue(&format!("{behaviour},wait:1000"))).unwrap();
        let worker = service.cluster.fleet.workers().pop().unwrap();
        service.submit(batch, batch).await.unwrap();
        let status = async || service.alice.status(batch).await.unwrap();
        eventually("a barrier", async || status().await.barriers_passed > 0).await;
        worker.process.kill();
        service.alice.cancel(batch).await.unwrap();
        service.alice.skip(batch).await.unwrap();
        service.cluster.coordinators[0].process.restart().unwrap();

        service.await_receipts(batch as usize + 1).await;
        let receipt = operator.receipts(batch).await.unwrap().remove(0).receipt.receipt;
        let lines = receipt.workers.iter().flat_map(|account| &account.lines);
        assert_eq!(lines.map(|line| line.credit).collect::<BTreeSet<_>>(), [credit].into());
        assert_eq!(operator.verdicts(0).await.unwrap().len() as u64, batch);
    }
    check_evidence(&operator, &operator.verdicts(0).await.unwrap()[0]).await.unwrap();
}

#[tokio::test]
async fn other_workers_repeat_a_step_to_find_a_run_on_another_witness() {
    let service =
        Service::start(Shape { workers: 0, flags: "--spread --no-hedging", ..SMALL }).await;
    let (operator, fleet) = (service.cluster.operator().unwrap(), &service.cluster.fleet);
    fleet.add([rogue("other-witness"), vec![Role::Worker; 3]].concat()).unwrap();
    await_workers(&operator, 4).await.unwrap();
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    let (verdicts, liar) = (operator.verdicts(0).await.unwrap(), fleet.workers()[0].address);
    assert!(verdicts.iter().map(|verdict| verdict.worker).eq([liar]), "{verdicts:?}");
    let spans = service.alice.timeline(0).await.unwrap().spans;
    let first = || spans.iter().filter(|span| span.attempt == 1);
    let lied_in: BTreeSet<_> =
        first().filter(|s| s.worker == liar && s.barrier == 0).map(|s| s.chunk).collect();
    assert!(first().any(|span| lied_in.contains(&span.chunk) && span.worker != liar), "{spans:?}");
}
