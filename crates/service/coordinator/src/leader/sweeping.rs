//! Taking deleted jobs and their proofs out of the bucket. Their statements stay.
//!
//! Nothing fences a delete there. But a deleted number is never used again, and a restore learns so
//! from a note in the archive. So a delete may land at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use shardproof_protocol::api::owner_of;
use shardproof_store::{DurableLog, Error};
use tokio::time::sleep;

use super::Leader;
use crate::key_hold;
use crate::keys;
use crate::ledger::Sweep;
use crate::records::{JobRecord, Place, StatementRecord, Stored, decode, encode, key};

const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// So many numbers of one tenant go, before the next has its turn.
const NUMBERS_A_TURN: u64 = 256;
const AT_ONCE: usize = 8;

/// Archived jobs that this term has read, each with the batch that keeps its proof.
type Keepers = BTreeMap<Place, Option<u64>>;

impl Leader {
    /// Runs for as long as it is polled.
    pub(crate) async fn sweep(&self, term: &DurableLog) -> ! {
        let mut keepers = BTreeMap::<String, Keepers>::new();
        loop {
            let due = self.peek(|it| it.core.ledger(|l| l.sweeps())).await.unwrap_or_default();
            if due.is_empty() {
                self.has_deleted.notified().await;
            }
            let mut has_more = false;
            for sweep in due.into_iter().filter(|it| !it.numbers.is_empty()) {
                let known = keepers.entry(sweep.tenant.clone()).or_default();
                match self.sweep_some(term, &sweep, known).await {
                    Ok(end) => has_more |= end.is_some_and(|end| end < sweep.numbers.end),
                    Err(error) => {
                        tracing::warn!(tenant = sweep.tenant, "deleted jobs go later: {error:#}")
                    }
                }
            }
            if !has_more {
                sleep(BETWEEN_ROUNDS).await;
            }
        }
    }

    /// Returns how far it came, unless it must wait for a backup.
    async fn sweep_some(
        &self,
        term: &DurableLog,
        sweep: &Sweep,
        known: &mut Keepers,
    ) -> Result<Option<u64>> {
        let Sweep { tenant, numbers, lineage, floor, .. } = sweep;
        let (archive, blobs) = (&self.resources.archive, &self.resources.blobs);
        self.confirm_term().await?;
        term.await_mark().await?;
        // A backup that begins after this finds them deleted.
        if key_hold::is_held(blobs, self.resources.host.wall_clock()).await? {
            return Ok(None);
        }
        // A removal is a generation, which the archive has already.
        if !lineage.is_removed() {
            self.note_deletion(sweep).await?;
        }
        term.check_owner().await?;
        let first = lineage.lowest_final(*floor, numbers.clone()).unwrap_or(numbers.end);
        let end = numbers.end.min(first.saturating_add(NUMBERS_A_TURN));
        let places = Vec::from_iter(lineage.finals(*floor, first..end));
        let jobs = each(&places, async |&it| self.give_up_proof(sweep, it).await).await?;
        let jobs = Vec::from_iter(places.iter().zip(jobs));

        // Without its record, a job may have any proof.
        let folders = jobs.iter().flat_map(|(place, job)| {
            let keeper = job.as_ref().map_or(Some(place.batch), JobRecord::keeper);
            keeper.into_iter().flat_map(|keeper| [keeper, place.batch])
        });
        let folders = BTreeSet::from_iter(folders.filter(|&it| it < numbers.end));
        let unshared = &folders - &self.shared(sweep, &folders, known).await?;
        each(&unshared, async |&it| blobs.delete_prefix(&keys::proofs_of(tenant, it)).await)
            .await?;
        each(&places, async |it| archive.remove(&it.key(tenant)).await).await?;
        if end == u64::MAX {
            blobs.delete_prefix(&keys::proofs(tenant)).await?;
            let statements = archive.list(&key::statements(tenant)).await?;
            each(&statements, async |it| archive.remove(it).await).await?;
        }
        let freed = jobs.iter().flat_map(|(_, job)| job).map(JobRecord::workless_bytes).sum();
        let tenant = tenant.clone();
        let swept = self.call(move |core| core.ledger(|l| l.swept(&tenant, end, freed))).await;
        Ok(swept.provisional().map(|()| Some(end))?)
    }

    async fn note_deletion(&self, Sweep { tenant, deleted, .. }: &Sweep) -> Result<()> {
        let (archive, note) = (&self.resources.archive, key::deletion(tenant, *deleted));
        archive.put(&[(note.clone(), encode(deleted))]).await?;
        let all = archive.list(&format!("{}/{}", key::DELETIONS, owner_of(tenant))).await?;
        Ok(each(all.range(..note), async |it| archive.remove(it).await).await.map(drop)?)
    }

    /// Leaves the job's statement on record with no proof. Returns the job, unless it is gone.
    async fn give_up_proof(&self, sweep: &Sweep, place: Place) -> Result<Option<JobRecord>> {
        let (archive, tenant) = (&self.resources.archive, &sweep.tenant);
        let job: JobRecord = match archive.glance(&place.key(tenant)).await {
            Err(loss) if loss.is_loss() => return Ok(None),
            read => decode(&read?.1)?,
        };
        let statement = StatementRecord::of(tenant, place, &job);
        if let Some((record, own)) = statement.filter(|_| !sweep.lineage.is_removed()) {
            let _no_merge = self.resources.rewriting.read().await;
            let first = match archive.get(&record).await {
                Err(loss) if loss.is_loss() => None,
                read => decode::<StatementRecord>(&read?).ok(),
            };
            let merged = first.as_ref().unwrap_or(&own).merged(own.clone(), true, &sweep.lineage);
            let bare = StatementRecord { proof: Stored::NO_PROOF, ..merged };
            if first.as_ref() != Some(&bare) {
                archive.replace(&record, &encode(&bare)).await?;
            }
        }
        Ok(Some(job))
    }

    /// The batches that keep a proof for a job that stays. It finds all among `folders`.
    async fn shared(
        &self,
        sweep: &Sweep,
        folders: &BTreeSet<u64>,
        known: &mut Keepers,
    ) -> Result<BTreeSet<u64>> {
        known.retain(|place, _| place.batch >= sweep.numbers.end);
        let near = folders.last().into_iter().flat_map(|&last| sweep.possible_twins(last));
        let unread = Vec::from_iter(near.filter(|it| !known.contains_key(it)));
        let read = async |place: &Place| {
            Ok::<_, anyhow::Error>(
                match self.resources.archive.get(&place.key(&sweep.tenant)).await {
                    Err(Error::NotFound(_) | Error::Damaged(_)) => None,
                    job => decode::<JobRecord>(&job?)?.keeper(),
                },
            )
        };
        let keepers = each(&unread, read).await?;
        known.extend(unread.into_iter().zip(keepers));
        Ok(known.values().chain(sweep.unarchived.values()).flatten().copied().collect())
    }
}

/// The answers, in order.
async fn each<T, U, E>(
    all: impl IntoIterator<Item = T>,
    call: impl AsyncFn(T) -> Result<U, E>,
) -> Result<Vec<U>, E> {
    stream::iter(all).map(|one| call(one)).buffered(AT_ONCE).try_collect().await
}
