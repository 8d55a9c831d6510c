//! Each route between the parts of the core matters.

use std::collections::BTreeSet;

use shardproof_accountable::Rivals;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    keys,
    ledger::Prior,
    proving::Work,
    records::{Lookup, ProvenRecord, Statement, Stored, decode, key},
    storing::load_proof,
    task_error::TaskError,
    time::{MILLISECOND, SECOND},
};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Id, Identity, Order, Reply, Report, Request,
    api::{ErrorCode, SpanOutcome},
};
use shardproof_prover::fixture::Fixture;
use shardproof_scheduler::Answered;

use crate::{
    rig::CIRCUIT,
    service::{CHUNKS, Service, truth},
    trailing,
    trial::address,
};

#[tokio::test]
async fn a_proof_makes_its_workers_proven_for_later_leaders_and_releases_them() {
    let mut service = Service::start(4).await;
    service.run(SECOND, truth).await;
    assert!(
        service.is_proved()
            && (0..4).all(|it| service.store.0.contains_key(&key::proven(address(it))))
    );
    let released = service.told.iter().filter(|(_, order)| matches!(order, Order::Release { .. }));
    assert_eq!(released.count(), 4);
    service.core = service.store.elect(0, &service.cut).unwrap();
    service.join(0);
    assert!(service.core.fleet(|fleet| fleet.workers())[0].proven);
}

#[tokio::test]
async fn it_is_on_record_that_a_proven_worker_has_left_until_it_joins_a_later_leader() {
    let mut service = Service::start(4).await;
    service.run(SECOND, truth).await;
    let left = |service: &Service| {
        let record = |it| decode::<ProvenRecord>(&service.store.0[&key::proven(address(it))]);
        Vec::from_iter((0..4).filter(|&it| record(it).unwrap().has_left))
    };
    let session = *service.sessions.iter().find(|(_, worker)| **worker == 1).unwrap().0;
    service.core.fleet(|fleet| fleet.leave(session));
    service.run(SECOND, truth).await;
    assert_eq!(left(&service), [1]);
    service.elect_on(service.store.clone());
    service.run(SECOND, truth).await;
    assert!(left(&service).is_empty());
}

#[tokio::test]
async fn a_run_that_a_new_leader_starts_does_not_wait_long_for_them() {
    for is_new in [false, true] {
        let mut service = Service::start(4).await;
        service.run(SECOND, truth).await;
        let key = service.cut.key.clone();
        let cut = Digest::of(&key.to_bytes());
        service.core.ledger(|l| l.add_circuit("other", CIRCUIT, cut, key)).unwrap();
        service.submit_as("other", CIRCUIT, 0).await;
        if is_new {
            service.core.ledger(|l| l.cancel("other", 0)).unwrap();
        }
        service.run(100 * MILLISECOND, |_, _| Vec::new()).await;
        service.change_leader();
        service.asked.clear();
        service.join(0);
        service.core.ledger(|l| l.retry("other", 0, &Prior::default())).unwrap();
        service.run(2 * SECOND, truth).await;
        assert_eq!(service.asked.is_empty(), !is_new);
    }
}

#[tokio::test]
async fn a_second_answer_to_one_request_convicts_with_no_attempt_and_shows_in_the_timeline() {
    let mut service = Service::start(4).await;
    let twice = |worker, request: &Request| match (worker, request.place.chunk) {
        (0, chunk) => vec![chunk, (chunk + 1) % CHUNKS],
        (_, chunk) => vec![chunk],
    };
    service.run(SECOND, twice).await;
    assert_eq!(
        (service.is_proved(), service.faulty(), service.core.overview().failed_attempts),
        (true, 1, 0)
    );
    assert!(service.told.iter().any(|told| matches!(told, (0, Order::Dismiss { .. }))));
    let spans = service.core.fleet(|fleet| fleet.timeline("tenant", 0)).spans;
    let lies = spans.iter().filter(|span| span.outcome == SpanOutcome::Lie);
    assert!(lies.map(|span| span.worker).eq([address(0)]));
}

