//! Copying the blobs that the records name, from a bucket to a backup or back.
//!
//! Nothing is copied because it is listed. Each blob is read with the check that its record gives,
//! and one that a tenant could write is read only as far as its record says. So a copy is known to
//! be whole, or says what it lacks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use shardproof_digest::Digest;
use shardproof_protocol::{Id, api::VerdictSummary};
use shardproof_prover::CutKey;
use shardproof_store::{Archive, Blobs, Deployment, Error, FORMAT, Worth, part_key};

use crate::core::GcRoots;
use crate::evidence;
use crate::history::{Entry, History};
use crate::keys::{self, SliceRef};
use crate::losses::{given_up, note_given_up};
use crate::needs::{self, Contents, Need};
use crate::opening::worth;
use crate::records::{
    JobRecord, Lineage, Manifest, Place, Records, StatementRecord, Stored, Verdicts, decode,
    encode, key,
};
use crate::sources;
use crate::storing::StoredJournal;

const AT_ONCE: usize = 16;

/// What a copy came to.
#[derive(Debug, Default, Serialize)]
pub struct Copied {
    /// How many blobs were written.
    pub blobs: u64,
    /// Their size in all.
    pub bytes: u64,
    /// Blobs of which there was no sound copy.
    pub lacking: BTreeSet<String>,
    /// The same for those that the service can do without, such as the witness of a failed job.
    pub spared: BTreeSet<String>,
    /// Those of the spared that a retry, a span or a trial would read. A restore counts them as lost.
    #[serde(skip)]
    pub witnesses: BTreeSet<String>,
    /// The same for those whose loss was accepted in an earlier restore.
    pub given_up: BTreeSet<String>,
    /// Whether a coordinator has seen later marks than the records have.
    pub behind: bool,
}

/// Gives `to` a sound copy of each blob, unless it has one.
pub struct Copier {
    from: Option<Blobs>,
    to: Blobs,
    /// That of `to`.
    history: Arc<History>,
    /// What `to` had at the start, if only as a copy that it falls back on.
    present: BTreeSet<String>,
    /// What either says was given up.
    accepted: BTreeSet<String>,
    /// Final records that `from` had not archived yet, under their keys in the archive.
    unarchived: BTreeMap<String, Vec<u8>>,
    deployment: Deployment,
    format: u8,
    copied: Mutex<Copied>,
    /// Those that gave errors. They may be sound, so a copy without them is never whole.
    unreadable: Mutex<BTreeSet<String>>,
}

impl Copier {
    /// With no `from`, it only checks.
    pub async fn new(from: Option<Blobs>, to: Blobs, deployment: Deployment) -> Result<Self> {
        let present = to.readable().await?;
        let mut accepted = BTreeSet::new();
        for blobs in from.iter().chain([&to]) {
            accepted.extend(given_up(blobs).await?);
        }
        let ((unarchived, copied, unreadable), format) = (<_>::default(), FORMAT);
        let history = Arc::new(History::written_at_once(to.clone(), deployment));
        Ok(Self {
            from,
            to,
            history,
            present,
            accepted,
            unarchived,
            deployment,
            format,
            copied,
            unreadable,
        })
    }

    /// For a restore, which holds back what it writes there.
    pub fn through(self, history: Arc<History>) -> Self {
        Self { history, ..self }
    }

    /// For records that are later than the backup. What that had given up may have been made again since.
    pub async fn without_notes_of_backup(self) -> Result<Self> {
        Ok(Self { accepted: given_up(&self.to).await?, ..self })
    }

    /// A backup of an earlier format is the way back to the version that wrote it.
    pub fn in_format(self, format: u8) -> Self {
        Self { format, ..self }
    }

    /// Takes earlier records, such as a backup's. Later ones expect some of them in the archive.
    pub fn with_unarchived(mut self, records: &Records) -> Self {
        for (name, tenant) in &records.ledger.tenants {
            for (place, job) in tenant.places().filter(|(_, job)| job.is_final()) {
                self.unarchived.insert(place.key(name), encode(job));
                if let Some((record, own)) = job.proof().and(StatementRecord::of(name, place, job))
                {
                    self.unarchived.entry(record).or_insert(encode(&own));
                }
            }
        }
        let receipts = records.proving.receipts.iter().filter(|(_, receipt)| !receipt.is_lost());
        self.unarchived.extend(receipts.map(|(&number, it)| (key::receipt(number), encode(it))));
        self
    }

