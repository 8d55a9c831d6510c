//! From a tenant's first call to the acknowledgement.

use std::{collections::BTreeSet, sync::Arc};

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Id,
    api::{ApiError, ErrorCode, Failure, FailureCode, JobStatus},
};
use shardproof_prover::CutKey;
use shardproof_store::Write;
use shardproof_verifier::Fr;

use super::{Core, SECOND, Time, ledger::conflict, views::status_of, warming::Circuit};
use crate::records::{
    Cut, JobRecord, SliceRef, Stage, Statement, Stored, UploadRecord, WitnessRecord, key, put,
};
use crate::{keys, proofs::Proved};

/// Opening one more for the same batch abandons the stalest.
const UPLOADS_PER_BATCH: usize = 3;
const LEFTOVER_UPLOADS: usize = 32;

pub struct Upload {
    pub record: UploadRecord,
    pub touched: Time,
}

impl Upload {
    pub fn new(now: Time, record: UploadRecord) -> Self {
        Self { record, touched: now }
    }
}

pub enum Opened {
    /// The statement is known, so the job is acknowledged and no witness is needed.
    Job(Box<JobStatus>),
    Upload(Id),
}

#[derive(Clone)]
pub struct UploadInfo {
    pub batch: u64,
    pub circuit: Digest,
    pub key: Arc<CutKey>,
}

/// What the archive says of a call's batch and statement.
#[derive(Clone, Debug, Default)]
pub struct Prior {
    /// The tenant's [`Core::floor`] before the archive was read.
    pub floor: u64,
    pub job: Option<JobRecord>,
    /// The stored proofs of the statement that were searched, and the first that verifies.
    pub searched: Vec<Stored>,
    pub proof: Option<Proved>,
}

/// A finished upload.
pub struct Submission {
    pub public: Vec<Fr>,
    /// Tells one witness from another.
    pub digest: Digest,
    /// The slices, all durable, and their saved `Manifest`; or why there are none.
    pub witness: Result<(Vec<SliceRef>, Stored), Failure>,
}

fn bad_request(message: String) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, message)
}

fn archive_moved() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "a batch was proved or archived during the call")
        .retry_after(0)
}

impl Core {
    /// `stored` is the digest under which `key` is in the blob store. A circuit keeps its first key.
    pub fn add_circuit(
        &mut self,
        tenant: &str,
        circuit: Digest,
        stored: Digest,
        key: Arc<CutKey>,
    ) -> Result<(), ApiError> {
        self.may_add_circuit(tenant, circuit, key.gates)?;
        let known = self.circuits.entry(circuit).or_insert_with(|| Circuit::new(stored, key));
        known.used = Some(self.now);
        let cut = Cut { key: known.stored, log_chunk: known.key.log_chunk };
        self.tenant(tenant).circuits.insert(circuit, cut);
        self.commit(vec![put(key::circuit(tenant, circuit), &cut)]);
        Ok(())
    }

    pub fn circuit(&self, tenant: &str, circuit: Digest) -> Result<Arc<CutKey>, ApiError> {
        let cut =
            self.tenants.get(tenant).and_then(|t| t.circuits.get(&circuit)).ok_or_else(|| {
                ApiError::new(ErrorCode::NotFound, format!("circuit {circuit} is not registered"))
            })?;
        self.known_circuit(circuit).ok_or_else(|| {
            let blob = keys::key(cut.key);
            let message = format!("the service has lost {blob}; register circuit {circuit} again");
            ApiError::new(ErrorCode::Unavailable, message).retry_after(10_000)
        })
    }

    /// How the circuit was cut for any tenant, even if its key is lost.
    pub fn cut(&self, circuit: Digest) -> Option<Cut> {
        self.tenants.values().find_map(|tenant| tenant.circuits.get(&circuit).copied())
    }

    pub fn known_circuit(&self, circuit: Digest) -> Option<Arc<CutKey>> {
        self.circuits.get(&circuit).map(|known| known.key.clone())
    }

    pub fn circuits(&self, tenant: &str) -> Vec<(Digest, Arc<CutKey>)> {
        let owned = self.tenants.get(tenant).into_iter().flat_map(|t| t.circuits.keys());
        owned.filter_map(|id| Some((*id, self.circuits.get(id)?.key.clone()))).collect()
    }

    pub fn log_chunk_for(&self, gates: u64) -> u8 {
        self.policy.log_chunk(gates, self.fleet.connected().count())
    }

