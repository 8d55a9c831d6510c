//! What a relay knows of its tenant's rewinds.

use std::time::Duration;

use alloy_primitives::B256;
use anyhow::{Context, Result, bail, ensure};
use shardproof_client::{Client, Error};
use shardproof_protocol::api::{ErrorCode, Generation};
use tokio::time::timeout;

use crate::queue::Batch;

const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// So many of a generation's proofs are compared. The first is the one, unless it was passed over.
const COMPARED: usize = 16;

/// The lowest batch that the rewinds of `these` withdraw, but for those that `others` have too.
fn lowest_rewind(these: &[Generation], others: &[Generation]) -> Option<u64> {
    let own = these.iter().filter(|it| !others.contains(it));
    own.filter_map(|it| it.withdrawn).map(|it| it.from_batch).min()
}

pub(crate) struct Rewinds<'a> {
    /// It reads the series that is posted.
    client: &'a Client,
    of_spans: bool,
    /// As they were last read.
    generations: Vec<Generation>,
    /// Whether that was before any of the queued proofs was read.
    are_read: bool,
    /// The lowest batch of the rewinds that a restore has lost, until a later one reaches it.
    lost: Option<u64>,
    /// The latest that the service has ever shown.
    highest: u64,
    /// How many readings have shown a rewind that the one before did not.
    news: u64,
    /// The statement that was last found to be withdrawn, and what is said of it.
    found: Option<(B256, String)>,
}

impl<'a> Rewinds<'a> {
    pub(crate) fn new(client: &'a Client, of_spans: bool) -> Self {
        let (generations, are_read, lost, highest, news, found) = Default::default();
        Self { client, of_spans, generations, are_read, lost, highest, news, found }
    }

    /// It rises whenever the relay learns of a rewind, which at its start is any.
    pub(crate) fn news(&self) -> u64 {
        self.news
    }

    /// The one that the queued proofs are of.
    pub(crate) fn present(&self) -> Option<u64> {
        self.generations.last().filter(|_| self.are_read).map(|it| it.number)
    }

    /// The lowest that the series can have.
    pub(crate) fn first_number(&self) -> u64 {
        self.generations.last().filter(|_| !self.of_spans).map_or(0, |it| it.first_batch)
    }

    /// They must be read again, before any proof is.
    pub(crate) fn forget(&mut self) {
        (self.are_read, self.found) = (false, None);
    }

    pub(crate) async fn read(&mut self) -> Result<(), Error> {
        let now = self.client.generations().await?;
        let lost = self.lost.into_iter().chain(lowest_rewind(&self.generations, &now)).min();
        let since = lowest_rewind(&now, &self.generations);
        self.lost = lost.filter(|&lost| since.is_none_or(|it| it > lost));
        self.news += u64::from(since.is_some());
        (self.generations, self.are_read) = (now, true);
        self.highest = self.highest.max(self.present().unwrap_or(0));
        Ok(())
    }

    /// The first number that this generation has withdrawn, if a rewind began it.
    fn first_withdrawn(&self, generation: &Generation) -> Option<u64> {
        generation.withdrawn.map(|it| if self.of_spans { it.from_span } else { it.from_batch })
    }

    /// A restore that has lost a rewind serves the withdrawn proofs again.
    pub(crate) fn check_not_lost(&self) -> Result<()> {
        let (present, highest) = (self.present().unwrap_or(self.highest), self.highest);
        ensure!(
            present >= highest,
            "a restore has taken the tenant back from generation {highest} to {present}, so its \
             proofs may be withdrawn ones. Nothing is posted until it has made its lost `start` or \
             `rewind` again, with `--generation {highest}`"
        );
        if let Some(batch) = self.lost {
            bail!(
                "a restore has lost a rewind to batch {batch}, so the proofs from there on may be \
                 withdrawn ones. Nothing is posted until the tenant rewinds to that batch again"
            );
        }
        Ok(())
    }

    /// Whether the service is still in the generation of the queued proofs. It must say so.
    pub(crate) async fn are_known(&self) -> Result<bool> {
        let why = "the service does not say whether the proofs still stand";
        let now = timeout(ANSWER_WITHIN, self.client.generation()).await.context(why)?;
        Ok(Some(now.context(why)?.number) == self.present())
    }

    /// What to say if `statement` is that of a withdrawn proof, numbered `next` or a little later.
    pub(crate) async fn explain(&mut self, statement: B256, next: u64) -> Result<Option<String>> {
        if self.found.as_ref().is_none_or(|it| it.0 != statement) {
            self.found = self.find(statement, next).await?.map(|(generation, number)| {
                let why = format!(
                    "the contract has {} {number} of generation {generation}, which the tenant has \
                     withdrawn. Nothing is posted until the chain drops it, or the tenant sends the \
                     same again",
                    self.client.noun()
                );
                (statement, why)
            });
        }
        Ok(self.found.clone().map(|it| it.1))
    }

    async fn find(&self, statement: B256, next: u64) -> Result<Option<(u64, u64)>, Error> {
        for pair in self.generations.windows(2).rev() {
            let (before, Some(from)) = (pair[0], self.first_withdrawn(&pair[1])) else { continue };
            let first = if self.of_spans { 0 } else { before.first_batch };
            for number in (from.max(first).max(next)..).take(COMPARED) {
                match self.client.proof_in(before.number, number).await.map(Batch::new) {
                    Ok(Ok(batch)) if batch.statement == statement => {
                        return Ok(Some((before.number, number)));
                    }
                    Err(error) if error.code() == Some(ErrorCode::NotFound) => break,
                    // One that was skipped is a conflict.
                    Err(error)
                        if !matches!(
                            error.code(),
                            Some(ErrorCode::Conflict | ErrorCode::Deleted)
                        ) =>
                    {
                        return Err(error);
                    }
                    _ => {}
                }
            }
        }
        Ok(None)
    }
}
