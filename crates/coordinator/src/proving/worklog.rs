//! All the work that a run's journal records, over all its attempts.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use shardproof_protocol::{Reply, api::Credit};
use shardproof_store::{Blobs, Error};

use super::{
    entry::{Entry, Work},
    rewind::Rewind,
};
use crate::records::Journal;

pub struct Worklog {
    /// The entries of each attempt, the last attempt first. Some may be lost.
    attempts: Vec<Vec<Option<Entry>>>,
}

impl Worklog {
    pub async fn load(journal: &Journal, blobs: &Blobs) -> Result<Self, Error> {
        let last = try_join_all(journal.entries.iter().map(|entry| entry.salvage(blobs))).await?;
        let mut attempts = vec![last];
        for rewind in Rewind::all(&journal.record, blobs).await?.iter().rev() {
            attempts.push(rewind.entries(blobs).await?);
        }
        Ok(Self { attempts })
    }

    /// A reply that several attempts used has one line, for the last of them.
    pub fn lines(&self) -> Vec<Work<'_>> {
        let (mut lines, mut seen) = (Vec::new(), BTreeSet::new());
        for (age, entries) in self.attempts.iter().enumerate() {
            let entries = entries.iter().enumerate();
            for work in entries.flat_map(|(n, entry)| entry.iter().flat_map(move |e| e.work(n))) {
                let Work { worker, chunk, barrier, reply, .. } = work;
                if seen.insert((worker, chunk, barrier, reply.map(Reply::request))) {
                    let is_redone = age > 0 && reply.is_some();
                    let credit = if is_redone { Credit::Redone } else { work.credit };
                    lines.push(Work { credit, ..work });
                }
            }
        }
        lines
    }
}
