//! A tenant's view of its batches.

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use utoipa::ToSchema;

use super::SpanRange;
use crate::Address;

/// Where a job stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// Acknowledged, and not yet started.
    Queued,
    /// Workers are being asked.
    Proving,
    /// Proved, but held until all earlier batches are published or skipped.
    Proved,
    /// Its proof can be fetched. That is final.
    Published,
    /// It holds later batches until it is retried, submitted again or skipped.
    Failed,
    /// It has no proof. That is final.
    Skipped,
    /// A span's proof covers it, and it has none of its own. That is final.
    Spanned,
}

impl JobState {
    /// Whether the job stays as it is until its tenant acts.
    pub fn is_settled(self) -> bool {
        matches!(self, Self::Published | Self::Failed | Self::Skipped | Self::Spanned)
    }
}

/// Why a job is not moving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", tag = "for")]
pub enum Waiting {
    /// Too few workers are responsive.
    Workers,
    /// Other jobs are ahead of it in the queue.
    Turn,
    /// An earlier batch that is missing, failed or unfinished.
    Batch {
        /// Its number.
        batch: u64,
    },
    /// A batch with the same statement, whose proof this one will take.
    Twin {
        /// Its number.
        batch: u64,
    },
    /// Its span, since the tenant wants only spans.
    Span,
}

/// Why a job failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureCode {
    /// The witness breaks a gate or a lookup.
    UnsatisfiedWitness,
    /// The witness cannot be read.
    MalformedWitness,
    /// Every gate holds, but the slices disagree with each other or with the public inputs.
    InconsistentWitness,
    /// The service's own fault: a slice, a key or a journal is not in the store as it was put there.
    WitnessLost,
    /// Liars spoiled as many attempts as the operator allows.
    TooManyAttempts,
    /// The job's time ran out.
    DeadlinePassed,
    /// By the tenant.
    Cancelled,
    /// A bug in the service stopped the job.
    Internal,
    /// The circuit's calculator refused an input, or went beyond its fuel or its memory.
    CalculatorFailed,
}

/// Why a job failed, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// For programs.
    pub code: FailureCode,
    /// For people.
    pub reason: String,
}

/// One batch of one tenant. Moments are in milliseconds since the Unix epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    /// Whose it is.
    pub tenant: String,
    /// Its number.
    pub batch: u64,
    /// Where it stands.
    pub state: JobState,
    /// Absent, like `statement`, only if the batch was skipped without ever being submitted.
    #[schema(value_type = Option<String>)]
    pub circuit: Option<Digest>,
    /// A hash of the circuit and the public inputs.
    #[schema(value_type = Option<String>)]
    pub statement: Option<Digest>,
    /// How many witnesses the statement has.
    pub witnesses: Option<u16>,
    /// Why it is not moving, if it is not.
    pub waiting: Option<Waiting>,
    /// A blob that it needs, and that keeps giving errors. It goes on once that can be read. To mend
    /// one under `_uploads/`, submit the same witness again. For any other, register the circuit again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreadable: Option<String>,
    /// Present if it has failed.
    pub failure: Option<Failure>,
    /// If it is `spanned`, the number of that span.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub span: Option<u64>,
    /// If it is a span, the batches that it covers. One that store format 9 or an earlier one recorded has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batches: Option<SpanRange>,
    /// How often the job was started: once, and again for each retry or new witness.
    pub tries: u32,
    /// Attempts in the latest run. Each failed proof costs one. Zero if no work was needed.
    pub attempts: u32,
    /// In the latest attempt.
    pub barriers_passed: u32,
    /// In each attempt.
    pub barriers: u32,
    /// The size of one chunk's answers at the barriers that were passed.
    pub reply_bytes_per_chunk: u64,
    /// The longest time from a failed proof until its evidence was durable.
    pub blame_ms: u64,
    /// When the service took it.
    pub acknowledged_at: u64,
    /// When it fails, unless it is proved first.
    pub deadline: u64,
    /// When its proof is expected, if nothing fails. Absent unless it is live and there are workers,
    /// and in its first moments.
    pub expected_at: Option<u64>,
    /// When its latest run ended.
    pub finished_at: Option<u64>,
}

/// How a job stood when its tenant decided to steer it. A job never stands like that again once the
/// call has changed it, so a try that arrives late does nothing. A missing batch has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// As in its status.
    pub tries: u32,
    /// Whether its state was `failed`.
    pub has_failed: bool,
}

impl std::fmt::Display for Seen {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}{}", self.tries, if self.has_failed { " failed" } else { "" })
    }
}

impl std::str::FromStr for Seen {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let failed = text.strip_suffix(" failed");
        Ok(Self { tries: failed.unwrap_or(text).parse()?, has_failed: failed.is_some() })
    }
}

/// Some of a tenant's jobs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobList {
    /// The first batch that is neither published nor skipped.
    pub next_batch: u64,
    /// In the order of their batches.
    pub jobs: Vec<JobStatus>,
}

/// A proof, with all that is needed to verify it but the circuit's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublishedProof {
    /// The number of its job.
    pub batch: u64,
    /// The id of its circuit.
    #[schema(value_type = String)]
    pub circuit: Digest,
    /// How many witnesses it is about.
    pub witnesses: u16,
    /// Decimal strings, as snarkjs writes them: each witness's, one after another.
    pub public: Vec<String>,
    /// Hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
    /// If it is a span's, the batches that it covers. One that store format 9 or an earlier one recorded has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batches: Option<SpanRange>,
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
    /// In the order of their batches.
    pub proofs: Vec<PublishedProof>,
    /// Where the next page starts.
    pub next: u64,
    /// It changes with a restore or a rewind, after which the numbers of earlier pages may be used again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub history: Option<crate::Id>,
}

/// Who worked on a job when, as the present leader saw it. Kept for recent jobs only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    /// In the order in which they were sent.
    pub spans: Vec<Span>,
}

/// One request to one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Span {
    /// Who was asked.
    #[schema(value_type = String)]
    pub worker: Address,
    /// For which chunk.
    pub chunk: u32,
    /// From 1.
    pub attempt: u32,
    /// From 0.
    pub barrier: u32,
    /// The name of that barrier's step.
    pub step: String,
    /// Sent because another worker was late.
    pub hedge: bool,
    /// In milliseconds since the Unix epoch.
    pub sent_at: u64,
    /// Absent while it is pending.
    pub ended_at: Option<u64>,
    /// How it ended.
    pub outcome: SpanOutcome,
}

/// What became of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SpanOutcome {
    /// Nothing yet.
    Pending,
    /// Its answer was the first.
    Answered,
    /// Another worker answered first.
    Overtaken,
    /// The worker left, or gave the request back.
    Lost,
    /// Its answer was shown to be false.
    Lie,
}