    /// The tenant's first batch that is not archived.
    pub fn floor(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).map_or(0, |ledger| ledger.floor)
    }

    pub fn open(
        &mut self,
        tenant: &str,
        batch: u64,
        circuit: Digest,
        public: Vec<Fr>,
        deadline_s: Option<u64>,
        prior: &Prior,
    ) -> Result<Opened, ApiError> {
        let expected = self.circuit(tenant, circuit)?.verifying.public_inputs;
        if public.len() != expected {
            let got = public.len();
            return Err(bad_request(format!(
                "the circuit has {expected} public inputs, not {got}"
            )));
        }
        let allowance = deadline_s.unwrap_or(u64::MAX).min(self.policy.deadline) * SECOND;
        let statement = Statement::new(circuit, &public);
        let record = UploadRecord { tenant: tenant.into(), batch, statement, allowance };
        if let Some(status) = self.without_witness(&record, prior)? {
            return Ok(Opened::Job(Box::new(status)));
        }
        self.check_queue(tenant, batch)?;
        if self.check_room(tenant, circuit).is_err() {
            self.abandon_leftovers(tenant, 0);
            // As with the queue, later batches must not keep out the one that they wait for.
            if batch != self.next_batch(tenant) {
                self.check_room(tenant, circuit)?;
            }
        }

        let rivals = self
            .uploads
            .iter()
            .filter(|(_, u)| u.record.tenant == tenant && u.record.batch == batch);
        if rivals.clone().count() >= UPLOADS_PER_BATCH {
            let stalest = rivals.min_by_key(|(_, upload)| upload.touched).map(|(&id, _)| id);
            self.abandon(stalest.expect("there are rivals"));
        }
        self.abandon_leftovers(tenant, LEFTOVER_UPLOADS);
        let id = self.fresh_id();
        self.commit(vec![put(key::upload(id), &record)]);
        self.start_early(id, &record, public);
        self.uploads.insert(id, Upload::new(self.now, record));
        Ok(Opened::Upload(id))
    }

    pub fn upload(&mut self, tenant: &str, id: Id) -> Result<UploadInfo, ApiError> {
        let UploadRecord { batch, statement, .. } = self.open_upload(tenant, id)?;
        let circuit = statement.circuit;
        Ok(UploadInfo { batch, circuit, key: self.circuit(tenant, circuit)? })
    }

    fn open_upload(&mut self, tenant: &str, id: Id) -> Result<UploadRecord, ApiError> {
        let upload = self.uploads.get_mut(&id).filter(|upload| upload.record.tenant == tenant);
        let upload = upload.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("upload {id} is not open; open another"))
        })?;
        upload.touched = self.now;
        Ok(upload.record.clone())
    }

    /// The job that this upload has already become, if any.
    pub fn submitted(&self, tenant: &str, id: Id) -> Option<JobStatus> {
        let from_upload = |job: &JobRecord| job.witness.as_ref().is_some_and(|w| w.upload == id);
        let (&batch, _) =
            self.tenants.get(tenant)?.jobs.iter().find(|(_, job)| from_upload(job))?;
        self.status(tenant, batch).ok()
    }

    pub fn submit(
        &mut self,
        tenant: &str,
        id: Id,
        submission: Submission,
        prior: &Prior,
    ) -> Result<JobStatus, ApiError> {
        if let Some(status) = self.submitted(tenant, id) {
            return Ok(status);
        }
        let upload = self.open_upload(tenant, id)?;
        let UploadRecord { batch, statement, allowance, .. } = upload;
        let Submission { public, digest, witness } = submission;
        if Statement::new(statement.circuit, &public) != statement {
            return Err(bad_request("the public inputs are not those of the upload".into()));
        }
        let chunks = self.circuit(tenant, statement.circuit)?.chunks.len();
        if witness.as_ref().is_ok_and(|(slices, _)| slices.len() != chunks) {
            return Err(bad_request(format!("the circuit needs {chunks} slices")));
        }
        let known = self.without_witness(&upload, prior)?;
        let failed = self.tenant(tenant).jobs.get(&batch).cloned();
        let same_witness =
            |job: &JobRecord| job.witness.as_ref().is_some_and(|w| w.digest == digest);
        // If the store lost a slice, sending the same witness again is the remedy.
        let lost = |job: &JobRecord| matches!(&job.stage, Stage::Failed(f) if f.code == FailureCode::WitnessLost);
        if known.is_some()
            || failed.as_ref().is_some_and(|j| j.states(statement) && same_witness(j) && !lost(j))
        {
            self.abandon(id);
            return known.map_or_else(|| self.status(tenant, batch), Ok);
        }

        self.uploads.remove(&id);
        let writes = vec![Write::Delete(key::upload(id))];
        let mut job = self.blank_job(Some(statement), allowance);
        job.tries = failed.map_or(0, |job| job.tries);
        let manifest = witness.as_ref().ok().map(|(_, manifest)| manifest.clone());
        job.witness = Some(WitnessRecord { digest, upload: id, manifest });
        match witness {
            Ok((slices, _)) => {
                let run = self.keep_early(id, slices);
                self.start_try(tenant, batch, job, run, writes)?;
            }
            Err(failure) => {
                self.release(id);
                self.counts.failures += 1;
                job.tries += 1;
                self.conclude(tenant, batch, job, Stage::Failed(failure), writes);
            }
        }
        self.status(tenant, batch)
    }

    /// Answers a submission from what is already known, if that is enough.
    fn without_witness(
        &mut self,
        upload: &UploadRecord,
        prior: &Prior,
    ) -> Result<Option<JobStatus>, ApiError> {
        let UploadRecord { ref tenant, batch, statement, allowance } = *upload;
        let ledger = self.tenant(tenant);
        ledger.check_window(batch)?;
        let archived = batch < ledger.floor;
        let known = match archived {
            true => Some(prior.job.as_ref().ok_or_else(archive_moved)?),
            false => ledger.jobs.get(&batch),
        };
        match known.map(|job| (&job.stage, job)) {
            Some((Stage::Skipped, _)) => Err(conflict(batch, "is skipped, which is final")),
            Some((Stage::Live { .. } | Stage::Proved(_), job)) if !job.states(statement) => {
                Err(conflict(batch, "belongs to another statement"))
            }
            Some((_, job)) if archived => Ok(Some(status_of(tenant, batch, job, u64::MAX))),
            Some((Stage::Live { .. } | Stage::Proved(_), _)) => {
                self.status(tenant, batch).map(Some)
            }
            Some((Stage::Failed(_), _)) | None => {
                let Some(proof) = self.earlier_proof(tenant, statement, prior)? else {
                    return Ok(None);
                };
                self.adopt(tenant, batch, self.blank_job(Some(statement), allowance), proof);
                self.status(tenant, batch).map(Some)
            }
        }
    }

    pub(super) fn earlier_proof<'a>(
        &self,
        tenant: &str,
        statement: Statement,
        prior: &'a Prior,
    ) -> Result<Option<&'a Proved>, ApiError> {
        // A batch may have been proved, or have left the core, after the search.
        let is_stale = self.floor(tenant) != prior.floor
            || self.stored_proofs(tenant, statement).iter().any(|s| !prior.searched.contains(s));
        match &prior.proof {
            None if is_stale => Err(archive_moved()),
            proof => Ok(proof.as_ref()),
        }
    }

    /// The first unpublished batch is always let in, or a queue full of later ones would jam.
    pub(super) fn check_queue(&mut self, tenant: &str, batch: u64) -> Result<(), ApiError> {
        let uploads = self.uploads.values().filter(|upload| upload.record.tenant == tenant);
        let mut queue: BTreeSet<_> = uploads.map(|upload| upload.record.batch).collect();
        let limit = self.policy.queue_limit;
        let ledger = self.tenant(tenant);
        queue.retain(|&batch| !ledger.is_final(batch));
        queue.extend(ledger.live().map(|(batch, _)| batch));
        if queue.len() < limit || queue.contains(&batch) || batch == ledger.next_batch {
            return Ok(());
        }
        let took = |job: &JobRecord| job.finished_at?.checked_sub(job.acknowledged_at);
        let wait =
            ledger.jobs.values().rev().find_map(took).unwrap_or(SECOND) / limit.max(1) as u64;
        let message = format!("{limit} batches are unfinished, which is the limit");
        Err(ApiError::new(ErrorCode::QueueFull, message)
            .retry_after((wait / 1000).clamp(200, 30_000)))
    }

    /// An upload whose batch has become final is outside the queue, and needs a bound of its own.
    fn abandon_leftovers(&mut self, tenant: &str, keep: usize) {
        let ledger = &self.tenants[tenant];
        let is_leftover =
            |record: &UploadRecord| record.tenant == tenant && ledger.is_final(record.batch);
        let leftovers = self.uploads.iter().filter(|(_, upload)| is_leftover(&upload.record));
        let mut leftovers: Vec<_> = leftovers.map(|(&id, upload)| (upload.touched, id)).collect();
        leftovers.sort_unstable();
        for (_, id) in leftovers.into_iter().rev().skip(keep) {
            self.abandon(id);
        }
    }

    pub(super) fn abandon(&mut self, upload: Id) {
        self.uploads.remove(&upload);
        self.release(upload);
        self.commit(vec![Write::Delete(key::upload(upload))]);
    }
}
