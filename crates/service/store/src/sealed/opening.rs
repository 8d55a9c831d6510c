//! The start of a term: founding a deployment, refusing stores that are not ours, and mending.
//!
//! Nothing is written to either store until all that might refuse them has been looked at.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use super::audit::Audit;
use super::digest::{DIGEST, Digest};
use super::envelope::Deployment;
use super::head::{HEAD, Head};
use super::inventory::Inventory;
use super::marks::{self, Mark, Marks};
use super::ownership::Lease;
use super::{Book, Pairs, Sealed, SeenMarks, WorthOf, copy_of, provisional};
use crate::{Blobs, Error, Term, Write};

impl Sealed {
    /// The term, and all records. One that is lost has an empty value. `nonce` must be new for each
    /// term. If both stores are empty, it also names the deployment that they become.
    ///
    /// Commits stall within seconds unless [`Self::keep_marking`] is polled.
    pub async fn open(
        term: Arc<dyn Term>,
        blobs: Blobs,
        worth: WorthOf,
        nonce: u128,
        seen: SeenMarks,
    ) -> Result<(Arc<Self>, Pairs), Error> {
        let stored: Pairs = term.scan("").await?.into_iter().collect();
        let first = Mark { number: 0, nonce };
        let (deployment, head) = match Head::find(&stored)? {
            Some(found) => found,
            None if stored.is_empty() => (
                Deployment(nonce.to_be_bytes()),
                Head { last: first, next: first, ..<_>::default() },
            ),
            None => return Err(beyond_mending(&format!("the record {HEAD} is lost"))),
        };
        let (found, is_provisional) =
            futures::try_join!(marks::list(&blobs, 0), provisional::is_so(&blobs))?;
        let (mut marks, heads) = (Marks::new(blobs, deployment), [HEAD.into(), copy_of(HEAD)]);
        marks.seen = seen;
        let is_bare = stored.keys().all(|key| heads.contains(key));
        let admitted = async {
            marks.admit(&found, &head, is_bare).await?;
            if stored.is_empty() {
                marks.seen.admit_empty()
            } else {
                marks.seen.admit(&marks, &head).await
            }
        };
        if let Err(error) = admitted.await {
            // If we have been deposed since the scan, it is only our view that is old.
            return term.commit(Vec::new()).await.and(Err(error));
        }
        let audit = Audit::of(&stored, deployment, &head.inventory, worth);
        if !audit.is_complete {
            return Err(beyond_mending("records are gone, with their copies"));
        }

        if !audit.is_current {
            return Err(beyond_mending("several records are older than the rest"));
        }

        let sealed = Self::new(term, marks, worth, nonce, &head, &audit);
        sealed.is_provisional.store(is_provisional, Relaxed);
        let is_sound = |key: &String| {
            stored.get(key).is_some_and(|bytes| deployment.unseal(key, bytes).is_some())
        };
        // A founder's name is on record first, so that whoever follows a crash finds its own mark.
        if !heads.iter().all(is_sound) {
            sealed.set_marks(head.last, head.next).await?;
            if !stored.is_empty() {
                sealed.count_mended(HEAD);
            }
        }
        let written = Digest::find(&stored, deployment);
        if written.clone().unwrap_or_default() != audit.digest {
            sealed.term.commit(vec![audit.digest.put(deployment)]).await?;
            if written.is_none() {
                sealed.count_mended(DIGEST);
            }
        }
        sealed.mend(&audit).await?;
        *sealed.marking.lock().await = found.iter().any(|(mark, _)| *mark == head.next);
        match sealed.mark().await {
            // A full bucket still serves proofs, so it must not keep us from leading.
            Err(Error::Unavailable(_)) if !is_bare && !sealed.book.lock().await.is_in_doubt => {}
            marked => marked?,
        }
        Ok((sealed, audit.into_records()))
    }

    /// The inventory is made anew, of the irreplaceable records that are there or known to be lost.
    pub(super) fn new(
        term: Arc<dyn Term>,
        marks: Marks,
        worth: WorthOf,
        nonce: u128,
        head: &Head,
        audit: &Audit,
    ) -> Arc<Self> {
        let (terms, digest) = (audit.terms.clone(), audit.digest.clone());
        let head = Head { inventory: Inventory::default().toggled(terms.keys()), ..*head };
        let (first_mark, changes) = (head.next.number, 1.into());
        let book = Mutex::new(Book { head, terms, digest, is_in_doubt: false });
        let lease = watch::Sender::new(Lease { until: Instant::now(), covers: 0, failure: None });
        let (marking, marked, awaited, mended, is_provisional) = <_>::default();
        Arc::new(Self {
            term,
            marks,
            worth,
            nonce,
            book,
            marking,
            lease,
            marked,
            first_mark,
            changes,
            awaited,
            mended,
            is_provisional,
        })
    }

    pub(super) async fn mend(&self, audit: &Audit) -> Result<(), Error> {
        let puts =
            audit.mendable.iter().map(|key| Write::Put(key.clone(), audit.values[key].clone()));
        for write in puts.chain(audit.strays.iter().cloned().map(Write::Delete)) {
            let key = write.key().to_owned();
            self.term.commit(self.both(write).into()).await?;
            self.count_mended(&key);
        }
        Ok(())
    }
}

fn beyond_mending(what: &str) -> Error {
    Error::Refused(format!(
        "the metadata store is damaged: {what}; to go on without what is lost, run `shardproof restore`"
    ))
}
