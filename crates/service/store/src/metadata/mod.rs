//! Leadership, and small records that only the leader can read or write.

mod embedded;
mod etcd;
mod mirror;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;

use crate::Error;

pub(crate) use embedded::Embedded;
pub(crate) use etcd::Etcd;

pub use shardproof_writes::{STORE_COMMIT_BYTES, STORE_WRITES, Write};

/// The notice by which a standby with fewer cells asks for this one.
pub const BID: &str = "bid";
/// The notice with the advertised URL of the candidate to whom all others leave the next election.
pub const HEIR: &str = "heir";
/// The notice that names the latest history in which cell 0 has found all cells. No later leader
/// posts it again, so even an embedded store keeps it on its disk.
pub const SURVEYED: &str = "surveyed";

/// A metadata store. It is read and written only by whoever leads.
#[async_trait]
pub trait Metadata: Send + Sync {
    /// Waits until elected. `advertise` is what [`Metadata::leader`] then tells the others.
    async fn lead(&self, advertise: &str) -> Result<Arc<dyn Term>, Error>;

    /// Where to look for the leader. Only a hint: it may have died since.
    async fn leader(&self) -> Result<Option<String>, Error>;

    /// Returns once a quorum of the store's members has answered. Which of them leads has no part in
    /// that time, since the leadership is [steered](Self::steer) to the coordinator that needs it.
    async fn ping(&self) -> Result<(), Error> {
        self.leader().await.map(drop)
    }

    /// All records as of one moment, for a check that must take no term and change nothing. `None`
    /// if a leader changes them faster than they can be read so.
    async fn peek(&self) -> Result<Option<Vec<(String, Vec<u8>)>>, Error> {
        Err(Error::Invalid("only a term can read this metadata store".into()))
    }

    /// Whether another coordinator could take over.
    fn has_standbys(&self) -> bool {
        false
    }

    /// A standby's word that tenants reach it, and that neither they nor it reach the leader.
    async fn object(&self) -> Result<(), Error> {
        Ok(())
    }

    /// A number that changes with each objection.
    async fn objections(&self) -> Result<u64, Error> {
        Ok(0)
    }

    /// What a leader last [posted](Term::post) under this name, or nothing.
    async fn notice(&self, _name: &str) -> Result<Vec<u8>, Error> {
        Ok(Vec::new())
    }

    /// A standby's offer to lead, which the leader reads as the notice of that name. As with a
    /// [post](Term::post), one that arrives late replaces no newer notice.
    async fn bid(&self, _name: &str, _offer: Vec<u8>) -> Result<(), Error> {
        Ok(())
    }

    /// Whether the candidate that advertises this URL accepts a connection from here.
    async fn reaches(&self, _advertise: &str) -> bool {
        true
    }

    /// If the store's own leader is a slow member, tries to have a quicker one lead, and returns true.
    /// The one coordinator that `leads` also draws that leadership to the member nearest to it.
    async fn steer(&self, _leads: bool) -> bool {
        false
    }

    /// From now on, leaves each election to the other candidates for so long.
    fn defer(&self, _by: Duration) {}
}

/// One spell of leadership. Nothing that it writes can apply once a later term has begun.
/// Dropping it resigns.
#[async_trait]
pub trait Term: Send + Sync {
    /// Greater than that of every earlier term.
    fn epoch(&self) -> u64;

    /// Applies the writes atomically and durably, if this term still leads. The last write to a
    /// key wins. With no writes it is a linearizable check of leadership.
    ///
    /// Any error but [`Error::Invalid`] ends the term, and the next term's scan tells whether the
    /// writes applied.
    async fn commit(&self, writes: Vec<Write>) -> Result<(), Error>;

    /// The records whose keys start with `prefix`, in key order, as of one moment of this term.
    async fn scan(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, Error>;

    /// Whether the store has been restored from a snapshot, and so may lack the last commits of the
    /// term before. Each term is told so until one that was told has committed something.
    async fn follows_a_snapshot(&self) -> Result<bool, Error> {
        Ok(false)
    }

    /// Leaves a notice for every coordinator, if this term still leads. It is no record: no mark or
    /// backup holds it. It has at most [`STORE_COMMIT_BYTES`].
    async fn post(&self, _name: &str, _notice: Vec<u8>) -> Result<(), Error> {
        Err(Error::Invalid("this metadata store keeps no notices".into()))
    }

    /// Returns once this term is known to be over. It may be over sooner: only `commit` can tell.
    async fn lost(&self);

    /// Ends the term, so that a successor need not wait.
    async fn resign(&self);
}

/// What a commit leaves under each key that it touches.
type Changes = BTreeMap<String, Option<Vec<u8>>>;

/// Holds every store to the same limits, so that what works embedded works on etcd.
fn changes(writes: Vec<Write>) -> Result<Changes, Error> {
    let bytes: usize = writes.iter().map(Write::bytes).sum();
    if writes.len() > STORE_WRITES || bytes > STORE_COMMIT_BYTES {
        return Err(Error::Invalid(format!(
            "a commit of {} writes and {bytes} bytes is over the limit of {STORE_WRITES} and \
             {STORE_COMMIT_BYTES}; split it",
            writes.len()
        )));
    }
    let change = |write| match write {
        Write::Put(key, value) => (key, Some(value)),
        Write::Delete(key) => (key, None),
    };
    Ok(writes.into_iter().map(change).collect())
}
