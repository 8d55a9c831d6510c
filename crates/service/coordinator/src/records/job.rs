//! What the ledger records.

use ark_ff::{BigInteger, PrimeField};
use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use shardproof_protocol::{
    Id,
    api::{Failure, FailureCode},
};
use shardproof_prover::Scheme;
use shardproof_verifier::Fr;

use super::Stored;
use crate::{keys::SliceRef, time::Time};

/// How a circuit is cut, for good. It is enough to make lost keys again, and to know them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The digest of its `CutKey`.
    pub key: Digest,
    pub scheme: Scheme,
    pub log_chunk: u8,
}

/// A circuit, and the public inputs of each of a batch's witnesses, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub circuit: Digest,
    pub witnesses: u8,
    pub digest: Digest,
}

impl Statement {
    /// Clients keep the digest, so it depends on no format of ours. `docs/service.md` defines it.
    pub fn new(circuit: Digest, witnesses: u8, public: &[Fr]) -> Self {
        let mut hasher = blake3::Hasher::new();
        // A circuit may have no public inputs, so their number does not tell that of the witnesses.
        match witnesses {
            1 => hasher.update(b"shardproof statement 1").update(&circuit.0),
            _ => hasher.update(b"shardproof statement n").update(&circuit.0).update(&[witnesses]),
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
    pub public: Vec<String>,
    /// The cut that the slices were made for.
    pub log_chunk: u8,
    /// By [`slice_number`](crate::keys::slice_number).
    pub slices: Vec<SliceRef>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProofRecord {
    pub public: Vec<String>,
    pub proof: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadRecord {
    pub tenant: String,
    pub batch: u64,
    pub statement: Statement,
    /// How long the job may take once acknowledged.
    pub allowance: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessRecord {
    pub digest: Digest,
    pub upload: Id,
    /// A [`Manifest`]. Absent if the witness could not be sliced, and once it is of no more use.
    pub manifest: Option<Stored>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    Live {
        run: Id,
    },
    /// Final. Holds a [`ProofRecord`].
    Proved(Stored),
    Failed(FailureRecord),
    /// Final.
    Skipped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureRecord {
    pub cause: Cause,
    pub reason: String,
}

/// Stored by position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    UnsatisfiedWitness,
    MalformedWitness,
    InconsistentWitness,
    WitnessLost,
    TooManyAttempts,
    DeadlinePassed,
    Cancelled,
    Internal,
}

impl Cause {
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
            Cause::Internal => FailureCode::Internal,
        };
        Self { code, reason: reason.clone() }
    }
}

/// What the latest run cost.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    pub attempts: u32,
    pub barriers_passed: u32,
    pub barriers: u32,
    pub reply_bytes_per_chunk: u64,
    pub blame: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRecord {
    pub stage: Stage,
    /// While it is live: whether its run has not begun, because another batch has its statement.
    pub follows: bool,
    pub statement: Option<Statement>,
    pub witness: Option<WitnessRecord>,
    pub runs: u32,
    pub effort: Effort,
    pub acknowledged_at: Time,
    pub allowance: Time,
    pub deadline: Time,
    pub finished_at: Option<Time>,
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
        }
    }

    /// Whether a run could start.
    pub fn has_witness(&self) -> bool {
        self.witness.as_ref().is_some_and(|witness| witness.manifest.is_some())
    }

    pub fn is_final(&self) -> bool {
        matches!(self.stage, Stage::Proved(_) | Stage::Skipped)
    }

    pub fn run(&self) -> Option<Id> {
        if let Stage::Live { run } = self.stage { Some(run) } else { None }
    }

    pub fn proof(&self) -> Option<&Stored> {
        if let Stage::Proved(proof) = &self.stage { Some(proof) } else { None }
    }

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
    }
}
