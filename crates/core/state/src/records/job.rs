//! What the ledger records.

use ark_ff::{BigInteger, PrimeField};
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Id,
    api::{Failure, FailureCode, SpanRange},
};
use shardproof_prover::Scheme;
use shardproof_verifier::Fr;

use super::{Stored, encode, receipt::none_at_the_end};
use crate::{keys::SliceRef, time::Time};

/// No blob takes less than a block of a disk.
const LEAST_BLOB_BYTES: u64 = 4 << 10;

/// How a circuit is cut, for good. It is enough to make lost keys again, and to know them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The digest of its `CutKey`.
    pub key: Digest,
    /// The commitment scheme of its keys.
    pub scheme: Scheme,
    /// The logarithm of a chunk's rows.
    pub log_chunk: u8,
}

/// A circuit, and the public inputs of each of a batch's witnesses, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The id under which it was registered.
    pub circuit: Digest,
    /// How many are proved together.
    pub witnesses: u16,
    /// Of the circuit and all the public inputs.
    pub digest: Digest,
}

impl Statement {
    /// Clients keep the digest, so it depends on no format of ours. `docs/service.md` defines it.
    pub fn new(circuit: Digest, witnesses: u16, public: &[Fr]) -> Self {
        let mut hasher = blake3::Hasher::new();
        // A circuit may have no public inputs, so their number does not tell that of the witnesses.
        match witnesses.to_be_bytes() {
            [0, 1] => hasher.update(b"shardproof statement 1").update(&circuit.0),
            [0, few] => hasher.update(b"shardproof statement n").update(&circuit.0).update(&[few]),
            many => hasher.update(b"shardproof statement w").update(&circuit.0).update(&many),
        };
        for input in public {
            hasher.update(&input.into_bigint().to_bytes_be());
        }
        Self { circuit, witnesses, digest: hasher.finalize().into() }
    }
}

/// What a run needs beside the circuit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The public inputs, in decimal.
    pub public: Vec<String>,
    /// The cut that the slices were made for.
    pub log_chunk: u8,
    /// By [`slice_number`](crate::keys::slice_number). In that of an upload's early steps, those that
    /// no answer has read are the default.
    pub slices: Vec<SliceRef>,
}

/// A proof as it is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProofRecord {
    /// The public inputs, in decimal.
    pub public: Vec<String>,
    /// Encoded.
    pub proof: Vec<u8>,
}

/// An upload that is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadRecord {
    /// Whose it is.
    pub tenant: String,
    /// The number that its job will have.
    pub batch: u64,
    /// What its witness must prove.
    pub statement: Statement,
    /// How long the job may take once acknowledged.
    pub allowance: Time,
    /// Whether nobody is told its id, or which slices it has. Nobody could resume it, so it ends with its leader.
    #[serde(deserialize_with = "none_at_the_end")]
    pub is_unseen: bool,
    /// When it was opened, which is when a run with its id began. It is zero before format 10.
    #[serde(deserialize_with = "none_at_the_end")]
    pub began: Time,
}

/// The witness that a job was given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessRecord {
    /// Tells one witness from another.
    pub digest: Digest,
    /// Whose folder holds its slices.
    pub upload: Id,
    /// A [`Manifest`]. Absent if the witness could not be sliced, and once it is of no more use.
    pub manifest: Option<Stored>,
}

/// Where a job stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    /// Acknowledged, and not ended.
    Live {
        /// The id of its present run.
        run: Id,
    },
    /// Final. Holds a [`ProofRecord`].
    Proved(Stored),
    /// It may be retried, skipped or submitted again.
    Failed(FailureRecord),
    /// Final.
    Skipped,
    /// Final. The span with this number proves it.
    Spanned(u64),
}

/// Why a job failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureRecord {
    /// For programs.
    pub cause: Cause,
    /// For people.
    pub reason: String,
}

