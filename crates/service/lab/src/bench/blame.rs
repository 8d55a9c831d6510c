//! Whether the verdicts match what the rogues themselves wrote down.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardproof_protocol::Address;
use shardproof_protocol::api::Timeline;

use super::barriers::was_used;
use super::report::Job;
use crate::rogue::{Event, Record};

/// A worker's part in one step of one chunk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    worker: Address,
    chunk: u32,
    step: String,
}

/// The requests whose replies, if they ever came, went into no attempt.
pub(super) fn unused(timeline: Timeline) -> Vec<Turn> {
    let spans = timeline.spans.into_iter();
    let unused = spans.filter(|span| !was_used(span));
    unused.map(|span| Turn { worker: span.worker, chunk: span.chunk, step: span.step }).collect()
}

#[derive(Debug)]
pub struct Culprits {
    pub liars: BTreeSet<Address>,
    pub spoilers: BTreeSet<Address>,
}

impl Culprits {
    /// A lie in a job with a failed attempt went into that attempt, unless the job's timeline shows
    /// that it went unused. Verdicts play no part in this.
    pub fn new(records: &[Record], jobs: &[Job]) -> Self {
        let lies = || records.iter().filter(|record| record.event == Event::Lie);
        let mut spoilers = BTreeSet::new();
        for job in jobs.iter().filter(|job| job.had_failed_attempt()) {
            let mut told = BTreeMap::<_, BTreeSet<_>>::new();
            for lie in lies().filter(|lie| lie.tenant == job.tenant && lie.batch == job.batch) {
                let turn =
                    Turn { worker: lie.worker, chunk: lie.chunk, step: lie.step.to_string() };
                told.entry(turn).or_default().insert(lie.request);
            }
            let unused = |turn: &Turn| job.unused.iter().filter(|&unused| unused == turn).count();
            let used = told.into_iter().filter(|(turn, requests)| requests.len() > unused(turn));
            spoilers.extend(used.map(|(turn, _)| turn.worker));
        }
        Self { liars: lies().map(|lie| lie.worker).collect(), spoilers }
    }

    /// Blame is exact if there are none: every spoiler is convicted, and every convict is a liar.
    pub fn errors(&self, convicted: &[Address]) -> Vec<String> {
        let free = self.spoilers.iter().filter(|spoiler| !convicted.contains(spoiler));
        let innocent = convicted.iter().filter(|convict| !self.liars.contains(convict));
        free.map(|spoiler| format!("{spoiler} spoiled an attempt and was not convicted"))
            .chain(innocent.map(|convict| format!("{convict} was convicted and logged no lie")))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const USED: Address = Address([1; 20]);
    const OVERTAKEN: Address = Address([2; 20]);
    const HONEST: Address = Address([3; 20]);

    fn blame(attempts: u32) -> Culprits {
        let zeros = |bytes| "00".repeat(bytes);
        let lie = |worker| {
            json!({ "event": "lie", "worker": worker, "tenant": "t", "batch": 7, "run": zeros(16),
                "chunk": 1, "step": "helper", "bound": 0, "request": zeros(32),
                "challenges": zeros(32), "at_ms": 0 })
        };
        let job = json!({ "tenant": "t", "batch": 7, "due_s": 0, "latency_s": 1, "upload_s": 0,
            "attempts": attempts, "blame_s": 0, "barriers": 8, "reply_bytes_per_chunk": 1,
            "proof_bytes": 1, "proof": zeros(32),
            "unused": [{ "worker": OVERTAKEN, "chunk": 1, "step": "helper" }] });
        let lies = [USED, OVERTAKEN].map(|worker| serde_json::from_value(lie(worker)).unwrap());
        Culprits::new(&lies, &[serde_json::from_value(job).unwrap()])
    }

    #[test]
    fn a_free_spoiler_and_an_honest_convict_are_both_errors() {
        let errors = |convicted: &[Address]| blame(2).errors(convicted).len();
        assert_eq!([errors(&[USED]), errors(&[USED, OVERTAKEN])], [0, 0]);
        assert_eq!([errors(&[OVERTAKEN]), errors(&[USED, HONEST])], [1, 1]);
    }

    #[test]
    fn a_job_without_a_failed_attempt_has_no_spoilers() {
        assert_eq!((blame(1).liars.len(), blame(1).spoilers.len()), (2, 0));
    }
}
