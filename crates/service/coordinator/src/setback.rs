//! Whether an error passes by itself, and what a tenant is told of one that does not.

use shardproof_store::Error;
use tokio::sync::oneshot::error::RecvError;

use crate::{
    panics::Panic,
    records::{Cause, FailureRecord},
};

/// Only a store that is out of reach, or a process that is stopping, is worth another attempt. What
/// is stored never changes, so any other error would come again.
pub fn is_passing(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| !error.is_loss()) || error.is::<RecvError>()
}

/// The end of a job whose task met an error that is not passing.
pub fn failure(error: &anyhow::Error) -> FailureRecord {
    if error.is::<Panic>() {
        return internal(format_args!("{error:#}"));
    }
    let reason = format!(
        "the service has lost data that this job needs: {error:#}; register the circuit again, \
         and submit the witness again"
    );
    Cause::WitnessLost.with(reason)
}

pub fn internal(what: impl std::fmt::Display) -> FailureRecord {
    let reason =
        format!("a bug in the service stopped this job ({what}); tell the operator, and retry");
    Cause::Internal.with(reason)
}
