//! The calls of an upload, from its opening to the acknowledgement.

mod mending;

use std::time::Duration;

use futures::future::Either;
use shardproof_digest::Digest;
use shardproof_protocol::{Id, api::JobStatus};
use shardproof_verifier::{Fr, format_public};

use super::{Leader, Result, earlier::searching, term_over, unavailable};
use crate::{
    keys::{self, SliceRef},
    ledger::{FinishedUpload, Ledger, Terms, UploadInfo},
    records::{FailureRecord, Manifest, Statement, Stored, encode},
    storing::StoredValue,
    time::Time,
};

/// What the opening of an upload comes to.
pub enum Opened {
    /// The statement is known, so the job is acknowledged and no witness is needed.
    Job(Box<JobStatus>),
    /// The witness is to be sent under this id.
    Upload(Id),
}

/// The end of an upload.
#[derive(Clone)]
pub enum Witness {
    /// One for each chunk and witness, all durable.
    Slices(Vec<SliceRef>),
    /// It could not be sliced. `digest` is that of what was sent.
    #[allow(missing_docs, reason = "the fields are named")]
    Bad { digest: Digest, failure: FailureRecord },
}

impl Leader {
    /// Opens an upload, unless the batch needs no witness.
    pub async fn open(
        &self,
        tenant: &str,
        batch: u64,
        statement: Statement,
        public: Vec<Fr>,
        terms: impl Into<Terms>,
    ) -> Result<Opened> {
        let (terms, named) = (terms.into(), self.named);
        self.check_generation(tenant, batch).await?;
        if self.witness_to_mend(tenant, batch, statement).await?.is_some() {
            let open = move |l: &mut Ledger, t: &str| {
                l.check_generation(t, batch, named)?;
                l.open_to_mend(t, batch, statement, terms)
            };
            let upload = self.change_then(tenant, open, |_, _, id| Ok(id)).await;
            return upload.provisional().map(Opened::Upload);
        }
        let or_job = move |l: &Ledger, t: &str, upload| match upload {
            Some(upload) => Ok(Either::Left(upload)),
            None => l.job(t, batch).map(Either::Right),
        };
        let opened = searching(|| async {
            let (prior, public) =
                (self.prior(tenant, batch, Some(statement)).await?, public.clone());
            let open = move |l: &mut Ledger, t: &str| {
                l.check_generation(t, batch, named)?;
                l.open(t, batch, statement, public, terms, &prior)
            };
            self.change_then(tenant, open, or_job).await.acknowledged_if_right().await
        });
        Ok(match opened.await? {
            Either::Left(upload) => Opened::Upload(upload),
            Either::Right(job) => Opened::Job(Box::new(self.found(tenant, job).await?.0)),
        })
    }

    /// Comes before any answer about an upload. It shows that we still led after its slices were
    /// stored or listed, so no successor has stored others unseen, and each will find these.
    /// Returns whether the answer may name those slices.
    pub async fn confirm_upload(&self, tenant: &str, id: Id, has_slices: bool) -> Result<bool> {
        let tenant = tenant.to_owned();
        let confirm = move |l: &mut Ledger| match has_slices {
            true => l.promise(&tenant, id),
            false => l.upload(&tenant, id).and(Ok(true)),
        };
        self.call(|core| core.ledger(confirm)).await.provisional()?
    }

    /// Only a refusal waits for the metadata store. A deposed leader does no harm by storing slices.
    pub async fn upload(&self, tenant: &str, id: Id) -> Result<UploadInfo> {
        let name = tenant.to_owned();
        let touch = move |l: &mut Ledger| l.touch(&name, id).and_then(|_| l.upload(&name, id));
        match self.peek(|driver| driver.core.ledger(touch)).await? {
            Ok(upload) => Ok(upload),
            Err(_) => self.read(tenant, move |l, t| l.upload(t, id)).await.provisional(),
        }
    }

