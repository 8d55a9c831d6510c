//! The two ends of an upload: opening it, and handing it to the leader as a job.

use shardproof_coordinator::{
    Leader, Opened, Witness,
    keys::slice_origin,
    ledger::{Terms, UploadInfo},
    records::{Cause, FailureRecord, Statement},
};
use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ApiError, ErrorCode, Flaw, JobState, JobStatus, NewUpload, SlicedSubmission, SlicedWitness,
    Submission,
};
use shardproof_verifier::{Fr, parse_public};

use super::unstated::Unstated;
use super::upload::Upload;
use super::{Intake, bad_request, sources};

/// The reason is the tenant's own text, and it is kept with the job. Six cells of full size fit.
const MAX_REASON_CHARS: usize = 700;
/// A call with more public inputs does not wait for a full leader, since it holds memory that its
/// tenant's earlier batches need.
const MOST_HELD_INPUTS: usize = 1024;

impl Intake {
    /// Gives an upload, or the job if it needs no witness.
    #[shardproof_store::boxed]
    pub async fn open_upload(
        &self,
        leader: Leader,
        tenant: &str,
        new: NewUpload,
    ) -> Result<Submission, ApiError> {
        if new.public.len() <= MOST_HELD_INPUTS {
            leader.await_room(tenant, new.batch).await?;
        }
        let key = leader.circuit_to_use(tenant, new.circuit).await?;
        if let Some(unstated) = Unstated::if_unreduced(&new, &key) {
            return self.fail_unstated(&leader, tenant, key, unstated).await.map(Submission::Job);
        }
        let public = parse_public(&new.public).map_err(bad_request)?;
        let (batch, statement) = (new.batch, Statement::new(new.circuit, new.witnesses, &public));
        let info = UploadInfo { batch, statement, key };
        let terms = Terms { is_uncalculated: new.uncalculated, ..new.deadline_s.into() };
        let id = match self.open_under(&leader, tenant, &info, public, terms).await? {
            Opened::Job(job) => return Ok(Submission::Job(*job)),
            Opened::Upload(id) => id,
        };
        let upload = self.track(leader, tenant, id, info);
        let _ = (upload.progress.recovered.set(()), upload.progress.recovered_granted.set(()));
        Ok(Submission::Upload(upload.status()))
    }

    /// A circuit outlives the setup under which it was registered. It then takes nothing new, but a
    /// batch that was acknowledged is still answered for.
    pub(super) async fn open_under(
        &self,
        leader: &Leader,
        tenant: &str,
        &UploadInfo { batch, statement, ref key }: &UploadInfo,
        public: Vec<Fr>,
        terms: Terms,
    ) -> Result<Opened, ApiError> {
        let Err(retired) = self.registrar.setups.vouch_for(key).await else {
            return leader.open(tenant, batch, statement, public, terms).await;
        };
        let is_repeated = |job: &JobStatus| {
            job.statement == Some(statement.digest)
                && !matches!(job.state, JobState::Failed | JobState::Skipped)
        };
        match leader.job(tenant, batch).await {
            Ok(job) if is_repeated(&job) => Ok(Opened::Job(job.into())),
            Err(error) if error.code.is_transient() => Err(error),
            _ => Err(retired),
        }
    }

    /// The tenant's open upload, whichever coordinator opened it.
    pub async fn upload(&self, tenant: &str, id: Id) -> Result<Upload, ApiError> {
        let leader = self.node.leader()?;
        let info = leader.upload(tenant, id).await?;
        let upload = self.track(leader, tenant, id, info);
        // Every call waits, or a slice could be stored again in a pack that rivals its first.
        upload.progress.recovered.get_or_try_init(|| upload.recover()).await?;
        Ok(upload)
    }

    pub(super) fn track(&self, leader: Leader, tenant: &str, id: Id, info: UploadInfo) -> Upload {
        let UploadInfo { batch, statement: Statement { circuit, witnesses, .. }, key } = info;
        let progress = self.progress(tenant, id, batch, key.log_chunk, leader.epoch);
        let (blobs, allowance) = (self.node.blobs().clone(), self.allowances.of(tenant));
        Upload {
            id,
            tenant: tenant.into(),
            batch,
            circuit,
            witnesses,
            key,
            leader,
            blobs,
            allowance,
            window: self.window.clone(),
            progress,
        }
    }

    /// Ends an upload whose slices have all been sent. The answer is the acknowledgement.
    #[shardproof_store::boxed]
    pub async fn submit_sliced(
        &self,
        upload: &Upload,
        SlicedSubmission { public, witness }: SlicedSubmission,
    ) -> Result<JobStatus, ApiError> {
        self.submit(upload, parse_public(&public).map_err(bad_request)?, witness).await
    }

