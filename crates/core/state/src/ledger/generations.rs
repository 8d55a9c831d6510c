//! Starting at a later batch, and rewinding.
//!
//! One write begins a generation. [`Ledger::drop_withdrawn`] does all that follows from it, in the
//! same step and again before a new leader takes any call. Final jobs that are withdrawn go to the
//! archive under the keys that they had.

mod reach;

use std::collections::BTreeMap;

use shardproof_protocol::api::{ApiError, ErrorCode, MAX_FIRST_BATCH, owner_of, spans_of};
use shardproof_writes::{MAX_WRITES, Write};

use self::reach::Reached;
use super::{Event, Ledger, Tenant, spans::is_spans, tenant::conflict};
use crate::records::{
    Beginning, Fork, GenerationRecord, JobRecord, KeptRecord, Lineage, Place, encode, key, put,
};

/// Each keeps a small record in the metadata store.
const GENERATIONS_PER_TENANT: usize = 4096;
/// A tenant does not rewind while so many of its withdrawn jobs wait for the archive.
const UNARCHIVED_JOBS: usize = 1024;

/// Jobs that were read from the archive, by key. `None` is one that a restore has given up.
pub type Archived = BTreeMap<String, Option<JobRecord>>;

/// What a start or a rewind comes to.
#[derive(Debug, PartialEq, Eq)]
pub enum Begun {
    /// The tenant has this generation.
    Generation(u64),
    /// Nothing has changed. Call again with the archived jobs that have these keys.
    Needs(Vec<String>),
}

/// Where a job of an earlier generation is.
pub enum Former {
    /// The present generation shares it.
    Standing,
    /// It has yet to be archived.
    Here(Box<JobRecord>),
    /// Under this key.
    Archived(String),
}

fn forked(why: String) -> ApiError {
    ApiError::new(ErrorCode::Forked, why)
}

impl Ledger {
    /// The generations of this tenant, or of the one whose spans these are.
    pub fn lineage(&self, name: &str) -> Lineage {
        self.tenants.get(name).map(|it| it.lineage.clone()).unwrap_or_default()
    }

    /// Refuses a call about this batch if that is deleted, or unless its number has meant the same since
    /// the generation that the call `named`.
    pub fn check_generation(
        &self,
        name: &str,
        batch: u64,
        named: Option<u64>,
    ) -> Result<(), ApiError> {
        self.check_kept(name, batch)?;
        self.check_named(name, batch, named)
    }

    /// The second of those. The leader's own calls about spans are checked against their plans.
    pub fn check_named(&self, name: &str, batch: u64, named: Option<u64>) -> Result<(), ApiError> {
        let lineage = self.lineage(name);
        let current = lineage.current();
        Err(forked(match named {
            _ if is_spans(name) => return Ok(()),
            None if lineage.rewind().is_none() => return Ok(()),
            None => format!(
                "this tenant has rewound, so a call must name its generation, which is now \
                 {current}: send the header Shardproof-Generation, or upgrade the client"
            ),
            Some(named) if named > current => format!(
                "this call is of generation {named}, and the service has only {current}. If a \
                 restore has lost a start or a rewind, make that call again"
            ),
            Some(named) => match lineage.withdrawal(named, batch) {
                None => return Ok(()),
                Some((number, _)) => format!(
                    "this call is of generation {named}, and the rewind that began generation \
                     {number} has withdrawn batch {batch}. To send the batch that replaces it, \
                     name generation {current}"
                ),
            },
        }))
    }

