//! Answers that no proof vouches for.

mod replays;

use std::collections::BTreeSet;

use shardproof_accountable::{Commits, Head};
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Resources,
    proving::{Done, Event, Proving, Rules, Task, Work},
    records::{EntryRecord, Journal, Lookup, ProvingRecords, ReceiptRecord, Stored},
    storing::StoredValue,
    task_error::TaskError,
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::{Id, Identity, Reply, Request, SignedReceipt, api::Credit};
use shardproof_prover::fixture::Fixture;
use shardproof_scheduler::Answered;
use shardproof_store::Blobs;

use crate::{
    rig::{Store, core_with_a_circuit, submit},
    service::{Service, truth},
    trial::{CHUNKS, Says, Trial, Turn, address, credits},
};

#[tokio::test]
async fn garbage_in_a_cancelled_run_convicts_and_honest_work_there_is_paid() {
    for lifetime in [usize::MAX, 1, 2] {
        let mut trial = Trial::new(0..CHUNKS).await;
        (trial.lifetime, trial.cancelled_at) = (lifetime, Some(2));
        let script =
            |turn: Turn| if turn.chunk < 3 { (1, Says::Garbage) } else { (2, Says::Truth) };
        let receipt = trial.run(script).await;
        assert!(!receipt.proved && trial.convicts == [address(1)].into());
        assert_eq!(credits(&receipt, 1), [(Credit::Forfeited, 6)].into());
        assert_eq!(credits(&receipt, 2), [(Credit::Used, 10)].into());
    }
}

#[tokio::test]
async fn no_answer_is_safe_from_the_sample() {
    for hidden in [0, CHUNKS - 1] {
        let mut outcomes = BTreeSet::new();
        for seed in 0..24 {
            let mut trial = Trial::new(0..CHUNKS).await;
            (trial.seed, trial.cancelled_at) = ([seed; 32], Some(1));
            let says = |turn: &Turn| if turn.chunk == hidden { Says::Garbage } else { Says::Truth };
            trial.run(|turn| ((turn.chunk % 3) as u8, says(&turn))).await;
            outcomes.insert(trial.convicts.len());
        }
        assert_eq!(outcomes, [1].into());
    }
}

/// One worker has given 1,024 answers, and one of them is false.
#[tokio::test]
async fn nor_is_one_among_a_thousand() {
    let cut = Fixture::generated(Kind::Random, 4096, 0, 2);
    for seed in 0..4 {
        let mut trial = Trial::of([cut.clone(), cut.clone()], |_| true).await;
        (trial.seed, trial.cancelled_at) = ([seed; 32], Some(1));
        trial.run(|turn| (0, if turn.chunk == 500 { Says::Garbage } else { Says::Truth })).await;
        assert_eq!(trial.convicts.len(), 1, "{seed}");
    }
}

#[tokio::test]
async fn nor_is_one_among_more_than_the_allowance() {
    let mut service = Service::start(1).await;
    service.holds = |task| matches!(task.work, Work::Audit(_));
    service.run(SECOND, |_, it| only_wires(0, it).into_iter().map(|it| it.max(1)).collect()).await;
    service.cancel().await;
    let mut task = service.tasks.pop_front().unwrap();
    for seed in 0..32 {
        let Work::Audit(audit) = &mut task.work else { unreachable!() };
        (audit.allowance, audit.seed) = (CHUNKS as usize / 2, [seed; 32]);
        let Ok(Done::Audited(done)) = service.resources.perform(&task).await else {
            unreachable!()
        };
        assert_eq!(done.convictions.len(), 1, "{seed}");
    }
}

#[tokio::test]
async fn what_cannot_be_sampled_is_not_paid() {
    let mut trial = Trial::new([]).await;
    (trial.cancelled_at, trial.is_skipped) = (Some(1), true);
    let receipt = trial.run(|_| (1, Says::Garbage)).await;
    assert_eq!(credits(&receipt, 1), [(Credit::Unchecked, CHUNKS as usize)].into());
}

