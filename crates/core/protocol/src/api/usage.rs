//! What tenants have used.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Whose usage is wanted, and of which days. A run counts on the day when it began, in UTC.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct UsageQuery {
    /// The first day, as 2027-01-31. By default, the first of all.
    pub from: Option<String>,
    /// The first day that is left out. By default, none is.
    pub until: Option<String>,
    /// For operators: only this tenant. By default, all.
    pub tenant: Option<String>,
}

/// The sum of one tenant's receipts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// Its name.
    pub tenant: String,
    /// The batches that a run of their own has proved.
    pub batches: u64,
    /// The spans that one has.
    pub spans: u64,
    /// The runs that failed, or were cancelled or withdrawn.
    pub unproved_runs: u64,
    /// The rows of those batches and spans, with their padding.
    pub gates: u64,
    /// What workers have earned in all its runs, in microseconds of one core.
    pub worker_us: u64,
}

impl Usage {
    /// Adds another's counts to these.
    pub fn add(&mut self, other: &Self) {
        self.batches += other.batches;
        self.spans += other.spans;
        self.unproved_runs += other.unproved_runs;
        self.gates += other.gates;
        self.worker_us += other.worker_us;
    }
}
