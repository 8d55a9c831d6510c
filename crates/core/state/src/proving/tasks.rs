//! The work that proving hands off: whatever computes for long, or touches the blob store.
//!
//! A task's result depends only on the task and on immutable blobs, so it can be run again.
#![allow(missing_docs, reason = "most fields are named after their types")]

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use shardproof_accountable::{
    self as accountable, Assignment, Computation, Computed, Evidence, Line, Outcome, Reads, Run,
    Testimony, Verdict,
};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Source, api::Receipt};
use shardproof_prover::InputKind;
use shardproof_verifier::VerifiedProof;

use super::{Conviction, Places};
use crate::{
    instruments::Instruments,
    proofs::Proved,
    records::{DoubtRecord, FeedHead, Journal, Manifest, Replayed, RunInputs, Stored},
    spec::RunSpec,
    task_error::KeyName,
    time::Time,
};

/// Work for one run.
pub struct Task {
    pub(super) number: u64,
    /// The run that it is for.
    pub run: Id,
    /// What is to be done.
    pub work: Work,
}

/// The kinds of task.
pub enum Work {
    /// Read a run's journal and the list of its slices.
    Load(Box<Load>),
    /// Fetch a chunk's inputs if need be, and compute.
    Compute(Compute),
    /// Store the evidence of these lies. The run waits with what it has learnt.
    File(Vec<(Verdict, Evidence)>, Box<Computed>),
    /// Replay doubted replies apart from their run, and store the evidence.
    Judge(Box<DoubtRecord>),
    /// Store the body of a journal's record.
    Put(String, Bytes),
    /// Store the slices that this upload's early answers have read, and the list of them.
    KeepEarly(Id, Box<Manifest>),
    /// Store a second copy of each of these chunks' slices.
    MakeSpares(Vec<Slices>),
    /// Store such a copy that a worker has handed back.
    KeepSpare(String, Bytes),
    /// Store a proof.
    Prove(RunSpec, Arc<Assignment>, Box<VerifiedProof>),
    /// Check the answers that no proof vouches for.
    Audit(Box<Audit>),
    /// Read a key that an audit lacked.
    AwaitKey(KeyName),
    /// Store a key that a worker has handed back.
    KeepKey(Digest, Bytes),
    /// Draft a receipt.
    Account(Box<Account>),
    /// Number, sign and store drafts. The task counts as the first one's.
    Sign(Box<Sign>),
}

/// The result of each kind of [`Work`].
pub enum Done {
    Loaded(Box<(Run, Places)>),
    Computed(Box<Outcome>),
    Filed(Vec<Conviction>),
    Judged(Vec<Conviction>),
    Put,
    EarlyKept(Stored),
    /// With those that could not be read.
    SparesMade(Vec<Slices>),
    Proved(Proved),
    Audited(Audited),
    KeyMended,
    Drafted(Box<Receipt>),
    Signed(Vec<Issued>),
}

/// Where one chunk's slices are stored.
#[derive(Clone)]
pub struct Slices {
    pub chunk: u32,
    pub sources: Vec<(InputKind, Source)>,
}

/// What a run is taken up from.
pub struct Load {
    pub spec: RunSpec,
    /// The list of its slices.
    pub manifest: Stored,
    pub journal: Journal,
    pub max_attempts: u32,
}

/// A computation, with the places of its inputs.
pub struct Compute {
    pub computation: Arc<Computation>,
    pub sources: Vec<(InputKind, Source)>,
}

impl Compute {
    pub fn new(computation: Computation, places: &Places) -> Self {
        let sources =
            computation.reads().map(|Reads { chunk, kinds, .. }| places.sources(chunk, kinds));
        Self { computation: Arc::new(computation), sources: sources.unwrap_or_default() }
    }

    /// What it takes, if it reads any inputs.
    pub fn memory_bytes(&self) -> Option<u64> {
        let bytes = self.sources.iter().map(|(_, source)| source.bytes).sum();
        Some(self.computation.reads()?.footprint.memory_bytes(bytes))
    }

    /// Where its chunk's slices are, if it reads any.
    pub fn slices(&self) -> Option<Slices> {
        let sources = self.sources.iter().filter(|(kind, _)| !kind.is_key()).cloned();
        let slices = Slices { chunk: self.computation.reads()?.chunk, sources: sources.collect() };
        Some(slices).filter(|it| !it.sources.is_empty())
    }

    /// What another leader would need to do it, if it judges doubted replies.
    pub fn doubt(&self, places: &Places) -> Option<DoubtRecord> {
        let RunSpec { cut, upload, .. } = places.spec;
        let (request, replies) = self.computation.doubted()?;
        let reads = request.query.reads();
        let keys = self.sources.iter().filter(|(kind, _)| kind.is_key() && reads.contains(kind));
        Some(DoubtRecord {
            job: request.job.clone(),
            cut,
            upload,
            request: request.to_bytes().into(),
            replies: replies.iter().cloned().map(Testimony::brief).collect(),
            key_bytes: keys.map(|(_, key)| key.bytes).collect(),
            slices: places.of_chunk(request.place.chunk)?,
            memory_bytes: self.memory_bytes()?,
            bundle: Vec::new(),
        })
    }
}

