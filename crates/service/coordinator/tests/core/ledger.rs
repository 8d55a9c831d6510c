//! The ledger's rules, one at a time and at their edges.

use std::iter::from_fn;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    keys::SliceRef,
    ledger::{Event, FinishedUpload, Ledger, Limits, Prior, Terms},
    records::{BatchContents, Cause, Lookup, SpanPlan, Statement, Stored, key},
    time::{MILLISECOND, SECOND},
};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Address, Id,
    api::{
        ApiError, ErrorCode, FailureCode, JobState, JobStatus, Revocation, SpanMode, SpanSettings,
        Waiting,
    },
};
use shardproof_prover::fixture::Fixture;
use shardproof_store::Write;
use shardproof_verifier::Fr;

use crate::rig::{CIRCUIT, slices};

pub const TENANT: &str = "tenant";

pub struct Desk {
    pub ledger: Ledger,
    pub cut: Fixture,
}

impl Desk {
    pub fn new(limits: Limits) -> Self {
        let cut = Fixture::generated(Kind::Random, 64, 0, 4);
        let mut ledger = Ledger::recover(0, limits, [0; 32], Default::default(), [].into());
        ledger.add_circuit(TENANT, CIRCUIT, CIRCUIT, cut.key.clone()).unwrap();
        Self { ledger, cut }
    }

    pub fn public(&self, statement: u64) -> Vec<Fr> {
        self.cut.public.iter().map(|input| *input + Fr::from(statement)).collect()
    }

    fn try_open(&mut self, batch: u64, witnesses: u16, public: Vec<Fr>) -> Result<Id, ApiError> {
        let statement = Statement::new(CIRCUIT, witnesses, &public);
        let prior = Prior { floor: self.ledger.floor(TENANT), ..Prior::default() };
        Ok(self.ledger.open(TENANT, batch, statement, public, None, &prior)?.unwrap())
    }

    pub fn open(&mut self, batch: u64, statement: u64) -> Id {
        self.try_open(batch, 1, self.public(statement)).unwrap()
    }

    pub fn refusal(&mut self, batch: u64) -> Option<ApiError> {
        self.try_open(batch, 1, self.public(batch)).err()
    }

    /// `witness` tells one witness from another. Number 0 is malformed.
    fn finish(&mut self, upload: Id, statement: u64, witness: u8) {
        let stored = Ok((slices(&self.cut), Stored::Inline(Default::default())));
        let finished = FinishedUpload {
            public: self.public(statement),
            digest: Digest([witness; 32]),
            witness: if witness == 0 {
                Err(Cause::MalformedWitness.with("a test"))
            } else {
                stored
            },
        };
        self.ledger.submit(TENANT, upload, finished, &Prior::default()).unwrap();
    }

    /// With a statement of its own. Returns the run.
    pub fn submit(&mut self, batch: u64) -> Id {
        let upload = self.open(batch, batch);
        self.finish(upload, batch, 1);
        upload
    }

    pub fn status(&self, batch: u64) -> JobStatus {
        let Ok(Lookup::Here((status, _))) = self.ledger.job(TENANT, batch) else { panic!("gone") };
        status
    }

    fn events(&mut self) -> Vec<Event> {
        from_fn(|| self.ledger.next_event()).collect()
    }

    /// Each key that was written since the last call, and whether it was put.
    fn writes(&mut self) -> Vec<(String, bool)> {
        let writes = self.events().into_iter().flat_map(|event| match event {
            Event::Commit { writes, .. } => writes,
            _ => Vec::new(),
        });
        writes.map(|write| (write.key().into(), matches!(write, Write::Put(..)))).collect()
    }

    fn abandoned(&mut self) -> Vec<Id> {
        let abandoned = |event| if let Event::Abandoned(id) = event { Some(id) } else { None };
        self.events().into_iter().filter_map(abandoned).collect()
    }
}

fn desk() -> Desk {
    Desk::new(Limits::default())
}

#[test]
fn a_tenant_may_go_1024_batches_ahead() {
    let mut desk = desk();
    desk.ledger.skip(TENANT, 0).unwrap();
    assert_eq!(desk.refusal(1024), None);
    assert_eq!(desk.refusal(1025).unwrap().code, ErrorCode::QueueFull);
}

