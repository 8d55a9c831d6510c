//! Replaying a random one of each worker's unvouched answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha12Rng;
use shardproof_protocol::{Address, Id, JobName};
use shardproof_prover::{CutKey, Query};

use super::{Conviction, Outcome, Resume, Resumed, Settle, Workshop};
use crate::{
    proving::worklog::{Line, Worklog},
    records::{Journal, RunInputs, RunRecord},
    spec::RunSpec,
};

/// Blame is paid for too. So a run that was proved gets at most one sample for this many chunks.
const CHUNKS_PER_SAMPLE_IF_PROVED: usize = 8;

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
    /// Those whose sample was replayed.
    pub passed: BTreeSet<Address>,
    /// Of the samples that it might have taken.
    pub unused: usize,
}

impl Audit {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Audited> {
        let mut audited = Audited { unused: self.samples, ..Audited::default() };
        let log = Worklog::load(&self.journal, &shop.blobs).await?;
        let mut samples = self.draw(log.lines());
        samples.truncate(self.samples);
        if samples.is_empty() {
            return Ok(audited);
        }
        let Some(Resumed { assignment, passed, .. }) = self.resume(shop).await? else {
            return Ok(audited);
        };
        if self.journal.record.proved == Some(true) {
            samples.truncate(assignment.key.chunks.len().div_ceil(CHUNKS_PER_SAMPLE_IF_PROVED));
        }
        let assignment = Arc::new(assignment);
        for Line { work, query, .. } in samples {
            let query = match query {
                Some(bytes) => Query::from_bytes(bytes)?,
                None => passed[work.barrier as usize].combiner.query().clone(),
            };
            let request = Arc::new(assignment.request(work.chunk, query));
            let replies = work.reply.into_iter().cloned().collect();
            let settle = Settle { assignment: assignment.clone(), request, replies };
            let convictions = settle.run(shop).await?.convictions;
            audited.passed.extend(convictions.is_empty().then_some(work.worker));
            audited.convictions.extend(convictions);
            audited.unused -= 1;
        }
        Ok(audited)
    }

    /// One line of each worker, in a random order. A step is drawn as often as it is dear.
    fn draw<'a>(&self, lines: Vec<Line<'a>>) -> Vec<Line<'a>> {
        let (mut rng, plan) = (ChaCha12Rng::from_seed(self.seed), self.journal.record.plan());
        let mut own = BTreeMap::<_, Vec<_>>::new();
        for line in lines.into_iter().filter(|line| line.is_unvouched) {
            own.entry(line.work.worker).or_default().push(line);
        }
        own.retain(|worker, _| !self.liars.contains(worker));
        let cost = |line: &Line| 1 + plan.barriers()[line.work.barrier as usize].cost.as_micros();
        let drawn = own.values().map(|lines| lines.choose_weighted(&mut rng, cost).copied());
        let mut drawn: Vec<_> = drawn.map(|line| line.expect("each has a line")).collect();
        drawn.shuffle(&mut rng);
        drawn
    }

    /// `None` if the journal is damaged.
    async fn resume(&self, shop: &Workshop) -> anyhow::Result<Option<Resumed>> {
        let RunRecord { tenant, batch, inputs, outline, .. } = self.journal.record.clone();
        let RunInputs { circuit, cut, upload, manifest } = inputs;
        let key = Arc::new(CutKey::from_bytes(&shop.key(cut).await?)?);
        let (job, witnesses) = (JobName { tenant, batch, run: self.run }, outline.witnesses as u8);
        let spec = RunSpec { job, circuit, cut, key, witnesses, upload };
        Ok(match (Resume { spec, journal: self.journal.clone(), manifest }).run(shop).await? {
            Outcome::Resumed(resumed) => Some(*resumed),
            _ => None,
        })
    }
}