/// Work that drafts one receipt: all but its place in the feed, and what convicts forfeit.
pub struct Account {
    pub run: Id,
    pub journal: Journal,
    /// The same with its bodies, if the leader still has them.
    pub in_memory: Option<accountable::Journal>,
    /// What the run's audit found.
    pub clearance: Clearance,
    /// The run's first receipt, if this is its second.
    pub first: Option<Stored>,
}

/// Work that gives drafts their places at the end of the feed, and signs and stores them.
#[derive(Clone)]
pub struct Sign {
    pub drafts: Vec<Receipt>,
    /// The runs that have a receipt already.
    pub seconds: BTreeSet<Id>,
    pub liars: BTreeSet<Address>,
    pub history: Id,
    pub head: FeedHead,
    /// The last receipt, which gives its digest if the head's record was lost.
    pub last: Option<Stored>,
    pub instruments: Option<Arc<dyn Instruments>>,
}

/// A receipt that is ready to be committed.
pub struct Issued {
    pub run: Id,
    pub receipt: Stored,
    pub digest: Digest,
}

/// Work that holds the trials of a run that has ended. It then samples a proved run, and replays any other.
#[derive(Clone)]
pub struct Audit {
    pub run: Id,
    pub journal: Journal,
    pub liars: BTreeSet<Address>,
    /// Replies that are not in the journal, and whose replay has lacked a slice.
    pub doubts: Vec<DoubtRecord>,
    /// After so many samples, it takes only those on which a worker's pay depends.
    pub allowance: usize,
    /// As [`Rules::quick_replay`](super::Rules::quick_replay).
    pub quick: Time,
    /// If the trials have been held, so that this is one turn of the replay.
    pub sitting: Option<Sitting>,
    /// Whether the run has its last receipt. It then holds its trials, and takes no samples.
    pub is_paid: bool,
    /// Whether this leader's blame has found that the run's last proof failed for its witness.
    pub is_explained: bool,
    /// Whether it has waited so long that it does without a slice which only gives errors.
    pub is_overdue: bool,
    /// Another run, whose witness is read in place of the one that this run has lost.
    pub stand_in: Option<(Id, RunInputs)>,
    /// Drawn after the run has ended, and never shown.
    pub seed: [u8; 32],
}

/// What one turn of an audit hands on to the next.
#[derive(Clone, Default)]
pub struct Sitting {
    /// Those whom a trial might have convicted, if it had not lacked this.
    pub untried: BTreeMap<Address, Lack>,
    /// The chunks that could not be replayed.
    pub lacked: BTreeMap<u32, Lack>,
    /// The true answers where replies were lost, by barrier and chunk. One that could not be had is empty.
    pub recomputed: BTreeMap<usize, Vec<Bytes>>,
}

#[derive(Default)]
pub struct Audited {
    /// If it needs another turn. Its clearance and what it lacks then mean nothing yet.
    pub rest: Option<Sitting>,
    /// To be recorded, if it goes in turns.
    pub replayed: Option<Replayed>,
    pub convictions: Vec<Conviction>,
    pub clearance: Clearance,
    /// How many it took. A chunk that is replayed counts as one.
    pub samples: usize,
    /// What a trial lacked, or a chunk's replay, or every possible sample of some worker.
    pub lacks: Option<Lack>,
    /// The slices that it could not read.
    pub lost: Vec<Slices>,
    /// And the keys.
    pub lost_keys: BTreeSet<KeyName>,
}

/// Whom an audit lets the receipt pay.
#[derive(Clone, Default)]
pub struct Clearance {
    /// Those whose unvouched answers may be paid.
    pub passed: BTreeSet<Address>,
    /// Those whom a trial may yet convict. None of their answers may be paid.
    pub untried: BTreeSet<Address>,
    /// Those whose trials can never be held. They are paid only for what is known to be true.
    pub untriable: BTreeSet<Address>,
    /// The lines of an unproved run that could not be replayed. None of them may be paid.
    pub unreplayed: BTreeSet<LineName>,
}

/// A worker, a chunk and a barrier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LineName(Address, u32, usize);

impl From<&Line<'_>> for LineName {
    fn from(line: &Line) -> Self {
        Self(line.worker, line.chunk, line.barrier)
    }
}

impl Clearance {
    pub fn covers(&self, line: &Line) -> bool {
        let is_in_doubt = self.untried.contains(&line.worker)
            || self.untriable.contains(&line.worker) && line.testimony().is_some();
        let has_passed =
            self.passed.contains(&line.worker) && !self.unreplayed.contains(&line.into());
        !is_in_doubt && (!line.needs_sample() || has_passed)
    }
}

/// What a replay could not read. A key is the greater, since it can be mended with no other witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    Slice,
    Key(KeyName),
}
