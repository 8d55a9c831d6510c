//! Everything that outlives a leader, and its keys in the metadata store.

mod calculator;
mod deletion;
mod generation;
mod job;
mod life;
mod proven;
mod reading;
mod receipt;
mod run;
mod span;
mod stored;
mod verdicts;

use anyhow::bail;
use serde::{Serialize, de::DeserializeOwned};
use shardproof_digest::Digest;
use shardproof_writes::Write;

pub use self::{
    calculator::{Calculated, CalculatorRecord},
    deletion::{DeletionRecord, Milestone, Trim},
    generation::{Beginning, Fork, GenerationRecord, Lineage, Place, StatementRecord},
    job::*,
    life::CircuitLife,
    proven::ProvenRecord,
    reading::*,
    receipt::ReceiptRecord,
    run::*,
    span::{KeptRecord, Reach, Resent, SpanPlan, SpanningRecord},
    stored::{Stored, copy_of},
    verdicts::*,
};

/// Leads every value. It is the last format of the stores that changed their shapes.
/// Digests are taken of these bytes, so it stays when only the stores change.
const FORMAT: u8 = 6;

/// The bytes that are stored for a value.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("records hold only plain data")
}

/// The inverse of [`encode`]. It refuses any other format.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    match bytes.split_first() {
        Some((&FORMAT, value)) => Ok(postcard::from_bytes(value)?),
        None => bail!("it is lost"),
        _ => bail!("a record is not in format {FORMAT}; run the version that wrote it"),
    }
}

/// The write that stores this value.
pub fn put(key: String, value: &impl Serialize) -> Write {
    Write::Put(key, encode(value))
}

/// The keys of the metadata store. Numbers are padded so that keys sort by them.
pub mod key {
    use std::ops::RangeInclusive;

    use shardproof_digest::Digest;
    use shardproof_protocol::api::{Deleted, owner_of};
    use shardproof_protocol::{Address, Id};

    /// The folder of all registrations.
    pub const CIRCUITS: &str = "circuit";
    /// That of one tenant's.
    pub fn circuits(tenant: &str) -> String {
        format!("{CIRCUITS}/{tenant}")
    }
    /// A tenant's registration of a circuit. It is in the archive too.
    pub fn circuit(tenant: &str, circuit: Digest) -> String {
        format!("{}/{circuit}", circuits(tenant))
    }
    /// A circuit that takes no more batches. It holds the bytes that its keys count as, which is
    /// zero once they are deleted.
    pub fn retired(tenant: &str, circuit: Digest) -> String {
        format!("retired/{tenant}/{circuit}")
    }

    /// A convict of another cell. All that matters is in the key.
    pub fn banned(worker: Address) -> String {
        format!("banned/{worker}")
    }

    /// A piece of the bundle of the false lot whose doubt has this run.
    pub fn false_lot(run: Id, piece: usize) -> String {
        format!("false-lot/{run}/{piece:03}")
    }

