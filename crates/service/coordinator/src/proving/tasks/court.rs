//! Replaying what workers signed, against a chunk's true inputs.

use bytes::Bytes;
use futures::future::try_join_all;
use shardproof_circuit::Digest;
use shardproof_protocol::{Evidence, Judge, Request, Source, Verdict};
use shardproof_prover::{Answer, InputKind, Refusal, Test};

use super::Workshop;
use crate::{
    evidence,
    proving::assignment::Assignment,
    records::{Cause, FailureRecord},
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
    Input(FailureRecord),
    /// The service's own trouble.
    Store(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for Obstacle {
    fn from(error: E) -> Self {
        Self::Store(error.into())
    }
}

impl Obstacle {
    /// Separates what ends the job from what ends only this run of the task.
    pub fn split<T>(result: Result<T, Self>) -> anyhow::Result<Result<T, FailureRecord>> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Self::Input(failure)) => Ok(Err(failure)),
            Err(Self::Store(error)) => Err(error),
        }
    }

    fn refused(chunk: u32, refusal: Refusal) -> Self {
        let cause = match refusal {
            Refusal::Unsatisfied { .. } => Cause::UnsatisfiedWitness,
            _ => Cause::MalformedWitness,
        };
        Self::Input(cause.with(format!("chunk {chunk}: {refusal}; submit another witness")))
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
    Evidence { inputs: Vec::new(), ..evidence }
}

/// Some of a chunk's inputs, fetched, in order.
pub struct Case {
    chunk: u32,
    inputs: Vec<(InputKind, Digest, Bytes)>,
}

impl Case {
    pub async fn fetch(
        shop: &Workshop,
        assignment: &Assignment,
        chunk: u32,
        kinds: &[InputKind],
    ) -> Result<Self, Obstacle> {
        let fetch = |(kind, source): (InputKind, Source)| async move {
            let bytes = match kind.is_key() {
                true => shop.key(source.digest).await?,
                false => shop.blobs.at_most(source.bytes).get(&source.key, source.digest).await?,
            };
            Ok::<_, Obstacle>((kind, source.digest, bytes))
        };
        let inputs = try_join_all(assignment.sources(chunk, kinds).into_iter().map(fetch)).await?;
        Ok(Self { chunk, inputs })
    }

    pub fn passes(&self, test: &Test) -> Result<bool, Obstacle> {
        let inputs = self.inputs.iter().map(|(kind, _, bytes)| (*kind, &bytes[..]));
        test.passes(inputs).map_err(|refusal| Obstacle::refused(self.chunk, refusal))
    }

    /// Puts back the inputs that [`without_inputs`] took out.
    pub fn complete(self, bare: Evidence) -> Evidence {
        Evidence { inputs: self.inputs.into_iter().map(|(_, _, bytes)| bytes).collect(), ..bare }
    }

    /// `request` is any of the chunk's.
    pub fn judge(self, request: &Request) -> Result<Judge, Obstacle> {
        Ok(Judge::new(request, self.inputs.into_iter().map(|(_, digest, bytes)| (digest, bytes)))?)
    }
}