#[test]
fn a_full_queue_takes_only_its_own_batches_and_the_first_and_says_how_long_to_wait() {
    let mut desk = Desk::new(Limits { queue_limit: 2, ..Limits::default() });
    // The upload of a final batch takes no place.
    desk.open(6, 6);
    desk.ledger.skip(TENANT, 6).unwrap();
    desk.submit(1);
    desk.open(2, 2);
    assert_eq!(desk.refusal(3).unwrap().code, ErrorCode::QueueFull);
    assert_eq!([2, 0].map(|batch| desk.refusal(batch)), [None, None]);

    let mut desk = Desk::new(Limits { queue_limit: 2, ..Limits::default() });
    desk.submit(5);
    desk.ledger.at(8 * SECOND).cancel(TENANT, 5).unwrap();
    [1, 2].into_iter().for_each(|batch| _ = desk.submit(batch));
    assert_eq!(desk.refusal(3).unwrap().retry_after_ms, Some(4000));
}

#[test]
fn the_upload_of_an_archived_batch_takes_no_place_and_that_of_the_next_does() {
    let mut desk = Desk::new(Limits { queue_limit: 2, ..Limits::default() });
    for batch in [0, 1] {
        desk.open(batch, batch);
        desk.ledger.skip(TENANT, batch).unwrap();
    }
    desk.ledger.archived(TENANT, 2);
    assert_eq!([2, 9].map(|batch| desk.refusal(batch)), [None, None]);
    assert!(desk.refusal(8).is_some());
}

#[test]
fn a_fourth_upload_of_one_batch_abandons_the_stalest() {
    let mut desk = desk();
    let mut open_at = |second| {
        desk.ledger.at(second * SECOND);
        desk.open(0, 0)
    };
    let uploads = [1, 2, 3, 4].map(&mut open_at);
    assert_eq!(desk.abandoned(), [uploads[0]]);
    assert_eq!(uploads.map(|upload| desk.ledger.wants(upload)), [false, true, true, true]);
}

#[test]
fn each_witness_of_a_batch_counts_against_the_storage_quota() {
    let key = desk().cut.key;
    let mut desk = Desk::new(Limits { storage_quota_mib: 1, ..Limits::default() });
    let public = [0, 1, 2].map(|statement| desk.public(statement)).concat();
    let taken = (1..64).take_while(|&batch| desk.try_open(batch, 3, public.clone()).is_ok());
    assert_eq!(taken.count() as u64, ((1 << 20) - key.max_bytes()) / (3 * key.max_witness_bytes()));
}

#[test]
fn undeleted_witnesses_that_were_spanned_keep_out_only_later_batches() {
    let mut desk = desk();
    desk.ledger.set_spans(TENANT, SpanSettings { mode: SpanMode::Only, from: None });
    let upload = desk.open(0, 0);
    // One more pack than a tenant may have.
    (0..=1 << 21).for_each(|_| desk.ledger.count_pack(TENANT, upload, 1, 0).unwrap());
    desk.finish(upload, 0, 1);
    let statement = Statement::new(CIRCUIT, 1, &desk.public(0));
    let plan = SpanPlan { span: 0, statement, first: 0, batches: vec![statement.digest] };
    desk.ledger.span_ended(TENANT, 0, Some(plan));
    let is_stored = [1, 2].map(|batch| {
        let upload = desk.open(batch, batch);
        desk.ledger.count_pack(TENANT, upload, 1, 0).is_ok()
    });
    assert_eq!((desk.status(0).state, is_stored), (JobState::Spanned, [true, false]));
}

#[test]
fn a_statement_of_the_wrong_shape_is_refused_with_what_is_wrong() {
    let mut desk = desk();
    let one = desk.public(0);
    for (witnesses, public, words) in [
        (0, Vec::new(), "witnesses, not 0"),
        (1, Vec::new(), "the circuit has"),
        (2, one, "2 witnesses have"),
    ] {
        let error = desk.try_open(0, witnesses, public).unwrap_err();
        assert!(error.code == ErrorCode::BadRequest && error.message.contains(words), "{error}");
    }
}

