//! The record, sorted by batch: what was done to each, and each time that it was seen.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ErrorCode, JobState, JobStatus, NumberedReceipt, PublishedProof, VerdictSummary,
};

use super::Record;
use super::history::{Answer, Ask, Call, Damage, Enrolment, Entry, Failed, Fault};
use crate::damage::Place;

/// A call, and where a reader finds it.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    number: usize,
    call: &'a Call,
}

impl std::ops::Deref for Line<'_> {
    type Target = Call;

    fn deref(&self) -> &Call {
        self.call
    }
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}", self.number)
    }
}

impl<'a> Line<'a> {
    pub fn ask(self) -> &'a Ask {
        &self.call.ask
    }

    pub fn answer(self) -> &'a Answer {
        &self.call.answer
    }
}

/// What one answer says about one batch.
#[derive(Clone, Copy)]
pub enum Seen<'a> {
    Missing,
    Job(&'a JobStatus),
    Proof(&'a PublishedProof),
    /// Its proof was refused.
    NoProof,
    /// A page of proofs passed over it.
    LeftOut,
}

impl Seen<'_> {
    pub fn state(self) -> Option<JobState> {
        match self {
            Self::Job(job) => Some(job.state),
            Self::Proof(_) => Some(JobState::Published),
            Self::LeftOut => Some(JobState::Skipped),
            Self::Missing | Self::NoProof => None,
        }
    }

    pub fn is_final(self) -> bool {
        matches!(self.state(), Some(JobState::Published | JobState::Skipped))
    }
}

#[derive(Default)]
pub struct Batch<'a> {
    /// Submissions, cancellations, retries and skips, in the order in which they started.
    pub deeds: Vec<Line<'a>>,
    pub sightings: Vec<(Line<'a>, Seen<'a>)>,
    /// The reason of each failure that a leader gave.
    pub failures: Vec<&'a str>,
}

impl<'a> Batch<'a> {
    pub fn statuses(&self) -> impl Iterator<Item = (Line<'a>, &'a JobStatus)> {
        self.sightings.iter().filter_map(|(line, seen)| match seen {
            Seen::Job(job) => Some((*line, *job)),
            _ => None,
        })
    }

    /// The deeds that began before `time` and were not turned down. A call that the client
    /// repeated may have taken effect before it was, but then it was only a submission.
    pub fn may_have_acted(&self, time: u64) -> impl Iterator<Item = Line<'a>> {
        let acts = |line: &Line| {
            matches!(line.ask, Ask::Submit { .. }) || !matches!(line.answer, Answer::Refused(_))
        };
        self.deeds.iter().copied().filter(move |line| line.start <= time && acts(line))
    }

    pub fn last_status(&self) -> Option<(Line<'a>, &'a JobStatus)> {
        self.statuses().max_by_key(|(line, _)| line.start)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name<'a> {
    pub tenant: &'a str,
    pub batch: u64,
}

impl fmt::Display for Name<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {} of {}", self.batch, self.tenant)
    }
}

pub struct View<'a> {
    pub record: &'a Record,
    pub tenants: BTreeMap<&'a str, &'a Enrolment>,
    pub calls: Vec<Line<'a>>,
    pub faults: Vec<&'a Fault>,
    pub batches: BTreeMap<Name<'a>, Batch<'a>>,
    pub closing: u64,
    /// The batch of each run that a worker saw. A run has the id of its upload.
    owners: BTreeMap<Id, Name<'a>>,
    /// The whole feeds, if they could be read at the end.
    pub verdicts: Option<&'a [VerdictSummary]>,
    pub receipts: Option<&'a [NumberedReceipt]>,
}

impl<'a> View<'a> {
    pub fn of(record: &'a Record) -> Result<Self> {
        let (mut tenants, mut calls, mut faults) = (BTreeMap::new(), Vec::new(), Vec::new());
        let (mut closing, mut verdicts, mut receipts) = (None, None, None);
        let mut batches = BTreeMap::<_, Batch>::new();
        for (index, entry) in record.entries.iter().enumerate() {
            match entry {
                Entry::Tenant(tenant) => drop(tenants.insert(tenant.name.as_str(), tenant)),
                Entry::Fault(fault) => faults.push(fault),
                Entry::Failed(Failed { tenant, batch, reason }) => {
                    batches.entry(Name { tenant, batch: *batch }).or_default().failures.push(reason)
                }
                Entry::Recovery(_) | Entry::Damage(_) | Entry::InCell(..) => {}
                Entry::Closing { at } => closing = Some(*at),
                Entry::Call(call) => {
                    calls.push(Line { number: index + 1, call });
                    match (&call.answer, closing) {
                        (Answer::Verdicts(all), Some(_)) => verdicts = Some(&all[..]),
                        (Answer::Receipts(all), Some(_)) => receipts = Some(&all[..]),
                        _ => {}
                    }
                }
            }
        }
        let closing = closing.context("the record was cut short: it has no closing")?;
        calls.sort_by_key(|line| line.start);
        for &line in &calls {
            let name = |batch| Name { tenant: &line.call.tenant, batch };
            if let Ask::Submit { batch, .. }
            | Ask::Cancel { batch }
            | Ask::Retry { batch }
            | Ask::Skip { batch } = line.ask
            {
                batches.entry(name(batch)).or_default().deeds.push(line);
            }
            for (batch, seen) in sightings(line.call) {
                batches.entry(name(batch)).or_default().sightings.push((line, seen));
            }
        }
        let owners = record
            .logs
            .iter()
            .map(|it| (it.run, Name { tenant: &it.tenant, batch: it.batch }))
            .collect();
        Ok(Self { record, tenants, calls, faults, batches, closing, owners, verdicts, receipts })
    }

