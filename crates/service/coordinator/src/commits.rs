//! Commits in order, and what waits for them.

use std::collections::VecDeque;

/// A value that has waited for every commit issued before it. Only [`Commits`] makes one.
pub struct Durable<T>(T);

impl<T> Durable<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

pub struct Commits<T> {
    issued: u64,
    durable: u64,
    waiting: VecDeque<(u64, T)>,
}

impl<T> Default for Commits<T> {
    fn default() -> Self {
        Self { issued: 0, durable: 0, waiting: VecDeque::new() }
    }
}

impl<T> Commits<T> {
    /// Returns the new commit's number.
    pub fn issue(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    /// All commits up to this one are durable.
    pub fn confirm(&mut self, number: u64) {
        self.durable = number;
    }

    /// Holds `value` back until every commit issued so far is durable.
    pub fn once_durable(&mut self, value: T) {
        self.waiting.push_back((self.issued, value));
    }

    pub fn next_durable(&mut self) -> Option<Durable<T>> {
        let (_, value) = self.waiting.pop_front_if(|(after, _)| *after <= self.durable)?;
        Some(Durable(value))
    }
}
