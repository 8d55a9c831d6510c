//! Fetching inputs from the coordinators that do not lead, so that the leader's link stays free.
//!
//! An input's digest decides which standby is asked first. So each standby reads only its share of the keys
//! from the bucket, and keeps only those on its disk.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use shardproof_backoff::Backoff;
use shardproof_digest::Digest;
use shardproof_protocol::Source;

use super::dial::Dialer;
use super::fetch::ProxyClient;

/// A standby that fails is left alone for this long, and twice as long after each further failure.
const RESTS: Backoff = Backoff { first: Duration::from_secs(2), longest: Duration::from_secs(128) };

pub(super) struct Standbys {
    /// Every coordinator, since any may come to stand by.
    all: Vec<Arc<Standby>>,
    /// The place of the one that led at the last fetch.
    last_leader: AtomicUsize,
}

struct Standby {
    relay: ProxyClient,
    is_resting: AtomicBool,
    /// Since it last served an input.
    rests: AtomicU32,
}

impl Standbys {
    pub fn new(dialers: Vec<Arc<Dialer>>) -> Self {
        let standby = |dialer| {
            Arc::new(Standby {
                relay: ProxyClient::new(dialer, None),
                is_resting: false.into(),
                rests: 0.into(),
            })
        };
        Self { all: dialers.into_iter().map(standby).collect(), last_leader: usize::MAX.into() }
    }

    /// `source` must have a voucher. `None` if no standby supplies it.
    pub async fn read(&self, source: &Source, leader: &Arc<Dialer>) -> Option<Bytes> {
        let leader = self.all.iter().position(|it| Arc::ptr_eq(&it.relay.dialer, leader))?;
        let former = self.last_leader.swap(leader, Relaxed);
        // A leader is usually replaced because it has stopped answering.
        self.all.get(former).filter(|_| former != leader).into_iter().for_each(Standby::rest);
        let mut others = Vec::from_iter((0..self.all.len()).filter(|&at| at != leader));
        others.sort_by_cached_key(|at| {
            Digest::of(&[&source.digest.0[..], &at.to_le_bytes()].concat())
        });
        for standby in others.into_iter().rev().map(|at| &self.all[at]) {
            if !standby.is_resting.load(Relaxed)
                && let Some(bytes) = standby.read(source).await
            {
                return Some(bytes);
            }
        }
        None
    }
}

impl Standby {
    async fn read(self: &Arc<Self>, source: &Source) -> Option<Bytes> {
        match self.relay.redeem(source).await {
            Ok(bytes) => {
                self.rests.store(0, Relaxed);
                Some(bytes)
            }
            Err(error) => {
                let coordinator = &self.relay.dialer.url;
                tracing::warn!(%coordinator, "cannot fetch from a standby: {error:#}");
                self.rest();
                None
            }
        }
    }

    /// It is asked for nothing until it has rested, and has then completed a handshake.
    fn rest(self: &Arc<Self>) {
        if !self.is_resting.swap(true, Relaxed) {
            let pause = RESTS.pause(self.rests.fetch_add(1, Relaxed));
            tokio::spawn(Self::wake(Arc::downgrade(self), pause));
        }
    }

    async fn wake(standby: Weak<Self>, pause: Duration) {
        loop {
            tokio::time::sleep(pause).await;
            let Some(standby) = standby.upgrade() else { return };
            if standby.relay.dialer.dial().await.is_ok() {
                return standby.is_resting.store(false, Relaxed);
            }
        }
    }
}
