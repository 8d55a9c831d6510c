//! A new leader reads the cut key of every active circuit. One that the store is slow to give, or to
//! refuse, holds up only the tenants who have it: the term begins, and that key is read again beside it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardproof_digest::Digest;
use shardproof_prover::CutKey;

use crate::Resources;
use crate::ledger::Ledger;
use crate::proofs::Proved;
use crate::records::{JobRecord, LedgerRecords, Statement, Stored};
use crate::registrations::read_cut_key;
use crate::storing::find_proof;

/// For all keys together, before the term begins without the rest.
const PATIENCE: Duration = Duration::from_secs(10);
const READS_AT_ONCE: usize = 8;
const BETWEEN_TRIES: Duration = Duration::from_secs(1);
const AFTER_A_LOSS: Duration = Duration::from_secs(10);

/// A cut key that has yet to be read.
pub struct Wanted {
    cut: Digest,
    /// The tenant and statement of each live job, with the proofs that its twins have. The last
    /// leader may have died between a proof and its sharing.
    twins: Vec<(String, Statement, Vec<Stored>)>,
    was_lost: bool,
}

/// What the store has said of one.
pub struct Found {
    pub cut: Digest,
    /// `None` if it is lost.
    pub key: Option<Arc<CutKey>>,
    unshared: Vec<(String, Proved)>,
}

/// Those that were read in good time, and those to go on reading. `records` learns which are unread.
pub async fn read_all(
    resources: &Resources,
    records: &mut LedgerRecords,
) -> (Vec<Found>, Vec<Wanted>) {
    let mut all = BTreeMap::new();
    for (name, tenant) in &records.tenants {
        for (&circuit, cut) in
            tenant.circuits.iter().filter(|it| !tenant.retired.contains_key(it.0))
        {
            let wanted = all.entry(cut.key).or_insert(Wanted {
                cut: cut.key,
                twins: Vec::new(),
                was_lost: false,
            });
            let jobs = || tenant.jobs.values();
            let live = jobs().filter(|job| job.run().is_some()).filter_map(|job| job.statement);
            for statement in live.filter(|statement| statement.circuit == circuit) {
                let twins = jobs().filter(|job| job.states(statement));
                let proofs = twins.filter_map(JobRecord::proof).cloned().collect();
                wanted.twins.push((name.clone(), statement, proofs));
            }
        }
    }
    let reads = Vec::from_iter(all.values().map(|wanted| wanted.read(resources)));
    let reads = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
    let reads: Vec<_> = reads.take_until(tokio::time::sleep(PATIENCE)).collect().await;
    let found = Vec::from_iter(reads.into_iter().flatten());
    let lost = Vec::from_iter(found.iter().filter_map(|it| all.remove(&it.cut)?.again(it)));
    records.unread_keys = all.keys().copied().collect();
    (found, all.into_values().chain(lost).collect())
}

impl Wanted {
    /// A key that is lost is still wanted, since it may come back.
    pub fn again(self, found: &Found) -> Option<Self> {
        found.key.is_none().then(|| Self { twins: Vec::new(), was_lost: true, ..self })
    }

    /// Returns once the key has been read, or is known to be lost.
    pub async fn insist(&self, resources: &Resources) -> Found {
        if self.was_lost {
            tokio::time::sleep(AFTER_A_LOSS).await;
        }
        loop {
            match self.read(resources).await {
                Ok(found) => return found,
                Err(error) => {
                    tracing::error!(cut = %self.cut, "a cut key cannot be read yet: {error:#}")
                }
            }
            tokio::time::sleep(BETWEEN_TRIES).await;
        }
    }

    async fn read(&self, resources: &Resources) -> anyhow::Result<Found> {
        let (cut, mut unshared) = (self.cut, Vec::new());
        let bytes = read_cut_key(resources, cut).await?;
        let Some(key) = bytes.and_then(|bytes| CutKey::from_bytes(&bytes).ok().map(Arc::new))
        else {
            tracing::error!(%cut, "a circuit's key is missing from the blob store, or damaged");
            return Ok(Found { cut, key: None, unshared });
        };
        for (tenant, statement, proofs) in &self.twins {
            let proved = find_proof(resources, &key, *statement, proofs).await?;
            unshared.extend(proved.map(|proved| (tenant.clone(), proved)));
        }
        Ok(Found { cut, key: Some(key), unshared })
    }
}

impl Found {
    /// Tells the ledger.
    pub fn tell(&self, ledger: &mut Ledger) {
        self.unshared.iter().for_each(|(tenant, proved)| ledger.share_proof(tenant, proved));
        ledger.key_read(self.cut, self.key.clone());
    }
}
