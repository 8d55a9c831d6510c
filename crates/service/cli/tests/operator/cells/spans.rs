//! A tenant's spans are in its own cell.

use shardproof_protocol::api::{SpanMode, SpanRange, SpanSettings};

use super::Service;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_span_is_proved_and_paid_for_in_its_tenants_cell() {
    let service = Service::start(2, 2).await;
    for cell in 0..2 {
        let client = &service.tenants[cell as usize].client;
        client.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
        for _ in 0..2 {
            service.prove(cell).await;
        }
        client.submit_span(0, SpanRange { first: 0, last: 1 }).await.unwrap();
        service.await_receipts(cell, 3).await;
        assert_eq!(client.spans().wait(0).await.unwrap().witnesses, Some(2));
    }
    let (status, proof) = service.get("/v1/batches/0/proof?tenant=south&spans=true").await;
    assert_eq!(status, 200, "{proof}");
    let receipts = service.operator.in_cell(1).receipts(2).await.unwrap();
    assert_eq!(receipts[0].receipt.receipt.tenant, "south.spans");
    let usage = service.operator.usage(&<_>::default()).await.unwrap();
    let counts = usage.iter().map(|it| (&*it.tenant, it.batches, it.spans));
    assert!(counts.eq([("north", 2, 1), ("south", 2, 1)]), "{usage:?}");
    assert_eq!(service.tenants[1].client.usage(&<_>::default()).await.unwrap(), usage[1..]);
}
