//! Replaying answers against which nothing speaks, and for which nothing vouches. A run with no proof
//! is replayed chunk by chunk while the allowance lasts. Each worker gets one sample in any case.

use std::{collections::BTreeMap, sync::Arc};

use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{Assignment, Computation, Line};
use shardproof_prover::Query;

use super::court::Court;
use crate::{
    proving::tasks::{Audit, Audited},
    setback::Setback,
};

/// Blame is paid for too. So in a run that was proved, one sample for this many chunks is the most
/// that goes to workers whose pay does not depend on it.
const CHUNKS_PER_SAMPLE_IF_PROVED: usize = 8;
/// Whole chunks are replayed within this part of the allowance, so that some is left for the next run.
const SHARE_OF_ALLOWANCE: usize = 2;

/// A step is drawn as often as it is dear. If it cannot be replayed, another is drawn.
pub(super) async fn sample(
    task: &Audit,
    court: &mut Court<'_>,
    lines: Vec<Line<'_>>,
    assignment: &Arc<Assignment>,
    queries: &[Query],
) -> Result<Audited, Setback> {
    let (mut rng, costs) =
        (ChaCha12Rng::from_seed(task.seed), task.journal.record.plan().usual_costs());
    let signed =
        |line: &Line| Some((line.barrier, line.request(assignment, queries)?, line.testimony()?));
    // The chunks in which no sample would show more, each with what it lacks, if anything.
    let (mut audited, mut closed) = (Audited::default(), BTreeMap::new());
    let dearest = costs.iter().copied().fold(1, u64::max);
    let unproved = if task.journal.record.is_proved() { &[] } else { &lines[..] };
    for (chunk, mut own) in by_chunk(unproved, &mut rng) {
        own.retain(|line| !court.convicts.contains(&line.worker));
        let price = own.iter().map(|it| costs[it.barrier]).sum::<u64>().div_ceil(dearest) as usize;
        if !own.is_empty() && audited.samples + price <= task.allowance / SHARE_OF_ALLOWANCE {
            let replies = own.iter().filter_map(signed).collect();
            let lack = court.replay(Computation::trial(assignment.clone(), chunk, replies)).await?;
            audited.samples += lack.map_or(price, |_| 0);
            closed.insert(chunk, lack);
        }
    }
    let most =
        (assignment.chunks() as usize).div_ceil(CHUNKS_PER_SAMPLE_IF_PROVED).min(task.allowance);
    for own in by_worker(lines, &mut rng) {
        let (worker, is_spare) = (own[0].worker, own[0].is_consistent);
        let (mut left, mut lacks) = (Vec::from_iter(0..own.len()), None);
        let mut is_done = is_spare && audited.samples >= most || court.convicts.contains(&worker);
        while !is_done
            && let Ok(&drawn) = left.choose_weighted(&mut rng, |&it| costs[own[it].barrier].max(1))
        {
            left.retain(|&it| it != drawn);
            let (chunk, Some((_, request, reply))) = (own[drawn].chunk, signed(&own[drawn])) else {
                continue;
            };
            if !closed.contains_key(&chunk) {
                let sample = Computation::settle(assignment.clone(), request, vec![reply]);
                let lack = court.replay(sample).await?;
                audited.samples += usize::from(lack.is_none());
                closed.extend(lack.map(|lack| (chunk, Some(lack))));
            }
            let lack = closed.get(&chunk).copied().flatten();
            (is_done, lacks) = (lack.is_none(), lacks.max(lack));
        }
        match is_done || is_spare {
            true => audited.clearance.passed.extend([worker]),
            false => audited.lacks = audited.lacks.max(lacks),
        }
    }
    Ok(audited)
}

/// In a random order.
fn by_chunk<'a>(lines: &[Line<'a>], rng: &mut ChaCha12Rng) -> Vec<(u32, Vec<Line<'a>>)> {
    let mut own = BTreeMap::<_, Vec<_>>::new();
    lines.iter().for_each(|&line| own.entry(line.chunk).or_default().push(line));
    let mut all = Vec::from_iter(own);
    all.shuffle(rng);
    all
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
