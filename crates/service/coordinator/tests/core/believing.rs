//! The scheduler alone, against workers who try to be believed.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::from_fn,
    sync::Arc,
};

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    proving::chunk_keys,
    scheduler::{Event, Scheduler, SessionId},
    time::{MILLISECOND, SECOND},
    work::{BarrierCost, ChunkRequest, Gathered, Opening, Outlook, Workload},
};
use shardproof_protocol::{
    Address, Dropped, Hello, Id, Identity, JobName, Order, Reply, Report, Request, api::WorkerState,
};
use shardproof_prover::{Combiner, Grouping, Plan, fixture::Fixture};

use crate::rig::CIRCUIT;

const CHUNKS: u32 = 16;
const RUN: Id = Id([1; 16]);

fn worker(number: u8) -> Address {
    Address([number; 20])
}

fn requests() -> (Workload, Vec<Arc<Request>>) {
    let cut = Fixture::generated(Kind::Random, 16 * u64::from(CHUNKS), 0, 4);
    let job = JobName { tenant: "tenant".into(), batch: 0, run: RUN };
    let plan = Plan::new(&cut.key, 1, Grouping::One);
    let query = Combiner::new(cut.key.clone(), cut.public.clone(), &plan).query().clone();
    let request = |chunk| {
        let (place, inputs) = (cut.key.place(chunk), cut.key.inputs(chunk, [CIRCUIT]));
        let (job, scheme, query) = (job.clone(), cut.key.scheme(), query.clone());
        Arc::new(Request { job, scheme, place, inputs, query })
    };
    let requests = (0..CHUNKS).map(request).collect();
    let barriers =
        [(); 2].map(|()| BarrierCost { name: "any", estimate: SECOND, heavy: true }).into();
    (Workload { job, keys: chunk_keys(CIRCUIT, &cut.key), chunk_rows: 16, barriers }, requests)
}

/// A scheduler with one open barrier, for which the workers below `proven` have verified work.
fn asking(proven: u8, opening: Opening) -> Scheduler {
    let proven = (0..proven).map(worker).collect();
    let (mut scheduler, (workload, requests)) =
        (Scheduler::new(0, Default::default(), [0; 32], proven), requests());
    scheduler.add_run(workload, true);
    scheduler.open_barrier(RUN, opening);
    for (chunk, request) in (0..).zip(requests) {
        let digest = request.digest();
        scheduler.ask(RUN, chunk, ChunkRequest { request, digest, reads: Vec::new() });
    }
    scheduler
}

fn join(scheduler: &mut Scheduler, number: u8, claims_all: bool) -> SessionId {
    let claimed = requests().1.into_iter().filter(|_| claims_all);
    let (chunks, requests) = claimed.map(|r| ((RUN, r.place.chunk), r.digest())).unzip();
    let hello = Hello { chunks, requests, ..Hello::default() };
    scheduler.join(worker(number), hello, |_| true).unwrap()
}

/// How many requests each worker is sent.
fn plan(scheduler: &mut Scheduler) -> BTreeMap<Address, u32> {
    scheduler.tick();
    scheduler.plan();
    let mut sent = BTreeMap::new();
    for event in from_fn(|| scheduler.next_event()) {
        if let Event::Order(session, Order::Assign { .. }) = event {
            *sent.entry(session.worker).or_default() += 1;
        }
    }
    sent
}

#[test]
fn claiming_every_chunk_wins_twice_a_share_at_most() {
    for resumed in [false, true] {
        let mut scheduler = asking(0, Opening { resumed, ..Opening::default() });
        (0..8).for_each(|number| _ = join(&mut scheduler, number, number == 0));
        let sent = plan(scheduler.at(SECOND));
        assert_eq!(sent.values().sum::<u32>(), CHUNKS);
        assert_eq!(sent[&worker(0)], if resumed { 4 } else { 2 });
    }
}

#[test]
fn a_worker_that_reconnects_does_not_get_its_requests_back_and_is_marked() {
    let mut scheduler = asking(0, Opening { resumed: true, ..Opening::default() });
    (0..4).for_each(|number| _ = join(&mut scheduler, number, false));
    let had = plan(scheduler.at(SECOND))[&worker(0)];
    join(scheduler.at(SECOND + 50 * MILLISECOND), 0, true);
    let sent = plan(&mut scheduler);
    assert_eq!((sent.get(&worker(0)), sent.values().sum()), (None, had));
    assert_eq!(scheduler.workers()[0].state, WorkerState::Unresponsive);
}

