//! How a term keeps its bucket: it writes a [mark](super::marks) every second, and on request.
//!
//! So a snapshot of the metadata store is soon known to be old, even if nothing else changes, and
//! `restore` can see that the bucket is in use. No commit waits for the bucket while marks succeed.
//! Whoever is about to tell a client of a commit [waits for a mark](Sealed::await_mark).

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Sealed;
use super::head::Head;
use super::marks::{self, Mark};
use crate::Error;

/// Between marks that nobody has asked for.
const MARKING_PERIOD: Duration = Duration::from_secs(1);
/// For so long after its last mark a term may change irreplaceable records. That bounds what a
/// rollback can hide while the bucket takes no marks. It is also how long `restore` listens.
pub(super) const LEASE: Duration = Duration::from_secs(10);

/// How the latest marks went.
#[derive(Clone)]
pub(super) struct Lease {
    pub(super) until: Instant,
    /// A metadata store that lacks any of so many of the term's changes is refused.
    pub(super) covers: u64,
    /// Of the last attempt.
    pub(super) failure: Option<Error>,
}

impl Sealed {
    /// Marks the bucket for as long as it is polled. Returns the error that ends the term.
    pub async fn keep_marking(&self) -> Error {
        let fatal = |marked: Result<(), Error>| match marked {
            Err(error @ (Error::Refused(_) | Error::Deposed)) => Err(error),
            _ => Ok(()),
        };
        let steadily = async {
            loop {
                sleep(MARKING_PERIOD).await;
                fatal(self.mark().await)?;
            }
        };
        let on_request = async {
            loop {
                self.awaited.1.notified().await;
                if self.lease.borrow().covers < self.awaited.0.load(SeqCst) {
                    fatal(self.mark_once().await)?;
                }
            }
        };
        let Err::<Infallible, _>(error) =
            tokio::select! { biased; end = steadily => end, end = on_request => end };
        error
    }

    /// Returns once no metadata store that lacks an irreplaceable commit made so far can pass for
    /// the latest. Callers share marks. It fails if the next mark does.
    pub async fn await_mark(&self) -> Result<(), Error> {
        let needed = self.changes.load(SeqCst);
        self.awaited.0.fetch_max(needed, SeqCst);
        loop {
            let marked = self.marked.notified();
            if self.lease.borrow().covers >= needed {
                return Ok(());
            }
            self.awaited.1.notify_one();
            marked.await;
            let Lease { covers, failure, .. } = self.lease.borrow().clone();
            failure.filter(|_| covers < needed).map_or(Ok(()), Err)?;
        }
    }

    /// The same, unless the bucket takes no marks. A full one must still serve, and be collected.
    pub async fn await_mark_if_possible(&self) -> Result<(), Error> {
        let failure = self.lease.borrow().failure.clone();
        match if let Some(failure) = failure { Err(failure) } else { self.await_mark().await } {
            Err(Error::Unavailable(_)) => Ok(()),
            marked => marked,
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
            Lease { until, failure: Some(failure), .. } if *until <= Instant::now() => {
                Err(failure.clone())
            }
            _ => Ok(()),
        }
    }

    /// Leaves a mark in the bucket that no earlier state of the metadata store knows of.
    pub(super) async fn mark(&self) -> Result<(), Error> {
        self.mark_once().await?;
        let number = self.book.lock().await.head.next.number;
        if let Err(error) = self.marks.tidy(number).await {
            tracing::warn!("old marks will be deleted later: {error}");
        }
        Ok(())
    }

    async fn mark_once(&self) -> Result<(), Error> {
        let mut is_written = self.marking.lock().await;
        let mut marked = self.advance(&mut is_written).await;
        if self.book.lock().await.is_in_doubt {
            // The term is over, and it is not the bucket's doing.
            self.lease
                .send_modify(|it| (it.until, it.failure) = (Instant::now(), Some(Error::Deposed)));
            self.marked.notify_waiters();
            return marked.map(drop);
        }
        if let Err(error @ (Error::Unavailable(_) | Error::Full(_) | Error::Invalid(_))) = &marked {
            let why =
                format!("the bucket takes no mark, so jobs cannot change until it does: {error}");
            marked = Err(Error::Unavailable(why));
        }
        match &marked {
            Ok(lease) => drop(self.lease.send_replace(lease.clone())),
            Err(error) => self.lease.send_modify(|lease| {
                if matches!(error, Error::Refused(_)) {
                    lease.until = Instant::now();
                }
                if lease.failure.replace(error.clone()).is_none() && *error != Error::Deposed {
                    tracing::error!("{error}");
                }
            }),
        }
        self.marked.notify_waiters();
        marked.map(drop)
    }

    /// Returns the new lease. `is_written` says whether the head's next mark is.
    async fn advance(&self, is_written: &mut bool) -> Result<Lease, Error> {
        let last = self.book.lock().await.head.next;
        if !*is_written {
            self.marks.put(last).await?;
            self.check_owner().await?;
        }
        *is_written = false;
        let next = Mark { number: last.number + 1, nonce: self.nonce };
        let covers = self.changes.load(SeqCst);
        self.set_marks(last, next).await?;
        self.marks.put(next).await?;
        let checked = Instant::now();
        self.check_owner().await?;
        *is_written = true;
        Ok(Lease { until: checked + LEASE, covers, failure: None })
    }

    pub(super) async fn set_marks(&self, last: Mark, next: Mark) -> Result<(), Error> {
        let mut book = self.book.lock().await;
        let head = Head { last, next, ..book.head.clone() };
        self.apply(&mut book, vec![head.put()], head, None).await
    }
}
