//! Replaying each request that got different answers, each chunk that may hide a second liar, and a
//! random one of each worker's unvouched answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{Commits, Computation, Computed, Line, Output, Run};
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, JobName};
use shardproof_prover::CutKey;

use super::{Compute, Conviction, Load, Places, file};
use crate::{
    Workshop,
    records::{Journal, Manifest, RunInputs, RunRecord},
    registrations::read_cut_key,
    setback::Setback,
    spec::RunSpec,
};

/// Blame is paid for too. So in a run that was proved, one sample for this many chunks is the most
/// that goes to workers whose pay does not depend on it.
const CHUNKS_PER_SAMPLE_IF_PROVED: usize = 8;

pub struct Audit {
    pub run: Id,
    pub journal: Journal,
    pub liars: BTreeSet<Address>,
    /// The most that it may take. What a failed proof calls for is apart from these, since it has cost a key.
    pub samples: usize,
    /// Whether this leader's blame has found that the run's last proof failed for its witness.
    pub is_explained: bool,
    /// Those of a later run of its batch, which may have the slices that this one has lost.
    pub stand_in: Option<RunInputs>,
    /// Drawn after the run has ended, and never shown.
    pub seed: [u8; 32],
}

#[derive(Default)]
pub struct Audited {
    pub convictions: Vec<Conviction>,
    /// Those whose unvouched answers may be paid.
    pub passed: BTreeSet<Address>,
    /// Of the samples that it might have taken.
    pub unused: usize,
    /// A damaged key, without which a liar cannot be named.
    pub lacks: Option<Digest>,
    /// Whether the last proof failed, and a slice that might name its liar is lost.
    pub lacks_slice: bool,
}

/// An audit's replays, and what they have shown so far.
struct Court<'a> {
    shop: &'a Workshop,
    places: Places,
    convicts: BTreeSet<Address>,
    convictions: Vec<Conviction>,
    /// Those whom a replay might have convicted, if its inputs were not lost.
    untried: BTreeSet<Address>,
    lacks: Option<Digest>,
    lacks_slice: bool,
}

impl Court<'_> {
    /// The loss of one chunk's inputs spares nobody in the others.
    async fn replay(
        &mut self,
        signers: BTreeSet<Address>,
        computation: Option<Computation>,
    ) -> Result<(), Setback> {
        if let Some(computation) = computation
            && self.compute(computation).await?.is_none()
        {
            self.untried.extend(signers);
        }
        Ok(())
    }

    /// `None` if its inputs are lost.
    async fn compute(&mut self, computation: Computation) -> Result<Option<Computed>, Setback> {
        match Compute::new(computation, &self.places).run(self.shop).await {
            Ok(outcome) => {
                self.convicts.extend(outcome.lies.iter().map(|(verdict, _)| verdict.worker()));
                self.convictions.extend(file(self.shop, &outcome.lies).await?);
                Ok(Some(outcome.computed))
            }
            Err(loss @ (Setback::Lost(_) | Setback::LostKey(..))) => {
                tracing::error!("some answers cannot be replayed: {loss}");
                match loss {
                    Setback::LostKey(key, _) => self.lacks = Some(key),
                    _ => self.lacks_slice = true,
                }
                Ok(None)
            }
            Err(setback) => Err(setback),
        }
    }

    /// Takes a run whose last proof has failed as far as its rewind, with no worker's help.
    async fn finish_blame(&mut self, mut run: Run) -> Result<(), Setback> {
        run.acknowledge();
        loop {
            let repeat = run.question().filter(|it| it.is_repeat);
            repeat.into_iter().flat_map(|it| it.wanted).for_each(|want| run.give_up(want.chunk));
            match run.next_output() {
                Some(Output::Compute(it) | Output::ComputeLater(it)) => {
                    let Some(computed) = self.compute(it).await? else { return Ok(()) };
                    run.computed(computed);
                }
                // These barriers are on record already.
                Some(Output::Save(records, next)) if records.is_empty() => {
                    let mut commits = Commits::default();
                    commits.once_durable(next);
                    run.proceed(commits.next_durable().expect("it waits for no commit"));
                }
                _ => return Ok(()),
            }
        }
    }
}

