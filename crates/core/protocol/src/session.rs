//! What a coordinator and a worker say to each other. While a session lasts, each
//! [`Order::Assign`] is answered by exactly one [`Report::Reply`] or [`Report::Dropped`].

use std::io::{Read, Seek, SeekFrom};
use std::sync::Arc;

use bytes::Bytes;
use shardproof_digest::Digest;

use crate::{Id, Reply, Request};

/// Where an input can be had.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// What its bytes must hash to.
    pub digest: Digest,
    /// Its key in the blob store. The gateway replaces that with what the worker may use: a URL
    /// that reads this one blob, or nothing if it must be fetched through the coordinator.
    /// The core leaves it empty if the worker should have the input. A slice's key has then been
    /// given earlier in the session.
    pub key: String,
    /// Its length.
    pub bytes: u64,
}

/// One piece of a slice, or of a key, that the coordinator has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recall {
    /// The run for which the worker fetched it.
    pub run: Id,
    /// The digest of the whole slice or key.
    pub slice: Digest,
    /// Where the piece begins.
    pub offset: u64,
}

impl Recall {
    /// Only a slice's last piece is shorter.
    pub const PIECE_BYTES: usize = 256 << 10;

    /// Reads the piece from its slice. It is empty if that fails.
    pub fn read(&self, slice: Option<impl Read + Seek>) -> Bytes {
        let read = slice.and_then(|mut slice| {
            let mut piece = Vec::new();
            slice.seek(SeekFrom::Start(self.offset)).ok()?;
            slice.take(Self::PIECE_BYTES as u64).read_to_end(&mut piece).ok().map(|_| piece)
        });
        read.unwrap_or_default().into()
    }
}

/// From the coordinator to a worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// Steps that are field work only run before those with an MSM, then the lowest `priority`,
    /// then the first to arrive. There is a source for each input that the request
    /// [reads](Request::reads), in order.
    #[allow(missing_docs, reason = "the fields are named")]
    Assign { request: Arc<Request>, priority: u64, sources: Vec<Source> },
    /// A request that has not started is dropped. One that has is answered.
    #[allow(missing_docs, reason = "the fields are named")]
    Cancel { request: Digest },
    /// Shards and bases to fetch behind assigned inputs, and to decode if memory allows.
    #[allow(missing_docs, reason = "the fields are named")]
    Prefetch { sources: Vec<Source> },
    /// The run is over: its slices, state and replies are forgotten, and its requests dropped.
    #[allow(missing_docs, reason = "the fields are named")]
    Release { run: Id },
    /// Answered by one [`Report::Recalled`].
    Recall(Recall),
    /// The worker is banned, or has a newer session. This one ends.
    #[allow(missing_docs, reason = "the fields are named")]
    Dismiss { reason: String },
    /// The worker should serve this cell instead. The session lasts until that has welcomed it.
    #[allow(missing_docs, reason = "the fields are named")]
    Move { cell: u32 },
    /// Measures the round trip: it is answered at once, whatever is being computed.
    Ping,
}

/// What a worker brings to a new session.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hello {
    /// How many it proves with.
    pub threads: u32,
    /// Its room for keys.
    pub cache_bytes: u64,
    /// The shards and bases in its cache.
    pub keys: Vec<Digest>,
    /// Each run and chunk for which it has state, work in hand or replies.
    pub chunks: Vec<(Id, u32)>,
    /// The requests that it has in hand, and then those that it has answered, the latest first.
    pub begun: Vec<Digest>,
}

impl Hello {
    /// Only so many of [`Self::begun`] are sent or read.
    pub const MOST_BEGUN: usize = 256;
}

/// From a worker to the coordinator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Report {
    /// The gateway has checked that the session's own key signed it.
    Reply(Reply),
    /// It will not answer a request.
    Dropped {
        /// Which.
        request: Digest,
        /// Why not.
        why: Dropped,
    },
    /// Changes to the shards and bases in its cache.
    Cached {
        /// Those that it now has.
        gained: Vec<Digest>,
        /// Those that it no longer has.
        lost: Vec<Digest>,
    },
    /// Answers one [`Order::Prefetch`], even if it failed.
    Prefetched,
    /// The piece, unchecked. It is empty if the worker does not have the slice.
    Recalled(Recall, Bytes),
    /// It is alive.
    Heartbeat {
        /// The speed of its downloads, once it has measured that.
        link_bytes_per_s: Option<u64>,
        /// The processor time of its process.
        cpu_us: u64,
        /// The most that it has held.
        peak_memory_bytes: u64,
    },
    /// It takes no more work, and will leave.
    Draining,
    /// Answers an [`Order::Ping`].
    Pong,
}

/// Why a request will not be answered. None of these is signed, so none is a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    /// It was told not to.
    Cancelled,
    /// It could not get an input.
    InputUnavailable,
    /// It is leaving.
    Draining,
}
