//! Usage is the sum of the receipts.

use std::fs;

use serde_json::json;
use shardproof_protocol::api::{ErrorCode, Usage, UsageQuery};

use crate::service::{SMALL, Service, Shape, code};

#[tokio::test]
async fn each_tenant_sees_its_own_and_it_outlasts_leaders_deletions_and_damage() {
    let service = Service::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    let (operator, bob) = (service.cluster.operator().unwrap(), service.impatient("bob"));
    let all = async || operator.usage(&UsageQuery::default()).await.unwrap();
    assert_eq!(all().await, []);
    let circuit = bob.register(&service.folder.path("circuit"), None, |_| {}).await.unwrap().id;
    bob.submit(circuit, 0, &service.witness(0), <_>::default()).await.unwrap();
    // The last takes the first's proof, and costs nothing.
    for (batch, statement) in (0..).zip([0, 1, 2, 0]) {
        service.submit(batch, statement).await.unwrap();
        service.proved(batch, statement).await;
    }
    service.await_receipts(4).await;
    let receipts = operator.receipts(0).await.unwrap();
    let expected = [("alice", 3), ("bob", 1)].map(|(tenant, batches)| {
        let own = receipts.iter().map(|it| &it.receipt.receipt).filter(|it| it.tenant == tenant);
        let pay = own.flat_map(|it| it.workers.iter().map(|line| it.earned(line.worker)));
        let (tenant, gates) = (tenant.into(), batches << SMALL.log_gates);
        Usage { tenant, batches, gates, worker_us: pay.sum(), ..Usage::default() }
    });
    assert!(expected[1].worker_us > 0);
    assert_eq!(all().await, expected);

    service.alice.delete_before(4).await.unwrap();
    for is_damaged in [false, true] {
        let stopped = service.stop().await;
        assert!(!is_damaged || fs::write(service.blob("usage/sums"), "nonsense").is_ok());
        stopped.start().await;
        assert_eq!(all().await, expected);
    }
    let query = |from: &str, until: &str| UsageQuery {
        from: Some(from.into()),
        until: Some(until.into()),
        tenant: None,
    };
    assert_eq!(bob.usage(&query("2020-01-01", "2999-01-01")).await.unwrap(), expected[1..]);
    assert_eq!(bob.usage(&query("2020-01-01", "2020-02-01")).await.unwrap(), []);
    for (from, until) in
        [("2020-02-30", "2999-01-01"), ("1/2/2020", ""), ("2020-01-01", "2020-01-01")]
    {
        assert_eq!(code(bob.usage(&query(from, until)).await), ErrorCode::BadRequest);
    }
    assert_eq!(service.get("bob", "/v1/usage?tenant=alice").await.refusal(), "403 forbidden");

    let Usage { gates, worker_us, .. } = expected[0];
    let csv = service.get("operator", "/v1/usage.csv?tenant=alice").await.text();
    assert_eq!(csv.lines().nth(1), Some(&*format!("alice,3,0,0,{gates},{worker_us}")));
    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("operator"));
    assert_eq!(service.folder.run(0, &format!("usage {at} --cache cache")), json!(expected));
}
