//! Errors prove no loss, so a job whose blob keeps giving them stays live. Its status names the blob.
//! If that is part of its witness, the same submission is taken again, and its slices mend the job's own.
//! So do those of a twin with the same witness, which would otherwise wait behind the job.

use std::collections::BTreeMap;
use std::time::Duration;

use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{JobStatus, LatestSpan, spans_of};
use shardproof_store::{Blobs, Error};

use super::{Leader, Result, unavailable};
use crate::keys::{self, SliceRef};
use crate::records::{Cause, Manifest, Statement, Stored};
use crate::spec::JobInputs;
use crate::storing::StoredValue;
use crate::task_error::TaskError;

const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

impl Leader {
    /// The batch's inputs and those of its blobs that are unreadable, if it is live and there are any.
    async fn unreadable(
        &self,
        tenant: &str,
        batch: u64,
    ) -> Result<Option<(JobInputs, Vec<String>)>> {
        let all = self.resources.blobs.unreadable();
        if all.is_empty() {
            return Ok(None);
        }
        let inputs = self.peek_ledger(tenant, move |l, t| Ok(l.inputs_of(t, batch))).await?;
        let own = all.into_iter().filter(|blob| inputs.as_ref().is_some_and(|it| it.has(blob)));
        let own = Some(Vec::from_iter(own)).filter(|own| !own.is_empty());
        Ok(inputs.zip(own))
    }

    pub(crate) async fn naming_unreadable(&self, mut job: JobStatus) -> Result<JobStatus> {
        let found = self.unreadable(&job.tenant, job.batch).await?;
        job.unreadable = found.and_then(|(_, blobs)| blobs.into_iter().next()).or(job.unreadable);
        job.expected_at.take_if(|_| job.unreadable.is_some());
        Ok(job)
    }

    /// The inputs of this batch, if it has this statement and its witness is unreadable. If a restore
    /// gave that witness up, the job makes way for one on the witness that is being sent.
    pub(super) async fn witness_to_mend(
        &self,
        tenant: &str,
        batch: u64,
        statement: Statement,
    ) -> Result<Option<JobInputs>> {
        self.fail_if_given_up(tenant, batch, statement).await?;
        let found = self.unreadable(tenant, batch).await?.filter(|(inputs, blobs)| {
            inputs.statement == statement && blobs.iter().any(|it| inputs.has_in_witness(it))
        });
        Ok(found.map(|(inputs, _)| inputs))
    }

    /// Such a job is live until somebody reads its witness, and a live job takes no other.
    async fn fail_if_given_up(&self, tenant: &str, batch: u64, statement: Statement) -> Result<()> {
        let is_restored = self.history != self.deployment;
        if is_restored
            && let Some(job) =
                self.peek_ledger(tenant, move |l, t| Ok(l.inputs_of(t, batch))).await?
            && job.statement == statement
            && self.resources.blobs.is_given_up(&keys::upload(job.upload)).await
        {
            let failure = Cause::WitnessLost.with("a restore gave up its witness; submit it again");
            self.call(move |core| core.ledger(|ledger| ledger.fail(job.run, failure)))
                .await
                .provisional()?;
        }
        Ok(())
    }

    /// Nobody can submit a span's witnesses again. So its unreadable packs are copied anew from its batches.
    pub(in crate::leader) async fn mend_span(
        &self,
        tenant: &str,
        latest: &LatestSpan,
    ) -> Result<()> {
        let found = self.unreadable(&spans_of(tenant), latest.span).await?;
        let found = found.filter(|(job, bad)| bad.iter().any(|it| job.has_in_witness(it)));
        let Some((job, bad)) = found else { return Ok(()) };
        let Some(own) = self.manifest_in(&job.manifest).await? else {
            return self.make_way(job).await;
        };
        let (blobs, mut sources) = (&self.resources.blobs, BTreeMap::new());
        for batch in latest.batches.first..=latest.batches.last {
            if let Some(part) = self.peek_ledger(tenant, move |l, t| Ok(l.ready(t, batch))).await?
                && let Some(Manifest { slices, .. }) = self.manifest_in(&part.manifest).await?
            {
                sources.extend(slices.iter().map(|it| (it.digest, keys::slice(part.upload, it))));
            }
        }
        for key in bad {
            let slices = own.slices.iter().filter(|it| keys::pack(job.upload, it.pack) == key);
            let slices: Option<Vec<_>> =
                slices.map(|it| Some((*it, sources.get(&it.digest)?.clone()))).collect();
            match slices {
                Some(slices) if slices.is_empty() => {}
                Some(slices) => match repack(blobs, &key, slices).await {
                    Err(error) if error.downcast_ref().is_some_and(Error::needs_mending) => {
                        return self.make_way(job).await;
                    }
                    copied => copied.map_err(unavailable)?,
                },
                None => return self.make_way(job).await,
            }
        }
        Ok(())
    }

