//! The life of one batch: it only moves forward, each move has a cause, and it ends.

use std::collections::BTreeMap;

use shardproof_protocol::api::{ErrorCode, FailureCode, JobState, JobStatus};

use super::history::{Answer, Ask, Witness};
use super::report::{Report, hold};
use super::view::{Batch, Known, Line, Name, Seen, View};

/// A leader looks at deadlines every 100 ms. This is in the record's microseconds.
const DEADLINE_GRACE: u64 = 250_000;

pub fn check(view: &View, report: &mut Report) {
    for line in &view.calls {
        let sense = !matches!(line.answer, Answer::Nonsense(_));
        hold!(report, Survival, sense, "{line} got {:?}", line.answer);
    }
    for (&name, batch) in &view.batches {
        moves_forward(name, batch, report);
        one_outcome_a_try(name, batch, report);
        ends_at_its_deadline(name, batch, report);
        for (line, job) in batch.statuses() {
            let own = (job.tenant.as_str(), job.batch) == (name.tenant, name.batch);
            hold!(report, Verified, own, "{name}: {line} shows another job");
            has_causes(view, name, batch, line, job, report);
        }
        batch.deeds.iter().for_each(|&deed| answered_in_kind(name, batch, deed, report));
        if !batch.deeds.is_empty() {
            let closing = || batch.sightings.iter().filter(|(line, _)| line.start >= view.closing);
            let ended = closing().any(|(_, seen)| matches!(seen, Seen::Proof(_)))
                || closing().any(|(_, seen)| seen.state() == Some(JobState::Skipped));
            let last = batch.last_status().map(|(_, job)| (job.state, job.waiting));
            hold!(
                report,
                Survival,
                ended,
                "{name} has no end after the faults; last seen {last:?}"
            );
        }
    }
}

/// A new leader may queue a job again, so queued and proving count as one stage.
fn progress(seen: Seen) -> Option<(u32, u8)> {
    let Seen::Job(job) = seen else { return matches!(seen, Seen::Missing).then_some((0, 0)) };
    let stage = match job.state {
        JobState::Queued | JobState::Proving => 1,
        JobState::Failed | JobState::Proved => 2,
        JobState::Published | JobState::Skipped | JobState::Spanned => 3,
    };
    Some((job.tries, stage))
}

fn moves_forward(name: Name, batch: &Batch, report: &mut Report) {
    let steps = || batch.sightings.iter().filter_map(|&(line, seen)| Some((line, progress(seen)?)));
    let known = Known::new(steps());
    for (line, now) in steps() {
        let Some((most, earlier)) = known.before(line) else { continue };
        hold!(
            report,
            Survival,
            now != (0, 0) || most == now,
            "{name}: on {earlier}, gone on {line}"
        );
        hold!(
            report,
            Freshness,
            now >= most,
            "{name}: {line} is behind {earlier}, which had ended"
        );
    }
    let published = batch.sightings.iter().filter(|(_, s)| s.state() == Some(JobState::Published));
    let published = Known::new(published.map(|(line, _)| (*line, ())));
    for &(line, seen) in &batch.sightings {
        if let Some(((), earlier)) = published.before(line) {
            let still = seen.state() == Some(JobState::Published);
            hold!(report, Freshness, still, "{name}: published on {earlier}, but not on {line}");
        }
    }
}

fn one_outcome_a_try(name: Name, batch: &Batch, report: &mut Report) {
    let (mut statements, mut failures) = (BTreeMap::new(), BTreeMap::new());
    let last_run = batch.statuses().map(|(_, job)| job.tries).max();
    let seen_as = |state| batch.sightings.iter().any(|(_, seen)| seen.state() == Some(state));
    let skipped = seen_as(JobState::Skipped);
    hold!(report, SameResult, !(skipped && seen_as(JobState::Published)), "{name} had two ends");
    for (line, job) in batch.statuses() {
        let (first, at) = *statements.entry(job.tries).or_insert((job.statement, line));
        hold!(
            report,
            SameResult,
            first == job.statement,
            "{name}: {at} and {line} differ in statement"
        );
        if matches!(job.state, JobState::Failed | JobState::Proved | JobState::Published) {
            let (first, at) = *failures.entry(job.tries).or_insert((&job.failure, line));
            hold!(
                report,
                SameResult,
                *first == job.failure,
                "{name}: {at} and {line} differ in result"
            );
        }
        if matches!(job.state, JobState::Proved | JobState::Published | JobState::Skipped) {
            let kept = Some(job.tries) == last_run && skipped == (job.state == JobState::Skipped);
            hold!(report, SameResult, kept, "{name} changed after it was final on {line}");
        }
    }
}

/// No machine is too slow for this rule. A leader that stood still may answer once from before its
/// next look at the deadlines, but not a call that was made after that answer.
fn ends_at_its_deadline(name: Name, batch: &Batch, report: &mut Report) {
    let allowances = batch.deeds.iter().filter_map(|deed| match deed.ask {
        Ask::Submit { deadline_s, .. } => Some(deadline_s.unwrap_or(u64::MAX)),
        _ => None,
    });
    let Some(allowance) = allowances.max().and_then(|it| it.checked_mul(1_000_000)) else { return };
    // Each leader sets the deadline anew by its own clock, so it tells their answers apart.
    let mut spells = BTreeMap::<_, Vec<Line>>::new();
    for (line, job) in batch.statuses() {
        if matches!(job.state, JobState::Queued | JobState::Proving) {
            spells.entry((job.tries, job.deadline)).or_default().push(line);
        }
    }
    for live in spells.values() {
        let first_from = |time| live.iter().filter(|it| it.start >= time).min_by_key(|it| it.end);
        let Some(begun) = first_from(0) else { continue };
        let late = first_from(begun.end.saturating_add(allowance).saturating_add(DEADLINE_GRACE));
        let later = late.and_then(|late| first_from(late.end.saturating_add(1)));
        let line = later.unwrap_or(begun);
        hold!(report, Survival, later.is_none(), "{name} is live past its deadline on {line}");
    }
}

