//! From a tenant's first call to the acknowledgement.

use std::{collections::BTreeMap, sync::Arc};

use shardproof_digest::Digest;
use shardproof_protocol::{
    Id, JobName,
    api::{self, ApiError, ErrorCode},
};
use shardproof_prover::CutKey;
use shardproof_verifier::Fr;
use shardproof_writes::Write;

use super::{Event, Ledger, spans::is_spans, tenant::conflict};
use crate::{
    keys::SliceRef,
    proofs::Proved,
    records::{
        Cause, FailureRecord, JobRecord, MadeOf, Stage, Statement, Stored, UploadRecord,
        WitnessRecord, key, put,
    },
    time::{SECOND, Time},
};

#[derive(Clone)]
pub struct OpenUpload {
    pub record: UploadRecord,
    pub touched: Time,
    /// Whether its tenant may have been told that a slice of it is durable.
    pub is_promised: bool,
    /// Those that early work may have used.
    slices: Arc<BTreeMap<u32, SliceRef>>,
    /// As in a [`JobRecord`].
    inputs: Option<Digest>,
    /// Whether early work on some of its slices has been stopped. That is paid apart.
    has_stopped: bool,
}

impl OpenUpload {
    /// As a new leader finds it.
    pub fn new(now: Time, record: UploadRecord) -> Self {
        let (slices, inputs, has_stopped) = Default::default();
        Self { record, touched: now, is_promised: true, slices, inputs, has_stopped }
    }
}

/// What an open upload is for.
#[derive(Clone)]
pub struct UploadInfo {
    /// The number that its job will have.
    pub batch: u64,
    /// What its witness must prove.
    pub statement: Statement,
    /// That of its circuit.
    pub key: Arc<CutKey>,
}

/// How a call opens an upload.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// The job fails if it is not proved this long after it is acknowledged.
    pub deadline_s: Option<u64>,
    /// Whether it has inputs that are not known to give the statement. It then takes no proof yet.
    pub is_uncalculated: bool,
    /// The digest of those inputs and their calculator, if the leader has them.
    pub inputs: Option<Digest>,
    /// As in an [`UploadRecord`].
    pub is_unseen: bool,
}

impl Terms {
    /// For a call that fills the upload itself.
    pub fn unseen(deadline_s: Option<u64>) -> Self {
        Self { is_unseen: true, ..deadline_s.into() }
    }
}

impl From<Option<u64>> for Terms {
    fn from(deadline_s: Option<u64>) -> Self {
        Self { deadline_s, ..Self::default() }
    }
}

/// What the stores said of a call's batch and statement, before the call. Other calls may have
/// come between, so the ledger checks each part against its own records before it acts on it.
#[derive(Clone, Debug, Default)]
pub struct Prior {
    /// The tenant's [`Ledger::floor`] before the archive was read.
    pub floor: u64,
    /// Its generation then.
    pub generation: u64,
    /// The batch's record, if it is archived.
    pub job: Option<JobRecord>,
    /// The statement whose proof was looked for.
    pub statement: Option<Statement>,
    /// The stored proofs of the statement that were searched, and the first that verifies.
    pub searched: Vec<Stored>,
    /// That first proof.
    pub proof: Option<Proved>,
    /// Whether all those were of withdrawn jobs, so that the statement is no repeat.
    pub is_withdrawn: bool,
}

/// An upload that is ready to become a job.
pub struct FinishedUpload {
    /// The public inputs of all its witnesses.
    pub public: Vec<Fr>,
    /// Tells one witness from another.
    pub digest: Digest,
    /// The slices, all durable, and their saved `Manifest`; or why there are none.
    pub witness: Result<(Vec<SliceRef>, Stored), FailureRecord>,
}

fn bad_request<T>(message: String) -> Result<T, ApiError> {
    Err(ApiError::new(ErrorCode::BadRequest, message))
}

impl Statement {
    /// Whether a submission has the public inputs with which its upload was opened.
    pub fn check_public(self, public: &[Fr]) -> Result<(), ApiError> {
        match Self::new(self.circuit, self.witnesses, public) == self {
            true => Ok(()),
            false => bad_request("the public inputs are not those of the upload".into()),
        }
    }
}

fn check_shape(key: &CutKey, witnesses: u16, inputs: usize) -> Result<(), ApiError> {
    let each = key.verifying.public_inputs;
    let most = key.max_witnesses().min(api::CircuitInfo::room_for_witnesses(each));
    let expected = each * usize::from(witnesses);
    bad_request(match witnesses {
        _ if !(1..=most).contains(&witnesses.into()) => {
            format!("a batch of this circuit has 1 to {most} witnesses, not {witnesses}")
        }
        _ if inputs == expected => return Ok(()),
        1 => format!("the circuit has {each} public inputs, not {inputs}"),
        _ => format!("{witnesses} witnesses have {expected} public inputs, not {inputs}"),
    })
}