impl Audit {
    pub(super) async fn run(&self, shop: &Workshop) -> Result<Audited, Setback> {
        let (journal, is_proved) =
            (self.journal.load(&shop.blobs).await?, self.journal.record.is_proved());
        let mut lines = journal.lines(is_proved);
        lines.retain(|line| line.unvouched.is_some() && !self.liars.contains(&line.worker));
        let barriers = self.journal.record.plan().barriers().len();
        let ended_in_blame = !is_proved && journal.barriers_passed() == barriers;
        let has_failed = ended_in_blame || journal.attempt() > 1;
        let mut unused = self.samples;
        if !has_failed && (lines.is_empty() || unused == 0) {
            return Ok(Audited { unused, ..Audited::default() });
        }
        let RunInputs { cut, manifest, .. } = self.journal.record.inputs.clone();
        let Some(key) = read_cut_key(shop, cut).await? else {
            tracing::error!(%cut, "no answer can be replayed, since both copies of a cut key are lost");
            return Ok(Audited { unused, lacks: has_failed.then_some(cut), ..Audited::default() });
        };
        let spec = self.spec(&key)?;
        let load = Load { spec, manifest, journal: self.journal.clone(), max_attempts: u32::MAX };
        let (run, mut places) = load.run(shop).await?;
        if let Some(RunInputs { upload, manifest, .. }) = &self.stand_in
            && let Some(manifest) = manifest.salvage::<Manifest>(&shop.blobs).await?
        {
            places.move_to(*upload, manifest.slices);
        }
        let assignment = run.assignment().clone();
        let read = move || {
            let (journal, assignment) = (run.journal(), run.assignment());
            let queries = journal.queries(assignment);
            let doubts = || {
                (journal.disputes(assignment, &queries), journal.inquiries(assignment, is_proved))
            };
            (has_failed.then(doubts).unwrap_or_default(), queries, run)
        };
        let ((disputes, inquiries), queries, run) = shop.compute(read).await?;

        let (convicts, convictions, untried) = (self.liars.clone(), Vec::new(), BTreeSet::new());
        let mut court =
            Court { shop, places, convicts, convictions, untried, lacks: None, lacks_slice: false };
        for dispute in disputes {
            court.replay(dispute.signers(), dispute.replay(&assignment, &court.convicts)).await?;
        }
        for inquiry in inquiries.open {
            court.replay(inquiry.signers(), inquiry.replay(&assignment, &court.convicts)).await?;
        }

        // An earlier leader may have died in that blame, or a key may have been missing.
        let is_open = |court: &Court| {
            ended_in_blame && !self.is_explained && journal.signers().is_disjoint(&court.convicts)
        };
        if is_open(&court) {
            court.finish_blame(run).await?;
        }

        // With no proof, a chunk that passes its checks may still be of another witness.
        lines.retain(|line| !court.convicts.contains(&line.worker));
        for line in lines.iter_mut().filter(|_| is_proved) {
            let reply = line.unvouched.map(|it| (it.worker(), it.request()));
            line.is_consistent |= reply.is_some_and(|it| inquiries.covered.contains(&it));
        }
        let most_spare = assignment.key.chunks.len().div_ceil(CHUNKS_PER_SAMPLE_IF_PROVED);
        let mut passed = BTreeSet::new();
        for (number, line) in self.draw(lines).into_iter().enumerate() {
            let is_due = unused > 0 && (!line.is_consistent || number < most_spare);
            let request = is_due.then(|| line.request(&assignment, &queries)).flatten();
            passed.extend((line.is_consistent || request.is_some()).then_some(line.worker));
            let Some(request) = request else { continue };
            let replies = line.unvouched.into_iter().map(Into::into).collect();
            let sample = Computation::settle(assignment.clone(), request, replies);
            court.replay([line.worker].into(), Some(sample)).await?;
            unused -= 1;
        }
        passed.retain(|it| !court.convicts.contains(it) && !court.untried.contains(it));
        // If no proof has failed, nothing speaks against anybody, and the receipt does not wait.
        let lacks = court.lacks.filter(|_| has_failed);
        let lacks_slice = court.lacks_slice && is_open(&court);
        // A true sample in one chunk says nothing of the chunk whose trial is yet to come.
        if lacks.is_some() || lacks_slice {
            passed.clear();
        }
        Ok(Audited { convictions: court.convictions, passed, unused, lacks, lacks_slice })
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

    fn spec(&self, key: &[u8]) -> Result<RunSpec, Setback> {
        let RunRecord { tenant, batch, inputs, outline, .. } = self.journal.record.clone();
        let RunInputs { circuit, cut, upload, .. } = inputs;
        let key = Arc::new(CutKey::from_bytes(key).map_err(Setback::lost)?);
        let (job, witnesses) = (JobName { tenant, batch, run: self.run }, outline.witnesses as u8);
        Ok(RunSpec { job, circuit, cut, key, witnesses, upload })
    }
}
