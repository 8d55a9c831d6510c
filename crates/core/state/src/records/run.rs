//! What proving records.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_accountable::{self as accountable, Body, Head, Record, Testimony};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, JobName, Verdict, api::VerdictSummary};
use shardproof_prover::{Outline, Plan};

use super::{
    Calculated, Stored, decode, encode, receipt::none_at_the_end, stored::INLINE_ENTRY_BYTES,
};
use crate::{
    keys::SliceRef,
    spec::RunSpec,
    time::{MILLISECOND, Time},
};

/// One run of a job. It outlives the run until its receipt is written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunRecord {
    /// Whose run it is.
    pub tenant: String,
    /// The number of its job.
    pub batch: u64,
    /// What it reads.
    pub inputs: RunInputs,
    /// What its plan follows from.
    pub outline: Outline,
    /// Once the run is over: whether it gave a proof.
    pub proved: Option<bool>,
    /// For the terms that ended in a panic while it was live.
    pub strikes: u8,
    /// The length of the feed of receipts when it began. It is zero in a record from before format 8.
    #[serde(deserialize_with = "none_at_the_end")]
    pub first_receipt: u64,
    /// The digest of its statement. It is zero in a record from before format 8.
    #[serde(deserialize_with = "none_at_the_end")]
    pub statement: Digest,
    /// The lots that its receipt pays for. Only formats 8 and 9 had any.
    #[serde(deserialize_with = "none_at_the_end")]
    pub calculated: Option<Calculated>,
    /// The service's latest fork when it began.
    #[serde(deserialize_with = "none_at_the_end")]
    pub fork: Option<Id>,
    /// When its id was drawn, so every record of one run has the same, even across a restore.
    /// It is zero if that was before format 10.
    #[serde(deserialize_with = "none_at_the_end")]
    pub began: Time,
    /// If it has no proof, and its audit goes on in turns.
    #[serde(deserialize_with = "none_at_the_end")]
    pub replayed: Option<Replayed>,
    /// Whether its challenges wait for marks.
    #[serde(deserialize_with = "none_at_the_end")]
    pub marking: Marking,
}

/// How far the audit of an unproved run has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replayed {
    /// Whether all its trials have been held.
    pub is_tried: bool,
    /// How many answers of its journal could be replayed. If that changes, it begins again.
    pub answers: u64,
    /// In each of these, every such answer is true or a convict's.
    pub chunks: BTreeSet<u32>,
}

/// How a run's journal stands to the bucket's marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marking {
    /// A mark holds the cause of each of its challenges, as in every run before format 10.
    #[default]
    InStep,
    /// Its challenges may be ahead of the marks. Its journal is whole while this history lasts.
    Trailing(Id),
    /// They may have been, and a leader has since rebuilt the metadata store from a mark.
    Rebuilt,
}

/// Enough to replay a run's requests once its job has moved on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunInputs {
    /// The id under which it was registered.
    pub circuit: Digest,
    /// The digest of its `CutKey`.
    pub cut: Digest,
    /// Whose folder holds the slices.
    pub upload: Id,
    /// A `Manifest`.
    pub manifest: Stored,
}

impl RunRecord {
    /// Of a run that is about to begin.
    pub fn new(spec: &RunSpec, manifest: Stored, plan: &Plan, first_receipt: u64) -> Self {
        let RunSpec { job: JobName { tenant, batch, .. }, circuit, cut, upload, .. } = spec.clone();
        let (inputs, outline) =
            (RunInputs { circuit, cut, upload, manifest }, plan.outline().clone());
        Self {
            tenant,
            batch,
            inputs,
            outline,
            proved: None,
            strikes: 0,
            first_receipt,
            statement: spec.statement,
            calculated: None,
            fork: None,
            marking: Marking::InStep,
            began: spec.began,
            replayed: None,
        }
    }

    /// The barriers of each attempt.
    pub fn plan(&self) -> Plan {
        self.outline.clone().into()
    }

    /// Whether it stands only for lots that were given out, and never answered.
    pub fn is_of_unanswered_lots(&self) -> bool {
        self.proved == Some(false) && self.calculated.as_ref().is_some_and(|it| it.lots.is_empty())
    }

    /// Whether it has ended in a proof.
    pub fn is_proved(&self) -> bool {
        self.proved == Some(true)
    }
}

/// One [`Record`] of a run's journal. A body that is a blob may never be stored,
/// unless the run is [in step](Marking::InStep).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRecord {
    /// What fixes the next challenge.
    pub head: Head,
    /// An `Option<Body>`.
    pub body: Stored,
    /// If the body is a blob of replies. Earlier versions wrote none.
    #[serde(deserialize_with = "none_at_the_end")]
    pub signatures: Option<Signatures>,
    /// The challenge that follows it, with its barrier, if that follows from a body which may be
    /// missing. An audit needs it to replay the answers.
    #[serde(deserialize_with = "none_at_the_end")]
    pub next_query: Option<(usize, Bytes)>,
}

/// A body with only the signatures of the replies. It stays in the metadata store however large it
/// is, so that no loss of blobs frees a liar.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signatures {
    /// How many of the entries just before this one have its first bytes.
    pieces: u32,
    rest: Bytes,
}

