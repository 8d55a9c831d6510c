//! Answers that were taken, but whose barrier is not on record when the run ends with no proof.

use alloc::{sync::Arc, vec::Vec};

use super::{Body, Head, Record, Run};
use crate::{Reply, Testimony};

/// So many signatures fit in a record that needs no blob.
const IN_ONE_RECORD: usize = 400;

impl Run {
    /// The last records of a run that ends now. With them, those answers are audited and paid.
    pub fn unfinished(&self) -> Vec<Record> {
        let (barrier, replies): (_, Vec<Option<&Reply>>) = match (&self.barrier, &self.closed) {
            (Some(open), _) if !open.is_repeat => {
                let replies = open.seats.iter().map(|seat| seat.answered()?.reply.as_ref());
                (open.combiner.barrier(), replies.collect())
            }
            (_, Some((at, entry))) => (*at, entry.iter().map(|it| it.reply.as_ref()).collect()),
            _ => return Vec::new(),
        };
        let taken = replies.iter().enumerate().filter(|_| barrier >= self.journal.passed.len());
        let taken = Vec::from_iter(taken.filter_map(|(chunk, &reply)| Some((chunk, reply?))));
        let record = |some: &[(usize, &Reply)]| {
            let mut all = vec![None; replies.len()];
            some.iter().for_each(|&(chunk, it)| all[chunk] = Some(Testimony::from(it).brief()));
            Record {
                head: Head::Unfinished { barrier },
                body: Some(Body::Signatures(Arc::new(all))),
            }
        };
        taken.chunks(IN_ONE_RECORD).map(record).collect()
    }
}