#[tokio::test]
async fn suspects_get_no_work_while_the_job_goes_on_without_the_evidence_against_them() {
    let mut service = Service::start(CHUNKS as u8).await;
    while service.faulty() == 0 {
        service.run(10 * MILLISECOND, seven_liars).await;
    }
    // Evidence comes slowly from here on.
    service.holds = |task| matches!(task.work, Work::File(..));
    service.asked.clear();
    service.run(SECOND, seven_liars).await;
    assert!(service.is_proved() && service.asked.iter().all(|(worker, ..)| *worker == 7));
    assert_eq!((service.faulty(), service.core.proving(|it| it.feed_head().count)), (4, 0));
    service.holds = |_| false;
    service.run(SECOND, seven_liars).await;
    assert_eq!(service.faulty(), 7);
}

fn journal_entries(service: &Service) -> usize {
    service.store.0.keys().filter(|key| key.starts_with("entry/")).count()
}

#[tokio::test]
async fn no_answer_is_accepted_and_no_challenge_leaves_before_the_replies_are_stored() {
    let mut service = trailing::with_lag(0).await;
    service.holds = |task| matches!(task.work, Work::Put(..));
    service.run(SECOND, truth).await;
    assert!(service.asked.last().unwrap().1 == "table" && !service.tasks.is_empty());
    // The table's record is committed already, with the signatures.
    assert_eq!(service.asked.len(), journal_entries(&service) * CHUNKS as usize);
    let accepted = service.core.proving(|it| it.take_acceptances());
    assert_eq!(accepted.len(), journal_entries(&service) - 1);
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    assert!(service.is_proved());
    let later = service.core.proving(|it| it.take_acceptances());
    assert_eq!((accepted.len() + later.len()) * CHUNKS as usize, service.asked.len());
}

#[tokio::test]
async fn a_record_whose_replies_were_never_stored_convicts_its_liar_before_the_next_challenge() {
    let mut service = trailing::with_lag(0).await;
    service.holds = |task| matches!(task.work, Work::Put(..));
    let lies = |worker, request: &Request| match (worker, request.query.name()) {
        (0, "table") => vec![(request.place.chunk + 1) % CHUNKS],
        _ => truth(worker, request),
    };
    service.run(SECOND, lies).await;

    service.core = service.store.elect(service.now, &service.cut).unwrap();
    service.holds = |_| false;
    (service.tasks, service.asked, service.sessions) = ([].into(), Vec::new(), [].into());
    (1..4).for_each(|worker| service.join(worker));
    while service.asked.iter().all(|(_, step, _)| *step == "table") {
        service.run(10 * MILLISECOND, truth).await;
    }
    assert!(service.store.0.contains_key(&key::verdict(0, address(0))));
    service.run(SECOND, truth).await;
    assert!(service.is_proved() && service.faulty() == 1);
}

#[tokio::test]
async fn a_run_that_ends_while_its_replies_are_being_stored_accepts_none_and_has_no_receipt_yet() {
    let mut service = trailing::with_lag(0).await;
    service.holds = |task| matches!(task.work, Work::Put(..));
    service.run(SECOND, truth).await;
    service.core.proving(|it| it.take_acceptances());
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.holds = |task| matches!(task.work, Work::Put(..) | Work::Audit(_));
    service.run(SECOND, truth).await;
    // An audit that began now would take the replies for lost, and sample other answers.
    assert!(service.tasks.iter().all(|task| matches!(task.work, Work::Put(..))));
    assert!(service.core.proving(|it| !it.has_acceptances() && it.feed_head().count == 0));
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    assert_eq!(service.core.proving(|it| it.feed_head().count), 1);
}

#[tokio::test]
async fn a_new_leader_waits_for_those_who_hold_the_chunks_and_asks_them_for_the_lost_replies() {
    let mut service = trailing::with_lag(0).await;
    service.holds = |task| matches!(task.work, Work::Put(..));
    service.run(SECOND, truth).await;
    let table = service.asked.iter().filter(|(_, step, _)| *step == "table").copied();
    let table: BTreeSet<_> = table.collect();

    service.core = service.store.elect(service.now, &service.cut).unwrap();
    service.holds = |_| false;
    (service.tasks, service.asked, service.sessions) = ([].into(), Vec::new(), [].into());
    service.join(0);
    service.run(700 * MILLISECOND, truth).await;
    (1..4).for_each(|worker| service.join(worker));
    service.run(SECOND, truth).await;
    assert!(
        service.is_proved() && service.asked.iter().take(table.len()).all(|it| table.contains(it))
    );
}

