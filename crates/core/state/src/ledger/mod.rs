//! Tenants, their circuits and their jobs: what is let in, how it ends, and in which order it is
//! published. It knows a run only by its id, and of workers only whose tickets are revoked.

mod calculators;
mod circuits;
mod deletion;
mod directory;
mod endings;
mod generations;
mod holding;
mod housekeeping;
mod kept;
mod pauses;
mod quota;
mod retention;
mod retiring;
mod revocations;
mod spans;
mod storage_usage;
mod submission;
mod tenant;
mod twins;
mod undo;
mod views;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use shardproof_digest::Digest;
use shardproof_protocol::{Id, api::Overview};
use shardproof_prover::CutKey;
use shardproof_verifier::Fr;
use shardproof_writes::Write;

pub use self::quota::Unpaid;
pub use self::{
    circuits::Circuits,
    deletion::Sweep,
    generations::{Archived, Begun, Former},
    kept::Fullness,
    pauses::{Pause, Pauses},
    quota::KeySize,
    retiring::{KeysInUse, Retired},
    revocations::{Revoked, is_revoked},
    spans::Unread,
    submission::{FinishedUpload, Prior, Terms, UploadInfo, moved_on},
    views::{Backlog, status_of},
};
use self::{circuits::Known, storage_usage::StorageUsage, submission::OpenUpload, tenant::Tenant};
use crate::{
    keys::SliceRef,
    records::{Directory, LedgerRecords, Stored},
    spec::RunSpec,
    time::Time,
};

/// A century, in seconds. A limit that is longer would not fit the clock.
const FOR_EVER: u64 = 100 * 365 * 24 * 3600;

/// The operator's bounds on each tenant.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Seconds from acknowledgement until an unfinished job fails, unless it asks for fewer.
    pub deadline: u64,
    /// Seconds without a new slice until an upload is abandoned.
    pub upload_expiry: u64,
    /// Most unfinished batches of one tenant.
    pub queue_limit: usize,
    /// The most that one tenant's keys and witnesses may take.
    pub storage_quota_mib: u32,
    /// Published batches of one tenant, and receipts, that stay out of the archive.
    pub recent_batches: u64,
    /// The coordinator's memory, which all tenants share.
    pub machine_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        let (deadline, upload_expiry, storage_quota_mib) = (6 * 3600, 900, 256 << 10);
        let (queue_limit, recent_batches, machine_bytes) = (64, 16, 64 << 30);
        Self {
            deadline,
            upload_expiry,
            queue_limit,
            storage_quota_mib,
            recent_batches,
            machine_bytes,
        }
    }
}

/// A run comes with the `Manifest` of its witness.
pub enum Event {
    /// The end of one run and the start of another must be recorded in the same commit.
    Commit {
        /// The ledger's own records.
        writes: Vec<Write>,
        /// The run that is over.
        ends: Option<Id>,
        /// The run that begins.
        starts: Option<(RunSpec, Stored)>,
    },
    /// An earlier leader started this run.
    Recovered(RunSpec, Stored),
    /// So it did this one, which must wait until its cut key has been read.
    AwaitsKey(Id),
    /// No job's run will pay for this upload's early work.
    PaidApart(Id),
    /// An upload of a witness with these public inputs has begun. Work on it may start early.
    Opened(RunSpec, Vec<Fr>),
    /// A slice of an open upload can be read.
    SliceStored {
        /// Whose it is.
        upload: Id,
        /// Its place in the batch.
        number: u32,
        /// Where it lies.
        slice: SliceRef,
    },
    /// Early work on this upload would not be used.
    Abandoned(Id),
    /// A circuit's keys are in the blob store.
    Registered {
        /// The digest of `key`.
        cut: Digest,
        /// Names them all.
        key: Arc<CutKey>,
    },
    /// One of this tenant's jobs changed its state.
    Changed(String),
}

