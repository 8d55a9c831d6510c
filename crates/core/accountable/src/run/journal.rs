//! A run's journal: records that are only ever appended.
//!
//! Each record has a small head and a large body. The head and the body's signatures must be durable
//! before the run goes on. If a body is lost, or was never stored, the run asks the workers again, and
//! holds them to the digests in the head. The signatures still convict its liars.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    vec::Vec,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_prover::Query;

use crate::{Address, Reply, Testimony};

/// One step in the life of a run.
#[derive(Clone, Debug)]
pub struct Record {
    /// What fixes the next challenge.
    pub head: Head,
    /// Absent if it was lost.
    pub body: Option<Body>,
}

impl Record {
    /// What can stand in for a body of replies, and is much smaller.
    pub fn signatures(&self) -> Option<Body> {
        let Some(Body::Replies(entry)) = &self.body else { return None };
        let brief = |it: &Answered| it.reply.as_ref().map(|reply| Testimony::from(reply).brief());
        let signatures = Arc::new(entry.iter().map(brief).collect());
        let late = (0..).zip(entry.iter()).filter(|(_, it)| !it.late.is_empty());
        let late = Late::from_iter(late.map(|(chunk, it)| (chunk, it.late.clone())));
        Some(match late.is_empty() {
            true => Body::Signatures(signatures),
            false => Body::Hedged(signatures, late),
        })
    }
}

/// The part of a record that fixes the next challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Head {
    /// A barrier has all its answers. It is recorded again if its body was lost.
    Passed {
        /// Its place in the plan.
        barrier: usize,
        /// By chunk.
        answers: Vec<ShortDigest>,
    },
    /// An attempt has failed, and the next begins.
    Rewound {
        /// The first barrier that must be passed again.
        barrier: usize,
    },
    /// It says nothing itself. A store keeps in it what does not fit in the record that follows.
    Piece,
    /// The run has ended with these answers taken, and their barrier not on record. Its body has
    /// their signatures, so that they can be audited and paid.
    Unfinished {
        /// Its place in the plan.
        barrier: usize,
    },
    /// Others have given this barrier's answers again, for blame or because the replies were lost.
    /// Its body has their signatures.
    Repeated {
        /// How many attempts had failed by then.
        failed: usize,
        /// Its place in the plan.
        barrier: usize,
    },
}

/// The part of a record that serves blame and pay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Goes with [`Head::Passed`].
    Replies(Arc<Entry>),
    /// Goes with [`Head::Rewound`].
    Findings(Arc<Findings>),
    /// In place of [`Self::Replies`] that were lost.
    Signatures(Arc<Signatures>),
    /// The same, where some workers were late.
    Hedged(Arc<Signatures>, Late),
}

/// By chunk, the workers who were asked first, and were late.
pub type Late = BTreeMap<u32, Vec<Address>>;

/// What was signed at one barrier, by chunk.
pub type Signatures = Vec<Option<Testimony>>;

/// The first half of an answer's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortDigest([u8; 16]);

impl ShortDigest {
    pub(crate) fn of(answer: &[u8]) -> Self {
        Digest::of(answer).into()
    }
}

impl From<Digest> for ShortDigest {
    fn from(answer: Digest) -> Self {
        Self(answer.0.as_chunks().0[0])
    }
}

/// One barrier's answers, by chunk.
pub type Entry = Vec<Answered>;

/// One chunk's answer at one barrier. It has a reply, or was computed, or both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered {
    /// The signed reply that was used.
    pub reply: Option<Reply>,
    /// The answer, if the coordinator computed it.
    pub computed: Option<Bytes>,
    /// Workers who were asked first, and were late.
    pub late: Vec<Address>,
}

impl Answered {
    /// The bytes that go into the proof.
    pub fn answer(&self) -> &Bytes {
        let signed = self.reply.as_ref().map(Reply::answer);
        self.computed.as_ref().or(signed).expect("it has a reply, or was computed")
    }

    /// Who signed the reply that was used.
    pub fn signer(&self) -> Option<Address> {
        self.reply.as_ref().map(Reply::worker)
    }
}

/// What blame made of a failed attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Findings {
    /// Each barrier's query, encoded.
    pub queries: Vec<Bytes>,
    /// By chunk.
    pub chunks: Vec<Finding>,
}

