//! Only liars are convicted, on evidence that holds, and only a conviction changes a challenge.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use shardproof_digest::Digest;
use shardproof_protocol::api::{VerdictSummary, WorkerState};
use shardproof_protocol::{Address, Evidence, Id, Request};

use super::history::{Answer, Ask};
use super::receipts::check_feed;
use super::report::{Promise, Report, hold};
use super::view::{Known, Name, View};
use crate::damage::Place;
use crate::rogue::{self, Event};

/// Returns each convict, with the run that its evidence is from.
pub fn check(view: &View, report: &mut Report) -> BTreeSet<(Address, Id)> {
    let pages = view.calls.iter().filter_map(|line| match (line.ask(), line.answer()) {
        (Ask::Verdicts { from }, Answer::Verdicts(page)) => Some((*line, *from, &page[..])),
        _ => None,
    });
    check_feed(Promise::Blame, view.verdicts, pages.clone().collect(), |each| each.number, report);
    let mut convicts = BTreeSet::new();
    let Some(verdicts) = view.verdicts else { return convicts };
    let lies: Vec<_> = view.record.logs.iter().filter(|each| each.event == Event::Lie).collect();

    let mut first_verdicts = BTreeMap::new();
    for verdict in verdicts {
        let (number, worker) = (verdict.number, verdict.worker);
        first_verdicts.entry(worker).or_insert(number);
        match replay(view, verdict) {
            Ok(request) => {
                convicts.insert((worker, request.job.run));
                let request = request.digest();
                let owned = lies.iter().any(|lie| (lie.worker, lie.request) == (worker, request));
                hold!(
                    report,
                    Blame,
                    owned,
                    "verdict {number} convicts {worker} of no lie it logged"
                );
            }
            Err(why) => hold!(report, Blame, false, "verdict {number} against {worker}: {why:#}"),
        }
    }

    let announced =
        Known::new(pages.filter_map(|(line, _, page)| Some((line, page.last()?.number))));
    for line in &view.calls {
        let Answer::Workers(workers) = line.answer() else { continue };
        let announced = announced.before(*line).map(|(number, _)| number);
        for (worker, state) in workers {
            let verdict = first_verdicts.get(worker).copied();
            if *state == WorkerState::Faulty {
                hold!(
                    report,
                    Blame,
                    verdict.is_some(),
                    "{worker} is faulty on {line}, with no verdict"
                );
            } else if verdict.is_some() {
                hold!(
                    report,
                    Blame,
                    verdict > announced,
                    "{worker} is back on {line} after its verdict"
                );
            }
        }
    }

    let punished: Vec<_> =
        lies.iter().copied().filter(|lie| first_verdicts.contains_key(&lie.worker)).collect();
    for (name, batch) in &view.batches {
        let failed_proofs = batch.statuses().map(|(_, job)| job.attempts.saturating_sub(1)).max();
        if let Some(failed @ 1..) = failed_proofs {
            let here = punished
                .iter()
                .filter(|lie| (&*lie.tenant, lie.batch) == (name.tenant, name.batch));
            let named = BTreeSet::from_iter(here.map(|lie| lie.worker)).len() >= failed as usize;
            hold!(report, Blame, named, "{name}: {failed} proofs failed, with fewer convicts");
        }
    }

    // Honest answers are unique, so challenges can differ only where a lie was taken back, and each
    // further challenge costs a verdict.
    let mut challenges = BTreeMap::<_, BTreeSet<_>>::new();
    for seen in &view.record.logs {
        let barrier = (&seen.tenant, seen.batch, seen.run, seen.step, seen.bound);
        challenges.entry(barrier).or_default().insert(seen.challenges);
    }
    for ((tenant, batch, run, step, bound), shown) in challenges {
        let earlier =
            |lie: &&&rogue::Record| lie.run == run && (lie.step, lie.bound) < (step, bound);
        // A liar who cannot be convicted may come back, and lie to the next challenge too.
        let cause = |lie: &&rogue::Record| match lacks_keys(view, lie) {
            true => Some((lie.worker, Some(lie.challenges))),
            false => first_verdicts.contains_key(&lie.worker).then_some((lie.worker, None)),
        };
        // One convict's lies may be taken back in the rewinds for others, so all of the run's count.
        let causes =
            BTreeSet::from_iter(lies.iter().filter(|lie| lie.run == run).filter_map(cause));
        let taken_back = lies.iter().filter(earlier).filter_map(cause).count();
        let (shown, rewinds) = (shown.len(), causes.len().min(taken_back));
        hold!(
            report,
            Challenges,
            shown <= 1 + rewinds,
            "batch {batch} of {tenant}: {shown} challenges for {step}, after {rewinds} convictions"
        );
    }
    convicts
}

/// Evidence holds the chunk's keys, so a lie about a chunk that lacks one during its job may go unpunished.
fn lacks_keys(view: &View, lie: &rogue::Record) -> bool {
    damage_met(view, lie).any(|it| lie.keys.iter().any(|key| it.key() == format!("keys/{key}")))
}

/// Each input that was damaged while the lie's job was live, once for each spell.
pub(super) fn damage_met<'a>(
    view: &View<'a>,
    lie: &rogue::Record,
) -> std::vec::IntoIter<&'a Place> {
    let name = Name { tenant: &lie.tenant, batch: lie.batch };
    let met = view.batches.iter().filter(|(it, _)| **it == name).flat_map(|(_, batch)| {
        let ends = batch.sightings.iter().filter(|(_, seen)| seen.is_final());
        view.damaged_inputs(batch, ends.map(|(line, _)| line.end).min().unwrap_or(u64::MAX))
    });
    Vec::from_iter(met).into_iter()
}

/// The request to which the evidence shows a false answer.
fn replay(view: &View, verdict: &VerdictSummary) -> Result<Request> {
    let bundle = view.record.evidence.get(&verdict.evidence).context("it has no evidence")?;
    ensure!(Digest::of(bundle) == verdict.evidence, "the evidence has another digest");
    let evidence = Evidence::from_bytes(bundle)?;
    crate::operator::check_names(&evidence.verify()?, verdict)?;
    Ok(evidence.request)
}
