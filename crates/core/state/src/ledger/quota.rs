//! How much one tenant may have: circuits, unfinished batches, uploads, and room in the blob store.
//!
//! Keys and witnesses count at the most that they could take. That is known before a byte is
//! stored, and follows from the records, so there is no count to keep or to recover.
//!
//! A span copies its witnesses. So each that waits for one counts twice, and the span is never refused.

use std::collections::BTreeSet;

use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, spans_of};
use shardproof_prover::{Cut, CutKey, Price};

use super::{
    Ledger,
    spans::is_spans,
    tenant::{Tenant, conflict},
};
use crate::{
    memory::Share,
    records::{JobRecord, Statement},
    time::SECOND,
};

const CIRCUITS_PER_TENANT: usize = 64;
/// How far ahead of its first unpublished batch a tenant may go.
pub const WINDOW: u64 = 1024;
/// By how many of its published batches the archive may lag, before the window stops moving.
const ARCHIVE_LAG: u64 = 64;
/// A tenant is held back while so many of its runs wait for their receipts.
const UNPAID_RUNS: usize = 256;

/// A tenant's runs that are over, and have no receipts yet.
#[derive(Clone, Copy, Default)]
pub struct Unpaid {
    /// All of them.
    pub runs: usize,
    /// Those that failed or were cancelled.
    pub unproved: usize,
}
/// Every leader holds the cut key of every circuit.
const HELD_BYTES_PER_TENANT: u64 = 128 << 20;
/// A tenant has so much of that whatever the others hold.
const RESERVED_BYTES_PER_TENANT: u64 = 4 << 20;
/// The leader holds the name of each slice of each upload and unproved witness, several times over.
const SLICES_PER_TENANT: usize = 1 << 20;
/// A tenant has so many of those whatever the others hold: a full queue of batches of 256 chunks.
const RESERVED_SLICES: usize = 1 << 14;
const BYTES_A_SLICE: u64 = 512;
/// It holds their public inputs too, and so many count as one slice.
const INPUTS_A_SLICE: usize = 8;
/// Of those that have no slice that was answered for. Opening one more abandons the stalest.
const UPLOADS_PER_BATCH: usize = 3;
/// The same for those whose batch has become final, which are outside the queue.
const LEFTOVER_UPLOADS: usize = 32;
/// The others are kept until they expire, so only a refusal can bound them.
const UPLOADS_PER_TENANT: usize = 1024;

/// The most that a circuit's keys take.
#[derive(Clone, Copy, Debug)]
pub struct KeySize {
    /// In the blob store.
    pub stored: u64,
    /// In the leader's memory.
    pub held: u64,
}

impl From<Cut<'_>> for KeySize {
    fn from(cut: Cut) -> Self {
        Self { stored: cut.stored_bytes(), held: cut.held_bytes() }
    }
}

impl Tenant {
    /// That of each unpublished job that keeps its witness.
    fn stored_statements(&self) -> impl Iterator<Item = Statement> {
        self.unpublished().filter(|(_, job)| job.has_witness()).filter_map(|(_, job)| job.statement)
    }
}

