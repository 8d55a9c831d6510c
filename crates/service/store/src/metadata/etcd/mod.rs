//! Metadata in etcd, and the election.
//!
//! The leader rewrites a heartbeat key several times a second. A candidate that has watched the heartbeat
//! stand still takes over, in a transaction that fails if it has moved after all. Time decides
//! only when to try: what keeps an old leader out is that its transactions compare keys that the
//! takeover has replaced.

mod client;
mod failure_detector;
mod notices;
mod raft_index;
mod release;
mod steering;
mod term;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{HEIR, Metadata, Term};
use crate::{Error, StoreConfig};
use client::Client;
use failure_detector::{FailureDetector, accepts};
use term::{EtcdTerm, Revision};
use wire::{Compare, Op, Txn};

/// One cell's keys.
struct Keys {
    /// Holds a [`Claim::badge`], written once a term. The revision of that write is the epoch.
    leader: String,
    heartbeat: String,
    /// Holds a [`Claim::fence`], which every commit advances.
    fence: String,
    /// Holds a [`raft_index`], written once a term.
    raft_index: String,
    objection: String,
    records: String,
    notices: String,
}

impl Keys {
    fn under(prefix: &str) -> Self {
        let [leader, heartbeat, fence, raft_index, objection, records, notices] =
            ["leader", "pulse", "fence", "raft-index", "objection", "records/", "notices/"]
                .map(|name| format!("shardproof/{prefix}{name}"));
        Self { leader, heartbeat, fence, raft_index, objection, records, notices }
    }

    fn notice(&self, name: &str) -> String {
        format!("{}{name}", self.notices)
    }
}

const PULSE_EVERY: Duration = Duration::from_millis(250);
const TAKE_OVER_AFTER: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);
/// For so long a vacancy is left to the [`HEIR`].
const HEAD_START: Duration = Duration::from_secs(1);
/// etcd's leader must have been slow at so many looks in a row.
const STEERING_LOOKS: u32 = 4;
const BETWEEN_STEERING_LOOKS: Duration = Duration::from_millis(250);

pub(crate) struct Etcd {
    client: Arc<Client>,
    keys: Arc<Keys>,
    deference: watch::Sender<Duration>,
}

/// One bid for leadership. Unlike a revision, its nonce does not recur after a restore.
struct Claim {
    nonce: u128,
    advertise: String,
}

impl Claim {
    fn badge(&self) -> Vec<u8> {
        format!("{:032x} {}", self.nonce, self.advertise).into()
    }

    fn fence(&self, commits: u64) -> Vec<u8> {
        format!("{:032x} {commits}", self.nonce).into()
    }
}

/// The address in a [`Claim::badge`].
fn advertised(badge: &[u8]) -> Option<String> {
    Some(String::from_utf8_lossy(badge).split_once(' ')?.1.to_owned())
}

impl Etcd {
    pub(crate) fn new(config: &StoreConfig) -> Result<Self, Error> {
        let (client, keys) = (Client::new(config)?.into(), Keys::under(&config.prefix()).into());
        Ok(Self { client, keys, deference: <_>::default() })
    }

    /// The version of whichever member answers, unless that is too old.
    pub(crate) async fn check_release(&self) -> Result<String, Error> {
        let version = self.client.version().await?;
        release::check(&version).and(Ok(version))
    }

    /// The epoch, if the claim has won. Winning is always learnt by reading, since the answer to
    /// a takeover may be lost.
    async fn campaign(
        &self,
        claim: &Claim,
        failure_detector: &mut FailureDetector,
    ) -> Result<Option<u64>, Error> {
        let heir = self.keys.notice(HEIR);
        let look = Txn {
            then: vec![Op::get(&self.keys.leader), Op::get(&self.keys.heartbeat), Op::get(&heir)],
            ..Txn::default()
        };
        let seen = self.client.txn(look).await?;
        let heartbeat = seen.found(1).map_or(0, |heartbeat| heartbeat.written_at);
        let deference = match seen.found(2) {
            Some(heir) if heir.value == claim.advertise.as_bytes() => Duration::ZERO,
            Some(_) => *self.deference.borrow() + HEAD_START,
            None => *self.deference.borrow(),
        };
        let is_due = match seen.found(0) {
            Some(leader) if leader.value == claim.badge() => {
                return Ok(Some(leader.written_at as u64));
            }
            Some(leader) => {
                let (still, url) = (
                    failure_detector.observe(heartbeat),
                    advertised(&leader.value).unwrap_or_default(),
                );
                still
                    >= failure_detector.patience(leader.written_at, accepts(&url)).await + deference
            }
            // A vacancy is timed from when it is first seen, and not from the last heartbeat.
            None => failure_detector.observe(!heartbeat) >= deference,
        };
        if is_due {
            let when = vec![Compare::written_at(&self.keys.heartbeat, heartbeat)];
            let then = vec![
                Op::put(&self.keys.leader, claim.badge()),
                Op::put(&self.keys.fence, claim.fence(0)),
                Op::put(&self.keys.heartbeat, Vec::new()),
                Op::delete(&heir),
            ];
            self.client.txn(Txn { when, then, ..Txn::default() }).await?;
        } else {
            sleep(POLL).await;
        }
        Ok(None)
    }
}

