//! Which calculator each circuit has.

use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode};

use super::Ledger;
use crate::records::{CalculatorRecord, put};

impl Ledger {
    /// That of a circuit which the tenant has registered.
    pub fn calculator(&self, tenant: &str, circuit: Digest) -> Result<CalculatorRecord, ApiError> {
        self.circuit(tenant, circuit)?;
        self.tenants[tenant].calculators.get(&circuit).copied().ok_or_else(|| {
            let message = format!(
                "circuit {circuit} has no calculator: register it again with circom's .wasm file \
                 (`register --calculator`)"
            );
            ApiError::new(ErrorCode::NotFound, message)
        })
    }

    /// Every tenant's, each with that tenant's name.
    pub fn calculators(&self) -> Vec<(String, CalculatorRecord)> {
        let all = self.tenants.iter().flat_map(|(name, tenant)| {
            tenant.calculators.values().map(move |&record| (name.clone(), record))
        });
        all.collect()
    }

    /// Refuses a new batch that no upload would be opened for, before its witnesses are calculated.
    pub fn may_calculate(&self, tenant: &str, batch: u64) -> Result<(), ApiError> {
        self.check_window(tenant, batch)?;
        self.job(tenant, batch).map(drop).or_else(|_| self.check_queue(tenant, batch))
    }

    /// Names the folder for a calculator that is about to be stored. A tenant has one at a time.
    pub fn begin_calculator(&mut self, tenant: &str, bytes: u64) -> Result<Id, ApiError> {
        let code = self.code_without_room(tenant, 2 * bytes);
        self.check_storage(tenant, "this calculator", 2 * bytes, code)?;
        let id = self.fresh_id();
        self.count_blob(tenant, id, 2 * bytes, 2 * bytes, 0)?;
        self.tenant(tenant).arriving_calculator = Some(id);
        Ok(id)
    }

    /// Its blobs must be durable. It takes the place of any that the circuit has.
    pub fn set_calculator(
        &mut self,
        tenant: &str,
        circuit: Digest,
        record: CalculatorRecord,
    ) -> Result<(), ApiError> {
        self.circuit(tenant, circuit)?;
        if self.tenant(tenant).arriving_calculator.take_if(|id| *id == record.upload).is_none() {
            let message = "another calculator was sent meanwhile; call again";
            return Err(ApiError::new(ErrorCode::Unavailable, message).retry_after(200));
        }
        self.tenant(tenant).calculators.insert(circuit, record);
        self.commit(vec![put(CalculatorRecord::key(tenant, circuit), &record)]);
        Ok(())
    }
}
