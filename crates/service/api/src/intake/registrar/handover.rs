//! Keeps an unfinished registration in the bucket, so that the next leader finishes it.
//!
//! The file is copied there while its keys are being made. Its tenant can always send it again, so
//! a copy that cannot be stored or read fails nothing: the registration is then simply not found.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use shardproof_coordinator::Leader;
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, Registration};
use shardproof_slicing::blocking;
use shardproof_store::Blobs;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Order, Registrar};
use crate::intake::keygen::Revoked;
use crate::intake::spool::{Kind, Spool};
use crate::intake::{Incoming, Pieces, Wishes, discard, sources, store_error, unless_lost};

/// Holds one folder for each unfinished registration. It sorts after the folders that are collected
/// all the time, so that listing it does not walk over their deleted rows.
const FOLDERS: &str = "_waiting";
/// The blob of a [`Note`]. It is written after the file's parts.
const NOTE: &str = "note";
const PART_BYTES: u64 = 8 << 20;
/// The file may be what stops each leader, so only this many take it over.
const MOST_TAKEOVERS: usize = 3;
/// The longest that a call waits for a copy to be stored, or for the earlier leaders' to be found.
const PATIENCE: Duration = Duration::from_secs(5);
/// A new leader lets its workers return first, since their number decides how a circuit is cut.
const GATHERING: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// All of a registration but its file.
#[derive(Serialize, Deserialize)]
struct Note {
    tenant: String,
    file: Digest,
    id: Digest,
    wishes: Wishes,
    bytes: u64,
    /// The hash of the token that sent it. Revoking that ends it under any leader.
    token: String,
    /// How often its circuit had been retired when it began. Notes of format 8 do not say.
    retirements: Option<u32>,
}

#[derive(Default)]
pub(super) struct Handover {
    /// The folders that a task of this process is using.
    in_use: Mutex<BTreeSet<String>>,
    /// The latest epoch in which the bucket has been searched.
    searched: watch::Sender<Option<u64>>,
}

impl Handover {
    /// Returns once this term knows of the registrations that earlier ones left.
    pub(super) async fn await_search(&self, leader: &Leader) {
        let mut searched = self.searched.subscribe();
        drop(timeout(PATIENCE, searched.wait_for(|&epoch| epoch >= Some(leader.epoch))).await);
    }

    fn in_use(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.in_use.lock().expect("no holder panics")
    }
}

impl Registrar {
    /// Starts a registration, and returns once it would outlast this leader, unless that takes long.
    pub(super) async fn begin(self: &Arc<Self>, order: Order, spool: Arc<Spool>, token: String) {
        let (registrar, (copied, copy_ended)) = (self.clone(), oneshot::channel::<()>());
        let folder = format!("{FOLDERS}/{}", Id(rand::random()));
        let Order { tenant, file, id, wishes, .. } = order.clone();
        self.handover.in_use().insert(folder.clone());
        self.set(&order, Some(Ok(Registration::Queued { id })));
        tokio::spawn(async move {
            let retirements = registrar.retirements(&tenant, id).await.ok();
            let note = Note { tenant, file, id, wishes, bytes: spool.filled(), token, retirements };
            let ended = CancellationToken::new();
            let copy = async {
                if let Err(error) =
                    store(registrar.node.blobs(), &folder, &note, &spool, &ended).await
                {
                    tracing::warn!(circuit = %id, "only this leader has the file: {error:#}");
                }
                drop(copied);
            };
            let work = registrar.add_while_leading(&order, &spool).inspect(|outcome| {
                outcome.iter().for_each(|_| ended.cancel());
            });
            let outcome = tokio::join!(work, copy).0;
            registrar.end(&order, &folder, outcome).await;
            discard(&registrar.node, spool);
        });
        drop(timeout(PATIENCE, copy_ended).await);
    }

