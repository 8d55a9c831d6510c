//! What the ledger asks of proving.

use std::sync::Arc;

use shardproof_digest::Digest;
use shardproof_protocol::{Id, JobName};
use shardproof_prover::CutKey;

use crate::keys;
use crate::records::{Statement, Stored};
use crate::time::Time;

/// The circuit and the witnesses of one run.
#[derive(Clone)]
pub struct RunSpec {
    /// Its tenant, batch and id.
    pub job: JobName,
    /// The id under which the circuit was registered.
    pub circuit: Digest,
    /// The digest of `key`.
    pub cut: Digest,
    /// The circuit, as it is cut into chunks.
    pub key: Arc<CutKey>,
    /// How many are proved together.
    pub witnesses: u16,
    /// The digest of the statement that it proves.
    pub statement: Digest,
    /// Whose folder holds the slices.
    pub upload: Id,
    /// The time whose price it is paid at: when its id was drawn. Only a run that is about to be
    /// recorded is sure to have it.
    pub began: Time,
}

/// What a live job reads from the blob store.
#[derive(Clone)]
pub struct JobInputs {
    /// What the job proves.
    pub statement: Statement,
    /// Its latest run.
    pub run: Id,
    /// Tells its witness from any other.
    pub witness: Digest,
    /// The folder of its witness.
    pub upload: Id,
    /// Where in that folder each slice is.
    pub manifest: Stored,
    pub(crate) cut: Digest,
    pub(crate) key: Option<Arc<CutKey>>,
}

impl JobInputs {
    /// Whether this blob is part of the witness.
    pub fn has_in_witness(&self, blob: &str) -> bool {
        blob.starts_with(&keys::upload(self.upload))
    }

    /// Whether it is that, or one of the keys.
    pub fn has(&self, blob: &str) -> bool {
        let chunks = self.key.iter().flat_map(|key| &key.chunks);
        let inputs = chunks.flat_map(|chunk| chunk.keys()).map(|(input, _)| input.digest);
        self.has_in_witness(blob) || inputs.chain([self.cut]).any(|it| keys::key(it) == blob)
    }
}
