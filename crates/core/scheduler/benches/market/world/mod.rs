//! Jobs, machines and the store, around one scheduler.

mod cell;
mod leader;
mod takeover;
mod target;
mod trial;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_accountable::{Address, Id, JobName, Question, Want};
use shardproof_digest::Digest;
use shardproof_scheduler::{
    Command, Demand, HandedBack, Key, Keys, MILLISECOND, Newcomer, SECOND, Scheduler, Service,
    Standing, Step, Time, Traffic, Tuning, Usage, Workload,
};

use self::{leader::Thread, takeover::Inherited, target::Cut};
use crate::{
    Scene,
    machine::{Machine, Task},
    store::{Download, Store, TICK},
};

/// Of a chunk of 2^17 rows on a fast machine of two cores, and whether each has an MSM.
const STEPS: [(Time, bool); 10] = [
    (90_000, true),
    (57_000, true),
    (18_000, false),
    (21_000, false),
    (30_000, false),
    (6_000, false),
    (1_500, false),
    (1_500, false),
    (15_000, true),
    (60_000, true),
];
const REBUILDING: Time = 36 * MILLISECOND;
const KEY_BYTES: u64 = 46 << 17;
/// For each worker: 900 MB/s for 128.
const STORE_BYTES_PER_S: u64 = 7_000_000;
/// From a barrier's last answer until the next is asked.
const GAP: Time = 100 * MILLISECOND;
const QUICKEST_MARK: Time = 20 * MILLISECOND;
const FETCHES_AT_ONCE: usize = 3;
const PREFETCHED_AT_ONCE: u64 = 4 << 20;
const SLICE_BYTES: u64 = 1 << 20;
/// One core then takes 0.36 s for a chunk, as was measured for `payments`.
const STACKED_SPEED: f64 = 0.83;
/// A batch then takes 26 core-seconds.
const TAPED_SPEED: f64 = 0.64;
const PATIENT: &str = "patient";
const PAUSE: Time = 10 * SECOND;

type Event = Box<dyn FnOnce(&mut World)>;

#[derive(Default)]
pub struct Tally {
    pub jobs: u64,
    pub latencies: Vec<Time>,
    /// How far each job ended from where it was first expected to, as a share of its time.
    pub errors: Vec<f64>,
    pub busy: Time,
    pub requests: u64,
    pub hedges: u64,
    pub key_bytes: u64,
    /// The same before the scene's second half, and the scheduler's own count of both halves.
    pub early_key_bytes: u64,
    pub ordered: Traffic,
    /// For each timed job: its circuit, whether it was spoiled, and when it was due.
    pub kinds: Vec<(usize, bool, Time)>,
    /// What workers at each distance computed.
    pub busy_at: BTreeMap<Time, Time>,
    /// Real time, in the scheduler and in telling it what the runs want.
    pub scheduling: Duration,
    /// The same by the scheduler's own count, and the time of a leader that takes any.
    pub work: u64,
    pub leading: Time,
    /// Inside the first barrier once the upload is over, inside the middle ones, and inside the last.
    pub barriers: [Time; 3],
    /// The most jobs that had been let in at once.
    pub most_running: usize,
}

struct Job {
    workload: Workload,
    slice_bytes: Vec<u64>,
    /// The usual time of each step on one chunk.
    times: Vec<Time>,
    rebuilding: Time,
    is_acknowledged: bool,
    due: Time,
    expected: Option<Time>,
    is_admitted: bool,
    barrier: usize,
    opened: Time,
    wanted: BTreeSet<u32>,
    signers: Vec<Option<Address>>,
    helpers: BTreeSet<Address>,
    circuit: usize,
    attempt: u32,
    /// The chunks whose first step is false, with their liars.
    lies: BTreeMap<u32, Address>,
    inherited: Option<Inherited>,
}