    /// The tenant knows of generation `after`. If a restore has lost that one, its number stays unused.
    pub fn begin_generation(
        &mut self,
        name: &str,
        after: u64,
        beginning: Beginning,
        archived: &Archived,
    ) -> Result<Begun, ApiError> {
        let batch = beginning.batch();
        if batch > MAX_FIRST_BATCH {
            let why = "a batch's number must be below 2^53 here";
            return Err(ApiError::new(ErrorCode::BadRequest, why));
        }
        let (series, lineage) = (spans_of(name), self.lineage(name));
        self.check_records(&series)?;
        if after.saturating_sub(lineage.current()) > GENERATIONS_PER_TENANT as u64 {
            return Err(forked(format!(
                "this call is of generation {after}, and the service has only {}. No restore can \
                 have lost so many",
                lineage.current()
            )));
        }
        match lineage.after(after).next() {
            Some((number, it)) if (number, it.beginning) == (after + 1, beginning) => {
                return Ok(Begun::Generation(number));
            }
            Some(_) => {
                return Err(forked(format!(
                    "this call is of generation {after}, and the tenant has since begun \
                     generation {}. If it is still meant, name that one",
                    lineage.current()
                )));
            }
            None if beginning == Beginning::Start(lineage.first()) => {
                self.check_named(name, batch, Some(after))?;
                return Ok(Begun::Generation(after));
            }
            None => self.check_beginning(name, beginning)?,
        }
        let is_whole = matches!(beginning, Beginning::Start(_)) || batch <= lineage.first();
        let reached = match is_whole {
            true => Reached { span: 0, covered: 0, resumed: batch },
            false => match self.reached(name, batch, archived)? {
                Ok(reached) => reached,
                Err(keys) => return Ok(Begun::Needs(keys)),
            },
        };
        let record = GenerationRecord {
            id: self.fresh_id(),
            beginning,
            first_batch: if is_whole { batch } else { lineage.first() },
            batches: self.tenant(name).fork(if is_whole { 0 } else { batch }),
            spans: self.tenant(&series).fork(reached.span),
            covered: reached.covered,
            resumed: reached.resumed,
        };
        self.abandon_uploads_for(name, &record);
        self.commit(vec![put(key::generation(name, after + 1), &record)]);
        tracing::info!(tenant = name, generation = after + 1, ?beginning, "a generation begins");
        for name in [name, &series] {
            self.tenant(name).enter(name, after + 1, record.clone());
            self.drop_withdrawn(name);
            self.events.push_back(Event::Changed(name.into()));
        }
        self.settle_span(name);
        Ok(Begun::Generation(after + 1))
    }

    fn check_beginning(&mut self, name: &str, beginning: Beginning) -> Result<(), ApiError> {
        if let Beginning::Rewind(batch) = beginning {
            self.check_kept(name, batch)?;
        }
        let tenant = self.tenant(name);
        let first = tenant.lineage.first();
        let is_empty = tenant.floor == first && tenant.jobs.is_empty();
        match beginning {
            Beginning::Removal => Ok(()),
            Beginning::Start(batch) if batch < first => Err(conflict(
                batch,
                &format!("is before the tenant's first, {first}. To start there, rewind to it"),
            )),
            Beginning::Start(batch) if !is_empty => Err(conflict(
                batch,
                &format!(
                    "cannot be the first, since the tenant has batches. To withdraw them all, \
                     rewind to batch {first}, and then start"
                ),
            )),
            _ if tenant.lineage.after(0).count() >= GENERATIONS_PER_TENANT => {
                let why = format!("a tenant may start or rewind {GENERATIONS_PER_TENANT} times");
                Err(ApiError::new(ErrorCode::Forbidden, why))
            }
            _ if tenant.withdrawn.len() >= UNARCHIVED_JOBS => {
                let why = "the batches of earlier rewinds must be archived first";
                Err(ApiError::new(ErrorCode::QueueFull, why).retry_after(500))
            }
            _ => Ok(()),
        }
    }

    /// An upload's record names no generation, so these end before the new one begins.
    fn abandon_uploads_for(&mut self, name: &str, record: &GenerationRecord) {
        let is_void = |batch| match record.beginning {
            Beginning::Start(first) => batch < first,
            withdrawal => batch >= withdrawal.batch(),
        };
        let plan = self.tenants[name].spanning.plan.as_ref();
        let series = spans_of(name);
        let copies = self.uploads_of(&series).into_iter();
        let copies = copies.filter(|_| plan.is_none_or(|it| is_void(it.range().last)));
        let own = self.uploads_of(name).into_iter().filter(|(_, it)| is_void(it.batch));
        Vec::from_iter(own.chain(copies).map(|(id, _)| id))
            .into_iter()
            .for_each(|it| self.abandon(it));
    }

