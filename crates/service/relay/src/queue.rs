//! The service's published proofs, numbered as the contract numbers them.
//!
//! The contract counts the batches that it has taken, so its numbers fall behind the service's by
//! one for each batch that is skipped.

use std::collections::VecDeque;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use serde::Serialize;
use shardproof_protocol::api::PublishedProof;

/// A published batch that the contract will never take.
#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error(
    "the contract will never take batch {batch}: {reason}. To go on, submit what follows the \
     contract's root as a later batch N, and start every relay with `--from N --at {at}`"
)]
pub struct Refusal {
    /// The service's number.
    pub batch: u64,
    /// The number that the contract gives the next batch that it takes.
    pub at: u64,
    /// Why not.
    pub reason: String,
}

/// A proof of steps from one root to another.
pub(crate) struct Batch {
    /// The service's number.
    pub(crate) number: u64,
    pub(crate) old_root: U256,
    /// Those of each witness, which begin with its old and its new root.
    pub(crate) inputs: Vec<U256>,
    pub(crate) proof: Bytes,
}

impl Batch {
    /// As the contract's `statementOf` has it.
    pub(crate) fn statement(&self) -> B256 {
        keccak256(Vec::from_iter(self.inputs.iter().flat_map(U256::to_be_bytes::<32>)))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.proof.len() + 32 * self.inputs.len()
    }

    /// What its bytes alone cost a transaction (EIP-7623).
    pub(crate) fn least_gas(&self) -> u64 {
        let inputs = self.inputs.iter().flat_map(U256::to_be_bytes::<32>);
        inputs.chain(self.proof.iter().copied()).map(|byte| if byte == 0 { 10 } else { 40 }).sum()
    }
}

/// Batches that each start at the root where the one before ends.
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
    pub(crate) fn new(start: u64) -> Self {
        Self { start, batches: VecDeque::new(), last: None, refusal: None }
    }

    pub(crate) fn start(&self) -> u64 {
        self.start
    }

    pub(crate) fn end(&self) -> u64 {
        self.start + self.batches.len() as u64
    }

    pub(crate) fn push(&mut self, published: PublishedProof) {
        let (batch, at) = (published.batch, self.end());
        if self.refusal.is_none() {
            self.refusal = self.append(published).err().map(|reason| Refusal { batch, at, reason });
        }
    }

    fn append(&mut self, published: PublishedProof) -> Result<(), String> {
        let inputs = published.public.iter().map(|input| input.parse::<U256>().ok());
        let inputs: Vec<_> = inputs.collect::<Option<_>>().unwrap_or_default();
        let width = inputs.len().checked_div(published.witnesses.into()).unwrap_or(0);
        if width < 2 {
            return Err("its circuit lacks public inputs for an old and a new root".into());
        }
        let steps: Vec<_> = inputs.chunks_exact(width).collect();
        if let Some(gap) = steps.windows(2).position(|pair| pair[0][1] != pair[1][0]) {
            return Err(format!("witness {} does not start where witness {gap} ends", gap + 1));
        }
        let (old_root, new_root) = (steps[0][0], steps[steps.len() - 1][1]);
        if let Some((last, root)) = self.last.filter(|(_, root)| *root != old_root) {
            return Err(format!("it starts at root {old_root}, but batch {last} ends at {root}"));
        }
        let (number, proof) = (published.batch, published.proof.into());
        self.last = Some((number, new_root));
        self.batches.push_back(Batch { number, old_root, inputs, proof });
        Ok(())
    }

    /// Takes the first batch.
    pub(crate) fn pop(&mut self) -> Option<Batch> {
        self.batches.pop_front().inspect(|_| self.start += 1)
    }

    /// The batches from the contract's number `first` on.
    pub(crate) fn since(&self, first: u64) -> impl Iterator<Item = &Batch> {
        let passed = first.checked_sub(self.start).map_or(usize::MAX, |passed| passed as usize);
        self.batches.iter().skip(passed)
    }
}
