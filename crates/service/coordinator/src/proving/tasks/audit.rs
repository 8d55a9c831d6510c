//! Replaying each request that got different answers, and a random one of each worker's unvouched
//! answers.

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

pub struct Audit {
    pub run: Id,
    pub journal: Journal,
    pub liars: BTreeSet<Address>,
    /// The most that it may take. Disputes are apart from these, since each convicts a new key.
    pub samples: usize,
    /// Drawn after the run has ended, and never shown.
    pub seed: [u8; 32],
}

#[derive(Default)]
pub struct Audited {
    pub convictions: Vec<Conviction>,
    /// Those whose sample was replayed.
    pub passed: BTreeSet<Address>,
    /// Of the samples that it might have taken.
    pub unused: usize,
}

impl Audit {
    pub(super) async fn run(&self, shop: &Workshop) -> Result<Audited, Setback> {
        let mut audited = Audited { unused: self.samples, ..Audited::default() };
        let (journal, is_proved) =
            (self.journal.load(&shop.blobs).await?, self.journal.record.is_proved());
        let mut lines = journal.lines(is_proved);
        lines.retain(|line| line.unvouched.is_some() && !self.liars.contains(&line.worker));
        let mut samples = self.draw(lines.clone());
        let may_have_disputes = journal.attempt() > 1;
        if !may_have_disputes && (samples.is_empty() || self.samples == 0) {
            return Ok(audited);
        }
        let (spec, manifest) =
            (self.spec(shop).await?, self.journal.record.inputs.manifest.clone());
        let load = Load { spec, manifest, journal: self.journal.clone(), max_attempts: 0 };
        let (run, places) = load.run(shop).await?;
        let assignment = run.assignment().clone();
        if is_proved {
            samples.truncate(assignment.key.chunks.len().div_ceil(CHUNKS_PER_SAMPLE_IF_PROVED));
        }
        let read = move || {
            let queries = run.journal().queries(run.assignment());
            let disputes = || run.journal().disputes(run.assignment(), &queries);
            let failed = (!is_proved).then(|| run.journal().failed_requests(run.assignment()));
            (may_have_disputes.then(disputes).unwrap_or_default(), queries, failed)
        };
        let (disputes, queries, failed) = shop.compute(read).await?;
        // With no proof, the request that got the first lie may never have been answered again.
        let (mut suspects, mut convicts) = (lines, self.liars.clone());
        let failed = failed.unwrap_or_default();
        suspects.retain(|line| line.unvouched.is_some_and(|it| failed.contains(&it.request())));
        suspects.sort_by_key(|line| line.barrier);
        for dispute in disputes {
            let Some(computation) = dispute.replay(&assignment, &convicts) else { continue };
            let lies = Compute::new(computation, &places).run(shop).await?.lies;
            convicts.extend(lies.iter().map(|(verdict, _)| verdict.worker()));
            audited.convictions.extend(file(shop, &lies).await?);
        }
        let samples = samples.into_iter().map(|line| (line, true));
        for (line, is_sample) in samples.chain(suspects.into_iter().map(|line| (line, false))) {
            let is_due = audited.unused > 0 && !convicts.contains(&line.worker);
            let Some(request) = is_due.then(|| line.request(&assignment, &queries)).flatten()
            else {
                audited.passed.remove(&line.worker);
                continue;
            };
            let replies = line.unvouched.into_iter().map(Into::into).collect();
            let computation = Computation::settle(assignment.clone(), request, replies);
            let lies = Compute::new(computation, &places).run(shop).await?.lies;
            audited.passed.extend((is_sample && lies.is_empty()).then_some(line.worker));
            convicts.extend(lies.iter().map(|(verdict, _)| verdict.worker()));
            audited.convictions.extend(file(shop, &lies).await?);
            audited.unused -= 1;
        }
        Ok(audited)
    }

    /// One line of each worker, in a random order, but first those whose pay depends on it. A step
    /// is drawn as often as it is dear.
    fn draw<'a>(&self, lines: Vec<Line<'a>>) -> Vec<Line<'a>> {
        let (mut rng, costs) =
            (ChaCha12Rng::from_seed(self.seed), self.journal.record.plan().usual_costs());
        let mut own = BTreeMap::<_, Vec<_>>::new();
        for line in lines {
            own.entry(line.worker).or_default().push(line);
        }
        for lines in own.values_mut().filter(|lines| !lines.iter().all(|it| it.is_consistent)) {
            lines.retain(|line| !line.is_consistent);
        }
        let cost = |line: &Line| costs[line.barrier];
        let drawn = own.values().map(|lines| lines.choose_weighted(&mut rng, cost).copied());
        let mut drawn: Vec<_> = drawn.map(|line| line.expect("each has a line")).collect();
        drawn.shuffle(&mut rng);
        drawn.sort_by_key(|line| line.is_consistent);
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