    /// How long a run's receipt had waited for damaged data, when last noted.
    pub fn waited(run: Id) -> String {
        format!("waited/{run}")
    }
    /// A batch of a tenant's first generation. For any other, see [`Place::key`](super::Place::key).
    pub fn job(tenant: &str, batch: u64) -> String {
        format!("job/{tenant}/{batch:020}")
    }
    /// Those of the batches up to `last`, in all generations.
    pub fn jobs(tenant: &str, last: u64) -> RangeInclusive<String> {
        job(tenant, 0)..=job(tenant, last) + "."
    }
    /// The folder of all generations.
    pub const GENERATIONS: &str = "generation";
    /// A generation of this tenant's batches and spans. It is in the archive too.
    pub fn generation(tenant: &str, number: u64) -> String {
        format!("{GENERATIONS}/{}/{number:020}", owner_of(tenant))
    }
    /// Those of all its generations.
    pub fn generations(tenant: &str) -> RangeInclusive<String> {
        generation(tenant, 0)..=generation(tenant, u64::MAX)
    }
    /// The [`DeletionRecord`](super::DeletionRecord) of this tenant's batches and spans.
    pub fn deleted(tenant: &str) -> String {
        format!("deleted/{}", owner_of(tenant))
    }
    /// The tenant's [`Milestone`](super::Milestone)s, the oldest first.
    pub fn milestones(tenant: &str) -> String {
        format!("milestones/{tenant}")
    }
    /// The folder of the archive's notes of deletions.
    pub const DELETIONS: &str = "deletion";
    /// In the archive only: holds `deleted`, before any job that it covers leaves. Later ones sort last.
    pub fn deletion(tenant: &str, deleted: Deleted) -> String {
        let Deleted { before_batch, before_span } = deleted;
        format!("{DELETIONS}/{}/{before_batch:020}-{before_span:020}", owner_of(tenant))
    }
    /// The folder of a tenant's statements.
    pub fn statements(tenant: &str) -> String {
        format!("statement/{tenant}")
    }
    /// In the archive only: a [`StatementRecord`](super::StatementRecord).
    pub fn statement(tenant: &str, statement: Digest) -> String {
        format!("{}/{statement}", statements(tenant))
    }
    /// The tenant's first batch that is not archived.
    pub fn floor(tenant: &str) -> String {
        format!("floor/{tenant}")
    }
    /// How long each of the tenant's live runs had left, when last noted.
    pub fn time_left(tenant: &str) -> String {
        format!("time-left/{tenant}")
    }
    /// All that matters is in the key, so that a revocation outlasts its value.
    pub fn revoked(worker: Address, expires: u64) -> String {
        format!("revoked/{worker}/{expires:020}")
    }
    /// In cell 0: another cell, and the deployment that it was founded as. All that matters is in the key.
    pub fn cell(cell: u32, deployment: Id) -> String {
        format!("cell/{cell:03}/{deployment}")
    }
    /// The inverse of [`cell`].
    pub fn parse_cell(key: &str) -> Option<(u32, Id)> {
        let (cell, deployment) = key.strip_prefix("cell/")?.split_once('/')?;
        cell.parse().ok().zip(deployment.parse().ok())
    }
    /// A tenant's cell, in cell 0 and in that cell. All that matters is in the key.
    pub fn home(tenant: &str, cell: u32) -> String {
        format!("home/{tenant}/{cell}")
    }
    /// An upload that is open.
    pub fn upload(id: Id) -> String {
        format!("upload/{id}")
    }
    /// What the keys of all runs begin with.
    pub const RUNS: &str = "run/";
    /// A run that has no receipt yet.
    pub fn run(id: Id) -> String {
        format!("{RUNS}{id}")
    }
    /// A run that has its receipt, and keeps its journal until a damaged key is mended.
    pub fn unsolved(run: Id) -> String {
        format!("unsolved/{run}")
    }
    /// Replies that wait for their replay, by the digest of the record.
    pub fn doubt(digest: Digest) -> String {
        format!("doubt/{digest}")
    }
    /// The folder of all journals.
    pub const ENTRIES: &str = "entry";
    /// The folder of the verdicts.
    pub const VERDICTS: &str = "verdict";
    /// One record of a run's journal.
    pub fn entry(run: Id, number: usize) -> String {
        format!("{ENTRIES}/{run}/{number:05}")
    }
    /// It names the worker, so that the ban outlasts the value.
    pub fn verdict(number: u64, worker: Address) -> String {
        format!("{VERDICTS}/{number:020}/{worker}")
    }
    /// The inverse of [`verdict`].
    pub fn parse_verdict(key: &str) -> Option<(u64, Address)> {
        let (number, worker) = key.strip_prefix("verdict/")?.split_once('/')?;
        number.parse().ok().zip(worker.parse().ok())
    }
    /// The folder of the archive's pages of verdicts.
    pub const VERDICT_PAGES: &str = "verdict-page";
    /// In the archive only: the keys and values of many verdicts.
    pub fn verdict_page(number: u64) -> String {
        format!("{VERDICT_PAGES}/{number:020}")
    }
    /// The addresses that such a page bans.
    pub fn convicts(page: u64) -> String {
        format!("convicts/{page:020}")
    }
    /// How many pages there are.
    pub fn verdict_page_count() -> String {
        "verdict-page-count".into()
    }
    /// One entry of the feed.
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
    /// The `history` of the latest restore after which numbers may be used again, if there was one.
    pub fn fork() -> String {
        "fork".into()
    }
    /// A worker with verified work.
    pub fn proven(worker: Address) -> String {
        format!("proven/{worker}")
    }
    /// The inverse of [`proven`].
    pub fn parse_proven(key: &str) -> Option<Address> {
        key.strip_prefix("proven/")?.parse().ok()
    }
}

/// A record that is in the metadata store, or else in the archive.
pub enum Lookup<T> {
    /// It is in the metadata store.
    Here(T),
    /// It is in the archive, under this number.
    Archived(u64),
}

/// Final records that move to the archive together.
pub struct ArchiveBatch {
    /// Which they are.
    pub contents: BatchContents,
    /// Each key with its value.
    pub records: Vec<(String, Vec<u8>)>,
}

/// Which records a shelf has.
#[derive(Debug, PartialEq, Eq)]
pub enum BatchContents {
    /// A tenant's registrations of these circuits. They stay in the metadata store as well.
    #[allow(missing_docs, reason = "the fields are named")]
    Circuits { tenant: String, ids: Vec<Digest> },
    /// A tenant's generations up to `last`. They stay in the metadata store as well.
    #[allow(missing_docs, reason = "the fields are named")]
    Generations { tenant: String, last: u64 },
    /// A tenant's batches below `end`, in the latest generation of `lineage`.
    #[allow(missing_docs, reason = "the fields are named")]
    Batches { tenant: String, lineage: Lineage, end: u64 },
    /// Final jobs that `lineage` has withdrawn.
    #[allow(missing_docs, reason = "the fields are named")]
    Withdrawn { tenant: String, lineage: Lineage, places: Vec<Place> },
    /// The receipts below `end`.
    #[allow(missing_docs, reason = "the fields are named")]
    Receipts { end: u64 },
    /// One page of verdicts.
    #[allow(missing_docs, reason = "the fields are named")]
    Verdicts { page: u64 },
}

/// A shelf that could go now. Its records are encoded only if it does.
pub struct Due {
    /// Which they are.
    pub contents: BatchContents,
    /// How many.
    pub records: usize,
}

impl ArchiveBatch {
    /// One with so many records does not wait for its turn.
    pub const FULL: usize = 32;
    /// The most batches or receipts that one has. A shelf waits for a tick, a commit and a mark,
    /// whatever its size.
    pub(crate) const MOST: u64 = 256;

    /// How many of `held` records may go now, if `keep` are to stay.
    pub fn size(held: u64, keep: u64) -> Option<u64> {
        Some(held.saturating_sub(keep).min(Self::MOST)).filter(|&size| size > 0)
    }
}
