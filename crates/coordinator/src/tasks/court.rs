//! Replaying what workers signed, against a chunk's true inputs.

use std::sync::Arc;

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::{
    Evidence, Judge, Verdict,
    api::{Failure, FailureCode},
};
use shardproof_prover::{Answer, Chunk, Refusal, Shard};
use shardproof_store::Error;

use super::Workshop;
use crate::{
    assignment::{Assignment, Sources},
    evidence,
};

/// A verdict whose evidence is durable.
#[derive(Clone)]
pub struct Conviction {
    pub verdict: Verdict,
    pub evidence: Digest,
}

impl Conviction {
    pub(super) async fn file(
        shop: &Workshop,
        verdict: Verdict,
        evidence: Evidence,
    ) -> anyhow::Result<Self> {
        Ok(Self { verdict, evidence: evidence::file(shop, evidence).await? })
    }
}

/// Why a chunk could not be examined.
pub enum Obstacle {
    /// The job cannot be proved.
    Input(Failure),
    /// Try again.
    Store(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for Obstacle {
    fn from(error: E) -> Self {
        Self::Store(error.into())
    }
}

impl Obstacle {
    /// Separates what ends the job from what ends only this run of the task.
    pub fn split<T>(result: Result<T, Self>) -> anyhow::Result<Result<T, Failure>> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Self::Input(failure)) => Ok(Err(failure)),
            Err(Self::Store(error)) => Err(error),
        }
    }

    fn refused(chunk: u32, refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::Unsatisfied { .. } => FailureCode::UnsatisfiedWitness,
            _ => FailureCode::MalformedWitness,
        };
        Self::Input(Failure {
            code,
            reason: format!("chunk {chunk}: {refusal}; submit another witness"),
        })
    }
}

/// The bytes of a true answer, unless it shows that the input is at fault.
pub fn usable(chunk: u32, truth: Answer) -> Result<Bytes, Obstacle> {
    match truth {
        Answer::Refusal(refusal) => Err(Obstacle::refused(chunk, refusal)),
        truth => Ok(truth.to_bytes().into()),
    }
}

/// What is kept of evidence until it is filed: a chunk's inputs are megabytes, and liars are many.
pub fn without_inputs(evidence: Evidence) -> Evidence {
    Evidence { shard: Bytes::new(), slice: Bytes::new(), basis: None, ..evidence }
}

/// A chunk's shard and slice, fetched.
pub struct Case {
    pub assignment: Arc<Assignment>,
    pub chunk: u32,
    shard: Bytes,
    slice: Bytes,
}

impl Case {
    pub async fn fetch(
        shop: &Workshop,
        assignment: &Arc<Assignment>,
        chunk: u32,
    ) -> Result<Self, Obstacle> {
        let Sources { shard, slice, .. } = assignment.sources(chunk);
        let slices = shop.blobs.at_most(slice.bytes);
        let (shard, stored) = futures::join!(shop.key(shard.digest), slices.get(&slice.key));
        match stored {
            Ok(bytes) if Digest::of(&bytes) == slice.digest => {
                Ok(Self { assignment: assignment.clone(), chunk, shard: shard?, slice: bytes })
            }
            Ok(_) | Err(Error::NotFound(_)) => Err(Obstacle::Input(Failure {
                code: FailureCode::WitnessLost,
                reason: format!(
                    "the slice of chunk {chunk} is not as it was submitted; submit it again"
                ),
            })),
            Err(error) => Err(error.into()),
        }
    }

    pub fn true_chunk(&self) -> Result<Chunk, Obstacle> {
        let place = self.assignment.key.place(self.chunk);
        Shard::from_bytes(&self.shard)
            .and_then(|shard| Chunk::new(place, Arc::new(shard), &self.slice))
            .map_err(|refusal| Obstacle::refused(self.chunk, refusal))
    }

    /// Puts back the inputs that [`without_inputs`] took out.
    pub async fn complete(self, shop: &Workshop, bare: Evidence) -> anyhow::Result<Evidence> {
        let basis = self.basis(shop, bare.request.query.needs_basis()).await?;
        Ok(Evidence { shard: self.shard, slice: self.slice, basis, ..bare })
    }

    async fn basis(&self, shop: &Workshop, wanted: bool) -> anyhow::Result<Option<Bytes>> {
        match wanted {
            true => shop.key(self.assignment.inputs(self.chunk).basis).await.map(Some),
            false => Ok(None),
        }
    }

    pub async fn judge(&self, shop: &Workshop, with_basis: bool) -> Result<Judge, Obstacle> {
        let Self { assignment, chunk, shard, slice } = self;
        let basis = self.basis(shop, with_basis).await?;
        let (place, inputs) = (assignment.key.place(*chunk), assignment.inputs(*chunk));
        Ok(Judge::new(place, inputs, shard.clone(), slice.clone(), basis)?)
    }
}
