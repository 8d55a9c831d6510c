//! One step of one run, asked of every chunk.
//!
//! Each chunk has one or more *seats*, and is settled when all are filled and agree. A seat may be
//! offered to several workers, which is hedging: the first reply fills it.

use std::sync::Arc;

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Reply, Request};
use shardproof_prover::Combiner;

use crate::{
    entry::{Entry, Settled},
    tasks::Passed,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Goes to whoever will answer soonest.
    Placed,
    /// Goes only to randomly drawn workers, so that being quick cannot win it.
    Drawn(usize),
}

pub struct Seat {
    pub role: Role,
    pub request: Arc<Request>,
    pub digest: Digest,
    /// Those who were asked and have not answered.
    pub asked: Vec<Address>,
    pub reply: Option<Reply>,
}

impl Seat {
    pub fn new(role: Role, request: Request) -> Self {
        Self {
            role,
            digest: request.digest(),
            request: Arc::new(request),
            asked: Vec::new(),
            reply: None,
        }
    }
}

#[derive(Default)]
pub enum State {
    #[default]
    Open,
    /// A task is deciding it.
    Doubted,
    Settled(Settled),
}

#[derive(Default)]
pub struct Slot {
    /// Empty until the chunk is first asked. The first is the placed seat.
    pub seats: Vec<Seat>,
    pub state: State,
    /// Those who were overtaken because they were late.
    pub late: Vec<Address>,
    /// How many workers could not get the chunk's inputs.
    pub unavailable: u32,
}

impl Slot {
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open)
    }

    pub fn involves(&self, worker: Address) -> bool {
        self.seats.iter().any(|seat| {
            seat.asked.contains(&worker)
                || seat.reply.as_ref().is_some_and(|r| r.worker() == worker)
        })
    }

    pub fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.seats.iter().filter_map(|seat| seat.reply.as_ref())
    }
}

pub struct Barrier {
    pub combiner: Arc<Combiner>,
    /// How many drawn seats each chunk has.
    pub witnesses: usize,
    pub slots: Vec<Slot>,
    unsettled: usize,
}

impl Barrier {
    pub fn new(combiner: Arc<Combiner>, chunks: u32, witnesses: usize) -> Self {
        let slots = (0..chunks).map(|_| Slot::default()).collect();
        Self { combiner, witnesses, slots, unsettled: chunks as usize }
    }

    pub fn is_settled(&self) -> bool {
        self.unsettled == 0
    }

    /// Settles a chunk on the replies that it has, or on the `truth` if that was computed.
    pub fn settle(&mut self, chunk: u32, truth: Option<Bytes>) {
        let slot = &mut self.slots[chunk as usize];
        let mut settled = match std::mem::take(&mut slot.state) {
            State::Settled(settled) => settled,
            State::Open | State::Doubted => {
                self.unsettled -= 1;
                let replies: Vec<_> = slot.replies().cloned().collect();
                let mut late = std::mem::take(&mut slot.late);
                late.retain(|&worker| replies.iter().all(|reply| reply.worker() != worker));
                Settled { replies, recomputed: None, hedged: !late.is_empty(), late }
            }
        };
        if let Some(truth) = truth {
            settled.correct(truth);
        }
        slot.state = State::Settled(settled);
    }

    /// Asks again whatever a convicted worker had answered, rather than spend an attempt on it.
    pub fn strike(&mut self, liar: Address) {
        for slot in &mut self.slots {
            let tainted = slot.replies().any(|reply| reply.worker() == liar);
            match &slot.state {
                State::Settled(settled) if tainted && settled.recomputed.is_none() => {
                    self.unsettled += 1
                }
                State::Open if tainted => {}
                _ => continue,
            }
            slot.state = State::Open;

            for seat in &mut slot.seats {
                seat.reply.take_if(|reply| reply.worker() == liar);
            }
        }
    }

    pub fn close(self) -> Passed {
        let settled = |slot: Slot| match slot.state {
            State::Settled(settled) => settled,
            State::Open | State::Doubted => unreachable!("only a settled barrier is closed"),
        };
        let chunks = self.slots.into_iter().map(settled).collect();
        Passed { combiner: self.combiner, entry: Arc::new(Entry { chunks }) }
    }
}
