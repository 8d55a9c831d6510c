//! A worker driven by hand, for the tests of this crate and of those above it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::{Id, Identity, JobName, Judge, Order, Reply, Report, Request, Source};
use shardproof_prover::Query;
use shardproof_prover::fixture::Fixture;

pub use crate::shell::dial::{Dialer, Line, read_authorities};
use crate::{Action, Core, Event, Item, Limits, Logic, Task};

/// Limits that no test's inputs reach.
pub const ROOMY: Limits = Limits { threads: 1, cache_bytes: 1 << 30, memory_bytes: 1 << 30 };
/// The run of every [`request`].
pub const RUN: Id = Id([1; 16]);

/// With an empty disk, and the identity of this seed.
pub fn core(seed: u8, limits: Limits) -> Core {
    Core::new(Identity::from_seed([seed; 32]), limits, Vec::new())
}

/// One that names the chunk's true inputs.
pub fn request(cut: &Fixture, chunk: u32, query: Query) -> Request {
    let inputs = cut.named_inputs(chunk);
    let job = JobName { tenant: "tollgate".into(), batch: 7, run: RUN };
    Request {
        job,
        scheme: cut.key.scheme(),
        place: cut.array().place(chunk),
        inputs,
        query,
        is_extended: cut.key.is_extended(),
    }
}

/// The digests of a request's shard, basis and slice.
pub fn digests(request: &Request) -> [Digest; 3] {
    std::array::from_fn(|at| request.inputs[at].digest)
}

/// A blob store, in which a blob's key is its digest.
#[derive(Clone, Default)]
pub struct Store(pub BTreeMap<Digest, Bytes>);

impl Store {
    /// With every input of every chunk.
    pub fn of(cut: &Fixture) -> Self {
        let inputs = cut
            .shards
            .iter()
            .chain(&cut.bases)
            .chain(&cut.slices)
            .chain(cut.more_slices.iter().flatten());
        Self(inputs.map(|bytes| (Digest::of(bytes), bytes.clone().into())).collect())
    }

    /// Returns the name of these bytes.
    pub fn add(&mut self, bytes: Vec<u8>) -> Digest {
        let digest = Digest::of(&bytes);
        self.0.insert(digest, bytes.into());
        digest
    }

    /// Where a coordinator would say that this input is.
    pub fn source(&self, digest: Digest) -> Source {
        Source { digest, key: digest.to_string(), bytes: self.0[&digest].len() as u64 }
    }

    /// The order to answer a request, with a source for each input that it reads.
    pub fn assign(&self, request: &Request, priority: u64) -> Order {
        let sources = request.reads().map(|input| self.source(input.digest)).collect();
        Order::Assign { request: Arc::new(request.clone()), priority, sources }
    }

    /// One that holds the request's inputs.
    pub fn judge(&self, request: &Request) -> Judge {
        let held = request.inputs.iter().map(|input| (input.digest, self.0[&input.digest].clone()));
        Judge::new(request, held).unwrap()
    }
}

/// Fetches and tasks wait until the test lets them end.
pub struct Harness<L> {
    /// What is under test.
    pub logic: L,
    /// What fetches read.
    pub store: Store,
    /// What has been fetched and not deleted.
    pub disk: BTreeMap<Item, Bytes>,
    /// Those that have begun, oldest first.
    pub fetches: VecDeque<(Item, Source)>,
    /// Those that have begun, the oldest first.
    pub tasks: VecDeque<Task>,
    /// All that it has reported.
    pub reports: Vec<Report>,
    /// The digests of the requests that were computed, in order.
    pub computed: Vec<Digest>,
    /// Those that it has asked to stop. They run to their ends all the same.
    pub stopped: Vec<Digest>,
    /// The time that the next event is given.
    pub now: Duration,
    /// Whether it has asked to exit.
    pub exited: bool,
}

impl<L: Logic> Harness<L> {
    /// How long each task takes.
    pub const TASK: Duration = Duration::from_millis(10);

    /// With an empty disk, at time zero.
    pub fn new(logic: L, store: Store) -> Self {
        let (disk, fetches, tasks, reports, computed, stopped, now, exited) = Default::default();
        Self { logic, store, disk, fetches, tasks, reports, computed, stopped, now, exited }
    }

    /// Hands over an event, and notes the actions that follow.
    pub fn send(&mut self, event: Event) {
        for action in self.logic.handle(self.now, event) {
            match action {
                Action::Report(report) => self.reports.push(report),
                Action::Fetch { item, source } => self.fetches.push_back((item, source)),
                Action::HandBack(recall) => {
                    let slice = Item::recalled(recall).iter().find_map(|it| self.disk.get(it));
                    self.reports.push(Report::Recalled(
                        recall,
                        recall.read(slice.map(std::io::Cursor::new)),
                    ));
                }
                Action::Delete(item) => drop(self.disk.remove(&item)),
                Action::Compute(task) => {
                    let is_heavy =
                        |it: &Task| it.request().query.is_heavy(it.request().place.log_lanes());
                    let may_run_beside = |old: &Task| match (is_heavy(old), is_heavy(&task)) {
                        (true, false) => true,
                        (false, true) => old.request().job.tenant != task.request().job.tenant,
                        _ => false,
                    };
                    assert!(self.tasks.iter().all(may_run_beside), "no lane");
                    self.tasks.push_back(task);
                }
                Action::Renew => self.send(Event::Joined),
                Action::Stop(request) => self.stopped.push(request),
                Action::Exit => self.exited = true,
            }
        }
    }

    /// Sends an order from the coordinator.
    pub fn order(&mut self, order: Order) {
        self.send(Event::Order(order));
    }

    /// Sends the order to answer a request.
    pub fn assign(&mut self, request: &Request, priority: u64) {
        self.order(self.store.assign(request, priority));
    }

    /// Stores whatever is under the source's key, unchecked.
    pub fn finish_fetches(&mut self) {
        while let Some((item, source)) = self.fetches.pop_front() {
            let bytes = self.store.0.get(&source.key.parse().unwrap()).cloned();
            let stored = bytes.map(|bytes| self.disk.insert(item, bytes)).is_some();
            self.send(Event::Fetched { item, stored });
        }
    }

    /// Ends the oldest task in hand, or else waits for the next timer. False if there is neither.
    pub fn step(&mut self) -> bool {
        self.finish_fetches();
        if let Some(task) = self.tasks.pop_front() {
            self.computed.push(task.request().digest());
            let computed = task.run(&|item| self.disk.get(&item).cloned());
            self.now += Self::TASK;
            self.send(Event::Computed(computed));
        } else if let Some(due) = self.logic.wake_at() {
            self.now = due;
            self.send(Event::Tick);
        } else {
            return false;
        }
        true
    }

    /// Runs until nothing is left to do, and takes the reports other than those on the cache.
    pub fn settle(&mut self) -> Vec<Report> {
        while self.step() {}
        self.reports.drain(..).filter(|report| !matches!(report, Report::Cached { .. })).collect()
    }

    /// Everything that it signs when it is given `request`.
    pub fn ask(&mut self, request: &Request) -> Vec<Reply> {
        self.assign(request, 0);
        let reply = |report| if let Report::Reply(reply) = report { Some(reply) } else { None };
        self.settle().into_iter().filter_map(reply).collect()
    }
}
