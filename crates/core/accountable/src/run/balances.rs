//! False helpers in an attempt whose challenges were never asked again.
//!
//! A chunk with a false helper can pass all its own checks, but only with a false sum. The true sums of
//! a witness that was proved cancel under any challenges. So the sums of the convicts' failed chunks
//! are computed, and if all then cancel, every other helper is true. If they do not, the other chunks'
//! sums are computed until they do. None of that takes an MSM.

use alloc::{collections::BTreeSet, sync::Arc, vec::Vec};

use shardproof_prover::{Answer, Test, helper_sums_cancel};

use super::{
    Assignment, Computation, Computed,
    blame::Attempt,
    computation::{Kind, Learnt, Passed, Purpose},
};
use crate::Address;

/// The helper sums of one failed attempt, in a run that was proved.
pub struct Balance {
    attempt: Vec<Passed>,
    /// The barrier of the helpers.
    helpers: Passed,
    /// Its answers, with the true sums where those are known.
    answers: Vec<Answer>,
    /// The chunks where they are not.
    claimed: BTreeSet<u32>,
    /// The chunks that failed a check, or have a known lie.
    failed: BTreeSet<u32>,
    /// Those whose sums were asked for. Any that is still claimed has lacked its inputs.
    asked: BTreeSet<u32>,
}

impl Balance {
    pub(super) fn new(assignment: &Assignment, attempt: &[Passed], failed: BTreeSet<u32>) -> Self {
        let helpers = attempt[assignment.plan.helper_barrier()].clone();
        let claimed = (0..).zip(&*helpers.entry).filter(|(_, it)| it.computed.is_none());
        let (claimed, answers) = (claimed.map(|(chunk, _)| chunk).collect(), helpers.answers());
        Self { attempt: attempt.into(), helpers, answers, claimed, failed, asked: BTreeSet::new() }
    }

    /// Computes one more chunk's sums, unless that can clear nobody.
    pub fn next_sums(
        &mut self,
        assignment: &Arc<Assignment>,
        uncleared: &BTreeSet<Address>,
    ) -> Option<Computation> {
        let (theirs, others) = (self.theirs(uncleared), self.in_doubt(assignment, uncleared));
        let is_shorter = theirs.len() < others.len() && theirs.is_disjoint(&self.asked);
        let order = if is_shorter { [&theirs, &others] } else { [&others, &theirs] };
        let mut chunks = order.into_iter().flatten().filter(|_| !others.is_empty());
        let &chunk = chunks.find(|&&chunk| self.asked.insert(chunk))?;
        let (query, answer) = (self.helpers.combiner.query(), &self.answers[chunk as usize]);
        let test = Test::of_sums(
            &assignment.key,
            assignment.array(),
            chunk,
            query.clone(),
            answer.clone(),
        );
        Some(Computation { assignment: assignment.clone(), kind: Kind::Sums(chunk, test.into()) })
    }

    /// Takes the result of that. Returns the chunk's trial, if its sums show a new lie.
    pub fn summed(
        &mut self,
        Computed(learnt): Computed,
        assignment: &Arc<Assignment>,
        uncleared: &BTreeSet<Address>,
    ) -> Option<(BTreeSet<Address>, Computation)> {
        let Learnt::Summed { chunk, truth } = learnt else { return None };
        let is_explained = self.theirs(uncleared).contains(&chunk);
        let is_false = self.answers[chunk as usize] != truth;
        self.answers[chunk as usize] = truth;
        self.claimed.remove(&chunk);
        let attempt = Attempt { assignment, passed: &self.attempt };
        let signers = attempt.signers(chunk);
        (is_false && !is_explained && !signers.is_subset(uncleared)).then(|| {
            let kind = attempt.trial(chunk, Purpose::SecondLook);
            (signers, Computation { assignment: assignment.clone(), kind })
        })
    }

    /// The chunks whose helpers may be false, though nothing speaks against their signers.
    pub fn in_doubt(
        &self,
        assignment: &Assignment,
        uncleared: &BTreeSet<Address>,
    ) -> BTreeSet<u32> {
        let (Assignment { key, public, .. }, asked) = (assignment, &self.helpers.combiner);
        let theirs = self.theirs(uncleared);
        let do_cancel = theirs.is_empty()
            && helper_sums_cancel(key, asked.array(), public, asked.query(), &self.answers);
        if do_cancel { BTreeSet::new() } else { &self.claimed - &theirs }
    }

    /// Whether one of those is sure to be false, if there are any.
    pub fn is_conclusive(&self, uncleared: &BTreeSet<Address>) -> bool {
        self.theirs(uncleared).is_empty()
    }

    /// Who signed this chunk's helpers.
    pub fn signer(&self, chunk: u32) -> Option<Address> {
        self.helpers.entry[chunk as usize].signer()
    }

    /// The chunks whose claimed sums mean nothing: they failed, and these workers signed them.
    fn theirs(&self, uncleared: &BTreeSet<Address>) -> BTreeSet<u32> {
        let is_theirs = |&chunk: &u32| self.signer(chunk).is_some_and(|it| uncleared.contains(&it));
        self.failed.intersection(&self.claimed).copied().filter(is_theirs).collect()
    }
}