pub struct World {
    scene: Scene,
    scheduler: Scheduler,
    now: Time,
    /// Traffic is drawn apart, so that it is the same whatever the scheduler does.
    traffic: ChaCha8Rng,
    rng: ChaCha8Rng,
    events: BTreeMap<(Time, u64), Event>,
    count: u64,
    machines: Vec<Machine>,
    circuits: Vec<Keys>,
    jobs: BTreeMap<Id, Job>,
    news: Vec<Id>,
    store: Store,
    thread: Thread,
    steps: &'static [(Time, bool)],
    tally: Tally,
    /// A trial's proofs that wait for their tenants' earlier ones, by batch.
    unpublished: BTreeMap<u64, Job>,
    /// It is odd while nobody leads.
    term: u32,
    standing: Standing,
}

fn digest(of: u128, first: usize, second: u32) -> Digest {
    let name = (of as u64) << 24 | (first as u64) << 16 | u64::from(second);
    Digest(std::array::from_fn(|at| name.to_le_bytes()[at % 8]))
}

impl Job {
    fn request(&self, chunk: u32) -> Digest {
        let step = self.barrier + self.times.len() * (self.attempt as usize - 1);
        digest(u128::from_be_bytes(self.workload.job.run.0), step, chunk)
    }

    fn demand(&self) -> Demand<'_> {
        static NOBODY: BTreeSet<Address> = BTreeSet::new();
        let want = |&chunk: &u32| Want {
            chunk,
            request: self.request(chunk),
            signer: self.signers[chunk as usize],
        };
        let wanted: Vec<_> = self.wanted.iter().map(want).collect();
        let question = Question { barrier: self.barrier, is_repeat: false, wanted };
        Demand {
            workload: &self.workload,
            slice_bytes: &self.slice_bytes,
            is_acknowledged: self.is_acknowledged,
            is_resumed: self.inherited.as_ref().is_some_and(|it| it.barrier == self.barrier),
            is_inherited: self.inherited.is_some(),
            signers: self.inherited.as_ref().map_or(&[], |it| &it.signers),
            attempt: self.attempt,
            question: Some(question).filter(|it| !it.wanted.is_empty()),
            set_aside: &NOBODY,
            benched: None,
        }
    }
}

impl World {
    pub fn new(scene: Scene, seed: u8) -> Self {
        let circuit = |number: u128| {
            let chunks = if number.is_multiple_of(2) { 256 } else { 1 << (number / 2 % 8) };
            let key = |kind, chunk| Key { digest: digest(number, kind, chunk), bytes: KEY_BYTES };
            let basis = |chunk| Key { digest: digest(0, 1, chunk), bytes: KEY_BYTES };
            let chunks = match scene.is_stacked {
                _ if scene.trial.is_some() => trial::keys(number as usize),
                _ if scene.cell.is_some() => {
                    Cut::of(scene, number as usize).map_or_else(|| cell::keys(number), Cut::keys)
                }
                true => (0..48).map(|chunk| vec![key(0, chunk % 4), basis(chunk)]).collect(),
                false => (0..chunks).map(|chunk| vec![key(0, chunk), key(1, chunk)]).collect(),
            };
            Keys { cut: digest(number, 2, 0), chunks }
        };
        let bytes_per_s = if scene.is_taped {
            1 << 40
        } else if scene.trial.is_some() {
            trial::STORE_BYTES_PER_S
        } else if scene.cell.is_some() {
            // Today's target has one store of three machines.
            cell::STORE_BYTES_PER_S * scene.leader.map_or(1000, |_| 3 * scene.workers as u64) / 1000
        } else {
            STORE_BYTES_PER_S * scene.workers as u64
        };
        Self {
            scene,
            scheduler: Scheduler::new(0, Tuning::default(), [seed; 32], Standing::default()),
            now: 0,
            traffic: ChaCha8Rng::seed_from_u64(seed.into()),
            rng: ChaCha8Rng::from_seed([seed; 32]),
            events: BTreeMap::new(),
            count: 0,
            machines: Vec::new(),
            circuits: (0..scene.circuits as u128).map(circuit).collect(),
            jobs: BTreeMap::new(),
            news: Vec::new(),
            store: Store { bytes_per_s, downloads: Vec::new() },
            thread: Thread::default(),
            steps: if scene.cell.is_some() { &cell::STEPS } else { &STEPS },
            tally: Tally::default(),
            unpublished: BTreeMap::new(),
            term: 0,
            standing: Standing::default(),
        }
    }

