//! The runs that want workers, and their open barriers.
//!
//! Each chunk has one *seat*, and one more for each replica. A seat may be offered to several
//! workers, which is hedging: the first reply fills it.

use std::sync::Arc;

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, Order, Reply};

use super::{Event, Scheduler, costs::Kind, tuning::UNAVAILABLE_LIMIT};
use crate::work::{ChunkRequest, Opening, Workload};

pub struct Run {
    pub workload: Workload,
    /// False while the upload is still running.
    pub acknowledged: bool,
    /// Its place in the queue.
    pub turn: u64,
    /// Where its turn ends, once it has been let in.
    pub priority: Option<u64>,
    /// Whether anybody has been found to lie in it.
    pub is_spoiled: bool,
    /// Until a barrier opens that no earlier leader can have asked.
    pub takes_claims: bool,
    /// The latest barrier.
    pub opening: Opening,
    /// Empty between barriers. A chunk has none until it can be asked, or once it needs no reply.
    pub slots: Vec<Option<Slot>>,
    /// How many chunks of the open barrier cannot be asked yet.
    pub unready: usize,
    /// For each chunk, the workers that hold its state.
    pub holders: Vec<Vec<Address>>,
    /// For each chunk, the workers that repeat it in this attempt.
    pub replicas: Vec<Vec<Address>>,
}

/// One chunk of the open barrier.
pub struct Slot {
    pub request: Arc<ChunkRequest>,
    pub seats: Vec<Seat>,
    pub late: Vec<Address>,
    /// How many workers could not get the chunk's inputs, and whether any of them is believed.
    pub unavailable: u32,
    pub is_unavailable: bool,
}

pub struct Seat {
    pub role: Role,
    /// Those who were asked and have not answered.
    pub asked: Vec<Address>,
    /// Those who were late with it, handed it back or left with it. It is not theirs again.
    pub failed: Vec<Address>,
    pub reply: Option<Reply>,
}

/// Names a seat of an open barrier.
#[derive(Clone, Copy)]
pub struct SeatId {
    pub run: Id,
    pub chunk: usize,
    pub seat: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Goes to whoever will answer soonest.
    Placed,
    /// Goes only to randomly drawn workers, so that being quick cannot win it.
    Replica(usize),
}

impl Run {
    pub fn is_asking(&self) -> bool {
        self.priority.is_some() && !self.slots.is_empty()
    }

    pub fn kind(&self, barrier: usize) -> Kind {
        let cost = &self.workload.barriers[barrier];
        Kind { cut: self.workload.keys.cut, barrier, estimate: cost.estimate, heavy: cost.heavy }
    }

    /// The slot of the open barrier that `request` was sent for.
    pub fn slot(&mut self, chunk: usize, request: Digest) -> Option<&mut Slot> {
        self.slots.get_mut(chunk)?.as_mut().filter(|slot| slot.request.digest == request)
    }
}

impl Seat {
    pub fn fail(&mut self, worker: Address) {
        if !self.failed.contains(&worker) {
            self.failed.push(worker);
        }
    }
}

impl Slot {
    /// Everybody who was asked for a seat, or has filled one.
    pub fn workers(&self) -> impl Iterator<Item = Address> {
        let seats = self.seats.iter();
        seats.flat_map(|s| s.asked.iter().copied().chain(s.reply.as_ref().map(Reply::worker)))
    }

    pub fn lacks_inputs(&self) -> bool {
        self.is_unavailable && self.unavailable >= UNAVAILABLE_LIMIT
    }

    pub fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.seats.iter().filter_map(|seat| seat.reply.as_ref())
    }
}

impl Scheduler {
    pub(super) fn seat(&self, at: SeatId) -> (&Run, &Slot, &Seat) {
        let run = &self.runs[&at.run];
        let slot = run.slots[at.chunk].as_ref().expect("it has the seat");
        (run, slot, &slot.seats[at.seat])
    }

    pub fn add_run(&mut self, workload: Workload, acknowledged: bool) {
        self.expect(&workload.keys);
        let (id, chunks) = (workload.job.run, workload.chunks());
        let mut holders = vec![Vec::new(); chunks];
        for (worker, chunk) in self.fleet.claims_on(id) {
            holders.get_mut(chunk as usize).into_iter().for_each(|holders| holders.push(worker));
        }
        let run = Run {
            turn: self.queue.join(&workload),
            workload,
            acknowledged,
            priority: None,
            takes_claims: true,
            is_spoiled: false,
            opening: Opening::default(),
            slots: Vec::new(),
            unready: 0,
            holders,
            replicas: vec![Vec::new(); chunks],
        };
        self.runs.insert(id, run);
    }

    pub fn open_barrier(&mut self, id: Id, opening: Opening) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        if opening.attempt != run.opening.attempt {
            run.replicas.iter_mut().for_each(Vec::clear);
        }
        run.takes_claims = opening.resumed;
        run.is_spoiled |= opening.attempt > 1;
        (run.opening, run.unready) = (opening, run.workload.chunks());
        run.slots = (0..run.unready).map(|_| None).collect();
        self.replan();
    }

    /// Once for each chunk of the open barrier.
    pub fn ask(&mut self, id: Id, chunk: u32, request: ChunkRequest) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        let roles = [Role::Placed].into_iter().chain((0..run.opening.replicas).map(Role::Replica));
        let seats = roles
            .map(|role| Seat { role, asked: Vec::new(), failed: Vec::new(), reply: None })
            .collect();
        let slot = Slot {
            request: Arc::new(request),
            seats,
            late: Vec::new(),
            unavailable: 0,
            is_unavailable: false,
        };
        run.slots[chunk as usize] = Some(slot);
        run.unready -= 1;
        self.plan_soon();
    }

    /// The chunk that was just asked has its own answer already, and wants only those of replicas.
    pub fn fill(&mut self, id: Id, chunk: u32, reply: Reply) {
        if let Some(slot) =
            self.runs.get_mut(&id).and_then(|r| r.slot(chunk as usize, reply.request()))
        {
            slot.seats[0].reply = Some(reply);
        }
    }

    /// The chunk is being decided without workers.
    pub fn withdraw(&mut self, id: Id, chunk: u32) {
        self.runs.get_mut(&id).and_then(|run| run.slots.get_mut(chunk as usize)?.take());
    }

    pub fn close_barrier(&mut self, id: Id) {
        self.runs.entry(id).and_modify(|run| run.slots.clear());
    }

    /// Stops all work on a run. Until its end is on record, a new leader may ask for its last
    /// replies again, so only then are workers told to forget it.
    pub fn remove_run(&mut self, id: Id) {
        let Some(run) = self.runs.remove(&id) else { return };
        self.end_turn(&run);
        let release = |session| Event::LaterOrder(session, Order::Release { run: id });
        self.events.extend(self.fleet.forget_run(id).into_iter().map(release));
        self.replan();
    }
}
