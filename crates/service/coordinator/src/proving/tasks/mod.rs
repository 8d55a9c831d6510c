//! The work that proving hands off: whatever computes for long, or touches the blob store.
//!
//! A task's outcome depends only on the task and on immutable blobs, so it can be run again.

mod account;
mod audit;
mod blame;
mod combine;
mod court;
mod inquiry;
mod settle;

use shardproof_circuit::Digest;
use shardproof_protocol::Id;

pub use self::{
    account::Account,
    audit::{Audit, Audited},
    blame::{Blame, Blamed, Depth, Repair},
    combine::{Combine, Combined, Passed, Resume, Resumed, Stand},
    court::Conviction,
    settle::{Ruling, Settle},
};
use crate::{Workshop, panics::contain_async, records::Stored};

pub enum Task {
    Resume(Box<Resume>),
    Combine(Combine),
    Blame(Box<Blame>),
    Settle(Settle),
    Audit(Box<Audit>),
    Account(Box<Account>),
}

pub enum Outcome {
    Resumed(Box<Resumed>),
    /// The run cannot be resumed, though its witness is whole.
    JournalLost,
    Combined(Combined),
    Blamed(Blamed),
    /// The answers fit each other, so blame wants the fleet to repeat this barrier.
    Repeat {
        barrier: usize,
    },
    Ruled(Ruling),
    Audited(Audited),
    Accounted {
        receipt: Stored,
        digest: Digest,
    },
}

impl Task {
    pub fn run_id(&self) -> Id {
        match self {
            Self::Resume(task) => task.spec.job.run,
            Self::Combine(Combine { assignment, .. }) | Self::Settle(Settle { assignment, .. }) => {
                assignment.job.run
            }
            Self::Blame(task) => task.assignment.job.run,
            Self::Audit(task) => task.run,
            Self::Account(task) => task.run,
        }
    }

    pub(super) fn may_convict(&self) -> bool {
        matches!(self, Self::Blame(_) | Self::Settle(_))
    }

    /// A panic becomes an error.
    pub async fn run(&self, shop: &Workshop) -> anyhow::Result<Outcome> {
        contain_async(async {
            match self {
                Self::Resume(task) => task.run(shop).await,
                Self::Combine(task) => task.run(shop).await.map(Outcome::Combined),
                Self::Blame(task) => task.run(shop).await,
                Self::Settle(task) => task.run(shop).await.map(Outcome::Ruled),
                Self::Audit(task) => task.run(shop).await.map(Outcome::Audited),
                Self::Account(task) => task.run(shop).await,
            }
        })
        .await
    }
}
