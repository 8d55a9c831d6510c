//! All the work that a run's journal records, over all its attempts.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use shardproof_protocol::{Reply, api::Credit};
use shardproof_store::{Blobs, Error};

use super::{
    entry::{Entry, Work},
    rewind::{Finding, Rewind},
};
use crate::records::Journal;

pub struct Worklog {
    /// The last one first.
    attempts: Vec<Attempt>,
    is_proved: bool,
}

struct Attempt {
    /// Some may be lost.
    entries: Vec<Option<Entry>>,
    /// Absent for the last attempt.
    rewind: Option<Rewind>,
}

#[derive(Clone, Copy)]
pub struct Line<'a> {
    pub work: Work<'a>,
    /// Whether it is an answer that nothing shows to be true.
    pub is_unvouched: bool,
    /// Absent for the last attempt, whose queries follow from the journal.
    pub query: Option<&'a Bytes>,
}

impl Attempt {
    fn first_answer(&self, chunk: u32) -> Option<&Bytes> {
        Some(self.entries.first()?.as_ref()?.chunks[chunk as usize].answer())
    }
}

impl Worklog {
    pub async fn load(journal: &Journal, blobs: &Blobs) -> Result<Self, Error> {
        let entries = try_join_all(journal.entries.iter().map(|e| e.salvage(blobs))).await?;
        let mut attempts = vec![Attempt { entries, rewind: None }];
        for rewind in Rewind::all(&journal.record, blobs).await?.into_iter().rev() {
            attempts.push(Attempt { entries: rewind.entries(blobs).await?, rewind: Some(rewind) });
        }
        Ok(Self { attempts, is_proved: journal.record.proved == Some(true) })
    }

    /// A reply that several attempts used has one line, for the last of them.
    pub fn lines(&self) -> Vec<Line<'_>> {
        let (mut lines, mut seen) = (Vec::new(), BTreeSet::new());
        for attempt @ Attempt { entries, rewind } in &self.attempts {
            let entries = entries.iter().enumerate();
            for mut work in entries.flat_map(|(n, e)| e.iter().flat_map(move |e| e.work(n))) {
                let Work { worker, chunk, barrier, reply, .. } = work;
                if !seen.insert((worker, chunk, barrier, reply.map(Reply::request))) {
                    continue;
                }
                if rewind.is_some() && reply.is_some() {
                    work.credit = Credit::Redone;
                }
                let is_unvouched = reply.is_some() && !self.vouches_for(attempt, chunk);
                let query = rewind.as_ref().map(|rewind| &rewind.barriers[barrier as usize].0);
                lines.push(Line { work, is_unvouched, query });
            }
        }
        lines
    }

    fn vouches_for(&self, attempt: &Attempt, chunk: u32) -> bool {
        let Some(rewind) = &attempt.rewind else { return self.is_proved };
        match rewind.findings.chunks[chunk as usize] {
            Finding::Cleared | Finding::Wrong { .. } => true,
            Finding::Suspect => false,
            // Its answers fit its first, which committed to its witness. The proof has that one.
            Finding::Consistent => {
                let first = attempt.first_answer(chunk);
                self.is_proved && first.is_some() && first == self.attempts[0].first_answer(chunk)
            }
        }
    }
}
