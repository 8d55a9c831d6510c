//! Who has registered which circuit. Each tenant's ids are its own, and each keeps its first cut:
//! another cut of the same file has another id. Tenants whose cuts are the same share the keys.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use shardproof_digest::Digest;
use shardproof_protocol::{
    Id, JobName,
    api::{ApiError, ErrorCode, owner_of},
};
use shardproof_prover::CutKey;
use shardproof_writes::Write;

use super::{Event, KeySize, Ledger, spans::SpanRoom};
use crate::{
    keys,
    records::{CircuitLife, Cut, JobRecord, Statement, key, put},
    spec::RunSpec,
};

/// Each cut key that is not lost, by its digest.
pub type Circuits = BTreeMap<Digest, Arc<CutKey>>;

/// A cut key, and what it counts as for each tenant that has it.
#[derive(Clone)]
pub(super) struct Known {
    pub key: Arc<CutKey>,
    pub size: KeySize,
    pub span_room: OnceLock<SpanRoom>,
}

impl From<Arc<CutKey>> for Known {
    fn from(key: Arc<CutKey>) -> Self {
        Self { size: shardproof_prover::Cut::of(&key).into(), key, span_room: OnceLock::new() }
    }
}

fn unread(cut: Digest) -> ApiError {
    let blob = keys::key(cut);
    let message = format!(
        "the blob store has yet to give {blob}; if that lasts, register its circuit again to mend it, \
         and leave out --chunk-size (chunk_size in the API) unless this key is of a recut to that size"
    );
    ApiError::new(ErrorCode::Unavailable, message).retry_after(1000)
}

