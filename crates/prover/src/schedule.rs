//! How a chunk's sum-check rounds are grouped into messages. The proof does not depend on it.

use serde::{Deserialize, Serialize};

use crate::{MAX_LOG_TABLE, MAX_WIDTH, Query, Scheme, Step};

/// The widths of the `Rounds` steps. The variables that they leave unbound go as a `Table`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule(pub Vec<u8>);

impl Schedule {
    /// One round a message: the least work and the most barriers.
    pub fn single(log_chunk: u8) -> Self {
        Self(vec![1; log_chunk.into()])
    }

    /// Grids that widen as the table shrinks, until at most 32 rows are left to send. The last is
    /// not narrowed to fit: a round more costs fewer bytes than the half of the table that it saves.
    pub fn few_barriers(log_chunk: u8) -> Self {
        let mut left = log_chunk.saturating_sub(5);
        let mut widths = Vec::new();
        while left > 0 {
            let width = (widths.len() as u8 + 1).min(3);
            widths.push(width);
            left = left.saturating_sub(width);
        }
        Self(widths)
    }

    pub fn barriers(&self, scheme: Scheme) -> usize {
        self.steps(scheme).count()
    }

    /// The step of each barrier, and for rounds how many variables are bound before them.
    pub(crate) fn steps(&self, scheme: Scheme) -> impl Iterator<Item = (Step, usize)> {
        let rounds = self.0.iter().scan(0, |bound, &width| {
            Some((Step::Rounds, std::mem::replace(bound, *bound + usize::from(width))))
        });
        let before = [Step::Wires, Step::Helper].map(|step| (step, 0));
        let after = [Step::Table].iter().chain(scheme.steps()).map(|&step| (step, 0));
        before.into_iter().chain(rounds).chain(after)
    }

    /// The barrier at which this schedule asks such a query, if it ever does.
    pub fn barrier_of(&self, scheme: Scheme, query: &Query) -> Option<usize> {
        let bound = if let Query::Rounds { r, .. } = query { r.len() } else { 0 };
        self.steps(scheme).position(|planned| planned == (query.step(), bound))
    }

    /// Whether chunks of `2^log_chunk` rows would answer every query of this schedule.
    pub fn fits(&self, log_chunk: u8) -> bool {
        let bound: usize = self.0.iter().copied().map(usize::from).sum();
        self.0.iter().all(|width| (1..=MAX_WIDTH).contains(width))
            && (bound..=bound + usize::from(MAX_LOG_TABLE)).contains(&log_chunk.into())
    }
}