#[async_trait]
impl Metadata for Etcd {
    async fn lead(&self, advertise: &str) -> Result<Arc<dyn Term>, Error> {
        let claim = Claim { nonce: rand::random(), advertise: advertise.to_owned() };
        let mut failure_detector = FailureDetector::new();
        let mut has_made_room = false;
        loop {
            match self.campaign(&claim, &mut failure_detector).await {
                Ok(Some(epoch)) => return Ok(EtcdTerm::begin(self, claim, epoch)),
                Ok(None) => {}
                Err(error @ Error::Unavailable(_)) => tracing::warn!(%error, "waiting for etcd"),
                Err(error @ Error::Full(_)) if !std::mem::replace(&mut has_made_room, true) => {
                    tracing::error!(%error, "making room in etcd");
                    self.client.make_room().await?;
                }
                // Members serve nothing while they shrink their files, so that is not done often.
                Err(error @ Error::Full(_)) => {
                    sleep(TAKE_OVER_AFTER).await;
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn ping(&self) -> Result<(), Error> {
        self.client.ping().await
    }

    async fn peek(&self) -> Result<Option<Vec<(String, Vec<u8>)>>, Error> {
        let read = |op| self.client.txn(Txn { then: vec![op], ..Txn::default() });
        match term::scan(&self.keys.records, "", Revision::First, read).await {
            // Only a leader compacts, and it does not wait for our scan.
            Err(error) if error.to_string().contains("has been compacted") => Ok(None),
            records => records.map(Some),
        }
    }

    fn has_standbys(&self) -> bool {
        true
    }

    async fn object(&self) -> Result<(), Error> {
        let then = vec![Op::put(&self.keys.objection, Vec::new())];
        self.client.txn(Txn { then, ..Txn::default() }).await.map(drop)
    }

    async fn objections(&self) -> Result<u64, Error> {
        let seen = self
            .client
            .txn(Txn { then: vec![Op::get(&self.keys.objection)], ..Txn::default() })
            .await?;
        Ok(seen.found(0).map_or(0, |objection| objection.written_at as u64))
    }

    async fn notice(&self, name: &str) -> Result<Vec<u8>, Error> {
        let then = vec![Op::get(&self.keys.notice(name))];
        let seen = self.client.txn(Txn { then, ..Txn::default() }).await?;
        Ok(seen.found(0).map(|notice| notice.value.clone()).unwrap_or_default())
    }

    async fn reaches(&self, advertise: &str) -> bool {
        accepts(advertise).await
    }

    async fn bid(&self, name: &str, offer: Vec<u8>) -> Result<(), Error> {
        notices::replace(&self.keys.notice(name), offer, |txn| self.client.txn(txn)).await
    }

    async fn steer(&self, leads: bool) -> bool {
        for look in 1.. {
            let Some(change) = self.client.quicker_leader(leads).await else { return false };
            if look == STEERING_LOOKS {
                let moved = self.client.move_leader(change).await;
                tracing::warn!(?moved, "moving etcd's leadership to a member that answers sooner");
                break;
            }
            sleep(BETWEEN_STEERING_LOOKS).await;
        }
        true
    }

    fn defer(&self, by: Duration) {
        self.deference.send_replace(by);
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        let seen = self
            .client
            .txn(Txn { then: vec![Op::get(&self.keys.leader)], ..Txn::default() })
            .await?;
        Ok(seen.found(0).and_then(|leader| advertised(&leader.value)))
    }
}
