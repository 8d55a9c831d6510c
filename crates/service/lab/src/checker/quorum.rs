//! While the metadata store has no quorum, nothing is answered and no new challenge goes out.
//! Afterwards the service resumes by itself.
//!
//! This needs the faults in the record, and every worker's log of requests on the same clock.

use std::collections::BTreeMap;

use super::history::Entry;
use super::report::{Report, hold};
use super::view::View;
use crate::rogue::Event;

pub fn check(view: &View, report: &mut Report) {
    for entry in &view.record.entries {
        if let Entry::Recovery(recovery) = entry {
            hold!(report, Quorum, recovery.is_ok(), "the service did not resume: {recovery:?}");
        }
    }
    // For each run and each of its barriers, when each chunk was first asked.
    let mut runs = BTreeMap::<_, BTreeMap<_, BTreeMap<u32, u64>>>::new();
    for seen in view.record.logs.iter().filter(|s| s.event == Event::Seen) {
        let run = runs.entry((&seen.tenant, seen.batch, seen.run)).or_default();
        let barrier = run.entry(((seen.step, seen.bound), seen.challenges)).or_default();
        let first = barrier.entry(seen.chunk).or_insert(u64::MAX);
        *first = (seen.at_ms * 1000).min(*first);
    }
    for fault in view.faults.iter().filter(|fault| fault.no_metadata_quorum) {
        for line in
            view.calls.iter().filter(|line| fault.start < line.start && line.end < fault.end)
        {
            hold!(report, Quorum, line.answer.is_unknown(), "{line} was answered with no quorum");
        }
        // The logs count whole milliseconds.
        let during = |time: &u64| fault.start < *time && *time < fault.end - 1000;
        for ((tenant, batch, _), barriers) in &runs {
            // Some answer to this barrier was made during the outage, and so is not durable.
            for (&(place, _), _) in barriers.iter().filter(|(_, asked)| asked.values().any(during))
            {
                let mut later = barriers.iter().filter(|((other, _), _)| *other > place);
                let leaked = later.any(|(_, asked)| asked.values().min().is_some_and(during));
                let step = place.0;
                hold!(
                    report,
                    Challenges,
                    !leaked,
                    "batch {batch} of {tenant} passed {step} with no quorum"
                );
            }
        }
    }
}
