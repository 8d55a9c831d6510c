//! Commits in order, and what waits for them.

use alloc::collections::VecDeque;

/// A value that has waited for every commit issued before it. Only [`Commits`] makes one.
pub struct Durable<T>(T);

impl<T> Durable<T> {
    /// The value, which may now be acted on.
    pub fn into_inner(self) -> T {
        self.0
    }

    /// A part of the value has waited as long as the whole.
    pub fn narrow<U, E>(self, part: impl FnOnce(T) -> Result<U, E>) -> Result<Durable<U>, E> {
        part(self.0).map(Durable)
    }
}

impl<T> core::ops::Deref for Durable<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Numbers a store's commits, and holds values back until those before them are durable.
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

    /// The commit that the oldest value waits for.
    pub fn awaited(&self) -> Option<u64> {
        self.waiting.front().map(|(after, _)| *after)
    }

    /// The oldest value that has waited long enough.
    pub fn next_durable(&mut self) -> Option<Durable<T>> {
        let (_, value) = self.waiting.pop_front_if(|(after, _)| *after <= self.durable)?;
        Some(Durable(value))
    }
}