#[tokio::test]
async fn no_barrier_is_asked_until_the_last_one_is_durable() {
    let mut service = Service::start(4).await;
    service.stalled = Some(Vec::new());
    while !service.is_proved() {
        service.run(SECOND, truth).await;
        let entries = service.store.0.keys().filter(|key| key.starts_with("entry/")).count();
        assert_eq!(service.asked.len(), (entries + 1) * CHUNKS as usize);
        for (number, writes) in service.stalled.replace(Vec::new()).unwrap() {
            service.commit(number, writes);
        }
    }
}

#[tokio::test]
async fn the_next_barrier_waits_for_no_timer() {
    let mut service = Service::start(4).await;
    service.run(10 * MILLISECOND, truth).await;
    for _ in 0..100 {
        service.step(truth).await;
    }
    assert!(service.is_proved() && service.core.next_wake() > service.now);
}

#[tokio::test]
async fn a_worker_that_joins_is_told_to_forget_only_the_runs_that_are_over() {
    let mut service = Service::start(4).await;
    service.run(50 * MILLISECOND, truth).await;
    let (old, over) = (*service.sessions.iter().find(|(_, it)| **it == 0).unwrap().0, Id([9; 16]));
    assert!(service.held.iter().any(|held| held.0 == 0) && service.core.keep().journals.len() == 1);
    service.held.insert((0, over, 0));
    service.join(0);
    // Its earlier session is over, and can do nothing to the new one.
    service.core.report(old, Report::Draining);
    service.core.fleet(|fleet| fleet.leave(old));
    service.step(truth).await;
    let released = service.told.iter().filter_map(|(_, order)| match order {
        Order::Release { run } => Some(*run),
        _ => None,
    });
    assert!(
        released.eq([over])
            && service.core.keep().journals.contains(&service.held.last().unwrap().1)
    );
    assert!(service.core.fleet(|fleet| fleet.workers()).iter().all(|worker| worker.connected));
}

#[tokio::test]
async fn a_task_that_cannot_reach_the_store_is_tried_again_a_moment_later() {
    let mut service = Service::start(4).await;
    service.holds = |task| matches!(task.work, Work::Compute(_));
    service.run(SECOND, truth).await;
    let task = service.tasks.pop_front().unwrap();
    service.core.proving(|it| it.finished(task, Err(TaskError::Transient("a test".into()))));
    service.run(200 * MILLISECOND, truth).await;
    assert!(service.tasks.is_empty());
    service.run(200 * MILLISECOND, truth).await;
    assert_eq!(service.tasks.len(), 1);
}

#[tokio::test]
async fn trials_that_no_run_waits_for_go_one_at_a_time_and_fail_no_job() {
    let mut service = Service::start(CHUNKS as u8).await;
    service.holds =
        |task| matches!(&task.work, Work::Compute(it) if it.computation.is_only_for_evidence());
    while service.tasks.is_empty() || service.faulty() < 4 {
        service.run(10 * MILLISECOND, seven_liars).await;
    }
    for _suspect in 0..3 {
        service.run(20 * MILLISECOND, seven_liars).await;
        let later = service.tasks.iter().filter(|task| (service.holds)(task)).count();
        let at = service.tasks.iter().position(service.holds).filter(|_| later == 1).unwrap();
        let task = service.tasks.remove(at).unwrap();
        service.core.proving(|it| it.finished(task, Err(TaskError::Lost("a slice".into()))));
    }
    service.run(5 * SECOND, truth).await;
    assert!(service.is_proved());
}

#[tokio::test]
async fn one_of_those_that_waits_for_the_store_lets_the_next_go_first() {
    let mut service = Service::start(CHUNKS as u8).await;
    service.holds =
        |task| matches!(&task.work, Work::Compute(it) if it.computation.is_only_for_evidence());
    while !service.tasks.iter().any(service.holds) {
        service.run(10 * MILLISECOND, seven_liars).await;
    }
    let at = service.tasks.iter().position(service.holds).unwrap();
    let task = service.tasks.remove(at).unwrap();
    service.core.proving(|it| it.finished(task, Err(TaskError::Transient("a test".into()))));
    // Before the first is due again, and after.
    for time in [20 * MILLISECOND, SECOND] {
        service.run(time, truth).await;
        assert_eq!(service.tasks.iter().filter(|task| (service.holds)(task)).count(), 1);
    }
    service.holds = |_| false;
    service.run(5 * SECOND, truth).await;
    assert_eq!(service.faulty(), 7);
}