    pub fn damage(&self) -> impl Iterator<Item = &'a Damage> {
        self.record.entries.iter().filter_map(|entry| match entry {
            Entry::Damage(damage) => Some(damage),
            _ => None,
        })
    }

    /// Whether these words name something that had been damaged by `time`.
    pub fn names_damage(&self, words: &str, time: u64) -> bool {
        let done = self.damage().filter(|damage| damage.start <= time);
        done.flat_map(|damage| &damage.places).any(|place| place.is_named_in(words))
    }

    /// Whether the run may have made way for another by `time`, with no new try.
    pub fn was_replaced(&self, run: Id, time: u64) -> bool {
        self.damaged_journal(run, time) || self.record.cut_short.contains(&run)
    }

    /// Whether the run's journal had been damaged by `time`.
    pub fn damaged_journal(&self, run: Id, time: u64) -> bool {
        let folders = [format!("entry/{run}/"), format!("_journals/{run}/")];
        let done = self.damage().filter(|damage| damage.start <= time);
        let mut places = done.flat_map(|damage| &damage.places);
        places.any(|place| folders.iter().any(|folder| place.key().starts_with(folder)))
    }

    /// The slices and keys that were damaged at some moment from the batch's first deed until `time`.
    /// No other damage of a campaign may cost a witness.
    pub fn damaged_inputs(&self, batch: &Batch, time: u64) -> impl Iterator<Item = &'a Place> {
        let since = batch.deeds.first().map_or(u64::MAX, |deed| deed.start);
        let met = self.damage().filter(move |damage| damage.start <= time && since <= damage.end);
        let is_input = |place: &&Place| {
            ["_uploads/", "keys/"].iter().any(|kind| place.key().starts_with(kind))
        };
        met.flat_map(|damage| &damage.places).filter(is_input)
    }

    /// Whether this is in the upload of a run that was for another tenant or another statement.
    pub fn is_foreign(&self, place: &Place, name: Name) -> bool {
        let upload = place.key().strip_prefix("_uploads/").and_then(|it| it.split('/').next());
        let Some(owner) = upload.and_then(|id| self.owners.get(&id.parse().ok()?)) else {
            return false;
        };
        let statements = |name| {
            let deeds = self.batches.get(&name).into_iter().flat_map(|batch| &batch.deeds);
            deeds.filter_map(|deed| match deed.ask() {
                Ask::Submit { public, .. } => Some(public),
                _ => None,
            })
        };
        owner.tenant != name.tenant
            || !statements(*owner).any(|it| statements(name).any(|own| own == it))
    }
}

fn sightings(call: &Call) -> Vec<(u64, Seen<'_>)> {
    match (&call.ask, &call.answer) {
        (Ask::Status { batch } | Ask::Wait { batch }, Answer::Refused(ErrorCode::NotFound)) => {
            vec![(*batch, Seen::Missing)]
        }
        (Ask::Proof { batch }, Answer::Refused(_)) => vec![(*batch, Seen::NoProof)],
        (Ask::Proof { batch }, Answer::Proof(proof)) => vec![(*batch, Seen::Proof(proof))],
        (
            Ask::Submit { batch, .. }
            | Ask::Cancel { batch }
            | Ask::Retry { batch }
            | Ask::Skip { batch }
            | Ask::Status { batch }
            | Ask::Wait { batch },
            Answer::Job(job),
        ) => vec![(*batch, Seen::Job(job))],
        (Ask::Jobs { from }, Answer::Jobs(list)) => {
            let end = list.jobs.iter().map(|job| job.batch + 1).max().unwrap_or(0);
            let find = |batch| list.jobs.iter().find(|job| job.batch == batch);
            (*from..end).map(|at| (at, find(at).map_or(Seen::Missing, Seen::Job))).collect()
        }
        (Ask::Proofs { from }, Answer::Proofs(page)) => {
            let find = |batch| page.proofs.iter().find(|proof| proof.batch == batch);
            (*from..page.next).map(|at| (at, find(at).map_or(Seen::LeftOut, Seen::Proof))).collect()
        }
        _ => Vec::new(),
    }
}

/// The most that any client had been told by a given time, of something that only grows.
pub struct Known<'a, T>(Vec<(u64, T, Line<'a>)>);

impl<'a, T: Ord + Copy> Known<'a, T> {
    pub fn new(told: impl IntoIterator<Item = (Line<'a>, T)>) -> Self {
        let mut told: Vec<_> =
            told.into_iter().map(|(line, most)| (line.end, most, line)).collect();
        told.sort_by_key(|(end, ..)| *end);
        told.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(told)
    }

    /// What was known before `line` was sent, and who learnt it.
    pub fn before(&self, line: Line) -> Option<(T, Line<'a>)> {
        let told = self.0.partition_point(|(end, ..)| *end < line.start);
        self.0[..told].last().map(|(_, most, line)| (*most, *line))
    }
}
