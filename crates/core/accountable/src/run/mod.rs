//! A run: one try at proving one batch, barrier after barrier, with blame when a proof fails.
//!
//! Replies and the results of computations go in. [`Output`]s come out, and [`Run::question`] says
//! what is wanted of the workers. The run does not choose who is asked.

mod agreements;
mod ahead;
mod assignment;
mod balances;
mod barrier;
mod blame;
mod computation;
mod disputes;
mod durable;
mod early;
mod inquiries;
mod journal;
mod recollection;
mod unfinished;
mod worklog;

use alloc::{
    boxed::Box,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    vec::Vec,
};

use bytes::Bytes;
use shardproof_prover::{Combiner, Inputs, Refusal};
use shardproof_verifier::VerifiedProof;

pub use self::{
    agreements::Agreement,
    assignment::Assignment,
    balances::Balance,
    barrier::{Question, Rivals, Want},
    computation::{Computation, Computed, Outcome, Reads},
    disputes::Dispute,
    durable::{Commits, Durable},
    inquiries::{Inquiries, Inquiry},
    journal::{
        Answered, Body, Entry, Finding, Findings, Head, Journal, Late, Record, ShortDigest,
        Signatures,
    },
    recollection::Lost,
    worklog::{Line, Part},
};
use self::{
    ahead::Ahead,
    barrier::Barrier,
    blame::{Attempt, Blame, Depth, Move},
    computation::{Kind, Learnt, Passed, Purpose, Stand},
    early::Early,
    recollection::Recollection,
};
use crate::{Address, Reply};

/// The state of one run. It alone holds the run's replies.
pub struct Run {
    assignment: Arc<Assignment>,
    max_attempts: u32,
    /// False while the witness is still arriving. Until then no barrier closes.
    is_acknowledged: bool,
    /// With the records that are not durable yet. After a restart it is ahead of `passed`.
    journal: Journal,
    passed: Vec<Passed>,
    barrier: Option<Barrier>,
    /// The one that was open when the run failed. Its answers are still paid.
    abandoned: Option<Barrier>,
    /// The barrier that has all its answers, until it is saved.
    closed: Option<(usize, Arc<Entry>)>,
    /// By barrier and chunk, the answers that were given again since the last save.
    repeats: BTreeMap<usize, BTreeMap<u32, Reply>>,
    blame: Option<Blame>,
    ahead: Option<Ahead>,
    recollection: Recollection,
    early: Option<Early>,
    /// Whether that has ended the attempt, and the next has not begun.
    is_cut_short: bool,
    /// Whether another run has convicted somebody since the last barrier passed.
    has_heard_verdict: bool,
    /// Who last answered for each chunk.
    signers: Vec<Option<Address>>,
    /// By chunk, a signer who did not give its lost reply again, and the worker who computed it instead.
    stand_ins: BTreeMap<u32, (Address, Address)>,
    set_aside: BTreeSet<Address>,
    /// Those of them who are set aside for good.
    convicts: BTreeSet<Address>,
    /// Those with a reply that is being replayed.
    on_trial: BTreeSet<Address>,
    has_news: bool,
    outputs: VecDeque<Output>,
}

/// What a run needs done.
pub enum Output {
    /// Append the records to the journal. Once they are durable, call [`Run::proceed`].
    Save(Vec<Record>, Next),
    /// Run this, record its verdicts, and then call [`Run::computed`].
    Compute(Computation),
    /// The same, but the run does not wait for it. However many liars there are, one at a time will do.
    ComputeLater(Computation),
    /// The run is over. The record of its last barrier is to be saved with the proof.
    Proved(Box<VerifiedProof>, Record),
    /// The run is over, with no proof.
    Failed(Failure),
}

/// A run's next move. New challenges reach the workers only through one of these.
pub struct Next(Onward);

enum Onward {
    /// The barrier after the one that has just passed.
    Ask(Arc<Combiner>),
    /// One that the failed attempt has asked, with the same challenges.
    AskAgain(Arc<Combiner>),
    Blame,
}