    /// Fills and submits an upload that nobody is told of. Nobody could resume or delete it, so it
    /// is abandoned if this fails or is dropped.
    pub(super) async fn fill_unseen<F: Future<Output = Result<SlicedWitness, ApiError>>>(
        &self,
        upload: Upload,
        public: Vec<Fr>,
        fill: impl FnOnce(Upload) -> F,
    ) -> Result<JobStatus, ApiError> {
        self.forget(upload.id);
        let work = async { self.submit(&upload, public, fill(upload.clone()).await?).await };
        super::unseen::attend(&upload, work).await.map_err(pushed_out)
    }

    /// The one way to an acknowledgement, and it leads past every slice being durable.
    pub(super) async fn submit(
        &self,
        upload: &Upload,
        public: Vec<Fr>,
        witness: SlicedWitness,
    ) -> Result<JobStatus, ApiError> {
        let witness = match witness {
            SlicedWitness::Slices(names) => {
                let slices = upload.slices();
                let all = (0..slices as u32).map(|number| slice_origin(number, upload.witnesses));
                if !names.iter().map(|name| (name.chunk, name.witness)).eq(all) {
                    return Err(bad_request(format!("name all {slices} slices, in order")));
                }
                Witness::Slices(upload.confirm(&names).await?)
            }
            SlicedWitness::Bad { digest, witness, flaw } => {
                Witness::Bad { digest, failure: explain(upload, witness, flaw).await? }
            }
        };
        let job = upload.leader.submit(&upload.tenant, upload.id, public, witness).await?;
        self.forget(upload.id);
        Ok(job)
    }
}

/// For a call that names no upload. Its own was ended, and the next try is told if that is for good.
pub(super) fn pushed_out(error: ApiError) -> ApiError {
    let message = "a rewind or other uploads for the batch ended this call's upload; call again";
    match error.code {
        ErrorCode::NotFound => ApiError::new(ErrorCode::Unavailable, message).retry_after(200),
        _ => error,
    }
}

/// What is kept of a tenant's own words. It is cut between two of them, so never within a number.
fn printable(reason: &str) -> String {
    let mut chars = reason.chars().filter(|c| !c.is_control());
    let kept: String = chars.by_ref().take(MAX_REASON_CHARS).collect();
    match chars.next() {
        None => kept,
        Some(_) => format!("{} ...", kept.rsplit_once(' ').unwrap_or_default().0),
    }
}

async fn explain(upload: &Upload, witness: u16, flaw: Flaw) -> Result<FailureRecord, ApiError> {
    upload.check_witness(witness)?;
    let numbered = (upload.witnesses > 1).then(|| format!("witness {witness}"));
    Ok(match flaw {
        Flaw::Unsatisfied { gate, index, reason } => {
            let (relation, index) = (&upload.key.verifying.relation, index.unwrap_or(0).into());
            let constraint =
                sources::constraint(&upload.blobs, upload.circuit, gate, index, relation)
                    .await
                    .map_err(super::store_error)?;
            let source = constraint.map(|number| format!(", from constraint {number} of the R1CS"));
            let detail = reason.map(|reason| format!(": {}", printable(&reason)));
            let (source, detail) = (source.unwrap_or_default(), detail.unwrap_or_default());
            let which = numbered.as_deref().unwrap_or("the witness");
            let reason = format!("{which} does not satisfy gate {gate}{source}{detail}");
            Cause::UnsatisfiedWitness.with(reason)
        }
        Flaw::Malformed { reason } => malformed(witness, upload.witnesses, &reason),
        Flaw::Uncalculated { reason } => uncalculated(witness, upload.witnesses, &reason),
    })
}

/// The failure of a batch of so many `witnesses`, one of which cannot be read.
pub(super) fn malformed(witness: u16, witnesses: u16, reason: &str) -> FailureRecord {
    let which = (witnesses > 1).then(|| format!("witness {witness}: "));
    Cause::MalformedWitness.with(which.unwrap_or_default() + &printable(reason))
}

/// The same for a batch of `inputs`, one of which gives no witness.
pub(super) fn uncalculated(input: u16, inputs: u16, reason: &str) -> FailureRecord {
    let which = (inputs > 1).then(|| format!("input {input}: "));
    Cause::CalculatorFailed.with(which.unwrap_or_default() + &printable(reason))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_reason_is_never_cut_within_a_number() {
        let number = (-Fr::from(1)).to_string();
        for indent in 0..number.len() + 2 {
            let kept = printable(&("x".repeat(indent) + &format!(" {number},").repeat(20)));
            assert!(kept.ends_with(&format!(" {number}, ...")), "{kept}");
            assert!(kept.len() < MAX_REASON_CHARS + 4);
        }
    }
}
