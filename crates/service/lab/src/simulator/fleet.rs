//! Workers: the real logic inside a rogue, on a virtual disk, processor and connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;
use shardproof_coordinator::Leader;
use shardproof_digest::Digest;
use shardproof_protocol::api::ErrorCode;
use shardproof_protocol::{Address, Hello, Id, Identity, Order, Report, Request, Source};
use shardproof_worker::{self as worker, Action, Core, Home, Item, Limits, Logic, Task};
use tokio::sync::mpsc;

use super::blobs::at_once;
use super::calls::Batch;
use super::model::Hardware;
use super::process::{Port, Seat};
use super::watch::Wire;
use super::{MILLISECOND, SECOND, Time, World};
use crate::faults;
use crate::rogue::{Behaviour, Log, Pact, Rogue};

const BEAT: Time = 250 * MILLISECOND;
/// The longest that a coordinator takes to notice a broken connection.
const UNNOTICED: Time = 4 * SECOND;
const UNSENT_ORDERS: usize = 1 << 14;

/// A worker's number, and how many connections it had made before.
type Connection = (usize, u32);

enum Event {
    /// Connect if need be, and send a heartbeat.
    Beat,
    Thaw,
    /// For one life of the process.
    In(u32, Box<Input>),
}

enum Input {
    Order(Connection, Order),
    Fetch(Item, Source),
    Compute(Box<Task>),
    Tick,
}

/// A connection delivers in order, or breaks.
struct Link {
    connection: Connection,
    seat: Seat,
    cell: usize,
    /// The session ends once this is dropped.
    reports: mpsc::UnboundedSender<Report>,
    last_order: Time,
    last_report: Time,
    /// The keys of the slices that it may fetch, as the gateway keeps them.
    grants: BTreeMap<(Id, Digest), String>,
}

impl Link {
    /// Fills in the keys that the core has left out, as far as the gateway would know them.
    fn grant(&mut self, order: &mut Order) {
        match order {
            Order::Assign { request, sources, .. } => {
                for (input, Source { digest, key, .. }) in request.reads().zip(sources) {
                    let name = (request.job.run, *digest);
                    match (input.kind.is_key(), key.is_empty()) {
                        (true, true) => *key = shardproof_coordinator::keys::key(*digest),
                        (true, false) => {}
                        (false, true) => *key = self.grants.get(&name).cloned().unwrap_or_default(),
                        (false, false) => drop(self.grants.insert(name, key.clone())),
                    }
                }
            }
            Order::Release { run } => self.grants.retain(|(of, _), _| of != run),
            _ => {}
        }
    }
}

/// How a machine's owner behaves.
#[derive(Clone, Default)]
pub struct Role {
    pub behaviours: Vec<Behaviour>,
    /// Whether it takes a new key whenever it is restarted or dismissed.
    pub returns: bool,
}

struct Machine {
    identity: Identity,
    role: Role,
    limits: Limits,
    disk: BTreeMap<Item, Bytes>,
    process: Option<Rogue>,
    life: u32,
    connections: u32,
    link: Option<Link>,
    home: Home,
    /// That of its latest session, whose bucket has its inputs.
    cell: usize,
    /// It is dead, or cut off, until then.
    away_until: Time,
    backlog: Option<Vec<Event>>,
    task_time: Time,
    /// When each task in hand will be done. Two share the machine, and delay each other.
    ends: BTreeMap<Digest, Time>,
    /// In a model: what it is, when its link is next free, and the chunks whose state it has.
    hardware: Option<Hardware>,
    link_free: Time,
    warm: BTreeSet<(Id, u32)>,
    /// Lies for single jobs, beside its role.
    cues: Cues,
    /// When it began to compute its first request.
    first_request: Option<Time>,
}

/// By tenant and batch.
type Cues = Arc<Mutex<BTreeMap<(String, u64), Behaviour>>>;

pub struct Fleet {
    machines: Vec<Machine>,
    pact: Pact,
    pub log: Log,
    pub wire: Arc<Mutex<Wire>>,
    /// The time that all have spent computing.
    pub busy: Time,
    /// In a model: the part of that which went into each request's first computing, without rebuilding.
    pub useful: Time,
    computed: BTreeSet<Digest>,
    /// In a model: how many keys have been downloaded, and when the store is next free.
    pub downloads: u64,
    store_free: Time,
}

