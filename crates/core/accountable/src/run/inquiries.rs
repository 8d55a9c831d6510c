//! Liars who shared a chunk with another liar.
//!
//! A convict's lie explains why a chunk failed a check, and says nothing of the chunk's other
//! signers. So once the run is over, its false answers are put right, and the chunk is checked again.
//! If it still fails, somebody else lied too.
//!
//! Most true answers are known by then, from the proof or from blame. For the rest, the coordinator
//! computes the convicts' steps or the others' steps, whichever cost less.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    vec::Vec,
};

use core::time::Duration;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_prover::{Answer, Array, CutKey, check_chunks, misfits};

use super::{
    Agreement, Assignment, Balance, Computation, Finding, Findings, Journal,
    computation::{Kind, Passed, Purpose, Trial, history},
    worklog::pass_again,
};
use crate::{Address, Judge, ReplayError, Reply, Request, Testimony};

/// What the checks make of the attempts that failed with all their answers, and of one that was given up.
#[derive(Default)]
pub struct Inquiries {
    /// The chunks that have an answer known to be false, or that fail a check.
    pub open: Vec<Inquiry>,
    /// To be settled after those.
    pub agreements: Vec<Agreement>,
    /// To be settled last.
    pub balances: Vec<Balance>,
    /// The signer and request of each reply in those attempts. Once all of the above is replayed,
    /// each is a convict's, or fits the rest of its chunk.
    pub covered: BTreeSet<(Address, Digest)>,
}

/// One chunk in one attempt.
#[derive(Clone)]
pub struct Inquiry {
    chunk: u32,
    array: Array,
    /// By barrier.
    steps: Vec<Step>,
    /// Whether it fails a check, with the true answers that are known.
    fails: bool,
}

#[derive(Clone)]
struct Step {
    request: Request,
    answer: Answer,
    /// Whether that is known to be the true one.
    is_known: bool,
    /// Absent if it is known to be true.
    reply: Option<Reply>,
}

/// A chunk whose other signers are cleared, if it passes with the true answers at these barriers.
pub(crate) struct Alibi {
    inquiry: Inquiry,
    pub barriers: Vec<usize>,
}

impl Journal {
    /// `is_proved` says whether the last attempt gave a verified proof. It takes a while.
    pub fn inquiries(&self, assignment: &Assignment, is_proved: bool) -> Inquiries {
        let again = |entries: &[_]| pass_again(assignment, entries).0;
        let failed = self.failed.iter().map(|it| (again(&it.entries), it.findings.as_deref()));
        let mut attempts: Vec<_> = failed.chain([(again(&self.entries()), None)]).collect();
        let mut truths = BTreeMap::new();
        for (number, (passed, _)) in attempts.iter().enumerate() {
            let is_vouched = is_proved && number == self.failed.len();
            for Passed { combiner, entry } in passed {
                let known =
                    (0..).zip(&**entry).filter(|(_, it)| is_vouched || it.computed.is_some());
                truths.extend(known.map(|(chunk, it)| {
                    (assignment.request(chunk, combiner.query()).digest(), it.answer().clone())
                }));
            }
        }
        attempts.truncate(self.failed.len() + usize::from(!is_proved));
        let (mut all, barriers) = (Inquiries::default(), assignment.plan.barriers().len());
        // The run ended in this attempt, so only some of the checks can be made.
        if let Some((passed, _)) = attempts.last().filter(|_| !is_proved)
            && (assignment.plan.helper_barrier() + 2..barriers).contains(&passed.len())
        {
            let chunks = misfits(&assignment.key, assignment.array(), &history(passed)).into_iter();
            let open = chunks.filter_map(|it| Inquiry::new(assignment, it, passed, None, &truths));
            all.open.extend(open.map(|inquiry| Inquiry { fails: true, ..inquiry }));
        }
        attempts.retain(|(passed, _)| passed.len() == barriers);
        for (passed, findings) in attempts {
            let replies = passed.iter().flat_map(|it| it.entry.iter()).flat_map(|it| &it.reply);
            all.covered.extend(replies.map(|it| (it.worker(), it.request())));
            all.agreements.extend(Agreement::all(assignment, &passed));
            let doubtful = |chunk| Inquiry::new(assignment, chunk, &passed, findings, &truths);
            let mut doubtful: Vec<_> = (0..assignment.chunks()).filter_map(doubtful).collect();
            check(&assignment.key, &mut doubtful);
            doubtful.retain(|it| it.fails || it.lies().count() > 0);
            let helpers = passed[assignment.plan.helper_barrier()].combiner.query();
            let is_known =
                |chunk| truths.contains_key(&assignment.request(chunk, helpers).digest());
            if is_proved && !(0..assignment.chunks()).all(is_known) {
                let replayed = (0..).zip(findings.into_iter().flat_map(|it| &it.chunks));
                let wrong = replayed.filter(|(_, it)| matches!(it, Finding::Wrong { .. }));
                let failed =
                    wrong.map(|(chunk, _)| chunk).chain(doubtful.iter().map(|it| it.chunk));
                all.balances.push(Balance::new(assignment, &passed, failed.collect()));
            }
            all.open.extend(doubtful);
        }
        all
    }
}

