//! One barrier as the journal keeps it: for each chunk, its answer and who vouched for it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_protocol::{Address, Reply, api::Credit};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub chunks: Vec<Settled>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settled {
    /// The signed replies, all with the same answer. The first is the one that is paid as used.
    pub replies: Vec<Reply>,
    /// The answer, if the coordinator had to compute it to settle a doubt.
    pub recomputed: Option<Bytes>,
    /// Whether the first reply stood in for a late worker's.
    pub hedged: bool,
    pub late: Vec<Address>,
}

/// One line of a receipt.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Work {
    pub worker: Address,
    pub chunk: u32,
    pub barrier: u32,
    pub usage: Usage,
}

/// What became of a request. Stored by position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Usage {
    Used,
    UsedHedge,
    Spare,
    Redone,
    Late,
    Forfeited,
}

impl From<Usage> for Credit {
    fn from(usage: Usage) -> Self {
        match usage {
            Usage::Used => Self::Used,
            Usage::UsedHedge => Self::UsedHedge,
            Usage::Spare => Self::Spare,
            Usage::Redone => Self::Redone,
            Usage::Late => Self::Late,
            Usage::Forfeited => Self::Forfeited,
        }
    }
}

impl Settled {
    pub fn answer(&self) -> &Bytes {
        let signed = self.replies.first().map(Reply::answer);
        self.recomputed.as_ref().or(signed).expect("a settled chunk has an answer")
    }

    /// Replaces the answer by the true one, and returns the replies that differ from it.
    pub fn correct(&mut self, truth: Bytes) -> Vec<Reply> {
        let lies = self.replies.extract_if(.., |reply| *reply.answer() != truth).collect();
        self.recomputed = Some(truth);
        lies
    }
}

impl Entry {
    pub fn work(&self, barrier: usize) -> impl Iterator<Item = Work> {
        self.chunks.iter().zip(0..).flat_map(move |(settled, chunk)| {
            let used = if settled.hedged { Usage::UsedHedge } else { Usage::Used };
            let usages = std::iter::once(used).chain(std::iter::repeat(Usage::Spare));
            let answered = settled.replies.iter().map(Reply::worker).zip(usages);
            let late = settled.late.iter().map(|&worker| (worker, Usage::Late));
            let barrier = barrier as u32;
            answered.chain(late).map(move |(worker, usage)| Work { worker, chunk, barrier, usage })
        })
    }
}