#[tokio::test]
async fn garbage_that_hides_behind_a_convict_is_not_paid_as_redone() {
    let mut trial = Trial::new(0..CHUNKS).await;
    let script = |turn: Turn| match (turn.attempt, turn.barrier) {
        (1, 0) => (10, Says::OtherWitness),
        (1, _) => (turn.chunk as u8, Says::Garbage),
        _ => (11, Says::Truth),
    };
    let receipt = trial.run(script).await;
    let of_hidden = (0..CHUNKS).flat_map(|worker| credits(&receipt, worker as u8).into_keys());
    assert_eq!(of_hidden.collect::<BTreeSet<_>>(), [Credit::Forfeited].into());
}

#[tokio::test]
async fn every_liar_whose_answer_a_later_attempt_replaces_is_convicted() {
    let mut trial = Trial::new(0..CHUNKS).await;
    // Each liar does the first step of one chunk. Worker 10 spoils the rest, and so hides them.
    let script = |turn: Turn| match (turn.attempt, turn.barrier) {
        (1, 0) => (turn.chunk as u8, Says::Garbage),
        (1, _) => (10, Says::Garbage),
        _ => (11, Says::Truth),
    };
    assert!(trial.run(script).await.proved);
    assert_eq!(trial.convicts, (0..CHUNKS as u8).chain([10]).map(address).collect());
}

#[tokio::test]
async fn honest_work_in_a_suspects_chunk_is_sampled_and_paid_though_the_run_is_proved() {
    let mut trial = Trial::new(0..CHUNKS).await;
    let script = |turn: Turn| match (turn.attempt, turn.barrier, turn.chunk) {
        (1, 0, 0 | 1) => (1, Says::Garbage),
        (.., chunk) => (2 + u8::from(chunk == 1), Says::Truth),
    };
    let receipt = trial.run(script).await;
    assert!(credits(&receipt, 3).into_keys().eq([Credit::Used, Credit::Redone]));
    assert_eq!(receipt.chunk_rows, 32);
}

#[tokio::test]
async fn a_tenant_that_cancels_again_and_again_uses_up_its_own_allowance_and_goes_last() {
    let uses_all = |audit: usize| {
        let mut done = Done::Audited(Default::default());
        if let Done::Audited(audited) = &mut done {
            audited.samples = audit + 1;
        }
        Ok(done)
    };
    let allowed = allowances(Some(uses_all)).await;
    let [first, other, ref rest @ ..] = allowed[..] else { panic!("{allowed:?}") };
    assert!(first == other && (1 << 23..=1 << 24).contains(&first), "{allowed:?}");
    assert_eq!(rest, [0; 19]);
}

#[tokio::test]
async fn an_audit_hands_back_the_allowance_that_it_did_not_use() {
    let allowed = allowances(None).await;
    assert!(allowed.iter().all(|&rows| rows == allowed[0]), "{allowed:?}");
}

#[tokio::test]
async fn a_sample_costs_the_rows_of_all_its_lanes() {
    let rows = 8 * allowances_with_lanes(3, None).await[0];
    assert!((1 << 23..=1 << 24).contains(&rows), "{rows}");
}

#[tokio::test]
async fn an_audit_that_waits_for_the_store_holds_up_no_other_tenants() {
    let allowed = allowances(Some(|_| Err(TaskError::Transient("it is the test's".into())))).await;
    assert_eq!(allowed, [allowed[0]; 2]);
}

fn only_wires(worker: u8, request: &Request) -> Vec<u32> {
    if request.query.name() == "wires" { truth(worker, request) } else { Vec::new() }
}

/// Four workers have answered the first barrier of each. The audits are held.
async fn with_cancelled_runs(runs: u64) -> Service {
    let mut service = Service::start(4).await;
    service.holds = |task| matches!(task.work, Work::Audit(_));
    for batch in 0..runs {
        if batch > 0 {
            service.submit(batch).await;
        }
        service.run(100 * MILLISECOND, only_wires).await;
        service.core.ledger(|l| l.cancel("tenant", batch)).unwrap();
        service.run(100 * MILLISECOND, only_wires).await;
    }
    service
}

async fn paid_lines(service: &mut Service) -> usize {
    let mut paid = 0;
    for (_, found) in service.core.proving(|it| it.receipts(0, 100)) {
        let Lookup::Here(stored) = found else { panic!("it is archived") };
        let record: ReceiptRecord = stored.load(&service.resources.blobs).await.unwrap();
        let lines = SignedReceipt::from(record).receipt.workers.into_iter().flat_map(|it| it.lines);
        paid += lines.filter(|it| it.credit.is_earned()).count();
    }
    paid
}

