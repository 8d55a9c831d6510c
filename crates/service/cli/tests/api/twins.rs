//! Batches with one statement that are in flight together.

use futures::future::try_join_all;
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::FailureCode;

use crate::service::{SMALL, Service, Shape};

#[tokio::test]
async fn eight_copies_are_proved_once_across_a_restart_and_a_cancel() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.submit(8, 0).await.unwrap();
    try_join_all((0..8).map(|batch| service.submit(batch, 0))).await.unwrap();
    service.alice.cancel(8).await.unwrap();
    service.stop().await.start().await;
    service.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
    let (proof, mut worked_on) = (service.proved(0, 0).await, 0);
    for batch in 0..8 {
        assert_eq!(service.proved(batch, 0).await, proof);
        worked_on +=
            usize::from(!service.alice.timeline(batch).await.is_ok_and(|t| t.spans.is_empty()));
    }
    service.await_receipts(2).await;
    let receipts = service.cluster.operator().unwrap().receipts(0).await.unwrap();
    let runs: Vec<_> =
        receipts.iter().map(|r| &r.receipt.receipt).map(|r| (r.batch, r.proved)).collect();
    assert_eq!((runs, worked_on), (vec![(8, false), (0, true)], 1));
}

#[tokio::test]
async fn a_twin_with_a_good_witness_takes_over_from_one_with_a_bad_one() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, foreign) = (service.open(1, 0).await, service.slices(&service.witness(1)).await);
    service.put_slices(&upload, &foreign).await.ok();
    service.submit_slices(&upload, 0, &foreign).await.ok();
    service.submit(0, 0).await.unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    assert_eq!(service.settled(1).await.failure.unwrap().code, FailureCode::InconsistentWitness);
}
