//! The calculator that a tenant has given one of its circuits, and what workers once earned by running it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, api::CalculatorInfo};
use shardproof_writes::copy_key;

use super::receipt::none_at_the_end;
use crate::keys;

/// A calculator can be replaced, so it lies in a folder that is collected like a witness's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalculatorRecord {
    /// Of its .wasm file.
    pub digest: Digest,
    /// That file's length.
    pub bytes: u64,
    /// Names its folder.
    pub upload: Id,
}

impl CalculatorRecord {
    /// Its key in the metadata store.
    pub fn key(tenant: &str, circuit: Digest) -> String {
        format!("calculator/{tenant}/{circuit}")
    }

    /// The keys of the file's two copies in the blob store.
    pub fn blobs(self) -> [String; 2] {
        let first = format!("{}/calculator", keys::upload(self.upload));
        [first.clone(), copy_key(&first)]
    }
}

impl From<CalculatorRecord> for CalculatorInfo {
    fn from(CalculatorRecord { digest, bytes, .. }: CalculatorRecord) -> Self {
        Self { digest, bytes }
    }
}

/// The lots of one batch that workers truly answered under format 8 or 9.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Calculated {
    /// Of each, in microseconds of one core.
    pub cost: u64,
    /// By worker, the first witness of each.
    pub lots: BTreeMap<Address, Vec<u16>>,
    /// The digests of those that were still out.
    #[serde(deserialize_with = "none_at_the_end")]
    pub offered: BTreeSet<Digest>,
    /// The digest of their `CutKey`.
    #[serde(deserialize_with = "none_at_the_end")]
    pub cut: Digest,
}

impl Calculated {
    /// The worker and the first witness of each lot.
    pub fn each(&self) -> impl Iterator<Item = (Address, u16)> {
        self.lots.iter().flat_map(|(&worker, own)| own.iter().map(move |&first| (worker, first)))
    }
}
