//! What is left of an attempt whose proof failed.
//!
//! An answer is a pure function of its request. So the next attempt keeps each answer that nothing
//! speaks against, for as long as its challenges are the same, and asks the fleet for the rest.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_protocol::Address;
use shardproof_prover::Query;
use shardproof_store::{Blobs, Error};

use super::entry::{Entry, Settled};
use crate::records::{RunRecord, Stored};

#[derive(Clone, Serialize, Deserialize)]
pub struct Rewind {
    /// Each barrier's `Query` and `Entry`.
    pub barriers: Vec<(Bytes, Stored)>,
    pub findings: Findings,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Findings {
    pub chunks: Vec<Finding>,
    /// Those whom this attempt's answers convicted.
    pub liars: BTreeSet<Address>,
}

/// What blame knows of one chunk. Stored by position, so a new one goes last.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// Its answers fit each other, and were not compared with its inputs.
    Consistent,
    /// It passed that test too.
    Cleared,
    /// It failed a check, and was not replayed.
    Suspect,
    /// Replay found its first lie, and the true answer there.
    Wrong { barrier: usize, truth: Bytes },
}

/// For each barrier, the answers that need not be asked for again.
#[derive(Default)]
pub struct Kept(Vec<(Bytes, Vec<Option<Settled>>)>);

impl Findings {
    /// `None` if it rests on a liar's word.
    fn keep(&self, barrier: usize, chunk: usize, settled: &Settled) -> Option<Settled> {
        let mut kept = settled.clone();
        match &self.chunks[chunk] {
            Finding::Cleared => {}
            Finding::Wrong { barrier: wrong, .. } if barrier < *wrong => {}
            Finding::Wrong { barrier: wrong, truth } if barrier == *wrong => {
                kept.correct(truth.clone());
            }
            _ if kept.recomputed.is_some() => {}
            _ if kept.replies.iter().any(|reply| self.liars.contains(&reply.worker())) => {
                return None;
            }
            _ => {}
        }
        Some(kept)
    }

    /// Whether this barrier's entry can stay in the journal as it is.
    pub fn upholds(&self, barrier: usize, entry: &Entry) -> bool {
        entry.chunks.iter().enumerate().all(|(chunk, settled)| {
            let kept = self.keep(barrier, chunk, settled);
            kept.is_some_and(|kept| kept.recomputed == settled.recomputed)
        })
    }
}

impl Rewind {
    /// A run's rewinds, the oldest first. If they are lost, all is asked again.
    pub async fn all(record: &RunRecord, blobs: &Blobs) -> Result<Vec<Self>, Error> {
        match &record.rewinds {
            Some(stored) => Ok(stored.salvage(blobs).await?.unwrap_or_default()),
            None => Ok(Vec::new()),
        }
    }

    /// Each barrier's entry, unless it is lost.
    pub async fn entries(&self, blobs: &Blobs) -> Result<Vec<Option<Entry>>, Error> {
        let entries = self.barriers.iter().map(|(_, entry)| entry.salvage(blobs));
        futures::future::try_join_all(entries).await
    }

    pub fn kept<'a>(&self, entries: impl Iterator<Item = Option<&'a Entry>>) -> Kept {
        let barriers = self.barriers.iter().zip(entries).enumerate();
        let kept = barriers.map(|(barrier, ((query, _), entry))| {
            let chunks = entry.into_iter().flat_map(|entry| &entry.chunks).enumerate();
            let keep = |(chunk, settled)| self.findings.keep(barrier, chunk, settled);
            (query.clone(), chunks.map(keep).collect())
        });
        Kept(kept.collect())
    }
}

impl Kept {
    /// By chunk. It is empty if the question has changed.
    pub fn take(&mut self, barrier: usize, query: &Query) -> Vec<Option<Settled>> {
        let same = self.0.get_mut(barrier).filter(|(asked, _)| *asked == query.to_bytes());
        same.map(|(_, chunks)| std::mem::take(chunks)).unwrap_or_default()
    }
}
