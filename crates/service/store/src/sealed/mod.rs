//! A term whose records are checked, kept twice, and tied to one bucket.
//!
//! Each record is stored in an [`Envelope`] under its key and again under `copy/KEY`, in one
//! commit. Those who use a [`Sealed`] term deal in plain values.

mod archive;
mod audit;
mod digest;
mod envelope;
mod head;
mod inventory;
mod marks;
mod opening;
mod ownership;
mod provisional;
mod restoring;
mod seen;
mod shelves;
mod snapshot;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

use async_trait::async_trait;
use tokio::sync::{Mutex, Notify, watch};

use crate::metadata::{STORE_COMMIT_BYTES, STORE_WRITES};
use crate::{Error, Term, Write};
pub use archive::Archive;
use audit::Audit;
use digest::{Digest, Sums, Terms};
pub use envelope::{Deployment, Envelope};
use head::{HEAD, Head};
pub use marks::MARKS;
use marks::Marks;
pub(crate) use marks::describe_owner;
use ownership::Lease;
pub use provisional::{PROVISIONAL, confirm_restore};
pub use restoring::Restoring;
pub use seen::SeenMarks;
pub use snapshot::Snapshot;

/// The most writes in one commit. Each is made twice, as is the head's, beside the digest's.
pub const MAX_WRITES: usize = (STORE_WRITES - 3) / 2;
/// The most [`Write::bytes`] in one commit, with room for the copies and the envelopes.
pub const MAX_COMMIT_BYTES: usize = STORE_COMMIT_BYTES / 2 - (16 << 10);

const COPIES: &str = "copy/";

/// Whether a record could be made again if it were lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Worth {
    /// Its copy holds its value, and the inventory its key.
    Irreplaceable,
    /// Its copy is empty, and only shows that the record should be there.
    Replaceable,
}

pub type WorthOf = fn(&str) -> Worth;
type Pairs = BTreeMap<String, Vec<u8>>;

/// A term whose records are checked and copied, and whose bucket has no other owner.
pub struct Sealed {
    term: Arc<dyn Term>,
    marks: Marks,
    worth: WorthOf,
    /// Held across a commit.
    book: Mutex<Book>,
    /// Of this term's marks.
    nonce: u128,
    /// Whether the head's next mark is in the bucket. Held while a mark is made.
    marking: Mutex<bool>,
    lease: watch::Sender<Lease>,
    /// Wakes those who await a mark, in order. A `watch` wakes them at random, and no seed replays.
    marked: Notify,
    /// The number of the head's next mark when the term began.
    first_mark: u64,
    /// Counts the commits of irreplaceable records. What earlier terms left counts as the first.
    changes: AtomicU64,
    /// The most `changes` for which somebody awaits a mark, and the call for that mark.
    awaited: (AtomicU64, Notify),
    mended: AtomicU64,
    is_provisional: AtomicBool,
}

struct Book {
    head: Head,
    /// Its keys are what the head's inventory holds.
    terms: Terms,
    digest: Digest,
    /// A commit failed or was abandoned, and may yet apply. That ends the term.
    is_in_doubt: bool,
}

impl Book {
    /// Notes a record's new term, or with `None` its deletion.
    fn replace(&mut self, key: &str, new: Option<Sums>) {
        let old = self.terms.remove(key);
        self.terms.extend(new.map(|new| (key.into(), Some(new))));
        let digest = &mut self.digest;
        digest.sums = digest.sums - old.flatten().unwrap_or_default() + new.unwrap_or_default();
        if digest.unknown.remove(key) {
            digest.overwritten.insert(key.into());
            if digest.unknown.is_empty() {
                *digest = Digest::of(&self.terms);
            }
        }
    }
}

fn copy_of(key: &str) -> String {
    format!("{COPIES}{key}")
}

impl Sealed {
    /// The one that the stores belong to.
    pub fn deployment(&self) -> Deployment {
        self.marks.deployment
    }

