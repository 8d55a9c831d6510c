//! Virtual time: what is to happen, and when.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_coordinator::{scheduler::SessionId, time::Time};
use shardproof_protocol::{Hello, Id, Report};

use super::{proving::Due, worker::Stimulus};

/// Workers are named by their place in the list of all that have ever lived.
pub enum Event {
    AtWorker(usize, Stimulus),
    Hello(usize, Hello),
    Report(SessionId, Report),
    Proving(Id, Due),
    /// The job with this number in its phase is due.
    Submit(usize),
    /// The leader looks at the time.
    Tick,
    /// An empty worker takes this seat of the fleet.
    Start {
        seat: usize,
    },
    Replace(usize),
    KillATenth,
    KillLeader,
    ElectLeader,
}

pub struct Agenda {
    pub now: Time,
    pub rng: ChaCha8Rng,
    events: BTreeMap<(Time, u64), Event>,
    added: u64,
}

impl Agenda {
    pub fn new(seed: u64) -> Self {
        Self { now: 0, rng: ChaCha8Rng::seed_from_u64(seed), events: BTreeMap::new(), added: 0 }
    }

    /// Events of the same moment keep their order.
    pub fn after(&mut self, delay: Time, event: Event) {
        self.added += 1;
        self.events.insert((self.now + delay, self.added), event);
    }

    /// Moves on to the next event, or to `limit` if that comes first.
    pub fn next_by(&mut self, limit: Time) -> Option<Event> {
        let Some(first) = self.events.first_entry().filter(|first| first.key().0 <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.now = first.key().0;
        Some(first.remove())
    }

    /// A draw with a mean of one.
    pub fn exponential(&mut self) -> f64 {
        -(1.0 - self.rng.random::<f64>()).ln()
    }
}