fn has_causes(
    view: &View,
    name: Name,
    batch: &Batch,
    line: Line,
    job: &JobStatus,
    report: &mut Report,
) {
    let any = |test: fn(&Ask) -> bool| batch.may_have_acted(line.end).any(|deed| test(&deed.ask));
    let cancelled = any(|ask| matches!(ask, Ask::Cancel { .. }));
    let sent = |kind| {
        let is_it = |ask: &Ask| matches!(ask, Ask::Submit { witness, .. } if *witness == kind);
        batch.may_have_acted(line.end).any(|deed| is_it(&deed.ask))
    };
    let broken = [Witness::Unsatisfied, Witness::Malformed, Witness::Foreign].into_iter().any(sent);
    let hurried = any(|ask| matches!(ask, Ask::Submit { deadline_s: Some(_), .. }));
    let is_loss =
        |reason: &str| view.damaged_inputs(batch, line.end).any(|it| it.is_named_in(reason));
    // Damage by itself excuses nothing: a leader must have failed this very batch for it.
    let own = || view.damaged_inputs(batch, line.end).filter(|it| !view.is_foreign(it, name));
    let losses = batch.failures.iter().filter(|why| own().any(|it| it.is_named_in(why)));
    let losses = losses.count() as u32;
    if job.state == JobState::Failed {
        let reason = job.failure.as_ref().filter(|failure| !failure.reason.is_empty());
        let earned = reason.is_some_and(|failure| match failure.code {
            FailureCode::Cancelled => cancelled,
            FailureCode::UnsatisfiedWitness => sent(Witness::Unsatisfied),
            FailureCode::MalformedWitness => sent(Witness::Malformed),
            FailureCode::InconsistentWitness => sent(Witness::Foreign),
            FailureCode::DeadlinePassed => hurried && job.finished_at >= Some(job.deadline),
            FailureCode::TooManyAttempts => {
                view.record.max_attempts.is_some_and(|most| job.attempts >= most)
            }
            FailureCode::WitnessLost => is_loss(&failure.reason),
            FailureCode::Internal | FailureCode::CalculatorFailed => false,
        });
        hold!(report, Survival, earned, "{name} failed for no cause on {line}: {:?}", job.failure);
    }
    let skipped = job.state == JobState::Skipped;
    if skipped {
        let asked = any(|ask| matches!(ask, Ask::Skip { .. }));
        hold!(report, Survival, asked, "{name} is skipped on {line}, and nobody asked for it");
    }
    if let ended @ 1.. = (job.tries + u32::from(skipped)).saturating_sub(1) {
        let spoiled = batch.failures.iter().filter(|reason| reason.contains("liars spoiled"));
        let failed = losses + view.record.max_attempts.map_or(0, |_| spoiled.count() as u32);
        let could_fail = ended <= failed || cancelled || broken || hurried;
        hold!(report, SameResult, could_fail, "{name} was replaced or skipped while live: {line}");
    }
    // Once its statement is proved elsewhere, even a submission that had failed gets that proof.
    let adopted = matches!(job.state, JobState::Proved | JobState::Published) && job.attempts == 0;
    // After a lost witness the same submission counts as new, and nobody need have seen the loss.
    let submissions =
        batch.may_have_acted(line.end).filter(|it| matches!(it.ask, Ask::Submit { .. }));
    let repeats = losses.min(submissions.skip(1).count() as u32);
    let allowed = tries_allowed(batch, line.end) + u32::from(adopted) + repeats;
    hold!(report, SameResult, job.tries <= allowed, "{name}: {line} shows over {allowed} tries");
}

/// Only a retry, or a submission that differs from the one before, starts a run. One that got no
/// answer may arrive at any time, and so come between two others.
fn tries_allowed(batch: &Batch, time: u64) -> u32 {
    let (mut retries, mut unanswered, mut offers) = (0, 0, Vec::new());
    for deed in batch.may_have_acted(time) {
        match deed.ask() {
            Ask::Retry { .. } => retries += 1,
            Ask::Submit { public, witness, .. } => {
                offers.push((public, witness));
                unanswered += u32::from(deed.answer.is_unknown());
            }
            _ => {}
        }
    }
    offers.dedup();
    retries + offers.len() as u32 + if offers.len() > 1 { 2 * unanswered } else { 0 }
}

fn answered_in_kind(name: Name, batch: &Batch, deed: Line, report: &mut Report) {
    let fits = match (deed.ask(), deed.answer()) {
        (Ask::Skip { .. }, Answer::Job(job)) => job.state == JobState::Skipped,
        (Ask::Cancel { .. }, Answer::Job(job)) => {
            !matches!(job.state, JobState::Queued | JobState::Proving)
        }
        (Ask::Submit { public, .. }, Answer::Refused(ErrorCode::Conflict)) => {
            batch.may_have_acted(deed.end).any(|other| match other.ask() {
                Ask::Submit { public: theirs, .. } => theirs != public,
                other => matches!(other, Ask::Skip { .. }),
            })
        }
        _ => return,
    };
    hold!(report, SameResult, fits, "{name}: the answer on {deed} does not fit the call");
}

#[cfg(test)]
mod tests;
