//! The latest answers to lots. If their leader dies before it has recorded them, the next asks for them.

use std::io::Cursor;
use std::time::Duration;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::{FalseLot, Id, Lot, Recall, Reply, Report};

use super::weighed::Weighed;

const MOST_BYTES: u64 = 16 << 20;
/// They are a tenant's witnesses, and no leader releases the run of a batch that was never submitted.
const KEPT_FOR: Duration = Duration::from_secs(300);

struct Answer {
    run: Id,
    session: u64,
    until: Duration,
    signed: Bytes,
}

pub(super) struct Answers {
    by_lot: Weighed<Digest, Answer>,
    session: u64,
}

impl Answers {
    pub fn new() -> Self {
        Self { by_lot: Weighed::new(), session: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.by_lot.bytes()
    }

    pub fn new_session(&mut self) {
        self.session += 1;
    }

    pub fn keep(&mut self, now: Duration, lot: &Lot, reply: &Reply) {
        let unread = vec![Bytes::new(); lot.shards.len()];
        let signed = Bytes::from(FalseLot::new(lot.clone(), reply, unread).to_bytes());
        let answer =
            Answer { run: lot.job.run, session: self.session, until: now + KEPT_FOR, signed };
        self.by_lot.insert(lot.digest(), answer.signed.len() as u64, answer);
        self.by_lot.shrink_to(MOST_BYTES);
    }

    /// A later leader releases each run that it does not know, before it asks for these.
    pub fn release(&mut self, run: Id) {
        self.by_lot.remove_if(|_, it| (it.run, it.session) == (run, self.session));
    }

    pub fn next_expiry(&self) -> Option<Duration> {
        self.by_lot.iter().next().map(|(_, it)| it.until)
    }

    pub fn expire(&mut self, now: Duration) {
        self.by_lot.remove_if(|_, it| it.until <= now);
    }

    /// `None` unless it is about a lot.
    pub fn recall(&self, recall: Recall) -> Option<Report> {
        let mut own = self.by_lot.iter().filter(|(_, it)| it.run == recall.run);
        let whole = match recall.slice {
            Recall::LOTS => own.flat_map(|(lot, _)| lot.0).collect(),
            wanted => own.find(|(lot, _)| *lot == wanted)?.1.signed.clone(),
        };
        Some(Report::Recalled(recall, recall.read(Some(Cursor::new(whole)))))
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::{Identity, JobName};

    use super::*;

    #[test]
    fn an_answer_is_kept_until_its_own_leader_releases_it_or_it_expires() {
        let (run, mut answers) = (Id([1; 16]), Answers::new());
        let (job, (calculator, inputs, public)) =
            (JobName { tenant: "north".into(), batch: 0, run }, Default::default());
        let lot =
            Lot { job, first: 0, witnesses: 1, calculator, inputs, shards: vec![inputs], public };
        let reply = Reply::sign(&Identity::from_seed([1; 32]), inputs, "slices".into());
        let recall =
            |answers: &Answers, slice| match answers.recall(Recall { run, slice, offset: 0 }) {
                Some(Report::Recalled(_, piece)) => piece,
                other => panic!("{other:?}"),
            };
        answers.keep(Duration::ZERO, &lot, &reply);
        answers.release(run);
        assert!(recall(&answers, Recall::LOTS).is_empty());
        answers.keep(Duration::ZERO, &lot, &reply);
        answers.new_session();
        answers.release(run);
        assert_eq!(recall(&answers, Recall::LOTS), lot.digest().0[..]);
        assert_eq!(FalseLot::from_bytes(&recall(&answers, lot.digest())).unwrap().answer, "slices");
        answers.expire(answers.next_expiry().unwrap());
        assert_eq!(answers.bytes(), 0);
    }
}
