//! The start of a term: founding a deployment, refusing stores that are not ours, and mending.
//!
//! Nothing is written to either store until all that might refuse them has been looked at.

use std::sync::Arc;

use tokio::sync::Mutex;

use super::audit::Audit;
use super::envelope::{Deployment, Envelope};
use super::head::{HEAD, Head};
use super::inventory::Inventory;
use super::marks::Marks;
use super::{Book, Pairs, Sealed, Worth, WorthOf, copy_of};
use crate::{Blobs, Error, Term, Write};

/// A term on a metadata store that has lost some of its past. No coordinator leads on that store
/// until [`Restoring::finish`].
pub struct Restoring {
    pub term: Arc<Sealed>,
    pub records: Pairs,
    /// Those that no copy gave, and that are now deleted.
    pub given_up: Vec<String>,
    mark: u64,
}

impl Sealed {
    /// The term, and all records. One that is lost has an empty value. If both stores are empty,
    /// they become the deployment `fresh`.
    pub async fn open(
        term: Arc<dyn Term>,
        blobs: Blobs,
        worth: WorthOf,
        fresh: Deployment,
    ) -> Result<(Arc<Self>, Pairs), Error> {
        let stored: Pairs = term.scan("").await?.into_iter().collect();
        let (deployment, head) = match Head::find(&stored)? {
            Some(found) => found,
            None if stored.is_empty() => (fresh, Head::default()),
            None => return Err(beyond_mending(&format!("the record {HEAD} is lost"))),
        };
        let (marks, is_founded) = (Marks { blobs, deployment }, head.mark > 0);
        let is_bare =
            head.mark == 1 && stored.keys().all(|key| *key == HEAD || *key == copy_of(HEAD));
        let is_ours = async {
            if !is_founded {
                return marks.check_unused().await;
            }
            match marks.check_ours().await {
                // The first mark was lost before the second was written, and nothing is stored yet.
                Err(Error::Refused(_)) if is_bare && marks.check_unused().await.is_ok() => {
                    marks.put(head.mark).await
                }
                checked => checked,
            }
        };
        let (is_ours, is_latest) = futures::join!(is_ours, marks.check_none_after(head.mark));
        if let Err(error) = is_ours.and(is_latest) {
            // If we have been deposed since the scan, it is only our view that is old.
            return term.commit(Vec::new()).await.and(Err(error));
        }
        let audit = Audit::of(&stored, deployment, &head.inventory, worth);
        if !audit.is_complete {
            return Err(beyond_mending("records are gone, with their copies"));
        }

        let sealed = Self::new(term, marks, worth, head.mark, &audit);
        if is_founded {
            let is_sound = |key: &String| {
                stored.get(key).is_some_and(|bytes| deployment.unseal(key, bytes).is_some())
            };
            if ![HEAD.into(), copy_of(HEAD)].iter().all(is_sound) {
                sealed.set_mark(head.mark).await?;
                sealed.count_mended(HEAD);
            }
            sealed.mend(&audit).await?;
            // A full bucket still serves proofs, so it must not keep us from leading.
            if sealed.mark().await.is_err() {
                sealed.unmarked.notify_one();
            }
        } else {
            // The name is on record first, so that whoever follows a crash finds its own mark.
            sealed.set_mark(0).await?;
            sealed.marks.put(0).await?;
            // Another empty metadata store may have been given this bucket at the same moment.
            sealed.marks.check_unused().await?;
            sealed.mark().await?;
        }
        Ok((sealed, audit.into_records()))
    }

    /// The inventory is made anew, of the irreplaceable records that are there or known to be lost.
    fn new(
        term: Arc<dyn Term>,
        marks: Marks,
        worth: WorthOf,
        mark: u64,
        audit: &Audit,
    ) -> Arc<Self> {
        let keys = audit.values.keys().chain(&audit.lost);
        let keys = keys.filter(|key| worth(key) == Worth::Irreplaceable).cloned().collect();
        let head = Head { mark, inventory: Inventory::default().toggled(&keys) };
        let (book, (marking, unmarked, mended)) =
            (Mutex::new(Book { head, keys, is_in_doubt: false }), <_>::default());
        Arc::new(Self { term, marks, worth, book, marking, unmarked, mended })
    }

    async fn mend(&self, audit: &Audit) -> Result<(), Error> {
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

impl Restoring {
    /// The metadata store must be empty, or of the bucket's deployment.
    pub async fn begin(term: Arc<dyn Term>, blobs: Blobs, worth: WorthOf) -> Result<Self, Error> {
        let stored: Pairs = term.scan("").await?.into_iter().collect();
        let found = Head::find(&stored)?;
        let sound = || stored.iter().find_map(|(key, bytes)| Envelope::open(key, bytes));
        let owner = found.as_ref().map(|(owner, _)| *owner).or_else(|| Some(sound()?.deployment));
        let marks = match owner {
            Some(deployment) => Marks { blobs, deployment },
            None if stored.is_empty() => Marks::found_in(blobs).await?,
            None => return Err(Error::Refused("no record of the metadata store is sound".into())),
        };
        marks.check_ours().await?;
        let head = found.map(|(_, head)| head).unwrap_or_default();
        let audit = Audit::of(&stored, marks.deployment, &head.inventory, worth);

        let mark = marks.latest().await?.max(head.mark) + 1;
        marks.put(mark).await?;
        let term = Sealed::new(term, marks, worth, mark - 1, &audit);
        term.set_mark(mark - 1).await?;
        term.mend(&audit).await?;
        let given_up: Vec<_> =
            audit.lost.into_iter().filter(|key| worth(key) == Worth::Irreplaceable).collect();
        for key in &given_up {
            term.commit(vec![Write::Delete(key.clone())]).await?;
        }
        Ok(Self { term, records: audit.values, given_up, mark })
    }

    pub async fn finish(&self) -> Result<(), Error> {
        self.term.set_mark(self.mark).await
    }
}

fn beyond_mending(what: &str) -> Error {
    Error::Refused(format!(
        "the metadata store is damaged: {what}; to go on without them, run `shardproof restore`"
    ))
}
