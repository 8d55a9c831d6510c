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
use shardproof_accountable::{Assignment, Computation, Line, Request, Testimony};
use shardproof_protocol::{Address, Id, JobName};
use shardproof_prover::{CutKey, Query};

use super::{
    Conviction, Load,
    court::{Court, Lack},
};
use crate::{
    Workshop,
    records::{DoubtRecord, Journal, RunInputs, RunRecord},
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
    /// Replies that are not in the journal, and whose replay has lacked a slice.
    pub doubts: Vec<DoubtRecord>,
    /// After so many samples, it takes only those on which a worker's pay depends.
    pub allowance: usize,
    /// Whether the run has its receipt. It then holds its trials, and takes no samples.
    pub is_paid: bool,
    /// Whether this leader's blame has found that the run's last proof failed for its witness.
    pub is_explained: bool,
    /// Another run, whose witness is read in place of the one that this run has lost.
    pub stand_in: Option<(Id, RunInputs)>,
    /// Drawn after the run has ended, and never shown.
    pub seed: [u8; 32],
}

#[derive(Default)]
pub struct Audited {
    pub convictions: Vec<Conviction>,
    pub clearance: Clearance,
    /// How many it took.
    pub samples: usize,
    /// What a trial lacked, or every possible sample of some worker.
    pub lacks: Option<Lack>,
}

/// Whom an audit lets the receipt pay.
#[derive(Clone, Default)]
pub struct Clearance {
    /// Those whose unvouched answers may be paid.
    pub passed: BTreeSet<Address>,
    /// Those whom a trial may yet convict. None of their answers may be paid.
    pub untried: BTreeSet<Address>,
}

impl Clearance {
    pub fn covers(&self, line: &Line) -> bool {
        !self.untried.contains(&line.worker)
            && (!line.needs_sample() || self.passed.contains(&line.worker))
    }
}

impl Audit {
    pub(super) async fn run(&self, shop: &Workshop) -> Result<Audited, Setback> {
        let (journal, is_proved) =
            (self.journal.load(&shop.blobs).await?, self.journal.record.is_proved());
        let mut lines = journal.lines(is_proved);
        lines.retain(|line| line.testimony().is_some() && !self.liars.contains(&line.worker));
        let barriers = self.journal.record.plan().barriers().len();
        let ended_in_blame = !is_proved && journal.barriers_passed() == barriers;
        let has_failed = ended_in_blame || journal.attempt() > 1;
        let doubts = self.open_doubts()?;
        if !has_failed && lines.is_empty() && doubts.is_empty() {
            return Ok(Audited::default());
        }
        let without = |lack| {
            let signers = lines.iter().filter(|_| has_failed).map(|line| line.worker);
            let doubted = doubts.iter().flat_map(|(_, replies)| replies).map(|it| it.worker);
            let clearance =
                Clearance { untried: signers.chain(doubted).collect(), passed: [].into() };
            let matters = !clearance.untried.is_empty() || !self.is_paid && !lines.is_empty();
            Ok(Audited { clearance, lacks: matters.then_some(lack), ..Audited::default() })
        };

        let own = &self.journal.record.inputs;
        let RunInputs { upload, manifest, .. } =
            self.stand_in.as_ref().map_or(own, |it| &it.1).clone();
        let Some(key) = read_cut_key(shop, own.cut).await? else {
            tracing::error!(cut = %own.cut, "no answer can be replayed, since both copies of a cut key are lost");
            return without(Lack::Key(own.cut));
        };
        let spec = self.spec(&key, upload)?;
        let load = Load { spec, manifest, journal: self.journal.clone(), max_attempts: u32::MAX };
        let (run, places) = match load.run(shop).await {
            Err(Setback::Lost(loss)) => {
                tracing::error!(run = %self.run, "no answer can be replayed: {loss}");
                return without(Lack::Slice);
            }
            loaded => loaded?,
        };
        let (assignment, has_stand_in) = (run.assignment().clone(), self.stand_in.is_some());
        let read = move || {
            let (journal, assignment) = (run.journal(), run.assignment());
            let queries = journal.queries(assignment);
            if has_stand_in && !journal.is_of(assignment, &queries) {
                return None;
            }
            let trials = || {
                (journal.disputes(assignment, &queries), journal.inquiries(assignment, is_proved))
            };
            Some((has_failed.then(trials).unwrap_or_default(), queries, run))
        };
        let is_asked =
            |it: &Request| assignment.request(it.place.chunk, &it.query).digest() == it.digest();
        let fits_doubts = !has_stand_in || doubts.iter().all(|(request, _)| is_asked(request));
        let Some(((disputes, inquiries), queries, run)) =
            shop.compute(read).await?.filter(|_| fits_doubts)
        else {
            // The stand-in has another witness of the same statement.
            return without(Lack::Slice);
        };

        let mut court = Court::new(shop, places, self.liars.clone());
        for (request, replies) in doubts {
            let signers = replies.iter().map(|it| it.worker).collect();
            court
                .judge(signers, Some(Computation::settle(assignment.clone(), request, replies)))
                .await?;
        }
        for dispute in disputes {
            court.judge(dispute.signers(), dispute.replay(&assignment, &court.convicts)).await?;
        }
        for inquiry in inquiries.open {
            court.judge(inquiry.signers(), inquiry.replay(&assignment, &court.convicts)).await?;
        }
        // An earlier leader may have died in that blame, or a key may have been missing.
        if ended_in_blame && !self.is_explained && journal.signers().is_disjoint(&court.convicts) {
            court.finish_blame(run).await?;
        }

        // With no proof, a chunk that passes its checks may still be of another witness.
        lines.retain(|line| !self.is_paid && !court.convicts.contains(&line.worker));
        for line in lines.iter_mut().filter(|_| is_proved) {
            let reply = line.unvouched.map(|it| (it.worker(), it.request()));
            line.is_consistent |= reply.is_some_and(|it| inquiries.covered.contains(&it));
        }
        let mut audited = self.sample(&mut court, lines, &assignment, &queries).await?;
        let Court { convicts, convictions, mut untried, .. } = court;
        untried.retain(|worker, _| !convicts.contains(worker));
        // A true sample in one chunk says nothing of the chunk whose trial is yet to come.
        audited.clearance.passed.retain(|it| !convicts.contains(it) && !untried.contains_key(it));
        audited.lacks = audited.lacks.max(untried.values().copied().max());
        audited.clearance.untried = untried.into_keys().collect();
        Ok(Audited { convictions, ..audited })
    }