    pub fn play(mut self) -> Tally {
        match self.scene.cell {
            Some(cell) => self.open(cell),
            None => self.grow(self.scene.workers),
        }
        self.deliver();
        (0..self.scene.in_flight).for_each(|_| self.at(SECOND, Self::refill));
        if let target @ Some(_) = self.scene.target {
            let service = Service { share: 0.6 / self.scene.tenants as f64, target };
            let names = (0..self.scene.tenants).map(|tenant| format!("tenant-{tenant}"));
            self.scheduler.promise(&names.map(|name| (name, service)).collect());
        }
        self.at(SECOND, Self::foretell);
        self.at(SECOND, Self::arrive);
        self.at(SECOND, Self::strike);
        self.at(self.scene.length / 2, |world| {
            world.tally = Tally { early_key_bytes: world.tally.key_bytes, ..Tally::default() }
        });
        while self.now < self.scene.length {
            self.now += MILLISECOND;
            if self.scene.leader.is_none() {
                self.scheduler.at(self.now);
            }
            while let Some(event) = self.events.first_entry().filter(|it| it.key().0 <= self.now) {
                event.remove()(&mut self);
            }
            self.lead();
        }
        Tally { ordered: self.scheduler.traffic(), ..self.tally }
    }

    fn plan(&mut self) {
        if !self.news.is_empty() || self.now >= self.scheduler.next_plan() {
            let start = Instant::now();
            let demand = |run| self.jobs.get(&run).map(Job::demand);
            self.scheduler.plan(&self.news, demand, BTreeSet::new());
            self.news.clear();
            self.tally.scheduling += start.elapsed();
        }
    }

    /// Returns how many there were.
    fn send_orders(&mut self) -> u64 {
        let commands = Vec::from_iter(std::iter::from_fn(|| self.scheduler.next_command()));
        commands.into_iter().map(|command| self.obey(command)).count() as u64
    }

    fn at(&mut self, time: Time, event: impl FnOnce(&mut Self) + 'static) {
        self.count += 1;
        self.events.insert((time, self.count), Box::new(event));
    }

    /// It happens once the machine runs, unless that has been replaced.
    fn on(&mut self, worker: Address, time: Time, event: impl FnOnce(&mut Self, usize) + 'static) {
        self.at(time, move |world| {
            let number = Machine::number(worker);
            match &world.machines[number] {
                it if it.address != worker => {}
                it if it.frozen_until > world.now => world.on(worker, it.frozen_until, event),
                _ => event(world, number),
            }
        });
    }

    /// A message, either way.
    fn post(&mut self, worker: Address, event: impl FnOnce(&mut Self, usize) + 'static) {
        self.on(worker, self.now + self.machines[Machine::number(worker)].round_trip / 2, event);
    }

    fn tell<T>(&mut self, call: impl FnOnce(&mut Scheduler) -> T) -> T {
        let (start, answer) = (Instant::now(), call(&mut self.scheduler));
        self.tally.scheduling += start.elapsed();
        answer
    }

    fn machine(&self, number: usize) -> Machine {
        let new = if self.scene.cell.is_some() { Machine::rented } else { Machine::new };
        let machine = new(number, self.now);
        match self.scene.trial {
            Some(trial) => Machine { speed: trial.speed(&machine), ..machine },
            None if self.scene.is_taped => Machine { speed: TAPED_SPEED, link: number, ..machine },
            None => machine,
        }
    }

