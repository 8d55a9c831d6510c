//! What a market pays by.

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use utoipa::{IntoParams, ToSchema};

use crate::{Address, Id, SignedReceipt};

/// One entry of the feed of receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NumberedReceipt {
    /// Consecutive from zero, within its cell.
    pub number: u64,
    /// With the service's signature.
    pub receipt: SignedReceipt,
}

impl NumberedReceipt {
    /// Whether its signer signed it, under this number.
    pub fn verify(&self) -> bool {
        self.number == self.receipt.receipt.number && self.receipt.verify()
    }

    /// The cell whose feed it is in.
    pub fn cell(&self) -> u32 {
        self.receipt.receipt.cell
    }

    /// Where a reader of that feed goes on after this one.
    pub fn cursor(&self) -> ReceiptCursor {
        ReceiptCursor { from: self.number.saturating_add(1), after: Some(self.receipt.digest) }
    }
}

impl From<SignedReceipt> for NumberedReceipt {
    fn from(receipt: SignedReceipt) -> Self {
        Self { number: receipt.receipt.number, receipt }
    }
}

/// A place in one cell's feed of receipts.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReceiptCursor {
    /// The first number wanted. A number past the end of the feed is refused as `forked`.
    #[serde(default)]
    #[param(required = false)]
    pub from: u64,
    /// The digest of your receipt `from - 1`. If the service has another, the call is refused as
    /// `forked`.
    #[param(value_type = Option<String>)]
    pub after: Option<Digest>,
}

impl From<u64> for ReceiptCursor {
    fn from(from: u64) -> Self {
        Self { from, after: None }
    }
}

/// Who did what in one run of a job. A run has one receipt, however often coordinators crash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The cell that drew it up. Each has its own feed. It is left out for cell 0.
    #[serde(default, skip_serializing_if = "is_first_cell")]
    pub cell: u32,
    /// Its place in that feed.
    pub number: u64,
    /// The digest of the receipt before it. The first has none.
    #[schema(value_type = Option<String>)]
    pub previous: Option<Digest>,
    /// Names the deployment, and changes whenever its operator acknowledges a restore.
    #[schema(value_type = String)]
    pub history: Id,
    /// Whose job it was.
    pub tenant: String,
    /// The number of that job.
    pub batch: u64,
    /// The id of the run.
    #[schema(value_type = String)]
    pub run: Id,
    /// When the run began, in milliseconds since 1970, which sets its price. Every receipt of one
    /// run has the same. It is left out if an earlier version began the run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began: Option<u64>,
    /// Whether the run ended in a verified proof.
    pub proved: bool,
    /// The rows of one chunk, those of all the batch's witnesses together.
    pub chunk_rows: u64,
    /// The step of each barrier.
    pub steps: Vec<String>,
    /// What each barrier usually costs for one chunk, in microseconds of one core. Receipts of
    /// earlier versions have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub costs: Vec<u64>,
    /// Each that had a part in it.
    pub workers: Vec<WorkerReceipt>,
}

/// Cell 0 is not named, so what was signed or stored before there were cells keeps its bytes.
pub fn is_first_cell(cell: &u32) -> bool {
    *cell == 0
}

impl Receipt {
    /// What the feed has in place of a receipt that a restore gave up. It credits nobody, and is
    /// linked to neither of its neighbours.
    pub fn stand_in(cell: u32, number: u64) -> Self {
        Self { cell, number, ..Self::default() }
    }

    /// The `run` of a second receipt, which pays lines that the first left unchecked. Markets pay
    /// each `run` once, so it has every bit inverted.
    pub fn second_of(run: Id) -> Id {
        Id(run.0.map(|byte| !byte))
    }

    /// Whether it is a [`Self::stand_in`].
    pub fn is_stand_in(&self) -> bool {
        *self == Self::stand_in(self.cell, self.number)
    }

    /// The cost of the lines that a market should pay this worker for.
    pub fn earned(&self, worker: Address) -> u64 {
        let own = self.workers.iter().filter(|it| it.worker == worker).flat_map(|it| &it.lines);
        let earned = own.filter(|line| line.credit.is_earned());
        earned.map(|line| self.cost(line.barrier)).fold(0, u64::saturating_add)
    }

    /// The weight of one line. Without `costs`, every step counts as a microsecond a row.
    pub fn cost(&self, barrier: u32) -> u64 {
        self.costs.get(barrier as usize).copied().unwrap_or(self.chunk_rows)
    }
}

/// One worker's part in a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkerReceipt {
    /// Its identity.
    #[schema(value_type = String)]
    pub worker: Address,
    /// One for each request.
    pub lines: Vec<ReceiptLine>,
}

/// One request to one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptLine {
    /// For which chunk.
    pub chunk: u32,
    /// At which barrier, from 0.
    pub barrier: u32,
    /// What became of it.
    pub credit: Credit,
}

/// What became of a request, for the purpose of pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Credit {
    /// Went into the result. At most one line for each chunk and barrier has this or the next.
    Used,
    /// Went into the result, in place of a worker that was late.
    UsedHedge,
    /// Asked for as a check on another worker, and agreed.
    Spare,
    /// Thrown away because somebody else lied.
    Redone,
    /// Another worker had to answer in its place.
    Late,
    /// The worker is a convicted liar, and earns nothing for this job.
    Forfeited,
    /// No verified proof vouches for it, and none of its worker's such answers was sampled.
    Unchecked,
}

impl Credit {
    /// Whether it is of a kind that a market should pay for.
    pub fn is_earned(self) -> bool {
        matches!(self, Self::Used | Self::UsedHedge | Self::Spare | Self::Redone)
    }
}
