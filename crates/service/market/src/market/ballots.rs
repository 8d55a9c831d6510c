//! The votes that have come in, and the accusations that they add up to.

use std::collections::BTreeMap;

use shardproof_digest::Digest;
use shardproof_protocol::{Address, api::MAX_CELLS};

use crate::plea::Holding;
use crate::{Vote, calls};

/// They fit in one answer. Others move up as these are voted for.
const MAX_HOLDINGS: usize = 4000;

/// By worker and judge. A judge's votes crowd out nobody else's.
#[derive(Default)]
pub(crate) struct Ballots(BTreeMap<(Address, Address), Vec<Vote>>);

impl Ballots {
    /// The vote must be sound, and a judge's. Each cell may have convicted the worker for another request.
    pub(crate) fn add(&mut self, vote: Vote) {
        let votes = self.0.entry((vote.charge.worker, vote.judge)).or_default();
        if votes.len() < MAX_CELLS as usize && !votes.iter().any(|it| reply(it) == reply(&vote)) {
            votes.push(vote);
        }
    }

    pub(super) fn retain(&mut self, is_open: impl Fn(Address) -> bool) {
        self.0.retain(|&(worker, _), _| is_open(worker));
    }

    /// The votes of others that this judge has not cast.
    pub(super) fn lacked_by(&self, judge: Address) -> Vec<Holding> {
        let holding = |Vote { charge, judge, .. }: &Vote| Holding {
            worker: charge.worker,
            request: charge.request,
            holder: *judge,
        };
        let is_lacked = |it: &Holding| {
            let mut own = self.0.get(&(it.worker, judge)).into_iter().flatten();
            own.all(|vote| vote.charge.request != it.request)
        };
        self.0.values().flatten().map(holding).filter(is_lacked).take(MAX_HOLDINGS).collect()
    }

    /// At most one for each worker.
    pub(super) fn accusations(&self, quorum: usize) -> BTreeMap<Address, calls::accuseCall> {
        let mut cases = BTreeMap::<_, Vec<_>>::new();
        for vote in self.0.values().flatten() {
            cases.entry((vote.charge.worker, reply(vote))).or_default().push(vote);
        }
        let accuse = |votes: Vec<&Vote>| {
            let (votes, charge) = (votes.get(..quorum)?, votes[0].charge);
            let call = calls::accuseCall {
                worker: charge.worker.0.into(),
                request: charge.request.0.into(),
                lie: charge.lie.0.into(),
                signature: charge.signature.0.into(),
                truth: charge.truth.0.into(),
                votes: votes.iter().flat_map(|it| it.to_bytes()).collect(),
            };
            Some((charge.worker, call))
        };
        cases.into_values().filter_map(accuse).collect()
    }
}

/// What the judge signed.
fn reply(vote: &Vote) -> (Digest, Digest) {
    (vote.charge.request, vote.charge.truth)
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::{Identity, Signature};

    use super::*;
    use crate::Charge;

    fn vote(judge: u8, request: u8, truth: u8) -> Vote {
        let [request, lie, truth] = [request, 0, truth].map(|byte| Digest([byte; 32]));
        let (worker, signature) = (Address([1; 20]), Signature([0; 65]));
        let charge = Charge { worker, request, lie, signature, truth };
        Vote::sign(&Identity::from_seed([judge; 32]), charge)
    }

    #[test]
    fn only_different_judges_with_the_same_answer_to_the_same_request_make_a_quorum() {
        let mut ballots = Ballots::default();
        (0..=255).for_each(|request| ballots.add(vote(9, request, 7)));
        for vote in [vote(1, 1, 1), vote(1, 1, 1), vote(2, 1, 1), vote(3, 2, 1), vote(4, 1, 2)] {
            ballots.add(vote);
        }
        assert!(ballots.accusations(3).is_empty());
        ballots.add(vote(3, 1, 1));
        let call = &ballots.accusations(3)[&Address([1; 20])];
        assert_eq!((call.request.0, call.truth.0, call.votes.len()), ([1; 32], [1; 32], 3 * 85));
    }
}