#[test]
fn strangers_get_none_of_a_rerun_unless_the_proven_are_too_few() {
    for (proven, attempt, asked) in [(4, 1, 16), (4, 2, 4), (1, 2, 16)] {
        let mut scheduler = asking(proven, Opening { attempt, ..Opening::default() });
        (0..16).for_each(|number| _ = join(&mut scheduler, number, false));
        assert_eq!(plan(scheduler.at(SECOND)).len(), asked, "{proven} proven, attempt {attempt}");
    }
}

#[test]
fn a_new_leader_waits_a_second_for_a_worker_that_holds_a_chunk_and_no_longer() {
    for returns in [true, false] {
        let mut scheduler = asking(2, Opening { resumed: true, ..Opening::default() });
        scheduler.await_workers([].into());
        join(&mut scheduler, 0, false);
        assert!(plan(scheduler.at(700 * MILLISECOND)).is_empty());
        if returns {
            join(&mut scheduler, 1, false);
        }
        assert_eq!(plan(scheduler.at(SECOND)).len(), 1 + usize::from(returns));
    }
}

#[test]
fn a_lie_that_cost_no_attempt_shuts_strangers_out_too() {
    let mut scheduler = asking(4, Opening::default());
    (0..16).for_each(|number| _ = join(&mut scheduler, number, false));
    scheduler.lied(RUN, worker(99), CIRCUIT);
    assert_eq!(plan(scheduler.at(SECOND)).len(), 4);
}

#[test]
fn a_reply_that_nobody_asked_for_costs_no_replay() {
    let (mut scheduler, stranger) = (asking(0, Opening::default()), Identity::from_seed([1; 32]));
    let session = scheduler.join(stranger.address(), Hello::default(), |_| true).unwrap();
    let reply = Reply::sign(&stranger, requests().1[0].digest(), "junk".into());
    scheduler.report(session, Report::Reply(reply, Default::default()));
    assert!(!from_fn(|| scheduler.next_event()).any(|event| matches!(event, Event::Spare(_))));
}

#[test]
fn only_a_new_leader_heeds_a_claim_to_hold_a_chunk() {
    let mut scheduler = asking(0, Opening { barrier: 1, ..Opening::default() });
    (0..32).for_each(|number| _ = join(&mut scheduler, number, number == 31));
    assert_eq!(plan(scheduler.at(SECOND)).get(&worker(31)), None);
}

/// How many chunks are complete after five minutes beside workers who only send heartbeats. The one
/// honest worker hands each request back once.
fn complete_beside(silent: u8, opening: Opening) -> usize {
    let (mut scheduler, honest) = (asking(0, opening), Identity::from_seed([1; 32]));
    let own = scheduler.join(honest.address(), Hello::default(), |_| true).unwrap();
    let others = (0..silent).map(|number| join(&mut scheduler, number, false));
    let sessions: Vec<_> = others.chain([own]).collect();
    let (mut handed_back, mut complete) = (BTreeSet::new(), BTreeSet::new());
    for now in (0..3000).map(|tenths| tenths * 100 * MILLISECOND) {
        scheduler.at(now);
        sessions.iter().for_each(|&session| scheduler.report(session, Report::Pong));
        scheduler.tick();
        scheduler.plan();
        while let Some(event) = scheduler.next_event() {
            match event {
                Event::Order(to, Order::Assign { request, .. }) if to == own => {
                    let request = request.digest();
                    let reply = Reply::sign(&honest, request, "any".into());
                    let report = match handed_back.insert(request) {
                        true => Report::Dropped { request, why: Dropped::InputUnavailable },
                        false => Report::Reply(reply, Default::default()),
                    };
                    scheduler.report(own, report);
                }
                Event::Gathered(Gathered { chunk, outlook: Outlook::Complete, .. }) => {
                    complete.insert(chunk);
                }
                _ => {}
            }
        }
    }
    complete.len()
}

#[test]
fn silent_workers_cannot_hold_a_seat_for_ever() {
    for (silent, replicas) in (1..=8).flat_map(|silent| [(silent, 0), (silent, 2)]) {
        let complete = complete_beside(silent, Opening { replicas, ..Opening::default() });
        assert_eq!(complete, CHUNKS as usize, "{silent} silent workers, {replicas} replicas");
    }
}
