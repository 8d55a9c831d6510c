//! Answers that their workers may be told are accepted.
//!
//! A receipt is drawn from the journal by whoever leads then. So an answer may be called accepted
//! only once every later leader will find its signature: its record is committed, and the metadata
//! store has confirmed the term since. Whoever gives that answer again, the line is its first signer's.

use std::sync::Arc;

use shardproof_accountable::{Body, Entry, Head, Record};
use shardproof_protocol::{Accepted, Address, Id, JobName};
use shardproof_prover::{Outline, Plan};

use super::Proving;
use crate::records::{Calculated, RunRecord};
use crate::time::{SECOND, Time};

/// They are taken every second, unless the coordinator has no gateway.
const KEPT_FOR: Time = 60 * SECOND;

/// One barrier's answers, in a record, or a run's lots.
pub struct Acceptance {
    /// The run.
    pub job: JobName,
    /// Its place in the plan. Lots come after the last.
    pub barrier: usize,
    /// The length of the feed of receipts when the run began.
    pub first_receipt: u64,
    answers: Answers,
    outline: Outline,
    lot_cost: Option<u64>,
}

enum Answers {
    /// By chunk.
    Replies(Arc<Entry>),
    Lots(Calculated),
}

impl Acceptance {
    fn new(job: &JobName, run: &RunRecord, barrier: usize, answers: Answers) -> Self {
        let (outline, first_receipt) = (run.outline.clone(), run.first_receipt);
        let lot_cost = run.calculated.as_ref().map(|it| it.cost);
        Self { job: job.clone(), barrier, first_receipt, answers, outline, lot_cost }
    }

    pub(super) fn of(
        job: &JobName,
        run: &RunRecord,
        Record { head, body }: &Record,
    ) -> Option<Self> {
        let (&Head::Passed { barrier, .. }, Some(Body::Replies(entry))) = (head, body) else {
            return None;
        };
        Some(Self::new(job, run, barrier, Answers::Replies(entry.clone())))
    }

    /// Whether it rests on the run's own record, and not on an entry.
    pub fn is_of_lots(&self) -> bool {
        matches!(self.answers, Answers::Lots(_))
    }

    /// Each with its worker.
    pub fn answers(&self) -> Vec<(Address, Accepted)> {
        let barrier = self.barrier as u32;
        match &self.answers {
            Answers::Replies(entry) => {
                let all =
                    (0..).zip(entry.iter()).filter_map(|(n, it)| Some((n, it.reply.as_ref()?)));
                all.map(|(n, it)| (it.worker(), Accepted::new(n, barrier, it.request()))).collect()
            }
            Answers::Lots(lots) => {
                lots.each().map(|(worker, first)| (worker, Accepted::lot(first, barrier))).collect()
            }
        }
    }

    /// As the run's receipt will state them.
    pub fn costs(&self) -> Vec<u64> {
        Plan::from(self.outline.clone()).usual_costs().into_iter().chain(self.lot_cost).collect()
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

    /// They are in the run's own record. Each leader repeats them, since the last may have told nobody.
    pub(super) fn accept_lots(&mut self, job: &JobName) {
        if let Some(run) = self.journals.get(&job.run).map(|it| &it.record)
            && let Some(lots) = run.calculated.clone()
        {
            let barrier = run.plan().barriers().len();
            self.accept(Some(Acceptance::new(job, run, barrier, Answers::Lots(lots))));
        }
    }

    /// To be called no sooner than the record is committed.
    pub(super) fn accept(&mut self, acceptance: Option<Acceptance>) {
        let now = self.now;
        while self.acceptances.pop_front_if(|(at, _)| *at + KEPT_FOR < now).is_some() {}
        self.acceptances.extend(acceptance.map(|it| (now, it)));
    }
}
