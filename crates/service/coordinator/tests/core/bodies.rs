//! The bodies of replies are stored only when they may be needed.

use std::collections::BTreeSet;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    keys,
    proving::{Task, Work},
    task_error::TaskError,
    time::{MILLISECOND, SECOND},
};
use shardproof_protocol::{Request, api::Credit};
use shardproof_prover::fixture::Fixture;

use crate::{
    late_trials::first_lies,
    rig::CIRCUIT,
    service::{CHUNKS, Script, Service, truth},
    trailing::with_lag,
    trial::credits,
};

async fn stored(service: &Service) -> usize {
    service.resources.blobs.list(keys::JOURNALS).await.unwrap().len()
}

fn is_put(task: &Task) -> bool {
    matches!(task.work, Work::Put(..))
}

fn all_but_the_opening(worker: u8, request: &Request) -> Vec<u32> {
    if request.query.name() == "open" { Vec::new() } else { truth(worker, request) }
}

/// Of the barriers before the opening, the table's replies are a blob.
async fn at_the_opening(mut service: Service, script: Script) -> Service {
    while service.asked.iter().all(|it| it.1 != "open") {
        service.run(10 * MILLISECOND, script).await;
    }
    service
}

#[tokio::test]
async fn a_run_that_is_proved_at_once_stores_none_unless_there_is_no_lag() {
    for (lag, bodies) in [(2 * SECOND, 0), (0, 1)] {
        let mut service = with_lag(lag).await;
        service.run(SECOND, truth).await;
        assert_eq!((service.receipts(), stored(&service).await), (1, bodies));
    }
}

#[tokio::test]
async fn with_no_lag_a_challenge_waits_for_its_bodies() {
    let mut service = with_lag(0).await;
    service.holds = is_put;
    service.run(SECOND, truth).await;
    assert_eq!(service.asked.last().unwrap().1, "table");
}

#[tokio::test]
async fn a_slow_run_stores_them_and_does_not_wait_for_that() {
    let mut service = at_the_opening(Service::start(4).await, all_but_the_opening).await;
    service.holds = is_put;
    service.run(4 * SECOND, all_but_the_opening).await;
    assert!(service.tasks.is_empty());
    service.run(1100 * MILLISECOND, all_but_the_opening).await;
    assert_eq!(service.tasks.len(), 1);
    service.join(4);
    service.run(30 * SECOND, truth).await;
    assert!(service.is_proved() && stored(&service).await == 0);
}

#[tokio::test]
async fn old_runs_together_store_one_a_second_and_the_oldest_go_first() {
    let mut service = at_the_opening(Service::start(4).await, all_but_the_opening).await;
    service.holds = is_put;
    let mut runs = Vec::new();
    for tenant in ["a", "b", "c", "d", "e"] {
        let key = service.cut.key.clone();
        service.core.ledger(|l| l.add_circuit(tenant, CIRCUIT, CIRCUIT, key)).unwrap();
        service.submit_after(tenant, CIRCUIT, 0, |_, run| runs.push(run)).await;
        service.run(100 * MILLISECOND, all_but_the_opening).await;
    }
    service.run(4 * SECOND, all_but_the_opening).await;
    for seconds in 1..=6 {
        service.run(SECOND, all_but_the_opening).await;
        assert_eq!(service.tasks.len(), seconds);
    }
    assert_eq!(Vec::from_iter(service.tasks.iter().skip(1).map(|it| it.run)), runs);
}

#[tokio::test]
async fn a_body_that_the_bucket_refuses_is_given_up_once_its_run_is_proved_and_no_sooner() {
    let mut service = at_the_opening(Service::start(4).await, all_but_the_opening).await;
    service.holds = is_put;
    service.run(5100 * MILLISECOND, all_but_the_opening).await;
    let refuse = |service: &mut Service| {
        let (put, full) = (service.tasks.pop_front().unwrap(), TaskError::Transient("full".into()));
        service.core.proving(|it| it.finished(put, Err(full)));
    };
    refuse(&mut service);
    service.join(4);
    service.run(30 * SECOND, truth).await;
    assert!(service.is_proved());
    refuse(&mut service);
    service.run(5 * SECOND, truth).await;
    assert_eq!((service.tasks.len(), service.receipts()), (0, 1));
}

