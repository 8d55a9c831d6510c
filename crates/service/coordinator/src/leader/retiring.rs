//! Retiring a circuit, and deleting its shards once nothing needs them.
//!
//! Bases follow from the setup and the size alone, and all circuits of that size share them. So they stay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_prover::CutKey;
use shardproof_store::DurableLog;
use tokio::sync::{Notify, RwLock};
use tokio::time::{sleep, timeout};

use super::{Leader, Result, reads::Read, unavailable};
use crate::evidence::NamedKeys;
use crate::key_hold;
use crate::ledger::{KeysInUse, Ledger, Retired};
use crate::losses::given_up;
use crate::sources;
use crate::{keys, registrations::read_cut_key};

const BETWEEN_TRIES: Duration = Duration::from_secs(1);
/// A call waits so long for the deletion, so that the room is usually free when it returns.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Retiring {
    /// A deletion excludes new claims.
    key_blobs: RwLock<()>,
    /// A registration stores keys before any record names them. So it claims its id and those blobs.
    claims: Mutex<Claims>,
    pub has_work: Notify,
    is_done: Notify,
}

/// By tenant, since each has one registration at a time.
type Claims = BTreeMap<String, (Digest, BTreeSet<String>)>;

impl Retiring {
    fn claims(&self) -> MutexGuard<'_, Claims> {
        self.claims.lock().expect("no holder panics")
    }
}

/// Ends a registration's claims when it is dropped.
struct KeyHold<'a>(&'a Retiring, &'a str);

impl Drop for KeyHold<'_> {
    fn drop(&mut self) {
        self.0.claims().remove(self.1);
    }
}

impl Leader {
    /// Returns once the retirement is durable.
    pub async fn retire(&self, tenant: &str, circuit: Digest) -> Result<()> {
        let (retiring, done) = (self.retiring.clone(), self.retiring.is_done.notified());
        // Inside the call, since its caller may hang up.
        let retire = move |l: &mut Ledger, t: &str| {
            l.retire(t, circuit).inspect(|()| retiring.has_work.notify_one())
        };
        self.apply(tenant, retire).await.acknowledged().await?;
        let _ = timeout(PATIENCE, done).await;
        Ok(())
    }

    /// Until this is dropped, no key is deleted that has this id, or that the tenant claims.
    pub async fn hold_keys<'a>(&'a self, tenant: &'a str, circuit: Digest) -> impl Drop + use<'a> {
        let _no_deletion = self.retiring.key_blobs.read().await;
        self.retiring.claims().insert(tenant.into(), (circuit, BTreeSet::new()));
        KeyHold(&self.retiring, tenant)
    }

    /// Whether any tenant's registration is under way here.
    pub(crate) fn is_registering(&self) -> bool {
        !self.retiring.claims().is_empty()
    }

    /// Comes before the tenant's registration, if it has one, stores these blobs or relies on them.
    pub async fn claim_keys(&self, tenant: &str, blobs: Vec<String>) {
        let _no_deletion = self.retiring.key_blobs.read().await;
        if let Some((_, claimed)) = self.retiring.claims().get_mut(tenant) {
            claimed.extend(blobs);
        }
    }

    /// For a circuit whose stored keys are all sound. It keeps them from the late deletes of any that
    /// was retired, and they no longer count as given up.
    pub async fn insure_keys(&self, circuit: Digest, key: &CutKey) -> Result<()> {
        let (blobs, rows) =
            (&self.resources.blobs, sources::rows(&key.verifying.relation, key.gates));
        let shards = key.chunks.iter().map(|chunk| keys::key(chunk.shard));
        let all: BTreeSet<_> = shards.chain(sources::blobs(circuit, rows)).collect();
        let noted = given_up(blobs).await.map_err(unavailable)?;
        if !noted.is_empty() {
            let others = key.chunks.iter().map(|it| it.basis).chain([Digest::of(&key.to_bytes())]);
            for blob in &noted & &(&all | &others.map(keys::key).collect()) {
                blobs.has_come_back(&blob).await.map_err(unavailable)?;
            }
        }
        for blob in
            blobs.threatened(all, self.resources.host.wall_clock()).await.map_err(unavailable)?
        {
            let is_sound = |bytes: &Bytes| {
                blob == keys::key(Digest::of(bytes)) || sources::unseal(&blob, bytes).is_some()
            };
            blobs.insure(&blob, is_sound).await.map_err(unavailable)?;
        }
        Ok(())
    }