impl Default for Fleet {
    fn default() -> Self {
        let (machines, busy, downloads, store_free) = Default::default();
        Self {
            machines,
            pact: Pact::in_memory(),
            log: Log::in_memory(),
            wire: Arc::default(),
            busy,
            useful: 0,
            computed: BTreeSet::new(),
            downloads,
            store_free,
        }
    }
}

impl Fleet {
    fn wire(&self) -> std::sync::MutexGuard<'_, Wire> {
        self.wire.lock().expect("no check has failed yet")
    }

    pub fn cell_of(&self, number: usize) -> usize {
        self.machines[number].cell
    }

    pub fn make_home(&mut self, number: usize, cell: usize) {
        self.machines[number].home = Home::new(Some(cell as u32));
    }

    pub fn len(&self) -> usize {
        self.machines.len()
    }

    pub fn address(&self, number: usize) -> Address {
        self.machines[number].identity.address()
    }

    pub fn first_request(&self, number: usize) -> Option<Time> {
        self.machines[number].first_request
    }
}

/// The coordinator's end of a connection.
async fn serve(
    port: Port,
    leader: Leader,
    connection: Connection,
    (address, hello): (Address, Hello),
    mut reports: mpsc::UnboundedReceiver<Report>,
) {
    let cell = port.cell;
    let (orders, mut unsent) = mpsc::channel(UNSENT_ORDERS);
    let session = match leader.join(address, hello, orders).await {
        Ok(session) => session,
        Err(error) if error.code == ErrorCode::Forbidden => {
            return port.post(move |world| {
                world.turned_away(cell, address);
                world.come_back(connection.0, address);
                Ok(())
            });
        }
        Err(_) => return,
    };
    loop {
        tokio::select! {
            biased;
            order = unsent.recv() => match order {
                Some(order) => port.post(move |world| world.send_order(cell, connection, order)),
                None => return,
            },
            report = reports.recv() => match report {
                Some(report) => session.report(report).await,
                None => return,
            },
        }
    }
}

impl World {
    /// At least one worker is honest, though it may be slow.
    pub(super) fn start_fleet(&mut self) {
        let pause = Duration::from_millis(self.rng.random_range(1..600));
        let stairs = Behaviour::Staircase(faults::Seat { index: 0, fleet: 1 });
        let awkward = [
            Behaviour::Wait(pause),
            Behaviour::Slow(5.0),
            Behaviour::JustLate,
            stairs,
            Behaviour::Understate,
        ];
        let colluding = self.rng.random_bool(0.3);
        let rogues =
            if colluding { self.rng.random_range(2..7) } else { self.rng.random_range(0..4) };
        // These colluders come back under new keys, and choose who is asked. So only the closing
        // of rolls ends their jobs. Under a lower limit they could make every retry fail.
        let is_rigged = colluding && self.low_limit().is_none();
        self.policy.tuning.placement = is_rigged.then(|| self.rigging.clone() as _);
        let mut lies = Behaviour::lies_under(self.statements[0].key.scheme());
        lies.extend([Behaviour::CancelUp, Behaviour::CancelDown]);
        let log_slots = self.statements[0].key.verifying.log_slots;
        lies.extend(Behaviour::STACKED_LIES.into_iter().filter(|_| log_slots > 0));
        for number in 0..rogues + self.rng.random_range(1..5) {
            let mut behaviours = Vec::new();
            if number < rogues {
                let lie = *lies.choose(&mut self.rng).expect("there are lies");
                behaviours.push(if colluding { Behaviour::Spoiler } else { lie });
            }
            let way = self.rng.random_range(0..12);
            behaviours.extend(awkward.get(way));
            let pretences = [(10, Behaviour::Rejoin), (11, Behaviour::Grab)].into_iter();
            behaviours.extend(
                pretences.filter(|(at, _)| number < rogues && *at == way).map(|(_, how)| how),
            );
            let scale = self.statements[0].key.log_chunk - 3 + log_slots;
            let limits = Limits {
                threads: 1,
                cache_bytes: 1 << (scale + self.rng.random_range(13..18)),
                memory_bytes: 1 << (scale + self.rng.random_range(8..20)),
            };
            let returns = is_rigged && number < rogues;
            self.add_machine(Role { behaviours, returns }, limits, None);
            if returns {
                self.rigging.add(self.fleet.machines[number].identity.address());
            }
        }
        // The leader's help would hide a lost request, so it is only for fleets that need it.
        let holds_back = |it: &Behaviour| matches!(it, Behaviour::JustLate) || *it == stairs;
        let mut truthful = self.fleet.machines.iter().skip(rogues);
        self.policy.rules.is_last_resort =
            truthful.all(|it| it.role.behaviours.iter().any(holds_back));
        // Fresh identities, which cost nothing, sit on what they are given.
        for _ in 0..self.rng.random_range(0..12u32).saturating_sub(6) {
            let behaviours =
                vec![Behaviour::Wait(Duration::from_secs(self.rng.random_range(1..600)))];
            let limits = Limits { threads: 1, cache_bytes: 1 << 30, memory_bytes: 1 << 30 };
            self.add_machine(Role { behaviours, returns: true }, limits, None);
        }
    }