impl Next {
    /// Whether it shows the workers a challenge that follows from the latest answers.
    pub fn is_challenge(&self) -> bool {
        matches!(self.0, Onward::Ask(_))
    }

    /// That challenge's barrier, and its query, encoded.
    pub fn query(&self) -> Option<(usize, Bytes)> {
        let Onward::Ask(combiner) = &self.0 else { return None };
        Some((combiner.barrier(), combiner.query().to_bytes().into()))
    }
}

/// Why a run has no proof. No worker's word is enough for any of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The coordinator replayed a chunk, and the true answer is a refusal.
    #[error("chunk {0}: {1}; submit another witness")]
    Refused(u32, Refusal),
    /// Every answer is true, and the proof does not verify.
    #[error(
        "every gate holds, but the slices disagree with each other or with the public inputs; \
         submit another witness"
    )]
    Inconsistent,
    /// The limit on attempts was reached.
    #[error("liars spoiled {0} attempts; they are banned, so retry")]
    TooManyAttempts(u32),
}

impl Run {
    /// Starts a run, or takes it up from its journal. The same answers give the same challenges.
    ///
    /// The first barrier has no challenge, so it is asked of each chunk whose inputs are there.
    /// Nothing is saved before [`Self::acknowledge`].
    pub fn new(assignment: Assignment, journal: Journal, max_attempts: u32) -> Self {
        let combiner = assignment.combiner();
        let mut run = Self {
            signers: vec![None; assignment.chunks() as usize],
            stand_ins: BTreeMap::new(),
            recollection: Recollection::of(&assignment, &journal, combiner.query()),
            assignment: Arc::new(assignment),
            max_attempts,
            is_acknowledged: false,
            journal,
            passed: Vec::new(),
            barrier: None,
            abandoned: None,
            closed: None,
            repeats: BTreeMap::new(),
            blame: None,
            ahead: None,
            early: None,
            is_cut_short: false,
            has_heard_verdict: false,
            set_aside: BTreeSet::new(),
            convicts: BTreeSet::new(),
            on_trial: BTreeSet::new(),
            has_news: true,
            outputs: VecDeque::new(),
        };
        run.open(combiner, false);
        run
    }

    /// Once for each chunk whose inputs were not in the assignment.
    pub fn add_inputs(&mut self, chunk: u32, inputs: Inputs) {
        Arc::make_mut(&mut self.assignment).inputs[chunk as usize] = Some(inputs);
        self.inputs_arrived(chunk);
    }

    /// All the inputs have arrived, and the run is on record.
    pub fn acknowledge(&mut self) {
        (self.is_acknowledged, self.has_news) = (true, true);
        self.close_if_answered();
    }

    /// The oldest thing that is still to be done.
    pub fn next_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Whether a request may have become wanted, or a worker been set aside, since the last call.
    pub fn take_news(&mut self) -> bool {
        core::mem::take(&mut self.has_news)
    }

    /// Goes on, now that what was to be saved is durable.
    pub fn proceed(&mut self, next: Durable<Next>) {
        match next.into_inner() {
            Next(Onward::Ask(combiner) | Onward::AskAgain(combiner)) => self.ask(combiner),
            Next(Onward::Blame) => self.start_blame(),
        }
    }

    /// Takes the result of one of its computations.
    pub fn computed(&mut self, Computed(learnt): Computed) {
        match (learnt, &mut self.blame) {
            (Learnt::Combined(passed, pins, stand), _) => {
                return self.combined(passed, pins, stand);
            }
            (Learnt::Settled { request, replies, truth }, _) => {
                return self.settled(&request, replies, truth);
            }
            (Learnt::Refused(chunk, refusal), _) => {
                return self.fail(Failure::Refused(chunk, refusal));
            }
            (Learnt::Located(misfits), _) => return self.located(misfits),
            (Learnt::Tried { chunk, liars, wrong }, _) if self.early.is_some() => {
                return self.tried_early(chunk, liars, wrong);
            }
            (Learnt::Nothing | Learnt::Summed { .. }, _) | (_, None) => return,
            (Learnt::Diagnosed(diagnosis), Some(blame)) => blame.diagnosed(diagnosis),
            (Learnt::Tested { chunk, passes }, Some(blame)) => blame.tested(chunk, passes),
            (Learnt::Tried { chunk, liars, wrong }, Some(blame)) => {
                self.set_aside.extend(&liars);
                blame.tried(chunk, liars, wrong);
            }
            (Learnt::Opened { chunk, liar, truth }, Some(blame)) => {
                self.set_aside.insert(liar);
                blame.opened(chunk, liar, truth);
            }
            (Learnt::Verified(verifies), Some(blame)) => blame.verified(verifies),
        }
        self.pursue_blame();
    }