/// What blame knows of one chunk. Stored by position, so a new one goes last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// Its answers fit each other, and were not compared with its inputs.
    Consistent,
    /// It was compared with its inputs too.
    Cleared,
    /// It failed a check or has a convict's answers, and was not replayed.
    Suspect {
        /// The first barrier that is asked again.
        from: usize,
    },
    /// Replay found a lie in it.
    Wrong {
        /// That of its first lie.
        barrier: usize,
        /// The true answer there.
        truth: Bytes,
    },
}

impl Finding {
    /// The first barrier at which the chunk's answer cannot stay.
    pub(crate) fn rewinds_to(&self) -> Option<usize> {
        match self {
            Self::Consistent | Self::Cleared => None,
            Self::Suspect { from: barrier } | Self::Wrong { barrier, .. } => Some(*barrier),
        }
    }

    /// What the next attempt may use at this barrier, if the question is the same.
    pub(crate) fn keep(&self, barrier: usize, answered: &Answered) -> Option<Answered> {
        match self {
            Self::Wrong { barrier: wrong, truth } if barrier == *wrong => {
                Some(Answered { reply: None, computed: Some(truth.clone()), ..answered.clone() })
            }
            _ if self.rewinds_to().is_none_or(|first| barrier < first) => Some(answered.clone()),
            _ => answered.computed.is_some().then(|| answered.clone()),
        }
    }
}

/// A run's records, added up.
#[derive(Clone, Default)]
pub struct Journal {
    /// The barriers that the latest attempt has passed.
    pub(crate) passed: Vec<(Vec<ShortDigest>, Option<Arc<Entry>>)>,
    /// The oldest first.
    pub(crate) failed: Vec<FailedAttempt>,
    /// What is left of the replies that were lost, in any attempt, or whose barrier never passed. Each has its barrier.
    pub(crate) lost: Vec<(usize, Arc<Signatures>)>,
    /// By barrier, those who were late with the latest of these.
    pub(crate) late: BTreeMap<usize, Late>,
    /// Queries of any attempt, encoded, each with its barrier. Those after lost replies are known only so.
    pub(crate) asked: Vec<(usize, Bytes)>,
    /// What is left of the answers that were given again, each after so many failed attempts.
    pub(crate) repeats: Vec<(usize, (usize, Arc<Signatures>))>,
}

/// Any part of it may have been lost.
#[derive(Clone)]
pub(crate) struct FailedAttempt {
    pub entries: Vec<Option<Arc<Entry>>>,
    pub findings: Option<Arc<Findings>>,
}

impl FailedAttempt {
    /// Those who signed the first lie of a chunk that blame replayed.
    fn liars(&self) -> impl Iterator<Item = Address> {
        let chunks = self.findings.iter().flat_map(|findings| findings.chunks.iter().enumerate());
        chunks.filter_map(|(chunk, finding)| match finding {
            Finding::Wrong { barrier, .. } => self.entries.get(*barrier)?.as_ref()?[chunk].signer(),
            _ => None,
        })
    }
}

impl Journal {
    /// Adds the next record.
    pub fn push(&mut self, Record { head, body }: Record) {
        match head {
            Head::Passed { barrier, answers } => {
                let (entry, signatures, late) = match body {
                    Some(Body::Replies(entry)) => (Some(entry), None, Late::new()),
                    Some(Body::Signatures(signatures)) => (None, Some(signatures), Late::new()),
                    Some(Body::Hedged(signatures, late)) => (None, Some(signatures), late),
                    Some(Body::Findings(_)) | None => Default::default(),
                };
                self.lost.extend(signatures.map(|it| (barrier, it)));
                self.late.insert(barrier, late);
                match self.passed.get_mut(barrier) {
                    Some(again) => *again = (answers, entry),
                    None => self.passed.push((answers, entry)),
                }
            }
            Head::Rewound { barrier } => {
                let findings = if let Some(Body::Findings(all)) = body { Some(all) } else { None };
                self.failed.push(FailedAttempt { entries: self.entries(), findings });
                self.passed.truncate(barrier);
            }
            Head::Unfinished { barrier } => {
                if let Some(Body::Signatures(signatures)) = body {
                    self.lost.push((barrier, signatures));
                }
            }
            Head::Repeated { failed, barrier } => {
                if let Some(Body::Signatures(signatures)) = body {
                    self.repeats.push((failed, (barrier, signatures)));
                }
            }
            Head::Piece => {}
        }
    }

    /// Adds what [`Next::query`](super::Next::query) gave.
    pub fn add_query(&mut self, asked: (usize, Bytes)) {
        self.asked.push(asked);
    }

    /// Those who were late with this chunk's lost reply.
    pub(crate) fn late(&self, barrier: usize, chunk: u32) -> &[Address] {
        self.late.get(&barrier).and_then(|late| late.get(&chunk)).map_or(&[], Vec::as_slice)
    }