    fn grow(&mut self, workers: usize) {
        for number in self.machines.len()..workers {
            self.machines.push(self.machine(number));
            self.join(number);
        }
    }

    /// Puts a new machine in its place, which has yet to join.
    fn replace(&mut self, number: usize) -> Machine {
        let new = self.machine(number);
        let old = std::mem::replace(&mut self.machines[number], new);
        self.store.downloads.retain(|it| it.worker != old.address);
        self.tell(|it| it.leave(old.address));
        self.standing.left.extend(self.has_leader().then_some(old.address));
        old
    }

    fn join(&mut self, number: usize) {
        self.machines[number].speed *= if self.scene.is_stacked { STACKED_SPEED } else { 1.0 };
        self.greet(number);
        self.post(self.machines[number].address, Self::beat);
    }

    fn greet(&mut self, number: usize) {
        let machine = &mut self.machines[number];
        machine.term = self.term;
        let (worker, (chunks, begun)) = (machine.address, machine.work_in_hand());
        let threads = if self.scene.is_stacked { 1 } else { 2 };
        let mut keys = Vec::from_iter(machine.keys.iter().filter(|it| *it.1).map(|it| *it.0));
        keys.sort_unstable();
        let newcomer = Newcomer { threads, cache_bytes: 16 << 30, keys, chunks };
        self.tell(|it| it.join(worker, newcomer)).expect("there is room");
        self.scheduler.has_begun(worker, begun);
    }

    fn beat(&mut self, number: usize) {
        let Machine { address, link_bytes_per_s, .. } = self.machines[number];
        self.hear(move |world| {
            world.tell(|it| it.heartbeat(address, Some(link_bytes_per_s), Usage::default()))
        });
        self.on(address, self.now + SECOND / 2, Self::beat);
    }

    fn arrive(&mut self) {
        if self.scene.rate > 0.0 {
            if self.scene.cell.is_none_or(|cell| self.is_sent(cell)) {
                self.submit(false);
            }
            let gap = -self.traffic.random::<f64>().ln() * 1e6 / self.scene.rate;
            self.at(self.now + gap as Time, Self::arrive);
        }
    }

    fn strike(&mut self) {
        let Some(gap) = self.scene.fault_gap else { return };
        let [frozen, lost] = [(); 2].map(|()| self.traffic.random_range(0..self.scene.workers));
        self.machines[frozen].frozen_until = self.now + PAUSE;
        self.replace(lost);
        self.join(lost);
        self.at(self.now + gap, Self::strike);
    }

    fn foretell(&mut self) {
        for (run, end) in self.scheduler.expected_ends() {
            self.jobs.entry(run).and_modify(|job| _ = job.expected.get_or_insert(end));
        }
        self.at(self.now + SECOND / 4, Self::foretell);
    }

    fn refill(&mut self) {
        self.submit(self.scene.target.is_some());
    }

