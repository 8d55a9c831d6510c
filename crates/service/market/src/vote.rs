//! A judge's vote is an ordinary reply: its signature of the true answer to the disputed request.
//! So a false vote is a lie, which the usual bundle convicts.

use serde::{Deserialize, Serialize};
use shardproof_accountable::Domain;
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Identity, Signature};

/// That a worker signed one answer, where another is true. `evidence verify --json` prints it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    /// Who is accused.
    pub worker: Address,
    /// The digest of what it was asked.
    pub request: Digest,
    /// The digest of its answer.
    pub lie: Digest,
    /// The worker's, over those two.
    pub signature: Signature,
    /// The digest of the true answer.
    pub truth: Digest,
}

/// A charge under one judge's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// What it votes for.
    pub charge: Charge,
    /// Who votes.
    pub judge: Address,
    /// The judge's, over the request and the true answer.
    pub signature: Signature,
    /// The judge's, over the worker too. An accusation makes `signature` public, and without this
    /// a liar could send such old votes against itself, until the market had no room for real ones.
    pub seal: Signature,
}

impl Charge {
    fn reply(&self, answer: Digest) -> Vec<u8> {
        [self.request.0, answer.0].concat()
    }

    fn sealed(&self) -> Vec<u8> {
        [&self.worker.0[..], &self.reply(self.truth)].concat()
    }
}

impl Vote {
    /// It checks nothing.
    pub fn sign(judge: &Identity, charge: Charge) -> Self {
        let signature = judge.sign(Domain::Reply, &charge.reply(charge.truth));
        let seal = judge.sign(Domain::Vote, &charge.sealed());
        Self { charge, judge: judge.address(), signature, seal }
    }

    /// Whether the worker and the judge have signed different answers to one request, and the judge
    /// has named that worker.
    pub(crate) fn is_sound(&self) -> bool {
        let Self { charge, judge, signature, seal } = self;
        charge.lie != charge.truth
            && charge.signature.is_by(charge.worker, Domain::Reply, &charge.reply(charge.lie))
            && signature.is_by(*judge, Domain::Reply, &charge.reply(charge.truth))
            && seal.is_by(*judge, Domain::Vote, &charge.sealed())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Every seed's worker tells the same lie about the same request.
    pub(crate) fn charge(seed: u8) -> Charge {
        let worker = Identity::from_seed([seed; 32]);
        let [request, lie, truth] = [1, 2, 3].map(|byte| Digest([byte; 32]));
        let signature = worker.sign(Domain::Reply, &[request.0, lie.0].concat());
        Charge { worker: worker.address(), request, lie, signature, truth }
    }

    #[test]
    fn a_vote_against_one_worker_cannot_be_turned_against_another() {
        let judge = Identity::from_seed([9; 32]);
        let [old, real] = [1, 2].map(|seed| Vote::sign(&judge, charge(seed)));
        assert!(old.is_sound() && real.is_sound());
        assert_eq!(old.signature, real.signature);
        let forged = Vote::sign(&Identity::from_seed([2; 32]), real.charge).seal;
        for seal in [old.seal, old.signature, forged] {
            assert!(!Vote { charge: real.charge, seal, ..old }.is_sound());
        }
    }
}
