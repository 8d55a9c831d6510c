//! A run that is taken up from its journal gets all its lost replies back in one round trip.
//!
//! The journal has each barrier's query, so every request is known before the barriers are passed
//! again. That includes the one that was open, which most workers have answered since. A reply is only
//! held: its barrier takes or refuses it as if it had just arrived. See journal/takeover-pause.md.

use alloc::{collections::BTreeMap, sync::Arc, vec::Vec};

use shardproof_digest::Digest;
use shardproof_prover::Query;

use super::{Assignment, Journal, Rivals, Run, journal::recorded};
use crate::{Address, Reply, Request};

/// By the worker who should have the reply, and the request's digest.
#[derive(Default)]
pub(crate) struct Recollection(BTreeMap<(Address, Digest), Lost>);

/// A request that an earlier leader has made, and whose reply this one lacks.
pub struct Lost {
    /// What was asked.
    pub request: Arc<Request>,
    /// Whether its reply is on record. If not, its worker may still be at it.
    pub is_answered: bool,
    barrier: usize,
    held: Option<Reply>,
}

impl Recollection {
    /// `first` is the query of the first barrier.
    pub fn of(assignment: &Assignment, journal: &Journal, first: &Query) -> Self {
        let (mut all, open) = (BTreeMap::new(), journal.barriers_passed());
        let is_lost = |&at: &usize| journal.passed.get(at).is_none_or(|(_, entry)| entry.is_none());
        for barrier in (0..=open).filter(|_| open > 0).filter(is_lost) {
            let asked = recorded(&journal.asked, barrier).last();
            let Some(query) = asked.as_ref().or((barrier == 0).then_some(first)) else { continue };
            let (encoded, is_answered) = (query.to_bytes(), barrier < open);
            for (chunk, signer) in journal.signers_at(barrier.min(open - 1)) {
                let request = Arc::new(assignment.request(chunk, query));
                let digest = Digest::of(&request.to_bytes_with(&encoded));
                all.insert((signer, digest), Lost { request, is_answered, barrier, held: None });
            }
        }
        Self(all)
    }
}

impl Journal {
    /// Each chunk with its signer, at a barrier that the latest attempt has passed.
    fn signers_at(&self, barrier: usize) -> Vec<(u32, Address)> {
        let lost = self.lost.iter().rfind(|(at, _)| *at == barrier).map(|(_, all)| all);
        let signers = match (&self.passed[barrier].1, lost) {
            (Some(entry), _) => Vec::from_iter(entry.iter().map(|it| it.signer())),
            (None, Some(all)) => all.iter().map(|it| Some(it.as_ref()?.worker)).collect(),
            (None, None) => Vec::new(),
        };
        (0..).zip(signers).filter_map(|(chunk, signer)| Some((chunk, signer?))).collect()
    }
}

impl Run {
    /// What this worker was asked by an earlier leader, and should have the replies to. Only a
    /// request that it names by its digest may be sent, since it has then seen that challenge.
    pub fn lost_with(&self, worker: Address) -> impl Iterator<Item = (Digest, &Lost)> {
        let own =
            self.recollection.0.range((worker, Digest([0; 32]))..=(worker, Digest([255; 32])));
        own.filter(|(_, lost)| lost.held.is_none()).map(|(&(_, digest), lost)| (digest, lost))
    }

    /// Takes the reply to one of those.
    pub fn recollected(&mut self, reply: Reply) {
        let (key, open) = ((reply.worker(), reply.request()), self.open_barrier());
        let Some(mut lost) = self.recollection.0.remove(&key) else { return };
        lost.held = Some(reply);
        if open == Some(lost.barrier) {
            self.take_lost(lost);
        } else {
            self.recollection.0.insert(key, lost);
        }
    }

    /// Gives the open barrier those that are held for it, and forgets those of earlier ones.
    pub(super) fn take_recollected(&mut self) {
        let Some(open) = self.open_barrier() else { return };
        let is_due = |it: &Lost| it.barrier < open || it.barrier == open && it.held.is_some();
        for (_, lost) in Vec::from_iter(self.recollection.0.extract_if(.., |_, it| is_due(it))) {
            self.take_lost(lost);
        }
    }

    fn take_lost(&mut self, Lost { request, barrier, held, .. }: Lost) {
        if let Some(reply) = held {
            let is_taken = self.replied(barrier, request.place.chunk, reply, Rivals::default());
            self.has_news |= is_taken;
        }
    }

    fn open_barrier(&self) -> Option<usize> {
        self.barrier.as_ref().map(|open| open.combiner.barrier())
    }
}