    /// The key of a circuit for which the ledger had this `answer`, even if it is retired.
    pub async fn or_retired(
        &self,
        tenant: &str,
        circuit: Digest,
        answer: Result<Arc<CutKey>>,
    ) -> Result<Arc<CutKey>> {
        let Err(error) = &answer else { return answer };
        let cut = self.peek_ledger(tenant, move |l, t| Ok(l.cut(t, circuit))).await?;
        let Some(cut) = cut.filter(|_| error.code == ErrorCode::NotFound) else { return answer };
        let _turn = self.reads.turn(tenant, Read::CutKey, 1).await;
        self.stored_key(cut.key).await.map_err(unavailable)?.ok_or_else(|| {
            let message = format!("the service has lost {}, and {error}", keys::key(cut.key));
            ApiError::new(ErrorCode::NotFound, message)
        })
    }

    /// `None` if it is lost.
    async fn stored_key(&self, cut: Digest) -> anyhow::Result<Option<Arc<CutKey>>> {
        let Some(bytes) = read_cut_key(&self.resources, cut).await? else { return Ok(None) };
        Ok(self.resources.compute(move || CutKey::from_bytes(&bytes).ok().map(Arc::new)).await?)
    }

    /// Runs for as long as it is polled.
    pub(crate) async fn delete_retired_shards(&self, term: &DurableLog) -> ! {
        let mut evidence = NamedKeys::default();
        loop {
            let due = self.peek(|driver| driver.core.ledger(|l| l.retired_with_shards())).await;
            let mut is_done = due.is_ok();
            for retired in due.unwrap_or_default() {
                let deleted = self.delete_shards(term, retired, &mut evidence).await;
                let later = |error: &_| tracing::debug!("shards will be deleted later: {error:#}");
                is_done &= deleted.inspect_err(later).unwrap_or(false);
            }
            if is_done {
                self.retiring.is_done.notify_waiters();
                self.retiring.has_work.notified().await;
            } else {
                sleep(BETWEEN_TRIES).await;
            }
        }
    }

    /// Returns whether it could be done now.
    async fn delete_shards(
        &self,
        term: &DurableLog,
        retired: Retired,
        evidence: &mut NamedKeys,
    ) -> anyhow::Result<bool> {
        let _alone = self.retiring.key_blobs.write().await;
        if self.retiring.claims().values().any(|(circuit, _)| *circuit == retired.circuit) {
            return Ok(false);
        }
        let asked = retired.clone();
        let look = self.peek(move |driver| {
            let core = &mut driver.core;
            let on_trial = core.proving(|it| it.cuts_in_use());
            let spared = core.ledger(|l| l.spared_from(&asked));
            spared.filter(|_| !on_trial.contains(&asked.cut)).map(|spared| (spared, on_trial))
        });
        let Some((mut spared, on_trial)) = look.await? else { return Ok(false) };
        // A restore goes on from the latest mark, in which the circuit must be retired too.
        self.confirm_term().await?;
        term.await_mark().await?;
        term.check_owner().await?;
        // A backup that begins after this finds the circuit retired.
        if key_hold::is_held(&self.resources.blobs, self.resources.host.wall_clock()).await? {
            return Ok(false);
        }
        for cut in on_trial {
            spared.keys.extend(self.stored_key(cut).await?);
        }
        if let Some(key) = self.stored_key(retired.cut).await? {
            let (named, retired) = (evidence.update(&self.resources.blobs).await?, retired.clone());
            let blobs =
                self.resources.compute(move || unused(&retired, &key, &spared, named)).await?;
            if self
                .retiring
                .claims()
                .values()
                .any(|it| blobs.iter().any(|blob| it.1.contains(blob)))
            {
                return Ok(false);
            }
            if !blobs.is_empty() {
                self.resources
                    .blobs
                    .announce_deletes(&blobs, self.resources.host.wall_clock())
                    .await?;
            }
            for blob in blobs {
                // A deposed leader must not go on, since the next may store the same shard again.
                let leads = async { anyhow::Ok(self.confirm_term().await?) };
                self.resources.blobs.retire(&blob, leads).await?;
            }
        }
        self.call(move |core| core.ledger(|l: &mut Ledger| l.shards_deleted(&retired)))
            .await
            .provisional()?;
        Ok(true)
    }
}

/// The blobs that only this circuit has. `kept` has the keys that evidence names.
fn unused(
    retired: &Retired,
    key: &CutKey,
    spared: &KeysInUse,
    mut kept: BTreeSet<Digest>,
) -> Vec<String> {
    kept.extend(spared.keys.iter().flat_map(|key| &key.chunks).map(|chunk| chunk.shard));
    let shards = key.chunks.iter().map(|chunk| chunk.shard).filter(|it| !kept.contains(it));
    let mut blobs = Vec::from_iter(shards.map(keys::key));
    if !blobs.is_empty() {
        // First, so that no coordinator looks for the shards.
        blobs.insert(0, keys::cut(retired.cut));
    }
    if !spared.circuits.contains(&retired.circuit) {
        let rows = sources::rows(&key.verifying.relation, key.gates);
        blobs.extend(sources::blobs(retired.circuit, rows));
    }
    blobs
}