    /// Runs for as long as it is polled, since a twin may come before the errors or after them.
    pub(crate) async fn mend_from_twins(&self) -> ! {
        loop {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            let bad = self.resources.blobs.unreadable();
            if bad.is_empty() {
                continue;
            }
            let pairs = self.peek(move |it| it.core.ledger(|l| l.twins_to_mend(&bad))).await;
            let mut mended = None;
            for (job, twin) in pairs.unwrap_or_default() {
                if mended == Some(job.run) {
                    continue;
                }
                match self.mend_from(&job, &twin).await {
                    Ok(true) => mended = Some(job.run),
                    Ok(false) => {}
                    Err(error) => {
                        tracing::warn!(run = %job.run, "a twin cannot mend its witness yet: {error}")
                    }
                }
            }
        }
    }

    /// Returns whether it could. Nobody has asked for this, so the job never makes way.
    async fn mend_from(&self, job: &JobInputs, twin: &JobInputs) -> Result<bool> {
        let Some(sent) = self.manifest_in(&twin.manifest).await? else { return Ok(false) };
        self.write_again(job, twin.upload, &sent).await
    }

    /// `None` if it is lost or unreadable.
    async fn manifest_in(&self, stored: &Stored) -> Result<Option<Manifest>> {
        match stored.salvage(&self.resources.blobs).await {
            Err(Error::Unreadable(_)) => Ok(None),
            read => read.map_err(unavailable),
        }
    }

    /// For the same submission, taken again.
    pub(super) async fn mend_witness(
        &self,
        job: JobInputs,
        from: Id,
        sent: &Manifest,
    ) -> Result<()> {
        match self.write_again(&job, from, sent).await? {
            true => Ok(()),
            false => self.make_way(job).await,
        }
    }

    /// Writes a job's witness again, from the same slices as they were `sent` to another upload.
    /// Returns whether it could, which takes the job's manifest.
    async fn write_again(&self, job: &JobInputs, from: Id, sent: &Manifest) -> Result<bool> {
        let (blobs, folder) = (&self.resources.blobs, keys::upload(job.upload));
        if Stored::name(&folder, sent).0 == job.manifest {
            Stored::save(blobs, &folder, sent).await.map_err(unavailable)?;
        }
        let Some(own) = self.manifest_in(&job.manifest).await? else { return Ok(false) };
        let mut packs = BTreeMap::<Digest, Vec<_>>::new();
        for (own, sent) in own.slices.into_iter().zip(&sent.slices) {
            packs.entry(own.pack).or_default().push((own, keys::slice(from, sent)));
        }
        for (pack, slices) in packs {
            repack(blobs, &keys::pack(job.upload, pack), slices).await.map_err(unavailable)?;
        }
        Ok(true)
    }

    /// Without its manifest, nothing says where the job's slices were. So its run makes way for one on
    /// those that were sent. The manifest is deleted, so that the run's audit turns to them too.
    async fn make_way(&self, JobInputs { run, manifest, .. }: JobInputs) -> Result<()> {
        let names = manifest.blobs();
        let failure = TaskError::lost(format!("{} cannot be read", names.join(" and "))).failure();
        self.call(move |core| core.ledger(|ledger| ledger.fail(run, failure)))
            .await
            .provisional()?;
        for name in names {
            self.resources.blobs.delete(&name).await.map_err(unavailable)?;
        }
        Ok(())
    }
}

/// Each slice comes with the key under which its bytes are now.
async fn repack(blobs: &Blobs, key: &str, slices: Vec<(SliceRef, String)>) -> anyhow::Result<()> {
    let mut pack = Vec::new();
    for (SliceRef { digest, offset, .. }, source) in slices {
        let (slice, start) = (blobs.get(&source, digest).await?, offset as usize);
        pack.resize(pack.len().max(start + slice.len()), 0);
        pack[start..][..slice.len()].copy_from_slice(&slice);
    }
    Ok(blobs.put_back(key, pack.into()).await?)
}
