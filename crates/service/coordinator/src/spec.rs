//! What the ledger asks of proving.

use std::sync::Arc;

use shardproof_circuit::Digest;
use shardproof_protocol::{Id, JobName};
use shardproof_prover::CutKey;

/// The circuit and the witnesses of one run.
#[derive(Clone)]
pub struct RunSpec {
    pub job: JobName,
    pub circuit: Digest,
    /// The digest of `key`.
    pub cut: Digest,
    pub key: Arc<CutKey>,
    pub witnesses: u8,
    pub upload: Id,
}