    /// What is collected once its job has ended.
    pub async fn witnesses_and_journals(&self, records: &Records) -> Result<()> {
        for journal in records.proving.journals.values() {
            let mut unstored =
                journal.unstored_bodies(self.from.as_ref().unwrap_or(&self.to)).await?;
            unstored.retain(|key| !self.present.contains(key));
            let bodies = journal.entries.iter().flatten().map(|it| &it.body);
            let bodies = bodies.filter(|it| !it.blobs().iter().any(|key| unstored.contains(key)));
            each(bodies, async |body| Ok(self.stored(body, Need::Wanted).await.map(drop)?)).await?;
        }
        let (mut needed, mut seen) = (Vec::from_iter(needs::of_records(records)), BTreeSet::new());
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        needed.sort_by_key(|&(.., need)| Reverse(need));
        for (upload, contents, need) in needed {
            match contents {
                // Early steps that were paid apart have a manifest of their own in the same folder.
                Contents::Witness(manifest) if !seen.insert((upload, encode(manifest))) => {}
                Contents::Witness(manifest) => {
                    let Some(manifest) = self.stored(manifest, need).await? else { continue };
                    let Manifest { mut slices, .. } = decode(&manifest)?;
                    slices.retain(|slice| *slice != SliceRef::default());
                    self.slices(upload, slices, need).await?;
                }
                Contents::Slices(slices) => parts.entry((upload, need)).or_default().extend(slices),
                Contents::Calculator(it) => {
                    self.blob(&it.blobs(), u64::MAX, need, hashes_to(it.digest)).await?;
                }
            }
        }
        // Together, since a pack is copied only as far as the slices that are asked for.
        for ((upload, need), slices) in parts {
            self.slices(upload, slices, need).await?;
        }
        self.spares(&GcRoots::of_jobs(records)).await
    }

    /// No record names a spare, which may be the only copy of a suspect's slices. It is in a folder that
    /// the collector keeps, and is checked when a trial reads it.
    async fn spares(&self, keep: &GcRoots) -> Result<()> {
        let Some(from) = &self.from else { return Ok(()) };
        let mut spares = from.list(keys::UPLOADS).await?;
        let folders = BTreeSet::from_iter(keep.uploads.iter().copied().map(keys::upload));
        spares.retain(|it| it.split_once("/spare-").is_some_and(|(of, _)| folders.contains(of)));
        each(spares, async |name| {
            Ok(self.blob(&[name], u64::MAX, Need::Wanted, |_| true).await.map(drop)?)
        })
        .await
    }

    async fn slices(&self, upload: Id, slices: Vec<SliceRef>, need: Need) -> Result<()> {
        let mut packs = BTreeMap::<_, Vec<_>>::new();
        slices.into_iter().for_each(|slice| packs.entry(slice.pack).or_default().push(slice));
        each(packs.values(), async |slices| self.pack(upload, slices, need).await).await
    }

