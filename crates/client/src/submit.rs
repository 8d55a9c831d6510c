//! Submitting a batch.

use std::{fmt, path::Path, str::FromStr, time::Duration};

use shardproof_circuit::{Digest, Witness};
use shardproof_protocol::api::{ErrorCode, JobStatus, NewUpload, Submission};
use shardproof_slicing::public_inputs;
use shardproof_verifier::format_public;

use crate::sliced::SlicedUpload;
use crate::{Client, Error};

/// An upload is gone if it expired, or if it was acknowledged and that answer was lost.
const MAX_OPENINGS: u32 = 4;

/// Where a witness is sliced, and how it travels. `journal/witness-path.md` compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Slicing {
    /// Here, with slices sent through the coordinator.
    #[default]
    Client,
    /// Here, with slices sent straight to the blob store if it can be reached.
    Direct,
    /// In the coordinator, which is sent the .wtns file as it is.
    Coordinator,
}

impl Slicing {
    pub const ALL: [Self; 3] = [Self::Client, Self::Direct, Self::Coordinator];
}

impl fmt::Display for Slicing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Slicing {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = Self::ALL.into_iter().find(|slicing| slicing.to_string() == text);
        named.ok_or("one of client, direct and coordinator is expected")
    }
}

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
        let mut openings = 0;
        loop {
            openings += 1;
            let id = match self.transport.post("/v1/uploads", &new).await? {
                Submission::Job(job) => return Ok(job),
                Submission::Upload(upload) => upload.id,
            };
            let sent = match options.slicing {
                Slicing::Coordinator => self.send_plain(id, file).await,
                Slicing::Client | Slicing::Direct => {
                    let upload = SlicedUpload::new(self, id, options.slicing);
                    upload.send(&new, key.clone(), witness.clone(), file).await
                }
            };
            match sent {
                Err(e) if e.code() == Some(ErrorCode::NotFound) && openings < MAX_OPENINGS => {}
                sent => return sent,
            }
        }
    }
}
