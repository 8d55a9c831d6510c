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
}

impl Charge {
    fn reply(&self, answer: Digest) -> Vec<u8> {
        [self.request.0, answer.0].concat()
    }
}

impl Vote {
    /// It checks nothing.
    pub fn sign(judge: &Identity, charge: Charge) -> Self {
        let signature = judge.sign(Domain::Reply, &charge.reply(charge.truth));
        Self { charge, judge: judge.address(), signature }
    }

    /// Whether the worker and the judge have signed different answers to one request.
    pub(crate) fn is_sound(&self) -> bool {
        let Self { charge, judge, signature } = self;
        charge.lie != charge.truth
            && charge.signature.is_by(charge.worker, Domain::Reply, &charge.reply(charge.lie))
            && signature.is_by(*judge, Domain::Reply, &charge.reply(charge.truth))
    }
}