/// Key 10 is convicted first. Both chunks of key 11 are left to trials that the run does not wait for.
async fn with_two_trials_of_one_liar() -> Service {
    let mut service = Service::start(0).await;
    service.run(20 * MILLISECOND, truth).await;
    let run = service.core.proving(|it| it.demands()[0].workload.job.run);
    for (chunk, liar) in [(0, 10), (1, 11), (2, 11)] {
        let (request, _, barrier) = service.core.proving(|it| it.request(run, chunk));
        let answer = service.cut.chunk(7).answer(&request.query, Some(&service.cut.basis(7)));
        let liar = Identity::from_seed([liar; 32]);
        let reply = Reply::sign(&liar, request.digest(), answer.to_bytes().into());
        let answered = Answered { run, barrier, chunk, rivals: Default::default() };
        service.core.proving(|it| it.replied(answered, reply));
    }
    service.join(0);
    service
}

#[tokio::test]
async fn a_trial_that_becomes_needless_while_it_waits_for_the_store_holds_up_no_receipt() {
    let mut service = with_two_trials_of_one_liar().await;
    service.holds =
        |task| matches!(&task.work, Work::Compute(it) if it.computation.is_only_for_evidence());
    service.run(3 * SECOND, truth).await;
    let trial = service.tasks.pop_front().filter(|_| service.is_proved()).unwrap();
    service.core.proving(|it| it.finished(trial, Err(TaskError::Transient("a test".into()))));
    service.holds = |_| false;
    service.run(2 * SECOND, truth).await;
    assert_eq!((service.faulty(), service.core.proving(|it| it.feed_head().count)), (2, 1));
}

#[tokio::test]
async fn evidence_that_waits_for_the_store_is_filed_though_the_next_trial_finds_the_same_liar() {
    let mut service = with_two_trials_of_one_liar().await;
    service.holds =
        |task| matches!(&task.work, Work::File(lies, _) if lies[0].0.worker() == address(11));
    service.run(3 * SECOND, truth).await;
    let filing = service.tasks.pop_front().expect("the second liar is found");
    service.core.proving(|it| it.finished(filing, Err(TaskError::Transient("a test".into()))));
    service.holds = |_| false;
    service.run(2 * SECOND, truth).await;
    assert_eq!((service.faulty(), service.core.proving(|it| it.feed_head().count)), (2, 1));
}

#[tokio::test]
async fn the_scheduler_is_told_the_size_of_each_slice() {
    let mut service = Service::start(0).await;
    service.step(truth).await;
    let told = service.core.proving(|proving| proving.demands()[0].slice_bytes.to_vec());
    assert!(told.into_iter().eq(service.cut.slices.iter().map(|slice| slice.len() as u64)));
}

#[tokio::test]
async fn a_run_that_is_cancelled_while_a_new_leader_loads_it_is_not_taken_up() {
    let mut service = Service::start(0).await;
    service.step(truth).await;
    service.core = service.store.elect(service.now, &service.cut).unwrap();
    service.holds = |_| true;
    service.step(truth).await;
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.holds = |task| !matches!(task.work, Work::Load(_));
    service.step(truth).await;
    assert!(service.core.proving(|proving| proving.demands().is_empty()));
}

#[tokio::test]
async fn an_earlier_proof_serves_its_own_statement_and_only_a_search_that_saw_it_may_miss_it() {
    let mut service = Service::start(4).await;
    service.run(SECOND, truth).await;
    let Ok(Lookup::Here((job, Some(stored)))) = service.core.ledger(|l| l.job("tenant", 0)) else {
        panic!("it is not published")
    };
    let (key, public) = (service.cut.key.clone(), service.cut.public.clone());
    let statement = Statement::new(CIRCUIT, 1, &public);
    let proof = Some(load_proof(&service.resources, &key, statement, &stored).await.unwrap());
    let mut needs_a_witness = |batch, public: Vec<_>, prior: &Prior| {
        let statement = Statement::new(CIRCUIT, 1, &public);
        let opened =
            service.core.ledger(|l| l.open("tenant", batch, statement, public, None, prior));
        opened.map(|upload| upload.is_some()).map_err(|error| error.code)
    };
    let missed = Prior { searched: vec![stored], ..Prior::default() };
    let found = Prior { proof, ..missed.clone() };
    let other = public.iter().map(|input| *input + *input + shardproof_verifier::Fr::from(1));
    assert_eq!(needs_a_witness(2, public.clone(), &Prior::default()), Err(ErrorCode::Unavailable));
    assert_eq!(needs_a_witness(2, other.collect(), &found), Err(ErrorCode::Unavailable));
    assert_eq!(needs_a_witness(2, public.clone(), &missed), Ok(true));
    assert_eq!(needs_a_witness(2, public, &found), Ok(false));
    let all = service.core.overview();
    let took = job.finished_at.unwrap() - job.acknowledged_at;
    assert_eq!((all.jobs_held, all.latency.total_ms), (1, took));
}

