//! Whose turn it is, and who loses a request.

use std::collections::VecDeque;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::records::{Lookup, Statement};
use shardproof_coordinator::{
    Policy,
    core::{Action, Core},
    fleet::SessionId,
    keys::SliceRef,
    ledger::Prior,
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_digest::Digest;
use shardproof_protocol::{Dropped, Hello, Identity, Order, Reply, Report};
use shardproof_prover::{Answer, fixture::Fixture};

use crate::rig::{CIRCUIT, Store, core_with, core_with_a_circuit, submit};

const STEP: Time = 20 * MILLISECOND;

/// The first barrier of an upload starts with its slices.
fn upload(core: &mut Core, cut: &Fixture, tenant: &str) {
    core.ledger(|l| l.add_circuit(tenant, CIRCUIT, CIRCUIT, cut.key.clone())).unwrap();
    let opened = core.ledger(|l| {
        l.open(
            tenant,
            0,
            Statement::new(CIRCUIT, 1, &cut.public),
            cut.public.clone(),
            None,
            &Prior::default(),
        )
    });
    let Ok(Some(id)) = opened else { panic!("it was not opened") };
    for chunk in 0..cut.slices.len() as u32 {
        core.ledger(|l| l.slice_stored(id, chunk, SliceRef { bytes: 1, ..SliceRef::default() }));
    }
}

/// A worker that takes one step for each request, in the order of their arrival.
struct Hand {
    identity: Identity,
    session: SessionId,
    queue: VecDeque<Digest>,
}

impl Hand {
    fn join(core: &mut Core, seed: u8) -> Self {
        Self::with_threads(core, seed, 1)
    }

    fn with_threads(core: &mut Core, seed: u8, threads: u32) -> Self {
        let identity = Identity::from_seed([seed; 32]);
        let session = core.join(identity.address(), Hello { threads, ..Hello::default() }).unwrap();
        core.report(session, Report::Pong);
        Self { identity, session, queue: VecDeque::new() }
    }

    fn obey(&mut self, core: &mut Core, actions: &[Action]) {
        for action in actions {
            match action {
                Action::Order(to, _) if *to != self.session => {}
                Action::Order(_, Order::Assign { request, .. }) => {
                    self.queue.push_back(request.digest())
                }
                Action::Order(_, Order::Cancel { request }) if self.queue.contains(request) => {
                    self.queue.retain(|queued| queued != request);
                    let dropped = Report::Dropped { request: *request, why: Dropped::Cancelled };
                    core.report(self.session, dropped);
                }
                _ => {}
            }
        }
    }

    fn answer(&mut self, core: &mut Core) {
        let Some(request) = self.queue.pop_front() else { return };
        let answer = Answer::Wires(vec![Default::default(); 3]).to_bytes().into();
        let reply = Reply::sign(&self.identity, request, answer);
        core.report(self.session, Report::Reply(reply));
    }
}

/// Where the turn ends of a job that is sent after `backlog` such jobs of another tenant.
fn turn_of_a_newcomer(backlog: u64) -> u64 {
    let (mut core, cut) = core_with_a_circuit();
    let hand = Hand::join(&mut core, 1);
    for batch in 0..backlog {
        submit(&mut core, &cut, batch);
    }
    upload(&mut core, &cut, "newcomer");
    Store::default().follow(&mut core);
    core.at(SECOND).report(hand.session, Report::Pong);
    let end = core.actions().into_iter().find_map(|action| match action {
        Action::Order(_, Order::Assign { request, priority, .. }) => {
            (request.job.tenant == "newcomer").then_some(priority)
        }
        _ => None,
    });
    end.expect("it waits for no room")
}

#[test]
fn a_newcomer_waits_behind_a_burst_but_not_behind_a_backlog() {
    let [first, second] = [0, 1].map(turn_of_a_newcomer);
    assert!(second > first);
    let behind = |ahead| first + ahead * (second - first);
    assert_eq!([3, 8, 60].map(turn_of_a_newcomer), [3, 8, 8].map(behind));
}

#[test]
fn a_live_job_shows_its_expected_end_while_there_are_workers() {
    let (mut core, cut) = core_with_a_circuit();
    // One such job takes under a millisecond, which is the least that a status shows.
    (0..60).for_each(|batch| _ = submit(&mut core, &cut, batch));
    Store::default().follow(&mut core);
    let ends = |core: &mut Core| {
        core.actions();
        [19, 39, 59].map(|batch| match core.ledger(|l| l.job("tenant", batch)) {
            Ok(Lookup::Here((status, _))) => status.expected_at,
            _ => panic!("batch {batch} is gone"),
        })
    };
    assert_eq!(ends(core.at(SECOND)), [None; 3]);
    let hand = Hand::join(&mut core, 1);
    ends(core.at(SECOND * 3 / 2));
    core.at(2 * SECOND).report(hand.session, Report::Pong);
    let [first, second, third] = ends(&mut core).map(Option::unwrap);
    assert!(2000 < first && first < second && second < third, "{first} {second} {third}");
    core.ledger(|l| l.cancel("tenant", 19)).unwrap();
    let [cancelled, _, later] = ends(core.at(2 * SECOND + 100 * MILLISECOND));
    assert!(cancelled.is_none() && later.unwrap() > 2100, "it has had no answer: {later:?}");
}

#[test]
fn a_worker_cannot_hold_one_reply_back_by_sending_others() {
    let cut = Fixture::generated(Kind::Random, 64 * 8, 0, 6);
    let mut core = core_with(Policy::default(), &cut);
    let mut sly = Hand::join(&mut core, 1);
    (0..24).for_each(|tenant| upload(&mut core, &cut, &format!("tenant-{tenant}")));
    let mut now = SECOND;
    let mut step = |core: &mut Core, hands: &mut [&mut Hand]| {
        now += STEP;
        hands.iter_mut().for_each(|hand| hand.answer(core.at(now)));
        let actions = core.actions();
        hands.iter_mut().for_each(|hand| hand.obey(core, &actions));
    };
    (0..40).for_each(|_| step(&mut core, &mut [&mut sly]));

    let held = sly.queue.pop_front().unwrap();
    let mut honest = Hand::join(&mut core, 2);
    let is_moved = (0..10).any(|_| {
        step(&mut core, &mut [&mut sly, &mut honest]);
        honest.queue.contains(&held)
    });
    assert!(is_moved && !sly.queue.is_empty());
}

#[test]
fn a_tenant_with_nothing_running_is_let_in_whatever_another_has() {
    let (mut core, cut) = core_with_a_circuit();
    let mut hand = Hand::with_threads(&mut core, 1, 256);
    for batch in 0..64u64 {
        submit(&mut core, &cut, batch);
    }
    Store::default().follow(&mut core);
    upload(&mut core, &cut, "newcomer");
    core.at(SECOND).report(hand.session, Report::Pong);
    let actions = core.actions();
    hand.obey(&mut core, &actions);
    assert_eq!(hand.queue.len(), 32 + 1);
}

#[test]
fn an_instant_first_answer_does_not_make_the_honest_look_slow_for_long() {
    let cut = Fixture::generated(Kind::Random, 64 * 8, 0, 6);
    let mut core = core_with(Policy::default(), &cut);
    let mut hands = [1, 2].map(|seed| Hand::join(&mut core, seed));
    upload(core.at(SECOND), &cut, "first");
    let actions = core.actions();
    hands.iter_mut().for_each(|hand| hand.obey(&mut core, &actions));
    let [mut liar, mut honest] = hands;
    liar.answer(&mut core);

    // From now on the liar only sits on what it has.
    let mut answered = 1;
    for now in (SECOND + STEP..2 * SECOND).step_by(STEP as usize) {
        core.at(now).report(liar.session, Report::Pong);
        core.report(honest.session, Report::Pong);
        answered += usize::from(!honest.queue.is_empty());
        honest.answer(&mut core);
        let actions = core.actions();
        honest.obey(&mut core, &actions);
    }
    assert_eq!(answered, cut.slices.len());
}
