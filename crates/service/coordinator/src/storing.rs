//! Saving and loading what records keep in the blob store: large values, journals and proofs.
#![allow(async_fn_in_trait, reason = "each trait has one implementation, which callers name")]

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Serialize, de::DeserializeOwned};
use shardproof_accountable::{self as accountable, Body, Entry, Head, Record};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_prover::CutKey;
use shardproof_store::{Blobs, Error};
use shardproof_verifier::{Fr, VerifiedProof};
use tokio::time::{sleep, timeout};

use crate::{
    Leader, Resources, keys,
    proofs::Proved,
    records::{EntryRecord, Journal, ProofRecord, Statement, Stored, copy_of, decode},
    spec::RunSpec,
    task_error::TaskError,
};

/// The longest that a lone coordinator which stops waits for its bodies to be stored.
const HANDING_OVER: Duration = Duration::from_secs(1);

/// The I/O of a [`Stored`].
pub trait StoredValue: Sized {
    /// The value is durable once the record that holds the result is.
    async fn save(blobs: &Blobs, folder: &str, value: &impl Serialize) -> Result<Self, Error>;

    /// Reads it, and checks a blob against its digest.
    async fn load<T: DeserializeOwned>(&self, blobs: &Blobs) -> Result<T, TaskError>;

    /// For a value that the caller can do without: `None` if it is lost.
    async fn salvage<T: DeserializeOwned>(&self, blobs: &Blobs) -> Result<Option<T>, Error>;
}

impl StoredValue for Stored {
    async fn save(blobs: &Blobs, folder: &str, value: &impl Serialize) -> Result<Self, Error> {
        let (stored, blob) = Self::name(folder, value);
        let Some((key, bytes)) = blob else { return Ok(stored) };
        let copy = copy_of(&key);
        let puts = copy.iter().chain([&key]).map(|key| blobs.put(key, bytes.clone()));
        try_join_all(puts).await?;
        Ok(stored)
    }

    async fn load<T: DeserializeOwned>(&self, blobs: &Blobs) -> Result<T, TaskError> {
        decode(&bytes(self, blobs).await?).map_err(TaskError::lost)
    }

    async fn salvage<T: DeserializeOwned>(&self, blobs: &Blobs) -> Result<Option<T>, Error> {
        let value = match bytes(self, blobs).await {
            Err(error) if !error.is_loss() => return Err(error),
            bytes => bytes.map_err(Into::into).and_then(|bytes| decode(&bytes)),
        };
        Ok(value.inspect_err(|error| tracing::error!("carrying on without a value: {error}")).ok())
    }
}

async fn bytes(stored: &Stored, blobs: &Blobs) -> Result<Bytes, Error> {
    let (key, digest) = match stored {
        Stored::Inline(bytes) => return Ok(bytes.clone()),
        Stored::Lost(key) => return Err(Error::Damaged(key.clone())),
        Stored::Blob { key, digest } => (key, *digest),
    };
    match copy_of(key) {
        Some(_) => blobs.get_either(key, digest).await,
        None => get_body(blobs, key, digest).await,
    }
}

/// A leader may die between a journal's entry and its body. So the body's absence is believed at
/// once if the listing agrees, and the next leader does not spend seconds on looking for it.
async fn get_body(blobs: &Blobs, key: &str, digest: Digest) -> Result<Bytes, Error> {
    let folder = key.rsplit_once('/').map_or(key, |(folder, _)| folder);
    match blobs.allow_missing().get(key, digest).await {
        Err(Error::NotFound(_)) if blobs.list(folder).await?.iter().any(|it| it == key) => {
            blobs.get(key, digest).await
        }
        read => read,
    }
}

/// The I/O of a [`Journal`].
pub trait StoredJournal: Sized {
    /// With the bodies that are not lost.
    async fn load(&self, blobs: &Blobs) -> Result<accountable::Journal, Error>;

    /// The keys of the bodies that the blob store lacks, and need never have had.
    async fn unstored_bodies(&self, blobs: &Blobs) -> Result<BTreeSet<String>, Error>;