    /// Replays one line of each worker. A step is drawn as often as it is dear. If it cannot be
    /// replayed, another is drawn.
    async fn sample(
        &self,
        court: &mut Court<'_>,
        lines: Vec<Line<'_>>,
        assignment: &Arc<Assignment>,
        queries: &[Query],
    ) -> Result<Audited, Setback> {
        let (mut rng, costs) =
            (ChaCha12Rng::from_seed(self.seed), self.journal.record.plan().usual_costs());
        let most =
            assignment.key.chunks.len().div_ceil(CHUNKS_PER_SAMPLE_IF_PROVED).min(self.allowance);
        let (mut audited, mut lost_chunks) = (Audited::default(), BTreeMap::new());
        for own in by_worker(lines, &mut rng) {
            let (worker, is_spare) = (own[0].worker, own[0].is_consistent);
            let (mut left, mut lacks) = (Vec::from_iter(0..own.len()), None);
            let mut is_done = is_spare && audited.samples >= most;
            while !is_done
                && let Ok(&drawn) =
                    left.choose_weighted(&mut rng, |&it| costs[own[it].barrier].max(1))
            {
                left.retain(|&it| it != drawn);
                let line = own[drawn];
                let Some(request) = line.request(assignment, queries) else { continue };
                if !lost_chunks.contains_key(&line.chunk) {
                    let replies = line.testimony().into_iter().collect();
                    let sample = Computation::settle(assignment.clone(), request, replies);
                    lost_chunks.extend(court.replay(sample).await?.map(|lack| (line.chunk, lack)));
                }
                let lack = lost_chunks.get(&line.chunk).copied();
                (is_done, lacks) = (lack.is_none(), lacks.max(lack));
                audited.samples += usize::from(is_done);
            }
            match is_done || is_spare {
                true => audited.clearance.passed.extend([worker]),
                false => audited.lacks = audited.lacks.max(lacks),
            }
        }
        Ok(audited)
    }

    /// Each request with its replies, but for those of convicts.
    fn open_doubts(&self) -> Result<Vec<(Request, Vec<Testimony>)>, Setback> {
        let mut open = Vec::new();
        for DoubtRecord { request, mut replies, .. } in self.doubts.iter().cloned() {
            replies.retain(|it| !self.liars.contains(&it.worker));
            if !replies.is_empty() {
                open.push((Request::from_bytes(&request).map_err(Setback::lost)?, replies));
            }
        }
        Ok(open)
    }

    fn spec(&self, key: &[u8], upload: Id) -> Result<RunSpec, Setback> {
        let RunRecord { tenant, batch, inputs, outline, statement, .. } =
            self.journal.record.clone();
        let RunInputs { circuit, cut, .. } = inputs;
        let key = Arc::new(CutKey::from_bytes(key).map_err(Setback::lost)?);
        let (job, witnesses) = (JobName { tenant, batch, run: self.run }, outline.witnesses as u8);
        Ok(RunSpec { job, circuit, cut, key, witnesses, statement, upload })
    }
}

/// Each worker's lines that need a sample, or all of its lines if none does. Those workers come last,
/// and the order is otherwise random.
fn by_worker<'a>(lines: Vec<Line<'a>>, rng: &mut ChaCha12Rng) -> Vec<Vec<Line<'a>>> {
    let mut own = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        own.entry(line.worker).or_default().push(line);
    }
    let mut all = Vec::from_iter(own.into_values());
    for lines in all.iter_mut().filter(|lines| !lines.iter().all(|it| it.is_consistent)) {
        lines.retain(|line| !line.is_consistent);
    }
    all.shuffle(rng);
    all.sort_by_key(|lines| lines[0].is_consistent);
    all
}