/// Stored by position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The witness breaks a gate.
    UnsatisfiedWitness,
    /// The witness cannot be read.
    MalformedWitness,
    /// Its slices disagree with each other, or with the public inputs.
    InconsistentWitness,
    /// The service has lost a slice or a key.
    WitnessLost,
    /// Liars spoiled as many attempts as the operator allows.
    TooManyAttempts,
    /// The job's time ran out.
    DeadlinePassed,
    /// By the tenant.
    Cancelled,
    /// A bug in the service.
    Internal,
    /// The circuit's calculator made no witness of an input.
    CalculatorFailed,
}

impl Cause {
    /// A failure for this cause.
    pub fn with(self, reason: impl Into<String>) -> FailureRecord {
        FailureRecord { cause: self, reason: reason.into() }
    }
}

impl From<&FailureRecord> for Failure {
    fn from(FailureRecord { cause, reason }: &FailureRecord) -> Self {
        let code = match cause {
            Cause::UnsatisfiedWitness => FailureCode::UnsatisfiedWitness,
            Cause::MalformedWitness => FailureCode::MalformedWitness,
            Cause::InconsistentWitness => FailureCode::InconsistentWitness,
            Cause::WitnessLost => FailureCode::WitnessLost,
            Cause::TooManyAttempts => FailureCode::TooManyAttempts,
            Cause::DeadlinePassed => FailureCode::DeadlinePassed,
            Cause::Cancelled => FailureCode::Cancelled,
            Cause::CalculatorFailed => FailureCode::CalculatorFailed,
            Cause::Internal => FailureCode::Internal,
        };
        Self { code, reason: reason.clone() }
    }
}

/// What the latest run cost.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    /// The number of its latest attempt.
    pub attempts: u32,
    /// In that attempt.
    pub barriers_passed: u32,
    /// In its plan.
    pub barriers: u32,
    /// At the barriers that were passed.
    pub reply_bytes_per_chunk: u64,
    /// The longest time from a failed proof to the next attempt.
    pub blame: Time,
}

/// All that is durable of one batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRecord {
    /// Where it stands.
    pub stage: Stage,
    /// While it is live: whether its run has not begun, because another batch has its statement.
    pub follows: bool,
    /// Absent if it was skipped without ever being submitted.
    pub statement: Option<Statement>,
    /// Absent if it needed none.
    pub witness: Option<WitnessRecord>,
    /// How often it was started.
    pub runs: u32,
    /// Of its latest run.
    pub effort: Effort,
    /// By the clock of the leader that took it.
    pub acknowledged_at: Time,
    /// The time that each run is given.
    pub allowance: Time,
    /// When the present run fails. A new leader works it out again.
    pub deadline: Time,
    /// When its latest run ended.
    pub finished_at: Option<Time>,
    /// What its witnesses were made of.
    #[serde(deserialize_with = "none_at_the_end", skip_serializing_if = "MadeOf::is_unknown")]
    pub made_of: MadeOf,
}

/// Formats before 10 have an optional digest here, which is stored as the first two are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MadeOf {
    /// Its tenant sent them, or it is a span of an earlier format.
    #[default]
    Unknown,
    /// The digest of the calculator and the inputs of a stated batch. It tells a repeated call,
    /// since workers may have given any true witness, in any encoding.
    Inputs(Digest),
    /// The batches of a span.
    Batches(SpanRange),
}

impl MadeOf {
    fn is_unknown(&self) -> bool {
        *self == Self::Unknown
    }
}

/// How far a tenant's batches are archived. An earlier restore may have written only the number.
#[derive(Default, Serialize, Deserialize)]
pub struct FloorRecord {
    /// The first that is not.
    pub batch: u64,
    /// What the archive holds for those that [took no work](JobRecord::took_no_work).
    #[serde(deserialize_with = "none_at_the_end")]
    pub workless_bytes: u64,
    /// The one in which it was written. A later one may have moved the floor.
    #[serde(deserialize_with = "none_at_the_end")]
    pub generation: u64,
}