    /// A tenant's share of the jobs falls as one over its number, unless their shares are reserved.
    fn submit(&mut self, is_patient: bool) {
        let (tenants, lot) = (self.scene.tenants as f64, self.traffic.random());
        let tenant = match self.scene.target {
            Some(_) => (tenants * lot) as usize,
            None => (tenants + 1.0).powf(lot) as usize - 1,
        };
        let circuit = match self.scene.cell {
            Some(_) => self.traffic.random_range(0..8usize).saturating_sub(5),
            None => tenant % self.circuits.len(),
        };
        let (tenant, circuit) =
            self.scene.fineness.map_or((tenant, circuit), |_| self.draw_tenant());
        let cut = Cut::of(self.scene, circuit);
        let mut keys = self.circuits[circuit].clone();
        if self.scene.is_stacked {
            keys.chunks = keys.chunks[..4 * self.traffic.random_range(8..=12)].into();
        }
        let tenant = if is_patient { PATIENT.into() } else { format!("tenant-{tenant}") };
        self.count += 1;
        let (run, chunks) = (Id(u128::from(self.count).to_be_bytes()), keys.chunks.len());
        let name = JobName { tenant, batch: self.count, run };
        let step = |&(time, is_heavy): &(Time, bool)| {
            (time, Step { estimate: 2 * time, is_heavy, reads_all_keys: is_heavy })
        };
        let (times, steps) = match cut {
            _ if let Some(trial) = self.scene.trial => trial::steps(trial, circuit),
            Some(cut) => cut.steps(),
            None => self.steps.iter().map(step).unzip(),
        };
        let chunk_rows = cut.map_or(1 << 17, |cut| cut.scaled(1 << 17));
        let job = Job {
            workload: Workload { job: name, keys, chunk_rows, steps },
            times,
            rebuilding: match cut {
                _ if self.scene.core_s().is_some() => 2 * REBUILDING,
                Some(cut) => cut.scaled(2 * REBUILDING),
                None => REBUILDING,
            },
            is_acknowledged: true,
            slice_bytes: vec![if self.scene.is_stacked { SLICE_BYTES } else { 1 << 17 }; chunks],
            due: self.now,
            expected: None,
            is_admitted: false,
            barrier: 0,
            opened: self.now,
            wanted: (0..chunks as u32).collect(),
            signers: vec![None; chunks],
            helpers: BTreeSet::new(),
            circuit,
            attempt: 1,
            lies: BTreeMap::new(),
            inherited: None,
        };
        self.jobs.insert(run, job);
        cut.into_iter().for_each(|cut| self.upload(run, cut));
        self.news.push(run);
    }

    fn answered(&mut self, worker: Address, request: Digest) {
        // Its worker may have left while it waited for the leader.
        let Some(answered) = self.tell(|it| it.answered(worker, request)) else { return };
        let (run, chunk) = (answered.run, answered.chunk);
        let Some(job) = self.jobs.get_mut(&run) else { return };
        if job.request(chunk) == request && job.wanted.remove(&chunk) {
            job.signers[chunk as usize] = Some(worker);
            job.helpers.insert(worker);
            let machine = &self.machines[Machine::number(worker)];
            if machine.lies && job.barrier == 0 {
                job.lies.insert(chunk, worker);
            }
            if job.wanted.is_empty() && job.is_acknowledged {
                let kind = usize::from(job.barrier > 0) + (job.barrier + 1) / job.times.len();
                self.tally.barriers[kind] += self.now - job.opened;
                let attempt = job.attempt;
                let gap = self.scene.cell.map_or(GAP, |_| self.gap());
                self.at(self.now + gap, move |world| {
                    world.tell(|it| it.note_mark(gap, QUICKEST_MARK));
                    world.hear_twice(move |world| world.proceed(run, attempt))
                });
            }
        }
    }

    fn proceed(&mut self, run: Id, attempt: u32) {
        let Some(job) = self.jobs.get(&run).filter(|it| it.attempt == attempt) else { return };
        if !job.wanted.is_empty() || job.barrier + 1 == job.times.len() && self.blame(run) {
            return;
        }
        self.news.push(run);
        let job = self.jobs.get_mut(&run).expect("it is live");
        (job.barrier, job.wanted) = (job.barrier + 1, (0..job.signers.len() as u32).collect());
        job.opened = self.now;
        if job.barrier == job.times.len() {
            let mut job = self.jobs.remove(&run).expect("it is live");
            let (time, is_patient) = (self.now - job.due, job.workload.job.tenant == PATIENT);
            let error = job.expected.map(|end| end.abs_diff(self.now) as f64 / time as f64);
            self.tally.jobs += 1;
            self.tally.errors.extend(error);
            let vouched = self.tell(|it| it.vouch_for(std::mem::take(&mut job.helpers)));
            self.standing.proven.extend(vouched.added);
            self.standing.proofs += 1;
            if !is_patient {
                self.publish(job);
            }
            if is_patient || self.scene.rate == 0.0 {
                self.refill();
            }
        }
    }

