//! The whole core, with one job, and workers that obey its orders.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Policy, Resources,
    core::{Action, Core},
    fleet::SessionId,
    keys,
    ledger::{FinishedUpload, Prior},
    proving::Task,
    records::{Lookup, Manifest, ReceiptRecord, Statement, Stored},
    storing::StoredValue,
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Hello, Id, Identity, Order, Reply, Report, Request, SignedReceipt,
    api::{Receipt, WorkerState},
};
use shardproof_prover::fixture::Fixture;
use shardproof_store::{Blobs, Write};
use shardproof_verifier::format_public;

use crate::{
    rig::{CIRCUIT, Store, core_with, slices},
    trial::address,
};

pub const CHUNKS: u32 = 8;

/// What a worker sends for a request: the true answers of these chunks.
pub type Script = fn(u8, &Request) -> Vec<u32>;

pub struct Service {
    pub core: Core,
    pub cut: Fixture,
    pub store: Store,
    /// The latest commit that it has.
    applied: u64,
    /// What the latest mark holds, and its commit. One is written whenever the core asks.
    pub mark: (Store, u64),
    /// While this is false, none is.
    pub takes_marks: bool,
    pub resources: Resources,
    pub now: Time,
    pub sessions: BTreeMap<SessionId, u8>,
    /// Tasks for which this is true wait.
    pub holds: fn(&Task) -> bool,
    pub tasks: VecDeque<Task>,
    /// While this is set, commits wait in it.
    pub stalled: Option<Vec<(u64, Vec<Write>)>>,
    /// The worker, barrier's name and chunk of each request.
    pub asked: Vec<(u8, &'static str, u32)>,
    /// The chunks that each worker has state for.
    pub held: BTreeSet<(u8, Id, u32)>,
    /// The requests that each has been sent. It lists them as it joins, if `list_requests` is set.
    begun: BTreeSet<(u8, Digest)>,
    pub list_requests: bool,
    pub told: Vec<(u8, Order)>,
    /// What a worker sends when this piece is recalled, if anything. At first none has kept a slice.
    pub hands_back: fn(u8, Bytes) -> Option<Bytes>,
    /// Whether those who join say that they have every shard.
    pub have_keys: bool,
}

pub fn truth(_: u8, request: &Request) -> Vec<u32> {
    vec![request.place.chunk]
}

impl Service {
    pub async fn start(workers: u8) -> Self {
        Self::with_cut(workers, Fixture::generated(Kind::Random, 256, 0, 5)).await
    }

    pub async fn with_cut(workers: u8, cut: Fixture) -> Self {
        Self::with_policy(workers, cut, Policy::default()).await
    }

    pub async fn with_policy(workers: u8, cut: Fixture, policy: Policy) -> Self {
        let blobs = Blobs::in_memory();
        for key in cut.shards.iter().chain(&cut.bases).chain([&cut.key.to_bytes()]) {
            blobs.put(&keys::key(Digest::of(key)), key.clone().into()).await.unwrap();
        }
        let mut service = Self {
            core: core_with(policy, &cut),
            cut,
            store: Store::default(),
            applied: 0,
            mark: Default::default(),
            takes_marks: true,
            resources: Resources::new(blobs.clone(), blobs, Identity::from_seed([99; 32])),
            now: 0,
            sessions: BTreeMap::new(),
            holds: |_| false,
            tasks: VecDeque::new(),
            stalled: None,
            asked: Vec::new(),
            held: BTreeSet::new(),
            begun: BTreeSet::new(),
            list_requests: false,
            told: Vec::new(),
            hands_back: |_, _| Some(Bytes::new()),
            have_keys: false,
        };
        (0..workers).for_each(|worker| service.join(worker));
        service.run(SECOND, truth).await;
        service.submit(0).await;
        service
    }

    pub fn join(&mut self, worker: u8) {
        let chunks = self.held.iter().filter(|held| held.0 == worker).map(|held| (held.1, held.2));
        let keys = self.cut.shards.iter().filter(|_| self.have_keys).map(|it| Digest::of(it));
        let begun = self.begun.iter().filter(|it| self.list_requests && it.0 == worker);
        let (chunks, keys, begun) =
            (chunks.collect(), keys.collect(), begun.map(|it| it.1).collect());
        let hello = Hello { chunks, keys, begun, ..Hello::default() };
        self.sessions.insert(self.core.join(address(worker), hello).unwrap(), worker);
    }

    /// The new one has the default policy, and finds these records. The workers come back at once.
    pub fn elect_on(&mut self, store: Store) {
        self.core = store.elect(self.now, &self.cut).unwrap();
        (self.store, self.applied, self.mark.1) = (store, 0, 0);
        self.tasks.clear();
        std::mem::take(&mut self.sessions).into_values().for_each(|worker| self.join(worker));
    }

