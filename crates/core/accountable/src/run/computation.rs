//! The computing that a run hands off. An outcome depends only on the computation and on inputs
//! that are named by digest, so it can be done on any thread, and done again.

use alloc::{boxed::Box, collections::BTreeSet, sync::Arc, vec::Vec};

use core::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use shardproof_digest::Digest;
use shardproof_prover::{
    AfterBarrier, Answer, Combiner, Diagnosis, Footprint, History, InputKind, Refusal, Test,
    diagnose, misfits, sums_fit,
};
use shardproof_verifier::{VerifiedProof, verify};

use super::{Assignment, Entry, ShortDigest, inquiries::Alibi};
use crate::{Address, Evidence, Judge, ReplayError, Request, Testimony, Verdict, WrongInput};

/// A barrier with all its answers, each of the right shape.
#[derive(Clone)]
pub(crate) struct Passed {
    /// As it stood when the barrier was asked.
    pub combiner: Arc<Combiner>,
    pub entry: Arc<Entry>,
}

impl Passed {
    /// The barrier of the helpers, and the one after it.
    pub fn with_sums(assignment: &Assignment, attempt: &[Self]) -> Box<[Self; 2]> {
        [0, 1].map(|later| attempt[assignment.plan.helper_barrier() + later].clone()).into()
    }

    pub fn decode(&self, chunk: usize, bytes: &[u8]) -> Answer {
        let (array, query) = (self.combiner.array(), self.combiner.query());
        Answer::from_bytes(array.place(chunk as u32), array.layout(), query, bytes)
            .expect("a barrier takes only answers of the right shape")
    }

    pub fn answers(&self) -> Vec<Answer> {
        let chunks = self.entry.par_iter().enumerate().with_min_len(32);
        chunks.map(|(chunk, answered)| self.decode(chunk, answered.answer())).collect()
    }
}

pub(super) fn history(attempt: &[Passed]) -> History {
    attempt.iter().map(|it| (it.combiner.query().clone(), it.answers())).collect()
}

/// Work that takes too long for the thread that drives the run.
pub struct Computation {
    pub(crate) assignment: Arc<Assignment>,
    pub(crate) kind: Kind,
}

pub(crate) enum Kind {
    /// Add a barrier's answers, and after the last one verify the proof. With the last come the
    /// barrier of the helpers and the one after it, since no proof vouches for the helpers' sums.
    Combine(Passed, Option<Box<[Passed; 2]>>),
    /// Verify the proof that this last barrier would give, as if to combine it. It is no attempt.
    Verify(Passed, Box<[Passed; 2]>),
    /// Check each chunk's answers against each other.
    Diagnose(Vec<Passed>),
    /// The same as far as that goes before the last barrier.
    Locate(Vec<Passed>),
    /// Compare one answer with the chunk's inputs.
    Test(u32, Box<Test>),
    /// Compute the true sums of a chunk's helpers.
    Sums(u32, Box<Test>),
    /// Compute one answer, and judge any replies to its request.
    Settle(Arc<Request>, Vec<Testimony>),
    /// Only read what a request reads.
    Read(Arc<Request>),
    /// Replay a chunk's replies in order. Each signer is judged until it is convicted.
    Trial(Trial),
}

pub(crate) struct Trial {
    pub chunk: u32,
    /// Each with its barrier.
    pub replies: Vec<(usize, Request, Testimony)>,
    pub purpose: Purpose,
    /// If it holds, the replies are not replayed, except that a repair judges the opening.
    pub alibi: Option<Alibi>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The run waits for it.
    Repair,
    /// The same before the proof is whole. The run can go on without it.
    Early,
    /// The run has gone on. Any convict among the signers explains the chunk.
    Evidence,
    /// A convict explains the chunk, but may hide another liar.
    SecondLook,
}

impl Purpose {
    fn is_awaited(self) -> bool {
        matches!(self, Self::Repair | Self::Early)
    }
}

/// The inputs that a computation reads.
pub struct Reads {
    /// Whose inputs they are.
    pub chunk: u32,
    /// Their kinds. They are passed in the order in which the chunk lists them.
    pub kinds: &'static [InputKind],
    /// Gives the memory that the computation takes.
    pub footprint: Footprint,
}

/// The result of a computation.
pub struct Outcome {
    /// One lie of each worker that it convicted. Record them before the run is given the rest.
    pub lies: Vec<(Verdict, Evidence)>,
    /// For [`Run::computed`](super::Run::computed).
    pub computed: Computed,
}

/// What a run learns from a computation.
pub struct Computed(pub(crate) Learnt);

