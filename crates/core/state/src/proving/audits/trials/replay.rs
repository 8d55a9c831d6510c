//! Replaying every answer of a run that has no proof, chunk by chunk. A chunk is built only once.
//!
//! If a barrier's replies were lost, so were the challenges that follow from them. Those replies are then
//! computed again first. Only the replay's own progress goes on record, so a new leader repeats that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use shardproof_accountable::{Assignment, Computation, Journal, Line};
use shardproof_prover::Query;

use super::{Replayer, court::Court};
use crate::{
    proving::tasks::{Audit, Audited, Clearance, LineName, Sitting},
    records::Replayed,
    task_error::TaskError,
};

/// Each turn reads the journal again, and costs a commit.
const MOST_TURNS: u64 = 32;

/// Which of a journal's answers can be replayed at all.
#[derive(Default)]
pub(super) struct Survey {
    known: u64,
    /// What it takes to tell their requests was lost.
    unknown: BTreeSet<LineName>,
    /// The first barrier whose replies are lost.
    gap: Option<usize>,
}

impl Survey {
    /// It takes a while.
    pub fn of(journal: &Journal, assignment: &Assignment, queries: &[Query]) -> Self {
        let has_gap = |&barrier: &usize| barrier < journal.barriers_passed();
        let mut survey =
            Self { gap: queries.len().checked_sub(1).filter(has_gap), ..Self::default() };
        for line in journal.lines(false).iter().filter(|it| it.needs_sample()) {
            match line.request(assignment, queries) {
                Some(_) => survey.known += 1,
                None => drop(survey.unknown.insert(line.into())),
            }
        }
        survey
    }
}

/// Replays all that is left if that is quick. If not, it replays one turn's worth, and none beside the trials.
pub(super) async fn replay(
    task: &Audit,
    court: &mut Court<'_, impl Replayer>,
    lines: Vec<Line<'_>>,
    (assignment, queries, survey): (&Arc<Assignment>, &[Query], Survey),
) -> Result<Audited, TaskError> {
    let record = &task.journal.record;
    let Sitting { mut lacked, mut recomputed, .. } = task.sitting.clone().unwrap_or_default();
    let (costs, is_tried) = (record.plan().usual_costs(), court.untried.is_empty());
    let cost = |lines: &[Line]| lines.iter().map(|it| costs[it.barrier]).sum::<u64>();
    let turn = task.sitting.as_ref().map(|_| task.quick.max(cost(&lines) / MOST_TURNS).max(1));

    let is_unknown = |line: &&Line| survey.unknown.contains(&(*line).into());
    if let Some(gap) = survey.gap
        && lines.iter().filter(is_unknown).any(|line| line.barrier > gap)
        && let truths = recomputed.entry(gap).or_default()
        && truths.len() < assignment.chunks() as usize
    {
        // Each builds its chunk again, which costs about as much as the first step.
        let most = turn.unwrap_or(0).div_ceil(costs[0] + costs[gap] + 1);
        for chunk in (truths.len() as u32..assignment.chunks()).take(most as usize) {
            let truth = court.answer(assignment, assignment.request(chunk, &queries[gap])).await?;
            truths.push(
                truth.inspect_err(|&lack| _ = lacked.insert(chunk, lack)).unwrap_or_default(),
            );
        }
        let first = Replayed { is_tried, answers: 0, chunks: [].into() };
        let rest = Some(Sitting { untried: court.untried.clone(), lacked, recomputed });
        let replayed = record.replayed.is_none().then_some(first);
        return Ok(Audited { rest, replayed, ..Audited::default() });
    }

    // A journal that has been mended has more answers in the same chunks.
    let earlier = record.replayed.clone().filter(|it| it.answers == survey.known);
    let mut chunks = earlier.map(|it| it.chunks).unwrap_or_default();
    let mut left = BTreeMap::<_, Vec<_>>::new();
    for line in &lines {
        if !chunks.contains(&line.chunk) && !lacked.contains_key(&line.chunk) {
            left.entry(line.chunk).or_default().push(*line);
        }
    }
    let is_quick = left.values().map(|it| cost(it)).sum::<u64>() < task.quick;
    let mut budget = turn.unwrap_or(if is_quick { u64::MAX } else { 0 });
    let (mut audited, convicts) = (Audited::default(), court.convicts.len());
    // A verdict is recorded only when its turn is over.
    while budget > 0
        && (task.sitting.is_none() || court.convicts.len() == convicts)
        && let Some((chunk, mut own)) = left.pop_first()
    {
        own.retain(|line| !court.convicts.contains(&line.worker));
        let signed =
            |it: &Line| Some((it.barrier, it.request(assignment, queries)?, it.testimony()?));
        let replies = Vec::from_iter(own.iter().filter_map(signed));
        if !replies.is_empty()
            && let trial = Computation::trial(assignment.clone(), chunk, replies)
            && let Some(lack) = court.replay(trial).await?
        {
            lacked.insert(chunk, lack);
        } else {
            chunks.insert(chunk);
            (budget, audited.samples) = (budget.saturating_sub(cost(&own)), audited.samples + 1);
        }
    }

    if task.sitting.is_some() || !left.is_empty() {
        audited.replayed = Some(Replayed { is_tried, answers: survey.known, chunks });
    }
    if !left.is_empty() {
        let rest = Some(Sitting { untried: court.untried.clone(), lacked, recomputed });
        return Ok(Audited { rest, ..audited });
    }
    let mut clearance = Clearance { unreplayed: survey.unknown, ..Clearance::default() };
    for line in lines.iter().filter(|it| !court.convicts.contains(&it.worker)) {
        clearance.passed.insert(line.worker);
        if let Some(&lack) = lacked.get(&line.chunk) {
            clearance.unreplayed.insert(line.into());
            audited.lacks = audited.lacks.max(Some(lack));
        }
    }
    Ok(Audited { clearance, ..audited })
}
