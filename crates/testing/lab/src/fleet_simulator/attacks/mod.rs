//! How modelled workers misbehave. An attack sees what its worker sees, and what colluders tell it.

mod cheater;
mod claims;
mod grab;
mod lots;
mod new_key;
mod quitter;
mod rejoin;
mod rotating;
mod spoiler;
mod staircase;
mod straggler;
mod turns;

use shardproof_coordinator::time::Time;
use shardproof_protocol::{Dropped, Hello, Order, Report};

pub use self::{
    cheater::Cheater,
    claims::Claims,
    grab::{Grab, Loot},
    lots::Lots,
    new_key::NewKey,
    quitter::Quitter,
    rejoin::Rejoin,
    rotating::Rotating,
    spoiler::{Plots, Spoiler},
    staircase::Staircase,
    straggler::Straggler,
    turns::Turns,
};
use super::circuit::Question;

/// What to do with a request.
#[derive(Clone, Copy)]
pub enum Intent {
    Compute,
    /// Stop for so long, heartbeats included, and then compute.
    Freeze(Time),
    Ignore,
    /// Answer garbage at once.
    Invent,
    HandBack(Time, Dropped),
}

pub struct Answer {
    pub is_true: bool,
    /// How long it is kept back. The worker goes on meanwhile.
    pub hold: Time,
    /// The time that the worker says it computed.
    pub worked: Time,
}

/// A worker may have several, and each sees what those before it did.
pub trait Attack {
    fn hello(&mut self, _: &mut Hello) {}

    fn observe(&mut self, _now: Time, _: &Order) {}

    /// This and the next are not asked about the requests of clean jobs.
    fn assigned(&mut self, _: &Question) -> Option<Intent> {
        None
    }

    fn answer(&mut self, _now: Time, _: &Question, _: &mut Answer) {}

    fn report(&mut self, _: &mut Report, _delay: &mut Time) {}

    /// Asked after each request and each new session.
    fn reconnects_in(&self) -> Option<Time> {
        None
    }

    /// Asked after each request, apart from those of clean jobs. A new identity takes its seat.
    fn leaves_in(&self) -> Option<Time> {
        None
    }

    fn convicted(&mut self) {}
}
