//! Why a proof failed. Cheap checks find the chunks, and replay convicts the workers.
//!
//! The first failure is handled *frugally*: the run goes on once one liar is convicted, and the
//! fleet does the suspects' chunks again. Each later one is handled *thoroughly*: the coordinator
//! replays every chunk that fails a check, and computes the answers at the first wrong barrier.
//!
//! That settles the barrier for good, unless colluders knew its challenge beforehand: lies that
//! cancel in the sum leave the challenge as it was, and can then be made to pass the checks. So the
//! bound does not rest on the checks. With `B` barriers, attempt `B + 2` asks no worker at all.

use alloc::{
    boxed::Box,
    collections::{BTreeMap, BTreeSet, VecDeque},
    vec::Vec,
};

use bytes::Bytes;
use shardproof_prover::{Diagnosis, Examination, Test, helper_sums_cancel};

use super::{
    Assignment, Finding, HELPER,
    computation::{Kind, Passed, Purpose, Trial},
};
use crate::Address;

/// Frugal blame waits for at most this many trials at once. The others follow at leisure.
const TRIALS_AT_ONCE: usize = 4;
/// A convict's lie explains a chunk, but may hide the lie of another who had a hand in it. So one
/// chunk in this many may be replayed for the sake of those others.
const CHUNKS_PER_SECOND_LOOK: usize = 32;

type Tests = Vec<(u32, Box<Test>)>;

/// How much of a failed attempt the coordinator examines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    Frugal,
    /// It also tests every chunk's wires. Later attempts keep the commitments to those.
    FirstThorough,
    Thorough,
    /// The next attempt must succeed, so it keeps only what replay has shown to be true.
    Last,
}

pub(crate) struct Blame {
    depth: Depth,
    chunks: Vec<Finding>,
    /// Each with the barrier of its earliest known lie.
    liars: BTreeMap<Address, usize>,
    /// Chunks that failed a check or a test, and have not been replayed.
    suspects: Vec<u32>,
    /// The tests that read every chunk: of its wires, and then of its helpers.
    tests: VecDeque<Tests>,
    has_asked_the_fleet: bool,
    /// Computations that have not come back.
    pending: usize,
}

/// The failed attempt.
#[derive(Clone, Copy)]
pub(crate) struct Attempt<'a> {
    pub assignment: &'a Assignment,
    pub passed: &'a [Passed],
}

/// What blame does next.
pub(crate) enum Move {
    Wait,
    Compute(Vec<Kind>),
    /// A flawless run on another witness passes every check of its answers alone. Other workers
    /// repeat this barrier, which shows it up unless they collude.
    Repeat(usize),
    Rewind {
        findings: Vec<Finding>,
        later: Vec<Kind>,
    },
    /// Every answer is true, so the witness is at fault.
    NobodyLied,
}

impl Blame {
    /// It waits for the diagnosis first.
    pub fn new(depth: Depth, chunks: u32) -> Self {
        Self {
            depth,
            chunks: vec![Finding::Consistent; chunks as usize],
            liars: BTreeMap::new(),
            suspects: Vec::new(),
            tests: VecDeque::new(),
            has_asked_the_fleet: false,
            pending: 1,
        }
    }

    pub fn diagnosed(&mut self, Diagnosis { passes }: Diagnosis) {
        self.pending -= 1;
        for pass in passes {
            let mut tests = Tests::new();
            for (chunk, examination) in pass {
                match examination {
                    Examination::Replay(_) => self.suspects.push(chunk),
                    Examination::Test(test) => tests.push((chunk, test)),
                }
            }
            self.tests.push_back(tests);
        }
    }

    pub fn tested(&mut self, chunk: u32, passes: bool) {
        self.pending -= 1;
        match passes {
            true => self.chunks[chunk as usize] = Finding::Cleared,
            false => self.suspects.push(chunk),
        }
    }

    pub fn tried(
        &mut self,
        chunk: u32,
        liars: Vec<(Address, usize)>,
        wrong: Option<(usize, Bytes)>,
    ) {
        self.pending -= 1;
        self.chunks[chunk as usize] = match wrong {
            Some((barrier, truth)) => Finding::Wrong { barrier, truth },
            None => Finding::Cleared,
        };
        for (liar, barrier) in liars {
            self.liars.entry(liar).and_modify(|at| *at = barrier.min(*at)).or_insert(barrier);
        }
    }

    /// A liar that only the fleet could show up has been consistent, so it lied from the start.
    pub fn repeated(&mut self, liar: Option<Address>) {
        self.liars.extend(liar.map(|liar| (liar, 0)));
    }

    pub fn next(&mut self, attempt: Attempt) -> Move {
        if self.pending > 0 {
            return Move::Wait;
        }
        let step = if self.depth == Depth::Frugal {
            self.frugally(attempt)
        } else {
            self.thoroughly(attempt)
        };
        match step {
            Move::Compute(all) if all.is_empty() => self.next(attempt),
            Move::Compute(all) => {
                self.pending = all.len();
                Move::Compute(all)
            }
            step => step,
        }
    }

    fn frugally(&mut self, attempt: Attempt) -> Move {
        if !self.liars.is_empty() {
            return self.rewind_on_suspicion(attempt);
        }
        if !self.suspects.is_empty() {
            let (mut on_trial, mut trials) = (BTreeSet::new(), 0);
            let wave = self.suspects.extract_if(.., |&mut chunk| {
                let signers = attempt.signers(chunk);
                let is_taken = trials < TRIALS_AT_ONCE && signers.is_disjoint(&on_trial);
                on_trial.extend(signers.into_iter().filter(|_| is_taken));
                trials += usize::from(is_taken);
                is_taken
            });
            return Move::Compute(wave.map(|c| attempt.trial(c, Purpose::Repair)).collect());
        }
        if let Some((_, test)) = self.tests.front().and_then(|tests| tests.first())
            && !core::mem::replace(&mut self.has_asked_the_fleet, true)
        {
            let asks_it = |passed: &Passed| passed.combiner.query() == test.query();
            return Move::Repeat(attempt.passed.iter().position(asks_it).expect("it was asked"));
        }
        self.next_tests()
    }

