//! What a worker signed, with the answer or with only its digest.
//!
//! A signature covers the answer's digest. So that is enough to convict: the judge computes the true
//! answer, and compares digests.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;

use crate::{Address, Domain, Reply, Signature};

/// An answer, as far as it is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Said {
    /// All its bytes.
    Whole(Bytes),
    /// They were lost, or were junk that was not worth keeping.
    Digest(Digest),
}

impl Said {
    /// That of the answer.
    pub fn digest(&self) -> Digest {
        match self {
            Self::Whole(answer) => Digest::of(answer),
            Self::Digest(digest) => *digest,
        }
    }
}

impl<T: Into<Bytes>> From<T> for Said {
    fn from(answer: T) -> Self {
        Self::Whole(answer.into())
    }
}

/// A claim that a worker gave this answer. The judge checks its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// Who is said to have signed.
    pub worker: Address,
    /// The digest of what was asked.
    pub request: Digest,
    /// What it answered.
    pub answer: Said,
    /// The worker's, over the digests of the request and the answer.
    pub signature: Signature,
}

impl Testimony {
    /// With only the answer's digest.
    pub fn brief(self) -> Self {
        Self { answer: Said::Digest(self.answer.digest()), ..self }
    }

    pub(crate) fn is_signed(&self) -> bool {
        let body = [self.request.0, self.answer.digest().0];
        self.signature.is_by(self.worker, Domain::Reply, body.as_flattened())
    }

    /// The whole reply, if this is the answer that was signed.
    pub(crate) fn reply(&self, answer: &Bytes) -> Option<Reply> {
        let is_it = self.answer.digest() == Digest::of(answer);
        is_it.then(|| Reply::check(self.worker, self.request, answer.clone(), self.signature))?
    }

    /// The same for another reply's answer. If that is this very reply, it has been checked already.
    pub(crate) fn reply_like(&self, other: &Reply) -> Option<Reply> {
        match *self == Self::from(other).brief() {
            true => Some(other.clone()),
            false => self.reply(other.answer()),
        }
    }
}

impl From<&Reply> for Testimony {
    fn from(reply: &Reply) -> Self {
        let (worker, request, signature) = (reply.worker(), reply.request(), reply.signature());
        Self { worker, request, answer: reply.answer().clone().into(), signature }
    }
}
