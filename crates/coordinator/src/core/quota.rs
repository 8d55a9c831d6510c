//! How much of the blob store one tenant may take.
//!
//! Keys and witnesses count at the most that they could take. That is known before a byte is
//! stored, and follows from the records, so there is no count to keep or to recover.

use shardproof_circuit::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_prover::CutKey;

use super::Core;

const CIRCUITS_PER_TENANT: usize = 64;

impl Core {
    pub fn may_add_circuit(
        &mut self,
        tenant: &str,
        circuit: Digest,
        gates: u64,
    ) -> Result<(), ApiError> {
        let circuits = &self.tenant(tenant).circuits;
        if circuits.contains_key(&circuit) {
            return Ok(());
        }
        if circuits.len() >= CIRCUITS_PER_TENANT {
            let message = format!("a tenant may register {CIRCUITS_PER_TENANT} circuits");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        self.check_quota(
            tenant,
            "this circuit's keys",
            CutKey::max_key_bytes(gates),
            ErrorCode::Forbidden,
        )
    }

    /// Whether one more witness fits. If jobs are live, they will make room by themselves.
    pub(super) fn check_room(&self, tenant: &str, circuit: Digest) -> Result<(), ApiError> {
        let is_busy = self.tenants[tenant].live().next().is_some();
        let code = if is_busy { ErrorCode::QueueFull } else { ErrorCode::Forbidden };
        self.check_quota(tenant, "this witness", self.witness_bytes(circuit), code)
    }

    fn check_quota(
        &self,
        tenant: &str,
        what: &str,
        bytes: u64,
        code: ErrorCode,
    ) -> Result<(), ApiError> {
        let (used, quota) = (self.stored_bytes(tenant), self.policy.storage_quota_mib);
        if used + bytes <= u64::from(quota) << 20 {
            return Ok(());
        }
        let [used, more] = [used, bytes].map(|bytes| bytes.div_ceil(1 << 20));
        let message = format!(
            "{what} may take {more} MiB, and {used} of the tenant's {quota} MiB are taken: finish \
             or skip earlier batches, or ask the operator for a larger --storage-quota-mib"
        );
        let error = ApiError::new(code, message);
        Err(if code.is_transient() { error.retry_after(1000) } else { error })
    }

    fn stored_bytes(&self, tenant: &str) -> u64 {
        let ledger = &self.tenants[tenant];
        let keys = ledger.circuits.keys().filter_map(|id| self.circuits.get(id));
        let jobs = ledger.jobs.range(ledger.next_batch..).map(|(_, job)| job);
        let kept = jobs.filter(|job| job.witness.as_ref().is_some_and(|w| w.manifest.is_some()));
        let uploads = self.uploads.values().filter(|upload| upload.record.tenant == tenant);
        let witnesses = uploads
            .map(|upload| upload.record.statement)
            .chain(kept.filter_map(|job| job.statement));
        let witnesses = witnesses.map(|statement| self.witness_bytes(statement.circuit));
        keys.map(|circuit| CutKey::max_key_bytes(circuit.key.gates)).chain(witnesses).sum()
    }

    fn witness_bytes(&self, circuit: Digest) -> u64 {
        let key = self.circuits.get(&circuit).map(|circuit| &circuit.key);
        key.map_or(0, |key| key.max_witness_bytes())
    }
}
