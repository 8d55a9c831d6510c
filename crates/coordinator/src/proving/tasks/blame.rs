//! Why a proof failed. Cheap checks find the chunks, and replay convicts the workers.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use shardproof_protocol::{Address, Evidence, Verdict};
use shardproof_prover::{Diagnosis, Examination, diagnose};

use super::{
    Conviction, Passed, Workshop,
    court::{Case, Obstacle, usable, without_inputs},
};
use crate::{
    keys,
    proving::{
        assignment::Assignment,
        entry::{Entry, Usage, Work},
    },
    records::{Cause, FailureRecord, Stored},
};

#[derive(Clone)]
pub struct Blame {
    pub assignment: Arc<Assignment>,
    /// Every barrier of the failed attempt.
    pub passed: Vec<Passed>,
    /// The `Work` that earlier attempts threw away.
    pub discarded: Option<Stored>,
}

pub struct Blamed {
    pub convictions: Vec<Conviction>,
    pub repair: Result<Repair, FailureRecord>,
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

impl Blame {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Blamed> {
        let (convictions, repair) = match Obstacle::split(self.conclude(shop).await)? {
            Ok((convictions, repair)) => (convictions, Ok(repair)),
            Err(failure) => (Vec::new(), Err(failure)),
        };
        Ok(Blamed { convictions, repair })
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
        let (assignment, chunk) = (&self.assignment, verdict.chunk());
        let _memory =
            shop.memory.take(assignment.memory_bytes(chunk, assignment.plan.replay())).await?;
        let case = Case::fetch(shop, assignment, chunk, bare.request.query.reads()).await?;
        Ok(Conviction::file(shop, verdict, case.complete(bare)).await?)
    }

    async fn investigate(&self, shop: &Workshop) -> Result<Findings, Obstacle> {
        let task = self.clone();
        for pass in shop.compute(move || task.diagnose()).await??.passes {
            let findings = self.examine_all(shop, pass).await?;
            if !findings.truths.is_empty() {
                return Ok(findings);
            }
        }
        let reason = "every gate holds, but the slices disagree with each other or with the public \
                      inputs; submit another witness";
        Err(Obstacle::Input(Cause::InconsistentWitness.with(reason)))
    }

    fn diagnose(&self) -> anyhow::Result<Diagnosis> {
        let key = &self.assignment.key;
        let barrier = |passed: &Passed| Ok((passed.combiner.query().clone(), passed.answers(key)?));
        Ok(diagnose(key, self.passed.iter().map(barrier).collect::<anyhow::Result<_>>()?))
    }

    async fn examine_all(
        &self,
        shop: &Workshop,
        pass: Vec<(u32, Examination)>,
    ) -> Result<Findings, Obstacle> {
        let task = Arc::new(self.clone());
        let chunks = pass.into_iter().map(|(chunk, left)| task.clone().examine(shop, chunk, left));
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
        examination: Examination,
    ) -> Result<Findings, Obstacle> {
        let assignment = &self.assignment.clone();
        if let Examination::Test(test) = examination {
            let _memory =
                shop.memory.take(assignment.memory_bytes(chunk, test.footprint())).await?;
            let case = Case::fetch(shop, assignment, chunk, test.footprint().reads).await?;
            if shop.compute(move || case.passes(&test)).await?? {
                return Ok(Findings::default());
            }
        }
        let footprint = assignment.plan.replay();
        let _memory = shop.memory.take(assignment.memory_bytes(chunk, footprint)).await?;
        let case = Case::fetch(shop, assignment, chunk, footprint.reads).await?;
        shop.compute(move || self.replay(case, chunk)).await?
    }

    /// A chunk may have passed through several hands. Each is tried until it is convicted.
    fn replay(&self, case: Case, chunk: u32) -> Result<Findings, Obstacle> {
        let first = self.assignment.request(chunk, self.passed[0].combiner.query().clone());
        let (mut judge, mut found) = (case.judge(&first)?, Findings::default());
        for (barrier, Passed { combiner, entry }) in self.passed.iter().enumerate() {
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
            Some(earlier) => earlier.salvage(&shop.blobs).await?.unwrap_or_default(),
            None => Vec::new(),
        };
        for ((_, chunk), truth) in
            truths.into_iter().take_while(|((wrong, _), _)| *wrong == barrier)
        {
            let lies = entry.chunks[chunk as usize].correct(truth);
            let (barrier, usage) = (barrier as u32, Usage::Forfeited);
            discarded.extend(lies.iter().map(|lie| Work {
                worker: lie.worker(),
                chunk,
                barrier,
                usage,
            }));
        }
        let later =
            self.passed.iter().enumerate().skip(barrier + 1).flat_map(|(n, p)| p.entry.work(n));
        discarded.extend(later.map(|work| match work.usage {
            Usage::Late => work,
            _ => Work { usage: Usage::Redone, ..work },
        }));
        let discarded =
            Stored::save(&shop.blobs, &keys::journal(self.assignment.job.run), &discarded).await?;
        Ok(Repair { barrier, passed: Passed { combiner, entry: Arc::new(entry) }, discarded })
    }
}

#[cfg(test)]
mod tests;