    /// The bodies of the records after a lost one, and those in the bucket that no record before it names.
    async fn replies_beyond_the_loss(
        &self,
        run: Id,
        blobs: &Blobs,
    ) -> Result<Vec<Arc<Entry>>, Error>;
}

impl StoredJournal for Journal {
    async fn load(&self, blobs: &Blobs) -> Result<accountable::Journal, Error> {
        let entries: Vec<_> = self.readable().collect();
        let whole = entries.iter().enumerate().filter(|(_, entry)| entry.head != Head::Piece);
        let unstored = &self.unstored_bodies(blobs).await?;
        let loads = whole.map(|(at, entry)| load_entry(entry, &entries[..at], unstored, blobs));
        let records = try_join_all(Vec::from_iter(loads)).await?;
        let mut journal = accountable::Journal::from_iter(records);
        let asked = self.entries.iter().flatten().filter_map(|it| it.next_query.clone());
        asked.for_each(|query| journal.add_query(query));
        Ok(journal)
    }

    async fn unstored_bodies(&self, blobs: &Blobs) -> Result<BTreeSet<String>, Error> {
        let optional = BTreeSet::from_iter(self.optional_bodies());
        let Some((folder, _)) = optional.first().and_then(|key| key.rsplit_once('/')) else {
            return Ok(optional);
        };
        Ok(&optional - &blobs.list(folder).await?.into_iter().collect())
    }

    async fn replies_beyond_the_loss(
        &self,
        run: Id,
        blobs: &Blobs,
    ) -> Result<Vec<Arc<Entry>>, Error> {
        let listed = blobs.list(&keys::journal(run)).await?.into_iter().filter_map(|key| {
            Some(Stored::Blob { digest: key.rsplit_once('/')?.1.parse().ok()?, key })
        });
        let named = self.entries.iter().flatten().filter(|it| it.head != Head::Piece);
        let named = named.map(|it| it.body.clone());
        let mut bodies = Vec::from_iter(named.filter(|it| it.blobs().is_empty()).chain(listed));
        bodies.retain(|body| self.readable().all(|it| it.body != *body));
        let mut entries = Vec::new();
        for body in bodies {
            if let Some(Body::Replies(entry)) = load_body(&body, blobs).await? {
                entries.push(entry);
            }
        }
        Ok(entries)
    }
}

async fn load_entry(
    entry: &EntryRecord,
    before: &[&EntryRecord],
    unstored: &BTreeSet<String>,
    blobs: &Blobs,
) -> Result<Record, Error> {
    let body = match &entry.body {
        Stored::Blob { key, .. } if unstored.contains(key) => None,
        body => load_body(body, blobs).await?,
    };
    Ok(Record { head: entry.head.clone(), body: body.or_else(|| entry.signatures(before)) })
}

async fn load_body(body: &Stored, blobs: &Blobs) -> Result<Option<Body>, Error> {
    match body.salvage::<Option<Body>>(blobs).await {
        // Answers can be asked for again, and the record has their signatures.
        Err(Error::Unreadable(_)) => Ok(None),
        body => Ok(body?.flatten()),
    }
}

/// For a coordinator that stops and has no standby, since its workers may be gone when it returns. A
/// standby gets the replies sooner from them. It only saves time, so a slow bucket is not waited for.
pub(crate) async fn store_bodies(leader: &Leader) {
    let store = async {
        let tasks = leader.peek(|it| it.core.proving(|it| it.store_all_bodies())).await.ok()?;
        let are_done = |tasks: Vec<u64>| {
            leader.peek(move |it| it.core.proving(|proving| proving.are_done(&tasks)))
        };
        while !are_done(tasks.clone()).await.ok()? {
            sleep(HANDING_OVER / 100).await;
        }
        Some(())
    };
    let _ = timeout(HANDING_OVER, store).await;
}