    /// What is kept until its tenant deletes it, or for good.
    pub async fn all_else(&self, records: &Records) -> Result<()> {
        let tenants = &records.ledger.tenants;
        let circuits = tenants.values().flat_map(|tenant| {
            tenant.circuits.iter().map(|(&id, cut)| (id, cut.key, tenant.retired.contains_key(&id)))
        });
        let on_trial =
            needs::cuts(records.proving.journals.values(), records.proving.doubts.values());
        let mut done = BTreeSet::new();
        for (circuit, cut, is_retired) in BTreeSet::from_iter(circuits) {
            let names = [keys::key(cut), keys::cut_key_copy(cut)];
            let key = self.blob(&names, u64::MAX, Need::Required, hashes_to(cut)).await?;
            if let Some(key) = key.filter(|_| !is_retired || on_trial.contains(&cut)) {
                self.proving_keys(circuit, cut, &key, &mut done).await?;
            }
        }
        for (name, tenant) in tenants {
            if let Some(key) = &tenant.unreadable {
                self.lacks(key, Need::Required);
            }
            let (mut proofs, mut spanned) = (Vec::new(), BTreeMap::new());
            let archived = stream::iter(tenant.archived())
                .map(|it| self.archived_job(name, &tenant.lineage, it));
            let mut archived = archived.buffered(AT_ONCE);
            while let Some((more, statement)) = archived.try_next().await? {
                proofs.extend(more);
                statement
                    .into_iter()
                    .for_each(|(record, it)| _ = spanned.entry(record).or_insert(it));
            }
            // Only now, or one might land on the proof that a repeat of its statement has.
            self.deleted_statements(name, tenant.deleted.before).await?;
            each(spanned, async |(record, it)| self.note_spanned(&record, &it).await).await?;
            let kept = tenant.places().filter(|(place, _)| place.batch >= tenant.deleted.before);
            proofs.extend(kept.filter_map(|(_, job)| proof_of(job)));
            self.proofs(proofs).await?;
        }
        let receipt = async |number| {
            let stored = match records.proving.receipts.get(&number) {
                Some(stored) => stored.clone(),
                None => match self.archived(&key::receipt(number)).await? {
                    Some(bytes) => decode(&bytes)?,
                    None => return Ok(()),
                },
            };
            Ok(self.stored(&stored, Need::Required).await.map(drop)?)
        };
        each(0..records.proving.feed.count, receipt).await?;
        let (recent, mut archived) = (&records.proving.verdicts, Verdicts::default());
        for page in 0..recent.pages {
            if let Some(page) = self.archived(&key::verdict_page(page)).await? {
                archived.add_page(&page)?;
            }
        }
        recent.lost.values().for_each(|key| self.lacks(key, Need::Required));
        for verdict in archived.sound.values().chain(recent.sound.values()) {
            let digest = VerdictSummary::from(verdict).evidence;
            self.evidence(digest).await?;
            if tenants.values().any(|tenant| !tenant.retired.is_empty()) {
                evidence::unpack_keys(&self.to, digest).await?;
            }
        }
        Ok(())
    }

    /// Sets apart the losses that were accepted before.
    pub fn finish(self) -> Copied {
        let (accepted, mut copied) =
            (self.accepted, self.copied.into_inner().expect("no holder panics"));
        let accepted = &accepted | &copied.given_up;
        copied.given_up = &(&copied.lacking | &copied.witnesses) & &accepted;
        for names in [&mut copied.lacking, &mut copied.witnesses, &mut copied.spared] {
            *names = &*names - &copied.given_up;
        }
        copied
    }

    /// `done` has the keys that other circuits have named.
    async fn proving_keys(
        &self,
        id: Digest,
        cut: Digest,
        key: &[u8],
        done: &mut BTreeSet<Digest>,
    ) -> Result<()> {
        let key = CutKey::from_bytes(key)?;
        if !self.present.contains(&keys::cut(cut)) {
            self.history.mark_cut(keys::cut(cut)).await?;
            self.count(1, 0);
        }
        let mut inputs: Vec<_> = key.chunks.iter().flat_map(|chunk| chunk.keys()).collect();
        let sources = sources::blobs(id, sources::rows(&key.verifying.relation, key.gates));
        let sources = Vec::from_iter(sources);
        // A restore that gave up the cut key could not name these. A leader has had it in its cache.
        if self.accepted.contains(&keys::key(cut)) {
            let shards = inputs.iter().map(|(input, _)| keys::key(input.digest));
            self.copied().given_up.extend(shards.chain(sources.clone()));
        }
        inputs.retain(|(input, _)| done.insert(input.digest));
        each(inputs, async |(input, bytes)| {
            let (names, is_sound) = ([keys::key(input.digest)], hashes_to(input.digest));
            Ok(self.blob(&names, bytes, Need::Required, is_sound).await.map(drop)?)
        })
        .await?;
        each(sources, async |name| {
            let is_sound = |bytes: &Bytes| sources::unseal(&name, bytes).is_some();
            let names = [name.clone()];
            Ok(self.blob(&names, u64::MAX, Need::Required, is_sound).await.map(drop)?)
        })
        .await
    }

    /// Returns the proofs in blobs that the batch, and the record of its statement, name. Or else
    /// that record, if the batch was spanned.
    async fn archived_job(
        &self,
        tenant: &str,
        lineage: &Lineage,
        place: Place,
    ) -> Result<(Vec<(Digest, Stored)>, Option<(String, StatementRecord)>)> {
        let Some(job) = self.archived(&place.key(tenant)).await? else {
            return Ok(<_>::default());
        };
        let job: JobRecord = decode(&job)?;
        let ((statement, _), (record, own)) =
            match (proof_of(&job), StatementRecord::of(tenant, place, &job)) {
                (Some(proof), Some(record)) => (proof, record),
                (_, spanned) => return Ok((Vec::new(), spanned)),
            };
        let other = self.archived(&record).await?;
        let other = other.and_then(|bytes| decode::<StatementRecord>(&bytes).ok());
        if let (Some(_), Some(other)) = (&self.from, &other)
            && let merged = other.merged(own.clone(), false, lineage)
            && merged != *other
        {
            self.history.put(&record, Entry::Replace(self.format, encode(&merged))).await?;
        }
        let proofs = other
            .into_iter()
            .chain([own])
            .map(|it| it.proof)
            .filter(|it| !matches!(it, Stored::Inline(_)));
        Ok((proofs.map(|it| (statement, it)).collect(), None))
    }

