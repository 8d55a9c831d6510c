//! Answers that their workers may be told are accepted.
//!
//! A receipt is drawn from the journal by whoever leads then. So an answer may be called accepted
//! only once every later leader will find it: this leader has stored its record's body, and *after
//! that* the metadata store has confirmed the term. A deposed leader's body may arrive after its
//! successor has looked for it, and asked other workers.

use std::sync::Arc;

use shardproof_accountable::{Body, Entry, Head, Record};
use shardproof_protocol::{Id, JobName};
use shardproof_prover::Outline;

use super::Proving;
use crate::records::RunRecord;
use crate::time::{SECOND, Time};

/// They are taken every second, unless the coordinator has no gateway.
const KEPT_FOR: Time = 60 * SECOND;

/// One barrier's answers, in a record whose body this leader has stored.
pub struct Acceptance {
    /// The run.
    pub job: JobName,
    /// Its place in the plan.
    pub barrier: usize,
    /// By chunk.
    pub entry: Arc<Entry>,
    /// What the costs of the run's barriers follow from.
    pub outline: Outline,
    /// The length of the feed of receipts when the run began.
    pub first_receipt: u64,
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
        let (outline, first_receipt) = (run.outline.clone(), run.first_receipt);
        Some(Self { job: job.clone(), barrier, entry: entry.clone(), outline, first_receipt })
    }
}

impl Proving {
    /// Nobody may be told of them until a commit that is issued after this call has succeeded.
    pub fn take_acceptances(&mut self) -> Vec<Acceptance> {
        self.acceptances.drain(..).map(|(_, acceptance)| acceptance).collect()
    }

    /// Whether there are any to take.
    pub fn has_acceptances(&self) -> bool {
        !self.acceptances.is_empty()
    }

    /// Whether this run may still get a receipt.
    pub fn owes_receipt(&self, run: Id) -> bool {
        self.journals.contains_key(&run)
    }

    /// To be called once the record's body is stored, and no sooner than the record is committed.
    pub(super) fn accept(&mut self, acceptance: Option<Acceptance>) {
        let now = self.now;
        while self.acceptances.pop_front_if(|(at, _)| *at + KEPT_FOR < now).is_some() {}
        self.acceptances.extend(acceptance.map(|it| (now, it)));
    }
}