    /// See [`Ledger::count_pack`]. As with [`Self::upload`], only a refusal waits.
    pub async fn count_pack(&self, tenant: &str, id: Id, bytes: u64, url: Duration) -> Result<()> {
        let (name, life) = (tenant.to_owned(), url.as_micros() as Time);
        let count = move |l: &mut Ledger| l.count_pack(&name, id, bytes, life);
        match self.peek(|driver| driver.core.ledger(count)).await? {
            Err(refusal) => self.confirm_term().await.and(Err(refusal)),
            counted => counted,
        }
    }

    /// As [`Self::slices_stored`], for so many `bytes` of a pack that is still being filled. Returns
    /// whether the tenant may store them.
    pub async fn offer_slices(
        &self,
        tenant: &str,
        id: Id,
        bytes: u64,
        slices: Vec<(u32, SliceRef)>,
    ) -> bool {
        let tenant = tenant.to_owned();
        let offer = move |l: &mut Ledger| {
            l.count_part(&tenant, id, bytes)?;
            slices.into_iter().for_each(|(number, slice)| l.slice_stored(id, number, slice));
            Ok(())
        };
        self.peek(|driver| driver.core.ledger(offer)).await.flatten().is_ok()
    }

    /// These slices, each with its number, can be read. A chunk can start when all of its own can.
    pub async fn slices_stored(&self, upload: Id, slices: Vec<(u32, SliceRef)>) {
        let add = move |l: &mut Ledger| {
            slices.into_iter().for_each(|(number, slice)| l.slice_stored(upload, number, slice))
        };
        self.tell(|driver| driver.core.ledger(add)).await;
    }

    /// Ends an upload with no job, so that its tenant opens another.
    pub async fn abandon(&self, upload: Id) -> Result<()> {
        self.call(move |core| core.ledger(|l| l.abandon(upload))).await.provisional()
    }

    /// Acknowledges a job.
    #[shardproof_store::boxed]
    pub async fn submit(
        &self,
        tenant: &str,
        id: Id,
        public: Vec<Fr>,
        witness: Witness,
    ) -> Result<JobStatus> {
        searching(|| self.submit_once(tenant, id, public.clone(), witness.clone())).await
    }

    async fn submit_once(
        &self,
        tenant: &str,
        id: Id,
        public: Vec<Fr>,
        witness: Witness,
    ) -> Result<JobStatus> {
        let Ok(upload) = self.peek_ledger(tenant, move |l, t| l.upload(t, id)).await else {
            let repeated =
                move |ledger: &mut Ledger, tenant: &str| match ledger.submitted(tenant, id) {
                    Some(batch) => Ok(batch),
                    None => ledger.upload(tenant, id).and(Err(term_over())),
                };
            return self.change(tenant, repeated).await;
        };
        // Before the manifest is saved: each other statement would get one of its own.
        upload.statement.check_public(&public)?;
        let save = async {
            Ok(match witness {
                Witness::Bad { digest, failure } => (digest, Err(failure)),
                Witness::Slices(slices) => {
                    let (public, log_chunk) = (format_public(&public), upload.key.log_chunk);
                    let manifest = Manifest { public, log_chunk, slices };
                    if let (_, Some((_, blob))) = Stored::name(keys::UPLOADS, &manifest) {
                        // The ledger has the last word on a submission.
                        let _ = self
                            .count_pack(tenant, id, 2 * blob.len() as u64, Duration::ZERO)
                            .await;
                    }
                    let digests = Vec::from_iter(manifest.slices.iter().map(|slice| slice.digest));
                    let digest = Digest::of(&encode(&digests));
                    let job = self.witness_to_mend(tenant, upload.batch, upload.statement).await?;
                    // Another witness of a live job's statement changes nothing, as at any other time.
                    if let Some(job) = job.filter(|job| job.witness == digest) {
                        self.mend_witness(job, id, &manifest).await?;
                    }
                    let stored =
                        Stored::save(&self.resources.blobs, &keys::upload(id), &manifest).await;
                    (digest, Ok((manifest.slices, stored.map_err(unavailable)?)))
                }
            })
        };
        let prior = self.prior(tenant, upload.batch, Some(upload.statement));
        let ((digest, witness), prior) = futures::try_join!(save, prior)?;
        let submission = FinishedUpload { public, digest, witness };
        self.change(tenant, move |l, t| l.submit(t, id, submission, &prior)).await
    }
}
