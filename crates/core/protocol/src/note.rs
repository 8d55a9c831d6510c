//! What a coordinator tells one worker about its pay, under the key that signs receipts.

use serde::{Deserialize, Serialize};
use shardproof_accountable::Domain;
use shardproof_digest::Digest;

use crate::api::{Credit, Receipt, is_first_cell};
use crate::receipt::canonical;
use crate::{Address, Id, Identity, JobName, Signature};

/// A statement about one worker's part in one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Whose work it is.
    pub worker: Address,
    /// The run.
    pub job: JobName,
    /// What is stated.
    pub says: Says,
    /// Those of accepted answers, or another note's [history](Terms::of_history). Earlier versions
    /// stated none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Terms>,
}

impl Note {
    /// What `receipt` says of this worker, written `at` that time.
    pub fn payslip(receipt: &Receipt, worker: Address, at: u64) -> Self {
        let job =
            JobName { tenant: receipt.tenant.clone(), batch: receipt.batch, run: receipt.run };
        let first_receipt = receipt.began.unwrap_or(0);
        let terms = Some(Terms { first_receipt, ..Terms::of_history(receipt.history, at) });
        Self { worker, job, says: Says::Payslip(Payslip::of(receipt, worker)), terms }
    }

    /// Of a payslip: its receipt's [`began`](Receipt::began).
    pub fn began(&self) -> Option<u64> {
        let Self { says: Says::Payslip(_), terms: Some(terms), .. } = self else { return None };
        Some(terms.first_receipt).filter(|&began| began > 0)
    }
}

/// What a claim for accepted answers needs, if their run never gets a receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// When the answers were accepted, and by which deployment.
    pub stamp: Stamp,
    /// The length of the feed when the run began. Its receipt has no lower number, even after a restore.
    /// A payslip has [when the run began](Note::began) here.
    pub first_receipt: u64,
    /// The [cost](Receipt::cost) of each barrier.
    pub costs: Vec<u64>,
}

impl Terms {
    /// Those of a payslip or a `closed` note, which name only its history and when it is written. They
    /// have no field of their own for that, since a worker stores only the fields that it knows.
    pub fn of_history(history: Id, at: u64) -> Self {
        Self { stamp: Stamp { deployment: history, at }, ..Self::default() }
    }
}

/// Where and when a note was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Each cell has its own. Cells and services may share a key, and know nothing of each other's runs.
    pub deployment: Id,
    /// In milliseconds since 1970.
    pub at: u64,
}

/// The service has no journal of the run. So if these receipts have none of it, none will come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    /// It says nothing of answers that are accepted later, as another restore may revive the run.
    pub stamp: Stamp,
    /// The length of the feed.
    pub receipts: u64,
    /// The digest of its last receipt.
    pub last: Option<Digest>,
}

/// The kinds of note.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Says {
    /// These answers are durably in the run's journal, so its receipt will have a line for each.
    Accepted(Vec<Accepted>),
    /// The run has its receipt.
    Payslip(Payslip),
    /// The run is over or lost. The service then knows only its id, so the note names no tenant.
    /// If its terms have a time, it has the cell in place of a batch.
    Closed(Closed),
}

/// A chunk, a barrier, and the first four bytes of the request's digest. Those tell apart the
/// requests of different attempts, each of which has a line of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Accepted(pub u32, pub u32, pub u32);

impl Accepted {
    /// The answer to this request.
    pub fn new(chunk: u32, barrier: u32, request: Digest) -> Self {
        Self(chunk, barrier, Self::name(request))
    }

    /// Whether it may be a lot, whose request earlier versions gave as zero.
    pub fn is_lot(self) -> bool {
        self.2 == 0
    }

    /// How a note names this request.
    pub fn name(Digest([a, b, c, d, ..]): Digest) -> u32 {
        u32::from_be_bytes([a, b, c, d])
    }
}

/// One worker's part of a receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payslip {
    /// The cell whose feed has the receipt.
    #[serde(default, skip_serializing_if = "is_first_cell")]
    pub cell: u32,
    /// The receipt's place in that feed.
    pub receipt: u64,
    /// Whether the run gave a proof.
    pub proved: bool,
    /// The [cost](Receipt::cost) of each barrier.
    pub costs: Vec<u64>,
    /// Each with its chunk and its barrier.
    pub lines: Vec<(u32, u32, Credit)>,
}

impl Payslip {
    /// It has no lines if the receipt does not name the worker.
    pub fn of(receipt: &Receipt, worker: Address) -> Self {
        let own = receipt.workers.iter().filter(|account| account.worker == worker);
        let lines = own.flat_map(|account| &account.lines);
        Self {
            cell: receipt.cell,
            receipt: receipt.number,
            proved: receipt.proved,
            costs: (0..receipt.steps.len() as u32).map(|barrier| receipt.cost(barrier)).collect(),
            lines: lines.map(|line| (line.chunk, line.barrier, line.credit)).collect(),
        }
    }

    /// The cost of one line at each of these barriers.
    pub fn cost(&self, barriers: impl IntoIterator<Item = u32>) -> u64 {
        let costs = barriers.into_iter().filter_map(|barrier| self.costs.get(barrier as usize));
        costs.fold(0, |sum, &cost| sum.saturating_add(cost))
    }

    /// The cost of the lines that a [second receipt](Receipt::second_of) may pay for.
    pub fn unchecked(&self) -> u64 {
        self.cost(self.lines.iter().filter(|line| line.2 == Credit::Unchecked).map(|line| line.1))
    }

    /// The cost of the lines that a market should pay for.
    pub fn earned(&self) -> u64 {
        self.cost(self.lines.iter().filter(|line| line.2.is_earned()).map(|line| line.1))
    }
}

/// A note that a market can check without the service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedNote {
    /// What is signed.
    pub note: Note,
    /// The address that signs the service's receipts.
    pub signer: Address,
    /// Over the note as JSON, with sorted keys and no spaces.
    pub signature: Signature,
}

impl SignedNote {
    /// `identity` is the key that signs receipts.
    pub fn sign(identity: &Identity, note: Note) -> Self {
        let signature = identity.sign(Domain::Note, &canonical(&note));
        Self { note, signer: identity.address(), signature }
    }

    /// Whether `signer` signed it.
    pub fn is_by(&self, signer: Address) -> bool {
        self.signature.is_by(signer, Domain::Note, &canonical(&self.note))
    }
}