    /// Ends the withdrawn jobs that were not final, and lets go of the witnesses that were kept.
    /// Their runs end as a cancelled job's do, so the work in them is paid.
    pub(super) fn drop_withdrawn(&mut self, name: &str) {
        let tenant = self.tenant(name);
        let open = Vec::from_iter(tenant.withdrawn.extract_if(.., |_, job| !job.is_final()));
        let kept = std::mem::take(&mut tenant.withdrawn_kept);
        for (place, job) in open {
            if let Some(run) = job.run() {
                self.live.remove(&run);
                self.admitted.remove(&run);
            }
            let writes = vec![Write::Delete(place.key(name))];
            self.events.push_back(Event::Commit { writes, ends: job.run(), starts: None });
        }
        self.delete_records(kept.into_iter().map(|place| KeptRecord::key(name, place)));
    }

    fn delete_records(&mut self, keys: impl Iterator<Item = String>) {
        let deletes = Vec::from_iter(keys.map(Write::Delete));
        deletes.chunks(MAX_WRITES).for_each(|some| self.commit(some.to_vec()));
    }

    /// The job that had this number in `generation`.
    pub fn former(&self, name: &str, generation: u64, batch: u64) -> Result<Former, ApiError> {
        self.check_kept(name, batch)?;
        let lineage = self.lineage(name);
        let missing = |why| ApiError::new(ErrorCode::NotFound, why);
        if generation > lineage.current() {
            return Err(missing(format!("the tenant has no generation {generation}")));
        }
        if lineage.withdrawal(generation, batch).is_none() {
            return Ok(Former::Standing);
        }
        let place = lineage.withdrawn_from(generation, batch).ok_or_else(|| {
            missing(format!("batch {batch} of generation {generation} was withdrawn unproved"))
        })?;
        Ok(match self.tenants[name].withdrawn.get(&place) {
            Some(job) => Former::Here(job.clone().into()),
            None => Former::Archived(place.key(name)),
        })
    }

    /// Whether the archive has all generations of this tenant, or of the one whose spans these are.
    /// No job goes there before that, or a restore would take it for one of an earlier generation.
    pub(super) fn has_archived_generations(&self, name: &str) -> bool {
        let owner = self.tenants.get(owner_of(name));
        owner.is_none_or(|it| it.archived_generation == it.lineage.current())
    }

    /// What the archive keeps of the tenant's generations up to `last`, and may lack.
    pub fn generation_records(&self, name: &str, last: u64) -> Vec<(String, Vec<u8>)> {
        let tenant = &self.tenants[name];
        let all = tenant.lineage.after(tenant.archived_generation).filter(|it| it.0 <= last);
        all.map(|(number, record)| (key::generation(name, number), encode(record))).collect()
    }

    /// Those are in the archive.
    pub fn generations_archived(&mut self, name: &str, last: u64) {
        let tenant = self.tenant(name);
        tenant.archived_generation = tenant.archived_generation.max(last);
    }

    /// So are these withdrawn jobs.
    pub fn withdrawn_archived(&mut self, name: &str, places: &[Place]) {
        let tenant = self.tenant(name);
        let jobs = Vec::from_iter(places.iter().filter_map(|it| tenant.withdrawn.remove(it)));
        tenant.count_workless(jobs);
        self.delete_records(places.iter().map(|place| place.key(name)));
        self.commit(vec![put(key::floor(name), &self.tenants[name].floor_record())]);
    }
}

impl Tenant {
    fn fork(&self, from: u64) -> Fork {
        let held = self.jobs.range(self.next_batch.max(from)..).filter(|(_, job)| job.is_final());
        Fork { from, published: self.next_batch, held: held.map(|(&batch, _)| batch).collect() }
    }

    /// Becomes what a new leader would read from the records.
    fn enter(&mut self, name: &str, number: u64, record: GenerationRecord) {
        let (before, from) = (
            self.lineage.clone(),
            if is_spans(name) { &record.spans } else { &record.batches }.from,
        );
        let withdrawn = self.jobs.split_off(&from).into_iter();
        self.withdrawn.extend(withdrawn.map(|(batch, job)| (before.place(batch), job)));
        self.withdrawn_kept
            .extend(self.kept.split_off(&from).into_keys().map(|it| before.place(it)));
        self.lineage.push(number, record, is_spans(name));
        self.spanning.follow(&self.lineage);
        if self.lineage.is_removed() {
            self.deleted.before = u64::MAX;
        }
        self.floor = self.lineage.clamp(number, self.floor);
        self.next_batch = self.lineage.clamp(number, self.next_batch);
        (self.passed_over, self.uncopied, self.refused) = (0, None, None);
    }
}