    /// Adds a machine to a model.
    pub(super) fn rent(&mut self, hardware: Hardware, role: Role) {
        let limits = Limits { threads: 2, cache_bytes: 16 << 30, memory_bytes: 1 << 30 };
        self.add_machine(role, limits, Some(hardware));
    }

    /// Restarts a machine in another role, with its keys on disk. It counts as an attacker.
    pub(super) fn recast(&mut self, number: usize, role: Role, takes_new_key: bool) {
        self.hang_up(number);
        let machine = &mut self.fleet.machines[number];
        (machine.role, machine.process, machine.life) = (role, None, machine.life + 1);
        machine.disk.retain(|item, _| matches!(item, Item::Key(_)));
        machine.warm.clear();
        if takes_new_key {
            self.tally.new_keys += 1;
            machine.identity = Identity::from_seed(self.rng.random());
        }
        self.rigging.add(machine.identity.address());
    }

    /// The machine will tell this lie in one job.
    pub(super) fn cue(&mut self, number: usize, batch: Batch, lie: Behaviour) {
        let mut cues = self.fleet.machines[number].cues.lock().expect("no holder panics");
        cues.insert((batch.tenant.into(), batch.number), lie);
    }

    /// The machine is killed, and one like it starts with a new key and an empty disk.
    pub(super) fn replace_machine(&mut self, number: usize) {
        let machine = &mut self.fleet.machines[number];
        (machine.link, machine.link_free) = (None, 0);
        machine.disk.clear();
        self.recast(number, self.fleet.machines[number].role.clone(), true);
    }

    /// The machine has been dismissed or turned away under this key.
    fn come_back(&mut self, number: usize, address: Address) {
        let Machine { identity, role, .. } = &self.fleet.machines[number];
        if role.returns && identity.address() == address {
            self.recast(number, role.clone(), true);
        }
    }

    fn add_machine(&mut self, role: Role, limits: Limits, hardware: Option<Hardware>) {
        let (number, Role { behaviours, returns }) = (self.fleet.len(), &role);
        tracing::debug!(number, ?behaviours, returns, "the simulator adds a machine");
        self.fleet.machines.push(Machine {
            identity: Identity::from_seed(self.rng.random()),
            role,
            limits,
            disk: BTreeMap::new(),
            process: None,
            life: 0,
            connections: 0,
            link: None,
            home: Home::default(),
            cell: 0,
            away_until: 0,
            backlog: None,
            task_time: self.rng.random_range(MILLISECOND..30 * MILLISECOND),
            hardware,
            ends: BTreeMap::new(),
            link_free: 0,
            warm: BTreeSet::new(),
            cues: Cues::default(),
            first_request: None,
        });
        let start = self.now + self.rng.random_range(0..BEAT);
        self.tell(self.fleet.len() - 1, start, Event::Beat);
    }

    /// One way between a worker and a coordinator or the store.
    fn trip(&mut self, number: usize) -> Time {
        match self.fleet.machines[number].hardware {
            Some(Hardware { round_trip, .. }) => {
                round_trip / 2 + self.rng.random_range(0..round_trip / 10)
            }
            None => self.delay(),
        }
    }

