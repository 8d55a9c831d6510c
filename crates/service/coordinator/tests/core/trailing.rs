//! Challenges wait for commits, and the marks trail them.

use std::collections::BTreeSet;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Policy,
    records::{encode, key},
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_protocol::{Id, Request};
use shardproof_prover::fixture::Fixture;

use crate::{
    rig::Store,
    service::{CHUNKS, Service, truth},
};

const LAG: Time = 2 * SECOND;

/// Its job has just been submitted.
pub async fn with_lag(mark_lag: Time) -> Service {
    Service::with_policy(4, Fixture::generated(Kind::Random, 256, 0, 5), policy(mark_lag)).await
}

pub fn policy(mark_lag: Time) -> Policy {
    let mut policy = Policy::default();
    policy.rules.mark_lag = mark_lag;
    policy
}

/// How many the workers have been asked.
pub fn barriers(service: &Service) -> usize {
    service.asked.iter().filter(|it| it.2 == 0).count()
}

/// No time passes, so no request is late.
pub async fn ask_until(service: &mut Service, count: usize) {
    for _ in 0..1000 {
        if barriers(service) == count {
            return;
        }
        service.step(truth).await;
    }
    panic!("only {} barriers are asked", barriers(service));
}

async fn settle(service: &mut Service) {
    for _ in 0..100 {
        service.step(truth).await;
    }
}

pub fn runs(store: &Store) -> BTreeSet<Id> {
    let journals = store.records().unwrap().proving.journals.into_iter();
    journals.filter(|(_, it)| it.record.proved.is_none()).map(|(run, _)| run).collect()
}

#[tokio::test]
async fn a_job_is_proved_between_two_marks() {
    let mut service = with_lag(LAG).await;
    service.takes_marks = false;
    service.run(SECOND, truth).await;
    assert!(service.is_proved() && runs(&service.mark.0).is_empty());
}

#[tokio::test]
async fn with_no_lag_each_challenge_waits_for_a_mark_of_its_cause() {
    let mut service = with_lag(0).await;
    for asked in 1..4 {
        ask_until(&mut service, asked).await;
        service.takes_marks = false;
        settle(&mut service).await;
        assert_eq!(barriers(&service), asked);
        service.takes_marks = true;
    }
}

#[tokio::test]
async fn a_challenge_still_waits_for_its_commit() {
    let mut service = with_lag(LAG).await;
    ask_until(&mut service, 2).await;
    service.stalled = Some(Vec::new());
    settle(&mut service).await;
    assert_eq!(barriers(&service), 2);
}

#[tokio::test]
async fn no_challenge_is_further_ahead_of_the_marks_than_the_lag() {
    for (wait, goes_on) in [(LAG - 1, true), (LAG, false)] {
        let mut service = with_lag(LAG).await;
        service.takes_marks = false;
        ask_until(&mut service, 2).await;
        service.now += wait;
        settle(&mut service).await;
        assert_eq!((service.is_proved(), barriers(&service) > 2), (goes_on, goes_on));
        service.takes_marks = true;
        settle(&mut service).await;
        assert!(service.is_proved());
    }
}

#[tokio::test]
async fn marks_are_asked_for_before_a_challenge_needs_them() {
    let mut service = with_lag(LAG).await;
    ask_until(&mut service, 1).await;
    service.holds = |_| true;
    service.run(LAG / 4 + 100 * MILLISECOND, truth).await;
    assert_eq!(runs(&service.mark.0).len(), 1);
}

/// Or each leader could get two seconds further.
#[tokio::test]
async fn a_new_leader_sends_no_challenge_before_its_first_mark() {
    let mut service = with_lag(LAG).await;
    service.takes_marks = false;
    ask_until(&mut service, 2).await;
    service.elect_on(service.store.clone());
    service.run(SECOND, truth).await;
    assert!(!service.is_proved());
    service.takes_marks = true;
    service.run(SECOND, truth).await;
    assert!(service.is_proved());
}

#[tokio::test]
async fn no_second_challenge_leaves_before_a_mark_holds_its_verdict() {
    let liar = |worker, request: &Request| {
        let lies = worker == 0 && request.query.name() == "wires";
        vec![(request.place.chunk + u32::from(lies)) % CHUNKS]
    };
    let mut service = with_lag(LAG).await;
    service.takes_marks = false;
    service.run(LAG / 2, liar).await;
    let helpers = |service: &Service| service.asked.iter().filter(|it| it.1 == "helper").count();
    assert_eq!((service.faulty(), helpers(&service)), (1, CHUNKS as usize));
    service.takes_marks = true;
    service.run(LAG / 2, liar).await;
    assert!(service.is_proved() && helpers(&service) == 2 * CHUNKS as usize);
}

#[tokio::test]
async fn after_a_restore_only_a_run_that_waited_for_its_marks_goes_on() {
    for (lag, is_restored) in [(LAG, false), (LAG, true), (0, true)] {
        let mut service = with_lag(lag).await;
        ask_until(&mut service, 3).await;
        let (mut store, before) = (service.store.clone(), runs(&service.store));
        store.0.extend(is_restored.then(|| (key::history(), encode(&Id([7; 16])))));
        service.elect_on(store);
        service.step(truth).await;
        let after = runs(&service.store);
        assert_eq!((after.len(), after != before), (1, lag > 0 && is_restored));
        service.run(3 * SECOND, truth).await;
        assert!(service.is_proved());
    }
}

/// The next leader goes by the run's record.
#[tokio::test]
async fn a_run_that_began_with_no_lag_never_gets_one() {
    let mut service = with_lag(0).await;
    ask_until(&mut service, 2).await;
    service.elect_on(service.store.clone());
    while barriers(&service) < 4 {
        service.run(10 * MILLISECOND, truth).await;
    }
    service.takes_marks = false;
    settle(&mut service).await;
    assert_eq!(barriers(&service), 4);
}

/// No mark is later than the disks, so they look as they would after a power cut.
#[tokio::test]
async fn a_job_is_proved_and_nobody_blamed_after_every_disk_of_etcd_has_lost_its_last_barriers() {
    let mut service = with_lag(LAG).await;
    service.takes_marks = false;
    ask_until(&mut service, 1).await;
    let disks = service.store.clone();
    ask_until(&mut service, 3).await;
    service.elect_on(disks);
    service.takes_marks = true;
    service.run(3 * SECOND, truth).await;
    assert_eq!((service.is_proved(), service.faulty()), (true, 0));
}