    fn archive_in(&self, blobs: &Blobs) -> Archive {
        Archive::new(blobs.clone(), self.deployment, worth).in_format(self.format)
    }

    /// The record of a spanned statement follows from its job, so it is made even if `from` lacks it.
    async fn note_spanned(&self, record: &str, own: &StatementRecord) -> Result<()> {
        let is_there = self.present.contains(&format!("archive/{record}"));
        if self.from.is_some() && self.format >= 9 && !is_there {
            self.history.put(record, Entry::Add(self.format, encode(own))).await?;
        }
        Ok(())
    }

    /// No job names the statement of a deleted one, so these alone are found by a listing.
    async fn deleted_statements(&self, tenant: &str, before: u64) -> Result<()> {
        let has_some = (1..u64::MAX).contains(&before);
        let Some(from) = self.from.as_ref().filter(|_| has_some) else { return Ok(()) };
        let (archive, folder) = (self.archive_in(from), key::statements(tenant));
        let mut records = archive.list(&folder).await?;
        let unarchived = self.unarchived.range(format!("{folder}/")..format!("{folder}0"));
        records.extend(unarchived.map(|(record, _)| record.clone()));
        records.retain(|record| !self.present.contains(&format!("archive/{record}")));
        each(records, async |record| {
            let value = self.unless_lost(&record, archive.get(&record).await)?;
            let value = value.or_else(|| self.unarchived.get(&record).cloned());
            if let Some(Ok(StatementRecord { place, .. })) = value.map(|it| decode(&it))
                && place.is_none_or(|it| it.batch < before)
            {
                let bare = encode(&StatementRecord { proof: Stored::NO_PROOF, place });
                self.history.put(&record, Entry::Add(self.format, bare)).await?;
            }
            Ok(())
        })
        .await
    }

    /// A batch whose proof is lost serves any other of its statement.
    async fn proofs(&self, proofs: Vec<(Digest, Stored)>) -> Result<()> {
        let mut statements = BTreeMap::<_, Vec<_>>::new();
        for (statement, proof) in proofs {
            let known = statements.entry(statement).or_default();
            known.extend((!known.contains(&proof)).then_some(proof));
        }
        each(statements.values(), async |proofs| {
            let mut is_served = false;
            for (at, proof) in proofs.iter().enumerate() {
                let is_last_hope = !is_served && at + 1 == proofs.len();
                let need = if is_last_hope { Need::Required } else { Need::Wanted };
                is_served |= self.stored(proof, need).await?.is_some();
            }
            Ok(())
        })
        .await
    }

    async fn archived(&self, record: &str) -> Result<Option<Vec<u8>>> {
        let archive = |blobs: &Blobs| self.archive_in(blobs);
        let (name, copy) = (format!("archive/{record}"), format!("archive/copy/{record}"));
        let (mut ours, mut theirs, mut format) = (None, None, self.format);
        if self.present.contains(&name) || self.present.contains(&copy) {
            ours = self.unless_lost(&name, archive(&self.to).get(record).await)?;
        }
        if let Some(from) = &self.from {
            let read = archive(&self.reader(from, &name)).get_with_format(record).await;
            if let Some((sealed_in, value)) = self.unless_lost(&name, read)? {
                // A leader tells by the seal which jobs are from before repeats were noted.
                (theirs, format) = (Some(value), format.min(sealed_in.max(8)));
            }
        }
        let is_in_their_archive = theirs.is_some();
        if ours.is_none() && theirs.is_none() {
            theirs = self.unarchived.get(record).cloned();
        }
        let need = if worth(record) == Worth::Replaceable { Need::Wanted } else { Need::Required };
        match (&ours, &theirs) {
            (None, None) => self.lacks(&name, need),
            (None, Some(value)) => {
                match is_in_their_archive {
                    true => self.history.copy(record, format, value).await?,
                    false => {
                        self.history.put(record, Entry::Replace(format, value.clone())).await?
                    }
                }
                self.count(2, 2 * value.len());
            }
            (Some(ours), Some(theirs)) => ensure!(
                ours == theirs || need == Need::Wanted,
                "the bucket has another {name} than the backup, so it is of another history; \
                 restore into an empty bucket"
            ),
            (Some(_), None) => {}
        }
        Ok(ours.or(theirs))
    }

