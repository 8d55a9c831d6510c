//! Holds another tenant's job without ever being late.
//!
//! A worker does light steps before heavy ones, so a scheduler may excuse a heavy request while a
//! light one is ahead of it. This rogue keeps its latest light request unanswered until the next one
//! comes, and behind it sits on the victim's heavy requests. A colluding tenant supplies light ones.

use std::collections::BTreeMap;
use std::time::Duration;

use shardproof_digest::Digest;
use shardproof_protocol::{Dropped, Id, Reply, Report, Request};

/// The tenant who colludes. All others are victims.
pub const ACCOMPLICE: &str = "accomplice";

/// The longest that a light reply waits for the next light request: while nothing is sat on, and
/// while something is.
const IDLE_HOLD: Duration = Duration::from_millis(60);
const HOLD: Duration = Duration::from_secs(5);
/// It answers pings this late, so that it is expected to be no quicker.
pub(super) const PONG_DELAY: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct Anchor {
    /// The latest light request, until it is answered.
    light: Option<Digest>,
    /// Its reply, and when that was ready.
    ready: Option<(Duration, Report)>,
    sat_on: BTreeMap<Digest, Id>,
    outbox: Vec<Report>,
}

impl Anchor {
    /// Whether it sits on the request, and so never computes it.
    pub fn sits_on(&mut self, request: &Request) -> bool {
        if !request.query.has_msm() {
            self.outbox.extend(self.ready.take().map(|(_, reply)| reply));
            self.light = Some(request.digest());
            return false;
        }
        let sits = self.light.is_some() && request.job.tenant != ACCOMPLICE;
        if sits {
            self.sat_on.insert(request.digest(), request.job.run);
        }
        sits
    }

    /// Keeps the reply back if it is the anchor's, and otherwise returns it.
    pub fn keep(&mut self, now: Duration, reply: Reply) -> Option<Reply> {
        if self.light != Some(reply.request()) {
            return Some(reply);
        }
        self.ready = Some((now, Report::Reply(reply)));
        None
    }

    pub fn cancel(&mut self, request: Digest) {
        let dropped = Report::Dropped { request, why: Dropped::Cancelled };
        self.outbox.extend(self.sat_on.remove(&request).map(|_| dropped));
    }

    pub fn release(&mut self, run: Id) {
        self.sat_on.retain(|_, of| *of != run);
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let hold = if self.sat_on.is_empty() { IDLE_HOLD } else { HOLD };
        self.ready.as_ref().map(|(since, _)| *since + hold)
    }

    pub fn due(&mut self, now: Duration) -> Vec<Report> {
        if self.wake_at().is_some_and(|due| due <= now) {
            self.light = None;
            self.outbox.extend(self.ready.take().map(|(_, reply)| reply));
        }
        std::mem::take(&mut self.outbox)
    }
}
