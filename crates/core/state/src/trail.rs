//! How far the bucket's marks may trail the challenges.
//!
//! A barrier is told to nobody and can be computed again, so its challenge waits only for the metadata
//! store. But no challenge leaves while a commit that is older than the lag has no mark. So the loss of
//! the metadata store takes at most that much of any journal. See journal/barrier-waits-for-etcd.md.

use std::collections::VecDeque;

use crate::time::Time;

/// A mark is asked for after this part of the lag. It has the rest to arrive in.
const ASKS_A_LAG: Time = 4;

/// The commits that no mark is known to hold.
pub(crate) struct Trail {
    lag: Time,
    /// Those within the lag, each with when it was issued.
    recent: VecDeque<(u64, Time)>,
    issued: u64,
    /// No challenge leaves until a mark holds this one.
    needed: u64,
    asked: u64,
    marked: u64,
}

impl Trail {
    /// A term's first commit stands for all that earlier terms left, which may be of any age.
    pub fn new(lag: Time) -> Self {
        Self { lag, recent: VecDeque::new(), issued: 0, needed: 1, asked: 0, marked: 0 }
    }

    pub fn issue(&mut self, number: u64, now: Time) {
        self.issued = number;
        self.recent.push_back((number, now));
        self.age(now);
    }

    /// A mark holds all commits up to this one.
    pub fn confirm(&mut self, number: u64) {
        self.marked = self.marked.max(number);
        while self.recent.pop_front_if(|(it, _)| *it <= number).is_some() {}
    }

    pub fn is_marked(&self, number: u64) -> bool {
        number <= self.marked
    }

    /// The latest commit whose mark is wanted.
    pub fn asked(&self) -> u64 {
        self.asked
    }

    /// Asks for a mark of all commits so far, and holds every later challenge back until it comes.
    pub fn catch_up(&mut self) {
        (self.needed, self.asked) = (self.issued, self.issued);
    }

    /// The commit whose mark a challenge must wait for now. That mark is asked for.
    pub fn need(&mut self, now: Time, may_be_ahead: bool) -> u64 {
        self.age(now);
        let needed = if may_be_ahead { self.needed } else { self.issued };
        if needed > self.asked.max(self.marked) {
            self.asked = self.issued;
        }
        needed
    }

    /// Asks for marks before a challenge needs them. Once they are late, one more would not help.
    pub fn tick(&mut self, now: Time) {
        self.age(now);
        let is_late = self.asked > self.marked && self.needed > self.marked;
        let unasked = self.recent.partition_point(|(number, _)| *number <= self.asked);
        let is_due = |&(_, at): &(u64, Time)| at + self.lag / ASKS_A_LAG <= now;
        if !is_late && self.recent.get(unasked).is_some_and(is_due) {
            self.asked = self.issued;
        }
    }

    fn age(&mut self, now: Time) {
        while let Some((number, _)) = self.recent.pop_front_if(|(_, at)| *at + self.lag <= now) {
            self.needed = self.needed.max(number);
        }
    }
}
