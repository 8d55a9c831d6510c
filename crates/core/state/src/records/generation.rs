//! A tenant's generations, and which of them each batch and span belongs to.
//!
//! A job's key has the generation that owns its number, so a rewind changes no job's record. One
//! write begins a generation, and [`Lineage`] reads all earlier records in its light. See
//! `journal/generations.md`.

use std::{collections::BTreeMap, iter::once, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use shardproof_protocol::{
    Id,
    api::{Generation, Withdrawn},
};

use super::{JobRecord, Stage, Stored, key, receipt::none_at_the_end};

/// Where a generation leaves the one before, among its batches or among its spans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The numbers from this one on are its own.
    pub from: u64,
    /// The generation before had published all below this.
    pub published: u64,
    /// These later ones were final too, and are withdrawn.
    pub held: Vec<u64>,
}

/// How a tenant begins a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Beginning {
    /// It has no batch, and its first will be this one.
    Start(u64),
    /// It withdraws every batch from this one on.
    Rewind(u64),
    /// The operator withdraws and deletes all its batches, and it gets no more.
    Removal,
}

impl Beginning {
    /// The first batch of the generation's own.
    pub fn batch(self) -> u64 {
        match self {
            Self::Start(batch) | Self::Rewind(batch) => batch,
            Self::Removal => 0,
        }
    }
}

/// Any generation but a tenant's first. It never changes, and is in the archive too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationRecord {
    /// Tells it from one with the same number that a restore has lost.
    pub id: Id,
    /// As the tenant asked.
    pub beginning: Beginning,
    /// Its lowest batch.
    pub first_batch: u64,
    /// Among the batches.
    pub batches: Fork,
    /// Among the spans.
    pub spans: Fork,
    /// The spans that stand cover no batch from this one on.
    pub covered: u64,
    /// Spans go on from this batch, if they had passed it.
    pub resumed: u64,
}

/// What tells a job from all others of its tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Its number.
    pub batch: u64,
    /// The one that owned the number when the job was made.
    pub generation: u64,
}

impl Place {
    /// The key of its job, in the metadata store and in the archive.
    pub fn key(self, tenant: &str) -> String {
        self.after(key::job(tenant, self.batch))
    }

    /// Keys of the first generation are as they were before there were others.
    pub(super) fn after(self, key: String) -> String {
        if self.generation == 0 { key } else { format!("{key}-{}", self.generation) }
    }

    /// From the last part of a key.
    pub fn parse(name: &str) -> Option<Self> {
        let (batch, generation) = name.split_once('-').unwrap_or((name, "0"));
        Some(Self { batch: batch.parse().ok()?, generation: generation.parse().ok()? })
    }
}

/// A tenant's generations, as its batches or its spans see them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// By number. Those that a restore has lost leave gaps.
    records: Arc<BTreeMap<u64, GenerationRecord>>,
    is_of_spans: bool,
}

impl Lineage {
    /// Generations are added in order.
    pub(crate) fn push(&mut self, number: u64, record: GenerationRecord, is_of_spans: bool) {
        Arc::make_mut(&mut self.records).insert(number, record);
        self.is_of_spans = is_of_spans;
    }

    /// The number of the present generation.
    pub fn current(&self) -> u64 {
        self.records.keys().next_back().copied().unwrap_or(0)
    }

    /// The generations that are later than this one, in order.
    pub fn after(&self, number: u64) -> impl DoubleEndedIterator<Item = (u64, &GenerationRecord)> {
        self.records.range(number.saturating_add(1)..).map(|(&number, record)| (number, record))
    }

