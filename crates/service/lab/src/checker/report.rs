//! What was checked, how often, and what did not hold.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use super::history::{Answer, Ask};
use super::view::View;
use crate::rogue::Event;

const EXAMPLES: usize = 5;

/// `docs/fault-campaign.md` spells each out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A proof verifies, for the statement that was submitted.
    Verified,
    /// A worker is faulty only on evidence.
    Blame,
    /// An acknowledged job ends, in a proof or a failure with a cause.
    Survival,
    /// The same statement gives the same result.
    SameResult,
    /// Proofs are published in batch order.
    Order,
    /// No answer is stale.
    Freshness,
    /// A challenge follows durable answers, and changes only after a verdict.
    Challenges,
    /// With no quorum nothing is answered, and afterwards the service resumes.
    Quorum,
    /// Work is paid once, and lies never.
    Receipts,
    /// Damage is reported as the service's own fault.
    Damage,
    /// A cell's feeds are of its own tenants, and a convict is banned in every cell.
    Cells,
    /// Each generation has its own proofs, and a call from before a rewind changes nothing.
    Generations,
    /// Just what was asked for is deleted, and its numbers are never free again.
    Deletion,
}

#[derive(Default, Serialize)]
pub struct Tally {
    pub checks: u64,
    pub violations: u64,
    pub examples: Vec<String>,
}

/// What a record came to.
#[derive(Default, Serialize)]
pub struct Report {
    /// How much happened. A record in which nothing did keeps every promise.
    pub seen: BTreeMap<String, usize>,
    /// How often each was dealt.
    pub faults: BTreeMap<String, usize>,
    /// Each that was checked at all.
    pub promises: BTreeMap<Promise, Tally>,
}

impl Report {
    pub(super) fn about(view: &View) -> Self {
        let (mut seen, mut faults) = (BTreeMap::new(), BTreeMap::new());
        let mut count = |what: &str, times| *seen.entry(what.to_owned()).or_default() += times;
        for line in &view.calls {
            count("calls", 1);
            count("calls with no answer", line.answer.is_unknown().into());
            count("calls that asked to be forwarded", line.forward.into());
            count(
                "calls that asked to be forwarded, and were answered",
                (line.forward && !line.answer.is_unknown()).into(),
            );
            if let Answer::Unknown(words) = &line.answer {
                count("calls refused for damage", view.names_damage(words, line.end).into());
            }
            if let Ask::Submit { .. } = line.ask {
                count("submissions", 1);
                count("submissions refused", matches!(line.answer, Answer::Refused(_)).into());
            }
        }
        for batch in view.batches.values() {
            let Some((_, last)) = batch.last_status() else { continue };
            count("jobs", (last.tries > 0).into());
            count(&format!("batches {:?}", last.state).to_lowercase(), 1);
            count("jobs with a failed proof", (last.attempts > 1).into());
            count("jobs that were spoiled three times", (last.attempts > 3).into());
            let failures = batch.statuses().filter_map(|(_, job)| job.failure.as_ref());
            let codes: BTreeSet<_> = failures.map(|each| format!("{:?}", each.code)).collect();
            codes.iter().for_each(|code| count(&format!("jobs once failed as {code}"), 1));
        }
        count("lies", view.record.logs.iter().filter(|each| each.event == Event::Lie).count());
        count("records and blobs damaged", view.damage().map(|each| each.places.len()).sum());
        count("verdicts", view.verdicts.unwrap_or_default().len());
        count("receipts", view.receipts.unwrap_or_default().len());
        for fault in &view.faults {
            *faults.entry(fault.name.clone()).or_default() += 1;
        }
        Self { seen, faults, promises: BTreeMap::new() }
    }

    pub(crate) fn hold(&mut self, promise: Promise, holds: bool, otherwise: fmt::Arguments) {
        let tally = self.promises.entry(promise).or_default();
        tally.checks += 1;
        tally.violations += u64::from(!holds);
        if !holds && tally.examples.len() < EXAMPLES {
            tally.examples.push(otherwise.to_string());
        }
    }

    /// Adds the report of another cell, which met the same faults.
    pub(super) fn add(&mut self, other: Self) {
        other
            .seen
            .into_iter()
            .for_each(|(what, times)| *self.seen.entry(what).or_default() += times);
        for (promise, Tally { checks, violations, examples }) in other.promises {
            let tally = self.promises.entry(promise).or_default();
            tally.checks += checks;
            tally.violations += violations;
            tally.examples.extend(examples);
        }
    }

    /// Those that did not hold.
    pub fn broken(&self) -> Vec<Promise> {
        let broken = self.promises.iter().filter(|(_, tally)| tally.violations > 0);
        broken.map(|(promise, _)| *promise).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, times) in self.seen.iter().chain(&self.faults) {
            writeln!(f, "{times:>8} {what}")?;
        }
        for (promise, Tally { checks, violations, examples }) in &self.promises {
            write!(
                f,
                "\n{:<11} {checks:>8} checks, {violations} violations",
                format!("{promise:?}")
            )?;
            examples.iter().try_for_each(|example| write!(f, "\n    {example}"))?;
        }
        Ok(())
    }
}

/// `hold!(report, Promise, condition, "what went wrong", ..)`
macro_rules! hold {
    ($report:expr, $promise:ident, $holds:expr, $($otherwise:tt)+) => {
        $report.hold(super::Promise::$promise, $holds, format_args!($($otherwise)+))
    };
}
pub(super) use hold;