impl Computed {
    /// The true answer to the request that it has [settled](Computation::settle), unless that is a refusal.
    pub fn truth(self) -> Option<Bytes> {
        if let Learnt::Settled { truth, .. } = self.0 { Some(truth) } else { None }
    }
}

pub(crate) enum Learnt {
    Combined(Passed, Vec<ShortDigest>, Stand),
    Diagnosed(Diagnosis),
    Located(Vec<u32>),
    Tested {
        chunk: u32,
        passes: bool,
    },
    Summed {
        chunk: u32,
        truth: Answer,
    },
    Settled {
        request: Arc<Request>,
        replies: Vec<Testimony>,
        truth: Bytes,
    },
    /// With the chunk's first wrong barrier, and the true answer there.
    Tried {
        chunk: u32,
        liars: Vec<Address>,
        wrong: Option<(usize, Bytes)>,
    },
    /// The chunk's opening was false, and with the true one the chunk passes its checks.
    Opened {
        chunk: u32,
        liar: Address,
        truth: Bytes,
    },
    Verified(bool),
    /// The true answer is a refusal, so the tenant's input is at fault.
    Refused(u32, Refusal),
    Nothing,
}

/// Where a run stands after a barrier.
pub(crate) enum Stand {
    Asking(Arc<Combiner>),
    /// The same, but with this barrier the proof has become sure to fail.
    Doomed(Arc<Combiner>),
    /// The proof is whole, and does not verify, or a chunk's sums are false.
    Rejected,
    Proved(Box<VerifiedProof>),
}

impl Computation {
    /// Judges replies outside any run, as an audit does.
    pub fn settle(assignment: Arc<Assignment>, request: Request, replies: Vec<Testimony>) -> Self {
        Self { assignment, kind: Kind::Settle(Arc::new(request), replies) }
    }

    /// The same for replies to several requests of one chunk, each with its barrier. The chunk is
    /// built only once for them.
    pub fn trial(
        assignment: Arc<Assignment>,
        chunk: u32,
        replies: Vec<(usize, Request, Testimony)>,
    ) -> Self {
        let trial = Trial { chunk, replies, purpose: Purpose::SecondLook, alibi: None };
        Self { assignment, kind: Kind::Trial(trial) }
    }

    /// What must be fetched first, if anything.
    pub fn reads(&self) -> Option<Reads> {
        let replay = self.assignment.plan.replay();
        let (chunk, kinds, footprint) = match &self.kind {
            Kind::Combine(..) | Kind::Verify(..) | Kind::Diagnose(_) | Kind::Locate(_) => {
                return None;
            }
            Kind::Test(chunk, test) | Kind::Sums(chunk, test) => {
                (*chunk, test.footprint().reads, test.footprint())
            }
            Kind::Settle(request, _) | Kind::Read(request) => {
                (request.place.chunk, request.query.reads(), replay)
            }
            Kind::Trial(trial) => (trial.chunk, replay.reads, replay),
        };
        Some(Reads { chunk, kinds, footprint })
    }

    /// A guess at its time on one core, if it replays a chunk. The rest is quick beside that.
    pub fn cost(&self) -> Duration {
        let barriers = self.assignment.plan.barriers();
        let rebuilding = barriers[0].cost / 4;
        match &self.kind {
            Kind::Combine(..)
            | Kind::Verify(..)
            | Kind::Diagnose(_)
            | Kind::Locate(_)
            | Kind::Read(_) => Duration::ZERO,
            Kind::Test(..) | Kind::Sums(..) => rebuilding,
            Kind::Settle(request, _) if request.query.has_msm() => rebuilding + barriers[0].cost,
            Kind::Settle(..) => 2 * rebuilding,
            Kind::Trial(Trial { alibi: Some(alibi), .. }) => {
                rebuilding + alibi.barriers.iter().map(|&at| barriers[at].cost).sum()
            }
            Kind::Trial(trial) => trial.replies.iter().map(|(at, ..)| barriers[*at].cost).sum(),
        }
    }

    /// A worker that alone answered for a chunk that failed a check. It should get no more work
    /// until this computation is over.
    pub fn suspect(&self) -> Option<Address> {
        let Kind::Trial(trial) = &self.kind else { return None };
        trial.signers().reduce(|one, other| one.filter(|_| one == other))?
    }

    /// The request and the replies that it judges, if a journal may lack those.
    pub fn doubted(&self) -> Option<(&Request, Vec<Testimony>)> {
        match &self.kind {
            Kind::Settle(request, replies) if !replies.is_empty() => {
                Some((request, replies.clone()))
            }
            Kind::Trial(Trial { purpose: Purpose::Early, replies, .. }) => {
                replies.last().map(|(_, request, reply)| (request, vec![reply.clone()]))
            }
            _ => None,
        }
    }