#[tokio::test]
async fn honest_work_is_paid_however_many_runs_wait_and_with_no_allowance_left() {
    let mut service = with_cancelled_runs(12).await;
    while let Some(mut task) = service.tasks.pop_front() {
        let Work::Audit(audit) = &mut task.work else { unreachable!() };
        audit.allowance = 0;
        let done = service.resources.perform(&task).await;
        service.core.proving(|it| it.finished(task, done));
        service.run(100 * MILLISECOND, truth).await;
    }
    assert_eq!(paid_lines(&mut service).await, 12 * CHUNKS as usize);
}

#[tokio::test]
async fn an_audit_that_panics_holds_up_no_other_and_is_left_to_the_next_leader() {
    let mut service = with_cancelled_runs(2).await;
    let task = service.tasks.pop_front().unwrap();
    service.holds = |_| false;
    service.core.proving(|it| it.finished(task, Err(TaskError::Bug("it is the test's".into()))));
    service.run(SECOND, truth).await;
    assert_eq!(paid_lines(&mut service).await, CHUNKS as usize);
    service.core = service.store.elect(service.now, &service.cut).unwrap();
    service.sessions.clear();
    service.run(SECOND, truth).await;
    assert_eq!(paid_lines(&mut service).await, 2 * CHUNKS as usize);
}

#[tokio::test]
async fn an_audit_or_a_receipt_that_panics_is_tried_again_in_the_same_term() {
    let kinds: [fn(&Task) -> bool; 3] = [
        |task| matches!(task.work, Work::Audit(_)),
        |task| matches!(task.work, Work::Account(_)),
        |task| matches!(task.work, Work::Sign(_)),
    ];
    for holds in kinds {
        let mut service = with_cancelled_runs(1).await;
        service.holds = holds;
        service.run(SECOND, truth).await;
        let task = service.tasks.pop_front().unwrap();
        service.holds = |_| false;
        service
            .core
            .proving(|it| it.finished(task, Err(TaskError::Bug("it is the test's".into()))));
        service.run(61 * SECOND, truth).await;
        assert_eq!(paid_lines(&mut service).await, CHUNKS as usize);
    }
}

/// Chunk 0 has no answer at the first barrier, and chunk 1 a false one.
#[tokio::test]
async fn the_answers_at_the_barrier_where_a_run_ends_are_paid_or_judged() {
    for has_new_leader in [false, true] {
        let mut service = Service::start(4).await;
        service.holds = |task| matches!(task.work, Work::Audit(_));
        service.run(20 * MILLISECOND, |_, _| Vec::new()).await;
        let run = service.core.proving(|it| it.demands()[0].workload.job.run);
        for chunk in 1..CHUNKS {
            let (request, ..) = service.core.proving(|it| it.request(run, chunk));
            let (worker, of) = if chunk == 1 { (1, 0) } else { (2, chunk) };
            let answer = service.cut.chunk(of).answer(&request.query, Some(&service.cut.basis(of)));
            let signer = Identity::from_seed([worker; 32]);
            let reply = Reply::sign(&signer, request.digest(), answer.to_bytes().into());
            let answered = Answered { run, barrier: 0, chunk, rivals: Default::default() };
            service.core.proving(|it| it.replied(answered, reply));
        }
        service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
        service.run(SECOND, truth).await;
        if has_new_leader {
            service.change_leader();
        }
        service.holds = |_| false;
        service.run(SECOND, truth).await;
        assert_eq!((service.faulty(), paid_lines(&mut service).await), (1, CHUNKS as usize - 2));
    }
}

#[tokio::test]
async fn true_answers_at_earlier_barriers_do_not_cover_for_lies_at_that_one() {
    let mut service = Service::start(8).await;
    let script = |_, it: &Request| match (it.query.name(), it.place.chunk) {
        ("table", 0) => Vec::new(),
        ("table", _) => vec![0],
        (_, chunk) => vec![chunk],
    };
    service.run(500 * MILLISECOND, script).await;
    let liars = service.asked.iter().filter(|it| it.1 == "table" && it.2 > 0).map(|it| it.0);
    let liars = BTreeSet::from_iter(liars).len();
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.run(SECOND, script).await;
    assert!(liars > 3 && service.faulty() == liars, "{liars}");
}