    /// Only a whole bundle can be checked, so its keys must have been copied.
    pub async fn evidence(&self, digest: Digest) -> Result<()> {
        let names = evidence::names(digest);
        let mut stores = Vec::from_iter(&self.from);
        if names.iter().any(|name| self.present.contains(name)) {
            stores.insert(0, &self.to);
        }
        for blobs in stores {
            let Some(copies) = evidence::sound_copies(
                &self.reader(blobs, &names[0]),
                &self.to.allow_missing(),
                digest,
            )
            .await?
            else {
                continue;
            };
            for (name, filed) in names.iter().zip(copies) {
                if self.read(&self.to, name, u64::MAX, |it| *it == filed).await?.is_none() {
                    self.put(name, filed).await?;
                }
            }
            return Ok(());
        }
        // A key can be made again, and evidence cannot. So what there is of it is taken unchecked.
        for name in names.iter().filter(|name| !self.present.contains(*name)) {
            if let Some(from) = &self.from
                && let Some(blob) = self.read(from, name, u64::MAX, |_| true).await?
            {
                self.put(name, blob).await?;
            }
        }
        self.lacks(&names[0], Need::Required);
        Ok(())
    }

    /// A tenant can put anything under a pack's name, so no more is read than the slices take.
    async fn pack(&self, upload: Id, slices: &[SliceRef], need: Need) -> Result<()> {
        let name = keys::pack(upload, slices[0].pack);
        let end = slices.iter().map(|slice| slice.offset + slice.bytes).max().unwrap_or(0);
        let is_sound = |pack: &Bytes| {
            slices.iter().all(|&SliceRef { digest, bytes, offset, .. }| {
                let slice = pack.get(offset as usize..(offset + bytes) as usize);
                slice.is_some_and(|slice| Digest::of(slice) == digest)
            })
        };
        let names = Vec::from_iter(self.to.copies_of(&name).map(|it| part_key(&it, 0..end)));
        Ok(self.blob(&names, u64::MAX, need, is_sound).await.map(drop)?)
    }

    async fn stored(&self, stored: &Stored, need: Need) -> Result<Option<Bytes>, Error> {
        match stored {
            Stored::Inline(bytes) => Ok(Some(bytes.clone())),
            Stored::Blob { digest, .. } => {
                self.blob(&stored.blobs(), u64::MAX, need, hashes_to(*digest)).await
            }
            Stored::Lost(record) => {
                self.lacks(record, need);
                Ok(None)
            }
        }
    }

    /// `names` are those of its copies.
    async fn blob(
        &self,
        names: &[String],
        longest: u64,
        need: Need,
        is_sound: impl Fn(&Bytes) -> bool + Sync,
    ) -> Result<Option<Bytes>, Error> {
        let (mut found, mut missing) = (None, Vec::new());
        for name in names {
            let read = self.read(&self.to, name, longest, &is_sound).await?;
            missing.extend(read.is_none().then_some(name));
            found = found.or(read);
        }
        for name in names {
            if let (None, Some(from)) = (&found, &self.from) {
                found = self.read(from, name, longest, &is_sound).await?;
            }
        }
        let Some(bytes) = found else {
            self.lacks(whole(&names[0]), need);
            return Ok(None);
        };
        for name in missing {
            self.put(whole(name), bytes.clone()).await?;
        }
        Ok(Some(bytes))
    }

    async fn read(
        &self,
        blobs: &Blobs,
        name: &str,
        longest: u64,
        is_sound: impl Fn(&Bytes) -> bool + Sync,
    ) -> Result<Option<Bytes>, Error> {
        if std::ptr::eq(blobs, &self.to) && !self.present.contains(whole(name)) {
            return Ok(None);
        }
        let read = self.reader(blobs, name).at_most(longest).get_if(name, is_sound).await;
        self.unless_lost(first_copy(name), read)
    }