    fn download(&mut self, number: usize, item: Item) -> Time {
        let (trip, machine) = (self.trip(number), &mut self.fleet.machines[number]);
        let Some((model, hardware)) = self.model.zip(machine.hardware) else {
            return self.now + 2 * trip;
        };
        // A slice is not held up behind a key, which is many times its size.
        let start = if matches!(item, Item::Key(_)) { machine.link_free } else { 0 }
            .max(self.now + 2 * trip);
        machine.link_free = machine.link_free.max(start + model.download(hardware, item));
        if matches!(item, Item::Key(_)) {
            self.fleet.downloads += 1;
            self.fleet.store_free = self.fleet.store_free.max(self.now) + model.serving_a_key();
            return self.fleet.store_free.max(machine.link_free);
        }
        start + model.download(hardware, item)
    }

    fn computing(&mut self, number: usize, task: &Task) -> Time {
        let (machine, request) = (&mut self.fleet.machines[number], task.request());
        let took = match self.model.zip(machine.hardware) {
            Some((model, hardware)) => {
                let has_state = !machine.warm.insert((request.job.run, request.place.chunk));
                let luck = self.rng.random_range(0.9..1.2);
                let took = |has_state| {
                    (model.computing(hardware, request, has_state) as f64 * luck) as Time
                };
                let is_first = self.fleet.computed.insert(request.digest());
                self.fleet.useful += if is_first { took(true) } else { 0 };
                machine.first_request.get_or_insert(self.now);
                took(has_state)
            }
            None => self.rng.random_range(machine.task_time..2 * machine.task_time),
        };
        let shared = machine.ends.values_mut().map(|end| {
            let shared = took.min(end.saturating_sub(self.now));
            *end += shared;
            shared
        });
        let lasts = took + shared.sum::<Time>();
        machine.ends.insert(request.digest(), self.now + lasts);
        self.fleet.busy += took;
        lasts
    }

    fn tell(&mut self, number: usize, at: Time, event: Event) {
        self.at(at, move |world| {
            world.worker_event(number, event);
            Ok(())
        });
    }

    fn worker_event(&mut self, number: usize, event: Event) {
        let machine = &mut self.fleet.machines[number];
        match (event, &mut machine.backlog) {
            (Event::Thaw, backlog) => {
                let backlog = backlog.take().unwrap_or_default();
                backlog.into_iter().for_each(|event| self.worker_event(number, event));
            }
            (event, Some(backlog)) => backlog.push(event),
            (Event::Beat, None) if machine.away_until == Time::MAX => {}
            (Event::Beat, None) => {
                self.tell(number, self.now + BEAT, Event::Beat);
                self.beat(number);
            }
            (Event::In(life, input), None) if life == machine.life => self.input(number, *input),
            (Event::In(..), None) => {}
        }
    }

    fn beat(&mut self, number: usize) {
        let Fleet { machines, pact, log, .. } = &mut self.fleet;
        let machine = &mut machines[number];
        if self.now < machine.away_until {
            return;
        }
        let process = machine.process.get_or_insert_with(|| {
            machine.ends.clear();
            let keys = machine.disk.iter().map(|(item, bytes)| (item.digest(), bytes.len() as u64));
            let core = Core::new(machine.identity.clone(), machine.limits, keys.collect());
            let cues = machine.cues.clone();
            let cued = move |Request { job, .. }: &Request| {
                let cues = cues.lock().expect("no holder panics");
                Vec::from_iter(cues.get(&(job.tenant.clone(), job.batch)).copied())
            };
            Rogue::new(core, (cued, machine.role.behaviours.clone()), pact.clone(), log.clone())
        });
        let welcoming = |cell: usize| {
            let leading = self.coordinators[self.cells[cell].metadata.leader].leading(cell);
            let leading = leading.filter(|_| self.between.reaches(number, cell, self.now));
            leading.filter(|(process, leader)| {
                self.cells.len() == 1 || process.cells.is_informed(leader)
            })
        };
        let epochs =
            Vec::from_iter((0..self.cells.len()).map(|cell| Some(welcoming(cell)?.1.epoch)));
        let has_session = machine.link.as_ref().is_some_and(|link| !link.reports.is_closed());
        let seek = machine.home.seek(Duration::from_micros(self.now), has_session);
        let cell =
            seek.choose(machine.identity.address(), &epochs).map_or(machine.cell, |it| it as usize);
        // It may stay with a deposed leader for a while.
        let seat = self.cells[cell].metadata.leader;
        let stays = |link: &Link| {
            has_session && link.cell == cell && (link.seat == seat || self.rng.random())
        };
        if machine.link.as_ref().is_some_and(stays) {
            let link_bytes_per_s = machine.hardware.map(|hardware| hardware.link_bytes_per_s);
            let beat = Report::Heartbeat { link_bytes_per_s, cpu_us: 0, peak_memory_bytes: 0 };
            return self.report(number, beat);
        }
        let Some((coordinator, leader)) = welcoming(cell) else { return };
        if std::mem::replace(&mut machine.cell, cell) != cell && self.between.keys_stay_behind {
            machine.disk.clear();
            (machine.process, machine.life) = (None, machine.life + 1);
            return self.beat(number);
        }
        self.tally.moves += u64::from(machine.home.joined(cell as u32) && machine.connections > 0);
        machine.connections += 1;
        let (connection, (reports, heard)) =
            ((number, machine.connections), mpsc::unbounded_channel());
        let worker = (machine.identity.address(), process.hello());
        coordinator.runtime.spawn(serve(
            coordinator.port.to(cell),
            leader,
            connection,
            worker,
            heard,
        ));
        self.hang_up(number);
        self.fleet.machines[number].link = Some(Link {
            connection,
            seat,
            cell,
            reports,
            last_order: 0,
            last_report: 0,
            grants: BTreeMap::new(),
        });
        self.handle(number, worker::Event::Joined);
    }

