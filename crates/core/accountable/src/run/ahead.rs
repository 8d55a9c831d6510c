//! The next attempt's first barrier is begun while blame is still replaying.
//!
//! A chunk that has failed a check, and is not replayed, is nearly always asked again from its first
//! step. That step has no challenge, so it need not wait for the verdict or the rewind. Its reply is
//! only held: the next attempt takes or refuses it as if it had just arrived.

use alloc::{collections::BTreeMap, sync::Arc};

use shardproof_digest::Digest;

use super::{Question, Rivals, Run, Want};
use crate::{Reply, Request};

pub(crate) struct Ahead {
    attempt: u32,
    seats: BTreeMap<u32, Seat>,
}

struct Seat {
    request: Arc<Request>,
    digest: Digest,
    held: Option<(Reply, Rivals)>,
}

impl Ahead {
    pub fn request(&self, chunk: u32) -> Option<&Arc<Request>> {
        Some(&self.seats.get(&chunk)?.request)
    }

    /// Where to hold this reply, if it is wanted.
    pub fn place_for(&mut self, chunk: u32, reply: &Reply) -> Option<&mut Option<(Reply, Rivals)>> {
        let seat = self.seats.get_mut(&chunk).filter(|it| it.digest == reply.request())?;
        Some(&mut seat.held).filter(|held| held.is_none())
    }
}

impl Run {
    /// The attempt that its [question](Self::question) is for.
    pub fn attempt_asked(&self) -> u32 {
        self.ahead.as_ref().map_or(self.journal.attempt(), |it| it.attempt)
    }

    pub(super) fn ask_ahead(&mut self, chunks: &[u32]) {
        let seat = |&chunk: &u32| {
            let request = Arc::new(self.assignment.request(chunk, self.passed[0].combiner.query()));
            (chunk, Seat { digest: request.digest(), request, held: None })
        };
        if self.ahead.is_none() && !chunks.is_empty() {
            let (attempt, seats) = (self.journal.attempt() + 1, chunks.iter().map(seat).collect());
            (self.ahead, self.has_news) = (Some(Ahead { attempt, seats }), true);
        }
    }

    pub(super) fn question_ahead(&self) -> Option<Question> {
        let open = self.ahead.as_ref()?.seats.iter().filter(|(_, seat)| seat.held.is_none());
        let want = |(&chunk, seat): (&u32, &Seat)| Want {
            chunk,
            request: seat.digest,
            signer: self.holder(chunk),
        };
        Some(Question { barrier: 0, is_repeat: false, wanted: open.map(want).collect() })
    }

    /// A barrier has just been opened.
    pub(super) fn take_held_replies(&mut self) {
        for (chunk, seat) in self.ahead.take().into_iter().flat_map(|it| it.seats) {
            if let Some((reply, rivals)) = seat.held {
                self.replied(0, chunk, reply, rivals);
            }
        }
    }
}
