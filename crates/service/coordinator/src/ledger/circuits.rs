//! Who has registered which circuit. An id keeps its first cut: another cut of the same file has another id.

use std::{collections::BTreeMap, sync::Arc};

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Id, JobName,
    api::{ApiError, ErrorCode},
};
use shardproof_prover::CutKey;

use super::{Event, Ledger};
use crate::{
    keys,
    records::{Cut, Statement, key, put},
    spec::RunSpec,
};

/// For each circuit whose key is not lost, that key's digest and the key.
pub type Circuits = BTreeMap<Digest, (Digest, Arc<CutKey>)>;

impl Ledger {
    /// `key` must be in the blob store, under the digest `cut`.
    pub fn add_circuit(
        &mut self,
        tenant: &str,
        circuit: Digest,
        cut: Digest,
        key: Arc<CutKey>,
    ) -> Result<(), ApiError> {
        self.may_add_circuit(tenant, circuit, key.max_bytes())?;
        let (cut, key) = self.circuits.entry(circuit).or_insert((cut, key)).clone();
        let record = Cut { key: cut, scheme: key.scheme(), log_chunk: key.log_chunk };
        self.tenant(tenant).circuits.insert(circuit, record);
        self.tenant(tenant).unarchived_circuits.insert(circuit);
        self.commit(vec![put(key::circuit(tenant, circuit), &record)]);
        self.events.push_back(Event::Registered { cut, key });
        Ok(())
    }

    /// The key of a circuit that the tenant has registered.
    pub fn circuit(&self, tenant: &str, circuit: Digest) -> Result<Arc<CutKey>, ApiError> {
        let cut = self.tenants.get(tenant).and_then(|tenant| tenant.circuits.get(&circuit));
        let cut = cut.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("circuit {circuit} is not registered"))
        })?;
        self.known_circuit(circuit).ok_or_else(|| {
            let blob = keys::key(cut.key);
            let message = format!(
                "the service has lost {blob}; register circuit {circuit} again, in chunks of 2^{}",
                cut.log_chunk
            );
            ApiError::new(ErrorCode::Unavailable, message).retry_after(10_000)
        })
    }

    /// How the circuit was cut for any tenant, even if its key is lost.
    pub fn cut(&self, circuit: Digest) -> Option<Cut> {
        self.tenants.values().find_map(|tenant| tenant.circuits.get(&circuit).copied())
    }

    /// An id whose only record cannot be read must not be given another key meanwhile.
    pub(super) fn check_cut_is_known(&self, circuit: Digest) -> Result<(), ApiError> {
        let is_unreadable = self.tenants.values().any(|t| t.unreadable_circuits.contains(&circuit));
        if is_unreadable && self.cut(circuit).is_none() {
            let message =
                format!("a record of circuit {circuit} cannot be read; the operator must mend it");
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }

    /// The key of a circuit that any tenant has registered.
    pub fn known_circuit(&self, circuit: Digest) -> Option<Arc<CutKey>> {
        self.circuits.get(&circuit).map(|(_, key)| key.clone())
    }

    /// Those of the tenant's whose keys are not lost.
    pub fn circuits(&self, tenant: &str) -> Vec<(Digest, Arc<CutKey>)> {
        let owned = self.tenants.get(tenant).into_iter().flat_map(|t| t.circuits.keys());
        owned.filter_map(|&id| Some((id, self.known_circuit(id)?))).collect()
    }

    pub(super) fn spec(
        &self,
        job: JobName,
        Statement { circuit, witnesses, .. }: Statement,
        upload: Id,
    ) -> Result<RunSpec, ApiError> {
        let key = self.circuit(&job.tenant, circuit)?;
        Ok(RunSpec { job, circuit, cut: self.circuits[&circuit].0, key, witnesses, upload })
    }
}
