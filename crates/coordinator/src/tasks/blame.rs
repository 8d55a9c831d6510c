//! Why a proof failed. Cheap checks find the chunks, and replay convicts the workers.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use shardproof_protocol::{
    Address, Evidence, Id, Judge, Verdict,
    api::{Credit, Failure, FailureCode},
};
use shardproof_prover::check_chunk;

use super::{
    Conviction, Passed, Workshop, compute,
    court::{Case, Obstacle, usable},
};
use crate::{
    assignment::Assignment,
    entry::{Entry, Work},
    keys,
    records::Stored,
};

/// The first barrier whose answers depend on each chunk's sum of the helper column.
const FIRST_ROUND: usize = 2;

#[derive(Clone)]
pub struct Blame {
    pub assignment: Arc<Assignment>,
    /// Every barrier of the failed attempt.
    pub passed: Vec<Passed>,
    /// The `Work` that earlier attempts threw away.
    pub discarded: Option<Stored>,
}

pub struct Blamed {
    pub run: Id,
    pub convictions: Vec<Conviction>,
    pub repair: Result<Repair, Failure>,
}

/// The first wrong barrier, with its lies replaced by the truth.
pub struct Repair {
    pub barrier: usize,
    pub passed: Passed,
    pub discarded: Stored,
}

/// What replay found in all chunks so far.
#[derive(Default)]
struct Findings {
    /// The true answer at each spoiled chunk's first wrong barrier, by barrier and chunk.
    truths: BTreeMap<(usize, u32), Bytes>,
    /// One piece of evidence for each liar.
    liars: BTreeMap<Address, (Verdict, Evidence)>,
}

impl Blame {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Blamed> {
        let run = self.assignment.job.run;
        let Findings { truths, liars } = match Obstacle::split(self.investigate(shop).await)? {
            Ok(findings) => findings,
            Err(failure) => {
                return Ok(Blamed { run, convictions: Vec::new(), repair: Err(failure) });
            }
        };
        let filed = liars
            .into_values()
            .map(|(verdict, evidence)| Conviction::file(shop, verdict, evidence));
        let (convictions, repair) =
            futures::try_join!(try_join_all(filed), self.repair(shop, truths))?;
        Ok(Blamed { run, convictions, repair: Ok(repair) })
    }

    async fn investigate(&self, shop: &Workshop) -> Result<Findings, Obstacle> {
        // If each chunk is consistent, it is their sums of the helper column that do not cancel.
        // The job does not fail on the workers' word for that, so those are replayed.
        for sums_only in [false, true] {
            let findings = self.examine_all(shop, sums_only).await?;
            if !findings.truths.is_empty() {
                return Ok(findings);
            }
        }
        let reason = "every gate holds, but the slices disagree with each other or with the public \
                      inputs; submit another witness";
        Err(Obstacle::Input(Failure {
            code: FailureCode::InconsistentWitness,
            reason: reason.into(),
        }))
    }

    async fn examine_all(&self, shop: &Workshop, sums_only: bool) -> Result<Findings, Obstacle> {
        let task = Arc::new(self.clone());
        let chunks =
            (0..self.assignment.chunks()).map(|chunk| task.clone().examine(shop, chunk, sums_only));
        let merge = |mut all: Findings, found: Findings| async {
            all.truths.extend(found.truths);
            for (worker, lie) in found.liars {
                // The lowest chunk, so that the outcome does not depend on timing.
                if all.liars.get(&worker).is_none_or(|(known, _)| lie.0.chunk() < known.chunk()) {
                    all.liars.insert(worker, lie);
                }
            }
            Ok(all)
        };
        stream::iter(chunks).buffer_unordered(64).boxed().try_fold(Findings::default(), merge).await
    }

    async fn examine(
        self: Arc<Self>,
        shop: &Workshop,
        chunk: u32,
        sums_only: bool,
    ) -> Result<Findings, Obstacle> {
        let _bench = shop.benches.acquire().await?;
        let case = Arc::new(Case::fetch(shop, &self.assignment, chunk).await?);
        let (task, checked) = (self.clone(), case.clone());
        let cleared = if sums_only {
            let (judge, first) = (case.judge(shop, false).await?, FIRST_ROUND..FIRST_ROUND + 1);
            compute(move || task.replay(judge, chunk, first)).await??.liars.is_empty()
        } else {
            compute(move || task.passes_checks(&checked)).await??
        };
        if cleared {
            return Ok(Findings::default());
        }
        // From the start even after a false first round, which may only be covering for a false helper.
        let judge = case.judge(shop, true).await?;
        compute(move || self.replay(judge, chunk, 0..self.passed.len())).await?
    }

    fn passes_checks(&self, case: &Case) -> Result<bool, Obstacle> {
        let key = &self.assignment.key;
        let answers = self.passed.iter().map(|passed| passed.answer(key, case.chunk as usize));
        let answers = answers.collect::<anyhow::Result<Vec<_>>>()?;
        let history: Vec<_> =
            self.passed.iter().map(|passed| passed.combiner.query()).zip(&answers).collect();
        Ok(check_chunk(key, case.chunk, &history, &mut case.true_chunk()?).is_none())
    }

    /// A chunk may have passed through several hands. Each is tried until it is convicted.
    fn replay(
        &self,
        mut judge: Judge,
        chunk: u32,
        barriers: Range<usize>,
    ) -> Result<Findings, Obstacle> {
        let mut found = Findings::default();
        for barrier in barriers {
            let Passed { combiner, entry } = &self.passed[barrier];
            let request = self.assignment.request(chunk, combiner.query().clone());
            for reply in &entry.chunks[chunk as usize].replies {
                if !found.liars.contains_key(&reply.worker())
                    && let Some(lie) = judge.convict(&request, reply)?
                {
                    found.liars.insert(reply.worker(), lie);
                    if found.truths.is_empty() {
                        found
                            .truths
                            .insert((barrier, chunk), usable(chunk, judge.truth(&request)?)?);
                    }
                }
            }
        }
        Ok(found)
    }

    async fn repair(
        &self,
        shop: &Workshop,
        truths: BTreeMap<(usize, u32), Bytes>,
    ) -> anyhow::Result<Repair> {
        let (barrier, _) = *truths.keys().next().expect("something was wrong");
        let Passed { combiner, entry } = self.passed[barrier].clone();
        let mut entry = Entry::clone(&entry);
        let mut discarded: Vec<Work> = match &self.discarded {
            Some(earlier) => earlier.load(&shop.blobs).await?,
            None => Vec::new(),
        };
        for ((_, chunk), truth) in
            truths.into_iter().take_while(|((wrong, _), _)| *wrong == barrier)
        {
            let lies = entry.chunks[chunk as usize].correct(truth);
            let (barrier, credit) = (barrier as u32, Credit::Forfeited);
            discarded.extend(lies.iter().map(|lie| Work {
                worker: lie.worker(),
                chunk,
                barrier,
                credit,
            }));
        }
        let later =
            self.passed.iter().enumerate().skip(barrier + 1).flat_map(|(n, p)| p.entry.work(n));
        discarded.extend(later.map(|work| match work.credit {
            Credit::Late => work,
            _ => Work { credit: Credit::Redone, ..work },
        }));
        let discarded =
            Stored::save(&shop.blobs, &keys::journal(self.assignment.job.run), &discarded).await?;
        Ok(Repair { barrier, passed: Passed { combiner, entry: Arc::new(entry) }, discarded })
    }
}

#[cfg(test)]
mod tests;