    /// What it sets out to prove.
    pub fn assignment(&self) -> &Arc<Assignment> {
        &self.assignment
    }

    /// All that it has asked to be saved.
    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    /// Whether the witness has arrived, and the run is on record.
    pub fn is_acknowledged(&self) -> bool {
        self.is_acknowledged
    }

    /// Whether a proof has failed, and the next attempt has not begun.
    pub fn is_blaming(&self) -> bool {
        self.blame.is_some() || self.is_cut_short
    }

    /// The chunks that have failed a check, and whose replay blame has yet to begin.
    pub fn suspects(&self) -> Vec<u32> {
        self.blame.iter().flat_map(Blame::suspects).copied().collect()
    }

    /// Workers whose replies it will not take: convicts, and those whose reply is being replayed.
    pub fn set_aside(&self) -> &BTreeSet<Address> {
        &self.set_aside
    }

    fn ask(&mut self, combiner: Arc<Combiner>) {
        (self.blame, self.is_cut_short) = (None, false);
        self.open(combiner, false);
        self.take_held_replies();
        self.take_recollected();
    }

    fn combined(&mut self, passed: Passed, answers: Vec<ShortDigest>, stand: Stand) {
        let (barrier, entry) = (self.passed.len(), passed.entry.clone());
        self.passed.push(passed);
        let mut records = Vec::new();
        let is_recorded = match self.journal.passed.get(barrier) {
            // The coordinator has computed an answer that differs from the recorded one. That was
            // false, then, and its signer has been convicted on its signature alone.
            Some((recorded, _)) if *recorded != answers => {
                if let Some(findings) = self.convicts_answers_before(barrier) {
                    return self.rewind(findings);
                }
                records.push(Record { head: Head::Rewound { barrier }, body: None });
                false
            }
            Some((_, recorded)) => recorded.as_ref() == Some(&entry),
            None => false,
        };
        let head = Head::Passed { barrier, answers };
        let record = Record { head, body: Some(Body::Replies(entry)) };
        let (may_cut, convicts) =
            (records.is_empty() && self.may_be_cut_short(), self.convicts_to_replay());
        let next = match stand {
            Stand::Doomed(combiner) if may_cut && self.may_locate() => {
                self.hold_back(record, combiner, convicts);
                return self.compute(Kind::Locate(self.passed.clone()));
            }
            Stand::Asking(combiner) | Stand::Doomed(combiner)
                if may_cut && !convicts.is_empty() =>
            {
                self.hold_back(record, combiner, convicts);
                return self.located(Vec::new());
            }
            Stand::Asking(combiner) | Stand::Doomed(combiner) => Next(Onward::Ask(combiner)),
            Stand::Rejected => Next(Onward::Blame),
            Stand::Proved(proof) => {
                self.repeats.clear();
                self.journal.push(record.clone());
                return self.outputs.push_back(Output::Proved(proof, record));
            }
        };
        records.extend((!is_recorded).then_some(record));
        self.save(records, next);
    }

    /// Those must go too, if there are any. No chunk has been checked, so each is a suspect.
    fn convicts_answers_before(&self, barrier: usize) -> Option<Vec<Finding>> {
        let suspect = |chunk| {
            let mut signers =
                self.passed[..barrier].iter().map(|it| it.entry[chunk as usize].signer());
            let from = signers.position(|it| it.is_some_and(|it| self.convicts.contains(&it)));
            Finding::Suspect { from: from.unwrap_or(barrier) }
        };
        let findings: Vec<_> = (0..self.assignment.chunks()).map(suspect).collect();
        findings.iter().any(|it| it.rewinds_to() < Some(barrier)).then_some(findings)
    }