    fn unless_lost<T>(&self, name: &str, read: Result<T, Error>) -> Result<Option<T>, Error> {
        if matches!(read, Err(Error::Unreadable(_))) {
            self.unreadable.lock().expect("no holder panics").insert(name.into());
        }
        match read {
            Err(error) if error.needs_mending() => Ok(None),
            read => read.map(Some),
        }
    }

    /// The absence of what was given up is believed at once.
    fn reader(&self, blobs: &Blobs, name: &str) -> Blobs {
        let is_given_up = self.accepted.contains(first_copy(name));
        if is_given_up { blobs.allow_missing() } else { blobs.clone() }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.count(1, bytes.len());
        self.to.put(name, bytes).await
    }

    fn count(&self, blobs: u64, bytes: usize) {
        let mut copied = self.copied();
        copied.blobs += blobs;
        copied.bytes += bytes as u64;
    }

    fn lacks(&self, name: &str, need: Need) {
        let is_unreadable = self.unreadable.lock().expect("no holder panics").contains(name);
        let mut copied = self.copied();
        if need == Need::Required || need == Need::Witness && is_unreadable {
            copied.lacking.insert(name.into());
        } else {
            copied.spared.insert(name.into());
            copied.witnesses.extend((need == Need::Witness).then(|| name.into()));
        }
    }

    fn copied(&self) -> MutexGuard<'_, Copied> {
        self.copied.lock().expect("no holder panics")
    }
}

/// Notes in `blobs` that just these are given up. So one that has come back is missed if it goes again.
pub async fn give_up(blobs: &Blobs, names: &BTreeSet<String>) -> Result<()> {
    let noted = given_up(blobs).await?;
    each(names.difference(&noted), async |name| Ok(note_given_up(blobs, name).await?)).await?;
    each(noted.difference(names), async |name| Ok(blobs.has_come_back(name).await?)).await
}

async fn each<T>(
    all: impl IntoIterator<Item = T>,
    copy: impl AsyncFn(T) -> Result<()>,
) -> Result<()> {
    stream::iter(all).map(Ok).try_for_each_concurrent(AT_ONCE, |one| copy(one)).await
}

fn proof_of(job: &JobRecord) -> Option<(Digest, Stored)> {
    Some((job.statement?.digest, job.proof()?.clone()))
}

fn hashes_to(digest: Digest) -> impl Fn(&Bytes) -> bool {
    move |bytes| Digest::of(bytes) == digest
}

fn whole(name: &str) -> &str {
    shardproof_store::split_key(name).0
}

fn first_copy(name: &str) -> &str {
    whole(name).trim_end_matches(".copy")
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::JobName;

    use super::*;
    use crate::records::DoubtRecord;

    #[tokio::test]
    async fn a_slice_that_only_a_doubted_reply_names_is_copied_and_so_is_its_spare() {
        let (from, to, upload) = (Blobs::in_memory(), Blobs::in_memory(), Id([1; 16]));
        let (digest, pack) = (Digest::of(b"cd"), Digest::of(b"abcdef"));
        let slice = SliceRef { digest, bytes: 2, pack, offset: 2 };
        from.put(&keys::pack(upload, pack), "abcdef".into()).await.unwrap();
        let spare = format!("{}/spare-{digest}", keys::upload(upload));
        from.put(&spare, "cd".into()).await.unwrap();
        let doubt = DoubtRecord {
            job: JobName { tenant: "north".into(), batch: 0, run: upload },
            cut: Digest::default(),
            upload,
            request: Bytes::new(),
            replies: Vec::new(),
            key_bytes: Vec::new(),
            slices: vec![slice],
            memory_bytes: 0,
            bundle: Vec::new(),
        };
        let records = Records::parse(vec![(key::doubt(digest), encode(&doubt))]).unwrap();
        let copier = Copier::new(Some(from), to.clone(), Deployment::default()).await.unwrap();
        copier.witnesses_and_journals(&records).await.unwrap();
        assert_eq!(to.get(&keys::slice(upload, &slice), digest).await.unwrap(), "cd");
        assert_eq!(to.get(&spare, digest).await.unwrap(), "cd");

        let checker = Copier::new(None, Blobs::in_memory(), Deployment::default()).await.unwrap();
        checker.witnesses_and_journals(&records).await.unwrap();
        assert_eq!(checker.finish().witnesses, [keys::pack(upload, pack)].into(), "it is a loss");
    }
}