#[tokio::test]
async fn blame_waits_until_they_are_stored() {
    let mut service = Service::start(4).await;
    let lies: Script = |worker, it| match it.query.name() {
        "open" => first_lies(worker, it),
        _ => truth(worker, it),
    };
    service.holds = is_put;
    service.run(SECOND, lies).await;
    assert_eq!((service.tasks.len(), service.faulty()), (1, 0));
    service.holds = |_| false;
    service.run(SECOND, lies).await;
    assert!(service.is_proved() && service.faulty() == 1);
}

#[tokio::test]
async fn a_run_that_ends_with_no_proof_stores_them_for_its_audit() {
    let mut service = at_the_opening(Service::start(4).await, all_but_the_opening).await;
    assert_eq!(stored(&service).await, 0);
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.run(SECOND, truth).await;
    assert_eq!((service.receipts(), stored(&service).await), (1, 1));
}

/// With so many chunks, the replies of every barrier are a blob. Worker 0 falls silent at the second.
async fn with_a_straggler() -> (Service, Script) {
    let script: Script = |worker, it| match (worker, it.query.name()) {
        (0, "wires") | (1.., _) => all_but_the_opening(worker, it),
        _ => Vec::new(),
    };
    let service = Service::with_cut(4, Fixture::generated(Kind::Random, 3000, 0, 2)).await;
    (at_the_opening(service, script).await, script)
}

#[tokio::test]
async fn the_next_leader_asks_for_each_reply_of_the_worker_who_has_it() {
    let (mut service, script) = with_a_straggler().await;
    assert_eq!(stored(&service).await, 0);
    let entries = |it: &Service| it.store.0.keys().filter(|key| key.starts_with("entry/")).count();
    let (before, recorded) = (std::mem::take(&mut service.asked), entries(&service));
    let answered = before.iter().filter(|it| it.0 > 0 || it.1 == "wires");
    let answered = BTreeSet::from_iter(answered.filter(|it| it.1 != "open"));
    service.elect_on(service.store.clone());
    let service = at_the_opening(service, script).await;
    let again = BTreeSet::from_iter(service.asked.iter().filter(|it| it.1 != "open"));
    assert!(again.iter().any(|it| it.0 == 0));
    assert_eq!(Vec::from_iter(again.difference(&answered)).first(), None);
    assert_eq!(entries(&service), recorded, "the same replies need no new entry");
}

/// No time passes, so the scheduler still waits for the fleet to gather.
#[tokio::test]
async fn workers_that_list_their_requests_are_asked_for_all_barriers_at_once() {
    let service = Service::with_cut(4, Fixture::generated(Kind::Random, 3000, 0, 2)).await;
    let mut service = at_the_opening(service, all_but_the_opening).await;
    let before = BTreeSet::from_iter(std::mem::take(&mut service.asked));
    service.list_requests = true;
    service.elect_on(service.store.clone());
    // As a term's driver does, so that there is something to mark.
    service.core.commit(Vec::new());
    while service.asked.is_empty() {
        service.step(truth).await;
    }
    assert_eq!(BTreeSet::from_iter(service.asked.clone()), before);
    for _ in 0..100 {
        service.step(truth).await;
    }
    let wanted = service.core.proving(|it| it.demands()[0].question.clone()).unwrap().wanted.len();
    let opened = before.iter().filter(|it| it.1 == "open").count();
    assert_eq!(wanted + opened, service.cut.slices.len(), "only the rest of the opening is left");
    service.run(SECOND, truth).await;
    assert!(service.is_proved());
    assert_eq!(service.asked.len(), before.len() + wanted);
}

