//! The bucket is asked about a statement only if it may have it.

use std::sync::{Arc, Mutex};

use shardproof_client::SubmitOptions;

use crate::lone::OnS3;
use crate::service::{SMALL, Service, Shape, eventually};

/// Whether the service needed no witness.
async fn is_known(service: &Service, batch: u64, statement: u64) -> bool {
    let witness = [service.witness(statement)];
    let sent = service.alice.submit_all(service.circuit, batch, &witness, SubmitOptions::default());
    let is_known = sent.await.unwrap().witness_bytes == 0;
    service.proved(batch, statement).await;
    is_known
}

async fn await_archive(service: &Service, batch: u64) {
    let skip = format!("POST /v1/batches/{batch}/skip");
    let is_archived = async || service.call("alice", &skip, "").await.text().contains("archived");
    eventually("it is archived", is_archived).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_statement_is_not_searched_for_and_one_that_any_term_has_archived_is_found() {
    let site = OnS3::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    let (service, searches) = (&site.service, Arc::new(Mutex::new(Vec::new())));
    let seen = searches.clone();
    site.bucket.meddle(move |request| {
        let is_search = !request.starts_with("PUT") && request.contains("statement");
        seen.lock().unwrap().extend(is_search.then(|| request.to_owned()));
        None
    });
    for first in [0, 10] {
        for batch in first..first + 3 {
            assert!(!is_known(service, batch, batch).await);
            if batch > 0 {
                await_archive(service, batch - 1).await;
            }
        }
        // The term has listed the archive by now.
        assert!(!searches.lock().unwrap().is_empty());
        searches.lock().unwrap().clear();
        for batch in first + 3..first + 7 {
            assert!(!is_known(service, batch, batch).await);
        }
        await_archive(service, first + 5).await;
        assert_eq!(*searches.lock().unwrap(), [""; 0]);
        for (batch, statement) in (first + 7..).zip([0, 5, first + 4]) {
            assert!(is_known(service, batch, statement).await, "{statement} as {batch}");
        }
        await_archive(service, first + 8).await;
        site.coordinator().process.restart().unwrap();
    }
}
