//! A tenant makes two calls at once, so that what one has read is stale when it acts.

use serde_json::json;
use shardproof_digest::Digest;
use shardproof_protocol::api::JobState;

use crate::service::{SMALL, Service, Shape};

const RACES: u64 = 24;

/// Ends an upload of `statement` with a witness that is said to be malformed.
async fn fail(service: &Service, upload: &str, statement: u64) -> u16 {
    let bad = json!({ "digest": Digest::default(), "flaw": { "malformed": { "reason": "no" } } });
    let body = json!({ "public": service.public(statement), "witness": { "bad": bad } });
    service.call("alice", &format!("POST {upload}/submit"), body.to_string()).await.status
}

#[tokio::test]
async fn a_retry_that_races_another_statement_takes_no_foreign_proof_and_ends_no_term() {
    let service = Service::start(SMALL).await;
    let (proved, other) = (0, 1);
    for batch in 0..RACES {
        assert_eq!(fail(&service, &service.open(batch, proved).await, proved).await, 200);
    }
    let statement = service.submit(RACES, proved).await.unwrap().statement;
    let is_proved = async || service.alice.status(RACES).await.unwrap().state == JobState::Proved;
    crate::service::eventually("the statement is proved", is_proved).await;
    let operator = service.cluster.operator().unwrap();
    let epoch = operator.overview().await.unwrap().epoch;

    for batch in 0..RACES {
        let (upload, retry) =
            (service.open(batch, other).await, format!("POST /v1/batches/{batch}/retry"));
        let replace = async {
            tokio::time::sleep(std::time::Duration::from_millis(batch % 4)).await;
            fail(&service, &upload, other).await
        };
        tokio::join!(service.call("alice", &retry, ""), replace);
        let job = service.alice.status(batch).await.unwrap();
        assert_eq!(job.state == JobState::Failed, job.statement != statement, "{job:?}");
    }
    assert_eq!(operator.overview().await.unwrap().epoch, epoch);
}

#[tokio::test]
async fn a_call_is_not_refused_because_other_batches_were_archived_meanwhile() {
    let service = Service::start(Shape { workers: 0, flags: "--recent-batches 1", ..SMALL }).await;
    let skip = async {
        for batch in 0..200 {
            service.alice.skip(batch).await.unwrap();
        }
    };
    let submit = async |batch| loop {
        assert_eq!(fail(&service, &service.open(batch, 0).await, 0).await, 200);
    };
    tokio::select! { () = skip => {}, _ = futures::future::join_all((200..208).map(submit)) => {} }
}
