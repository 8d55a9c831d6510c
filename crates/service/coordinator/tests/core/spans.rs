//! Which witnesses wait for a span, for how long, and in whose quota.

mod orders;
mod world;

use shardproof_coordinator::{
    ledger::{FinishedUpload, Fullness::*, Ledger, Limits, Prior},
    records::{Cause, SpanPlan, Statement, Stored},
    time::{SECOND, Time},
};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Id,
    api::{ApiError, ErrorCode, NextSpan, SpanMode, SpanRange, SpanSettings, Waiting, spans_of},
};
use shardproof_verifier::Fr;

use crate::{
    ledger::{Desk, TENANT},
    rig::{self, CIRCUIT, Store, core_with_a_circuit, slices},
    service::{Service, truth},
};

const ONLY: SpanSettings = SpanSettings { mode: SpanMode::Only, from: None };

impl Desk {
    fn only_spans(limits: Limits) -> Self {
        let mut desk = Self::new(limits);
        desk.ledger.set_spans(TENANT, ONLY);
        desk
    }

    /// Those that still wait for a span then.
    fn waiting_at(&mut self, now: Time) -> Vec<u64> {
        self.ledger.at(now).tick();
        self.ledger.spanning(TENANT).ready.iter().map(|it| it.batch).collect()
    }

    /// Returns how many batches its quota took.
    fn full() -> (Self, u16) {
        let limits = Limits { storage_quota_mib: 1, queue_limit: 999, ..Limits::default() };
        let (mut desk, mut count) = (Self::only_spans(limits), 0);
        while !desk.ledger.spanning(TENANT).is_full {
            desk.submit(count.into());
            count += 1;
        }
        (desk, count)
    }
}

/// Plans span 0, of the first `count` batches, and opens the upload for its copy.
fn begin_copy(ledger: &mut Ledger, public: &[Fr], count: u16) -> Result<Id, ApiError> {
    let public = public.repeat(count.into());
    let statement = Statement::new(CIRCUIT, count, &public);
    let digest = |batch| ledger.ready(TENANT, batch).unwrap().statement.digest;
    let batches = (0..count.into()).map(digest).collect();
    ledger.plan_span(TENANT, SpanPlan { span: 0, statement, first: 0, batches })?;
    Ok(ledger.open(&spans_of(TENANT), 0, statement, public, None, &Prior::default())?.unwrap())
}

#[tokio::test]
async fn only_the_witness_that_made_a_proof_is_kept() {
    let mut service = Service::start(4).await;
    let both = SpanSettings { mode: SpanMode::Both, from: None };
    service.core.ledger(|l| l.set_spans(TENANT, both));
    service.submit(1).await;
    service.run(5 * SECOND, truth).await;
    let (next, state) = service.core.ledger(|l| (l.next_batch(TENANT), l.spanning(TENANT)));
    assert_eq!((next, Vec::from_iter(state.ready.iter().map(|it| it.batch))), (2, vec![0]));
}

#[tokio::test]
async fn kept_witnesses_make_way_only_if_the_store_stays_full() {
    let mut service = Service::start(4).await;
    let both = SpanSettings { mode: SpanMode::Both, from: None };
    service.core.ledger(|l| l.set_spans(TENANT, both));
    service.run(5 * SECOND, truth).await;
    let mut refuse_at = |seconds: Time, fullness| {
        service.core.at(seconds * SECOND).ledger(|l| l.found_no_room(fullness));
        let state = service.core.ledger(|l| l.spanning(TENANT));
        if seconds == 9000 {
            rig::submit(&mut service.core, &service.cut, 1);
        }
        (state.ready.len(), state.is_full)
    };
    // A moment, an outage, a refusal hours later, and another after a witness was stored.
    for (at, how) in [
        (10, Stated),
        (19, Stated),
        (4000, Presumed),
        (4200, Presumed),
        (9000, Stated),
        (9025, Stated),
    ] {
        assert_eq!(refuse_at(at, how), (1, true), "at {at} s");
    }
    assert_eq!(refuse_at(9035, Stated), (0, false));
}