/// The refusal of a call whose [`Prior`] is out of date.
pub fn moved_on() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "a batch changed during the call; call again")
        .retry_after(0)
}

impl Ledger {
    /// Returns the upload, or `None` if the job is acknowledged already and needs no witness.
    pub fn open(
        &mut self,
        tenant: &str,
        batch: u64,
        statement: Statement,
        public: Vec<Fr>,
        terms: impl Into<Terms>,
        prior: &Prior,
    ) -> Result<Option<Id>, ApiError> {
        let terms @ Terms { deadline_s, is_uncalculated, .. } = terms.into();
        check_shape(&*self.circuit(tenant, statement.circuit)?, statement.witnesses, public.len())?;
        self.check_plan(tenant, batch, statement)?;
        let allowance = deadline_s.unwrap_or(u64::MAX).min(self.limits.deadline) * SECOND;
        let record = self.upload_record(tenant, batch, statement, allowance, terms);
        // This may be a try from before the cancel that arrives late. Nobody submits its upload then.
        let is_cancelled =
            |job: &JobRecord| matches!(&job.stage, Stage::Failed(f) if f.cause == Cause::Cancelled);
        // A batch that a rewind has left unchanged takes its proof, but its span needs its witness.
        let takes_proof_later =
            is_uncalculated || prior.is_withdrawn && self.would_keep(tenant, batch);
        if !self.unarchived(tenant, batch).is_ok_and(is_cancelled)
            && self.needs_no_witness(&record, prior, !takes_proof_later)?
        {
            return Ok(None);
        }
        self.check_price(tenant, statement)?;
        self.check_pause(tenant, statement)?;
        let (id, _) = self.add_upload(record, terms)?;
        let spec = self.spec(JobName { tenant: tenant.into(), batch, run: id }, statement, id)?;
        let will_take_proof = takes_proof_later && prior.proof.is_some();
        if !will_take_proof
            && !self.has_twin(tenant, batch, statement)
            && !self.gets_no_run_yet(tenant, batch)
        {
            self.events.push_back(Event::Opened(spec, public));
        }
        Ok(Some(id))
    }

    pub(super) fn upload_record(
        &self,
        tenant: &str,
        batch: u64,
        statement: Statement,
        allowance: Time,
        Terms { is_unseen, .. }: Terms,
    ) -> UploadRecord {
        let (tenant, began) = (tenant.into(), self.now);
        UploadRecord { tenant, batch, statement, allowance, is_unseen, began }
    }

    /// Makes room for it, and records it. Returns its id, and whether its tenant may be told of it.
    pub(super) fn add_upload(
        &mut self,
        mut record: UploadRecord,
        Terms { inputs, .. }: Terms,
    ) -> Result<(Id, bool), ApiError> {
        let may_answer = self.make_room(&record.tenant, record.batch, record.statement)?;
        record.is_unseen |= !may_answer;
        let id = self.fresh_id();
        self.commit(vec![put(key::upload(id), &record)]);
        let open = OpenUpload { is_promised: false, inputs, ..OpenUpload::new(self.now, record) };
        self.uploads.insert(id, open);
        Ok((id, may_answer))
    }

    /// One of the tenant's that is still open.
    pub fn upload(&self, tenant: &str, id: Id) -> Result<UploadInfo, ApiError> {
        let UploadRecord { batch, statement, .. } = self.open_upload(tenant, id)?.record;
        Ok(UploadInfo { batch, statement, key: self.circuit(tenant, statement.circuit)? })
    }

    /// Keeps an upload from expiring.
    pub fn touch(&mut self, tenant: &str, id: Id) -> Result<UploadRecord, ApiError> {
        let record = self.open_upload(tenant, id)?.record.clone();
        self.uploads.entry(id).and_modify(|upload| upload.touched = self.now);
        Ok(record)
    }

    /// Whether the tenant may be told that slices of this upload are durable. If so, they now stay.
    pub fn promise(&mut self, tenant: &str, id: Id) -> Result<bool, ApiError> {
        let may_answer = !self.open_upload(tenant, id)?.record.is_unseen;
        self.uploads.entry(id).and_modify(|upload| upload.is_promised |= may_answer);
        Ok(may_answer)
    }

