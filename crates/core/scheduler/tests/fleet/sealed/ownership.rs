//! How a term keeps its bucket: it writes a [mark](super::marks) every second.
//!
//! So a snapshot of the metadata store is soon known to be old, even if nothing else changes, and
//! `restore` can see that the bucket is in use. No commit waits for the bucket while marks succeed.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::head::Head;
use super::marks::{self, Mark};
use super::Sealed;
use crate::Error;

/// A metadata store that has lost less than this much of its past can pass for the latest.
const MARKING_PERIOD: Duration = Duration::from_secs(1);
/// For so long after its last mark a term may change irreplaceable records. That bounds what a
/// rollback can hide while the bucket takes no marks. It is also how long `restore` listens.
pub(super) const LEASE: Duration = Duration::from_secs(10);

/// How the latest marks went.
#[derive(Clone)]
pub(super) struct Lease {
    pub(super) until: Instant,
    /// Of the last attempt.
    pub(super) failure: Option<Error>,
}

impl Sealed {
    /// Marks the bucket for as long as it is polled. Returns the error that ends the term.
    pub async fn keep_marking(&self) -> Error {
        loop {
            sleep(MARKING_PERIOD).await;
            if let Err(error @ (Error::Refused(_) | Error::Deposed)) = self.mark().await {
                return error;
            }
        }
    }

    /// Fails unless the bucket was still ours at some moment during this call.
    pub async fn check_owner(&self) -> Result<(), Error> {
        let head = self.book.lock().await.head.clone();
        let found = marks::list(&self.marks.blobs, head.last.number).await?;
        match marks::check_no_rival(&found, &head, Some(self.nonce)) {
            // If we have been deposed, the rival is only our successor.
            Err(rival) => self.term.commit(Vec::new()).await.and(Err(rival)),
            Ok(()) => Ok(()),
        }
    }

    /// Once the lease has run out, this waits to hear how the next mark goes.
    pub(super) async fn await_lease(&self) -> Result<(), Error> {
        let mut lease = self.lease.subscribe();
        let lease = lease.wait_for(|lease| Instant::now() < lease.until || lease.failure.is_some());
        match &*lease.await.expect("we hold the sender") {
            Lease { until, failure: Some(failure) } if *until <= Instant::now() => Err(failure.clone()),
            _ => Ok(()),
        }
    }

    /// Leaves a mark in the bucket that no earlier state of the metadata store knows of.
    pub(super) async fn mark(&self) -> Result<(), Error> {
        let mut is_written = self.marking.lock().await;
        let marked = self.advance(&mut is_written).await.map_err(|error| match error {
            Error::Refused(_) | Error::Deposed => error,
            _ => Error::Unavailable(format!(
                "the bucket takes no mark, so jobs cannot change until it does: {error}"
            )),
        });
        match &marked {
            Ok(until) => drop(self.lease.send_replace(Lease { until: *until, failure: None })),
            Err(error) => self.lease.send_modify(|lease| {
                if lease.failure.replace(error.clone()).is_none() && *error != Error::Deposed {
                    tracing::error!("{error}");
                }
            }),
        }
        marked.map(drop)
    }

    /// Returns the lease's new end. `is_written` says whether the head's next mark is.
    async fn advance(&self, is_written: &mut bool) -> Result<Instant, Error> {
        let last = self.book.lock().await.head.next;
        if !*is_written {
            self.marks.put(last).await?;
            self.check_owner().await?;
        }
        *is_written = false;
        let next = Mark { number: last.number + 1, nonce: self.nonce };
        self.set_marks(last, next).await?;
        self.marks.put(next).await?;
        let checked = Instant::now();
        self.check_owner().await?;
        *is_written = true;
        if let Err(error) = self.marks.tidy(next.number).await {
            tracing::warn!("old marks will be deleted later: {error}");
        }
        Ok(checked + LEASE)
    }

    pub(super) async fn set_marks(&self, last: Mark, next: Mark) -> Result<(), Error> {
        let mut book = self.book.lock().await;
        let head = Head { last, next, ..book.head.clone() };
        let set = self.apply(&mut book, vec![head.put()], head).await;
        // Whatever the cause, the term is over, and it is not the bucket's doing.
        set.inspect_err(|error| tracing::warn!("cannot commit: {error}")).or(Err(Error::Deposed))
    }
}
