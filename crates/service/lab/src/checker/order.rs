//! A proof is visible only once every earlier batch is published or skipped.

use shardproof_protocol::api::{JobState, Waiting};

use super::history::Answer;
use super::report::{Report, hold};
use super::view::{Known, Line, Seen, View};

pub fn check(view: &View, report: &mut Report) {
    for (&tenant, enrolment) in &view.tenants {
        let batches = || view.batches.iter().filter(|(name, _)| name.tenant == tenant);
        let calls = || view.calls.iter().copied().filter(|line| line.tenant == tenant);

        // Each says that all batches below some number are final.
        let mut claims: Vec<(Line, u64)> = Vec::new();
        for (name, batch) in batches() {
            let shown = batch.sightings.iter().filter(|s| s.1.state() == Some(JobState::Published));
            claims.extend(shown.map(|(line, _)| (*line, name.batch + 1)));
        }
        claims.extend(calls().filter_map(|line| match line.answer() {
            Answer::Jobs(list) => Some((line, list.next_batch)),
            Answer::Proofs(page) => Some((line, page.next)),
            _ => None,
        }));

        // When each batch was first touched: nothing behind it can have been published sooner.
        let (mut touched, mut latest) = (Vec::new(), 0);
        for (number, (name, batch)) in (enrolment.first_batch..).zip(batches()) {
            let Some(deed) = batch.deeds.first().filter(|_| name.batch == number) else { break };
            latest = deed.start.max(latest);
            touched.push(latest);
        }
        for &(line, below) in &claims {
            let Some(last) = below.checked_sub(enrolment.first_batch + 1) else { continue };
            let in_turn = touched.get(last as usize).is_some_and(|&time| time <= line.end);
            hold!(report, Order, in_turn, "{line} is published ahead of a batch not yet sent");
        }

        let front = Known::new(claims);
        for (name, batch) in batches() {
            for &(line, seen) in batch.sightings.iter().filter(|s| !matches!(s.1, Seen::NoProof)) {
                if let Some((_, later)) = front.before(line).filter(|known| known.0 > name.batch) {
                    hold!(
                        report,
                        Order,
                        seen.is_final(),
                        "{name} is open on {line}, after {later}"
                    );
                }
            }
            for (line, job) in batch.statuses().filter(|(_, job)| job.state == JobState::Proved) {
                let named =
                    matches!(job.waiting, Some(Waiting::Batch { batch }) if batch < name.batch);
                hold!(report, Order, named, "{name} is held on {line} by no earlier batch");
            }
        }
        for line in calls() {
            match line.answer() {
                Answer::Jobs(list) => {
                    let fresh = front.before(line).is_none_or(|known| known.0 <= list.next_batch);
                    hold!(report, Freshness, fresh, "the next batch on {line} was already final");
                }
                Answer::Proofs(page) => {
                    let sorted = page.proofs.is_sorted_by(|a, b| a.batch < b.batch);
                    hold!(report, Order, sorted, "the page on {line} is out of order");
                }
                _ => {}
            }
        }
    }
}
