//! What a rogue claims to hold when it opens a session. Nothing in a hello is signed.
//!
//! One who *rejoins* claims each chunk that it was asked for, in session after session, and never
//! answers. One who *grabs* learns a run from its first request, and claims all of its chunks.

use std::collections::BTreeSet;
use std::time::Duration;

use shardproof_protocol::{Hello, Id, Request};

const REJOIN_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Pretence {
    chunks: BTreeSet<(Id, u32)>,
    /// The runs in which it sits on a request.
    sat_in: BTreeSet<Id>,
    /// When it wants its next session.
    pub renewal: Option<Duration>,
}

impl Pretence {
    pub fn sit_on(&mut self, now: Duration, request: &Request) {
        self.chunks.insert((request.job.run, request.place.chunk));
        self.sat_in.insert(request.job.run);
        self.renewal.get_or_insert(now + REJOIN_PERIOD);
    }

    pub fn grab(&mut self, now: Duration, Request { job, place, .. }: &Request) {
        let log_groups = place.stack.map_or(0, |stack| stack.log_groups);
        let chunks = 1 << (place.log_rows.saturating_sub(place.log_chunk) + log_groups).min(16);
        if !self.chunks.contains(&(job.run, 0)) {
            self.chunks.extend((0..chunks).map(|chunk| (job.run, chunk)));
            self.renewal = Some(now);
        }
    }

    pub fn joined(&mut self, now: Duration) {
        self.renewal = (!self.sat_in.is_empty()).then_some(now + REJOIN_PERIOD);
    }

    pub fn release(&mut self, run: Id) {
        self.chunks.retain(|(of, _)| *of != run);
        self.sat_in.remove(&run);
    }

    pub fn pad(&self, mut hello: Hello) -> Hello {
        hello.chunks.extend(&self.chunks);
        hello
    }
}
