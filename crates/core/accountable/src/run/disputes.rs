//! Requests that got different answers in different attempts.
//!
//! Up to its first lie that changed a challenge, a failed attempt asked what the proved one did. So
//! that lie is among these, even if a convict's lie hid it from blame.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    vec::Vec,
};

use shardproof_digest::Digest;
use shardproof_prover::Query;

use super::{Assignment, Computation, Journal, journal::recorded};
use crate::{Address, Request, Testimony};

/// All the answers that the journal has to one request. They are not all the same.
pub struct Dispute {
    request: Request,
    answers: Answers,
}

#[derive(Default)]
struct Answers {
    signed: Vec<Testimony>,
    computed: Option<Digest>,
}

impl Answers {
    fn add(&mut self, new: Testimony) {
        let is_new = self.signed.iter().all(|it| it.signature != new.signature);
        self.signed.extend(is_new.then_some(new));
    }

    /// Whether one of them is false, even without those of these workers.
    fn differ_without(&self, convicts: &BTreeSet<Address>) -> bool {
        let signed = self.signed.iter().filter(|it| !convicts.contains(&it.worker));
        let mut answers = signed.map(|it| it.answer.digest()).chain(self.computed);
        answers.next().is_some_and(|first| answers.any(|other| other != first))
    }
}

impl Dispute {
    /// Those whom it may convict.
    pub fn signers(&self) -> BTreeSet<Address> {
        self.answers.signed.iter().map(|it| it.worker).collect()
    }

    /// The replay that settles it, unless the convicts' lies explain it. So each convicts a new key.
    pub fn replay(
        self,
        assignment: &Arc<Assignment>,
        convicts: &BTreeSet<Address>,
    ) -> Option<Computation> {
        let Self { request, mut answers } = self;
        answers.signed.retain(|it| !convicts.contains(&it.worker));
        let is_open = answers.differ_without(convicts);
        is_open.then(|| Computation::settle(assignment.clone(), request, answers.signed))
    }
}

impl Journal {
    /// In the order of their barriers. `last` are the [last attempt's queries](Self::queries).
    pub fn disputes(&self, assignment: &Assignment, last: &[Query]) -> Vec<Dispute> {
        let failed = self.failed.iter().map(|attempt| {
            let asked = attempt.findings.iter().flat_map(|findings| &findings.queries);
            (attempt.entries.clone(), asked.map_while(|it| Query::from_bytes(it).ok()).collect())
        });
        let attempts: Vec<(_, Vec<_>)> = failed.chain([(self.entries(), last.to_vec())]).collect();
        let mut all = BTreeMap::<_, Answers>::new();
        for (entries, queries) in &attempts {
            for (barrier, entry) in entries.iter().enumerate() {
                for (chunk, answered) in (0..).zip(entry.iter().flat_map(|entry| entry.iter())) {
                    if let Some(reply) = &answered.reply {
                        all.entry((barrier, chunk, reply.request())).or_default().add(reply.into());
                    }
                    if let (Some(truth), Some(query)) = (&answered.computed, queries.get(barrier)) {
                        let request = assignment.request(chunk, query).digest();
                        all.entry((barrier, chunk, request)).or_default().computed =
                            Some(Digest::of(truth));
                    }
                }
            }
        }
        for (barrier, signatures) in self.lost.iter().chain(self.repeats.iter().map(|it| &it.1)) {
            for (chunk, it) in
                (0..).zip(&**signatures).filter_map(|(at, it)| Some((at, it.clone()?)))
            {
                all.entry((*barrier, chunk, it.request)).or_default().add(it);
            }
        }
        let disputed = all.into_iter().filter(|(_, all)| all.differ_without(&BTreeSet::new()));
        let dispute = |((barrier, chunk, digest), answers): ((usize, _, _), _)| {
            let queries = attempts.iter().filter_map(|(_, queries)| queries.get(barrier));
            let queries = queries.cloned().chain(recorded(&self.asked, barrier));
            let mut requests = queries.map(|query| assignment.request(chunk, &query));
            Some(Dispute { request: requests.find(|it| it.digest() == digest)?, answers })
        };
        disputed.filter_map(dispute).collect()
    }
}