#[tokio::test]
async fn a_run_that_is_skipped_in_blame_records_no_more_and_keeps_its_witness_for_the_audit() {
    let mut service = Service::start(CHUNKS as u8).await;
    service.holds = |task| matches!(task.work, Work::File(..));
    service.run(SECOND, seven_liars).await;
    service.core.ledger(|l| l.cancel("tenant", 0).and(l.skip("tenant", 0))).unwrap();
    let entries = |it: &Service| it.store.0.keys().filter(|key| key.starts_with("entry/")).count();
    let before = entries(&service);
    service.holds = |task| matches!(task.work, Work::Audit(_));
    service.run(SECOND, truth).await;
    assert_eq!((entries(&service), service.faulty()), (before, 7));

    let audit = service.tasks.pop_front().unwrap();
    service.core.proving(|it| it.finished(audit, Err(TaskError::Transient("a test".into()))));
    service.run(SECOND, truth).await;
    assert_eq!((service.tasks.len(), service.core.keep().uploads.len()), (1, 1));
}

fn seven_liars(worker: u8, request: &Request) -> Vec<u32> {
    vec![if worker < 7 { 7 - u32::from(request.place.chunk == 7) } else { request.place.chunk }]
}

#[tokio::test]
async fn a_liar_whose_stored_replies_are_lost_is_convicted_by_the_next_leader() {
    let mut service = Service::start(4).await;
    let lies = |worker, request: &Request| match (worker, request.query.name()) {
        (0, "table") => vec![(request.place.chunk + 1) % CHUNKS],
        (_, "open") => Vec::new(),
        _ => truth(worker, request),
    };
    service.run(500 * MILLISECOND, lies).await;
    let journals = service.store.records().unwrap().proving.journals;
    let last = journals.into_values().next().unwrap().entries.pop().flatten().unwrap();
    let Stored::Blob { key, .. } = last.body else { panic!("the table is in its record") };
    service.resources.blobs.put(&key, "damaged".into()).await.unwrap();

    service.core = service.store.elect(service.now, &service.cut).unwrap();
    (service.tasks, service.asked, service.sessions) = ([].into(), Vec::new(), [].into());
    (0..4).for_each(|worker| service.join(worker));
    while service.asked.iter().all(|(_, step, _)| *step != "open") {
        service.run(10 * MILLISECOND, truth).await;
    }
    assert!(service.store.0.contains_key(&key::verdict(0, address(0))));
    service.run(SECOND, truth).await;
    assert!(service.is_proved() && service.faulty() == 1);
}

/// Its signatures do not fit in one entry. The first leader dies after the first piece of them, too.
#[tokio::test]
async fn so_is_one_in_a_run_of_many_chunks_that_has_lost_every_blob_of_its_journal() {
    let mut service = Service::with_cut(4, Fixture::generated(Kind::Random, 3000, 0, 2)).await;
    assert!(service.cut.slices.len() > 700);
    let lies = |worker, request: &Request| match (worker, request.query.name()) {
        (0, "wires") => vec![request.place.chunk.saturating_sub(1)],
        (_, "wires") => truth(worker, request),
        _ => Vec::new(),
    };
    let elect = |service: &mut Service| {
        service.core = service.store.elect(service.now, &service.cut).unwrap();
        (service.tasks, service.asked, service.sessions) = ([].into(), Vec::new(), [].into());
        (0..4).for_each(|worker| service.join(worker));
    };
    for is_cut_short in [true, false] {
        while service.asked.iter().all(|(_, step, _)| *step == "wires") {
            service.run(10 * MILLISECOND, lies).await;
        }
        let last = service.store.0.keys().rfind(|key| key.starts_with("entry/")).cloned();
        service.store.0.retain(|key, _| !is_cut_short || Some(key) != last.as_ref());
        elect(&mut service);
    }
    for blob in service.resources.blobs.list(keys::JOURNALS).await.unwrap() {
        service.resources.blobs.put(&blob, "damaged".into()).await.unwrap();
    }
    while service.asked.iter().all(|(_, step, _)| *step == "wires") {
        service.run(10 * MILLISECOND, truth).await;
    }
    assert!(service.store.0.contains_key(&key::verdict(0, address(0))) && service.faulty() == 1);
}