impl Ledger {
    /// `key` must be in the blob store, under the digest `cut`.
    pub fn add_circuit(
        &mut self,
        tenant: &str,
        circuit: Digest,
        cut: Digest,
        key: Arc<CutKey>,
    ) -> Result<(), ApiError> {
        let known = self.circuits.get(&cut).cloned().unwrap_or_else(|| key.into());
        self.may_add_circuit(tenant, circuit, known.size)?;
        if self.cut(tenant, circuit).is_some_and(|earlier| earlier.key != cut) {
            let message = format!("circuit {circuit} has other keys already");
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let key = self.circuits.entry(cut).or_insert(known).key.clone();
        self.tenant(tenant).unfinished_circuits.remove(&circuit);
        let record = Cut { key: cut, scheme: key.scheme(), log_chunk: key.log_chunk };
        let is_new = self.tenant(tenant).circuits.insert(circuit, record).is_none();
        self.tenant(tenant).unarchived_circuits.insert(circuit);
        let mut writes = vec![put(key::circuit(tenant, circuit), &record)];
        let life = CircuitLife { is_inherited: false, retirements: 0 };
        writes.extend(is_new.then(|| self.set_life(tenant, circuit, life)));
        if self.tenant(tenant).retired.remove(&circuit).is_some() {
            writes.push(Write::Delete(key::retired(tenant, circuit)));
        }
        self.commit(writes);
        self.events.push_back(Event::Registered { cut, key });
        Ok(())
    }

    pub(super) fn set_life(&mut self, tenant: &str, circuit: Digest, life: CircuitLife) -> Write {
        self.tenant(tenant).lives.insert(circuit, life);
        put(CircuitLife::key(tenant, circuit), &life)
    }

    /// Of every circuit that the tenant has registered, retired or not.
    pub fn circuit_lives(&self, tenant: &str) -> BTreeMap<Digest, CircuitLife> {
        let tenant = self.tenants.get(tenant).into_iter();
        tenant.flat_map(|it| it.circuits.keys().map(|&id| (id, it.life(id)))).collect()
    }

    /// The key of a circuit that the tenant has registered, and has not retired.
    pub fn circuit(&self, tenant: &str, circuit: Digest) -> Result<Arc<CutKey>, ApiError> {
        let cut = self.cut(tenant, circuit).ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("circuit {circuit} is not registered"))
        })?;
        if self.is_retired(tenant, circuit) {
            let message =
                format!("circuit {circuit} is retired; register its file again to use it");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        self.circuits.get(&cut.key).map(|known| known.key.clone()).ok_or_else(|| {
            if self.unread_keys.contains_key(&cut.key) {
                return unread(cut.key);
            }
            let blob = keys::key(cut.key);
            let message = format!(
                "the service has lost {blob}; register circuit {circuit} again, in chunks of 2^{}",
                cut.log_chunk
            );
            ApiError::new(ErrorCode::Unavailable, message).retry_after(10_000)
        })
    }

    /// The store has given a cut key, or has lost it. The runs that have waited go on, or fail.
    pub fn key_read(&mut self, cut: Digest, key: Option<Arc<CutKey>>) {
        let mut runs = self.unread_keys.remove(&cut).unwrap_or_default();
        if self.tenants.values().flat_map(|it| it.active_circuits()).any(|(_, it)| it.key == cut) {
            self.circuits.extend(key.map(|key| (cut, key.into())));
        }
        runs.retain(|run| self.live.contains_key(run));
        runs.into_iter().for_each(|run| self.hand_over(run));
    }

    /// The cut key of this job, if that has yet to be read.
    pub(super) fn unread_key_of(&self, tenant: &str, job: &JobRecord) -> Option<Digest> {
        let cut = self.cut(tenant, job.statement?.circuit)?.key;
        self.unread_keys.contains_key(&cut).then_some(cut)
    }

    /// Fails while any of the tenant's cut keys has yet to be read.
    pub fn check_keys(&self, tenant: &str) -> Result<(), ApiError> {
        let mut cuts = self.active_circuits(tenant).map(|(_, cut)| cut);
        cuts.find(|cut| self.unread_keys.contains_key(&cut.key))
            .map_or(Ok(()), |it| Err(unread(it.key)))
    }

    /// How the tenant's circuit was cut, even if it is retired or its key is lost.
    pub fn cut(&self, tenant: &str, circuit: Digest) -> Option<Cut> {
        self.tenants.get(owner_of(tenant))?.circuits.get(&circuit).copied()
    }

    pub(super) fn active_circuits(&self, tenant: &str) -> impl Iterator<Item = (Digest, &Cut)> {
        self.tenants.get(tenant).into_iter().flat_map(|tenant| tenant.active_circuits())
    }

    pub(super) fn known(&self, tenant: &str, circuit: Digest) -> Option<&Known> {
        self.circuits.get(&self.cut(tenant, circuit)?.key)
    }

    /// The keys that tenants have under this id, with their digests.
    pub fn keys_under(&self, circuit: Digest) -> Circuits {
        let cuts = self.tenants.values().filter_map(|tenant| tenant.circuits.get(&circuit));
        cuts.filter_map(|cut| Some((cut.key, self.circuits.get(&cut.key)?.key.clone()))).collect()
    }

    /// Its active ones whose keys are not lost: each id, with its key's digest and that key.
    pub fn circuits(&self, tenant: &str) -> Vec<(Digest, Digest, Arc<CutKey>)> {
        self.active_circuits(tenant)
            .filter_map(|(id, cut)| Some((id, cut.key, self.circuits.get(&cut.key)?.key.clone())))
            .collect()
    }

    pub(super) fn spec(
        &self,
        job: JobName,
        Statement { circuit, witnesses, digest: statement }: Statement,
        upload: Id,
    ) -> Result<RunSpec, ApiError> {
        let key = self.circuit(&job.tenant, circuit)?;
        let cut = self.tenants[owner_of(&job.tenant)].circuits[&circuit].key;
        let began = self.uploads.get(&job.run).map_or(self.now, |open| open.record.began);
        Ok(RunSpec { job, circuit, cut, key, witnesses, statement, upload, began })
    }
}
