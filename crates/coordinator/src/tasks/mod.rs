//! The work that the core hands off: whatever computes for long, or touches the blob store.
//!
//! A task's outcome depends only on the task and on immutable blobs, so it can be run again.

mod account;
mod benches;
mod blame;
mod combine;
mod court;
mod settle;

use std::{panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use shardproof_circuit::Digest;
use shardproof_protocol::{Id, Identity, api::Failure};
use shardproof_store::Blobs;

use self::benches::Benches;
pub use self::{
    account::{Account, Archive, Shelf},
    blame::{Blame, Blamed, Repair},
    combine::{Combine, Combined, Passed, Resume, Resumed, Stand},
    court::Conviction,
    settle::{Ruling, Settle},
};
use crate::{
    host::{Host, OperatingSystem},
    keys,
    panics::{Panic, contain},
    records::Stored,
    setback,
};

pub enum Task {
    Resume(Resume),
    Combine(Combine),
    Blame(Blame),
    Settle(Settle),
    Account(Box<Account>),
    Archive(Archive),
}

pub enum Outcome {
    Resumed(Resumed),
    /// The run cannot be resumed, though its witness is whole.
    JournalLost(Id),
    Combined(Combined),
    Blamed(Blamed),
    Ruled(Ruling),
    Accounted {
        run: Id,
        receipt: Stored,
        digest: Digest,
    },
    Archived(Shelf),
    /// The task can never succeed, so its run cannot.
    Failed {
        run: Id,
        was_hearing: bool,
        failure: Failure,
    },
}

/// What tasks work with.
#[derive(Clone)]
pub struct Workshop {
    pub blobs: Blobs,
    /// The same store, through a cache on the local disk.
    pub key_blobs: Blobs,
    /// Each term sets its own.
    pub archive: shardproof_store::Archive,
    /// Signs receipts.
    pub identity: Identity,
    pub host: Arc<dyn Host>,
    benches: Benches,
}

impl Workshop {
    pub fn new(blobs: Blobs, key_blobs: Blobs, identity: Identity) -> Self {
        Self {
            archive: shardproof_store::Archive::unowned(blobs.clone()),
            blobs,
            key_blobs,
            identity,
            host: Arc::new(OperatingSystem),
            benches: Benches::new(),
        }
    }

    /// Computes off the async threads.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (result, done) = tokio::sync::oneshot::channel();
        self.host.spawn_blocking(Box::new(|| drop(result.send(contain(work)))));
        Ok(done.await??)
    }

    /// A shard or a basis.
    pub(crate) async fn key(&self, digest: Digest) -> anyhow::Result<Bytes> {
        Ok(self.key_blobs.get(&keys::key(digest), digest).await?)
    }
}

impl Task {
    /// The run in which this task may find a lie.
    pub fn may_convict_in(&self) -> Option<Id> {
        self.serves().filter(|_| matches!(self, Self::Blame(_) | Self::Settle(_)))
    }

    /// The run without which this task is pointless.
    pub fn serves(&self) -> Option<Id> {
        match self {
            Self::Resume(task) => Some(task.run),
            Self::Combine(Combine { assignment, .. })
            | Self::Blame(Blame { assignment, .. })
            | Self::Settle(Settle { assignment, .. }) => Some(assignment.job.run),
            Self::Account(_) | Self::Archive(_) => None,
        }
    }

    /// An error means that it should be run again. It never panics.
    pub async fn run(&self, shop: &Workshop) -> anyhow::Result<Outcome> {
        let outcome = AssertUnwindSafe(self.attempt(shop)).catch_unwind().await;
        match (outcome.unwrap_or_else(|panic| Err(Panic::caught(panic).into())), self.serves()) {
            (Err(error), Some(run)) if !setback::is_passing(&error) => {
                let was_hearing = self.may_convict_in().is_some();
                Ok(Outcome::Failed { run, was_hearing, failure: setback::failure(&error) })
            }
            (outcome, _) => outcome,
        }
    }

    async fn attempt(&self, shop: &Workshop) -> anyhow::Result<Outcome> {
        match self {
            Self::Resume(task) => task.run(shop).await,
            Self::Combine(task) => task.run(shop).await.map(Outcome::Combined),
            Self::Blame(task) => task.run(shop).await.map(Outcome::Blamed),
            Self::Settle(task) => task.run(shop).await.map(Outcome::Ruled),
            Self::Account(task) => task.run(shop).await,
            Self::Archive(task) => task.run(shop).await,
        }
    }
}