#[tokio::test]
async fn an_audit_keeps_one_sample_of_its_allowance_for_each_replay() {
    let mut service = Service::start(4).await;
    service.holds = |task| matches!(task.work, Work::Audit(_));
    service.run(SECOND, only_wires).await;
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.run(SECOND, only_wires).await;
    let task = service.tasks.pop_front().expect("the run is audited");
    let Ok(Done::Audited(done)) = service.resources.perform(&task).await else {
        panic!("the audit failed")
    };
    assert_eq!((done.clearance.passed.len(), done.samples), (4, CHUNKS as usize));
}

/// The liar spoils the opening of nearly every chunk, and the job is cancelled during its blame.
#[tokio::test]
async fn one_liar_cannot_use_up_the_audit_of_an_unproved_run() {
    let mut service = Service::start(4).await;
    service.holds = |task| matches!(task.work, Work::Audit(_) | Work::File(..));
    let lies = |worker, request: &Request| match request.query.name() {
        "open" => Vec::new(),
        _ => truth(worker, request),
    };
    service.run(500 * MILLISECOND, lies).await;
    let run = service.core.proving(|it| it.demands()[0].workload.job.run);
    for chunk in 0..CHUNKS {
        let (request, _, barrier) = service.core.proving(|it| it.request(run, chunk));
        let answer = service.cut.chunk(0).answer(&request.query, Some(&service.cut.basis(0)));
        let liar = Identity::from_seed([0; 32]);
        let reply = Reply::sign(&liar, request.digest(), answer.to_bytes().into());
        let answered = Answered { run, barrier, chunk, rivals: Default::default() };
        service.core.proving(|it| it.replied(answered, reply));
    }
    service.run(500 * MILLISECOND, lies).await;
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.holds = |task| matches!(task.work, Work::Audit(_));
    service.run(SECOND, lies).await;
    let mut task = service.tasks.pop_front().expect("the run is audited");
    let Work::Audit(audit) = &mut task.work else { unreachable!() };
    audit.allowance = 3;
    let Ok(Done::Audited(done)) = service.resources.perform(&task).await else {
        panic!("it failed")
    };
    assert_eq!((service.faulty(), done.clearance.passed), (1, [1, 2, 3].map(address).into()));
}

#[tokio::test]
async fn every_honest_worker_is_paid_for_a_spoiled_attempt_and_a_second_liar_is_not() {
    let mut trial = Trial::new(0..CHUNKS).await;
    let script = |turn: Turn| match (turn.attempt, turn.barrier, turn.chunk) {
        (1, 0, ..7) => (10, Says::Garbage),
        (1, 3, 6) => (11, Says::Garbage),
        (.., chunk) => (chunk as u8, Says::Truth),
    };
    let receipt = trial.run(script).await;
    assert_eq!(trial.convicts, [10, 11].map(address).into());
    for worker in 0..CHUNKS as u8 {
        assert!(credits(&receipt, worker).into_keys().eq([Credit::Used, Credit::Redone]));
    }
}

/// The rows that each audit may replay, of twenty runs of one tenant and then one of another.
/// Each has the `outcome` of its allowance, if there is one.
async fn allowances(outcome: Option<fn(usize) -> Result<Done, TaskError>>) -> Vec<usize> {
    allowances_with_lanes(0, outcome).await
}

