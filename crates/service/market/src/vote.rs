//! A judge's vote is an ordinary reply: its signature of the true answer to the disputed request.
//! So a false vote is a lie, which the usual bundle convicts.

use alloy_primitives::U256;
use serde::{Deserialize, Serialize};
use shardproof_accountable::Domain;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Identity, Signature};

use crate::Terms;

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
    /// The same over the chain and the contract too, which checks it. It is added when the vote is sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warrant: Option<Signature>,
}

impl Charge {
    fn reply(&self, answer: Digest) -> Vec<u8> {
        [self.request.0, answer.0].concat()
    }

    fn sealed(&self) -> Vec<u8> {
        [&self.worker.0[..], &self.reply(self.truth)].concat()
    }

    fn warranted(&self, Terms { chain, address, .. }: &Terms) -> Vec<u8> {
        [&U256::from(*chain).to_be_bytes::<32>()[..], &address[..], &self.sealed()].concat()
    }
}

impl Vote {
    /// It checks nothing.
    pub fn sign(judge: &Identity, charge: Charge) -> Self {
        let signature = judge.sign(Domain::Reply, &charge.reply(charge.truth));
        let seal = judge.sign(Domain::Vote, &charge.sealed());
        Self { charge, judge: judge.address(), signature, seal, warrant: None }
    }

    /// The same with a warrant for this contract.
    pub fn cast(judge: &Identity, charge: Charge, contract: &Terms) -> Self {
        let warrant = Some(judge.sign(Domain::Vote, &charge.warranted(contract)));
        Self { warrant, ..Self::sign(judge, charge) }
    }

    /// As this contract takes it, if it does.
    pub(crate) fn fit(self, contract: &Terms) -> Option<Self> {
        if contract.is_first_version {
            return Some(Self { warrant: None, ..self });
        }
        let body = self.charge.warranted(contract);
        self.warrant?.is_by(self.judge, Domain::Vote, &body).then_some(self)
    }

    /// Its part of an accusation's `votes`.
    pub fn to_bytes(&self) -> Vec<u8> {
        let signatures = [self.signature].into_iter().chain(self.warrant);
        self.judge.0.into_iter().chain(signatures.flat_map(|it| it.0)).collect()
    }

    /// Whether the worker and the judge have signed different answers to one request, and the judge
    /// has named that worker.
    pub(crate) fn is_sound(&self) -> bool {
        let Self { charge, judge, signature, seal, .. } = self;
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
