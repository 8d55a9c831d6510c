//! Answers that were taken, and that no barrier's record has: they repeat another worker's, or the run
//! ends with no proof before their barrier is on record.

use alloc::{sync::Arc, vec::Vec};

use super::{Body, Head, Record, Run};
use crate::{Reply, Testimony};

/// So many signatures fit in a record that needs no blob.
const IN_ONE_RECORD: usize = 400;

impl Run {
    /// The last records of a run that ends now. With them, those answers are audited and paid.
    pub fn unfinished(&self) -> Vec<Record> {
        let open = self.barrier.as_ref().or(self.abandoned.as_ref());
        let (barrier, replies): (_, Vec<Option<&Reply>>) = match (open, &self.closed) {
            (Some(open), _) if !open.is_repeat => {
                let replies = open.seats.iter().map(|seat| seat.answered()?.reply.as_ref());
                (open.combiner.barrier(), replies.collect())
            }
            (_, Some((at, entry))) => (*at, entry.iter().map(|it| it.reply.as_ref()).collect()),
            _ => return self.repeated(),
        };
        let taken = (0..).zip(replies).filter(|_| barrier >= self.journal.passed.len());
        let taken = taken.filter_map(|(chunk, reply)| Some((chunk, reply?))).collect();
        [self.repeated(), self.signatures(Head::Unfinished { barrier }, taken)].concat()
    }

    /// Notes a reply that is not kept, since an earlier one to its request has the seat.
    pub(super) fn repeats(&mut self, barrier: usize, chunk: u32, reply: Reply) {
        self.repeats.entry(barrier).or_default().insert(chunk, reply);
    }

    /// The records of those that have not been saved.
    pub(super) fn repeated(&self) -> Vec<Record> {
        let all = self.repeats.iter().flat_map(|(&barrier, own)| {
            let own = own.iter().map(|(&chunk, reply)| (chunk, reply)).collect();
            self.signatures(Head::Repeated { failed: self.journal.failed.len(), barrier }, own)
        });
        all.collect()
    }

    fn signatures(&self, head: Head, replies: Vec<(u32, &Reply)>) -> Vec<Record> {
        let record = |some: &[(u32, &Reply)]| {
            let mut all = vec![None; self.assignment.chunks() as usize];
            some.iter().for_each(|&(at, it)| all[at as usize] = Some(Testimony::from(it).brief()));
            Record { head: head.clone(), body: Some(Body::Signatures(Arc::new(all))) }
        };
        replies.chunks(IN_ONE_RECORD).map(record).collect()
    }
}
