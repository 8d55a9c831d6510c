//! Colluders who answer truly, in groups, each later than the one before. A scheduler that learns
//! its patience from the latest replies is taught by each group to wait for the next, and by each
//! job to wait longer in the next. They cannot see a deadline, so they back off when cancelled.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use shardproof_protocol::Id;

/// What the colluders have agreed on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stairs {
    /// Workers who answer together.
    pub group: usize,
    /// The first group is late by this many times its work, and by `first_ms`.
    pub first_steps: f64,
    /// See `first_steps`.
    pub first_ms: f64,
    /// Each group is this many times as late as the one before.
    pub ratio: f64,
    /// The latest that anybody dares to be grows by this factor with each job.
    pub growth: f64,
    /// After a cancellation it is this share of what was too late.
    pub retreat: f64,
}

impl Default for Stairs {
    fn default() -> Self {
        Self { group: 8, first_steps: 1.0, first_ms: 30.0, ratio: 2.8, growth: 2.5, retreat: 0.6 }
    }
}

/// One colluder. `B` names a barrier of a run.
pub struct Climber<B> {
    stairs: Stairs,
    stair: i32,
    /// With few groups, a worker's further replies at a barrier are stairs too.
    climbs_alone: bool,
    barriers: BTreeMap<B, Nerve>,
}

struct Nerve {
    /// The latest that it dares to be, in seconds.
    limit_s: f64,
    run: Id,
    /// Its replies in that run, with when each was ready.
    replies: Vec<(Digest, Duration)>,
    due: Duration,
}

impl<B: Ord> Climber<B> {
    /// For the colluder in `seat` of `seats`.
    pub fn new(stairs: Stairs, seat: usize, seats: usize) -> Self {
        let (stair, climbs_alone) = ((seat / stairs.group) as i32, seats < 3 * stairs.group);
        Self { stairs, stair, climbs_alone, barriers: BTreeMap::new() }
    }

    /// How long to keep back a reply that is ready now.
    pub fn hold(
        &mut self,
        now: Duration,
        (run, barrier): (Id, B),
        request: Digest,
        worked: Duration,
    ) -> Duration {
        let Stairs { first_steps, first_ms, ratio, growth, .. } = self.stairs;
        let first_s = first_steps * worked.as_secs_f64() + first_ms / 1e3;
        let new = || Nerve { limit_s: first_s, run, replies: Vec::new(), due: now };
        let nerve = self.barriers.entry(barrier).or_insert_with(new);
        if std::mem::replace(&mut nerve.run, run) != run {
            nerve.limit_s *= growth;
            nerve.replies.clear();
        }
        if nerve.replies.is_empty() || self.climbs_alone {
            let late_s = first_s * ratio.powi(self.stair + nerve.replies.len() as i32);
            let from = if nerve.replies.is_empty() { now } else { nerve.due.max(now) };
            nerve.due = from + Duration::from_secs_f64(late_s.min(nerve.limit_s).min(3600.0));
        }
        nerve.replies.push((request, now));
        nerve.due.saturating_sub(now)
    }

    /// It was too late with this request.
    pub fn cancelled(&mut self, now: Duration, request: Digest) {
        for nerve in self.barriers.values_mut() {
            if let Some((_, ready)) = nerve.replies.iter().find(|(held, _)| *held == request) {
                let too_late_s = (now - *ready).as_secs_f64().min(nerve.limit_s);
                nerve.limit_s = too_late_s * self.stairs.retreat;
            }
        }
    }
}
