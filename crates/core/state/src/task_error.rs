//! Why work outside the core did not succeed, told apart by what becomes of its job.

use shardproof_accountable::ReplayError;
use shardproof_digest::Digest;
use shardproof_writes::StoreFailure;

use crate::{
    panics::Panic,
    records::{Cause, FailureRecord},
};

/// An error of the service's own.
#[derive(Debug, thiserror::Error)]
pub enum TaskError {
    /// A store is out of reach, or the process is stopping. It is worth another try.
    #[error("{0}")]
    Transient(String),
    /// Something that was stored is missing or damaged. What is stored never changes, so another
    /// try would end the same way.
    #[error("{0}")]
    Lost(String),
    /// The same of the shard or basis of this name, which registering its circuit again mends.
    #[error("{1}")]
    LostKey(KeyName, String),
    /// An input of a replay keeps giving errors, which proves no loss. It is this key, or else a slice.
    #[error("{1}")]
    Unreadable(Option<KeyName>, String),
    /// The code is at fault.
    #[error("{0}")]
    Bug(String),
}

/// What it takes to ask a worker for a key, and to check its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyName {
    /// That of its bytes.
    pub digest: Digest,
    /// Its size.
    pub bytes: u64,
}

impl TaskError {
    /// For stored bytes that cannot be used.
    pub fn lost(error: impl std::fmt::Display) -> Self {
        Self::Lost(format!("{error:#}"))
    }

    /// Inputs are checked as they are read, and replies as they arrive, so the judge has no cause to refuse.
    pub fn of_replay_error(replay_error: ReplayError) -> Self {
        Self::Bug(replay_error.to_string())
    }

    /// What the tenant is told of a job that ends for it.
    pub fn failure(&self) -> FailureRecord {
        match self {
            Self::Lost(what) | Self::LostKey(_, what) => Cause::WitnessLost.with(format!(
                "the service has lost data that this job needs: {what}; register the circuit \
                 again, and submit the witness again"
            )),
            Self::Transient(what) | Self::Unreadable(_, what) | Self::Bug(what) => Cause::Internal
                .with(format!(
                    "a bug in the service stopped this job ({what}); tell the operator, and retry"
                )),
        }
    }
}

impl<E: StoreFailure> From<E> for TaskError {
    fn from(error: E) -> Self {
        if error.is_loss() { Self::lost(error) } else { Self::Transient(error.to_string()) }
    }
}

impl From<Panic> for TaskError {
    fn from(panic: Panic) -> Self {
        Self::Bug(panic.to_string())
    }
}