#[test]
fn only_the_slices_that_a_batch_has_are_passed_on() {
    let mut desk = desk();
    let upload = desk.try_open(0, 3, [0, 1, 2].map(|it| desk.public(it)).concat()).unwrap();
    (0..99).for_each(|number| desk.ledger.slice_stored(upload, number, SliceRef::default()));
    let stored = desk.events().into_iter().filter(|it| matches!(it, Event::SliceStored { .. }));
    assert_eq!(stored.count(), 3 * desk.cut.slices.len());
}

#[test]
fn an_upload_may_be_submitted_twice_and_a_failed_job_starts_again_only_for_something_new() {
    let mut desk = desk();
    let run = desk.submit(0);
    desk.finish(run, 0, 1);
    assert!(desk.ledger.wants(run));
    desk.ledger.cancel(TENANT, 0).unwrap();
    assert!(!desk.ledger.wants(run));
    // The same again, another witness, another statement, and a witness that is malformed.
    for (statement, witness, tries) in [(0, 1, 1), (0, 2, 2), (7, 2, 3), (7, 0, 4)] {
        let upload = desk.open(0, statement);
        desk.finish(upload, statement, witness);
        assert_eq!(desk.status(0).tries, tries);
        desk.ledger.cancel(TENANT, 0).unwrap();
    }
}

#[test]
fn a_retry_starts_a_failed_job_that_has_a_witness_and_no_other() {
    let mut desk = desk();
    let retry = |desk: &mut Desk, batch| {
        let answer = desk.ledger.retry(TENANT, batch, &Prior::default());
        answer.map(|()| desk.status(batch).tries).map_err(|error| error.code)
    };
    desk.submit(0);
    assert_eq!(retry(&mut desk, 0), Ok(1));
    desk.ledger.cancel(TENANT, 0).unwrap();
    assert_eq!(retry(&mut desk, 0), Ok(2));
    let upload = desk.open(1, 1);
    desk.finish(upload, 1, 0);
    desk.ledger.skip(TENANT, 2).unwrap();
    assert_eq!([1, 2].map(|batch| retry(&mut desk, batch)), [Err(ErrorCode::Conflict); 2]);
}

#[test]
fn a_run_whose_journal_is_lost_makes_way_for_another_in_the_same_try() {
    let mut desk = desk();
    let lost = desk.submit(0);
    desk.ledger.rerun(lost);
    assert!(
        matches!(desk.ledger.live_runs()[..], [run] if run != lost) && desk.status(0).tries == 1
    );
}

#[test]
fn a_search_for_an_earlier_proof_counts_only_for_its_statement_and_its_archive() {
    let mut desk = desk();
    let (public, other) = (desk.public(0), Statement::new(CIRCUIT, 1, &desk.public(1)));
    let statement = Statement::new(CIRCUIT, 1, &public);
    for prior in [
        Prior { floor: 1, ..Prior::default() },
        Prior { statement: Some(other), ..Prior::default() },
    ] {
        let opened = desk.ledger.open(TENANT, 0, statement, public.clone(), None, &prior);
        assert_eq!(opened.unwrap_err().code, ErrorCode::Unavailable);
    }
}

#[test]
fn no_early_work_is_done_for_a_statement_that_another_batch_has() {
    let mut desk = desk();
    desk.submit(9);
    let mut starts_early = |(batch, statement)| {
        desk.events();
        desk.open(batch, statement);
        desk.events().iter().any(|event| matches!(event, Event::Opened(..)))
    };
    let uploads = [(0, 0), (0, 0), (1, 1), (2, 0), (3, 9)];
    assert_eq!(uploads.map(&mut starts_early), [true, true, true, false, false]);
}

