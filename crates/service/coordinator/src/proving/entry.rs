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
#[derive(Clone, Copy)]
pub struct Work<'a> {
    pub worker: Address,
    pub chunk: u32,
    pub barrier: u32,
    pub credit: Credit,
    /// Absent if the worker was late.
    pub reply: Option<&'a Reply>,
}

impl Settled {
    pub fn answer(&self) -> &Bytes {
        let signed = self.replies.first().map(Reply::answer);
        self.recomputed.as_ref().or(signed).expect("a settled chunk has an answer")
    }

    /// Replaces the answer by the true one, and drops the replies that differ from it.
    pub fn correct(&mut self, truth: Bytes) {
        self.replies.retain(|reply| *reply.answer() == truth);
        self.recomputed = Some(truth);
    }
}

impl Entry {
    pub fn work(&self, barrier: usize) -> impl Iterator<Item = Work<'_>> {
        self.chunks.iter().zip(0..).flat_map(move |(settled, chunk)| {
            let barrier = barrier as u32;
            let line = move |worker, credit, reply| Work { worker, chunk, barrier, credit, reply };
            let used = if settled.hedged { Credit::UsedHedge } else { Credit::Used };
            let credits = std::iter::once(used).chain(std::iter::repeat(Credit::Spare));
            let answered = settled.replies.iter().zip(credits);
            let answered = answered.map(move |(r, credit)| line(r.worker(), credit, Some(r)));
            answered.chain(settled.late.iter().map(move |&late| line(late, Credit::Late, None)))
        })
    }
}
