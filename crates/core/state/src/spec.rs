//! What the ledger asks of proving.

use std::sync::Arc;

use shardproof_circuit::Digest;
use shardproof_protocol::{Id, JobName};
use shardproof_prover::CutKey;

use crate::records::Calculated;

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
    /// The lots that it pays for. Only a run that is about to be recorded has any.
    pub calculated: Option<Arc<Calculated>>,
}