    /// In each term, takes over what earlier leaders left. `revoked` is given a tenant and the hash
    /// of a token.
    pub async fn take_over(self: &Arc<Self>, revoked: impl Fn(&str, &str) -> Revoked) -> ! {
        loop {
            if let Ok(leader) = self.node.leader() {
                let searched = self.search(&revoked).await;
                self.handover.searched.send_replace(Some(leader.epoch));
                match searched {
                    Ok(()) => leader.ended().await,
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
            sleep(POLL).await;
        }
    }

    async fn search(
        self: &Arc<Self>,
        revoked: &impl Fn(&str, &str) -> Revoked,
    ) -> Result<(), ApiError> {
        let (blobs, mut takeovers) =
            (self.node.blobs().allow_missing(), BTreeMap::<_, usize>::new());
        for blob in blobs.list(FOLDERS).await.map_err(store_error)? {
            let Some((folder, name)) = blob.rsplit_once('/') else { continue };
            *takeovers.entry(folder.to_owned()).or_default() +=
                usize::from(name.starts_with("taken-"));
        }
        takeovers.retain(|folder, _| !self.handover.in_use().contains(folder));
        for (folder, takeovers) in takeovers {
            let mut note = read_note(&blobs, &folder).await?.filter(|note| {
                let is_sent_again = matches!(self.standing(&note.tenant, note.id), Some(Ok(_)));
                takeovers < MOST_TAKEOVERS && !is_sent_again
            });
            if let Some(found) = &note
                && self.is_outlived(found).await?
            {
                note = None;
            }
            let Some(Note { tenant, file, id, wishes, bytes, token, .. }) = note else {
                blobs.delete_prefix(&folder).await.map_err(store_error)?;
                continue;
            };
            tracing::info!(tenant, circuit = %id, "taking over a registration");
            let order = Order { revoked: revoked(&tenant, &token), tenant, file, id, wishes };
            self.handover.in_use().insert(folder.clone());
            self.set(&order, Some(Ok(Registration::Queued { id })));
            let registrar = self.clone();
            tokio::spawn(async move {
                let fetch = registrar.fetch(&order, &folder, bytes, takeovers);
                match tokio::join!(fetch, sleep(GATHERING)).0 {
                    Ok(spool) => {
                        let outcome = registrar.add_while_leading(&order, &spool).await;
                        registrar.end(&order, &folder, outcome).await;
                        discard(&registrar.node, spool);
                    }
                    Err(error) => registrar.end(&order, &folder, Some(Err(error))).await,
                }
            });
        }
        Ok(())
    }

    async fn retirements(&self, tenant: &str, id: Digest) -> Result<u32, ApiError> {
        let (leader, tenant) = (self.node.leader()?, tenant.to_owned());
        let lives = leader.peek(move |driver| driver.core.ledger(|l| l.circuit_lives(&tenant)));
        Ok(lives.await?.get(&id).map_or(0, |it| it.retirements))
    }

    /// Whether the tenant has retired the circuit since. A note stays if its leader could not delete it.
    async fn is_outlived(&self, note: &Note) -> Result<bool, ApiError> {
        let (leader, tenant, id) = (self.node.leader()?, note.tenant.clone(), note.id);
        let is_retired = leader.peek(move |it| it.core.ledger(|l| l.is_retired(&tenant, id)));
        Ok(is_retired.await? && note.retirements != Some(self.retirements(&note.tenant, id).await?))
    }

    /// Counts one more takeover, and brings the file to the local disk.
    async fn fetch(
        &self,
        order: &Order,
        folder: &str,
        bytes: u64,
        takeovers: usize,
    ) -> Result<Arc<Spool>, ApiError> {
        let blobs = self.node.blobs().at_most(PART_BYTES);
        blobs.put(&format!("{folder}/taken-{takeovers}"), "".into()).await.map_err(store_error)?;
        // The first leader has held it against the tenant's quota.
        let spool = self.spools.create(&order.tenant, Kind::Circuit { quota: u64::MAX }, 0)?;
        let parts = Parts { blobs, folder: folder.into(), left: 0..bytes.div_ceil(PART_BYTES) };
        spool.receive(0, Incoming::new(parts, Some(bytes))).await?;
        match spool.digest() == order.file {
            true => Ok(spool),
            false => Err(store_error(format_args!("its copy in {folder} is damaged"))),
        }
    }

    /// With no outcome, the registration is left to the next leader.
    async fn end(&self, order: &Order, folder: &str, outcome: Option<Result<(), ApiError>>) {
        if outcome.is_some()
            && let Err(error) = self.node.blobs().delete_prefix(folder).await
        {
            tracing::warn!("{folder} stays until the next term: {error}");
        }
        self.announce(order, outcome);
        self.handover.in_use().remove(folder);
    }
}

fn part(folder: &str, number: u64) -> String {
    format!("{folder}/part-{number}")
}

/// It stops only between writes, so that none lands after the folder is deleted.
async fn store(
    blobs: &Blobs,
    folder: &str,
    note: &Note,
    spool: &Arc<Spool>,
    ended: &CancellationToken,
) -> anyhow::Result<()> {
    for number in 0..note.bytes.div_ceil(PART_BYTES) {
        let (spool, start) = (spool.clone(), number * PART_BYTES);
        let length = PART_BYTES.min(note.bytes - start);
        blobs
            .put(&part(folder, number), blocking(move || spool.read(start, length)).await?)
            .await?;
        if ended.is_cancelled() {
            return Ok(());
        }
    }
    let (key, mut bytes) = (format!("{folder}/{NOTE}"), serde_json::to_vec(note)?);
    bytes.extend(sources::seal(&key, &bytes));
    Ok(blobs.put(&key, bytes.into()).await?)
}

async fn read_note(blobs: &Blobs, folder: &str) -> Result<Option<Note>, ApiError> {
    let key = format!("{folder}/{NOTE}");
    let blob = unless_lost(blobs.get_if(&key, |blob| sources::unseal(&key, blob).is_some()).await)?;
    Ok(blob.and_then(|blob| serde_json::from_slice(sources::unseal(&key, &blob)?).ok()))
}

/// A stored file, as if its tenant were sending it. Only the whole can be checked.
struct Parts {
    blobs: Blobs,
    folder: String,
    left: std::ops::Range<u64>,
}

#[async_trait::async_trait]
impl Pieces for Parts {
    async fn next(&mut self) -> Result<Option<Bytes>, ApiError> {
        let Some(number) = self.left.next() else { return Ok(None) };
        let read = self.blobs.get_if(&part(&self.folder, number), |_| true).await;
        read.map(Some).map_err(store_error)
    }
}
