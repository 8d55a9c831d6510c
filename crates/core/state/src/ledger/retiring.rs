//! Retiring a circuit frees its place, its calculator and its shards.
//!
//! Its record and its cut key stay in the stores. So its proofs are still served, and registering
//! the file again gives the same id and the same keys. No leader holds that cut key in memory.

use std::{collections::BTreeSet, sync::Arc};

use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode, owner_of, spans_of};
use shardproof_prover::CutKey;
use shardproof_writes::Write;

use super::Ledger;
use crate::records::{CalculatorRecord, Cut, key, put};

/// Each keeps two small records in the metadata store.
const RETIRED_PER_TENANT: usize = 1024;

/// A retired circuit whose shards have yet to be deleted.
#[derive(Clone)]
pub struct Retired {
    /// Whose it is.
    pub tenant: String,
    /// Its id.
    pub circuit: Digest,
    /// The digest of its cut key.
    pub cut: Digest,
}

/// What the active circuits of all tenants need. Blobs are named by their content, and so shared.
pub struct KeysInUse {
    /// Their ids.
    pub circuits: BTreeSet<Digest>,
    /// Their cut keys, but for those that are lost. Mending such a circuit stores all its keys again.
    pub keys: Vec<Arc<CutKey>>,
}

impl Ledger {
    /// Retiring it again changes nothing.
    pub fn retire(&mut self, name: &str, circuit: Digest) -> Result<(), ApiError> {
        let Some(cut) = self.cut(name, circuit) else {
            return self.circuit(name, circuit).map(drop);
        };
        if self.is_retired(name, circuit) {
            return Ok(());
        }
        self.check_keys(name)?;
        self.check_idle(name, circuit)?;
        self.check_unspanned(name, circuit)?;
        if self.tenants[name].retired.len() >= RETIRED_PER_TENANT {
            let message = format!("a tenant may have {RETIRED_PER_TENANT} retired circuits");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let bytes = self.known(name, circuit).map_or(1, |known| known.size.stored);
        let mut life = self.tenants[name].life(circuit);
        life.retirements += 1;
        let mut writes =
            vec![put(key::retired(name, circuit), &bytes), self.set_life(name, circuit, life)];
        self.tenant(name).retired.insert(circuit, bytes);
        if self.tenant(name).calculators.remove(&circuit).is_some() {
            writes.push(Write::Delete(CalculatorRecord::key(name, circuit)));
        }
        let is_same = |(_, other): (_, &Cut)| other.key == cut.key;
        if !self.tenants.values().any(|tenant| tenant.active_circuits().any(is_same)) {
            self.circuits.remove(&cut.key);
        }
        self.commit(writes);
        Ok(())
    }

    /// An acknowledged job, or a slice that was answered for, must not lose its keys.
    fn check_idle(&self, name: &str, circuit: Digest) -> Result<(), ApiError> {
        let mut jobs = self.tenants[name].unpublished().filter(|(_, job)| job.has_witness());
        let job = jobs.find(|(_, job)| job.statement.is_some_and(|it| it.circuit == circuit));
        let upload = self.uploads_of(name).into_iter().find(|it| it.1.statement.circuit == circuit);
        let user = match (job, upload) {
            (Some((batch, job)), _) if job.run().is_some() => {
                format!("batch {batch}: wait for its proof, or cancel and skip it")
            }
            (Some((batch, _)), _) => format!("batch {batch}, which has failed: retry or skip it"),
            (_, Some((id, _))) => {
                format!("upload {id}: submit it, or delete it (`shardproof uploads`)")
            }
            (None, None) => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::Conflict, format!("circuit {circuit} is in use by {user}")))
    }

    /// Nor must a span, or a batch that is kept for one.
    fn check_unspanned(&self, name: &str, circuit: Digest) -> Result<(), ApiError> {
        let series = spans_of(name);
        let spans = self.tenants.get(&series).into_iter().flat_map(|it| it.unpublished());
        let mut users =
            (spans.filter(|(_, job)| job.has_witness()).flat_map(|(_, job)| job.statement))
                .chain(self.tenants[name].kept.values().map(|kept| kept.statement));
        if users.any(|statement| statement.circuit == circuit) {
            let message = format!(
                "circuit {circuit} is in use by a span: wait for it, or run `shardproof span --off`"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }

    /// Whether the tenant has retired it, and not registered it since.
    pub fn is_retired(&self, tenant: &str, circuit: Digest) -> bool {
        self.tenants
            .get(owner_of(tenant))
            .is_some_and(|tenant| tenant.retired.contains_key(&circuit))
    }

    /// The retired circuits of all tenants that still have shards.
    pub fn retired_with_shards(&self) -> Vec<Retired> {
        let all = self.tenants.iter().flat_map(|(name, tenant)| {
            tenant.retired.iter().filter(|(_, bytes)| **bytes > 0).filter_map(|(&circuit, _)| {
                Some(Retired {
                    tenant: name.clone(),
                    circuit,
                    cut: tenant.circuits.get(&circuit)?.key,
                })
            })
        });
        all.collect()
    }

    /// What must be spared if this circuit's shards are deleted. `None` if they may not be now.
    pub fn spared_from(&self, Retired { tenant, circuit, .. }: &Retired) -> Option<KeysInUse> {
        let is_all_known = self.unread_keys.is_empty()
            && self.tenants.values().all(|tenant| tenant.unreadable.is_none());
        let may_go = self.is_retired(tenant, *circuit)
            && !self.tenants[tenant].unarchived_circuits.contains(circuit);
        let active = self.tenants.values().flat_map(|tenant| tenant.active_circuits());
        (is_all_known && may_go).then(|| KeysInUse {
            circuits: active.map(|(id, _)| id).collect(),
            keys: self.circuits.values().map(|known| known.key.clone()).collect(),
        })
    }

    /// Its keys no longer count against its tenant.
    pub fn shards_deleted(&mut self, Retired { tenant, circuit, .. }: &Retired) {
        if let Some(bytes) = self.tenant(tenant).retired.get_mut(circuit) {
            *bytes = 0;
            self.commit(vec![put(key::retired(tenant, *circuit), &0u64)]);
        }
    }
}