impl EntryRecord {
    /// With no signatures apart from its body.
    pub fn new(head: Head, body: Stored) -> Self {
        Self { head, body, signatures: None, next_query: None }
    }

    /// Adds the signatures of `record`, whose entry this is, if its body is a blob. Returns the pieces
    /// that must go before it.
    pub fn add_signatures(&mut self, record: &Record) -> Vec<Self> {
        let Stored::Blob { .. } = self.body else { return Vec::new() };
        let Some(signatures) = record.signatures() else { return Vec::new() };
        let (mut rest, mut pieces) = (Bytes::from(encode(&signatures)), Vec::new());
        while rest.len() > INLINE_ENTRY_BYTES {
            let body = Stored::Inline(rest.split_to(INLINE_ENTRY_BYTES));
            pieces.push(Self::new(Head::Piece, body));
        }
        self.signatures = Some(Signatures { pieces: pieces.len() as u32, rest });
        pieces
    }

    /// The body with only signatures, from this entry and its pieces in the entries `before` it.
    pub fn signatures(&self, before: &[&Self]) -> Option<Body> {
        let (Signatures { pieces, rest }, mut bytes) = (self.signatures.as_ref()?, Vec::new());
        for piece in &before[before.len().checked_sub(*pieces as usize)?..] {
            let Stored::Inline(piece) = &piece.body else { return None };
            bytes.extend_from_slice(piece);
        }
        bytes.extend_from_slice(rest);
        decode(&bytes).ok()
    }
}

/// A run's record, and its entries in order. One that cannot be read keeps its place.
#[derive(Clone, Debug)]
pub struct Journal {
    /// What the run is about.
    pub record: RunRecord,
    /// In order. `None` stands for one that cannot be read.
    pub entries: Vec<Option<EntryRecord>>,
}

impl Journal {
    /// Without the bodies.
    pub fn heads(&self) -> accountable::Journal {
        self.readable().map(|entry| Record { head: entry.head.clone(), body: None }).collect()
    }

    /// The keys of the bodies that may never have been stored.
    pub fn optional_bodies(&self) -> Vec<String> {
        let all = self.entries.iter().flatten().flat_map(|it| it.body.blobs());
        all.filter(|_| self.record.marking != Marking::InStep).collect()
    }

    /// The entries before the first that cannot be read.
    pub fn readable(&self) -> impl Iterator<Item = &EntryRecord> {
        self.entries.iter().map_while(Option::as_ref)
    }
}

/// Replies to one request that wait for their replay, with all else that it takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DoubtRecord {
    /// The run, which may have no record yet, or none any more.
    pub job: JobName,
    /// The digest of its `CutKey`.
    pub cut: Digest,
    /// Whose folder holds the slices.
    pub upload: Id,
    /// Encoded. It is empty for a false lot, which only formats 8 and 9 recorded.
    pub request: Bytes,
    /// With only the digests of their answers.
    pub replies: Vec<Testimony>,
    /// The length of each key that the request reads.
    pub key_bytes: Vec<u64>,
    /// Those of its chunk. In format 8 a false lot had its bundle as one.
    pub slices: Vec<SliceRef>,
    /// What the replay takes.
    pub memory_bytes: u64,
    /// A false lot's bundle without the shards, in pieces. Each is a record of its own.
    #[serde(skip)]
    pub bundle: Vec<Bytes>,
}

impl DoubtRecord {
    /// Who signed it, if it is a false lot.
    pub fn false_lots_signer(&self) -> Option<Address> {
        self.replies.first().filter(|_| self.request.is_empty()).map(|reply| reply.worker)
    }
}

/// It is made only from the judge's verdict, or read back, and a worker is banned only by one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerdictRecord {
    number: u64,
    worker: Address,
    job: JobName,
    chunk: u32,
    step: String,
    evidence: Digest,
    at: Time,
}

impl VerdictRecord {
    /// Only the judge's verdict makes one.
    pub fn new(number: u64, verdict: &Verdict, evidence: Digest, at: Time) -> Self {
        let (worker, job, chunk) = (verdict.worker(), verdict.job().clone(), verdict.chunk());
        Self { number, worker, job, chunk, step: verdict.step().to_string(), evidence, at }
    }

    /// Its place in the feed.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The convict.
    pub fn worker(&self) -> Address {
        self.worker
    }
}

/// A worker that a verdict names. The verdict's key says so even if its value is lost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Convict(pub(super) Address);

impl Convict {
    /// Its identity.
    pub fn worker(self) -> Address {
        self.0
    }
}

impl From<&VerdictRecord> for Convict {
    fn from(record: &VerdictRecord) -> Self {
        Self(record.worker)
    }
}

/// A record does not know its cell, so whoever serves the feed fills that in.
impl From<&VerdictRecord> for VerdictSummary {
    fn from(record: &VerdictRecord) -> Self {
        let VerdictRecord { number, worker, job, chunk, step, evidence, at } = record.clone();
        let JobName { tenant, batch, .. } = job;
        Self { cell: 0, number, worker, tenant, batch, chunk, step, evidence, at: at / MILLISECOND }
    }
}

/// The end of the chain of receipts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FeedHead {
    /// How many receipts there have been.
    pub count: u64,
    /// The last receipt's digest, kept apart so that damage to that receipt stops no later one.
    pub last: Option<Digest>,
}
