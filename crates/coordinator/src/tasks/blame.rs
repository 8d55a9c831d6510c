//! Why a proof failed. Cheap checks find the chunks, and replay convicts the workers.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use shardproof_protocol::{
    Address, Evidence, Id, Judge, Verdict,
    api::{Credit, Failure, FailureCode},
};
use shardproof_prover::{check_answers, check_wires};

use super::{
    Conviction, Passed, Purpose, Workshop,
    court::{Case, Obstacle, usable, without_inputs},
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
    /// One piece of evidence for each liar, without its inputs.
    liars: BTreeMap<Address, (Verdict, Evidence)>,
}

/// What may clear a chunk without a full replay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Defence {
    /// Its answers do not fit each other.
    Nothing,
    TrueWires,
    TrueFirstRound,
}

impl Blame {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Blamed> {
        let run = self.assignment.job.run;
        let (convictions, repair) = match Obstacle::split(self.conclude(shop).await)? {
            Ok((convictions, repair)) => (convictions, Ok(repair)),
            Err(failure) => (Vec::new(), Err(failure)),
        };
        Ok(Blamed { run, convictions, repair })
    }

    async fn conclude(&self, shop: &Workshop) -> Result<(Vec<Conviction>, Repair), Obstacle> {
        let Findings { truths, liars } = self.investigate(shop).await?;
        let filed = liars.into_values().map(|(verdict, bare)| self.file(shop, verdict, bare));
        futures::try_join!(try_join_all(filed), self.repair(shop, truths).err_into())
    }

    async fn file(
        &self,
        shop: &Workshop,
        verdict: Verdict,
        bare: Evidence,
    ) -> Result<Conviction, Obstacle> {
        let _bench = shop.benches.take(&self.assignment, verdict.chunk(), Purpose::Replay).await?;
        let case = Case::fetch(shop, &self.assignment, verdict.chunk()).await?;
        Ok(Conviction::file(shop, verdict, case.complete(shop, bare).await?).await?)
    }

    async fn investigate(&self, shop: &Workshop) -> Result<Findings, Obstacle> {
        let task = self.clone();
        let defences = shop.compute(move || task.defences()).await??;
        // If each chunk is consistent, it is their sums of the helper column that do not cancel.
        // The job does not fail on the workers' word for that, so those are replayed.
        let sums = vec![Defence::TrueFirstRound; defences.len()];
        for defences in [defences, sums] {
            let findings = self.examine_all(shop, defences).await?;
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

    /// What each chunk has left after the checks that need none of its inputs.
    fn defences(&self) -> anyhow::Result<Vec<Defence>> {
        let key = &self.assignment.key;
        let answers = self.passed.iter().map(|passed| passed.answers(key));
        let answers = answers.collect::<anyhow::Result<Vec<_>>>()?;
        let queries = self.passed.iter().map(|passed| passed.combiner.query());
        let history: Vec<_> = queries.zip(answers.iter().map(Vec::as_slice)).collect();
        let failed = check_answers(key, &history).into_iter();
        Ok(failed.map(|check| check.map_or(Defence::TrueWires, |_| Defence::Nothing)).collect())
    }

    async fn examine_all(
        &self,
        shop: &Workshop,
        defences: Vec<Defence>,
    ) -> Result<Findings, Obstacle> {
        // Replays take longest, so they start first, and the other chunks are checked meanwhile.
        let mut order: Vec<(Defence, u32)> = defences.into_iter().zip(0..).collect();
        order.sort_unstable();
        let task = Arc::new(self.clone());
        let chunks =
            order.into_iter().map(|(defence, chunk)| task.clone().examine(shop, chunk, defence));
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
        defence: Defence,
    ) -> Result<Findings, Obstacle> {
        if defence == Defence::TrueWires && self.clone().has_true_wires(shop, chunk).await? {
            return Ok(Findings::default());
        }
        let _bench = shop.benches.take(&self.assignment, chunk, Purpose::Replay).await?;
        let case = Case::fetch(shop, &self.assignment, chunk).await?;
        if defence == Defence::TrueFirstRound {
            let (task, judge) = (self.clone(), case.judge(shop, false).await?);
            let first = FIRST_ROUND..FIRST_ROUND + 1;
            if shop.compute(move || task.replay(judge, chunk, first)).await??.liars.is_empty() {
                return Ok(Findings::default());
            }
        }
        // From the start even after a false first round, which may only be covering for a false helper.
        let judge = case.judge(shop, true).await?;
        shop.compute(move || self.replay(judge, chunk, 0..self.passed.len())).await?
    }

    async fn has_true_wires(
        self: Arc<Self>,
        shop: &Workshop,
        chunk: u32,
    ) -> Result<bool, Obstacle> {
        let _bench = shop.benches.take(&self.assignment, chunk, Purpose::Check).await?;
        let case = Case::fetch(shop, &self.assignment, chunk).await?;
        shop.compute(move || {
            let [.., table, _] = &self.passed[..] else { return Ok(false) };
            let answer = table.answer(&self.assignment.key, chunk as usize)?;
            Ok(check_wires(table.combiner.query(), &answer, &mut case.true_chunk()?))
        })
        .await?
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
                    && let Some((verdict, evidence)) = judge.convict(&request, reply)?
                {
                    found.liars.insert(reply.worker(), (verdict, without_inputs(evidence)));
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
