//! Answers that their workers may be told are accepted.
//!
//! A receipt is drawn from the journal by whoever leads then. So an answer may be called accepted
//! only once every later leader will find its signature: its record is committed, and the metadata
//! store has confirmed the term since. Whoever gives that answer again, the line is its first signer's.

use std::sync::Arc;

use shardproof_accountable::{Body, Entry, Head, Record};
use shardproof_protocol::{Accepted, Address, JobName};
use shardproof_prover::{Outline, Plan};

use super::Runs;
use crate::proving::context::Context;
use crate::records::RunRecord;
use crate::time::{SECOND, Time};

/// They are taken every second, unless the coordinator has no gateway.
const KEPT_FOR: Time = 60 * SECOND;

/// One barrier's answers, in a record.
pub struct Acceptance {
    /// The run.
    pub job: JobName,
    /// Its place in the plan.
    pub barrier: usize,
    /// The length of the feed of receipts when the run began.
    pub first_receipt: u64,
    /// By chunk.
    replies: Arc<Entry>,
    outline: Outline,
    lot_cost: Option<u64>,
}

impl Acceptance {
    pub(super) fn of(
        job: &JobName,
        run: &RunRecord,
        Record { head, body }: &Record,
    ) -> Option<Self> {
        let (&Head::Passed { barrier, .. }, Some(Body::Replies(entry))) = (head, body) else {
            return None;
        };
        Some(Self {
            job: job.clone(),
            barrier,
            first_receipt: run.first_receipt,
            replies: entry.clone(),
            outline: run.outline.clone(),
            lot_cost: run.calculated.as_ref().map(|it| it.cost),
        })
    }

    /// Each with its worker.
    pub fn answers(&self) -> Vec<(Address, Accepted)> {
        let barrier = self.barrier as u32;
        let all =
            (0..).zip(self.replies.iter()).filter_map(|(n, it)| Some((n, it.reply.as_ref()?)));
        all.map(|(n, it)| (it.worker(), Accepted::new(n, barrier, it.request()))).collect()
    }

    /// As the run's receipt will state them.
    pub fn costs(&self) -> Vec<u64> {
        Plan::from(self.outline.clone()).usual_costs().into_iter().chain(self.lot_cost).collect()
    }
}

impl Runs {
    pub fn take_acceptances(&mut self) -> Vec<Acceptance> {
        self.acceptances.drain(..).map(|(_, acceptance)| acceptance).collect()
    }

    pub fn has_acceptances(&self) -> bool {
        !self.acceptances.is_empty()
    }

    /// To be called no sooner than the record is committed.
    pub(super) fn accept(&mut self, cx: &Context, acceptance: Option<Acceptance>) {
        let now = cx.now;
        while self.acceptances.pop_front_if(|(at, _)| *at + KEPT_FOR < now).is_some() {}
        self.acceptances.extend(acceptance.map(|it| (now, it)));
    }
}