pub(crate) async fn save_proof(
    resources: &Resources,
    spec: &RunSpec,
    public: &[Fr],
    proof: &VerifiedProof,
) -> Result<Proved, TaskError> {
    let (record, saved) = Proved::once_saved(spec, public, proof);
    let folder = keys::proofs_of(&spec.job.tenant, spec.job.batch);
    let proved = saved(save_proof_in(&resources.blobs, &folder, &record).await?);
    let public = record.public.iter().map(|it| it.len() + size_of::<String>()).sum::<usize>();
    // A proof that is inline is held twice.
    resources.fresh_proofs.keep(&spec.key, proved.clone(), 2 * (record.proof.len() + public));
    Ok(proved)
}

async fn save_proof_in(blobs: &Blobs, folder: &str, proof: &ProofRecord) -> Result<Stored, Error> {
    let stored = Stored::save(blobs, folder, proof).await?;
    if let Stored::Blob { key, .. } = &stored {
        blobs.has_come_back(key).await?;
    }
    Ok(stored)
}

/// Makes another job's proof [this batch's own](Proved::is_own).
pub(crate) async fn copy_proof(
    blobs: &Blobs,
    proved: Proved,
    tenant: &str,
    batch: u64,
) -> Result<Proved, Error> {
    if proved.is_own(tenant, batch) {
        return Ok(proved);
    }
    let stored = save_proof_in(blobs, &keys::proofs_of(tenant, batch), proved.record()).await?;
    Ok(proved.saved_again(stored))
}

/// Writes a lost proof again, from another job's of its statement.
pub(crate) async fn mend_proof(blobs: &Blobs, lost: &Stored, other: &Proved) -> Result<(), Error> {
    if let Stored::Blob { key, .. } = lost
        && let Some((folder, _)) = key.rsplit_once('/')
        && Stored::name(folder, other.record()).0 == *lost
    {
        save_proof_in(blobs, folder, other.record()).await?;
    }
    Ok(())
}

/// Reads a proof and verifies it again. `key` must be that of the statement's circuit.
pub async fn load_proof(
    resources: &Resources,
    key: &Arc<CutKey>,
    statement: Statement,
    stored: &Stored,
) -> Result<Proved, TaskError> {
    let (key, stored) = (key.clone(), stored.clone());
    let record = stored.load(&resources.blobs).await?;
    let check = move || Proved::verify(&key, statement, stored, record);
    resources.compute(check).await?.map_err(TaskError::lost)
}

/// The first of `candidates` that is a proof of the statement.
pub async fn find_proof(
    resources: &Resources,
    key: &Arc<CutKey>,
    statement: Statement,
    candidates: &[Stored],
) -> Result<Option<Proved>, TaskError> {
    for stored in candidates {
        match load_proof(resources, key, statement, stored).await {
            Err(error @ (TaskError::Lost(_) | TaskError::Bug(_))) => {
                tracing::error!(statement = %statement.digest, "a stored proof is damaged: {error:#}");
            }
            proved => return proved.map(Some),
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::encode;

    #[tokio::test]
    async fn a_damaged_blob_is_mended_from_its_copy_or_else_refused() {
        let (blobs, value) = (Blobs::in_memory(), vec![7u8; 8 << 10]);
        let stored = Stored::save(&blobs, "folder", &value).await.unwrap();
        let Stored::Blob { key, .. } = &stored else { panic!("it is inline") };
        let (copy, other) = (copy_of(key).unwrap(), Bytes::from(encode(&vec![8u8; 8 << 10])));
        for damaged in [key, &copy] {
            blobs.put(damaged, other.clone()).await.unwrap();
            assert!(stored.load::<Vec<u8>>(&blobs).await.unwrap() == value);
        }
        blobs.put(key, other).await.unwrap();
        let error = stored.load::<Vec<u8>>(&blobs).await.map(drop).unwrap_err();
        assert!(error.to_string().contains(key), "{error}");
        assert_eq!(stored.salvage::<Vec<u8>>(&blobs).await.unwrap(), None);
    }
}
