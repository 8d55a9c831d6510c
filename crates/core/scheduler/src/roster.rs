//! The workers who may be given requests, filed by what they owe. It is always exact, since the
//! backstop draws from it.

use alloc::collections::BTreeSet;

use foldhash::fast::FixedState;
use shardproof_accountable::Address;

use crate::table::{Set, shuffled};

/// Where one worker is filed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Filed {
    pub is_proven: bool,
    /// The earliest turn that it owes anything of.
    pub earliest: Option<u64>,
}

/// Either the proven workers or the strangers.
#[derive(Default)]
pub struct Roster {
    pub all: Set<Address>,
    pub idle: Set<Address>,
    busy: BTreeSet<(u64, Address)>,
}

impl Roster {
    pub fn new(hasher: FixedState) -> Self {
        let all = Set::with_hasher(hasher);
        Self { idle: all.clone(), all, busy: BTreeSet::new() }
    }

    pub fn refile(&mut self, worker: Address, from: Option<Filed>, to: Option<Filed>) {
        match from.map(|it| it.earliest) {
            Some(Some(turn)) => self.busy.remove(&(turn, worker)),
            Some(None) => self.idle.swap_remove(&worker),
            None => to.is_some() && self.all.insert(worker),
        };
        match to.map(|it| it.earliest) {
            Some(Some(turn)) => self.busy.insert((turn, worker)),
            Some(None) => self.idle.insert(worker),
            None => from.is_some() && self.all.swap_remove(&worker),
        };
    }

    pub fn draw_any(&self, lot: u64) -> impl Iterator<Item = Address> {
        shuffled(self.all.len(), lot).map(|at| self.all[at])
    }

    pub fn draw_idle(&self, lot: u64) -> impl Iterator<Item = Address> {
        shuffled(self.idle.len(), lot).map(|at| self.idle[at])
    }

    /// Those who owe something, and all of it of later turns than this.
    pub fn busy_after(&self, turn: u64) -> impl Iterator<Item = Address> {
        self.busy.iter().rev().take_while(move |(owed, _)| *owed > turn).map(|(_, worker)| *worker)
    }
}