impl Ledger {
    /// Whether the tenant has room for a circuit whose keys may take so much.
    pub fn may_add_circuit(
        &self,
        tenant: &str,
        circuit: Digest,
        size: KeySize,
    ) -> Result<(), ApiError> {
        let own = self.tenants.get(tenant);
        let is_counted =
            |counted: &KeySize| size.stored <= counted.stored && size.held <= counted.held;
        let unfinished = own.and_then(|own| own.unfinished_circuits.get(&circuit));
        if self.active_circuits(tenant).any(|(id, _)| id == circuit) {
            return Ok(());
        }
        // Only a cut key says how much its circuit takes.
        self.check_keys(tenant)?;
        if self.active_circuits(tenant).count() >= CIRCUITS_PER_TENANT {
            let message = format!(
                "a tenant may have {CIRCUITS_PER_TENANT} circuits: retire one (`shardproof retire`)"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let held = size.held + self.registered(tenant).map(|size| size.held).sum::<u64>();
        if held > HELD_BYTES_PER_TENANT {
            let [held, most] = [held, HELD_BYTES_PER_TENANT].map(|bytes| bytes.div_ceil(1 << 20));
            let message = format!(
                "the tenant's circuits would take {held} MiB of the leader's memory, and the limit \
                 is {most}: use larger chunks"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        if held > RESERVED_BYTES_PER_TENANT {
            self.check_held_by_all(size.held)?;
        }
        if unfinished.is_some_and(is_counted) {
            return Ok(());
        }
        let counted = own.and_then(|own| own.retired.get(&circuit)).copied().unwrap_or(0);
        let more = size.stored.saturating_sub(counted);
        let code = self.code_without_room(tenant, size.stored);
        self.check_storage(tenant, "this circuit's keys", more, code)
    }

    /// Cut keys that did not fit would kill one leader after another.
    fn check_held_by_all(&self, more: u64) -> Result<(), ApiError> {
        let most = Share::CutKeys.bytes(self.limits.machine_bytes).max(3 * HELD_BYTES_PER_TENANT);
        if more + self.circuits.values().map(|it| it.size.held).sum::<u64>() <= most {
            return Ok(());
        }
        let message = format!(
            "all tenants' circuits would take over {} MiB of the leader's memory: use larger \
             chunks, retire a circuit, or ask the operator for larger coordinators",
            most >> 20
        );
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    /// For keys or a calculator.
    pub(super) fn code_without_room(&self, tenant: &str, bytes: u64) -> ErrorCode {
        if self.will_have_room(tenant, bytes) { ErrorCode::QueueFull } else { ErrorCode::Forbidden }
    }

    /// Whether so many bytes will fit once the spans, the live jobs and those that are arriving are proved,
    /// and the shards of retired circuits are deleted.
    fn will_have_room(&self, name: &str, bytes: u64) -> bool {
        let live = self.tenants.get(name).into_iter().flat_map(|it| it.live());
        let passing = live.filter_map(|(.., job)| job.statement);
        let passing = passing.chain(self.arriving(name).map(|it| it.statement));
        let witnesses: u64 = passing.map(|it| self.room_for(name, it)).sum();
        let freed = witnesses + 2 * self.kept_bytes(name) + self.retired_bytes(name);
        self.stored_bytes(name).saturating_sub(freed) + bytes <= self.quota()
    }

    /// Keeps room for keys that are about to be stored, so that nothing takes it meanwhile. If they
    /// are never registered, they count for the rest of this term.
    pub fn begin_circuit(
        &mut self,
        tenant: &str,
        circuit: Digest,
        size: KeySize,
    ) -> Result<(), ApiError> {
        self.may_add_circuit(tenant, circuit, size)?;
        if self.active_circuits(tenant).all(|(id, _)| id != circuit) {
            self.tenant(tenant).unfinished_circuits.insert(circuit, size);
        }
        Ok(())
    }

    fn registered(&self, tenant: &str) -> impl Iterator<Item = KeySize> {
        self.active_circuits(tenant).filter_map(|(_, cut)| Some(self.circuits.get(&cut.key)?.size))
    }

    /// Whether the service can do the work that a batch of this statement takes.
    pub(super) fn check_price(&self, tenant: &str, statement: Statement) -> Result<(), ApiError> {
        let key = self.circuit(tenant, statement.circuit)?;
        let most = Price::most_witnesses(&key);
        let wider = key.max_witnesses().min(most + (1 << key.verifying.log_slots));
        let price = (usize::from(statement.witnesses) > most).then(|| Price::of_batch(&key, wider));
        let Some(Err(excess)) = price.flatten().map(|it| it.check()) else { return Ok(()) };
        let again = "register the circuit with another chunk size, which keeps its verifying key";
        let message = match most {
            0 => format!("one witness would take {excess}: {again} (`register --recut`)"),
            _ => format!(
                "a batch of this circuit has 1 to {most} witnesses, not {}: one more would take \
                 {excess}. Send fewer, or {again}",
                statement.witnesses
            ),
        };
        Err(ApiError::new(ErrorCode::BadRequest, message))
    }

    pub(super) fn check_window(&self, tenant: &str, batch: u64) -> Result<(), ApiError> {
        let (first, next) = (self.lineage(tenant).first(), self.next_batch(tenant));
        if batch < first {
            return Err(conflict(batch, &format!("is before the tenant's first, {first}")));
        }
        if batch >= next + WINDOW {
            let mut message =
                format!("batch {batch} is too far ahead: supply or skip batch {next} first");
            if next == first && self.tenants.get(tenant).is_none_or(|it| it.jobs.is_empty()) {
                message += &format!(", or run `shardproof start --batch {batch}`");
            }
            return Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(10_000));
        }
        self.check_most_batches(tenant, batch)?;
        match batch == next || self.unarchived(tenant, batch).is_ok() {
            true => Ok(()),
            false => self.check_archive(tenant, batch),
        }
    }

    /// No batch from this one on is published until the archive has caught up. So the metadata store
    /// holds a bounded number of each tenant's batches, though its first unpublished one is let in.
    pub(super) fn publication_limit(&self, tenant: &str) -> u64 {
        let held = self.limits.recent_batches.saturating_add(WINDOW + ARCHIVE_LAG);
        self.floor(tenant).saturating_add(held)
    }

    pub(super) fn check_archive(&self, tenant: &str, batch: u64) -> Result<(), ApiError> {
        if batch >= self.publication_limit(tenant) {
            let message = format!("batch {batch} must wait until earlier ones are archived");
            return Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(500));
        }
        Ok(())
    }

    /// For a skip, or a batch that would take another's proof. Those are archived, like real
    /// proofs. But no receipt bills them, and no fleet sets their pace, so they have a quota of their own.
    pub(super) fn check_workless(&self, name: &str) -> Result<(), ApiError> {
        let is_full = |tenant: &Tenant| tenant.workless_bytes > self.quota();
        if is_spans(name) || !self.tenants.get(name).is_some_and(is_full) {
            return Ok(());
        }
        let message = format!(
            "the tenant's skipped batches and repeated statements take over {} MiB of the archive: \
             send a new statement, delete old batches, or ask the operator for a larger --storage-quota-mib",
            self.limits.storage_quota_mib
        );
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    /// Whether the tenant's new jobs stay queued with no run, and so with no journal. Cancelling and
    /// retrying its first unpublished batch would otherwise fill the metadata store.
    pub fn is_held_back(&self, tenant: &str) -> bool {
        self.unpaid.get(tenant).is_some_and(|unpaid| unpaid.unproved >= UNPAID_RUNS)
    }

    /// The same for one batch. Runs that were proved hold back all but the first unpublished one.
    pub(super) fn waits_for_receipts(&self, tenant: &str, batch: u64) -> bool {
        let are_many = self.unpaid.get(tenant).is_some_and(|unpaid| unpaid.runs >= UNPAID_RUNS);
        self.is_held_back(tenant) || are_many && batch != self.next_batch(tenant)
    }

    /// The first unpublished batch is always let in, or a queue full of later ones would jam.
    pub(super) fn check_queue(&self, name: &str, batch: u64) -> Result<(), ApiError> {
        let (tenant, limit) = (&self.tenants[name], self.limits.queue_limit);
        let uploads = self.uploads_of(name).into_iter().map(|(_, upload)| upload.batch);
        let mut queue: BTreeSet<_> = uploads.filter(|&batch| !tenant.is_final(batch)).collect();
        queue.extend(tenant.live().map(|(_, batch, _)| batch));
        if queue.len() < limit || queue.contains(&batch) || batch == tenant.next_batch {
            return Ok(());
        }
        let took = |job: &JobRecord| job.finished_at?.checked_sub(job.acknowledged_at);
        let wait =
            tenant.jobs.values().rev().find_map(took).unwrap_or(SECOND) / limit.max(1) as u64;
        let message = format!("{limit} batches are unfinished, which is the limit");
        Err(ApiError::new(ErrorCode::QueueFull, message)
            .retry_after((wait / 1000).clamp(200, 30_000)))
    }

    /// Whether one more batch would be let in, if nothing made way for it.
    pub(super) fn check_room(
        &self,
        tenant: &str,
        batch: u64,
        new: Statement,
    ) -> Result<(), ApiError> {
        let bytes = self.room_for(tenant, new);
        self.check_queue(tenant, batch)?;
        self.check_storage(tenant, "this witness", bytes, ErrorCode::QueueFull)?;
        self.check_uploads(tenant, new, |limit| limit)
    }

    /// For one more upload. Returns whether that may answer for its slices. If not, it can be
    /// pushed out by a later one, so there is always room for it.
    pub(super) fn make_room(
        &mut self,
        tenant: &str,
        batch: u64,
        statement: Statement,
    ) -> Result<bool, ApiError> {
        self.check_queue(tenant, batch)?;
        let bytes = self.room_for(tenant, statement);
        // Live jobs and leftovers will make room by themselves.
        let is_busy = self.tenants[tenant].live().next().is_some()
            || self.leftovers(tenant).any(|id| self.uploads[&id].is_promised)
            || self.will_have_room(tenant, bytes);
        let code = if is_busy { ErrorCode::QueueFull } else { ErrorCode::Forbidden };
        let check = |ledger: &Self| {
            ledger.check_storage(tenant, "this witness", bytes, code)?;
            ledger.check_uploads(tenant, statement, |limit| limit)
        };
        let mut may_answer = true;
        if check(self).is_err() {
            self.abandon_leftovers(tenant, 0);
            // As with the queue, later batches must not keep out the one that they wait for.
            match batch == self.next_batch(tenant) {
                true => {
                    let stretched = self.check_uploads(tenant, statement, |it| it + it / 2);
                    may_answer = stretched.is_ok() && !self.is_littered_for_good(tenant);
                }
                false => check(self).inspect_err(|refusal| {
                    let comes_again = refusal.code.is_transient();
                    self.tenant(tenant).refused = comes_again.then_some((batch, statement));
                })?,
            }
        }
        self.tenant(tenant).refused.take_if(|(refused, _)| *refused == batch);
        let mut rivals = self.uploads_for(tenant, batch);
        rivals.retain(|id| !self.uploads[id].is_promised);
        rivals.into_iter().rev().skip(UPLOADS_PER_BATCH - 1).for_each(|id| self.abandon(id));
        self.abandon_leftovers(tenant, LEFTOVER_UPLOADS);
        Ok(may_answer)
    }

    fn abandon_leftovers(&mut self, tenant: &str, keep: usize) {
        let idle =
            Vec::from_iter(self.leftovers(tenant).filter(|id| !self.uploads[id].is_promised));
        idle.into_iter().rev().skip(keep).for_each(|id| self.abandon(id));
    }

    /// The uploads of final batches, the stalest first.
    fn leftovers(&self, tenant: &str) -> impl Iterator<Item = Id> {
        let (uploads, tenant) = (self.uploads_of(tenant).into_iter(), &self.tenants[tenant]);
        uploads.filter(|(_, upload)| tenant.is_final(upload.batch)).map(|(id, _)| id)
    }

    pub(super) fn quota(&self) -> u64 {
        u64::from(self.limits.storage_quota_mib) << 20
    }

    pub(super) fn check_storage(
        &self,
        tenant: &str,
        what: &str,
        bytes: u64,
        code: ErrorCode,
    ) -> Result<(), ApiError> {
        let (used, quota) = (self.stored_bytes(tenant), self.limits.storage_quota_mib);
        if used + bytes <= self.quota() {
            return Ok(());
        }
        let [used, more] = [used, bytes].map(|bytes| bytes.div_ceil(1 << 20));
        let message = format!(
            "{what} may take {more} MiB, and {used} of the tenant's {quota} MiB are taken: finish \
             or skip earlier batches, retire a circuit, or ask the operator for a larger \
             --storage-quota-mib"
        );
        let error = ApiError::new(code, message);
        Err(if code.is_transient() { error.retry_after(1000) } else { error })
    }

    /// What the leader's memory has room for, with each limit as `stretched`.
    fn check_uploads(
        &self,
        tenant: &str,
        new: Statement,
        stretched: fn(usize) -> usize,
    ) -> Result<(), ApiError> {
        let slices = self.witnesses(tenant).chain([new]).map(|it| self.slices(tenant, it));
        let slices = slices.sum::<usize>();
        let for_all = (Share::SliceNames.bytes(self.limits.machine_bytes) / BYTES_A_SLICE) as usize;
        let for_all = stretched(for_all.max(3 * SLICES_PER_TENANT));
        let message = match self.uploads_of(tenant).len() {
            open if open >= stretched(UPLOADS_PER_TENANT) => {
                format!(
                    "the tenant has {open} uploads open: submit them, or delete them (`shardproof uploads`)"
                )
            }
            _ if slices > stretched(SLICES_PER_TENANT) => format!(
                "a tenant's unproved witnesses may have {SLICES_PER_TENANT} slices, with \
                 {INPUTS_A_SLICE} public inputs for one: finish or skip earlier batches"
            ),
            _ if slices > RESERVED_SLICES
                && self.slices_of_all() + self.slices(tenant, new) > for_all =>
            {
                format!(
                    "all tenants' unproved witnesses may have {for_all} slices: finish or skip \
                     earlier batches, or ask the operator for larger coordinators"
                )
            }
            _ => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(1000))
    }

    /// With its public inputs.
    fn slices(&self, tenant: &str, Statement { circuit, witnesses, .. }: Statement) -> usize {
        let each = |key: &CutKey| key.chunks.len() + key.verifying.public_inputs / INPUTS_A_SLICE;
        self.known(tenant, circuit).map_or(0, |it| each(&it.key)) * usize::from(witnesses)
    }

    fn slices_of_all(&self) -> usize {
        let uploads = self.uploads.values().map(|it| (&it.record.tenant, it.record.statement));
        let jobs = self.tenants.iter().flat_map(|(name, tenant)| {
            tenant.stored_statements().map(move |statement| (name, statement))
        });
        uploads.chain(jobs).map(|(tenant, statement)| self.slices(tenant, statement)).sum()
    }

    /// The statement of each open upload, and of each job that keeps its witness.
    fn witnesses(&self, tenant: &str) -> impl Iterator<Item = Statement> {
        let uploads = self.uploads_of(tenant).into_iter().map(|(_, upload)| upload.statement);
        uploads.chain(self.tenants.get(tenant).into_iter().flat_map(Tenant::stored_statements))
    }

    pub(super) fn stored_bytes(&self, tenant: &str) -> u64 {
        let unfinished = self.tenants.get(tenant).map(|tenant| tenant.unfinished_circuits.values());
        let keys = self.registered(tenant).chain(unfinished.into_iter().flatten().copied());
        let calculators =
            self.tenants.get(tenant).into_iter().flat_map(|it| it.calculators.values());
        let kept = keys.map(|size| size.stored).chain(calculators.map(|it| 2 * it.bytes));
        let witnesses = [self.span_bytes(tenant), self.unproved_bytes(tenant)];
        kept.chain(witnesses).sum::<u64>() + self.retired_bytes(tenant)
    }

    fn retired_bytes(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).map_or(0, |it| it.retired.values().sum())
    }

    /// The kept witnesses, and the copies that spans make.
    fn span_bytes(&self, tenant: &str) -> u64 {
        self.kept_bytes(tenant) + self.copy_room(tenant).max(self.unproved_bytes(&spans_of(tenant)))
    }

    fn unproved_bytes(&self, tenant: &str) -> u64 {
        // Most tenants have no spans, and should not pay for a search of the uploads.
        let witnesses = self.tenants.contains_key(tenant).then(|| self.witnesses(tenant));
        witnesses.into_iter().flatten().map(|it| self.witness_bytes(tenant, it)).sum()
    }

    /// What is set aside for the copies that spans make.
    fn copy_room(&self, tenant: &str) -> u64 {
        let waiting = if self.wants_only_spans(tenant) { self.unproved_bytes(tenant) } else { 0 };
        self.kept_bytes(tenant) + waiting
    }

    /// What a new witness would add to [`Self::stored_bytes`].
    fn room_for(&self, tenant: &str, statement: Statement) -> u64 {
        self.witness_bytes(tenant, statement) * (1 + u64::from(self.wants_only_spans(tenant)))
    }

    pub(super) fn witness_bytes(&self, tenant: &str, statement: Statement) -> u64 {
        let each = self.known(tenant, statement.circuit).map_or(0, |it| it.key.max_witness_bytes());
        each * u64::from(statement.witnesses)
    }
}
