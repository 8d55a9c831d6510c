//! A tenant's view of its batches.

use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use utoipa::ToSchema;

use crate::Address;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// Acknowledged, and not yet started.
    Queued,
    Proving,
    /// Proved, but held until all earlier batches are published or skipped.
    Proved,
    Published,
    Failed,
    Skipped,
}

impl JobState {
    /// Whether the job stays as it is until its tenant acts.
    pub fn is_settled(self) -> bool {
        matches!(self, Self::Published | Self::Failed | Self::Skipped)
    }
}

/// Why a job is not moving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", tag = "for")]
pub enum Waiting {
    Workers,
    Turn,
    /// An earlier batch that is missing, failed or unfinished.
    Batch {
        batch: u64,
    },
    /// A batch with the same statement, whose proof this one will take.
    Twin {
        batch: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureCode {
    UnsatisfiedWitness,
    MalformedWitness,
    /// Every gate holds, but the slices disagree with each other or with the public inputs.
    InconsistentWitness,
    /// The service's own fault: a slice, a key or a journal is not in the store as it was put there.
    WitnessLost,
    TooManyAttempts,
    DeadlinePassed,
    Cancelled,
    /// A bug in the service stopped the job.
    Internal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    pub code: FailureCode,
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    pub tenant: String,
    pub batch: u64,
    pub state: JobState,
    /// Absent, like `statement`, only if the batch was skipped without ever being submitted.
    #[schema(value_type = Option<String>)]
    pub circuit: Option<Digest>,
    #[schema(value_type = Option<String>)]
    pub statement: Option<Digest>,
    /// How many witnesses the statement has.
    pub witnesses: Option<u8>,
    pub waiting: Option<Waiting>,
    pub failure: Option<Failure>,
    /// How often the job was started: once, and again for each retry or new witness.
    pub tries: u32,
    /// Attempts in the latest run. Each failed proof costs one. Zero if no work was needed.
    pub attempts: u32,
    pub barriers_passed: u32,
    pub barriers: u32,
    pub reply_bytes_per_chunk: u64,
    /// The longest time from a failed proof until its evidence was durable.
    pub blame_ms: u64,
    pub acknowledged_at: u64,
    pub deadline: u64,
    pub finished_at: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobList {
    /// The first batch that is neither published nor skipped.
    pub next_batch: u64,
    pub jobs: Vec<JobStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublishedProof {
    pub batch: u64,
    #[schema(value_type = String)]
    pub circuit: Digest,
    #[serde(default = "super::upload::one")]
    pub witnesses: u8,
    /// Decimal strings, as snarkjs writes them: each witness's, one after another.
    pub public: Vec<String>,
    /// Hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

impl PublishedProof {
    /// The public inputs of each witness.
    pub fn public_by_witness(&self) -> Vec<&[String]> {
        let each = self.public.len() / usize::from(self.witnesses.max(1));
        (0..self.witnesses.into()).map(|at: usize| &self.public[at * each..][..each]).collect()
    }
}

/// Consecutive published proofs. A batch that is left out was skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProofPage {
    pub proofs: Vec<PublishedProof>,
    /// Where the next page starts.
    pub next: u64,
}

/// Who worked on a job when, as the present leader saw it. Kept for recent jobs only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    pub spans: Vec<Span>,
}

/// One request to one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Span {
    #[schema(value_type = String)]
    pub worker: Address,
    pub chunk: u32,
    pub attempt: u32,
    pub barrier: u32,
    pub step: String,
    /// Sent because another worker was late.
    pub hedge: bool,
    pub sent_at: u64,
    pub ended_at: Option<u64>,
    pub outcome: SpanOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SpanOutcome {
    Pending,
    Answered,
    /// Another worker answered first.
    Overtaken,
    /// The worker left, or gave the request back.
    Lost,
    Lie,
}
