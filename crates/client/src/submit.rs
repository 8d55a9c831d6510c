//! Submitting a batch.

use std::{path::Path, sync::Arc, time::Duration};

use shardproof_circuit::{Digest, Witness};
use shardproof_protocol::api::{ErrorCode, JobStatus, NewUpload, Submission};
use shardproof_prover::CutKey;
use shardproof_slicing::public_inputs;
use shardproof_verifier::format_public;

use crate::sliced::SlicedUpload;
use crate::{Client, Error, Slicing};

/// An upload is gone if it expired, or if it was acknowledged and that answer was lost.
const MAX_OPENINGS: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitOptions {
    pub slicing: Slicing,
    /// The job fails if it is not proved this long after it is acknowledged.
    pub deadline: Option<Duration>,
}

impl Client {
    /// Returns once the job and its witness are durable. A witness that breaks a gate gives a
    /// failed job, not an error. It is always safe to call again.
    pub async fn submit(
        &self,
        circuit: Digest,
        batch: u64,
        file: &Path,
        options: SubmitOptions,
    ) -> Result<JobStatus, Error> {
        let witness = Witness::open(file).map_err(|error| Error::file(file, error))?;
        let key = self.cut_key(circuit).await?;
        let public = public_inputs(&key, &witness).map_err(|error| Error::file(file, error))?;
        let deadline_s = options.deadline.map(|deadline| deadline.as_secs_f64().ceil() as u64);
        let new = NewUpload { batch, circuit, public: format_public(&public), deadline_s };
        let slicing = self.choose(options.slicing, circuit, &key).await?;
        let mut openings = 0;
        loop {
            openings += 1;
            let id = match self.transport.post("/v1/uploads", &new).await? {
                Submission::Job(job) => return Ok(job),
                Submission::Upload(upload) => upload.id,
            };
            let sent = match slicing {
                Slicing::Coordinator => self.send_plain(id, file).await,
                Slicing::Auto | Slicing::Client | Slicing::Direct => {
                    let upload = SlicedUpload::new(self, id, slicing);
                    upload.send(&new, key.clone(), witness.clone(), file).await
                }
            };
            match sent {
                Err(e) if e.code() == Some(ErrorCode::NotFound) && openings < MAX_OPENINGS => {}
                sent => return sent,
            }
        }
    }

    async fn choose(
        &self,
        asked: Slicing,
        circuit: Digest,
        key: &Arc<CutKey>,
    ) -> Result<Slicing, Error> {
        let witness_bytes = 32 * u64::from(key.witness_len);
        if asked == Slicing::Auto
            && Slicing::is_plain_quicker(witness_bytes, self.keys.missing_bytes(key).await?)
        {
            // The shards come down while the witness goes up, so they cost this batch nothing.
            self.prepare_in_background(circuit);
            return Ok(Slicing::Coordinator);
        }
        Ok(asked)
    }
}