    /// Commits `writes`, with the digest and the head if they change those.
    async fn write(&self, mut writes: Vec<Write>) -> Result<(), Error> {
        let listed = writes.iter().filter(|write| self.is_irreplaceable(write));
        let term = |write: &Write| match write {
            Write::Put(key, value) => (key.clone(), Some(Sums::of(key, value))),
            Write::Delete(key) => (key.clone(), None),
        };
        let changed: BTreeMap<_, _> = listed.map(term).collect();

        let mut book = self.book.lock().await;
        let toggled =
            changed.iter().filter(|(key, new)| book.terms.contains_key(*key) != new.is_some());
        let toggled: Vec<_> = toggled.map(|(key, _)| key).collect();
        let mut head = book.head.clone();
        if !toggled.is_empty() {
            head.inventory = head.inventory.toggled(toggled.iter().copied());
            writes.push(head.put());
        }
        // If the commit fails, the book is in doubt and is never used again.
        changed.iter().for_each(|(key, &new)| book.replace(key, new));
        let digest = (!changed.is_empty()).then(|| book.digest.put(self.deployment()));
        self.apply(&mut book, writes, head, digest).await?;
        self.changes.fetch_add((!changed.is_empty()).into(), SeqCst);
        Ok(())
    }

    fn is_irreplaceable(&self, write: &Write) -> bool {
        (self.worth)(write.key()) == Worth::Irreplaceable
    }

    /// `head` is what the store holds after `writes`. The book has it only once the store does.
    async fn apply(
        &self,
        book: &mut Book,
        writes: Vec<Write>,
        head: Head,
        digest: Option<Write>,
    ) -> Result<(), Error> {
        if book.is_in_doubt {
            return Err(Error::Deposed);
        }
        book.is_in_doubt = true;
        let writes = writes.into_iter().flat_map(|write| self.both(write));
        self.term.commit(writes.chain(digest).collect()).await?;
        (book.head, book.is_in_doubt) = (head, false);
        Ok(())
    }

    /// What the store is given for `write`.
    fn both(&self, write: Write) -> [Write; 2] {
        let put = |key: String, value| Write::Put(key.clone(), self.deployment().seal(&key, value));
        match write {
            Write::Delete(key) => [Write::Delete(copy_of(&key)), Write::Delete(key)],
            Write::Put(key, value) => {
                let is_copied = key == HEAD || (self.worth)(&key) == Worth::Irreplaceable;
                [put(copy_of(&key), if is_copied { &value } else { &[] }), put(key, &value)]
            }
        }
    }

    /// Logs and counts a record that was put right from its copy.
    pub fn count_mended(&self, key: &str) {
        tracing::warn!("the record {key} was damaged or missing, and is mended");
        self.mended.fetch_add(1, Relaxed);
    }

    fn mended(&self) -> u64 {
        self.mended.load(Relaxed)
    }
}

#[async_trait]
impl Term for Sealed {
    fn epoch(&self) -> u64 {
        self.term.epoch()
    }

    /// While the bucket takes no marks, reads go on, and so does whatever can be made again.
    async fn commit(&self, writes: Vec<Write>) -> Result<(), Error> {
        match self.await_lease().await {
            Err(Error::Unavailable(_)) if !writes.iter().any(|it| self.is_irreplaceable(it)) => {}
            lease => lease?,
        }
        self.write(writes).await
    }

    /// A record that is lost has an empty value.
    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let book = self.book.lock().await;
        let stored = self.term.scan("").await?.into_iter().collect();
        let audit = Audit::of(&stored, self.deployment(), &book.head.inventory, self.worth);
        Ok(audit.into_records().into_iter().filter(|(key, _)| key.starts_with(prefix)).collect())
    }

    async fn lost(&self) {
        self.term.lost().await;
    }

    async fn resign(&self) {
        self.term.resign().await;
    }
}