#[test]
fn early_work_stops_once_its_batch_or_its_statement_is_taken() {
    let mut desk = desk();
    let [winner, rival, twin, _bystander] =
        [(0, 0), (0, 1), (1, 0), (2, 2)].map(|(batch, statement)| desk.open(batch, statement));
    desk.finish(winner, 0, 1);
    let mut stopped = desk.abandoned();
    stopped.sort_by_key(|&upload| upload == twin);
    assert_eq!(stopped, [rival, twin]);
    // A failure takes nothing, and a skip takes only the batch.
    desk.ledger.cancel(TENANT, 0).unwrap();
    assert_eq!(desk.abandoned(), []);
    desk.ledger.skip(TENANT, 0).unwrap();
    assert_eq!(desk.abandoned(), [rival]);
}

#[test]
fn the_same_inputs_restart_no_cancelled_job_though_it_had_other_slices() {
    let mut desk = desk();
    for (inputs, witness, is_started) in [(1, 1, true), (1, 2, false), (2, 3, true)] {
        let terms = Terms { inputs: Some(Digest([inputs; 32])), ..Terms::default() };
        let (public, prior) = (desk.public(0), Prior::default());
        let statement = Statement::new(CIRCUIT, 1, &public);
        let upload =
            desk.ledger.open(TENANT, 0, statement, public, terms, &prior).unwrap().unwrap();
        desk.finish(upload, 0, witness);
        assert_eq!(desk.ledger.live_runs().len(), usize::from(is_started));
        desk.ledger.cancel(TENANT, 0).unwrap();
    }
}

#[test]
fn a_twin_that_takes_over_is_handed_to_the_next_leader_as_a_run() {
    let mut desk = desk();
    for batch in [0, 1] {
        let upload = desk.open(batch, 0);
        desk.finish(upload, 0, 1);
        assert_eq!(desk.ledger.wants(upload), batch == 0, "a follower keeps no early work");
    }
    desk.ledger.cancel(TENANT, 0).unwrap();
    assert_eq!(desk.status(1).waiting, Some(Waiting::Turn));
    desk.ledger.tick();
    desk.events();
    desk.ledger.hand_over(desk.ledger.live_runs()[0]);
    assert!(matches!(desk.events()[..], [Event::Recovered(..)]));
}

#[test]
fn deadlines_and_uploads_run_out_just_after_their_time() {
    let mut desk = Desk::new(Limits { deadline: 10, upload_expiry: 10, ..Limits::default() });
    let (_, upload) = (desk.submit(0), desk.open(1, 1));
    desk.ledger.set_short_of_workers(true);
    desk.ledger.at(10 * SECOND).tick();
    assert!(desk.status(0).waiting == Some(Waiting::Workers) && desk.ledger.wants(upload));
    desk.ledger.at(10 * SECOND + 1).tick();
    let failure = desk.status(0).failure.unwrap();
    assert!(failure.code == FailureCode::DeadlinePassed && failure.reason.contains("too few"));
    assert!(!desk.ledger.wants(upload));
}

#[test]
fn the_time_left_is_noted_once_a_second_for_jobs_that_are_a_second_old() {
    let mut desk = desk();
    desk.ledger.at(500 * MILLISECOND);
    desk.submit(0);
    desk.events();
    let is_noted = [1000, 1900, 2000, 2100, 3000].map(|ms| {
        desk.ledger.at(ms * MILLISECOND).tick();
        desk.writes() == [(key::time_left(TENANT), true)]
    });
    assert_eq!(is_noted, [false, false, true, false, true]);
}

#[test]
fn old_batches_move_to_the_archive_and_are_still_listed() {
    let mut desk = Desk::new(Limits { recent_batches: 2, ..Limits::default() });
    assert_eq!(desk.ledger.limits().recent_batches, 2);
    (0..5).for_each(|batch| desk.ledger.skip(TENANT, batch).unwrap());
    desk.events();
    // No proof is archived before the record of its key.
    let due = |desk: &Desk| desk.ledger.due_shelves().next().unwrap().contents;
    assert_eq!(due(&desk), BatchContents::Circuits { tenant: TENANT.into(), ids: vec![CIRCUIT] });
    assert_eq!(desk.ledger.circuit_records(TENANT, &[CIRCUIT])[0].0, key::circuit(TENANT, CIRCUIT));
    desk.ledger.circuits_archived(TENANT, &[CIRCUIT]);
    assert_eq!(
        due(&desk),
        BatchContents::Batches { tenant: TENANT.into(), lineage: <_>::default(), end: 3 }
    );
    assert_eq!(desk.ledger.batch_records(TENANT, 3).len(), 3);
    desk.ledger.archived(TENANT, 3);
    let deleted = (0..3).map(|batch| (key::job(TENANT, batch), false));
    assert!(desk.writes().into_iter().eq(deleted.chain([(key::floor(TENANT), true)])));
    let is_here = |job| matches!(job, Lookup::Here(_));
    let listed = desk.ledger.jobs(TENANT, Some(2), 9).into_iter().map(is_here);
    assert!(listed.eq([false, true, true]));
}

