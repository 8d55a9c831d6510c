//! What each step costs, by the leader's own clock.
//!
//! Each identity has one vote: its latest time, or for ever while it has yet to give one. So
//! neither the first replies nor the last can move the cost, and nor can answering often.

use std::collections::BTreeMap;

use shardproof_circuit::Digest;
use shardproof_protocol::Address;

use super::tuning::{
    ATTACKERS, CEILING, CEILING_SLACK, MISS, PROVEN_QUORUM, QUANTILE, STRETCH, UNTIMED,
};
use crate::time::Time;

/// Requests of one kind cost an honest worker about the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    pub cut: Digest,
    pub barrier: usize,
    pub estimate: Time,
    pub heavy: bool,
}

/// The time that a usual worker needs, with everything at hand.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub usual: Time,
    /// False while `usual` is only the plan's estimate.
    pub timed: bool,
}

impl Cost {
    /// How long to wait for work that should take `booked`.
    pub fn allow(&self, booked: Time) -> Time {
        if self.timed {
            (booked as f64 * STRETCH) as Time
        } else {
            UNTIMED * booked + CEILING_SLACK
        }
    }
}

#[derive(Default)]
struct Votes {
    times: BTreeMap<Address, Time>,
    result: Option<Time>,
    changed: bool,
}

#[derive(Default)]
pub struct Costs(BTreeMap<Kind, Votes>);

impl Costs {
    pub fn asked(&mut self, kind: Kind, worker: Address) {
        self.0.entry(kind).or_default().times.entry(worker).or_insert(Time::MAX);
    }

    pub fn answered(&mut self, kind: Kind, worker: Address, took: Time) {
        let votes = self.0.entry(kind).or_default();
        votes.times.insert(worker, took);
        votes.changed = true;
    }

    /// `standing` says whether a worker is proven, or `None` if it has lost its vote by leaving.
    pub fn count(&mut self, fleet: usize, standing: impl Fn(&Address) -> Option<bool>) {
        for (kind, votes) in self.0.iter_mut().filter(|(_, votes)| votes.changed) {
            let (mut proven, mut times) = (Vec::new(), Vec::new());
            votes.times.retain(|worker, time| {
                let standing = standing(worker);
                times.extend(standing.map(|_| *time));
                proven.extend((standing == Some(true)).then_some(*time));
                standing.is_some()
            });
            votes.changed = false;
            let mut times = if proven.len() >= PROVEN_QUORUM { proven } else { times };
            let is_majority = times.len() as f64 * (1.0 - QUANTILE) > fleet as f64 * ATTACKERS;
            times.sort_unstable();
            let time = times.get((times.len() as f64 * QUANTILE) as usize);
            let time = time.filter(|&&time| time != Time::MAX);
            let ceiling = match is_majority {
                true => CEILING * kind.estimate + CEILING_SLACK,
                false => UNTIMED * kind.estimate + MISS,
            };
            votes.result = time.map(|&time| time.min(ceiling)).or(votes.result);
        }
    }

    pub fn of(&self, kind: Kind) -> Cost {
        let timed = self.0.get(&kind).and_then(|votes| votes.result);
        Cost { usual: timed.unwrap_or(kind.estimate).max(1), timed: timed.is_some() }
    }
}