async fn flooded_with_junk() -> Service {
    let mut service = Service::start(0).await;
    service.step(truth).await;
    service.step(truth).await;
    let run = service.core.proving(|it| it.demands()[0].workload.job.run);
    let request = service.core.proving(|it| it.request(run, 0).0.digest());
    let identities = (0..400u32).map(|n| Identity::from_seed(Digest::of(&n.to_be_bytes()).0));
    for identity in identities {
        let rivals = Rivals { late: Vec::new(), is_one_on_time: true };
        let junk = Reply::sign(&identity, request, "junk".into());
        service.core.proving(|it| it.replied(Answered { run, barrier: 0, chunk: 0, rivals }, junk));
    }
    service.run(10 * SECOND, truth).await;
    service
}

/// A job that has failed for want of the shard of a liar's chunk.
async fn with_damaged_shards() -> Service {
    let mut service = Service::start(4).await;
    for shard in &service.cut.shards {
        service.resources.blobs.put(&keys::key(Digest::of(shard)), "damaged".into()).await.unwrap();
    }
    let lies = |worker, it: &Request| vec![(it.place.chunk + u32::from(worker == 0)) % CHUNKS];
    service.run(2 * SECOND, lies).await;
    assert_eq!((service.core.overview().failed_attempts, service.faulty()), (1, 0));
    service
}

#[tokio::test]
async fn a_liar_whose_chunk_has_a_damaged_key_is_convicted_once_that_is_mended() {
    for has_new_leader in [false, true] {
        let mut service = with_damaged_shards().await;
        if has_new_leader {
            service.core = service.store.elect(service.now, &service.cut).unwrap();
            (service.tasks, service.sessions) = Default::default();
        }
        service.run(10 * SECOND, truth).await;
        assert_eq!(service.core.proving(|it| it.feed_head().count), 0);
        for shard in service.cut.shards.clone() {
            service
                .resources
                .blobs
                .put(&keys::key(Digest::of(&shard)), shard.into())
                .await
                .unwrap();
        }
        service.run(60 * SECOND, truth).await;
        assert_eq!((service.faulty(), service.core.proving(|it| it.feed_head().count)), (1, 1));
    }
}

#[tokio::test]
async fn or_once_either_copy_of_its_cut_key_is_sound() {
    for has_copy in [true, false] {
        let mut service = with_damaged_shards().await;
        let (key, blobs) =
            (bytes::Bytes::from(service.cut.key.to_bytes()), service.resources.blobs.clone());
        let digest = Digest::of(&key);
        blobs.put(&keys::key(digest), "damaged".into()).await.unwrap();
        if has_copy {
            blobs.put(&keys::cut_key_copy(digest), key.clone()).await.unwrap();
        }
        service.core = service.store.elect(service.now, &service.cut).unwrap();
        (service.tasks, service.sessions) = Default::default();
        for shard in service.cut.shards.clone() {
            blobs.put(&keys::key(Digest::of(&shard)), shard.into()).await.unwrap();
        }
        service.run(SECOND, truth).await;
        if !has_copy {
            assert_eq!(service.core.proving(|it| it.feed_head().count), 0);
            blobs.put(&keys::key(digest), key).await.unwrap();
        }
        service.run(10 * SECOND, truth).await;
        assert_eq!((service.faulty(), service.core.proving(|it| it.feed_head().count)), (1, 1));
    }
}

#[tokio::test]
async fn a_receipt_waits_a_day_for_that() {
    let mut service = with_damaged_shards().await;
    for (hours, receipts) in [(23, 0), (1, 1), (1000, 1)] {
        service.now += hours * 3600 * SECOND;
        service.run(SECOND, truth).await;
        assert_eq!(service.receipts(), receipts);
    }
    let receipt = service.receipt(0).await;
    assert!(receipt.workers.iter().all(|it| receipt.earned(it.worker) == 0));
    service.mend_shards().await;
    assert_eq!(service.faulty(), 1);
}

#[tokio::test]
async fn all_junk_convicts_however_fast_it_comes() {
    assert_eq!(flooded_with_junk().await.faulty(), 400);
}