    fn start_blame(&mut self) {
        let first = 1 + self.journal.cut_short(self.passed.len()).count() as u32;
        let depth = match self.journal.attempt() {
            attempt if attempt >= self.max_attempts => Depth::AtLimit,
            attempt if attempt == first => Depth::Frugal,
            attempt if attempt == first + 1 => Depth::FirstThorough,
            _ => Depth::Thorough,
        };
        self.blame = Some(Blame::new(depth, self.assignment.chunks()));
        self.compute(Kind::Diagnose(self.passed.clone()));
    }

    fn repeat_ended(&mut self, liar: Option<Address>) {
        self.blame.as_mut().expect("only blame repeats a barrier").repeated(liar);
        self.pursue_blame();
    }

    fn pursue_blame(&mut self) {
        let attempt = Attempt { assignment: &self.assignment, passed: &self.passed };
        let blame = self.blame.as_mut().expect("a proof has failed");
        match blame.next(attempt) {
            Move::Wait => {}
            Move::Compute(all) => {
                let left = blame.left_to_the_fleet().to_vec();
                self.ask_ahead(&left);
                all.into_iter().for_each(|kind| self.compute(kind));
            }
            Move::Repeat(barrier) => {
                self.ahead = None;
                self.open(self.passed[barrier].combiner.clone(), true);
            }
            Move::Rewind { findings, later } => {
                for kind in later {
                    // Another suspect is only now kept from work, and may have answered meanwhile.
                    if matches!(&kind, Kind::Trial(it) if it.purpose == Purpose::Evidence) {
                        self.ahead = None;
                    }
                    self.outputs.push_back(Output::ComputeLater(self.computation(kind)));
                }
                self.rewind(findings);
            }
            Move::NobodyLied => self.fail(Failure::Inconsistent),
        }
    }

    fn rewind(&mut self, chunks: Vec<Finding>) {
        self.rewind_after(Vec::new(), chunks);
    }

    fn rewind_after(&mut self, mut records: Vec<Record>, chunks: Vec<Finding>) {
        let barrier = chunks.iter().filter_map(Finding::rewinds_to).min().expect("somebody lied");
        let attempt = self.journal.attempt();
        // At the limit blame is thorough, so a repair of the last barrier ends the proof.
        let is_repair = attempt == self.max_attempts && barrier + 1 == self.passed.len();
        if attempt >= self.max_attempts && !is_repair {
            return self.fail(Failure::TooManyAttempts(attempt));
        }
        let queries = self.passed.iter().map(|passed| passed.combiner.query().to_bytes().into());
        let findings = Arc::new(Findings { queries: queries.collect(), chunks });
        let next = Next(Onward::AskAgain(self.passed[barrier].combiner.clone()));
        self.passed.truncate(barrier);
        let head = Head::Rewound { barrier };
        records.push(Record { head, body: Some(Body::Findings(findings)) });
        self.save(records, next);
    }

    fn save(&mut self, records: Vec<Record>, next: Next) {
        // They go last, so that a leader who dies after each commit still gets on.
        let records = [records, self.repeated()].concat();
        (self.closed, self.repeats) = (None, BTreeMap::new());
        records.iter().for_each(|record| self.journal.push(record.clone()));
        self.outputs.push_back(Output::Save(records, next));
    }

    fn fail(&mut self, failure: Failure) {
        (self.abandoned, self.ahead) = (self.barrier.take().or(self.abandoned.take()), None);
        self.outputs.push_back(Output::Failed(failure));
    }

    fn computation(&self, kind: Kind) -> Computation {
        Computation { assignment: self.assignment.clone(), kind }
    }

    fn compute(&mut self, kind: Kind) {
        self.outputs.push_back(Output::Compute(self.computation(kind)));
    }
}
