//! Submitting a batch.

use std::{path::Path, sync::Arc, time::Duration};

use reqwest::Method;
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, JobStatus, NewUpload, OpenUpload, Submission};
use shardproof_prover::CutKey;

use crate::batch::{Batch, MISTAPED};
use crate::sliced::SlicedUpload;
use crate::source::Source;
use crate::{Client, Error, Slicing};

/// An upload is gone if it expired, if it was acknowledged and that answer was lost, or if other
/// senders of the batch pushed it out. After so many, the next wait longer and longer, within the patience.
const QUICK_OPENINGS: u32 = 4;
const OPENING_PAUSE: Duration = Duration::from_millis(500);

/// How a batch is sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitOptions {
    /// Who cuts the witness into slices.
    pub slicing: Slicing,
    /// The job fails if it is not proved this long after it is acknowledged.
    pub deadline: Option<Duration>,
}

impl SubmitOptions {
    pub(crate) fn deadline_s(self) -> Option<u64> {
        self.deadline.map(|deadline| deadline.as_secs_f64().ceil() as u64)
    }
}

/// A batch that the service has acknowledged.
#[derive(Clone, Debug)]
pub struct Submitted {
    /// Where it stood then.
    pub job: JobStatus,
    /// The length of the slices or files that were sent, each counted once. It is zero if the
    /// service knew the statement.
    pub witness_bytes: u64,
}

impl Client {
    /// Submits a batch of one witness. See [`Self::submit_all`].
    pub async fn submit(
        &self,
        circuit: Digest,
        batch: u64,
        file: &Path,
        options: SubmitOptions,
    ) -> Result<JobStatus, Error> {
        Ok(self.submit_all(circuit, batch, &[file], options).await?.job)
    }

    /// Submits witnesses of one circuit, which get one proof together.
    ///
    /// Returns once the job and its witnesses are durable. A witness that breaks a gate gives a
    /// failed job, not an error. It is always safe to call again.
    pub async fn submit_all(
        &self,
        circuit: Digest,
        number: u64,
        files: &[impl AsRef<Path> + Sync],
        options: SubmitOptions,
    ) -> Result<Submitted, Error> {
        // First, since any call may take minutes, and the tenant may write its next witness meanwhile.
        let (files, generation) = tokio::try_join!(biased; Source::open_all(files), self.named())?;
        let key = self.likely_cut_key(circuit, files.len()).await?;
        let batch = Batch::open(&key, files).await?;
        self.send(circuit, (generation, number), batch, options).await
    }

    /// The tenant's uploads that have been neither submitted nor deleted, the stalest first.
    pub async fn open_uploads(&self) -> Result<Vec<OpenUpload>, Error> {
        self.transport.get("/v1/uploads").await
    }

    /// Deletes one of those, with its slices. One that is not open is left alone.
    pub async fn delete_upload(&self, id: Id) -> Result<(), Error> {
        let path = format!("/v1/uploads/{id}");
        self.transport
            .repeat(|| self.transport.once(Method::DELETE, &path, |it| it))
            .await
            .map(drop)
    }

    #[crate::boxed]
    pub(crate) async fn send(
        &self,
        circuit: Digest,
        (generation, number): (u64, u64),
        batch: Batch,
        options: SubmitOptions,
    ) -> Result<Submitted, Error> {
        let new = NewUpload {
            batch: number,
            circuit,
            witnesses: batch.count,
            public: batch.public.clone(),
            deadline_s: options.deadline_s(),
            // With any public input, its statement is a stand-in that no true batch has.
            uncalculated: batch.public.is_empty()
                && batch.calculated.as_ref().is_some_and(|it| it.witnesses.is_err()),
        };
        let (mut openings, mut retries) = (0, self.transport.retries());
        loop {
            openings += 1;
            let open =
                || self.change(generation, (Method::POST, "/v1/uploads"), |it| it.json(&new));
            let (current, mut opened) = tokio::join!(self.cut_key(circuit), open());
            let key = current?;
            // The circuit may have been registered again just now.
            if opened.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::NotFound)) {
                opened = open().await;
            }
            let upload = match opened? {
                Submission::Job(job) => return Ok(Submitted { job, witness_bytes: 0 }),
                Submission::Upload(upload) => upload,
            };
            batch.check_unchanged()?;
            let slicing = self.choose(options.slicing, circuit, &key, batch.bytes()).await?;
            let send = async {
                let is_auto = options.slicing == Slicing::Auto;
                if slicing == Slicing::Coordinator
                    && let Some(job) = self.send_plain(upload.id, &batch.files, is_auto).await?
                {
                    return Ok(Submitted { job, witness_bytes: batch.bytes() });
                }
                // The slices are the same wherever they are made, so it is still the same upload.
                SlicedUpload::new(self, &upload, slicing).send(circuit, key.clone(), &batch).await
            };
            match send.await {
                Err(gone) if gone.code() == Some(ErrorCode::NotFound) => {
                    if let Some(more) = u32::checked_sub(openings, QUICK_OPENINGS) {
                        let pause = (more + 1) * OPENING_PAUSE;
                        let busy = ApiError::new(ErrorCode::QueueFull, gone.to_string());
                        retries.after(busy.retry_after(pause.as_millis() as u64).into()).await?;
                    }
                }
                Err(Error::Input(why)) if why == MISTAPED => {
                    // The true witness may have another statement.
                    return self.delete_upload(upload.id).await.and(Err(Error::Input(why)));
                }
                sent => return sent.or_else(|error| batch.check_unchanged().and(Err(error))),
            }
        }
    }

    /// For a batch that is so many `bytes` long as it is.
    pub(crate) async fn choose(
        &self,
        asked: Slicing,
        circuit: Digest,
        key: &Arc<CutKey>,
        bytes: u64,
    ) -> Result<Slicing, Error> {
        if asked == Slicing::Auto
            && Slicing::is_plain_quicker(bytes, self.keys.missing_bytes(key).await?)
        {
            // The shards come down while the witness goes up, so they cost this batch nothing.
            self.prepare_in_background(circuit);
            return Ok(Slicing::Coordinator);
        }
        Ok(asked)
    }
}
