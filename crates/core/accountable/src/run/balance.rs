//! Whether the helpers of a failed attempt were true, so that the work in it can be paid.
//!
//! A false helper with a sum to fit passes every check of its own chunk. It shows only in that the
//! sums of all chunks do not cancel, and a liar's chunk hides that. So the coordinator computes the
//! sums of the chunks in doubt, and adds those of the others as they were claimed.

use alloc::{collections::BTreeSet, sync::Arc, vec::Vec};

use shardproof_prover::{Answer, Query, helper_sums_cancel};

use super::{
    Assignment, Computation, Computed, HELPER, Journal,
    computation::{Kind, Learnt},
    worklog::Known,
};

/// The test of one failed attempt.
pub struct Balance {
    /// Its number, as in [`Line::rests_on`](super::Line::rests_on).
    pub attempt: usize,
    assignment: Arc<Assignment>,
    query: Query,
    /// The answers of the chunks that passed their checks on true wires.
    claimed: Vec<Answer>,
    doubted: Vec<u32>,
}

impl Journal {
    /// Those that some line rests on. There are none unless a lie has changed the wiring's challenge.
    pub fn balances(&self, assignment: &Arc<Assignment>, is_proved: bool) -> Vec<Balance> {
        let attempts: BTreeSet<_> =
            self.lines(is_proved).iter().flat_map(|it| it.rests_on).collect();
        let (proved, key) = (is_proved.then_some(self), &assignment.key);
        let layout = key.layout(assignment.plan.outline().witnesses);
        let balance = |attempt: usize| {
            let (failed, mut claimed, mut doubted) =
                (&self.failed[attempt], Vec::new(), Vec::new());
            let findings = failed.findings.as_ref()?;
            let query = Query::from_bytes(&findings.queries[HELPER]).ok()?;
            for (chunk, finding) in (0..).zip(&findings.chunks) {
                let has_passed = finding.rewinds_to().is_none();
                if has_passed && failed.known(chunk as usize, proved) != Known::Nothing {
                    let bytes = failed.answer(HELPER, chunk as usize)?;
                    claimed.push(Answer::from_bytes(key.place(chunk), layout, &query, bytes).ok()?);
                } else {
                    doubted.push(chunk);
                }
            }
            Some(Balance { attempt, assignment: assignment.clone(), query, claimed, doubted })
        };
        attempts.into_iter().filter_map(balance).collect()
    }
}

impl Balance {
    /// One for each chunk in doubt. None takes an MSM.
    pub fn computations(&self) -> Vec<Computation> {
        let sums = |&chunk| Kind::Sums(chunk, self.query.clone());
        let computation = |kind| Computation { assignment: self.assignment.clone(), kind };
        self.doubted.iter().map(sums).map(computation).collect()
    }

    /// Given the results of all its computations.
    pub fn holds(mut self, results: Vec<Computed>) -> bool {
        for Computed(learnt) in results {
            let Learnt::Summed(sums) = learnt else { return false };
            self.claimed.push(sums);
        }
        let Assignment { key, public, plan, .. } = &*self.assignment;
        let layout = key.layout(plan.outline().witnesses);
        helper_sums_cancel(key, layout, public, &self.query, &self.claimed)
    }
}
