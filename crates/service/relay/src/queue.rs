//! The service's published proofs, numbered as the contract numbers them.
//!
//! The contract counts the batches that it has taken. So its batch n is the n-th published proof
//! that is not passed over, and the two numbers differ once a batch has been skipped.

use std::collections::VecDeque;

use alloy_primitives::{Bytes, U256};
use serde::Serialize;
use shardproof_protocol::api::PublishedProof;

/// A published batch that the contract will never take.
#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error(
    "the contract will never take batch {batch}: {reason}. To go on without it, give every relay \
     `--pass-over {batch}` from now on, and submit what should follow as a later batch"
)]
pub struct Refusal {
    /// The service's number.
    pub batch: u64,
    /// Why not.
    pub reason: String,
}

/// A proof of steps from one root to the next.
pub(crate) struct Batch {
    /// The service's number.
    pub(crate) number: u64,
    pub(crate) old_root: U256,
    /// The root after each witness.
    pub(crate) new_roots: Vec<U256>,
    pub(crate) proof: Bytes,
}

/// Batches that each start at the root where the one before ends.
#[derive(Default)]
pub(crate) struct Queue {
    /// The contract's number for the first of `batches`.
    start: u64,
    batches: VecDeque<Batch>,
    /// The number and the last root of the batch that was pushed last.
    last: Option<(u64, U256)>,
    /// Why the batch after them cannot follow. Nothing more is queued then.
    pub(crate) refusal: Option<Refusal>,
}

impl Queue {
    pub(crate) fn start(&self) -> u64 {
        self.start
    }

    pub(crate) fn end(&self) -> u64 {
        self.start + self.batches.len() as u64
    }

    pub(crate) fn push(&mut self, published: PublishedProof) {
        let batch = published.batch;
        if self.refusal.is_none() {
            self.refusal = self.append(published).err().map(|reason| Refusal { batch, reason });
        }
    }

    fn append(&mut self, published: PublishedProof) -> Result<(), String> {
        let roots = published.public.iter().map(|root| root.parse::<U256>().ok());
        let roots: Vec<_> = roots.collect::<Option<_>>().unwrap_or_default();
        let steps = roots.as_chunks::<2>().0;
        if steps.is_empty() || roots.len() != 2 * usize::from(published.witnesses) {
            return Err("its public inputs are not an old and a new root for each witness".into());
        }
        if let Some(gap) = steps.windows(2).position(|pair| pair[0][1] != pair[1][0]) {
            return Err(format!("witness {} does not start where witness {gap} ends", gap + 1));
        }
        let (number, old_root) = (published.batch, steps[0][0]);
        if let Some((last, root)) = self.last.filter(|(_, root)| *root != old_root) {
            return Err(format!("it starts at root {old_root}, but batch {last} ends at {root}"));
        }
        let new_roots: Vec<_> = steps.iter().map(|[_, new]| *new).collect();
        self.last = new_roots.last().map(|&root| (number, root));
        self.batches.push_back(Batch {
            number,
            old_root,
            new_roots,
            proof: published.proof.into(),
        });
        Ok(())
    }

    /// Takes the first batch, with the contract's number for it, if that is below `end`.
    pub(crate) fn pop_before(&mut self, end: u64) -> Option<(u64, Batch)> {
        let batch = self.batches.pop_front_if(|_| self.start < end)?;
        self.start += 1;
        Some((self.start - 1, batch))
    }

    /// The batches from the contract's number `first` on.
    pub(crate) fn since(&self, first: u64) -> impl Iterator<Item = &Batch> {
        let passed = first.checked_sub(self.start).map_or(usize::MAX, |passed| passed as usize);
        self.batches.iter().skip(passed)
    }
}
