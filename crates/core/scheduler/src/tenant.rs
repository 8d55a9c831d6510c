//! The scheduler's books of each tenant: its turns, its runs, its share and its hedges.

use alloc::{collections::BTreeSet, string::String};

use shardproof_accountable::Id;

use crate::{
    Time,
    tuning::{FREE_HEDGES, MOST_SLACK, PATIENCE_A_HEDGE, REQUESTS_A_HEDGE},
};

/// Where the line begins. Reserved turns are moments, and the clock stays below this for 2,000 years.
pub const LINE: u64 = 1 << 56;

#[derive(Default)]
pub struct Tenant {
    pub name: String,
    /// As in [`Queued`](crate::Queued).
    pub done: Time,
    pub job: Time,
    /// Where its latest turn ends.
    pub served: u64,
    /// Its spans, or the tenant whose spans these are.
    pub partner: Option<usize>,
    /// Those in the line, and those with reserved turns. Each by batch, which is also the order of their turns.
    pub runs: [BTreeSet<(u64, Id)>; 2],
    pub backlog: Backlog,
    pub budget: Budget,
    pub claim: Claim,
}

/// Runs are let in by `start`, and workers serve the lowest `end` first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    pub start: u64,
    pub end: u64,
}

impl Turn {
    pub fn is_reserved(self) -> bool {
        self.end < LINE
    }
}

impl Tenant {
    /// In the order of their turns.
    pub fn runs(&self) -> impl Iterator<Item = Id> {
        self.runs.iter().rev().flatten().map(|(_, id)| *id)
    }
}

/// One tenant's runs, by their batches.
#[derive(Default)]
pub struct Backlog {
    pub admitted: BTreeSet<(u64, Id)>,
    /// Jobs, and uploads.
    pub waiting: [BTreeSet<(u64, Id)>; 2],
    pub heads: [Option<Head>; 2],
}

#[derive(Clone, Copy)]
pub struct Head {
    /// 1 if it is its tenant's lowest batch, and 2 more for an upload.
    pub kind: usize,
    pub place: (u64, Id),
}

impl Backlog {
    /// The lowest that waits.
    pub fn next_job(&self) -> Option<Id> {
        self.waiting[0].first().map(|(_, id)| *id)
    }
}

/// What the operator has promised a tenant. The default is a patient tenant's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Service {
    /// The part of the fleet that is reserved for it.
    pub share: f64,
    /// How long its jobs should take.
    pub target: Option<Time>,
}

/// What it has used of its [reserved share](crate::reserving).
#[derive(Default)]
pub struct Claim {
    pub service: Service,
    /// The supply at which its share will have paid for all its reserved turns.
    pub paid_at: Time,
    /// The latest of those.
    pub due: Time,
}

/// One tenant's hedges that its first requests have yet to pay for, counted in those requests.
#[derive(Default)]
pub struct Budget(u64);

impl Budget {
    pub fn earn(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }

    pub fn spend(&mut self) {
        let most = FREE_HEDGES + MOST_SLACK / PATIENCE_A_HEDGE;
        self.0 = (self.0 + REQUESTS_A_HEDGE).min(most * REQUESTS_A_HEDGE);
    }

    pub fn unpaid(&self) -> u64 {
        self.0 / REQUESTS_A_HEDGE
    }
}