#[test]
fn times_and_counts_are_shown_in_their_units() {
    let mut desk = Desk::new(Limits { deadline: 60, ..Limits::default() });
    desk.ledger.at(2 * SECOND);
    let runs = [0, 1, 2, 3].map(|batch| desk.submit(batch));
    desk.ledger.admitted(runs[0]);
    desk.ledger.at(5 * SECOND).cancel(TENANT, 3).unwrap();
    assert_eq!([0, 1].map(|it| desk.status(it).state), [JobState::Proving, JobState::Queued]);
    let failed = desk.status(3);
    assert_eq!(
        (failed.acknowledged_at, failed.deadline, failed.finished_at),
        (2000, 62_000, Some(5000))
    );
    let all = desk.ledger.overview();
    assert_eq!((all.jobs_proving, all.jobs_queued, all.jobs_blocking, all.failures), (1, 2, 1, 1));
    assert_eq!((all.now, all.oldest_job_ms, all.next_deadline), (5000, 3000, Some(62_000)));
    assert_eq!(desk.ledger.cut(TENANT, CIRCUIT).unwrap().log_chunk, 4);
}

#[test]
fn a_revocation_replaces_an_earlier_one_and_is_kept_whatever_the_clock_says() {
    const WEEK: u64 = 7 * 24 * 3600;
    let (mut desk, [one, other]) = (desk(), [1, 2].map(|byte| Address([byte; 20])));
    let mut revoke = |(second, worker, expires)| {
        desk.ledger.at(second * SECOND).revoke(Revocation { worker, expires });
        desk.ledger.revoked().values().copied().collect::<Vec<_>>()
    };
    assert_eq!([(0, one, 5), (0, one, 9), (0, one, 7)].map(&mut revoke), [[5], [9], [9]]);
    assert_eq!(revoke((9 + WEEK, other, 2 * WEEK)), [9, 2 * WEEK]);
    assert_eq!(revoke((11 + WEEK, other, 3 * WEEK)), [9, 3 * WEEK]);
    let deleted = desk.writes().into_iter().filter(|(_, is_put)| !is_put).map(|(key, _)| key);
    let ended = [(one, 5), (other, 2 * WEEK)];
    assert!(deleted.eq(ended.map(|(worker, expires)| key::revoked(worker, expires))));
}

#[test]
fn revocations_of_expired_tickets_are_bounded_and_none_is_forgotten() {
    let worker =
        |number: u64| Address(Digest::of(&number.to_le_bytes()).0[..20].try_into().unwrap());
    let mut desk = desk();
    for expires in 0..5000 {
        desk.ledger.at(10_000_000 * SECOND).revoke(Revocation { worker: worker(expires), expires });
    }
    let is_revoked = |number, expires| {
        shardproof_coordinator::ledger::is_revoked(desk.ledger.revoked(), worker(number), expires)
    };
    assert!(desk.ledger.revoked().len() <= 4097);
    assert!((0..5000).all(|number| is_revoked(number, number)));
    assert!(!is_revoked(0, 1000) && !is_revoked(5000, 1000));
}

/// An earlier version took a revocation of it, to no effect.
#[test]
fn the_zero_address_stands_for_no_other_worker() {
    let stored = [(Address([0; 20]), u64::MAX)].into();
    assert!(!shardproof_coordinator::ledger::is_revoked(&stored, Address([1; 20]), 5));
}