    /// A trial is timed until a proof is published, in its tenant's order.
    fn publish(&mut self, job: Job) {
        let tenant = job.workload.job.tenant.clone();
        let live = self.jobs.values().map(|it| &it.workload.job).filter(|it| it.tenant == tenant);
        let next = live.map(|it| it.batch).min().filter(|_| self.scene.trial.is_some());
        self.unpublished.insert(job.workload.job.batch, job);
        let is_own = |_: &u64, it: &mut Job| it.workload.job.tenant == tenant;
        for (_, job) in self.unpublished.extract_if(..next.unwrap_or(u64::MAX), is_own) {
            self.tally.latencies.push(self.now - job.due);
            self.tally.kinds.push((job.circuit, job.attempt > 1, job.due));
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Ask { worker, run, chunk, request, priority, is_hedge, .. } => {
                self.tally.requests += 1;
                self.tally.hedges += u64::from(is_hedge);
                let Job { barrier, ref workload, ref times, rebuilding, .. } = self.jobs[&run];
                let (usual, is_heavy) = (times[barrier], workload.steps[barrier].is_heavy);
                let rebuilding = if barrier > 0 { rebuilding } else { 0 };
                let keys = &workload.keys.chunks[chunk as usize];
                let keys =
                    if workload.steps[barrier].reads_all_keys { keys } else { &keys[..1] }.to_vec();
                self.post(worker, move |world, number| {
                    let (now, is_stacked) = (world.now, world.scene.is_stacked);
                    let machine = &mut world.machines[number];
                    if machine.term > 0 && machine.knows(run, request) {
                        if !machine.has_in_hand(request) {
                            world.reply(number, request);
                        }
                        return;
                    }
                    let mut ready = now;
                    if is_stacked && !machine.warm.get(&run).is_some_and(|it| it.contains(&chunk)) {
                        ready = machine.download(now, SLICE_BYTES);
                        world.on(worker, ready, Self::work);
                    }
                    let task = Task {
                        request,
                        run,
                        chunk,
                        usual,
                        rebuilding,
                        is_heavy,
                        priority,
                        keys,
                        ready,
                    };
                    let queue = &mut world.machines[number].queue;
                    queue.insert(queue.partition_point(|it| it.priority <= priority), task);
                    world.work(number);
                });
            }
            Command::Cancel { worker, request } => self.post(worker, move |world, number| {
                let queue = &mut world.machines[number].queue;
                if queue.extract_if(.., |task| task.request == request).count() > 0 {
                    world.post(worker, move |world, _| {
                        world.hear(move |world| {
                            world.tell(|it| it.handed_back(worker, request, HandedBack::Otherwise))
                        });
                    });
                }
            }),
            Command::Release { worker, run } => {
                self.machines[Machine::number(worker)].release(run);
            }
            Command::Prefetch { worker, keys } => self.post(worker, move |world, number| {
                world.machines[number].prefetch.extend(keys);
                world.work(number);
            }),
            Command::Ping(worker) => self.post(worker, move |world, _| {
                world.post(worker, move |world, _| {
                    world.hear(move |world| world.tell(|it| it.pong(worker)))
                });
            }),
            Command::Admitted(run) => {
                self.jobs.entry(run).and_modify(|job| job.is_admitted = true);
                let running = self.jobs.values().filter(|job| job.is_admitted).count();
                self.tally.most_running = self.tally.most_running.max(running);
            }
            Command::CheckInputs { .. } | Command::GiveUp { .. } | Command::LastResort { .. } => {}
        }
    }