    /// The number of the latest attempt, from 1.
    pub fn attempt(&self) -> u32 {
        self.failed.len() as u32 + 1
    }

    /// How many barriers the latest attempt has passed.
    pub fn barriers_passed(&self) -> usize {
        self.passed.len()
    }

    /// The records of those barriers, unless their replies are lost.
    pub fn whole_records(&self) -> impl Iterator<Item = Record> {
        self.passed.iter().enumerate().filter_map(|(barrier, (answers, entry))| {
            let body = Some(Body::Replies(entry.clone()?));
            Some(Record { head: Head::Passed { barrier, answers: answers.clone() }, body })
        })
    }

    /// The size of one chunk's answers at those barriers.
    pub fn reply_bytes(&self) -> u64 {
        let entries = self.passed.iter().filter_map(|(_, entry)| entry.as_deref());
        entries.map(|entry| entry[0].answer().len() as u64).sum()
    }

    /// The chunks that the last failed attempt left to the audit: blame suspected them and did not
    /// replay them, and somebody who is no convict had a hand in them.
    pub fn left_in_doubt(&self, convicts: &BTreeSet<Address>) -> Vec<u32> {
        let Some(FailedAttempt { entries, findings: Some(findings) }) = self.failed.last() else {
            return Vec::new();
        };
        let is_open = |&chunk: &u32| {
            let mut signers = entries.iter().flatten().filter_map(|it| it[chunk as usize].signer());
            matches!(findings.chunks[chunk as usize], Finding::Suspect { from } if from < entries.len())
                && signers.any(|signer| !convicts.contains(&signer))
        };
        (0..findings.chunks.len() as u32).filter(is_open).collect()
    }

    /// The lengths of the attempts that blame ended before they had passed so many barriers.
    pub(crate) fn cut_short(&self, barriers: usize) -> impl Iterator<Item = usize> {
        let blamed = self.failed.iter().filter(|it| it.liars().next().is_some());
        blamed.map(|it| it.entries.len()).filter(move |&passed| passed < barriers)
    }

    /// The lost replies to this request, the latest first.
    pub(crate) fn lost_replies(
        &self,
        chunk: u32,
        request: Digest,
    ) -> impl Iterator<Item = &Testimony> {
        let of_chunk =
            self.lost.iter().rev().filter_map(move |(_, all)| all[chunk as usize].as_ref());
        of_chunk.filter(move |it| it.request == request)
    }

    /// Those whom blame found. What is kept of their answers has been replayed.
    pub(crate) fn liars(&self) -> BTreeSet<Address> {
        self.failed.iter().flat_map(FailedAttempt::liars).collect()
    }

    pub(crate) fn entries(&self) -> Vec<Option<Arc<Entry>>> {
        self.passed.iter().map(|(_, entry)| entry.clone()).collect()
    }

    /// The answers that need not be asked for: an earlier leader has recorded them, or the last
    /// attempt asked the same question and nothing speaks against them.
    pub(crate) fn known(
        &self,
        barrier: usize,
        query: &[u8],
        convicts: &BTreeSet<Address>,
    ) -> Vec<Option<Answered>> {
        if let Some((_, Some(entry))) = self.passed.get(barrier) {
            return entry.iter().cloned().map(Some).collect();
        }
        let kept = self.failed.last().and_then(|FailedAttempt { entries, findings }| {
            let findings = findings.as_ref()?;
            findings.queries.get(barrier).filter(|asked| *asked == query)?;
            let chunks = findings.chunks.iter().zip(entries.get(barrier)?.as_deref()?);
            // The findings allow for the liars whom blame found, and not for other convicts.
            let others = convicts - &self.liars();
            let stands = |it: &Answered| {
                it.computed.is_some() || it.signer().is_none_or(|it| !others.contains(&it))
            };
            Some(chunks.map(|(finding, it)| finding.keep(barrier, it).filter(stands)).collect())
        });
        kept.unwrap_or_default()
    }
}

/// Those of these queries that were asked at this barrier.
pub(super) fn recorded(asked: &[(usize, Bytes)], barrier: usize) -> impl Iterator<Item = Query> {
    asked
        .iter()
        .filter(move |(at, _)| *at == barrier)
        .filter_map(|it| Query::from_bytes(&it.1).ok())
}

impl FromIterator<Record> for Journal {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut journal = Self::default();
        records.into_iter().for_each(|record| journal.push(record));
        journal
    }
}