    fn input(&mut self, number: usize, input: Input) {
        let fails = self.mishap();
        let machine = &mut self.fleet.machines[number];
        let event = match input {
            Input::Order(connection, order) => {
                if machine.link.as_ref().is_none_or(|link| link.connection != connection) {
                    return;
                }
                if let Order::Move { cell } = order {
                    machine.home.invited(Duration::from_micros(self.now), cell, 0);
                }
                let is_dismissed =
                    machine.link.take_if(|_| matches!(order, Order::Dismiss { .. })).is_some();
                let address = machine.identity.address();
                self.handle(number, worker::Event::Order(order));
                if is_dismissed {
                    self.come_back(number, address);
                }
                return;
            }
            Input::Fetch(item, source) => {
                let (cell, seat) = (machine.cell, machine.link.as_ref().map(|link| link.seat));
                // A gateway serves the light slices that its coordinator has in memory.
                let held = || {
                    let nodes = self.coordinators[seat?].process()?.cells.nodes();
                    nodes.get(cell)?.blobs().held(&source.key)
                };
                let stored = at_once(self.blobs(cell).get(&source.key, source.digest));
                let bytes = stored.ok().or_else(held).filter(|_| !fails);
                let machine = &mut self.fleet.machines[number];
                let stored = bytes.map(|bytes| machine.disk.insert(item, bytes)).is_some();
                worker::Event::Fetched { item, stored }
            }
            Input::Compute(task) => {
                let digest = task.request().digest();
                if machine.ends[&digest] > self.now {
                    let (end, life) = (machine.ends[&digest], machine.life);
                    return self.tell(number, end, Event::In(life, Box::new(Input::Compute(task))));
                }
                machine.ends.remove(&digest);
                worker::Event::Computed(task.run(&|item| machine.disk.get(&item).cloned()))
            }
            Input::Tick => worker::Event::Tick,
        };
        self.handle(number, event);
    }

    fn handle(&mut self, number: usize, event: worker::Event) {
        let machine = &mut self.fleet.machines[number];
        let Some(process) = &mut machine.process else { return };
        let (before, life) = (process.wake_at(), machine.life);
        let actions = process.handle(Duration::from_micros(self.now), event);
        let later = |input| Event::In(life, Box::new(input));
        if let Some(wake) = process.wake_at().filter(|&wake| Some(wake) != before) {
            self.tell(number, wake.as_micros() as Time + 1, later(Input::Tick));
        }
        for action in actions {
            match action {
                Action::Report(report) => self.report(number, report),
                Action::Fetch { item, source } => {
                    let done = self.download(number, item);
                    self.tell(number, done, later(Input::Fetch(item, source)));
                }
                Action::HandBack(recall) => {
                    let disk = &self.fleet.machines[number].disk;
                    let slice = Item::recalled(recall).iter().find_map(|it| disk.get(it));
                    let piece = recall.read(slice.map(std::io::Cursor::new));
                    self.report(number, Report::Recalled(recall, piece));
                }
                Action::Delete(item) => drop(self.fleet.machines[number].disk.remove(&item)),
                Action::Compute(task) => {
                    let took = self.computing(number, &task);
                    self.tell(number, self.now + took, later(Input::Compute(Box::new(task))));
                }
                // The model lets it run to its end, as one does that is past its last checkpoint.
                Action::Stop(_) => {}
                Action::Renew => self.hang_up(number),
                Action::Exit => unreachable!("nobody is drained"),
            }
        }
    }

