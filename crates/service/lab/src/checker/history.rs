//! The record: one JSON value a line, and a folder of evidence beside it.
//!
//! Times are microseconds since the Unix epoch, from one clock that cannot jump.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::Address;
use shardproof_protocol::api::{
    ErrorCode, JobList, JobStatus, NumberedReceipt, ProofPage, PublishedProof, VerdictSummary,
    WorkerState,
};

use crate::damage::Place;

const HISTORY: &str = "history.jsonl";

/// One line of the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// A tenant joins the load.
    Tenant(Enrolment),
    /// A call has ended.
    Call(Box<Call>),
    /// A fault has ended.
    Fault(Fault),
    /// Something stored was harmed.
    Damage(Damage),
    /// A leader failed a job.
    Failed(Failed),
    /// A fault was undone and the stores serve. Then a coordinator led, or none did for a minute.
    Recovery(Result<(), String>),
    /// A tenant, a call or damage in this cell. Those that are not wrapped so are of cell 0.
    InCell(u32, Box<Entry>),
    /// The faults are over and the service has had its time. What is read from now on is final.
    Closing {
        /// When the last reads began.
        at: u64,
    },
}

impl Entry {
    /// As it is recorded for this cell.
    pub fn in_cell(self, cell: u32) -> Self {
        if cell == 0 { self } else { Self::InCell(cell, self.into()) }
    }
}

/// What is needed to check one tenant's proofs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolment {
    /// The tenant's.
    pub name: String,
    /// Earlier batches are not of this record.
    pub first_batch: u64,
    /// The id of its one circuit.
    pub circuit: Digest,
    /// Encoded.
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
}

/// One call, and what came back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Empty for the operator.
    pub tenant: String,
    /// The one coordinator that was asked, once. Otherwise the client looked for the leader.
    pub aimed_at: Option<usize>,
    /// It was asked to forward the call, unless it led.
    #[serde(default)]
    pub forward: bool,
    /// Before it was sent.
    pub start: u64,
    /// After its answer, or after the caller gave up.
    pub end: u64,
    /// What was asked.
    pub ask: Ask,
    /// What came back.
    pub answer: Answer,
}

/// The calls of the API.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/api.md describes each")]
pub enum Ask {
    Submit {
        batch: u64,
        public: Vec<String>,
        witness: Witness,
        deadline_s: Option<u64>,
        slicing: String,
    },
    Cancel {
        batch: u64,
    },
    Retry {
        batch: u64,
    },
    Skip {
        batch: u64,
    },
    Status {
        batch: u64,
    },
    Wait {
        batch: u64,
    },
    Proof {
        batch: u64,
    },
    Jobs {
        from: u64,
    },
    Proofs {
        from: u64,
    },
    Workers,
    Verdicts {
        from: u64,
    },
    Receipts {
        from: u64,
    },
}

/// What a tenant knows of the witness that it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Witness {
    /// It satisfies the circuit.
    Good,
    /// It breaks a gate.
    Unsatisfied,
    /// One slice is cut short.
    Malformed,
    /// The slices are those of another statement.
    Foreign,
}

/// What came back. The first seven are the API's own values.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/api.md describes each")]
pub enum Answer {
    Job(JobStatus),
    Proof(PublishedProof),
    Jobs(JobList),
    Proofs(ProofPage),
    Workers(Vec<(Address, WorkerState)>),
    Verdicts(Vec<VerdictSummary>),
    Receipts(Vec<NumberedReceipt>),
    /// A statement about the service's state, like any other answer.
    Refused(ErrorCode),
    /// The call may have taken effect, or may still do so at any later time.
    Unknown(String),
    /// Neither an answer of the API nor an outage.
    Nonsense(String),
}

impl Answer {
    /// Whether it says nothing of the service's state.
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Unknown(_) | Self::Nonsense(_))
    }
}

/// One spell in which something was broken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// What was done.
    pub name: String,
    /// It was in full force from `start` to `end`.
    pub start: u64,
    /// Before it was undone.
    pub end: u64,
    /// Whether it left the metadata store with no quorum.
    pub no_metadata_quorum: bool,
}

/// These were harmed no sooner than `start`, and mended by `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damage {
    /// The records and blobs.
    pub places: Vec<Place>,
    /// Before the first was harmed.
    pub start: u64,
    /// After the last was mended.
    pub end: u64,
}

/// A failure, as its leader gave it. No client need have seen it, since a call that was on its way
/// may have started the next run at once.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failed {
    /// Whose job it was.
    pub tenant: String,
    /// Its number.
    pub batch: u64,
    /// What its tenant would have been told.
    pub reason: String,
}

/// A record that is being written.
pub struct History {
    dir: PathBuf,
    file: Mutex<File>,
    opened: (u64, Instant),
}

impl History {
    /// Refuses a folder that has one already.
    pub fn create(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir.join("evidence"))?;
        let file = File::create_new(dir.join(HISTORY))
            .with_context(|| format!("cannot start a new record in {}", dir.display()))?;
        let opened = (UNIX_EPOCH.elapsed()?.as_micros() as u64, Instant::now());
        Ok(Self { dir: dir.to_owned(), file: Mutex::new(file), opened })
    }

    /// Its folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// By the record's one clock.
    pub fn now(&self) -> u64 {
        self.opened.0 + self.opened.1.elapsed().as_micros() as u64
    }

    /// Appends one line.
    pub fn write(&self, entry: &Entry) {
        let line = format!("{}\n", serde_json::json!(entry));
        let mut file = self.file.lock().expect("no holder panics");
        file.write_all(line.as_bytes()).expect("a record with holes is worth nothing");
    }
}

/// Every entry of the record in `dir`.
pub fn read(dir: &Path) -> Result<Vec<Entry>> {
    let path = dir.join(HISTORY);
    let read = || {
        let text = fs::read_to_string(&path)?;
        anyhow::Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Every bundle beside the record in `dir`.
pub fn read_evidence(dir: &Path) -> Result<BTreeMap<Digest, Vec<u8>>> {
    let bundle = |file: fs::DirEntry| {
        Ok((file.file_name().to_string_lossy().parse()?, fs::read(file.path())?))
    };
    fs::read_dir(dir.join("evidence"))?.map(|file| bundle(file?)).collect()
}

/// Where a bundle is kept.
pub fn evidence_file(dir: &Path, digest: Digest) -> PathBuf {
    dir.join(format!("evidence/{digest}"))
}
