//! Testing the helpers of failed attempts, and replaying a random one of each worker's answers that
//! are still unvouched.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{Computation, Line};
use shardproof_protocol::{Address, Id, JobName};
use shardproof_prover::CutKey;

use super::{Compute, Conviction, Load, file};
use crate::{
    Workshop,
    records::{Journal, RunInputs, RunRecord},
    setback::Setback,
    spec::RunSpec,
};

/// Blame is paid for too. So a run that was proved gets at most one sample for this many chunks.
const CHUNKS_PER_SAMPLE_IF_PROVED: usize = 8;

/// The sums of a chunk's helpers take no MSM, so they cost less than a sample.
const SUMS_PER_SAMPLE: usize = 2;

pub struct Audit {
    pub run: Id,
    pub journal: Journal,
    pub liars: BTreeSet<Address>,
    /// The most that it may take.
    pub samples: usize,
    /// Drawn after the run has ended, and never shown.
    pub seed: [u8; 32],
}

#[derive(Default)]
pub struct Audited {
    pub convictions: Vec<Conviction>,
    pub passed: Passed,
    /// Of the samples that it might have taken.
    pub unused: usize,
}

/// What an audit found to be in order.
#[derive(Clone, Default)]
pub struct Passed {
    /// Those whose sample was true.
    workers: BTreeSet<Address>,
    /// Failed attempts whose balance holds.
    attempts: BTreeSet<usize>,
}

impl Passed {
    /// Whether the line may keep its credit.
    pub fn covers(&self, line: &Line) -> bool {
        line.unvouched.is_none()
            || line.rests_on.is_some_and(|attempt| self.attempts.contains(&attempt))
            || self.workers.contains(&line.worker)
    }
}

impl Audit {
    pub(super) async fn run(&self, shop: &Workshop) -> Result<Audited, Setback> {
        let mut audited = Audited { unused: self.samples, ..Audited::default() };
        let (journal, is_proved) =
            (self.journal.load(&shop.blobs).await?, self.journal.record.is_proved());
        let mut lines = journal.lines(is_proved);
        lines.retain(|line| line.unvouched.is_some() && !self.liars.contains(&line.worker));
        if lines.is_empty() || self.samples == 0 {
            return Ok(audited);
        }
        let (spec, manifest) =
            (self.spec(shop).await?, self.journal.record.inputs.manifest.clone());
        let load = Load { spec, manifest, journal: self.journal.clone(), max_attempts: 0 };
        let (run, places) = load.run(shop).await?;
        let assignment = run.assignment().clone();
        for balance in journal.balances(&assignment, is_proved) {
            let (attempt, computations) = (balance.attempt, balance.computations());
            let price = computations.len().div_ceil(SUMS_PER_SAMPLE);
            let Some(unused) = audited.unused.checked_sub(price) else { continue };
            let mut sums = Vec::new();
            for computation in computations {
                sums.push(Compute::new(computation, &places).run(shop).await?.computed);
            }
            audited.unused = unused;
            audited.passed.attempts.extend(balance.holds(sums).then_some(attempt));
        }
        lines.retain(|line| !audited.passed.covers(line));
        let mut samples = self.draw(lines);
        samples.truncate(audited.unused);
        if is_proved {
            samples.truncate(assignment.key.chunks.len().div_ceil(CHUNKS_PER_SAMPLE_IF_PROVED));
        }
        let queries = shop.compute(move || run.journal().queries(run.assignment())).await?;
        for line in samples {
            let Some(request) = line.request(&assignment, &queries) else { continue };
            let replies = line.unvouched.into_iter().cloned().collect();
            let computation = Computation::settle(assignment.clone(), request, replies);
            let lies = Compute::new(computation, &places).run(shop).await?.lies;
            audited.passed.workers.extend(lies.is_empty().then_some(line.worker));
            audited.convictions.extend(file(shop, &lies).await?);
            audited.unused -= 1;
        }
        Ok(audited)
    }

    /// One line of each worker, in a random order. A step is drawn as often as it is dear.
    fn draw<'a>(&self, lines: Vec<Line<'a>>) -> Vec<Line<'a>> {
        let (mut rng, plan) = (ChaCha12Rng::from_seed(self.seed), self.journal.record.plan());
        let mut own = BTreeMap::<_, Vec<_>>::new();
        for line in lines {
            own.entry(line.worker).or_default().push(line);
        }
        let cost = |line: &Line| 1 + plan.barriers()[line.barrier].cost.as_micros();
        let drawn = own.values().map(|lines| lines.choose_weighted(&mut rng, cost).copied());
        let mut drawn: Vec<_> = drawn.map(|line| line.expect("each has a line")).collect();
        drawn.shuffle(&mut rng);
        drawn
    }

    async fn spec(&self, shop: &Workshop) -> Result<RunSpec, Setback> {
        let RunRecord { tenant, batch, inputs, outline, .. } = self.journal.record.clone();
        let RunInputs { circuit, cut, upload, .. } = inputs;
        let key = Arc::new(CutKey::from_bytes(&shop.key(cut).await?).map_err(Setback::lost)?);
        let (job, witnesses) = (JobName { tenant, batch, run: self.run }, outline.witnesses as u8);
        Ok(RunSpec { job, circuit, cut, key, witnesses, upload })
    }
}
