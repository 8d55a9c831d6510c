//! Colluders who answer truly, in groups, each later than the one before. A scheduler that learns
//! its patience from the latest replies is taught by each group to wait for the next, and by each
//! job to wait longer in the next. They cannot see a deadline, so they back off when cancelled.

use std::collections::BTreeMap;
use std::time::Duration;

use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_prover::Step;

/// Workers who answer together.
const GROUP: usize = 8;
/// The first group is late by as long as it worked, and by so many seconds.
const FIRST_S: f64 = 0.03;
/// Each group is this many times as late as the one before.
const RATIO: f64 = 2.8;
/// The latest that anybody dares to be grows by this factor with each job.
const GROWTH: f64 = 2.5;
/// After a cancellation it is this share of what was too late.
const RETREAT: f64 = 0.6;

/// A step, and how many variables the sum-check has bound.
type Barrier = (Step, usize);

/// One colluder.
pub struct Climber {
    stair: i32,
    /// With few groups, a worker's further replies at a barrier are stairs too.
    climbs_alone: bool,
    barriers: BTreeMap<Barrier, Nerve>,
}

struct Nerve {
    /// The latest that it dares to be, in seconds.
    limit_s: f64,
    run: Id,
    /// Its replies in that run, with when each was ready.
    replies: Vec<(Digest, Duration)>,
    due: Duration,
}

impl Climber {
    /// For the colluder in `seat` of `seats`.
    pub fn new(seat: usize, seats: usize) -> Self {
        let (stair, climbs_alone) = ((seat / GROUP) as i32, seats < 3 * GROUP);
        Self { stair, climbs_alone, barriers: BTreeMap::new() }
    }

    /// How long to keep back a reply that is ready now.
    pub fn hold(
        &mut self,
        now: Duration,
        (run, barrier): (Id, Barrier),
        request: Digest,
        worked: Duration,
    ) -> Duration {
        let first_s = worked.as_secs_f64() + FIRST_S;
        let new = || Nerve { limit_s: first_s, run, replies: Vec::new(), due: now };
        let nerve = self.barriers.entry(barrier).or_insert_with(new);
        if std::mem::replace(&mut nerve.run, run) != run {
            nerve.limit_s *= GROWTH;
            nerve.replies.clear();
        }
        if nerve.replies.is_empty() || self.climbs_alone {
            let late_s = first_s * RATIO.powi(self.stair + nerve.replies.len() as i32);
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
                nerve.limit_s = too_late_s * RETREAT;
            }
        }
    }
}