    pub async fn submit(&mut self, batch: u64) {
        self.submit_as("tenant", CIRCUIT, batch).await
    }

    pub async fn submit_as(&mut self, tenant: &str, circuit: Digest, batch: u64) {
        self.submit_after(tenant, circuit, batch, |_, _| ()).await
    }

    /// `meanwhile` is called while the upload is open.
    pub async fn submit_after(
        &mut self,
        tenant: &str,
        circuit: Digest,
        batch: u64,
        meanwhile: impl FnOnce(&mut Core, Id),
    ) {
        let (public, prior, slices) =
            (self.cut.public.clone(), Prior::default(), slices(&self.cut));
        let statement = Statement::new(circuit, 1, &public);
        let opened =
            self.core.ledger(|l| l.open(tenant, batch, statement, public.clone(), None, &prior));
        let id = opened.unwrap().unwrap();
        meanwhile(&mut self.core, id);
        for (slice, bytes) in slices.iter().zip(&self.cut.slices) {
            self.resources
                .blobs
                .put(&keys::pack(id, slice.pack), bytes.clone().into())
                .await
                .unwrap();
        }
        let log_chunk = self.cut.key.log_chunk;
        let manifest =
            Manifest { public: format_public(&public), log_chunk, slices: slices.clone() };
        let manifest = Stored::save(&self.resources.blobs, &keys::upload(id), &manifest).await;
        let witness = Ok((slices, manifest.unwrap()));
        let upload = FinishedUpload { public, digest: Digest::default(), witness };
        self.core.ledger(|l| l.submit(tenant, id, upload, &prior)).unwrap();
    }

    pub async fn run(&mut self, time: Time, script: Script) {
        for _ in 0..time / (10 * MILLISECOND) {
            self.now += 10 * MILLISECOND;
            self.step(script).await;
        }
    }

    /// One round of the core's actions, in which no time passes.
    pub async fn step(&mut self, script: Script) {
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
        let awaited = self.core.awaited();
        if self.takes_marks && awaited <= self.applied {
            if awaited != self.mark.1 {
                self.mark = (self.store.clone(), awaited);
            }
            self.core.marked(awaited);
        }
        for task in std::mem::take(&mut self.tasks) {
            if (self.holds)(&task) {
                self.tasks.push_back(task);
            } else {
                let done = self.resources.perform(&task).await;
                self.core.proving(|proving| proving.finished(task, done));
            }
        }
    }

    pub async fn all_receipts(&mut self) -> Vec<Receipt> {
        let mut all = Vec::new();
        for (_, found) in self.core.proving(|it| it.receipts(0, usize::MAX)) {
            let Lookup::Here(stored) = found else { panic!("nothing is archived") };
            let record =
                stored.salvage::<ReceiptRecord>(&self.resources.blobs).await.unwrap().unwrap();
            all.push(SignedReceipt::from(record).receipt);
        }
        all
    }

    pub fn commit(&mut self, number: u64, writes: Vec<Write>) {
        self.store.apply(writes);
        self.applied = number;
        self.core.applied(number);
    }

    fn obey(&mut self, session: SessionId, order: Order, script: Script) {
        let worker = self.sessions[&session];
        if let Order::Recall(recall) = order {
            let is_released = self.told.contains(&(worker, Order::Release { run: recall.run }));
            let slice = (0..).zip(&self.cut.slices).find(|(chunk, slice)| {
                self.held.contains(&(worker, recall.run, *chunk))
                    && Digest::of(slice) == recall.slice
            });
            let shard = self.cut.shards.iter().find(|it| Digest::of(it) == recall.slice);
            let slice = slice.filter(|_| !is_released).map(|it| it.1);
            let piece = recall.read(slice.or(shard).map(std::io::Cursor::new));
            if let Some(piece) = (self.hands_back)(worker, piece) {
                self.core.report(session, Report::Recalled(recall, piece));
            }
        }
        let Order::Assign { request, .. } = order else { return self.told.push((worker, order)) };
        self.asked.push((worker, request.query.name(), request.place.chunk));
        self.begun.insert((worker, request.digest()));
        self.held.insert((worker, request.job.run, request.place.chunk));
        for chunk in script(worker, &request) {
            let answer = self.cut.chunk(chunk).answer(&request.query, Some(&self.cut.basis(chunk)));
            let answer = Bytes::from(answer.to_bytes());
            let reply = Reply::sign(&Identity::from_seed([worker; 32]), request.digest(), answer);
            self.core.report(session, Report::Reply(reply));
        }
    }

    pub fn is_proved(&self) -> bool {
        self.core.overview().proofs == 1
    }

    pub fn faulty(&mut self) -> usize {
        self.core
            .fleet(|fleet| fleet.workers())
            .iter()
            .filter(|it| it.state == WorkerState::Faulty)
            .count()
    }
}
