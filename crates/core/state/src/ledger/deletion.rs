//! Deleting a tenant's old batches, and removing a tenant.
//!
//! One write decides, and from then on no call is shown those jobs. They go to the archive like any
//! others, and the leader sweeps them out of it. See `journal/deletion.md`.

use std::{collections::BTreeMap, ops::Range};

use shardproof_protocol::api::{
    ApiError, Deleted, ErrorCode, SpanMode, SpanSettings, owner_of, spans_of,
};

use super::{Archived, Event, Ledger, quota::WINDOW, spans::is_spans, tenant::conflict};
use crate::records::{Beginning, DeletionRecord, Lineage, Place, Trim, key, put};

/// Deleted jobs of a tenant, or of its spans, that the bucket still has.
pub struct Sweep {
    /// Whose they are.
    pub tenant: String,
    /// Those of their numbers that can go now, which may be none.
    pub numbers: Range<u64>,
    /// What a restore must know of before they do.
    pub deleted: Deleted,
    /// The tenant's.
    pub lineage: Lineage,
    /// Likewise.
    pub floor: u64,
    /// The jobs that are not archived, each with the batch that keeps its proof.
    pub unarchived: BTreeMap<Place, Option<u64>>,
}

impl Sweep {
    /// The archived jobs that stay, and that could name a proof which `keeper` or an earlier batch keeps.
    pub fn possible_twins(&self, keeper: u64) -> impl Iterator<Item = Place> {
        let near = self.lineage.finals(self.floor, self.numbers.end..keeper.saturating_add(WINDOW));
        near.filter(|place| !self.unarchived.contains_key(place))
    }
}

impl Ledger {
    fn trim(&self, name: &str) -> Trim {
        self.tenants.get(name).map(|it| it.deleted).unwrap_or_default()
    }

    fn deletion_record(&self, name: &str) -> DeletionRecord {
        let owner = owner_of(name);
        DeletionRecord { batches: self.trim(owner), spans: self.trim(&spans_of(owner)) }
    }

    /// What this tenant, or the one whose spans these are, has deleted.
    pub fn deleted(&self, name: &str) -> Deleted {
        let DeletionRecord { batches, spans } = self.deletion_record(name);
        Deleted { before_batch: batches.before, before_span: spans.before }
    }

    /// The lowest number of a batch, or of a span, that the tenant may have.
    pub fn lowest(&self, name: &str) -> u64 {
        self.tenants.get(name).map_or(0, |it| it.lowest())
    }

    /// The bucket has none of its jobs below this number.
    pub fn swept_before(&self, name: &str) -> u64 {
        self.trim(name).swept
    }

    /// Refuses a call about a job that is deleted.
    pub fn check_kept(&self, name: &str, number: u64) -> Result<(), ApiError> {
        self.check_present(name)?;
        let next = self.trim(name).before;
        if number >= next {
            return Ok(());
        }
        let noun = if is_spans(name) { "span" } else { "batch" };
        let why = format!(
            "{noun} {number} was deleted, and its number cannot be used again. Go on from {noun} {next}"
        );
        Err(ApiError { next: Some(next), ..ApiError::new(ErrorCode::Deleted, why) })
    }

    /// Refuses a call of a tenant that is removed.
    pub fn check_present(&self, name: &str) -> Result<(), ApiError> {
        if self.tenants.get(name).is_some_and(|it| it.lineage.is_removed()) {
            let why = format!("the operator has removed the tenant {}", owner_of(name));
            return Err(ApiError::new(ErrorCode::Deleted, why));
        }
        Ok(())
    }

    /// The first batch that must stay, since it is not published, or a span is yet to cover it.
    pub fn first_needed(&self, name: &str) -> u64 {
        let Some(tenant) = self.tenants.get(name) else { return 0 };
        let uncovered = self.spans_are_on(name).then(|| tenant.first_uncovered());
        tenant.next_batch.min(uncovered.unwrap_or(u64::MAX))
    }

    /// Refuses to delete a batch that must stay.
    pub fn may_delete(&self, name: &str, before: u64) -> Result<(), ApiError> {
        let needed = self.first_needed(name);
        let why = if needed < self.next_batch(name) { "has no span" } else { "is not published" };
        match before <= needed {
            true => Ok(()),
            false => Err(conflict(needed, &format!("{why} yet: only those before it can go"))),
        }
    }