/// Every tenant's circuits, uploads and jobs.
pub struct Ledger {
    limits: Limits,
    now: Time,
    rng: ChaCha12Rng,
    tenants: BTreeMap<String, Tenant>,
    circuits: BTreeMap<Digest, Known>,
    /// The cut keys that have yet to be read, each with the earlier leader's runs that wait for it.
    unread_keys: BTreeMap<Digest, Vec<Id>>,
    uploads: BTreeMap<Id, OpenUpload>,
    storage_usage: BTreeMap<String, StorageUsage>,
    /// The tenant and batch of each live job's run.
    live: BTreeMap<Id, (String, u64)>,
    /// The runs that have left the queue.
    admitted: BTreeSet<Id>,
    revoked: Revoked,
    cell: u32,
    directory: Directory,
    short_of_workers: bool,
    shortage: Option<kept::Shortage>,
    expected_ends: BTreeMap<Id, Time>,
    unpaid: BTreeMap<String, Unpaid>,
    /// The operator's bound on the batches that each of these tenants keeps.
    most_batches: BTreeMap<String, u64>,
    pauses: Pauses,
    counts: Overview,
    events: VecDeque<Event>,
    next_noting: Time,
}

impl Ledger {
    /// Goes on from what earlier leaders recorded.
    pub fn recover(
        now: Time,
        limits: Limits,
        seed: [u8; 32],
        LedgerRecords { tenants, uploads, revoked, directory, unread_keys }: LedgerRecords,
        circuits: Circuits,
    ) -> Self {
        let [deadline, upload_expiry] =
            [limits.deadline, limits.upload_expiry].map(|seconds| seconds.min(FOR_EVER));
        let mut ledger = Self {
            limits: Limits { deadline, upload_expiry, ..limits },
            now,
            rng: ChaCha12Rng::from_seed(seed),
            tenants: tenants.into_iter().map(|(name, t)| (name, Tenant::recover(now, t))).collect(),
            circuits: circuits.into_iter().map(|(cut, key)| (cut, key.into())).collect(),
            uploads: uploads.into_iter().map(|(id, u)| (id, OpenUpload::new(now, u))).collect(),
            unread_keys: unread_keys.into_iter().map(|cut| (cut, Vec::new())).collect(),
            storage_usage: BTreeMap::new(),
            live: BTreeMap::new(),
            admitted: BTreeSet::new(),
            revoked,
            cell: 0,
            directory,
            short_of_workers: false,
            shortage: None,
            expected_ends: BTreeMap::new(),
            unpaid: BTreeMap::new(),
            most_batches: BTreeMap::new(),
            pauses: Pauses::new(),
            counts: Overview::default(),
            events: VecDeque::new(),
            next_noting: now + housekeeping::NOTING_PERIOD,
        };
        for (name, tenant) in &ledger.tenants {
            ledger.live.extend(tenant.live().map(|(run, batch, _)| (run, (name.clone(), batch))));
        }
        Vec::from_iter(ledger.tenants.keys().cloned())
            .iter()
            .for_each(|it| ledger.drop_withdrawn(it));
        ledger.recover_spans();
        ledger
    }

    /// Sets the time of the calls that follow.
    pub fn at(&mut self, now: Time) -> &mut Self {
        self.now = now;
        self
    }

    /// The oldest event that has not been taken.
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// As the operator set them.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Only for what tenants are told.
    pub fn set_short_of_workers(&mut self, is_short: bool) {
        self.short_of_workers = is_short;
    }

    /// So is this, by run.
    pub fn set_expected_ends(&mut self, ends: BTreeMap<Id, Time>) {
        self.expected_ends = ends;
    }

    /// Each tenant's runs that wait for their receipts. A tenant with too many is held back.
    pub fn hold_back(&mut self, unpaid: BTreeMap<String, Unpaid>) {
        self.unpaid = unpaid;
    }

    /// The run of each live job.
    pub fn live_runs(&self) -> Vec<Id> {
        self.live.keys().copied().collect()
    }

    /// Whether a job is being proved, whose end will free its witness. One that waits for a span is not.
    pub fn has_running_jobs(&self) -> bool {
        self.tenants.values().flat_map(Tenant::live).any(|(.., job)| !job.follows)
    }

    /// The earliest of the tenant's live jobs.
    pub fn next_deadline(&self, tenant: &str) -> Option<Time> {
        self.tenants.get(tenant)?.live().map(|(.., job)| job.deadline).min()
    }

    /// Whether this is a live job's run, or an open upload.
    pub fn wants(&self, run: Id) -> bool {
        self.live.contains_key(&run) || self.uploads.contains_key(&run)
    }

    fn tenant(&mut self, name: &str) -> &mut Tenant {
        self.tenants.entry(name.into()).or_default()
    }

    fn fresh_id(&mut self) -> Id {
        Id(self.rng.random())
    }

    fn commit(&mut self, writes: Vec<Write>) {
        self.events.push_back(Event::Commit { writes, ends: None, starts: None });
    }
}