impl JobRecord {
    /// A record for the caller to give a stage.
    pub fn blank(statement: Option<Statement>, now: Time, allowance: Time) -> Self {
        Self {
            stage: Stage::Skipped,
            follows: false,
            statement,
            witness: None,
            runs: 0,
            effort: Effort::default(),
            acknowledged_at: now,
            allowance,
            deadline: now + allowance,
            finished_at: None,
            made_of: MadeOf::Unknown,
        }
    }

    /// Whether a run could start.
    pub fn has_witness(&self) -> bool {
        self.witness.as_ref().is_some_and(|witness| witness.manifest.is_some())
    }

    /// Whether it is proved, skipped or spanned.
    pub fn is_final(&self) -> bool {
        matches!(self.stage, Stage::Proved(_) | Stage::Skipped | Stage::Spanned(_))
    }

    /// Whether it was skipped, or took another batch's proof, before it had passed a barrier.
    pub fn took_no_work(&self) -> bool {
        matches!(self.stage, Stage::Proved(_) | Stage::Skipped) && self.effort.barriers_passed == 0
    }

    /// What the archive holds for it, if it took no work.
    pub fn workless_bytes(&self) -> u64 {
        if self.took_no_work() { 2 * LEAST_BLOB_BYTES.max(encode(self).len() as u64) } else { 0 }
    }

    /// Its run, if it is live.
    pub fn run(&self) -> Option<Id> {
        if let Stage::Live { run } = self.stage { Some(run) } else { None }
    }

    /// Its proof, if it has one.
    pub fn proof(&self) -> Option<&Stored> {
        if let Stage::Proved(proof) = &self.stage { Some(proof) } else { None }
    }

    /// The batch in whose folder its proof lies: this one, or a twin.
    pub fn keeper(&self) -> Option<u64> {
        self.proof()?.keeper()
    }

    /// The batches that it covers, if it is a span that says so.
    pub fn batches(&self) -> Option<SpanRange> {
        if let MadeOf::Batches(range) = self.made_of { Some(range) } else { None }
    }

    /// Whether this is its statement.
    pub fn states(&self, statement: Statement) -> bool {
        self.statement == Some(statement)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statements_digest_is_pinned() {
        let statement = Statement::new(Digest([7; 32]), 1, &[Fr::from(1), -Fr::from(1)]);
        assert_eq!(
            statement.digest.to_string(),
            "469b34fdfd33b2bd7d9f38c5475ed6d497e335357c786ca64798e7ad2f3fc006"
        );
        let several = [&b"shardproof statement n"[..], &[7; 32], &[2]].concat();
        assert_eq!(Statement::new(Digest([7; 32]), 2, &[]).digest, Digest::of(&several));
        let many = [&b"shardproof statement w"[..], &[7; 32], &[1, 2]].concat();
        assert_eq!(Statement::new(Digest([7; 32]), 258, &[]).digest, Digest::of(&many));
    }

    #[test]
    fn the_inputs_of_a_job_are_stored_as_before_spans_had_their_batches() {
        let (job, inputs) = (JobRecord::blank(None, 1, 2), Digest([7; 32]));
        let earlier = postcard::to_stdvec(&(&job, Some(inputs))).unwrap();
        let read: JobRecord = postcard::from_bytes(&earlier).unwrap();
        assert_eq!(read.made_of, MadeOf::Inputs(inputs));
        assert_eq!(postcard::to_stdvec(&read).unwrap(), earlier);
    }

    #[test]
    fn a_statement_that_was_stored_with_one_byte_for_its_witnesses_is_read() {
        let statement = Statement::new(Digest([7; 32]), 64, &[]);
        let stored = postcard::to_stdvec(&(statement.circuit, 64u8, statement.digest)).unwrap();
        assert_eq!(postcard::from_bytes(&stored), Ok(statement));
    }
}