#[test]
fn batches_behind_a_failed_one_get_runs_before_their_deadlines() {
    let mut desk = Desk::only_spans(Limits::default());
    (0..4).for_each(|batch| _ = desk.submit(batch));
    desk.ledger.cancel(TENANT, 1).unwrap();
    assert_eq!(desk.waiting_at(29 * SECOND), [0, 2, 3]);
    assert_eq!(desk.waiting_at(30 * SECOND), [0]);
    assert_eq!([2, 3].map(|it| desk.status(it).waiting), [Some(Waiting::Turn); 2]);
}

#[test]
fn so_do_those_behind_a_missing_one_once_nobody_is_sending_it() {
    let mut desk = Desk::only_spans(Limits::default());
    [0, 2].into_iter().for_each(|batch| _ = desk.submit(batch));
    desk.ledger.at(20 * SECOND);
    desk.open(1, 1);
    assert_eq!(desk.waiting_at(49 * SECOND), [0, 2]);
    assert_eq!(desk.waiting_at(50 * SECOND), [0]);
    assert_eq!(desk.status(2).waiting, Some(Waiting::Turn));
}

#[test]
fn so_does_any_at_half_its_deadline_unless_its_span_has_begun() {
    let mut desk = Desk::only_spans(Limits { deadline: 10, ..Limits::default() });
    (0..3).for_each(|batch| _ = desk.submit(batch));
    begin_copy(&mut desk.ledger, &desk.cut.public, 2).unwrap();
    assert_eq!(desk.waiting_at(4 * SECOND), [0, 1, 2]);
    assert_eq!(desk.waiting_at(5 * SECOND), [0, 1]);
    assert_eq!(desk.status(2).waiting, Some(Waiting::Turn));
}

#[test]
fn one_with_far_less_time_than_the_others_does_even_then_and_its_span_goes_on() {
    let mut desk = Desk::only_spans(Limits::default());
    (0..3).for_each(|batch| _ = desk.submit(batch));
    desk.ledger.cancel(TENANT, 2).unwrap();
    desk.ledger.retry_within(TENANT, 2, Some(10), &Prior::default()).unwrap();
    let copy = begin_copy(&mut desk.ledger, &desk.cut.public, 3).unwrap();
    assert_eq!(desk.waiting_at(4 * SECOND), [0, 1, 2]);
    assert_eq!([5, 6].map(|it| desk.waiting_at(it * SECOND)), [[0, 1]; 2]);
    assert!(desk.ledger.wants(copy));
}

#[test]
fn a_retry_can_give_a_job_another_deadline() {
    let mut desk = Desk::new(Limits { deadline: 100, ..Limits::default() });
    desk.submit(0);
    for (asked, given) in [(Some(5), 5), (None, 5), (Some(50), 50), (Some(u64::MAX), 100)] {
        desk.ledger.cancel(TENANT, 0).unwrap();
        desk.ledger.retry_within(TENANT, 0, asked, &Prior::default()).unwrap();
        assert_eq!(desk.status(0).deadline, 1000 * given);
    }
}

#[test]
fn a_span_ends_at_the_most_witnesses_of_its_circuit() {
    let mut desk = Desk::only_spans(Limits { queue_limit: 999, ..Limits::default() });
    let most = desk.cut.key.max_witnesses() as u64;
    (0..most + 3).for_each(|batch| _ = desk.submit(batch));
    let batches = SpanRange { first: 0, last: most - 1 };
    assert_eq!(desk.ledger.spanning(TENANT).next, NextSpan::Ready { batches, can_grow: false });
}

#[test]
fn a_start_far_ahead_can_be_taken_back() {
    let mut ledger = Desk::new(Limits::default()).ledger;
    let start_at = |from| {
        ledger.set_spans(TENANT, SpanSettings { mode: SpanMode::Off, from: None });
        ledger.set_spans(TENANT, SpanSettings { mode: SpanMode::Both, from: Some(from) });
        ledger.spanning(TENANT).next_batch
    };
    assert_eq!([100_000, 0].map(start_at), [100_000, 0]);
}