    fn thoroughly(&mut self, attempt: Attempt) -> Move {
        if !self.suspects.is_empty() {
            let trial = |chunk| attempt.trial(chunk, Purpose::Repair);
            return Move::Compute(
                core::mem::take(&mut self.suspects).into_iter().map(trial).collect(),
            );
        }
        let owes_test_of_wires = self.depth == Depth::FirstThorough && self.tests.len() == 2;
        let wrong = self.chunks.iter().filter_map(Finding::rewinds_to).min();
        let Some(wrong) = wrong.filter(|_| !owes_test_of_wires) else { return self.next_tests() };
        // A false helper with a sum to fit passes every check of its chunk, but the sums of all
        // the chunks then do not cancel.
        let sums_cancel = wrong < HELPER || attempt.sums_cancel(&self.chunks);
        if !sums_cancel && !self.tests.is_empty() && self.depth != Depth::Last {
            return self.next_tests();
        }
        // Checks are linear. So if only openings are wrong, the proof verifies once they are put right.
        let is_sure = sums_cancel && wrong + 1 == attempt.passed.len();
        if self.depth == Depth::Last && !is_sure {
            let unsure = self.chunks.iter_mut().filter(|finding| finding.rewinds_to().is_none());
            unsure.for_each(|finding| *finding = Finding::Suspect { from: 0 });
        }
        Move::Rewind { findings: self.chunks.clone(), later: Vec::new() }
    }

    fn next_tests(&mut self) -> Move {
        let Some(mut tests) = self.tests.pop_front() else { return Move::NobodyLied };
        tests.retain(|(chunk, _)| self.chunks[*chunk as usize].rewinds_to().is_none());
        Move::Compute(tests.into_iter().map(|(chunk, test)| Kind::Test(chunk, test)).collect())
    }

    /// The fleet does again all that a convict answered, and every other chunk that failed a check.
    /// But a convict whom replay found true before the last barrier is taken to have lied only
    /// there: if that is wrong, little is lost in finding out.
    fn rewind_on_suspicion(&mut self, attempt: Attempt) -> Move {
        let (mut later, mut second_looks) = (Vec::new(), Vec::new());
        let last = attempt.passed.len() - 1;
        let mut late_liars = BTreeSet::new();
        for (chunk, _) in (0..).zip(&self.chunks).filter(|(_, it)| it.rewinds_to() == Some(last)) {
            let signers = attempt.passed[..last].iter().filter_map(|it| it.entry[chunk].signer());
            late_liars.extend(signers.filter(|signer| self.liars.get(signer) == Some(&last)));
        }
        let mut judged: BTreeSet<_> = self.liars.keys().copied().collect();
        for (chunk, finding) in (0..).zip(&mut self.chunks) {
            let signers = attempt.signers(chunk);
            let is_doubted = |(barrier, passed): (usize, &Passed)| {
                let signer = passed.entry[chunk as usize].signer();
                let convict = signer.filter(|it| self.liars.contains_key(it));
                convict.is_some_and(|it| barrier == last || !late_liars.contains(&it))
            };
            let from = attempt.passed.iter().enumerate().position(is_doubted);
            let has_failed = self.suspects.contains(&chunk);
            if !has_failed && (*finding != Finding::Consistent || from.is_none()) {
                continue;
            }
            *finding = Finding::Suspect { from: from.unwrap_or(0) };
            if signers.iter().all(|it| !self.liars.contains_key(it)) {
                later.push(attempt.trial(chunk, Purpose::Evidence));
            } else if !signers.is_subset(&judged) {
                judged.extend(signers);
                second_looks.push(chunk);
            }
        }
        second_looks.truncate(self.chunks.len().div_ceil(CHUNKS_PER_SECOND_LOOK));
        later.extend(second_looks.into_iter().map(|c| attempt.trial(c, Purpose::SecondLook)));
        Move::Rewind { findings: self.chunks.clone(), later }
    }
}

impl Attempt<'_> {
    /// Everybody whose answer for this chunk went into the attempt.
    fn signers(self, chunk: u32) -> BTreeSet<Address> {
        self.passed.iter().filter_map(|passed| passed.entry[chunk as usize].signer()).collect()
    }

    fn trial(self, chunk: u32, purpose: Purpose) -> Kind {
        let replies = self.passed.iter().enumerate().filter_map(|(barrier, passed)| {
            let reply = passed.entry[chunk as usize].reply.clone()?;
            Some((barrier, self.assignment.request(chunk, passed.combiner.query()), reply))
        });
        Kind::Trial(Trial { chunk, replies: replies.collect(), purpose })
    }

    /// With the true answer wherever replay has found one.
    fn sums_cancel(self, findings: &[Finding]) -> bool {
        let (Assignment { key, public, .. }, helper) = (self.assignment, &self.passed[HELPER]);
        let answers =
            findings.iter().zip(&*helper.entry).enumerate().map(|(chunk, (finding, it))| {
                let kept = finding.keep(HELPER, it).expect("no chunk is wrong before this barrier");
                helper.decode(key, chunk, kept.answer())
            });
        let (layout, query) = (helper.combiner.layout(), helper.combiner.query());
        helper_sums_cancel(key, layout, public, query, &answers.collect::<Vec<_>>())
    }
}