    /// Whether it judges a reply, or is a step of blame.
    pub fn may_convict(&self) -> bool {
        match &self.kind {
            Kind::Combine(..) | Kind::Read(_) => false,
            Kind::Settle(_, replies) => !replies.is_empty(),
            Kind::Verify(..)
            | Kind::Diagnose(_)
            | Kind::Locate(_)
            | Kind::Test(..)
            | Kind::Sums(..)
            | Kind::Trial(_) => true,
        }
    }

    /// Whether it only [checks](super::Run::check_inputs) that workers can get their inputs.
    pub fn is_check_of_inputs(&self) -> bool {
        matches!(self.kind, Kind::Read(_))
    }

    /// Whether the run can do without its result, if the inputs are lost.
    pub fn is_only_for_evidence(&self) -> bool {
        matches!(&self.kind, Kind::Trial(trial) if !trial.purpose.is_awaited())
    }

    /// Whether its run is to [adjourn](super::Run::adjourn) it, if the inputs are lost.
    pub fn is_early(&self) -> bool {
        matches!(&self.kind, Kind::Trial(trial) if trial.purpose == Purpose::Early)
    }

    /// Whether a run that does not wait for it loses nothing without it. A false reply that it
    /// would judge has either spoiled nothing, or will fail the proof and be found then.
    pub fn is_optional(&self) -> bool {
        matches!(self.kind, Kind::Settle(..) | Kind::Read(_))
    }

    /// Whether it can be left out, now that these workers are convicted.
    pub fn is_needless(&self, convicts: &BTreeSet<Address>) -> bool {
        matches!(&self.kind, Kind::Trial(trial) if trial.purpose == Purpose::Evidence
            && trial.signers().flatten().any(|signer| convicts.contains(&signer)))
    }

    /// What this step of blame finds if the replies are true. With that, blame can pass over a chunk
    /// whose inputs are lost, and examine the others.
    pub fn presumed_true(&self) -> Option<Computed> {
        Some(Computed(match &self.kind {
            &Kind::Test(chunk, _) => Learnt::Tested { chunk, passes: true },
            &Kind::Trial(Trial { chunk, purpose: Purpose::Repair, .. }) => {
                Learnt::Tried { chunk, liars: Vec::new(), wrong: None }
            }
            Kind::Trial(_) | Kind::Read(_) => Learnt::Nothing,
            Kind::Combine(..)
            | Kind::Verify(..)
            | Kind::Diagnose(_)
            | Kind::Locate(_)
            | Kind::Sums(..)
            | Kind::Settle(..) => {
                return None;
            }
        }))
    }

    /// `inputs` are those that it [reads](Self::reads). They are checked against their digests.
    pub fn run(&self, inputs: Vec<Bytes>) -> Result<Outcome, ReplayError> {
        let (key, mut lies) = (&self.assignment.key, Vec::new());
        let learnt = match &self.kind {
            Kind::Combine(passed, summed) => {
                let pins =
                    passed.entry.iter().map(|chunk| ShortDigest::of(chunk.answer())).collect();
                let do_fit = summed.as_deref().is_none_or(|summed| self.sums_fit(summed));
                let stand = if do_fit { self.combine(passed) } else { Stand::Rejected };
                Learnt::Combined(passed.clone(), pins, stand)
            }
            Kind::Verify(last, summed) => Learnt::Verified(
                self.sums_fit(summed) && matches!(self.combine(last), Stand::Proved(_)),
            ),
            Kind::Diagnose(passed) => {
                Learnt::Diagnosed(diagnose(key, passed[0].combiner.array(), history(passed)))
            }
            Kind::Locate(passed) => {
                Learnt::Located(misfits(key, passed[0].combiner.array(), &history(passed)))
            }
            kind @ (Kind::Test(chunk, test) | Kind::Sums(chunk, test)) => {
                let inputs = self.named(inputs);
                if let Some(wrong) = inputs.iter().find(|(_, name, all)| Digest::of(all) != *name) {
                    return Err(WrongInput(wrong.1).into());
                }
                let (chunk, inputs) =
                    (*chunk, inputs.iter().map(|(kind, _, all)| (*kind, &all[..])));
                let learnt = match kind {
                    Kind::Sums(..) => {
                        test.with_true_sums(inputs).map(|truth| Learnt::Summed { chunk, truth })
                    }
                    _ => test.passes(inputs).map(|passes| Learnt::Tested { chunk, passes }),
                };
                learnt.unwrap_or_else(|refusal| Learnt::Refused(chunk, refusal))
            }
            Kind::Settle(request, replies) => {
                let mut judge = self.judge(request, inputs)?;
                for reply in replies {
                    lies.extend(judge.convict(request, reply.clone())?);
                }
                let mut liars = BTreeSet::new();
                lies.retain(|(verdict, _): &(Verdict, _)| liars.insert(verdict.worker()));
                let (request, replies) = (request.clone(), replies.clone());
                match judge.truth(&request)? {
                    Answer::Refusal(refusal) => Learnt::Refused(request.place.chunk, refusal),
                    truth => Learnt::Settled { request, replies, truth: truth.to_bytes().into() },
                }
            }
            Kind::Read(_) => Learnt::Nothing,
            Kind::Trial(trial) => self.try_chunk(trial, inputs, &mut lies)?,
        };
        Ok(Outcome { lies, computed: Computed(learnt) })
    }

