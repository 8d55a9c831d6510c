//! Which chunks of a failed attempt the leader tests, and which it replays.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_protocol::{Address, Evidence, Reply, Verdict};
use shardproof_prover::{Diagnosis, Examination, Test, diagnose};

use super::{
    Blame, Depth, Passed, Workshop,
    court::{Case, Obstacle, usable, without_inputs},
};
use crate::{
    proving::rewind::{Finding, Findings},
    records::Cause,
};

/// The memory budget is the real bound.
const AT_ONCE: usize = 64;
/// A convict's lie explains a chunk, but may hide the lie of another who had a hand in it. So one
/// chunk in this many may be replayed for the sake of those others.
const CHUNKS_PER_SECOND_LOOK: usize = 32;

/// Its evidence lacks its inputs.
type Lie = (Verdict, Evidence);

pub enum Conclusion {
    /// With one lie of each liar. There is at least one.
    Guilty(Findings, Vec<Lie>),
    Repeat {
        barrier: usize,
    },
}

pub struct Inquiry<'a> {
    task: Arc<Blame>,
    shop: &'a Workshop,
    chunks: Vec<Finding>,
    lies: BTreeMap<Address, Lie>,
    /// Those who had a hand in a chunk that was replayed.
    tried: BTreeSet<Address>,
}

impl<'a> Inquiry<'a> {
    pub async fn hold(task: &Blame, shop: &'a Workshop) -> Result<Conclusion, Obstacle> {
        let chunks = vec![Finding::Consistent; task.assignment.chunks() as usize];
        let (task, lies, tried) = (Arc::new(task.clone()), BTreeMap::new(), BTreeSet::new());
        let mut inquiry = Self { task: task.clone(), shop, chunks, lies, tried };
        for pass in shop.compute(move || task.diagnose()).await??.passes {
            if let Some(barrier) = inquiry.examine(pass).await? {
                return Ok(Conclusion::Repeat { barrier });
            }
            if !inquiry.lies.is_empty() {
                let (liars, lies) = inquiry.lies.into_iter().unzip();
                return Ok(Conclusion::Guilty(Findings { chunks: inquiry.chunks, liars }, lies));
            }
        }
        let reason = "every gate holds, but the slices disagree with each other or with the public \
                      inputs; submit another witness";
        Err(Obstacle::Input(Cause::InconsistentWitness.with(reason)))
    }

    /// Returns the barrier that the fleet should repeat first, if any.
    async fn examine(&mut self, pass: Vec<(u32, Examination)>) -> Result<Option<usize>, Obstacle> {
        let (mut suspects, mut tests) = (Vec::new(), Vec::new());
        for (chunk, examination) in pass {
            match (examination, &self.task.depth) {
                (Examination::Replay(_), _) => suspects.push(chunk),
                (Examination::Test(test), depth) => {
                    let is_disputed =
                        matches!(depth, Depth::Repeated { disputed } if disputed.contains(&chunk));
                    suspects.extend(
                        (is_disputed && self.chunks[chunk as usize] == Finding::Consistent)
                            .then_some(chunk),
                    );
                    tests.push((chunk, test));
                }
            }
        }
        self.prosecute(suspects).await?;
        if !self.lies.is_empty() && self.task.depth != Depth::Thorough {
            return Ok(None);
        }
        if let (Depth::Frugal, Some((_, test))) = (&self.task.depth, tests.first()) {
            let asks_it = |passed: &Passed| passed.combiner.query() == test.query();
            let barrier = self.task.passed.iter().position(asks_it);
            return Ok(Some(barrier.expect("a test is of an answer")));
        }
        let suspects = self.test(tests).await?;
        self.prosecute(suspects).await.map(|()| None)
    }

    /// Returns the chunks that fail.
    async fn test(&mut self, tests: Vec<(u32, Box<Test>)>) -> Result<Vec<u32>, Obstacle> {
        let (task, shop) = (&self.task, self.shop);
        let tests: Vec<_> = tests.into_iter().map(|(c, test)| task.test(shop, c, test)).collect();
        let mut failed = Vec::new();
        for (chunk, passes) in all(tests).await? {
            match passes {
                true => self.chunks[chunk as usize] = Finding::Cleared,
                false => failed.push(chunk),
            }
        }
        Ok(failed)
    }

