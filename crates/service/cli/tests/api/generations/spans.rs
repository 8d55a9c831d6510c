//! Spans follow a start and a rewind.

use shardproof_protocol::api::{ErrorCode, JobState, NextSpan, SpanMode, SpanRange, Withdrawn};

use super::{ARCHIVING, FIRST};
use crate::service::{Service, Shape, code, eventually};

pub const SHAPE: Shape = Shape { log_gates: 12, log_chunk: 10, ..ARCHIVING };

impl Service {
    /// Sends these statements as the batches from `first` on, and returns the next span once all are ready.
    pub(super) async fn offer(&self, first: u64, statements: &[u64]) -> SpanRange {
        for (batch, &statement) in (first..).zip(statements) {
            self.submit(batch, statement).await.unwrap();
        }
        let is_ready = async |batch| {
            let state = self.alice.status(batch).await.unwrap().state;
            state.is_settled() || self.alice.spanning().await.unwrap().mode == SpanMode::Only
        };
        for batch in (first..).take(statements.len()) {
            eventually("it is ready", async || is_ready(batch).await).await;
        }
        let NextSpan::Ready { batches, .. } = self.alice.spanning().await.unwrap().next else {
            panic!("{:?}", self.alice.spanning().await)
        };
        batches
    }

    /// Has them proved as the next span, which must take them all.
    pub(super) async fn join(&self, first: u64, statements: &[u64]) {
        let range = self.offer(first, statements).await;
        assert_eq!(range, SpanRange { first, last: first + statements.len() as u64 - 1 });
        let span = self.alice.spanning().await.unwrap().next_span;
        self.alice.submit_span(span, range).await.unwrap();
        let job = self.alice.spans().wait(span).await.unwrap();
        assert_eq!((job.state, job.batches), (JobState::Published, Some(range)));
        assert_eq!(self.alice.spans().proof(span).await.unwrap().batches, Some(range));
    }
}

#[tokio::test]
async fn a_rewind_withdraws_each_span_that_reaches_it_and_unchanged_batches_join_new_ones() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    service.alice.start(FIRST).await.unwrap();
    for (first, statements) in [(0, &[0, 1][..]), (2, &[2, 3, 4]), (5, &[5, 6]), (7, &[7, 8])] {
        service.join(FIRST + first, statements).await;
    }
    service.await_place("alice.spans", 2, 1).await;
    service.await_place("alice", FIRST + 7, 1).await;
    let (old, late) =
        (service.alice.spans().proof(1).await.unwrap(), service.alice.in_generation(1));

    let from_batch = FIRST + 3;
    let begun = service.alice.rewind(from_batch).await.unwrap();
    assert_eq!(begun.withdrawn, Some(Withdrawn { from_batch, from_span: 1 }));
    // The batch before has its own proof, and no witness.
    service.join(FIRST + 2, &[2]).await;
    service.offer(from_batch, &[13, 4]).await;
    let range = SpanRange { first: from_batch, last: from_batch + 1 };
    assert_eq!(code(late.submit_span(2, range).await), ErrorCode::Forked);
    service.join(from_batch, &[13, 4, 15, 6]).await;
    assert_eq!(service.settled(FIRST + 4).await.attempts, 0, "it was proved again");
    assert_eq!(service.spans_of(&service.alice).await, [&[0, 1][..], &[2], &[13, 4, 15, 6]]);
    assert_eq!(service.alice.spans().proof_in(1, 1).await.unwrap(), old);

    // A statement that stands is still a repeat, in either generation.
    service.await_place("alice", FIRST + 5, 2).await;
    for (batch, repeat) in [(7, 4), (9, 0)] {
        let alone = SpanRange { first: FIRST + batch, last: FIRST + batch };
        assert_eq!(service.offer(alone.first, &[20 + batch, repeat]).await, alone);
        service.join(alone.first, &[20 + batch]).await;
        service.join(alone.first + 1, &[repeat]).await;
    }
}

#[tokio::test]
async fn with_only_spans_a_rewind_into_one_is_refused_and_names_its_first_batch() {
    let service = Service::spanning(SHAPE, SpanMode::Only).await;
    for (first, statements) in [(0, [0, 1]), (2, [2, 3]), (4, [4, 5])] {
        service.join(first, &statements).await;
    }
    service.await_place("alice", 4, 0).await;
    let refusal = service.alice.rewind(3).await.unwrap_err();
    assert!(refusal.to_string().contains("Rewind to batch 2,"), "{refusal}");
    assert_eq!(service.alice.generation().await.unwrap().number, 0);

    service.alice.rewind(2).await.unwrap();
    service.restart().await;
    service.join(2, &[2, 13]).await;
    service.join(4, &[4, 5]).await;
    assert_eq!(service.alice.spans().status(2).await.unwrap().attempts, 0, "it was proved again");
    assert_eq!(service.spans_of(&service.alice).await, [[0, 1], [2, 13], [4, 5]]);

    // Only the archive says that a span has proved this statement, now in the second generation.
    service.await_place("alice", 4, 1).await;
    assert_eq!(service.offer(6, &[6, 2]).await, SpanRange { first: 6, last: 6 });
}

#[tokio::test]
async fn a_metric_shows_the_batches_that_wait_for_a_span_which_nobody_asks_for() {
    for mode in [SpanMode::Both, SpanMode::Only] {
        let service = Service::spanning(SHAPE, mode).await;
        let wait = async || -> f64 {
            let page = service.get("operator", "/metrics").await.text();
            let series = r#"shardproof_span_wait_seconds{tenant="alice"} "#;
            page.lines().find_map(|it| it.strip_prefix(series)).unwrap().parse().unwrap()
        };
        service.offer(0, &[0, 1]).await;
        eventually("it has waited", async || wait().await > 0.2).await;
        service.join(0, &[0, 1]).await;
        assert_eq!(wait().await, 0.0);
    }
}
