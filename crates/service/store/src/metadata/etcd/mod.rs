//! Metadata in etcd, and the election.
//!
//! The leader rewrites a pulse key several times a second. A candidate that has watched the pulse
//! stand still takes over, in a transaction that fails if it has moved after all. Time decides
//! only when to try: what keeps an old leader out is that its transactions compare keys that the
//! takeover has replaced.

mod client;
mod term;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::{Instant, sleep};

use super::{Metadata, Term};
use crate::{Error, StoreConfig};
use client::Client;
use term::EtcdTerm;
use wire::{Compare, Op, Txn};

/// Holds a [`Claim::badge`], written once a term. The revision of that write is the epoch.
const LEADER: &str = "shardproof/leader";
const PULSE: &str = "shardproof/pulse";
/// Holds a [`Claim::fence`], which every commit advances.
const FENCE: &str = "shardproof/fence";
const OBJECTION: &str = "shardproof/objection";
const RECORDS: &str = "shardproof/records/";

const PULSE_EVERY: Duration = Duration::from_millis(250);
const TAKE_OVER_AFTER: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

pub(crate) struct Etcd(Arc<Client>);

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

/// What a candidate has seen of the leader's pulse.
struct Vigil {
    pulse: i64,
    still: Duration,
    looked: Instant,
}

impl Vigil {
    /// For how long the pulse was seen to stand still. Time in which we could not look does not
    /// count: if etcd was electing, the leader could not write either.
    fn observe(&mut self, pulse: i64) -> Duration {
        let watched = self.looked.elapsed().min(2 * POLL);
        let still = if pulse == self.pulse { self.still + watched } else { Duration::ZERO };
        *self = Self { pulse, still, looked: Instant::now() };
        still
    }
}

impl Etcd {
    pub(crate) fn new(config: &StoreConfig) -> Result<Self, Error> {
        Ok(Self(Arc::new(Client::new(config)?)))
    }

    /// The epoch, if the claim has won. Winning is always learnt by reading, since the answer to
    /// a takeover may be lost.
    async fn campaign(&self, claim: &Claim, vigil: &mut Vigil) -> Result<Option<u64>, Error> {
        let look = Txn { then: vec![Op::get(LEADER), Op::get(PULSE)], ..Txn::default() };
        let seen = self.0.txn(look).await?;
        let pulse = seen.found(1).map_or(0, |pulse| pulse.written_at);
        match seen.found(0) {
            Some(leader) if leader.value == claim.badge() => {
                return Ok(Some(leader.written_at as u64));
            }
            Some(_) if vigil.observe(pulse) < TAKE_OVER_AFTER => sleep(POLL).await,
            _ => {
                let when = vec![Compare::written_at(PULSE, pulse)];
                let then = vec![
                    Op::put(LEADER, claim.badge()),
                    Op::put(FENCE, claim.fence(0)),
                    Op::put(PULSE, Vec::new()),
                ];
                self.0.txn(Txn { when, then, ..Txn::default() }).await?;
            }
        }
        Ok(None)
    }
}

#[async_trait]
impl Metadata for Etcd {
    async fn lead(&self, advertise: &str) -> Result<Arc<dyn Term>, Error> {
        let claim = Claim { nonce: rand::random(), advertise: advertise.to_owned() };
        let mut vigil = Vigil { pulse: 0, still: Duration::ZERO, looked: Instant::now() };
        let mut has_made_room = false;
        loop {
            match self.campaign(&claim, &mut vigil).await {
                Ok(Some(epoch)) => return Ok(EtcdTerm::begin(self.0.clone(), claim, epoch)),
                Ok(None) => {}
                Err(error @ Error::Unavailable(_)) => tracing::warn!(%error, "waiting for etcd"),
                Err(error @ Error::Full(_)) if !std::mem::replace(&mut has_made_room, true) => {
                    tracing::error!(%error, "making room in etcd");
                    self.0.make_room().await?;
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

    async fn peek(&self) -> Result<Option<Vec<(String, Vec<u8>)>>, Error> {
        let read = |op| self.0.txn(Txn { then: vec![op], ..Txn::default() });
        match term::scan("", read).await {
            // Only a leader compacts, and it does not wait for our scan.
            Err(error) if error.to_string().contains("has been compacted") => Ok(None),
            records => records.map(Some),
        }
    }

    fn has_standbys(&self) -> bool {
        true
    }

    async fn object(&self) -> Result<(), Error> {
        let then = vec![Op::put(OBJECTION, Vec::new())];
        self.0.txn(Txn { then, ..Txn::default() }).await.map(drop)
    }

    async fn objections(&self) -> Result<u64, Error> {
        let seen = self.0.txn(Txn { then: vec![Op::get(OBJECTION)], ..Txn::default() }).await?;
        Ok(seen.found(0).map_or(0, |objection| objection.written_at as u64))
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        let seen = self.0.txn(Txn { then: vec![Op::get(LEADER)], ..Txn::default() }).await?;
        let badge = seen.found(0).map(|leader| String::from_utf8_lossy(&leader.value));
        Ok(badge.and_then(|badge| Some(badge.split_once(' ')?.1.to_owned())))
    }
}
