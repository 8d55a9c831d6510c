//! The whole core, with workers that obey its orders: each route between its parts matters.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use shardproof_circuit::{Digest, generate::Kind};
use shardproof_coordinator::{
    Policy, Workshop,
    core::{Action, Core},
    fleet::SessionId,
    keys,
    ledger::{FinishedUpload, Prior},
    proving::{Task, Work},
    records::{Manifest, Statement, Stored, key},
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_protocol::{
    Hello, Id, Identity, Order, Reply, Report, Request,
    api::{SpanOutcome, WorkerState},
};
use shardproof_prover::fixture::Fixture;
use shardproof_store::{Blobs, Write};
use shardproof_verifier::format_public;

use crate::{
    rig::{CIRCUIT, Store, core_with, slices},
    trial::address,
};

const CHUNKS: u32 = 8;

/// What a worker sends for a request: the true answers of these chunks.
type Script = fn(u8, &Request) -> Vec<u32>;

struct Service {
    core: Core,
    cut: Fixture,
    store: Store,
    shop: Workshop,
    now: Time,
    sessions: BTreeMap<SessionId, u8>,
    /// Tasks for which this is true wait.
    holds: fn(&Task) -> bool,
    tasks: VecDeque<Task>,
    /// While this is set, commits wait in it.
    stalled: Option<Vec<(u64, Vec<Write>)>>,
    /// The worker, barrier's name and chunk of each request.
    asked: Vec<(u8, &'static str, u32)>,
    /// The chunks that each worker has state for.
    held: BTreeSet<(u8, Id, u32)>,
    told: Vec<(u8, Order)>,
}

fn truth(_: u8, request: &Request) -> Vec<u32> {
    vec![request.place.chunk]
}

impl Service {
    async fn start(workers: u8) -> Self {
        let (cut, blobs) = (Fixture::generated(Kind::Random, 256, 0, 5), Blobs::in_memory());
        for key in cut.shards.iter().chain(&cut.bases) {
            blobs.put(&keys::key(Digest::of(key)), key.clone().into()).await.unwrap();
        }
        let mut service = Self {
            core: core_with(Policy::default(), &cut),
            cut,
            store: Store::default(),
            shop: Workshop::new(blobs.clone(), blobs, Identity::from_seed([99; 32])),
            now: 0,
            sessions: BTreeMap::new(),
            holds: |_| false,
            tasks: VecDeque::new(),
            stalled: None,
            asked: Vec::new(),
            held: BTreeSet::new(),
            told: Vec::new(),
        };
        (0..workers).for_each(|worker| service.join(worker));
        service.run(SECOND, truth).await;
        service.submit().await;
        service
    }

    fn join(&mut self, worker: u8) {
        let chunks = self.held.iter().filter(|held| held.0 == worker).map(|held| (held.1, held.2));
        let hello = Hello { chunks: chunks.collect(), ..Hello::default() };
        self.sessions.insert(self.core.join(address(worker), hello).unwrap(), worker);
    }

    async fn submit(&mut self) {
        let (public, prior, slices) =
            (self.cut.public.clone(), Prior::default(), slices(&self.cut));
        let statement = Statement::new(CIRCUIT, 1, &public);
        let opened =
            self.core.ledger(|l| l.open("tenant", 0, statement, public.clone(), None, &prior));
        let id = opened.unwrap().unwrap();
        for (slice, bytes) in slices.iter().zip(&self.cut.slices) {
            self.shop.blobs.put(&keys::pack(id, slice.pack), bytes.clone().into()).await.unwrap();
        }
        let manifest =
            Manifest { public: format_public(&public), log_chunk: 5, slices: slices.clone() };
        let witness = Ok((slices, Stored::name("", &manifest).0));
        let upload = FinishedUpload { public, digest: Digest::default(), witness };
        self.core.ledger(|l| l.submit("tenant", id, upload, &prior)).unwrap();
    }

    async fn run(&mut self, time: Time, script: Script) {
        for _ in 0..time / (10 * MILLISECOND) {
            self.now += 10 * MILLISECOND;
            self.core.at(self.now);
            self.sessions.keys().for_each(|&session| self.core.report(session, Report::Pong));
            for action in self.core.actions() {
                match action {
                    Action::Commit { number, writes } => match &mut self.stalled {
                        Some(stalled) => stalled.push((number, writes)),
                        None => self.commit(number, writes),
                    },
                    Action::Order(session, order) => self.obey(session, order, script),
                    Action::Run(task) => self.tasks.push_back(task),
                    Action::Archive(_) | Action::Changed(_) => {}
                }
            }
            for task in std::mem::take(&mut self.tasks) {
                if (self.holds)(&task) {
                    self.tasks.push_back(task);
                } else {
                    let done = task.run(&self.shop).await;
                    self.core.proving(|proving| proving.finished(task, done));
                }
            }
        }
    }

    fn commit(&mut self, number: u64, writes: Vec<Write>) {
        self.store.apply(writes);
        self.core.committed(number);
    }

    fn obey(&mut self, session: SessionId, order: Order, script: Script) {
        let worker = self.sessions[&session];
        let Order::Assign { request, .. } = order else { return self.told.push((worker, order)) };
        self.asked.push((worker, request.query.name(), request.place.chunk));
        self.held.insert((worker, request.job.run, request.place.chunk));
        for chunk in script(worker, &request) {
            let answer = self.cut.chunk(chunk).answer(&request.query, Some(&self.cut.basis(chunk)));
            let answer = Bytes::from(answer.to_bytes());
            let reply = Reply::sign(&Identity::from_seed([worker; 32]), request.digest(), answer);
            self.core.report(session, Report::Reply(reply, Default::default()));
        }
    }

    fn is_proved(&self) -> bool {
        self.core.overview().proofs == 1
    }

    fn faulty(&mut self) -> usize {
        self.core
            .fleet(|fleet| fleet.workers())
            .iter()
            .filter(|it| it.state == WorkerState::Faulty)
            .count()
    }
}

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
    let liars = |worker, request: &Request| {
        vec![if worker < 7 { 7 - u32::from(request.place.chunk == 7) } else { request.place.chunk }]
    };
    while service.faulty() == 0 {
        service.run(10 * MILLISECOND, liars).await;
    }
    // Evidence comes slowly from here on.
    service.holds = |task| matches!(task.work, Work::File(..));
    service.asked.clear();
    service.run(SECOND, liars).await;
    assert!(service.is_proved() && service.asked.iter().all(|(worker, ..)| *worker == 7));
    assert_eq!((service.faulty(), service.core.proving(|it| it.feed_head().count)), (4, 0));
    service.holds = |_| false;
    service.run(SECOND, liars).await;
    assert_eq!(service.faulty(), 7);
}

#[tokio::test]
async fn challenges_do_not_wait_for_the_blob_store_and_the_proof_does() {
    let mut service = Service::start(4).await;
    service.holds = |task| matches!(task.work, Work::Put(..));
    service.run(SECOND, truth).await;
    assert!(
        service.asked.last().unwrap().1 == "open"
            && !service.tasks.is_empty()
            && !service.is_proved()
    );
    service.holds = |_| false;
    service.run(SECOND, truth).await;
    assert!(service.is_proved());
}

#[tokio::test]
async fn a_new_leader_waits_for_those_who_hold_the_chunks_and_asks_them_for_the_lost_replies() {
    let mut service = Service::start(4).await;
    service.holds = |task| matches!(task.work, Work::Put(..));
    service.run(SECOND, truth).await;
    let table = service.asked.iter().filter(|(_, step, _)| *step == "table").copied();
    let table: BTreeSet<_> = table.collect();

    service.core = service.store.elect(service.now, &service.cut).unwrap();
    service.holds = |_| false;
    (service.tasks, service.asked, service.sessions) = ([].into(), Vec::new(), [].into());
    // The new leader's wait for a blob that is absent passes in no time.
    tokio::time::pause();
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
