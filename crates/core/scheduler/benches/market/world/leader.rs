//! A leader whose core thread takes time. What reaches it meanwhile waits in its queue, and its
//! orders leave when its step is over.

use std::collections::VecDeque;

use rand::RngExt;
use shardproof_scheduler::{MILLISECOND, SECOND, Time};

use super::{Event, World};
use crate::Trouble;

/// In nanoseconds: a call, an order, and a unit of [`Scheduler::work`](shardproof_scheduler::Scheduler::work).
const A_CALL: u64 = 15_000;
const AN_ORDER: u64 = 15_000;
const A_UNIT: u64 = 600;
const STALL: Time = 5 * SECOND;

#[derive(Default)]
pub struct Thread {
    inbox: VecDeque<(Time, Event)>,
    /// In nanoseconds.
    free_at: u64,
    work: u64,
    /// When its load was last read, and since then: its time in steps, its calls and their waits.
    load: (Time, [u64; 3]),
}

impl Thread {
    /// It was killed.
    pub fn forget(&mut self) {
        (self.inbox, self.work) = Default::default();
    }
}

impl World {
    /// Something has reached the leader.
    pub(super) fn hear(&mut self, call: impl FnOnce(&mut Self) + 'static) {
        match self.scene.leader {
            Some(_) if !self.has_leader() => {}
            Some(_) => self.thread.inbox.push_back((self.now, Box::new(call))),
            None => call(self),
        }
    }

    /// A task's result, and then a commit, each wait for the thread.
    pub(super) fn hear_twice(&mut self, call: impl FnOnce(&mut Self) + 'static) {
        self.hear(|world| world.hear(call));
    }

    /// Takes one step, if the last is over.
    pub(super) fn lead(&mut self) {
        let Some(leader) = self.scene.leader else {
            self.plan();
            self.send_orders();
            return;
        };
        let half = self.scene.length / 2;
        let is_stalled =
            leader.trouble == Trouble::Stall && (half - STALL..half).contains(&self.now);
        if 1000 * self.now < self.thread.free_at || is_stalled || !self.has_leader() {
            return;
        }
        let orders = self.send_orders();
        self.scheduler.at(self.now);
        let calls = std::mem::take(&mut self.thread.inbox);
        let mut cost = A_CALL * calls.len() as u64;
        for (posted, call) in calls {
            self.scheduler.heard_at(posted);
            self.thread.load.1[1] += 1;
            self.thread.load.1[2] += self.now - posted;
            call(self);
        }
        self.plan();
        let work =
            self.scheduler.work() - std::mem::replace(&mut self.thread.work, self.scheduler.work());
        cost += AN_ORDER * orders + A_UNIT * work;
        let cost = (cost as f64 * leader.slowness) as u64;
        self.thread.free_at = self.thread.free_at.max(1000 * (self.now - MILLISECOND)) + cost;
        self.tally.leading += cost / 1000;
        self.tally.work += work;
        self.thread.load.1[0] += cost / 1000;
        let (since, [busy, calls, waited]) = self.thread.load;
        if self.now >= since + SECOND / 4 {
            self.scheduler.note_leader(
                20 * busy > 19 * (self.now - since) && waited > calls * 10 * MILLISECOND,
            );
            self.thread.load = (self.now, [0; 3]);
        }
    }

    /// What a worker that is short of CPU adds to an answer's way.
    pub(super) fn hiccup(&mut self) -> Time {
        match self.scene.leader.map(|it| it.trouble) {
            Some(Trouble::Hiccups(most)) if self.rng.random_bool(0.25) => {
                self.rng.random_range(0..most)
            }
            _ => 0,
        }
    }
}
