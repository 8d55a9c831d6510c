//! How many cores the service wants, and which workers can go.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Address;

/// The cores that the service wants, and those that it has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Capacity {
    /// In all, those that are present included.
    pub wanted_cores: u64,
    /// Those of the workers that are ready.
    pub present_cores: u64,
    /// How far to trust these figures.
    pub confidence: Confidence,
    /// Those that are ready, the best spared first.
    pub workers: Vec<ReadyWorker>,
    /// Those that have had a job under their cell's present leader.
    pub tenants: Vec<TenantDemand>,
}

/// How much the leaders know. Of several cells, the one that knows least counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Confidence {
    /// A leader is so new that some workers have yet to find it.
    Gathering,
    /// A leader has seen too little of the load, or a cell has none. Stop no worker for these figures.
    Learning,
    /// They are complete.
    Settled,
}

/// A worker that can be given requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadyWorker {
    /// Its identity.
    #[schema(value_type = String)]
    pub address: Address,
    /// The threads that it claims, as far as its measured speed bears them out.
    pub cores: u32,
    /// Whether its work has gone into a verified proof.
    pub proven: bool,
}

/// One tenant's part in the demand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantDemand {
    /// Its name.
    pub tenant: String,
    /// What it would want by itself. Tenants with targets share some of theirs.
    pub wanted_cores: f64,
    /// The cores that its recent jobs would keep busy.
    pub load_cores: f64,
    /// What its live jobs still need.
    pub queued_core_seconds: f64,
    /// The time in which the operator has promised each proof.
    pub target_ms: Option<u64>,
    /// Whether it needs more cores than it is granted.
    pub limited: bool,
}

/// Asks that some workers get no new work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// At most 16,384. They need not be connected.
    #[schema(value_type = Vec<String>)]
    pub workers: BTreeSet<Address>,
    /// For how long, up to an hour. Zero puts them back to work.
    pub seconds: u32,
}

/// The answer to a drain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Drained {
    /// Those of its workers for which no job waits, and which can be stopped now.
    #[schema(value_type = Vec<String>)]
    pub idle: BTreeSet<Address>,
}

impl Drain {
    /// Of one drain, and of all that are in force.
    pub const MAX_WORKERS: usize = 1 << 14;
    /// Of one drain.
    pub const MAX_SECONDS: u32 = 3600;
}

impl Capacity {
    /// Adds other cells' figures. `None` stands for a cell that did not answer.
    pub fn with(mut self, others: impl IntoIterator<Item = Option<Self>>) -> Self {
        // Each cell's list is spread over the whole, so that all cells give up the same share.
        let spread = |workers: Vec<ReadyWorker>| {
            let count = workers.len();
            workers.into_iter().enumerate().map(move |(place, it)| ((place << 16) / count, it))
        };
        let mut workers = Vec::from_iter(spread(self.workers));
        for other in others {
            let confidence = other.as_ref().map_or(Confidence::Learning, |it| it.confidence);
            self.confidence = self.confidence.min(confidence);
            let Some(other) = other else { continue };
            self.wanted_cores += other.wanted_cores;
            self.tenants.extend(other.tenants);
            workers.extend(spread(other.workers));
        }
        workers.sort_by_key(|(place, _)| *place);
        // A worker that is moving may be in two cells.
        let mut seen = BTreeSet::new();
        self.workers =
            workers.into_iter().map(|it| it.1).filter(|it| seen.insert(it.address)).collect();
        self.present_cores = self.workers.iter().map(|it| u64::from(it.cores)).sum();
        self.tenants.sort_by(|a, b| a.tenant.cmp(&b.tenant));
        self
    }
}
