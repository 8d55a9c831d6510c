//! Replaying each request that got different answers, each chunk that may hide a second liar, and a
//! random one of each worker's unvouched answers. With no proof, it replays as many more as it may.

use std::{collections::BTreeMap, sync::Arc};

use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{Assignment, Computation, Line, Request, Testimony};
use shardproof_protocol::{Id, JobName};
use shardproof_prover::{CutKey, Query};

use super::court::Court;
use crate::{
    Workshop,
    proving::tasks::{Audit, Audited, Clearance, Lack, Load},
    records::{DoubtRecord, RunInputs, RunRecord},
    registrations::read_cut_key,
    setback::{KeyName, Setback},
    spec::RunSpec,
    storing::StoredJournal,
};

/// Blame is paid for too. So in a run that was proved, one sample for this many chunks is the most
/// that goes to workers whose pay does not depend on it.
const CHUNKS_PER_SAMPLE_IF_PROVED: usize = 8;
/// In a run with no proof, so many more answers are replayed, within this part of the allowance.
const MORE_SAMPLES: usize = 256;
const SHARE_OF_ALLOWANCE: usize = 4;

pub(super) async fn audit(task: &Audit, shop: &Workshop) -> Result<Audited, Setback> {
    let (journal, is_proved) =
        (task.journal.load(&shop.blobs).await?, task.journal.record.is_proved());
    let mut lines = journal.lines(is_proved);
    lines.retain(|line| line.testimony().is_some() && !task.liars.contains(&line.worker));
    let barriers = task.journal.record.plan().barriers().len();
    let ended_in_blame = !is_proved && journal.barriers_passed() == barriers;
    let has_failed = ended_in_blame || journal.attempt() > 1;
    let doubts = open_doubts(task)?;
    if !has_failed && lines.is_empty() && doubts.is_empty() {
        return Ok(Audited::default());
    }
    let without = |lack| {
        let signers = lines.iter().filter(|_| has_failed).map(|line| line.worker);
        let doubted = doubts.iter().flat_map(|(_, replies)| replies).map(|it| it.worker);
        let clearance =
            Clearance { untried: signers.chain(doubted).collect(), ..Clearance::default() };
        let matters = !clearance.untried.is_empty() || !task.is_paid && !lines.is_empty();
        Ok(Audited { clearance, lacks: matters.then_some(lack), ..Audited::default() })
    };

    let own = &task.journal.record.inputs;
    let RunInputs { upload, manifest, .. } = task.stand_in.as_ref().map_or(own, |it| &it.1).clone();
    let Some(key) = read_cut_key(shop, own.cut).await? else {
        tracing::error!(cut = %own.cut, "no answer can be replayed, since both copies of a cut key are lost");
        return without(Lack::Key(KeyName { digest: own.cut, bytes: 0 }));
    };
    let spec = spec(task, &key, upload)?;
    let load = Load { spec, manifest, journal: task.journal.clone(), max_attempts: u32::MAX };
    let (run, places) = match super::load(&load, shop).await {
        Err(Setback::Lost(loss)) => {
            tracing::error!(run = %task.run, "no answer can be replayed: {loss}");
            return without(Lack::Slice);
        }
        loaded => loaded?,
    };
    let (assignment, has_stand_in) = (run.assignment().clone(), task.stand_in.is_some());
    let read = move || {
        let (journal, assignment) = (run.journal(), run.assignment());
        let queries = journal.queries(assignment);
        if has_stand_in && !journal.is_of(assignment, &queries) {
            return None;
        }
        let trials =
            || (journal.disputes(assignment, &queries), journal.inquiries(assignment, is_proved));
        Some(((has_failed || !is_proved).then(trials).unwrap_or_default(), queries, run))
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

    let mut court = Court::new(shop, places, task);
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
    for agreement in inquiries.agreements {
        while let Some((signer, replay)) = agreement.replay(&assignment, &court.uncleared()) {
            court.judge([signer].into(), Some(replay)).await?;
            if !court.uncleared().contains(&signer) {
                break;
            }
        }
    }
    for balance in inquiries.balances {
        court.weigh(balance, &assignment).await?;
    }
    // An earlier leader may have died in that blame, or a key may have been missing.
    if ended_in_blame && !task.is_explained && journal.signers().is_disjoint(&court.convicts) {
        court.finish_blame(run).await?;
    }

    // With no proof, a chunk that passes its checks may still be of another witness.
    lines.retain(|line| !task.is_paid && !court.convicts.contains(&line.worker));
    for line in lines.iter_mut().filter(|_| is_proved) {
        let reply = line.unvouched.map(|it| (it.worker(), it.request()));
        line.is_consistent |= reply.is_some_and(|it| inquiries.covered.contains(&it));
    }
    let mut audited = sample(task, &mut court, lines, &assignment, &queries).await?;
    let Court { convicts, convictions, mut untried, lost, lost_keys, .. } = court;
    untried.retain(|worker, _| !convicts.contains(worker));
    // A true sample in one chunk says nothing of the chunk whose trial is yet to come.
    audited.clearance.passed.retain(|it| !convicts.contains(it) && !untried.contains_key(it));
    audited.lacks = audited.lacks.max(untried.values().copied().max());
    audited.clearance.untried = untried.into_keys().collect();
    Ok(Audited { convictions, lost: lost.into_values().collect(), lost_keys, ..audited })
}

/// Replays one line of each worker. A step is drawn as often as it is dear. If it cannot be
/// replayed, another is drawn.
async fn sample(
    task: &Audit,
    court: &mut Court<'_>,
    lines: Vec<Line<'_>>,
    assignment: &Arc<Assignment>,
    queries: &[Query],
) -> Result<Audited, Setback> {
    let (mut rng, costs) =
        (ChaCha12Rng::from_seed(task.seed), task.journal.record.plan().usual_costs());
    let most =
        (assignment.chunks() as usize).div_ceil(CHUNKS_PER_SAMPLE_IF_PROVED).min(task.allowance);
    let (mut audited, mut lost_chunks) = (Audited::default(), BTreeMap::new());
    let replay_of = |line: &Line| {
        let (request, replies) = (line.request(assignment, queries)?, vec![line.testimony()?]);
        Some(Computation::settle(assignment.clone(), request, replies))
    };
    let mut rest = Vec::new();
    for own in by_worker(lines, &mut rng) {
        let (worker, is_spare) = (own[0].worker, own[0].is_consistent);
        let (mut left, mut lacks) = (Vec::from_iter(0..own.len()), None);
        let mut is_done = is_spare && audited.samples >= most || court.convicts.contains(&worker);
        while !is_done
            && let Ok(&drawn) = left.choose_weighted(&mut rng, |&it| costs[own[it].barrier].max(1))
        {
            left.retain(|&it| it != drawn);
            let line = own[drawn];
            let Some(sample) = replay_of(&line) else { continue };
            if !lost_chunks.contains_key(&line.chunk) {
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
        rest.extend(left.into_iter().map(|it| own[it]));
    }
    rest.retain(|_| !task.journal.record.is_proved());
    rest.shuffle(&mut rng);
    rest.truncate(MORE_SAMPLES.min(task.allowance / SHARE_OF_ALLOWANCE));
    for line in rest {
        let is_open =
            !court.convicts.contains(&line.worker) && !lost_chunks.contains_key(&line.chunk);
        if let Some(sample) = replay_of(&line).filter(|_| is_open) {
            lost_chunks.extend(court.replay(sample).await?.map(|lack| (line.chunk, lack)));
            audited.samples += 1;
        }
    }
    Ok(audited)
}

/// Each request with its replies, but for those of convicts.
fn open_doubts(task: &Audit) -> Result<Vec<(Request, Vec<Testimony>)>, Setback> {
    let mut open = Vec::new();
    for DoubtRecord { request, mut replies, .. } in task.doubts.iter().cloned() {
        replies.retain(|it| !task.liars.contains(&it.worker));
        if !replies.is_empty() {
            open.push((Request::from_bytes(&request).map_err(Setback::lost)?, replies));
        }
    }
    Ok(open)
}

fn spec(task: &Audit, key: &[u8], upload: Id) -> Result<RunSpec, Setback> {
    let RunRecord { tenant, batch, inputs, outline, statement, .. } = task.journal.record.clone();
    let RunInputs { circuit, cut, .. } = inputs;
    let key = Arc::new(CutKey::from_bytes(key).map_err(Setback::lost)?);
    let (job, witnesses) = (JobName { tenant, batch, run: task.run }, outline.stacking.witnesses);
    Ok(RunSpec { job, circuit, cut, key, witnesses, statement, upload, calculated: None })
}

/// Each worker's lines that need a sample, or all of its lines if none does. Those workers come last,
/// and the order is otherwise random. No check reads an answer of which only the signature is left, so
/// such lines get a sample of their own.
fn by_worker<'a>(lines: Vec<Line<'a>>, rng: &mut ChaCha12Rng) -> Vec<Vec<Line<'a>>> {
    let mut own = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        own.entry((line.worker, line.lost.is_some())).or_default().push(line);
    }
    let mut all = Vec::from_iter(own.into_values());
    for lines in all.iter_mut().filter(|lines| !lines.iter().all(|it| it.is_consistent)) {
        lines.retain(|line| !line.is_consistent);
    }
    all.shuffle(rng);
    all.sort_by_key(|lines| lines[0].is_consistent);
    all
}
