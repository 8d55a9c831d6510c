//! Everything that outlives a leader, and its keys in the metadata store.

mod reading;
mod stored;

use anyhow::bail;
use ark_ff::{BigInteger, PrimeField};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, api::Failure};
use shardproof_prover::{Outline, Plan, Schedule, Scheme};
use shardproof_store::Write;
use shardproof_verifier::Fr;

pub use self::reading::{Records, TenantRecords};
pub use self::stored::Stored;
use crate::core::Time;

/// Leads every value, so that a coordinator refuses records that it would misread.
const FORMAT: u8 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("records hold only plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    match bytes.split_first() {
        Some((&FORMAT, value)) => Ok(postcard::from_bytes(value)?),
        None => bail!("no copy of it is sound"),
        _ => bail!("a record is not in format {FORMAT}; run the version that wrote it"),
    }
}

pub fn put(key: String, value: &impl Serialize) -> Write {
    Write::Put(key, encode(value))
}

/// The keys of the metadata store. Numbers are padded so that keys sort by them.
pub mod key {
    use super::{Address, Digest, Id};

    pub fn circuit(tenant: &str, circuit: Digest) -> String {
        format!("circuit/{tenant}/{circuit}")
    }
    pub fn job(tenant: &str, batch: u64) -> String {
        format!("job/{tenant}/{batch:020}")
    }
    /// In the archive only: a job that proved this statement.
    pub fn statement(tenant: &str, statement: Digest) -> String {
        format!("statement/{tenant}/{statement}")
    }
    /// The tenant's first batch that is not archived.
    pub fn floor(tenant: &str) -> String {
        format!("floor/{tenant}")
    }
    /// How long each of the tenant's live tries had left, when last noted.
    pub fn time_left(tenant: &str) -> String {
        format!("time-left/{tenant}")
    }
    pub fn upload(id: Id) -> String {
        format!("upload/{id}")
    }
    pub const RUNS: &str = "run/";
    pub fn run(id: Id) -> String {
        format!("{RUNS}{id}")
    }
    pub fn entry(run: Id, barrier: usize) -> String {
        format!("entry/{run}/{barrier:03}")
    }
    pub fn verdict(number: u64) -> String {
        format!("verdict/{number:020}")
    }
    pub fn receipt(number: u64) -> String {
        format!("receipt/{number:020}")
    }
    /// Holds a `FeedHead`.
    pub fn receipt_count() -> String {
        "receipt-count".into()
    }
    /// The `history` of new receipts. Only a restore writes it; before one it is the deployment's id.
    pub fn history() -> String {
        "history".into()
    }
    pub fn proven(worker: Address) -> String {
        format!("proven/{worker}")
    }
}

/// The end of the chain of receipts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FeedHead {
    pub count: u64,
    /// The last receipt's digest, kept apart so that damage to that receipt stops no later one.
    pub last: Option<Digest>,
}

/// How a circuit is cut, for good. It is enough to make lost keys again, and to know them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The digest of its `CutKey`.
    pub key: Digest,
    pub log_chunk: u8,
}

/// A circuit and its public inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub circuit: Digest,
    pub digest: Digest,
}

impl Statement {
    /// Clients keep the digest, so it depends on no format of ours. `docs/service.md` defines it.
    pub fn new(circuit: Digest, public: &[Fr]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"shardproof statement 1").update(&circuit.0);
        for input in public {
            hasher.update(&input.into_bigint().to_bytes_be());
        }
        Self { circuit, digest: hasher.finalize().into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceRef {
    pub digest: Digest,
    pub bytes: u64,
    pub home: Home,
}

/// Which blob of its upload a slice is in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Home {
    /// One of its own.
    #[default]
    Own,
    /// One that it shares with other small slices.
    Pack { digest: Digest, offset: u64 },
}

/// What a try needs beside the circuit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub public: Vec<String>,
    /// The cut that the slices were made for.
    pub log_chunk: u8,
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
    Failed(Failure),
    /// Final.
    Skipped,
}

/// What the latest try cost.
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
    pub statement: Option<Statement>,
    pub witness: Option<WitnessRecord>,
    pub tries: u32,
    pub effort: Effort,
    pub acknowledged_at: Time,
    pub allowance: Time,
    pub deadline: Time,
    pub finished_at: Option<Time>,
}

impl JobRecord {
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

/// One try at a job. It outlives the try until its receipt is written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunRecord {
    pub tenant: String,
    pub batch: u64,
    pub log_chunk: u8,
    pub schedule: Schedule,
    pub attempt: u32,
    /// A list of `Work` that rewinding threw away.
    pub discarded: Option<Stored>,
    /// Once the try is over: whether it gave a proof.
    pub proved: Option<bool>,
    /// For the terms that ended in a panic while it was live.
    pub strikes: u8,
}

impl RunRecord {
    pub fn plan(&self) -> Plan {
        let (log_chunk, schedule) = (self.log_chunk, self.schedule.clone());
        Outline { scheme: Scheme::Pst, log_chunk, schedule }.into()
    }
}

/// A try's record, and an `Entry` for each barrier that it has passed.
#[derive(Clone, Debug)]
pub struct Journal {
    pub record: RunRecord,
    pub entries: Vec<Stored>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statements_digest_is_pinned() {
        let statement = Statement::new(Digest([7; 32]), &[Fr::from(1), -Fr::from(1)]);
        assert_eq!(
            statement.digest.to_string(),
            "469b34fdfd33b2bd7d9f38c5475ed6d497e335357c786ca64798e7ad2f3fc006"
        );
    }
}
