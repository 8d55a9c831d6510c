//! Replaying each request that got different answers, and each chunk that may hide a second liar.
//! The [`samples`] of a proved run follow, or the [`replay`](mod@replay) of all of any other.
//!
//! These rules are async only so that they can ask a [`Replayer`] for one replay after another.

mod court;
mod replay;
mod samples;

use shardproof_accountable::{
    Assignment, Computation, Evidence, Journal, Outcome, Request, Run, Testimony, Verdict,
};

use self::{
    court::Court,
    replay::{Survey, replay},
    samples::sample,
};
use crate::{
    proving::{
        Conviction, Places,
        tasks::{Audit, Audited, Clearance, Compute, Lack},
    },
    records::DoubtRecord,
    task_error::TaskError,
};

/// All that an audit asks of the stores and the threads.
#[allow(async_fn_in_trait, reason = "whoever spawns an audit knows its replayer's type")]
pub trait Replayer {
    /// What the run was to prove, with the witness of the audit's stand-in if it has one.
    async fn assign(&self, audit: &Audit) -> Result<Result<(Assignment, Places), Lack>, TaskError>;
    /// Fetches a chunk's inputs, and computes.
    async fn replay(&self, step: &Compute) -> Result<Outcome, TaskError>;
    /// Stores the evidence of these lies.
    async fn file(&self, lies: &[(Verdict, Evidence)]) -> Result<Vec<Conviction>, TaskError>;
    /// Does work that takes long, and reads nothing.
    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, TaskError>;
}

/// One audit, or one turn of it. The `journal` has its bodies.
pub async fn audit(
    task: &Audit,
    journal: Journal,
    replayer: &impl Replayer,
) -> Result<Audited, TaskError> {
    let is_proved = task.journal.record.is_proved();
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

    let (run, places) = match replayer.assign(task).await? {
        Ok((assignment, places)) => (Run::new(assignment, journal.clone(), u32::MAX), places),
        Err(lack) => return without(lack),
    };
    let (assignment, has_stand_in) = (run.assignment().clone(), task.stand_in.is_some());
    let is_first = task.sitting.is_none();
    let recomputed = task.sitting.as_ref().map(|it| it.recomputed.clone()).unwrap_or_default();
    let read = move || {
        let (journal, assignment) = (run.journal(), run.assignment());
        let queries = journal.queries_with(assignment, &recomputed);
        if has_stand_in && !journal.is_of(assignment, &queries) {
            return None;
        }
        let trials =
            || (journal.disputes(assignment, &queries), journal.inquiries(assignment, is_proved));
        let trials = (is_first && (has_failed || !is_proved)).then(trials).unwrap_or_default();
        let survey = (!is_proved).then(|| Survey::of(journal, assignment, &queries));
        Some((trials, survey, queries, run))
    };
    let is_asked =
        |it: &Request| assignment.request(it.place.chunk, &it.query).digest() == it.digest();
    let fits_doubts = !has_stand_in || doubts.iter().all(|(request, _)| is_asked(request));
    let Some(((disputes, inquiries), survey, queries, run)) =
        replayer.compute(read).await?.filter(|_| fits_doubts)
    else {
        // The stand-in has another witness of the same statement.
        return without(Lack::Slice);
    };

    let mut court = Court::new(replayer, places, task);
    for (request, replies) in doubts.into_iter().filter(|_| is_first) {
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
    if is_first
        && ended_in_blame
        && !task.is_explained
        && journal.signers().is_disjoint(&court.convicts)
    {
        court.finish_blame(run).await?;
    }

    lines.retain(|line| !task.is_paid && !court.convicts.contains(&line.worker));
    for line in lines.iter_mut().filter(|_| is_proved) {
        let reply = line.unvouched.map(|it| (it.worker(), it.request()));
        line.is_consistent |= reply.is_some_and(|it| inquiries.covered.contains(&it));
    }
    let mut audited = match survey {
        // With no proof, a chunk that passes its checks may still be of another witness.
        Some(survey) => replay(task, &mut court, lines, (&assignment, &queries, survey)).await?,
        None => sample(task, &mut court, lines, &assignment, &queries).await?,
    };
    let Court { convicts, convictions, mut untried, lost, lost_keys, .. } = court;
    untried.retain(|worker, _| !convicts.contains(worker));
    // A true sample in one chunk says nothing of the chunk whose trial is yet to come.
    audited.clearance.passed.retain(|it| !convicts.contains(it) && !untried.contains_key(it));
    audited.lacks = audited.lacks.max(untried.values().copied().max());
    audited.clearance.untried = untried.into_keys().collect();
    Ok(Audited { convictions, lost: lost.into_values().collect(), lost_keys, ..audited })
}

/// Each request with its replies, but for those of convicts.
fn open_doubts(task: &Audit) -> Result<Vec<(Request, Vec<Testimony>)>, TaskError> {
    let mut open = Vec::new();
    for DoubtRecord { request, mut replies, .. } in task.doubts.iter().cloned() {
        replies.retain(|it| !task.liars.contains(&it.worker));
        if !replies.is_empty() {
            open.push((Request::from_bytes(&request).map_err(TaskError::lost)?, replies));
        }
    }
    Ok(open)
}
