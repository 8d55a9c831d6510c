//! What a market pays by.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Address, Id, SignedReceipt};

/// One entry of the feed of receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NumberedReceipt {
    /// Consecutive from zero.
    pub number: u64,
    pub receipt: SignedReceipt,
}

/// Who did what for one try at a job. A try has one receipt, however often coordinators crash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub tenant: String,
    pub batch: u64,
    #[schema(value_type = String)]
    pub run: Id,
    pub proved: bool,
    pub chunk_rows: u64,
    /// The step of each barrier.
    pub steps: Vec<String>,
    pub workers: Vec<WorkerReceipt>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkerReceipt {
    #[schema(value_type = String)]
    pub worker: Address,
    pub lines: Vec<ReceiptLine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptLine {
    pub chunk: u32,
    pub barrier: u32,
    pub credit: Credit,
}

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
}