#[test]
fn a_span_whose_copy_finds_no_room_is_halved() {
    let mut desk = Desk::only_spans(Limits::default());
    (0..4).for_each(|batch| _ = desk.submit(batch));
    let copy = begin_copy(&mut desk.ledger, &desk.cut.public, 4).unwrap();
    desk.ledger.abandon(copy);
    let up_to =
        |last, can_grow| NextSpan::Ready { batches: SpanRange { first: 0, last }, can_grow };
    assert_eq!(desk.ledger.spanning(TENANT).next, up_to(3, true));
    desk.ledger.copy_found_no_room(TENANT);
    assert_eq!(desk.ledger.spanning(TENANT).next, up_to(1, false));
}

#[test]
fn the_quota_holds_the_waiting_witnesses_and_one_copy_of_them() {
    let (mut desk, count) = Desk::full();
    assert_eq!(desk.refusal(count.into()).unwrap().code, ErrorCode::QueueFull);
    assert!(2 * u64::from(count) * desk.cut.key.max_witness_bytes() <= 1 << 20, "{count}");
    let most = count.min(desk.cut.key.max_witnesses() as u16);
    begin_copy(&mut desk.ledger, &desk.cut.public, most).unwrap();
    let rival = begin_copy(&mut desk.ledger, &desk.cut.public, 2);
    assert_eq!(rival.unwrap_err().code, ErrorCode::Conflict);
}

#[test]
fn a_span_waits_for_no_batch_that_only_it_can_make_room_for() {
    let (mut desk, count) = Desk::full();
    let batch = u64::from(count) - 1;
    desk.ledger.cancel(TENANT, batch).and(desk.ledger.skip(TENANT, batch)).unwrap();
    assert!(!desk.ledger.spanning(TENANT).is_full);
    let public = desk.cut.public.repeat(8);
    let statement = Statement::new(CIRCUIT, 8, &public);
    let refusal = desk.ledger.open(TENANT, batch + 1, statement, public, None, &Prior::default());
    assert_eq!(refusal.unwrap_err().code, ErrorCode::QueueFull);
    assert!(desk.ledger.spanning(TENANT).is_full);
}

#[test]
fn a_batch_is_told_to_wait_for_the_room_that_arriving_ones_will_make() {
    let mut desk =
        Desk::new(Limits { storage_quota_mib: 1, queue_limit: 999, ..Limits::default() });
    let refusal = (0..999).find_map(|batch| desk.refusal(batch)).unwrap();
    assert_eq!(refusal.code, ErrorCode::QueueFull);
    desk.ledger.at(60 * SECOND);
    assert_eq!(desk.refusal(999).unwrap().code, ErrorCode::Forbidden);
}

#[test]
fn a_span_that_fails_lets_go_of_its_copy() {
    let (Desk { mut ledger, cut }, _) = Desk::full();
    let upload = begin_copy(&mut ledger, &cut.public, 2).unwrap();
    let witness = Ok((slices(&cut).repeat(2), Stored::Inline(Default::default())));
    let copy = FinishedUpload { public: cut.public.repeat(2), digest: Digest::default(), witness };
    ledger.submit(&spans_of(TENANT), upload, copy, &Prior::default()).unwrap();
    assert!(ledger.uploads_in_use().contains(&upload));
    ledger.fail(upload, Cause::InconsistentWitness.with("a test"));
    assert!(!ledger.uploads_in_use().contains(&upload));
}

#[test]
fn so_does_one_whose_leader_dies_while_it_copies() {
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    core.ledger(|l| l.set_spans(TENANT, ONLY));
    (0..2).for_each(|batch| _ = rig::submit(&mut core, &cut, batch));
    let upload = core.ledger(|l| begin_copy(l, &cut.public, 2)).unwrap();
    store.follow(&mut core);
    assert!(core.keep().uploads.contains(&upload));
    let mut core = store.elect(0, &cut).unwrap();
    store.follow(&mut core);
    assert!(!core.keep().uploads.contains(&upload));
    assert!(store.records().unwrap().ledger.uploads.is_empty());
}