    fn report(&mut self, number: usize, report: Report) {
        let due = self.now + self.trip(number);
        let Some(link) = &mut self.fleet.machines[number].link else { return };
        link.last_report = link.last_report.max(due);
        let (at, reports) = (link.last_report, link.reports.clone());
        self.fleet.wire().hear(self.now, at, self.fleet.address(number), &report);
        self.at(at, move |_| {
            drop(reports.send(report));
            Ok(())
        });
    }

    fn send_order(&mut self, cell: usize, connection: Connection, mut order: Order) -> Result<()> {
        if let Order::Assign { request, .. } = &order {
            let Request { job, place, query, .. } = &**request;
            tracing::debug!(
                "at {} ms, cell {cell} asks machine {} for {} {}, chunk {}, {}",
                self.now / MILLISECOND,
                connection.0,
                job.tenant,
                job.batch,
                place.chunk,
                query.name()
            );
            self.check_request(cell, request)?;
            self.check_not_banned(self.fleet.machines[connection.0].identity.address())?;
            let keys = request.reads().filter(|it| it.kind.is_key()).map(|it| it.digest);
            let disk = &self.fleet.machines[connection.0].disk;
            let lacking = keys.filter(|&key| !disk.contains_key(&Item::Key(key))).collect();
            self.fleet.wire().ask(
                self.now,
                (self.fleet.address(connection.0), connection.1, request.digest()),
                (lacking, self.model.map_or(0, |it| it.key_bytes())),
                self.policy.tuning.acceptable,
            );
        }
        let (number, due) = (connection.0, self.now + self.trip(connection.0));
        let machine = &mut self.fleet.machines[number];
        if let Some(link) = machine.link.as_mut().filter(|link| link.connection == connection) {
            link.grant(&mut order);
            link.last_order = link.last_order.max(due);
            let (at, life) = (link.last_order, machine.life);
            self.tell(number, at, Event::In(life, Box::new(Input::Order(connection, order))));
        } else {
            self.lose_requests(connection);
        }
        Ok(())
    }

    fn lose_requests(&self, (number, connection): Connection) {
        self.fleet.wire().lose(self.now + UNNOTICED, self.fleet.address(number), connection);
    }

    /// The coordinator finds out at once, or much later.
    fn hang_up(&mut self, number: usize) {
        if let Some(link) = self.fleet.machines[number].link.take() {
            let delay = if self.rng.random() { self.delay() } else { UNNOTICED };
            self.lose_requests(link.connection);
            self.after(delay, |_| {
                drop(link);
                Ok(())
            });
        }
    }

    pub(super) fn cut_worker(&mut self, number: usize, spell: Time) {
        self.hang_up(number);
        self.fleet.machines[number].away_until = self.now + spell;
    }

    /// For good.
    pub(super) fn switch_off(&mut self, number: usize) {
        self.hang_up(number);
        let machine = &mut self.fleet.machines[number];
        (machine.process, machine.life, machine.away_until) = (None, machine.life + 1, Time::MAX);
        machine.disk.clear();
    }

    /// It comes back with some of its keys, or none.
    pub(super) fn crash_worker(&mut self, number: usize, spell: Time) {
        self.cut_worker(number, spell);
        self.tally.churn += 1;
        let (machine, kept) = (&mut self.fleet.machines[number], self.rng.random_range(0.0..1.0));
        (machine.process, machine.life) = (None, machine.life + 1);
        if machine.role.returns {
            self.tally.new_keys += 1;
            machine.identity = Identity::from_seed(self.rng.random());
            self.rigging.add(machine.identity.address());
        }
        machine.disk.retain(|item, _| matches!(item, Item::Key(_)) && self.rng.random_bool(kept));
    }

    pub(super) fn freeze_worker(&mut self, number: usize, spell: Time) {
        self.fleet.machines[number].backlog.get_or_insert_default();
        self.tell(number, self.now + spell, Event::Thaw);
    }
}
