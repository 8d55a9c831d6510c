//! The runs for which a worker has accepted answers, and no payslip.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use shardproof_protocol::{Id, Note, Says};

/// So many of those that were said to be closed are kept. Only another restore can bring them back.
const MOST_CLOSED: usize = 1024;

/// Those of one cell, the oldest first. Each has the history in which it was said to be closed.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Awaited(VecDeque<(Id, Option<Id>)>);

/// The latest time at which a leader, by its own clock, accepted answers of each awaited run.
#[derive(Default)]
pub struct AcceptedAt(BTreeMap<Id, u64>);

impl AcceptedAt {
    /// Takes any note.
    pub fn note(&mut self, Note { job, says, terms, .. }: &Note) {
        if let (Says::Accepted(_), Some(terms)) = (says, terms) {
            let at = self.0.entry(job.run).or_default();
            *at = terms.stamp.at.max(*at);
        }
    }
}

impl Awaited {
    /// Beyond so many, the oldest is no longer asked about.
    pub const MOST: usize = 16_384;

    /// Those that are not closed.
    pub fn open(&self) -> impl Iterator<Item = Id> {
        self.0.iter().filter(|it| it.1.is_none()).map(|it| it.0)
    }

    /// All of them, each with the history in which it was closed.
    pub fn latest_first(&self) -> impl Iterator<Item = (Id, Option<Id>)> {
        self.0.iter().rev().copied()
    }

    /// These runs may have accepted answers of which no note has come.
    pub fn expect(&mut self, runs: impl IntoIterator<Item = Id>) {
        for run in runs {
            if self.0.iter().all(|it| it.0 != run) {
                self.0.push_back((run, None));
            }
        }
    }

    /// A restore may have lost the receipts of these runs, given oldest first. Returns those to ask about.
    pub fn reopen(&mut self, runs: Vec<Id>) -> Vec<Id> {
        let all = BTreeSet::from_iter(&runs);
        self.0.retain(|it| !all.contains(&it.0));
        // If there are too many, the oldest of these go, and no run that has no payslip.
        let latest = Vec::from_iter(runs.into_iter().rev().take(Self::MOST));
        latest.iter().for_each(|&run| self.0.push_front((run, None)));
        latest
    }

    /// Takes a note from a leader in this `history`. Returns whether its run must be asked about again.
    pub fn hear(&mut self, note: &Note, history: Option<Id>, accepted: &mut AcceptedAt) -> bool {
        accepted.note(note);
        let run = note.job.run;
        match (&note.says, self.0.iter().position(|it| it.0 == run)) {
            (Says::Accepted(_), None) => self.0.push_back((run, None)),
            (Says::Accepted(_), Some(at)) => self.0[at].1 = None,
            // It covers only earlier answers, so this leader's clock must first catch up.
            (Says::Closed(it), Some(_)) if accepted.0.get(&run) >= Some(&it.stamp.at) => {
                return true;
            }
            (Says::Closed(_), Some(at)) => {
                self.0[at].1 = history;
                accepted.0.remove(&run);
            }
            (Says::Payslip(_), Some(at)) => {
                self.0.remove(at);
                accepted.0.remove(&run);
            }
            (_, None) => {}
        }
        false
    }

    /// Forgets the oldest, if there are too many.
    pub fn trim(&mut self) {
        let mut closed = self.0.iter().filter(|it| it.1.is_some()).count();
        self.0.retain(|it| {
            closed -= usize::from(it.1.is_some());
            it.1.is_none() || closed < MOST_CLOSED
        });
        self.0.drain(..self.0.len().saturating_sub(Self::MOST));
    }
}