/// The same, in the rows of one lane.
async fn allowances_with_lanes(
    log_lanes: u8,
    outcome: Option<fn(usize) -> Result<Done, TaskError>>,
) -> Vec<usize> {
    let resources =
        Resources::new(Blobs::in_memory(), Blobs::in_memory(), Identity::from_seed([1; 32]));
    let ((mut core, cut), mut store) = (core_with_a_circuit(), Store::default());
    let run = submit(&mut core, &cut, 0);
    core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    store.follow(&mut core);
    let mut record = store.records().unwrap().proving.journals[&run].record.clone();
    let stacking = &mut record.outline.stacking;
    (stacking.witnesses, stacking.log_lanes) = (1 << log_lanes, log_lanes);
    let journals = (0..).zip(["a"; 20].into_iter().chain(["b"])).map(|(n, tenant)| {
        let head = Head::Passed { barrier: 0, answers: Vec::new() };
        let entries = vec![Some(EntryRecord {
            head,
            body: Stored::Lost("".into()),
            signatures: None,
            next_query: None,
        })];
        let mut journal = Journal { record: record.clone(), entries };
        journal.record.tenant = tenant.into();
        (Id([n; 16]), journal)
    });
    let records = ProvingRecords { journals: journals.collect(), ..Default::default() };
    let mut proving = Proving::recover(0, Default::default(), [0; 32], records);
    assert_eq!(proving.uploads_in_use().count(), 21, "each keeps its witness for its audit");
    let (mut moves, mut allowed) = (Commits::default(), Vec::new());
    while let Some(event) = proving.next_event() {
        match event {
            Event::OnceDurable(next) => {
                moves.once_durable(next);
                proving.proceed(moves.next_durable().unwrap());
            }
            Event::Run(task @ Task { work: Work::Audit(_), .. }) => {
                let Work::Audit(audit) = &task.work else { unreachable!() };
                allowed.push(audit.allowance << record.outline.log_chunk);
                let done = match outcome {
                    Some(outcome) => outcome(audit.allowance),
                    None => resources.perform(&task).await,
                };
                proving.finished(task, done);
            }
            _ => {}
        }
    }
    allowed
}

/// A throwaway key lies after the liar, and signs a step of every chunk. The liar then answers the
/// same request truly. A false sum before that changes no challenge.
#[tokio::test]
async fn a_liar_that_hides_behind_a_convict_and_then_tells_the_truth_is_convicted() {
    const THROWAWAY: u8 = 10;
    for lifetime in [usize::MAX, 1, 2] {
        let mut trial = Trial::new(0..CHUNKS).await;
        trial.lifetime = lifetime;
        let script = |turn: Turn| match (turn.attempt, turn.barrier, turn.chunk) {
            (1, 0, _) => (THROWAWAY, Says::Truth),
            (1, 1, 7) => (7, Says::Garbage),
            (1, 2, _) => (THROWAWAY, Says::Garbage),
            (.., chunk) => (chunk as u8, Says::Truth),
        };
        let receipt = trial.run(script).await;
        assert_eq!(trial.convicts, [7, THROWAWAY].map(address).into(), "{lifetime}");
        assert!(receipt.proved && credits(&receipt, 7).into_keys().eq([Credit::Forfeited]));
    }
}

#[tokio::test]
async fn so_is_one_whose_run_ends_before_its_request_is_asked_again() {
    for seed in 0..4 {
        let mut trial = Trial::new(0..CHUNKS).await;
        (trial.seed, trial.is_cancelled_in_blame) = ([seed; 32], true);
        let script = |turn: Turn| match (turn.barrier, turn.chunk) {
            (1, 7) => (7, Says::Garbage),
            (1, _) => (7, Says::Truth),
            (2, 0 | 1) => (10, Says::Garbage),
            _ => (10, Says::Truth),
        };
        let receipt = trial.run(script).await;
        assert!(!receipt.proved && credits(&receipt, 7).into_keys().eq([Credit::Forfeited]));
    }
}

/// Each group gets the same false selectors, and only the first's fail a check. The second's slices are lost.
#[tokio::test]
async fn a_table_that_cannot_be_replayed_clears_no_colluder() {
    let cut = Fixture::generated_stack(Kind::Random, 50, 48, 6, 5);
    let array = cut.array();
    assert_eq!(array.stacking().groups(), 3);
    let script =
        |turn: Turn| match (turn.attempt, turn.chunk / array.ranges(), turn.chunk % array.ranges())
        {
            (1, 0, 1) if turn.barrier == 0 || turn.is_last => (10, Says::Garbage),
            (1, group, 0) => (group as u8, Says::FalseSelectors),
            _ => (11, Says::Truth),
        };
    // With two attempts the first is not cut short, so its tables are left to the audit.
    for max_attempts in [2, Rules::default().max_attempts] {
        let mut trial = Trial::of([cut.clone(), cut.clone()], |it| it != array.ranges()).await;
        trial.rules.max_attempts = max_attempts;
        let receipt = trial.run(script).await;
        assert!(receipt.proved && !credits(&receipt, 1).contains_key(&Credit::Redone));
        assert_eq!(trial.convicts, [0, 2, 10].map(address).into());
    }
}