    /// The spans must be final, and end before the batch.
    pub fn delete(&mut self, name: &str, deleted: Deleted) -> Result<(), ApiError> {
        let (series, earlier) = (spans_of(name), self.deletion_record(name));
        self.check_records(&series)?;
        // A rewind to the first batch would number the spans from 0 again.
        let can_reset = deleted.before_batch <= self.lineage(name).first();
        let before_span = if can_reset { 0 } else { deleted.before_span };
        let record = earlier.with(Deleted { before_span, ..deleted });
        if record == earlier {
            return Ok(());
        }
        self.may_delete(name, record.batches.before)?;
        assert!(record.spans.before <= self.next_batch(&series), "only published spans go");
        let late = self.uploads_of(name).into_iter().filter(|it| it.1.batch < deleted.before_batch);
        Vec::from_iter(late.map(|(id, _)| id)).into_iter().for_each(|id| self.abandon(id));
        (self.tenant(name).deleted, self.tenant(&series).deleted) = (record.batches, record.spans);
        self.commit(vec![put(key::deleted(name), &record)]);
        tracing::info!(tenant = name, ?deleted, "old batches are deleted");
        self.events.extend([name.into(), series].map(Event::Changed));
        Ok(())
    }

    /// Ends the tenant's jobs, deletes them all, and retires its circuits. Doing it again changes nothing.
    pub fn remove(&mut self, name: &str) -> Result<(), ApiError> {
        self.check_reader(name)?;
        let Some(lineage) = self.tenants.get(name).map(|it| it.lineage.clone()) else {
            let why = format!("the service has no record of a tenant {name}");
            return Err(ApiError::new(ErrorCode::NotFound, why));
        };
        if !lineage.is_removed() {
            let (after, removal) = (lineage.current(), Beginning::Removal);
            self.change(name, |l| l.begin_generation(name, after, removal, &Archived::new()))?;
        }
        self.settle_removals();
        Ok(())
    }

    /// What follows from a removal, and a crash or a restore may have left undone.
    pub(super) fn settle_removals(&mut self) {
        let removed = self.tenants.iter().filter(|(name, tenant)| {
            tenant.lineage.is_removed() && !is_spans(name) && tenant.unreadable.is_none()
        });
        for name in Vec::from_iter(removed.map(|(name, _)| name.clone())) {
            self.set_spans(&name, SpanSettings { mode: SpanMode::Off, from: None });
            for circuit in Vec::from_iter(self.tenants[&name].active_circuits().map(|it| it.0)) {
                // A later tick tries again.
                drop(self.retire(&name, circuit));
            }
        }
    }

    /// These tenants may keep so many batches each, and the others any number.
    pub fn set_most_batches(&mut self, most: BTreeMap<String, u64>) {
        self.most_batches = most;
    }

    pub(super) fn check_most_batches(&self, name: &str, batch: u64) -> Result<(), ApiError> {
        let Some(&most) = self.most_batches.get(name) else { return Ok(()) };
        let is_new = batch >= self.floor(name) && self.unarchived(name, batch).is_err();
        if !is_new || batch.saturating_sub(self.lowest(name)) < most {
            return Ok(());
        }
        let why = format!(
            "the tenant may keep {most} batches. For batch {batch}, first run `shardproof delete \
             --before {}`, or ask the operator for a larger most_batches",
            batch - most + 1
        );
        Err(ApiError::new(ErrorCode::Forbidden, why))
    }

    /// One for each series that has deleted jobs in the stores.
    pub fn sweeps(&self) -> Vec<Sweep> {
        let due = self.tenants.iter().filter(|(_, it)| it.deleted.swept < it.deleted.before);
        let due = due.filter(|(_, tenant)| tenant.unreadable.is_none()).map(|(name, tenant)| {
            let standing = tenant.jobs.iter().map(|(&at, job)| (tenant.lineage.place(at), job));
            let here = standing.chain(tenant.withdrawn.iter().map(|(&place, job)| (place, job)));
            let unarchived = BTreeMap::from_iter(here.map(|(place, job)| (place, job.keeper())));
            let Trim { before, swept } = tenant.deleted;
            let end = match self.has_archived_generations(name) {
                true => unarchived.keys().next().map_or(before, |it| before.min(it.batch)),
                false => swept,
            };
            Sweep {
                tenant: name.clone(),
                numbers: swept..end,
                deleted: self.deleted(name),
                lineage: tenant.lineage.clone(),
                floor: tenant.floor,
                unarchived,
            }
        });
        due.collect()
    }

    /// The bucket has none of its jobs below `end` now. Those that took no work had so many bytes.
    pub fn swept(&mut self, name: &str, end: u64, workless_bytes: u64) {
        let tenant = self.tenant(name);
        tenant.deleted.swept = end;
        tenant.workless_bytes = tenant.workless_bytes.saturating_sub(workless_bytes);
        let floor = put(key::floor(name), &tenant.floor_record());
        self.commit(vec![put(key::deleted(name), &self.deletion_record(name)), floor]);
    }
}