#[tokio::test]
async fn one_that_gives_another_answer_the_second_time_is_convicted() {
    let service = Service::with_cut(4, Fixture::generated(Kind::Random, 3000, 0, 2)).await;
    let mut service = at_the_opening(service, all_but_the_opening).await;
    service.list_requests = true;
    service.elect_on(service.store.clone());
    let lies: Script = |worker, it| match it.query.name() {
        "table" if worker == 0 => vec![(it.place.chunk + 1) % CHUNKS],
        _ => truth(worker, it),
    };
    service.run(5 * SECOND, lies).await;
    assert!(service.is_proved() && service.faulty() == 1);
}

#[tokio::test]
async fn only_the_chunks_of_a_worker_that_is_gone_are_computed_again() {
    let service = Service::with_cut(4, Fixture::generated(Kind::Random, 3000, 0, 2)).await;
    let mut service = at_the_opening(service, all_but_the_opening).await;
    let before = std::mem::take(&mut service.asked);
    service.sessions.retain(|_, worker| *worker != 0);
    service.elect_on(service.store.clone());
    let service = at_the_opening(service, all_but_the_opening).await;
    let again = service.asked.iter().filter(|it| it.1 != "open" && !before.contains(it));
    let again = Vec::from_iter(again.map(|&(_, step, chunk)| (0, step, chunk)));
    assert!(!again.is_empty() && again.iter().all(|it| before.contains(it)));
}

#[tokio::test]
async fn a_crash_changes_no_line_of_the_receipt() {
    let script: Script = |worker, it| match (worker, it.query.name()) {
        (0, "table") => Vec::new(),
        _ => all_but_the_opening(worker, it),
    };
    let mut all = Vec::new();
    // The leader lives, or dies before the proof, or before the receipt.
    for crash in [None, Some(false), Some(true)] {
        let mut service = at_the_opening(Service::start(4).await, script).await;
        if crash == Some(false) {
            service.elect_on(service.store.clone());
        }
        service.holds = |task| matches!(task.work, Work::Account(_));
        service.join(4);
        while !service.tasks.iter().any(service.holds) {
            service.run(10 * MILLISECOND, truth).await;
        }
        if crash == Some(true) {
            service.resources.blobs.delete_prefix(keys::JOURNALS).await.unwrap();
            service.elect_on(service.store.clone());
        }
        service.holds = |_| false;
        service.run(SECOND, truth).await;
        let mut receipt = service.receipt(0).await;
        let opening = receipt.steps.len() as u32 - 1;
        receipt.workers.iter_mut().for_each(|it| it.lines.retain(|it| it.barrier < opening));
        receipt.workers.retain(|it| !it.lines.is_empty());
        let straggler = credits(&receipt, 0);
        assert!(straggler.contains_key(&Credit::Late), "{crash:?}: {straggler:?}");
        all.push(receipt.workers);
    }
    assert!(all[0] == all[1] && all[0] == all[2]);
}

/// The opening's query follows from the table, whose replies die with the leader.
#[tokio::test]
async fn an_audit_replays_the_answers_that_follow_a_body_which_was_never_stored() {
    let script: Script = |worker, it| match it.query.name() {
        "open" if worker == 0 => first_lies(worker, it),
        "open" if worker == 1 => Vec::new(),
        _ => truth(worker, it),
    };
    let mut service = at_the_opening(Service::start(4).await, script).await;
    service.holds = |_| true;
    service.core.ledger(|l| l.cancel("tenant", 0)).unwrap();
    service.step(script).await;
    service.elect_on(service.store.clone());
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    assert_eq!((stored(&service).await, service.faulty()), (0, 1));
    for honest in 1..4 {
        assert!(!service.kinds_of_credit(0, honest).await.contains(&Credit::Unchecked));
    }
}
