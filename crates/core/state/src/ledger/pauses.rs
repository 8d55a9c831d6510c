//! A circuit takes no new job while too many runs wait for data that the service has lost.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode};

use super::Ledger;
use crate::{keys, records::Statement};

/// What the runs of a circuit wait for.
#[derive(Default)]
pub struct Pause {
    /// Whether so many wait that it is paused.
    pub refuses_jobs: bool,
    /// Whether some workers may not work for it until its keys are mended.
    pub bars_workers: bool,
    /// One of its damaged keys.
    pub key: Option<Digest>,
    /// The batch and the statement of each run that waits for its witness.
    pub witnesses: BTreeSet<(u64, Digest)>,
}

/// By tenant and cut.
pub type Pauses = BTreeMap<(String, Digest), Pause>;

impl Ledger {
    /// These circuits are paused until the next call.
    pub fn pause(&mut self, pauses: Pauses) {
        self.pauses = pauses;
    }

    /// Whether the batch is proved or skipped, so that no witness can be sent for it.
    pub fn is_final(&self, tenant: &str, batch: u64) -> bool {
        self.tenants.get(tenant).is_some_and(|tenant| tenant.is_final(batch))
    }

    /// Whether a receipt would wait in vain for a later run of this batch. A tenant that is held
    /// back starts no run until receipts have come.
    pub fn gets_no_run(&self, tenant: &str, batch: u64) -> bool {
        self.is_final(tenant, batch) || self.is_held_back(tenant)
    }

    fn pause_of(&self, tenant: &str, circuit: Digest) -> Option<&Pause> {
        self.pauses.get(&(tenant.into(), self.cut(tenant, circuit)?.key))
    }

    /// The damaged key for which this circuit's jobs may lack workers.
    pub(super) fn barring_key(&self, tenant: &str, circuit: Digest) -> Option<String> {
        self.pause_of(tenant, circuit).filter(|it| it.bars_workers)?.key.map(keys::key)
    }

    /// A witness that a run waits for is let in, since that is what ends the pause.
    pub(super) fn check_pause(&self, tenant: &str, statement: Statement) -> Result<(), ApiError> {
        let Statement { circuit, digest, .. } = statement;
        let pause = self.pause_of(tenant, circuit).filter(|it| it.refuses_jobs);
        let Some(Pause { key, witnesses, .. }) = pause else { return Ok(()) };
        let why = match key {
            _ if witnesses.iter().any(|(_, awaited)| *awaited == digest) => return Ok(()),
            Some(key) => {
                format!("{}, which is damaged; register the circuit again", keys::key(*key))
            }
            None => {
                let batches = Vec::from_iter(witnesses.iter().map(|(batch, _)| batch));
                format!(
                    "the damaged witnesses of batches {batches:?}; submit those again under any \
                     batch numbers, or register the circuit with another chunk size"
                )
            }
        };
        let message = format!(
            "circuit {circuit} is paused, since too many of its runs cannot be checked for lies \
             without {why}"
        );
        Err(ApiError::new(ErrorCode::Unavailable, message).retry_after(10_000))
    }
}
