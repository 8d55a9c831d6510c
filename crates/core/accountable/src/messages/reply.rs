//! A worker's signed answer to one request.

use alloc::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;

use crate::Domain;
use crate::{Address, Identity, Signature, Testimony};

/// A reply whose signature was checked. The answer is any bytes that the worker chose to sign.
///
/// Deserializing is for the coordinator's own journal, and does not check the signature again.
/// The judge does, before it convicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply(Arc<Signed>);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Signed {
    worker: Address,
    request: Digest,
    answer: Bytes,
    signature: Signature,
}

impl Reply {
    /// Signs any bytes as the answer to the request with this digest.
    pub fn sign(identity: &Identity, request: Digest, answer: Bytes) -> Self {
        let body = [request.0, Digest::of(&answer).0];
        let signature = identity.sign(Domain::Reply, body.as_flattened());
        Self(Arc::new(Signed { worker: identity.address(), request, answer, signature }))
    }

    /// `None` unless `worker` made the signature: bytes with a bad signature are nobody's.
    pub fn check(
        worker: Address,
        request: Digest,
        answer: Bytes,
        signature: Signature,
    ) -> Option<Self> {
        let reply = Self(Arc::new(Signed { worker, request, answer, signature }));
        Testimony::from(&reply).is_signed().then_some(reply)
    }

    /// Who signed it.
    pub fn worker(&self) -> Address {
        self.0.worker
    }

    /// The digest of the request that this answers.
    pub fn request(&self) -> Digest {
        self.0.request
    }

    /// The bytes that were signed.
    pub fn answer(&self) -> &Bytes {
        &self.0.answer
    }

    /// Covers the worker's address, the request and the answer.
    pub fn signature(&self) -> Signature {
        self.0.signature
    }
}
