//! Sampling the answers of a proved run's failed attempts, against which nothing speaks and for which
//! nothing vouches. Each worker whose pay depends on a sample gets one.

use std::{collections::BTreeMap, sync::Arc};

use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{Assignment, Computation, Line};
use shardproof_prover::Query;

use super::{Replayer, court::Court};
use crate::{
    proving::tasks::{Audit, Audited},
    task_error::TaskError,
};

/// Blame is paid for too. So one sample for this many chunks is the most that goes to workers whose
/// pay does not depend on it.
const CHUNKS_PER_SAMPLE: usize = 8;

/// A step is drawn as often as it is dear. If it cannot be replayed, another is drawn.
pub(super) async fn sample(
    task: &Audit,
    court: &mut Court<'_, impl Replayer>,
    lines: Vec<Line<'_>>,
    assignment: &Arc<Assignment>,
    queries: &[Query],
) -> Result<Audited, TaskError> {
    let (mut rng, costs) =
        (ChaCha12Rng::from_seed(task.seed), task.journal.record.plan().usual_costs());
    let signed = |line: &Line| line.request(assignment, queries).zip(line.testimony());
    // The chunks that cannot be replayed, each with what it lacks.
    let (mut audited, mut closed) = (Audited::default(), BTreeMap::new());
    let most = (assignment.chunks() as usize).div_ceil(CHUNKS_PER_SAMPLE).min(task.allowance);
    for own in by_worker(lines, &mut rng) {
        let (worker, is_spare) = (own[0].worker, own[0].is_consistent);
        let (mut left, mut lacks) = (Vec::from_iter(0..own.len()), None);
        let mut is_done = is_spare && audited.samples >= most || court.convicts.contains(&worker);
        while !is_done
            && let Ok(&drawn) = left.choose_weighted(&mut rng, |&it| costs[own[it].barrier].max(1))
        {
            left.retain(|&it| it != drawn);
            let (chunk, Some((request, reply))) = (own[drawn].chunk, signed(&own[drawn])) else {
                continue;
            };
            if !closed.contains_key(&chunk) {
                let sample = Computation::settle(assignment.clone(), request, vec![reply]);
                let lack = court.replay(sample).await?;
                audited.samples += usize::from(lack.is_none());
                closed.extend(lack.map(|lack| (chunk, lack)));
            }
            let lack = closed.get(&chunk).copied();
            (is_done, lacks) = (lack.is_none(), lacks.max(lack));
        }
        match is_done || is_spare {
            true => audited.clearance.passed.extend([worker]),
            false => audited.lacks = audited.lacks.max(lacks),
        }
    }
    Ok(audited)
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