    fn combine(&self, passed: &Passed) -> Stand {
        let Assignment { key, public, .. } = &*self.assignment;
        match passed.combiner.absorb(&passed.answers()) {
            AfterBarrier::Next(next) if next.is_doomed() && !passed.combiner.is_doomed() => {
                Stand::Doomed(Arc::new(next))
            }
            AfterBarrier::Next(combiner) => Stand::Asking(Arc::new(combiner)),
            AfterBarrier::Done(proof) => match verify(&key.verifying, public, &proof) {
                Ok(proof) => Stand::Proved(Box::new(proof)),
                Err(_) => Stand::Rejected,
            },
        }
    }

    fn sums_fit(&self, [helper, next]: &[Passed; 2]) -> bool {
        let (key, asked) = (&self.assignment.key, &next.combiner);
        let answers = helper.answers().into_par_iter().zip(next.answers()).with_min_len(32);
        answers.all(|(sums, next)| sums_fit(key, asked.array(), &sums, (asked.query(), &next)))
    }

    fn try_chunk(
        &self,
        &Trial { chunk, ref replies, purpose, ref alibi }: &Trial,
        inputs: Vec<Bytes>,
        lies: &mut Vec<(Verdict, Evidence)>,
    ) -> Result<Learnt, ReplayError> {
        let (mut liars, mut truth) = (Vec::new(), None);
        if let Some((_, first, _)) = replies.first() {
            let mut judge = self.judge(first, inputs)?;
            if let Some(alibi) = alibi
                && alibi.holds(&self.assignment.key, &mut judge)?
            {
                if purpose != Purpose::Repair {
                    return Ok(Learnt::Nothing);
                }
                if let Some((barrier, request, reply)) = replies.last()
                    && alibi.barriers == [*barrier]
                    && let Some(lie) = judge.convict(request, reply.clone())?
                    && let truth = judge.truth(request)?
                    && truth.is_opening()
                {
                    lies.push(lie);
                    let truth = truth.to_bytes().into();
                    return Ok(Learnt::Opened { chunk, liar: reply.worker, truth });
                }
            }
            for (barrier, request, reply) in replies {
                if !liars.contains(&reply.worker)
                    && let Some(lie) = judge.convict(request, reply.clone())?
                {
                    truth = truth.or(Some((*barrier, judge.truth(request)?)));
                    liars.push(reply.worker);
                    lies.push(lie);
                }
            }
        }
        Ok(match truth {
            _ if !purpose.is_awaited() => Learnt::Nothing,
            Some((_, Answer::Refusal(refusal))) => Learnt::Refused(chunk, refusal),
            truth => Learnt::Tried {
                chunk,
                liars,
                wrong: truth.map(|(at, it)| (at, it.to_bytes().into())),
            },
        })
    }

    fn judge(&self, request: &Request, inputs: Vec<Bytes>) -> Result<Judge, WrongInput> {
        Judge::new(request, self.named(inputs).into_iter().map(|(_, name, bytes)| (name, bytes)))
    }

    fn named(&self, inputs: Vec<Bytes>) -> Vec<(InputKind, Digest, Bytes)> {
        let Reads { chunk, kinds, .. } = self.reads().expect("it reads a chunk");
        let names = self.assignment.inputs[chunk as usize].iter().flat_map(|all| all.among(kinds));
        names.zip(inputs).map(|(name, bytes)| (name.kind, name.digest, bytes)).collect()
    }
}

impl Trial {
    fn signers(&self) -> impl Iterator<Item = Option<Address>> {
        self.replies.iter().map(|(_, _, reply)| Some(reply.worker))
    }
}