/// Finds which of them fail. All are of one attempt.
fn check(key: &CutKey, all: &mut [Inquiry]) {
    let Some(first) = all.first() else { return };
    let chunks = all.iter().map(|it| {
        (it.chunk, it.steps.iter().map(|step| (&step.request.query, &step.answer)).collect())
    });
    let failed = check_chunks(key, first.array, &chunks.collect::<Vec<_>>());
    all.iter_mut().zip(failed).for_each(|(inquiry, failed)| inquiry.fails = failed.is_some());
}

impl Inquiry {
    /// `None` if blame has replayed the chunk, or has checked it and none of its answers is known to be false.
    fn new(
        assignment: &Assignment,
        chunk: u32,
        passed: &[Passed],
        findings: Option<&Findings>,
        truths: &BTreeMap<Digest, Bytes>,
    ) -> Option<Self> {
        let mut replies = passed.iter().flat_map(|it| &it.entry[chunk as usize].reply);
        let is_false = |it: &Reply| truths.get(&it.request()).is_some_and(|t| t != it.answer());
        let is_doubtful = match findings.map(|findings| &findings.chunks[chunk as usize]) {
            Some(Finding::Wrong { .. }) => false,
            Some(Finding::Consistent | Finding::Cleared) => replies.any(is_false),
            Some(Finding::Suspect { .. }) | None => true,
        };
        let step = |passed: &Passed| {
            let request = assignment.request(chunk, passed.combiner.query());
            let (answered, truth) = (&passed.entry[chunk as usize], truths.get(&request.digest()));
            let answer = truth.unwrap_or(answered.answer());
            let answer = passed.decode(chunk as usize, answer);
            let reply = answered.reply.clone().filter(|it| truth != Some(it.answer()));
            Step { request, answer, is_known: truth.is_some(), reply }
        };
        let array = passed.last()?.combiner.array();
        is_doubtful.then(|| Self {
            chunk,
            array,
            steps: passed.iter().map(step).collect(),
            fails: false,
        })
    }

    /// The replies that are known to be false.
    fn lies(&self) -> impl Iterator<Item = &Reply> {
        self.steps.iter().filter(|it| it.is_known).flat_map(|it| &it.reply)
    }

    /// Those whom it may convict.
    pub fn signers(&self) -> BTreeSet<Address> {
        self.steps.iter().flat_map(|it| &it.reply).map(Reply::worker).collect()
    }

    /// The replay that settles it, unless only convicts are in doubt. It computes at most half
    /// of the chunk, or else convicts a new key.
    pub fn replay(
        self,
        assignment: &Arc<Assignment>,
        convicts: &BTreeSet<Address>,
    ) -> Option<Computation> {
        let signed = self.steps.iter().enumerate();
        let signed = signed.filter_map(|(at, it)| {
            Some((at, it.request.clone(), Testimony::from(it.reply.as_ref()?)))
        });
        let (mut theirs, replies): (Vec<_>, Vec<_>) =
            signed.partition(|(.., reply)| convicts.contains(&reply.worker));
        theirs.retain(|(at, ..)| !self.steps[*at].is_known);
        let has_new_liar = self.lies().any(|it| !convicts.contains(&it.worker()));
        if replies.is_empty() || !(self.fails || has_new_liar) {
            return None;
        }
        let cost = |steps: &[(usize, _, _)]| -> Duration {
            steps.iter().map(|(at, ..)| assignment.plan.barriers()[*at].cost).sum()
        };
        let may_pass = !has_new_liar && !theirs.is_empty();
        let (chunk, barriers) = (self.chunk, theirs.iter().map(|(at, ..)| *at).collect());
        let alibi = (may_pass && cost(&theirs) < cost(&replies))
            .then_some(Alibi { inquiry: self, barriers });
        let trial = Trial { chunk, replies, purpose: Purpose::SecondLook, alibi };
        Some(Computation { assignment: assignment.clone(), kind: Kind::Trial(trial) })
    }
}

impl Alibi {
    /// That only this chunk's opening is false, in an attempt that passed every barrier.
    pub fn of_opening(assignment: &Assignment, chunk: u32, passed: &[Passed]) -> Option<Self> {
        let inquiry = Inquiry::new(assignment, chunk, passed, None, &BTreeMap::new())?;
        Some(Self { inquiry, barriers: vec![passed.len() - 1] })
    }

    /// It also holds if the chunk's inputs are bad, since true answers fail the checks then.
    pub fn holds(&self, key: &CutKey, judge: &mut Judge) -> Result<bool, ReplayError> {
        let mut inquiry = self.inquiry.clone();
        for &barrier in &self.barriers {
            let step = &mut inquiry.steps[barrier];
            step.answer = judge.truth(&step.request)?;
            if let Answer::Refusal(_) = step.answer {
                return Ok(true);
            }
        }
        check(key, core::slice::from_mut(&mut inquiry));
        Ok(!inquiry.fails)
    }
}