    fn open_upload(&self, tenant: &str, id: Id) -> Result<&OpenUpload, ApiError> {
        self.uploads.get(&id).filter(|upload| upload.record.tenant == tenant).ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("upload {id} is not open; open another"))
        })
    }

    /// A slice of an open upload can be read. It need not be durable until the upload is submitted.
    pub fn slice_stored(&mut self, upload: Id, number: u32, slice: SliceRef) {
        let Some(open) = self.uploads.get_mut(&upload) else { return };
        open.touched = self.now;
        let Statement { circuit, witnesses, .. } = open.record.statement;
        let owner = self.tenants.get(api::owner_of(&open.record.tenant));
        let cut = owner.and_then(|it| it.circuits.get(&circuit));
        let known = cut.and_then(|cut| self.circuits.get(&cut.key));
        let chunks = known.map_or(0, |known| known.key.chunks.len());
        if (number as usize) < chunks * usize::from(witnesses) && !open.slices.contains_key(&number)
        {
            Arc::make_mut(&mut open.slices).insert(number, slice);
            self.events.push_back(Event::SliceStored { upload, number, slice });
        }
    }

    /// The batch that this upload has already become, if any.
    pub fn submitted(&self, tenant: &str, id: Id) -> Option<u64> {
        let from_upload = |job: &JobRecord| job.witness.as_ref().is_some_and(|w| w.upload == id);
        let mut jobs = self.tenants.get(tenant)?.jobs.iter();
        jobs.find(|(_, job)| from_upload(job)).map(|(&batch, _)| batch)
    }

    /// Returns the batch.
    pub fn submit(
        &mut self,
        tenant: &str,
        id: Id,
        FinishedUpload { public, digest, witness }: FinishedUpload,
        prior: &Prior,
    ) -> Result<u64, ApiError> {
        if let Some(batch) = self.submitted(tenant, id) {
            return Ok(batch);
        }
        let upload @ UploadRecord { batch, statement, allowance, .. } = self.touch(tenant, id)?;
        statement.check_public(&public)?;
        let chunks = self.circuit(tenant, statement.circuit)?.chunks.len();
        let needed = chunks * usize::from(statement.witnesses);
        if witness.as_ref().is_ok_and(|(slices, _)| slices.len() != needed) {
            return bad_request(format!("the batch needs {needed} slices"));
        }
        if witness.is_ok() {
            self.count_as_complete(tenant, id);
            self.shortage.iter_mut().for_each(|it| it.has_taken_witness = true);
        }
        let is_stated = !witness.as_ref().is_err_and(|it| it.cause == Cause::CalculatorFailed);
        let is_known = self.needs_no_witness(&upload, prior, is_stated).inspect_err(|refusal| {
            // It can never become a job, and its tenant has no other way to end it.
            if refusal.code == ErrorCode::Conflict && self.tenant(tenant).is_final(batch) {
                self.abandon(id);
            }
        })?;
        let failed = self.tenant(tenant).jobs.get(&batch).cloned();
        let inputs = self.uploads.get(&id).and_then(|open| open.inputs);
        // If the store lost a slice, sending the same witness again is the remedy. A failed span
        // is always made again.
        let is_repeated = |job: &JobRecord| {
            let is_same = job.witness.as_ref().is_some_and(|witness| witness.digest == digest);
            job.states(statement)
                && !is_spans(tenant)
                && (is_same || inputs.is_some_and(|it| job.made_of == MadeOf::Inputs(it)))
                && !matches!(&job.stage, Stage::Failed(f) if f.cause == Cause::WitnessLost)
        };
        let manifest = witness.as_ref().ok().map(|(_, manifest)| manifest.clone());
        let sent = WitnessRecord { digest, upload: id, manifest };
        if is_known && prior.is_withdrawn {
            self.keep_unchanged(tenant, batch, sent.clone());
        }
        if is_known || failed.as_ref().is_some_and(is_repeated) {
            self.abandon(id);
            return Ok(batch);
        }
        // An earlier version may have opened it.
        self.check_price(tenant, statement)?;

        self.note_repeat(tenant, batch, !prior.searched.is_empty() && !prior.is_withdrawn);
        let writes = vec![Write::Delete(key::upload(id))];
        let mut job = JobRecord::blank(Some(statement), self.now, allowance);
        (job.runs, job.witness) = (failed.map_or(0, |job| job.runs), Some(sent));
        job.made_of = inputs.map_or(MadeOf::Unknown, MadeOf::Inputs);
        let slices = witness.iter().flat_map(|(slices, _)| (0..).zip(slices));
        slices.clone().for_each(|(number, slice)| self.slice_stored(id, number, *slice));
        let OpenUpload { slices: early, has_stopped, .. } =
            self.uploads.remove(&id).expect("it is open");
        let runs = witness.is_ok() && self.runs_at_once(tenant, batch, statement);
        // The first run carries the early work on, if that was done on these very slices.
        let keeps_early = runs && !has_stopped && slices.map(|(_, slice)| slice).eq(early.values());
        if !keeps_early {
            self.pay_apart(id);
        }
        match witness {
            Ok(_) => {
                let (run, began) =
                    if keeps_early { (id, upload.began) } else { (self.fresh_id(), self.now) };
                let name = JobName { tenant: tenant.into(), batch, run };
                self.start_at(name, began, job, writes)?;
            }
            Err(failure) => {
                job.runs += 1;
                self.conclude(tenant, batch, job, Stage::Failed(failure), writes);
            }
        }
        Ok(batch)
    }

    /// Answers a submission from what is already known, if that is enough. Inputs take another
    /// batch's proof only once they have given its statement.
    fn needs_no_witness(
        &mut self,
        upload: &UploadRecord,
        prior: &Prior,
        may_adopt: bool,
    ) -> Result<bool, ApiError> {
        let UploadRecord { ref tenant, batch, statement, allowance, .. } = *upload;
        self.check_window(tenant, batch)?;
        if prior.generation != self.lineage(tenant).current() {
            return Err(moved_on());
        }
        let known = match batch < self.floor(tenant) {
            true => Some(prior.job.as_ref().ok_or_else(moved_on)?),
            false => self.tenant(tenant).jobs.get(&batch),
        };
        match known.map(|job| (&job.stage, job.states(statement))) {
            Some((Stage::Skipped, _)) => Err(conflict(batch, "is skipped, which is final")),
            Some((Stage::Live { .. } | Stage::Proved(_) | Stage::Spanned(_), true)) => Ok(true),
            Some((Stage::Live { .. } | Stage::Proved(_) | Stage::Spanned(_), false)) => {
                Err(conflict(batch, "belongs to another statement"))
            }
            Some((Stage::Failed(_), _)) | None if !may_adopt => Ok(false),
            Some((Stage::Failed(_), _)) | None => {
                let proof = self.earlier_proof(tenant, statement, prior)?;
                if proof.is_some() || self.live_twin(tenant, statement).is_some() {
                    self.check_workless(tenant)?;
                }
                let job = JobRecord::blank(Some(statement), self.now, allowance);
                Ok(proof
                    .map(|it| self.adopt_earlier(tenant, batch, job, it))
                    .transpose()?
                    .is_some())
            }
        }
    }

    pub(super) fn earlier_proof<'a>(
        &self,
        tenant: &str,
        statement: Statement,
        prior: &'a Prior,
    ) -> Result<Option<&'a Proved>, ApiError> {
        // After the search a batch may have been proved, archived, or given another statement.
        let is_stale = self.floor(tenant) != prior.floor
            || self.lineage(tenant).current() != prior.generation
            || self
                .stored_proofs(tenant, statement)
                .iter()
                .any(|it| !prior.searched.contains(&it.proof));
        match &prior.proof {
            Some(proof) if proof.statement() == statement => Ok(Some(proof)),
            None if !is_stale && prior.statement.is_none_or(|sought| sought == statement) => {
                Ok(None)
            }
            _ => Err(moved_on()),
        }
    }

    /// The tenant's open uploads, the stalest first.
    pub(super) fn uploads_of(&self, tenant: &str) -> Vec<(Id, &UploadRecord)> {
        let mut own: Vec<_> =
            self.uploads.iter().filter(|(_, u)| u.record.tenant == tenant).collect();
        own.sort_by_key(|(_, upload)| upload.touched);
        own.into_iter().map(|(&id, upload)| (id, &upload.record)).collect()
    }

    /// The same, as the tenant is shown them.
    pub fn open_uploads(&self, tenant: &str) -> Vec<api::OpenUpload> {
        let show = |(id, &UploadRecord { batch, statement, .. })| {
            let idle = self.now.saturating_sub(self.uploads[&id].touched) / SECOND;
            let expires_in_s = self.limits.upload_expiry.saturating_sub(idle);
            api::OpenUpload { id, batch, circuit: statement.circuit, expires_in_s }
        };
        self.uploads_of(tenant).into_iter().map(show).collect()
    }

    pub(super) fn uploads_for(&self, tenant: &str, batch: u64) -> Vec<Id> {
        let uploads = self.uploads_of(tenant).into_iter();
        uploads.filter(|(_, upload)| upload.batch == batch).map(|(id, _)| id).collect()
    }

    /// Ends an upload with no job. One that has ended already is left as it is.
    pub fn abandon(&mut self, upload: Id) {
        if self.uploads.remove(&upload).is_some() {
            self.pay_apart(upload);
            self.commit(vec![Write::Delete(key::upload(upload))]);
        }
    }

    /// The upload's id will never be that of a job's run, so its early steps get a run of their own.
    /// That has the same id. So if a restore makes both happen, a market sees one run, and pays once.
    fn pay_apart(&mut self, upload: Id) {
        self.drop_early(upload);
        self.events.push_back(Event::PaidApart(upload));
    }

    pub(super) fn drop_early(&mut self, upload: Id) {
        self.admitted.remove(&upload);
        self.uploads.entry(upload).and_modify(|it| it.has_stopped |= !it.slices.is_empty());
        self.events.push_back(Event::Abandoned(upload));
    }
}