    pub(crate) fn fork<'a>(&self, record: &'a GenerationRecord) -> &'a Fork {
        if self.is_of_spans { &record.spans } else { &record.batches }
    }

    /// The lowest number that a job can have.
    pub fn first(&self) -> u64 {
        self.first_in(u64::MAX)
    }

    fn first_in(&self, generation: u64) -> u64 {
        let latest = self.records.range(..=generation).next_back();
        latest.filter(|_| !self.is_of_spans).map_or(0, |(_, record)| record.first_batch)
    }

    /// Where the job with this number is now.
    pub fn place(&self, batch: u64) -> Place {
        self.place_in(u64::MAX, batch)
    }

    fn place_in(&self, generation: u64, batch: u64) -> Place {
        let mut earlier = self.records.range(..=generation).rev();
        let owner = earlier.find(|(_, record)| self.fork(record).from <= batch);
        Place { batch, generation: owner.map_or(0, |(&number, _)| number) }
    }

    /// The key of the job that has this number now.
    pub fn key(&self, tenant: &str, batch: u64) -> String {
        self.place(batch).key(tenant)
    }

    /// Whether no rewind has withdrawn the job.
    pub fn stands(&self, place: Place) -> bool {
        self.place(place.batch) == place
    }

    /// Generation 0 has no job left from this number on.
    pub fn end_of_the_first(&self) -> u64 {
        self.after(0).map(|(_, record)| self.fork(record).from).min().unwrap_or(u64::MAX)
    }

    /// What is left, in this generation, of a count of the jobs before it.
    pub(crate) fn clamp(&self, generation: u64, end: u64) -> u64 {
        end.min(self.fork(&self.records[&generation]).from).max(self.first_in(generation))
    }

    /// The first rewind since `generation` that has withdrawn this number.
    pub(crate) fn withdrawal(&self, generation: u64, batch: u64) -> Option<(u64, &Fork)> {
        let rewinds = self.after(generation).filter(|(_, record)| record.is_rewind());
        rewinds.map(|(number, it)| (number, self.fork(it))).find(|(_, fork)| fork.from <= batch)
    }

    /// Where the job that `generation` had under this number is, if it was final when it was withdrawn.
    pub(crate) fn withdrawn_from(&self, generation: u64, batch: u64) -> Option<Place> {
        let (number, fork) = self.withdrawal(generation, batch)?;
        let was_final = (self.first_in(number - 1)..fork.published).contains(&batch)
            || fork.held.contains(&batch);
        was_final.then(|| self.place_in(number - 1, batch))
    }

    /// The jobs with these numbers that stand and are below `floor`, and then those that were final
    /// when they were withdrawn. All go to the archive.
    pub fn finals(&self, floor: u64, numbers: Range<u64>) -> impl Iterator<Item = Place> {
        let runs = self.final_runs(floor, numbers);
        runs.flat_map(move |(generation, run)| run.map(move |it| self.place_in(generation, it)))
    }

    /// The lowest number that one of those has.
    pub fn lowest_final(&self, floor: u64, numbers: Range<u64>) -> Option<u64> {
        self.final_runs(floor, numbers).filter_map(|(_, mut run)| run.next()).min()
    }

    /// Their numbers, each run of them with a generation in which it stood.
    fn final_runs(
        &self,
        floor: u64,
        Range { start, end }: Range<u64>,
    ) -> impl Iterator<Item = (u64, Range<u64>)> {
        let withdrawn = self.after(0).flat_map(move |(number, record)| {
            let Fork { from, published, held } = self.fork(record);
            let published = self.first_in(number - 1).max(*from)..*published;
            let held = held.iter().map(|&it| it..it + 1);
            once(published).chain(held).map(move |run| (number - 1, run))
        });
        let all = once((u64::MAX, self.first()..floor)).chain(withdrawn);
        all.map(move |(generation, run)| (generation, run.start.max(start)..run.end.min(end)))
    }

    /// Whether the operator has removed the tenant.
    pub fn is_removed(&self) -> bool {
        self.records.values().next_back().is_some_and(|it| it.beginning == Beginning::Removal)
    }

    /// The id of the latest rewind.
    pub fn rewind(&self) -> Option<Id> {
        self.after(0).rfind(|(_, record)| record.is_rewind()).map(|(_, record)| record.id)
    }

    /// What the tenant is shown of one of its generations.
    pub fn show(&self, number: u64) -> Generation {
        let Some(record) = self.records.get(&number) else { return Generation::default() };
        let (from_batch, from_span) = (record.beginning.batch(), record.spans.from);
        let withdrawn = record.is_rewind().then_some(Withdrawn { from_batch, from_span });
        Generation { number, first_batch: record.first_batch, withdrawn }
    }
}

impl GenerationRecord {
    fn is_rewind(&self) -> bool {
        !matches!(self.beginning, Beginning::Start(_))
    }
}

/// What the archive has under a statement: a proof, and the first job that had the statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementRecord {
    /// [`Stored::NO_PROOF`] if only a span has proved it, or a job that had it is deleted.
    pub proof: Stored,
    /// It gives way to a later job once it is withdrawn. Before format 10 there is none.
    #[serde(deserialize_with = "none_at_the_end", skip_serializing_if = "Option::is_none")]
    pub place: Option<Place>,
}

impl StatementRecord {
    /// That of a job which is proved or spanned, with its key.
    pub fn of(tenant: &str, place: Place, job: &JobRecord) -> Option<(String, Self)> {
        let proof = match &job.stage {
            Stage::Proved(proof) => proof.clone(),
            Stage::Spanned(_) => Stored::NO_PROOF,
            _ => return None,
        };
        Some((key::statement(tenant, job.statement?.digest), Self { proof, place: Some(place) }))
    }

    /// Whether a job that is not withdrawn has the statement. If the record does not say which job
    /// had it, any of the first generation may have.
    pub fn stands(&self, lineage: &Lineage) -> bool {
        lineage.stands(self.place.unwrap_or(Place { batch: 0, generation: 0 }))
    }

    /// With what a `later` job of the same statement adds. The first proof stays, unless it `is_lost`.
    pub fn merged(&self, later: Self, is_lost: bool, lineage: &Lineage) -> Self {
        let gives_way = !self.stands(lineage) && later.stands(lineage);
        let has_proof = !is_lost && self.proof != Stored::NO_PROOF;
        Self {
            proof: if has_proof { self.proof.clone() } else { later.proof },
            place: if gives_way { later.place } else { self.place },
        }
    }
}
