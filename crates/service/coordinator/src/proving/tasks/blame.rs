//! Why a proof failed. Cheap checks find the chunks, and replay convicts the workers.

use std::{collections::BTreeSet, sync::Arc};

use futures::{TryFutureExt, future::try_join_all};
use shardproof_protocol::{Evidence, Verdict};

use super::{
    Conviction, Outcome, Passed, Workshop,
    court::{Case, Obstacle},
    inquiry::{Conclusion, Inquiry},
};
use crate::{
    keys,
    proving::{
        assignment::Assignment,
        rewind::{Findings, Kept, Rewind},
    },
    records::{FailureRecord, Journal, Stored},
};

#[derive(Clone)]
pub struct Blame {
    pub assignment: Arc<Assignment>,
    /// Every barrier of the failed attempt.
    pub passed: Vec<Passed>,
    pub journal: Journal,
    pub depth: Depth,
}

/// How much of a failed attempt the leader examines.
#[derive(Clone, PartialEq, Eq)]
pub enum Depth {
    /// It stops at the first kind of check that finds a liar, and replays one chunk of each.
    /// Before it reads every chunk, it asks the fleet.
    Frugal,
    /// The same, once the fleet has been asked. It gave other answers for these chunks.
    Repeated { disputed: BTreeSet<u32> },
    /// It checks every chunk, and replays all that fail. So the first wrong barrier passes for good.
    Thorough,
}

pub struct Blamed {
    pub convictions: Vec<Conviction>,
    pub repair: Result<Repair, FailureRecord>,
}

pub struct Repair {
    /// The first that must be passed again.
    pub barrier: usize,
    pub kept: Kept,
    /// Every `Rewind` of the run, with this one last.
    pub rewinds: Stored,
}

impl Blame {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Outcome> {
        let failed = |failure| Blamed { convictions: Vec::new(), repair: Err(failure) };
        let outcome = Obstacle::split(self.conclude(shop).await)?;
        Ok(outcome.unwrap_or_else(|failure| Outcome::Blamed(failed(failure))))
    }

    async fn conclude(&self, shop: &Workshop) -> Result<Outcome, Obstacle> {
        let (findings, lies) = match Inquiry::hold(self, shop).await? {
            Conclusion::Guilty(findings, lies) => (findings, lies),
            Conclusion::Repeat { barrier } => return Ok(Outcome::Repeat { barrier }),
        };
        let filed = lies.into_iter().map(|(verdict, bare)| self.file(shop, verdict, bare));
        let (convictions, repair) =
            futures::try_join!(try_join_all(filed), self.repair(shop, findings).err_into())?;
        Ok(Outcome::Blamed(Blamed { convictions, repair: Ok(repair) }))
    }

    async fn file(
        &self,
        shop: &Workshop,
        verdict: Verdict,
        bare: Evidence,
    ) -> Result<Conviction, Obstacle> {
        let (assignment, chunk) = (&self.assignment, verdict.chunk());
        let _memory =
            shop.memory.take(assignment.memory_bytes(chunk, assignment.plan.replay())).await?;
        let case = Case::fetch(shop, assignment, chunk, bare.request.query.reads()).await?;
        Ok(Conviction::file(shop, verdict, case.complete(bare)).await?)
    }

    async fn repair(&self, shop: &Workshop, findings: Findings) -> anyhow::Result<Repair> {
        let entries = || self.passed.iter().map(|passed| &*passed.entry);
        let upheld = entries().enumerate().take_while(|&(n, entry)| findings.upholds(n, entry));
        let barrier = upheld.count();
        let queries = self.passed.iter().map(|passed| passed.combiner.query().to_bytes().into());
        let rewind =
            Rewind { barriers: queries.zip(self.journal.entries.clone()).collect(), findings };
        let kept = rewind.kept(entries().map(Some));

        let mut rewinds = Rewind::all(&self.journal.record, &shop.blobs).await?;
        rewinds.push(rewind);
        let folder = keys::journal(self.assignment.job.run);
        Ok(Repair { barrier, kept, rewinds: Stored::save(&shop.blobs, &folder, &rewinds).await? })
    }
}

#[cfg(test)]
mod tests;