    /// Begins to download what its requests need, and then what it was told to prefetch.
    fn fetch(&mut self, number: usize) {
        let Machine { address, keys, prefetch, .. } = &mut self.machines[number];
        if !prefetch.is_empty() && prefetch.iter().all(|it| keys.get(&it.digest) == Some(&true)) {
            prefetch.clear();
            self.scheduler.prefetched(*address);
        }
        let machine = &mut self.machines[number];
        let asked = machine.queue.iter().map(|task| (&task.keys[..], FETCHES_AT_ONCE));
        // A request's keys go together. Others go a few at a time, on an idle link.
        let few = machine.prefetch.first().map_or(1, |it| PREFETCHED_AT_ONCE.div_ceil(it.bytes));
        for (keys, most) in asked.chain(machine.prefetch.chunks(few as usize).map(|it| (it, 1))) {
            if machine.fetches >= most {
                return;
            }
            for &key in keys {
                machine.keys.entry(key.digest).or_insert_with(|| {
                    machine.fetches += 1;
                    self.tally.key_bytes += key.bytes;
                    self.store.downloads.push(Download {
                        worker: machine.address,
                        key,
                        link: (machine.link, machine.link_bytes_per_s),
                        begins: self.now + machine.round_trip,
                    });
                    false
                });
            }
        }
    }

    fn deliver(&mut self) {
        for Download { worker, key, .. } in self.store.tick(self.now, self.scene.workers) {
            self.on(worker, self.now, move |world, number| {
                world.machines[number].keys.insert(key.digest, true);
                world.machines[number].fetches -= 1;
                world.tell(|it| it.cache_changed(worker, &[key.digest], &[]));
                world.work(number);
            });
        }
        self.at(self.now + TICK, Self::deliver);
    }

    fn reply(&mut self, number: usize, request: Digest) {
        let Machine { address, straggles_until, round_trip, .. } = self.machines[number];
        let delay = round_trip / 2 + Time::from(self.now < straggles_until) * cell::STRAGGLE;
        let delay = delay + self.lag() + self.hiccup();
        self.on(address, self.now + delay, move |world, _| {
            world.hear(move |world| world.answered(address, request))
        });
    }

    /// Ends what is done, and begins what can be begun.
    fn work(&mut self, number: usize) {
        let (now, worker) = (self.now, self.machines[number].address);
        self.fetch(number);
        for lane in 0..2 {
            let done = self.machines[number].running[lane].take_if(|(_, end)| *end <= now);
            if let Some((request, _)) = done {
                self.reply(number, request);
            }
            let crowding = self.crowding() * (1.0 + self.machines[number].withheld);
            let Machine {
                queue, running, warm, begun, speed, keys, msm_priority, round_trip, ..
            } = &mut self.machines[number];
            let fits = |it: &Task| {
                usize::from(it.is_heavy) == lane
                    && running[lane].is_none()
                    && it.ready <= now
                    && it.keys.iter().all(|key| keys.get(&key.digest) == Some(&true))
            };
            let Some(next) = queue.iter().position(fits) else { continue };
            let Task { request, run, chunk, usual, rebuilding, priority, .. } = queue.remove(next);
            begun.entry(run).or_default().push(request);
            let warm = warm.entry(run).or_default();
            let usual = usual + if warm.contains(&chunk) { 0 } else { rebuilding };
            warm.push(chunk);
            let took = (usual as f64 * self.rng.random_range(0.9..1.2) * crowding / *speed) as Time;
            let mut end = now + took;
            // Older scenes' workers pause an MSM only for an earlier turn, and the oldest for none.
            let gives_way = priority <= *msm_priority || self.scene.core_s().is_some();
            let holds_msm = lane == 0 && gives_way && self.scene.leader.is_some();
            *msm_priority = if lane == 1 { priority } else { *msm_priority };
            if let Some((_, other)) = running[1].as_mut().filter(|_| holds_msm) {
                *other += took;
            } else if let Some((_, other)) = &mut running[1 - lane] {
                let shared = took.min(other.saturating_sub(now));
                (*other, end) = (*other + shared, end + shared);
            }
            running[lane] = Some((request, end));
            self.tally.busy += took;
            *self.tally.busy_at.entry(*round_trip).or_default() += took;
            for (_, end) in (*running).into_iter().flatten() {
                self.on(worker, end, Self::work);
            }
        }
    }
}