    async fn prosecute(&mut self, mut suspects: Vec<u32>) -> Result<(), Obstacle> {
        suspects.iter().for_each(|&chunk| self.chunks[chunk as usize] = Finding::Suspect);
        if self.task.depth == Depth::Thorough {
            return self.replay(suspects).await;
        }
        // In one wave no worker is tried twice, and none that is convicted.
        loop {
            let mut taken: BTreeSet<_> = self.lies.keys().copied().collect();
            let wave = suspects.extract_if(.., |chunk| {
                let hands = self.task.hands(*chunk);
                let is_free = hands.is_disjoint(&taken);
                taken.extend(hands.into_iter().filter(|_| is_free));
                is_free
            });
            let wave: Vec<_> = wave.collect();
            if wave.is_empty() {
                break;
            }
            self.replay(wave).await?;
        }
        let mut tried = self.tried.clone();
        suspects.retain(|&chunk| {
            let before = tried.len();
            tried.extend(self.task.hands(chunk));
            tried.len() > before
        });
        suspects.truncate(self.chunks.len().div_ceil(CHUNKS_PER_SECOND_LOOK));
        self.replay(suspects).await
    }

    async fn replay(&mut self, chunks: Vec<u32>) -> Result<(), Obstacle> {
        let replays = chunks.iter().map(|&chunk| self.task.clone().replay(self.shop, chunk));
        for (chunk, (finding, lies)) in all(replays.collect()).await? {
            self.chunks[chunk as usize] = finding;
            self.tried.extend(self.task.hands(chunk));
            for (worker, lie) in lies {
                self.lies.entry(worker).or_insert(lie);
            }
        }
        Ok(())
    }
}

/// By chunk, so that the outcome does not depend on timing.
async fn all<T: Send>(
    work: Vec<impl Future<Output = Result<(u32, T), Obstacle>> + Send>,
) -> Result<BTreeMap<u32, T>, Obstacle> {
    stream::iter(work).buffer_unordered(AT_ONCE).boxed().try_collect().await
}

impl Blame {
    fn diagnose(&self) -> anyhow::Result<Diagnosis> {
        let key = &self.assignment.key;
        let barrier = |passed: &Passed| Ok((passed.combiner.query().clone(), passed.answers(key)?));
        Ok(diagnose(key, self.passed.iter().map(barrier).collect::<anyhow::Result<_>>()?))
    }

    /// Everybody whose answer for this chunk went into the attempt.
    fn hands(&self, chunk: u32) -> BTreeSet<Address> {
        let replies = self.passed.iter().flat_map(|p| &p.entry.chunks[chunk as usize].replies);
        replies.map(Reply::worker).collect()
    }

    async fn test(
        &self,
        shop: &Workshop,
        chunk: u32,
        test: Box<Test>,
    ) -> Result<(u32, bool), Obstacle> {
        let (assignment, footprint) = (&self.assignment, test.footprint());
        let _memory = shop.memory.take(assignment.memory_bytes(chunk, footprint)).await?;
        let case = Case::fetch(shop, assignment, chunk, footprint.reads).await?;
        Ok((chunk, shop.compute(move || case.passes(&test)).await??))
    }

    async fn replay(
        self: Arc<Self>,
        shop: &Workshop,
        chunk: u32,
    ) -> Result<(u32, (Finding, BTreeMap<Address, Lie>)), Obstacle> {
        let footprint = self.assignment.plan.replay();
        let _memory = shop.memory.take(self.assignment.memory_bytes(chunk, footprint)).await?;
        let case = Case::fetch(shop, &self.assignment, chunk, footprint.reads).await?;
        Ok((chunk, shop.compute(move || self.judge(case, chunk)).await??))
    }

    /// A chunk may have passed through several hands. Each is tried until it is convicted.
    fn judge(&self, case: Case, chunk: u32) -> Result<(Finding, BTreeMap<Address, Lie>), Obstacle> {
        let first = self.assignment.request(chunk, self.passed[0].combiner.query().clone());
        let (mut judge, mut lies) = (case.judge(&first)?, BTreeMap::new());
        let mut finding = Finding::Cleared;
        for (barrier, Passed { combiner, entry }) in self.passed.iter().enumerate() {
            let request = self.assignment.request(chunk, combiner.query().clone());
            for reply in &entry.chunks[chunk as usize].replies {
                if !lies.contains_key(&reply.worker())
                    && let Some((verdict, evidence)) = judge.convict(&request, reply)?
                {
                    if lies.is_empty() {
                        let truth = usable(chunk, judge.truth(&request)?)?;
                        finding = Finding::Wrong { barrier, truth };
                    }
                    lies.insert(reply.worker(), (verdict, without_inputs(evidence)));
                }
            }
        }
        Ok((finding, lies))
    }
}
