//! Constraints `b·(b − 1) = 0` that are waiting for a row to check them.
//!
//! Nearly every such bit is soon a term of a sum. In the layout with bit checks, a row of that sum
//! checks four bits as well, so they take no rows of their own.

use std::collections::{HashMap, VecDeque};

use super::layout::BITS_A_ROW;

/// A bit that no sum has taken by the time that so many more have come gets a row without one.
const PATIENCE: usize = 1 << 12;

#[derive(Default)]
pub(super) struct WaitingBits {
    /// By wire, the number of its constraint.
    constraints: HashMap<u32, u32>,
    /// Oldest first, with those that have been taken since.
    arrivals: VecDeque<u32>,
}

impl WaitingBits {
    /// `false` if another constraint is already waiting for this wire.
    pub fn add(&mut self, wire: u32, constraint: u32) -> bool {
        if self.constraints.contains_key(&wire) {
            return false;
        }
        self.constraints.insert(wire, constraint);
        self.arrivals.push_back(wire);
        true
    }

    /// If a row's worth of these wires are waiting, takes them: each one's place among `wires`, and
    /// its constraint.
    pub fn take_among(&mut self, wires: &[u32]) -> Option<[(usize, u32); BITS_A_ROW]> {
        if wires.len() < BITS_A_ROW {
            return None;
        }
        let is_waiting = |&at: &usize| {
            self.constraints.contains_key(&wires[at]) && !wires[..at].contains(&wires[at])
        };
        let places = Vec::from_iter((0..wires.len()).filter(is_waiting));
        Some(
            places
                .first_chunk()?
                .map(|at| (at, self.constraints.remove(&wires[at]).expect("it waits"))),
        )
    }

    /// Takes the oldest, with its constraint, if it has waited too long or no more sums are coming.
    pub fn take_overdue(&mut self, is_over: bool) -> Option<(u32, u32)> {
        while self.arrivals.len() > if is_over { 0 } else { PATIENCE } {
            let wire = self.arrivals.pop_front()?;
            if let Some(constraint) = self.constraints.remove(&wire) {
                return Some((wire, constraint));
            }
        }
        None
    }
}
