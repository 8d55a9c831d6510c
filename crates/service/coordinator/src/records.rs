//! Everything that outlives a leader, and its keys in the metadata store.

mod job;
mod reading;
mod receipt;
mod run;
mod stored;

use anyhow::bail;
use serde::{Serialize, de::DeserializeOwned};
use shardproof_store::{FORMAT, Write};

pub use self::{job::*, reading::*, receipt::ReceiptRecord, run::*, stored::Stored};

/// Every value is led by [`FORMAT`], the one number that the stores are checked for.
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
    use shardproof_circuit::Digest;
    use shardproof_protocol::{Address, Id};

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
    /// How long each of the tenant's live runs had left, when last noted.
    pub fn time_left(tenant: &str) -> String {
        format!("time-left/{tenant}")
    }
    /// All that matters is in the key, so that a revocation outlasts its value.
    pub fn revoked(worker: Address, expires: u64) -> String {
        format!("revoked/{worker}/{expires:020}")
    }
    pub fn upload(id: Id) -> String {
        format!("upload/{id}")
    }
    pub const RUNS: &str = "run/";
    pub fn run(id: Id) -> String {
        format!("{RUNS}{id}")
    }
    pub fn entry(run: Id, number: usize) -> String {
        format!("entry/{run}/{number:05}")
    }
    /// It names the worker, so that the ban outlasts the value.
    pub fn verdict(number: u64, worker: Address) -> String {
        format!("verdict/{number:020}/{worker}")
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

/// A record that is in the metadata store, or else in the archive.
pub enum Lookup<T> {
    Here(T),
    Archived(u64),
}

/// Final records that move to the archive together.
pub struct Shelf {
    pub shelved: Shelved,
    pub records: Vec<(String, Vec<u8>)>,
}

/// Those numbered below `end`.
#[derive(Debug, PartialEq, Eq)]
pub enum Shelved {
    Batches { tenant: String, end: u64 },
    Receipts { end: u64 },
}

impl Shelf {
    /// How many of `held` records may go now, if `keep` are to stay. One shelf is archived at a
    /// time, so shelves are large only when the archive is behind.
    pub fn size(held: u64, keep: u64) -> Option<u64> {
        Some(held.saturating_sub(keep).min(32)).filter(|&size| size >= keep.clamp(1, 2))
    }
}
