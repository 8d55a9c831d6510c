//! Proofs that this process has just verified and saved, and that nobody has fetched yet.
//!
//! The first reader of each is spared a GET and a second verification. Later ones read the stored
//! proof, so that its damage is still noticed and mended.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use shardproof_prover::CutKey;

use crate::proofs::Proved;
use crate::records::{Statement, Stored};

const BYTES: usize = 16 << 20;

struct Fresh {
    key: Weak<CutKey>,
    proof: Proved,
    bytes: usize,
}

/// The latest first.
#[derive(Default)]
pub(crate) struct FreshProofs(Mutex<VecDeque<Fresh>>);

impl FreshProofs {
    /// It was verified under `key`, and takes so many bytes.
    pub(crate) fn keep(&self, key: &Arc<CutKey>, proof: Proved, bytes: usize) {
        let (mut all, mut total) = (self.0.lock().expect("no holder panics"), 0);
        all.push_front(Fresh { key: Arc::downgrade(key), proof, bytes });
        all.retain(|fresh| {
            total += fresh.bytes;
            total <= BYTES
        });
    }

    pub(crate) fn take(&self, key: &Arc<CutKey>, of: Statement, stored: &Stored) -> Option<Proved> {
        let mut all = self.0.lock().expect("no holder panics");
        let at = all.iter().position(|Fresh { key: own, proof, .. }| {
            proof.statement() == of && proof.stored() == stored && own.as_ptr() == Arc::as_ptr(key)
        })?;
        all.remove(at).map(|fresh| fresh.proof)
    }
}
