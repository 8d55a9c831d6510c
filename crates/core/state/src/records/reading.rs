//! Reading the metadata store back. The store mends or refuses what is damaged, so only a bug
//! leaves a record that cannot be read. It costs only whom it concerns.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, api::spans_of};
use shardproof_writes::REBUILT;

use super::{
    CalculatorRecord, CircuitLife, Convict, Cut, DeletionRecord, DoubtRecord, EntryRecord,
    FeedHead, FloorRecord, GenerationRecord, JobRecord, Journal, KeptRecord, Lineage, Milestone,
    Place, Resent, SpanningRecord, Stored, Trim, UploadRecord, Verdicts, decode,
};
use crate::time::Time;

/// All that is stored of one tenant.
#[derive(Debug, Default)]
pub struct TenantRecords {
    /// Those that it has registered.
    pub circuits: BTreeMap<Digest, Cut>,
    /// Those of them that it has retired, each with the bytes that its keys still count as.
    pub retired: BTreeMap<Digest, u64>,
    /// By circuit.
    pub lives: BTreeMap<Digest, CircuitLife>,
    /// By circuit.
    pub calculators: BTreeMap<Digest, CalculatorRecord>,
    /// The numbers below are those of the latest.
    pub lineage: Lineage,
    /// By batch, from `floor` on.
    pub jobs: BTreeMap<u64, JobRecord>,
    /// Those that a rewind has withdrawn, and that have yet to be archived or ended.
    pub withdrawn: BTreeMap<Place, JobRecord>,
    /// By batch.
    pub kept: BTreeMap<u64, KeptRecord>,
    /// The withdrawn batches whose kept witnesses are still on record.
    pub withdrawn_kept: Vec<Place>,
    /// The default, if it has never asked for spans.
    pub spanning: SpanningRecord,
    /// Empty, unless it had asked for spans before a restore.
    pub resent: Resent,
    /// Its first batch that is not archived.
    pub floor: u64,
    /// As in a [`FloorRecord`].
    pub workless_bytes: u64,
    /// Likewise.
    pub(crate) floor_generation: u64,
    /// The jobs above may be among those that are deleted, until they are archived.
    pub deleted: Trim,
    /// Empty, unless it has had a retention.
    pub milestones: Vec<Milestone>,
    /// For live runs, as last noted.
    pub time_left: BTreeMap<Id, Time>,
    /// A key of this tenant's that cannot be read. Any batch might then be anything, so `jobs` is empty.
    pub unreadable: Option<String>,
}

impl TenantRecords {
    /// The records of its deletions and its floor sort before its generations', and all that has a place sorts after them.
    fn add_generation(&mut self, number: u64, record: GenerationRecord, is_of_spans: bool) {
        self.lineage.push(number, record, is_of_spans);
        self.spanning.follow(&self.lineage);
        if self.lineage.is_removed() {
            self.deleted.before = u64::MAX;
        }
        if number > self.floor_generation {
            self.floor = self.lineage.clamp(number, self.floor);
        }
    }

    /// From the last part of a key. Without its generation, withdrawn jobs would pass for standing ones.
    fn place(&self, name: &str) -> anyhow::Result<Place> {
        let place = Place::parse(name).context("its key has no number")?;
        ensure!(place.generation <= self.lineage.current(), "its generation has no record");
        Ok(place)
    }

    /// The jobs that are here, the standing ones first.
    pub fn places(&self) -> impl Iterator<Item = (Place, &JobRecord)> {
        let standing = self.jobs.iter().map(|(&batch, job)| (self.lineage.place(batch), job));
        standing.chain(self.withdrawn.iter().map(|(&place, job)| (place, job)))
    }

    /// Those that the archive must have, in the same order.
    pub fn archived(&self) -> impl Iterator<Item = Place> {
        let is_here = |it: &Place| self.withdrawn.get(it).is_some_and(JobRecord::is_final);
        let all = self.lineage.finals(self.floor, self.deleted.before..u64::MAX);
        all.filter(move |it| !is_here(it))
    }
}

/// The cells and their tenants.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Directory {
    /// The deployments that cells 1, 2 and so on were founded as.
    pub cells: Vec<Id>,
    /// Each tenant's cell.
    pub homes: BTreeMap<String, u32>,
}

impl Directory {
    /// How many cells it lists, with cell 0.
    pub fn count(&self) -> u32 {
        self.cells.len() as u32 + 1
    }
}

/// The ledger's part of the records.
#[derive(Debug, Default)]
pub struct LedgerRecords {
    /// By name.
    pub tenants: BTreeMap<String, TenantRecords>,
    /// Those that are open.
    pub uploads: BTreeMap<Id, UploadRecord>,
    /// For each worker, the latest expiry of a revoked ticket.
    pub revoked: BTreeMap<Address, u64>,
    /// Empty while there is one cell.
    pub directory: Directory,
    /// The cut keys that they name, and that the blob store has neither given nor lost.
    pub unread_keys: BTreeSet<Digest>,
}

/// Proving's part of the records.
#[derive(Debug, Default)]
pub struct ProvingRecords {
    /// Of each run that has no receipt yet, or is unsolved.
    pub journals: BTreeMap<Id, Journal>,
    /// The runs whose journals have stayed after their receipts, for a trial that lacks its inputs.
    pub unsolved: BTreeSet<Id>,
    /// The receipt of each of them whose unchecked lines a second receipt may pay.
    pub first_receipts: BTreeMap<Id, Stored>,
    /// How long some runs' receipts had waited for damaged data, when last noted.
    pub waited: BTreeMap<Id, Time>,
    /// By key.
    pub doubts: BTreeMap<String, DoubtRecord>,
    /// The keys of entries whose run has its receipt, and of false lots that have no doubt.
    pub strays: Vec<String>,
    /// Without those of the archive, until they are loaded.
    pub verdicts: Verdicts,
    /// Those not yet archived. Each holds a `ReceiptRecord`.
    pub receipts: BTreeMap<u64, Stored>,
    /// Where the feed of receipts ends.
    pub feed: FeedHead,
    /// What new receipts name as their `history`.
    pub history: Id,
    /// That of the latest restore which may have lost something.
    pub fork: Option<Id>,
}

/// The whole metadata store, as a new leader finds it.
#[derive(Debug, Default)]
pub struct Records {
    /// Tenants, jobs and uploads.
    pub ledger: LedgerRecords,
    /// Journals, verdicts and receipts.
    pub proving: ProvingRecords,
    /// See [`Standing`](shardproof_scheduler::Standing).
    pub proven: BTreeMap<Address, super::ProvenRecord>,
    /// The convicts of other cells.
    pub banned: Vec<Convict>,
    /// How many were set aside. They stay in the store, where they can be mended.
    pub unreadable: u64,
    /// Whether one of those may be all that names a witness or a journal.
    pub may_name_blobs: bool,
}

impl Records {
    /// From every key and value of the metadata store. A key of an unknown kind is an error.
    pub fn parse(mut pairs: Vec<(String, Vec<u8>)>) -> anyhow::Result<Self> {
        // A run's record must come before its entries.
        pairs.sort_by(|(a, _), (b, _)| {
            (a.starts_with("entry/"), a).cmp(&(b.starts_with("entry/"), b))
        });
        let mut records = Self::default();
        let runs: BTreeSet<_> =
            pairs.iter().filter_map(|(key, _)| key.strip_prefix("run/")).collect();
        let is_stray = |key: &&String| matches!(key.split('/').collect::<Vec<_>>()[..], ["entry", run, _] if !runs.contains(run));
        records.proving.strays =
            pairs.iter().map(|(key, _)| key).filter(is_stray).cloned().collect();
        let has_receipts = pairs.iter().any(|(key, _)| key.starts_with("receipt/"));
        for (key, value) in &pairs {
            let Err(error) = records.add(key, value) else { continue };
            let error = error.context(format!("cannot read the record {key}"));
            records.unreadable += 1;
            records.may_name_blobs |= [
                "calculator/",
                "circuit/",
                "deleted/",
                "floor/",
                "generation/",
                "job/",
                "kept/",
                "retired/",
                "run/",
            ]
            .iter()
            .any(|kind| key.starts_with(kind));
            if !records.set_aside(key, has_receipts) {
                return Err(error);
            }
            tracing::error!("{error:#}");
        }
        for tenant in
            records.ledger.tenants.values_mut().filter(|tenant| tenant.unreadable.is_some())
        {
            (tenant.jobs, tenant.withdrawn, tenant.withdrawn_kept) = <_>::default();
        }
        if let Some((&last, _)) =
            records.proving.receipts.range(records.proving.feed.count..).next_back()
        {
            records.proving.feed = FeedHead { count: last + 1, last: None };
        }
        Ok(records)
    }

    /// Whether the service can go on without this record, and give no wrong answer.
    fn set_aside(&mut self, key: &str, has_receipts: bool) -> bool {
        match key.split('/').collect::<Vec<_>>()[..] {
            ["circuit" | "retired" | "job" | "floor", tenant, ..] => {
                self.tenant(tenant).unreadable = Some(key.into())
            }
            ["generation" | "deleted", tenant, ..] => {
                for name in [tenant, &spans_of(tenant)] {
                    self.tenant(name).unreadable = Some(key.into());
                }
            }
            // It keeps its place. Going on from a shorter journal would be a rewind with no verdict.
            ["entry", run, number] => {
                return self.add_entry(run, number, None).is_ok();
            }
            // Its key keeps its place in the feed, and its worker out.
            ["verdict", ..] => {}
            // It is made again from its page.
            ["convicts", _] => {}
            ["run" | "doubt" | "upload" | "proven" | "waited" | "time-left", _] => {}
            // Its trial then finds the bundle cut short.
            ["false-lot", _, _] => {}
            // Its tenant is told to register it again.
            ["calculator", _, _] => {}
            // Its circuit passes for an inherited one.
            ["life", _, _] => {}
            // Its batches get proofs of their own.
            ["kept", _, _] | ["spanning", _] => {}
            // Its batches wait for their spans, as before the restore.
            ["resent", _] => {}
            // Its retention counts from now.
            ["milestones", _] => {}
            // It keeps its place in the feed, and fails when it is read.
            ["receipt", number] => {
                let damaged = Stored::Lost(key.into());
                self.proving.receipts.extend(number.parse().ok().map(|number| (number, damaged)));
            }
            ["receipt-count"] if has_receipts => {}
            _ => return false,
        }
        true
    }

    fn add(&mut self, key: &str, value: &[u8]) -> anyhow::Result<()> {
        match key.split('/').collect::<Vec<_>>()[..] {
            ["circuit", tenant, id] => {
                self.tenant(tenant).circuits.insert(id.parse()?, decode(value)?);
            }
            ["retired", tenant, id] => {
                self.tenant(tenant).retired.insert(id.parse()?, decode(value)?);
            }
            ["life", tenant, id] => {
                self.tenant(tenant).lives.insert(id.parse()?, decode(value)?);
            }
            ["calculator", tenant, id] => {
                self.tenant(tenant).calculators.insert(id.parse()?, decode(value)?);
            }
            ["generation", tenant, number] => {
                let (number, record): (_, GenerationRecord) = (number.parse()?, decode(value)?);
                self.tenant(tenant).add_generation(number, record.clone(), false);
                self.tenant(&spans_of(tenant)).add_generation(number, record, true);
            }
            ["deleted", tenant] => {
                let DeletionRecord { batches, spans } = decode(value)?;
                self.tenant(tenant).deleted = batches;
                self.tenant(&spans_of(tenant)).deleted = spans;
            }
            ["job", tenant, name] => {
                let tenant = self.tenant(tenant);
                let (place, job) = (tenant.place(name)?, decode(value)?);
                match tenant.lineage.stands(place) {
                    true => tenant.jobs.insert(place.batch, job),
                    false => tenant.withdrawn.insert(place, job),
                };
            }
            ["kept", tenant, name] => {
                let tenant = self.tenant(tenant);
                match tenant.place(name)? {
                    place if tenant.lineage.stands(place) => {
                        tenant.kept.insert(place.batch, decode(value)?);
                    }
                    place => tenant.withdrawn_kept.push(place),
                }
            }
            ["spanning", tenant] => {
                let tenant = self.tenant(tenant);
                tenant.spanning = decode(value)?;
                tenant.spanning.follow(&tenant.lineage);
            }
            ["milestones", tenant] => self.tenant(tenant).milestones = decode(value)?,
            ["resent", tenant] => self.tenant(tenant).resent = decode(value)?,
            ["floor", tenant] => {
                let tenant = self.tenant(tenant);
                FloorRecord {
                    batch: tenant.floor,
                    workless_bytes: tenant.workless_bytes,
                    generation: tenant.floor_generation,
                } = decode(value)?;
            }
            ["time-left", tenant] => self.tenant(tenant).time_left = decode(value)?,
            // Keys come in order, so the latest stays.
            ["revoked", worker, expires] => {
                self.ledger.revoked.insert(worker.parse()?, expires.parse()?);
            }
            ["banned", worker] => self.banned.push(Convict(worker.parse()?)),
            ["cell", _, deployment] => self.ledger.directory.cells.push(deployment.parse()?),
            ["home", tenant, cell] => {
                self.ledger.directory.homes.insert(tenant.into(), cell.parse()?);
            }
            ["upload", id] => {
                self.ledger.uploads.insert(id.parse()?, decode(value)?);
            }
            ["run", id] => {
                let journal = Journal { record: decode(value)?, entries: Vec::new() };
                self.proving.journals.insert(id.parse()?, journal);
            }
            ["entry", run, number] => self.add_entry(run, number, Some(decode(value)?))?,
            // It sorts after its run's. Earlier versions gave it no value.
            ["unsolved", run] => {
                let run = Some(run.parse()?).filter(|run| self.proving.journals.contains_key(run));
                self.proving.unsolved.extend(run);
                let first: Option<Stored> = decode(value).unwrap_or_default();
                self.proving.first_receipts.extend(run.zip(first));
            }
            ["waited", run] => drop(self.proving.waited.insert(run.parse()?, decode(value)?)),
            ["doubt", _] => drop(self.proving.doubts.insert(key.into(), decode(value)?)),
            // These sort after their doubt, and in order.
            ["false-lot", run, _] => {
                let run: Id = run.parse()?;
                match self.proving.doubts.values_mut().find(|it| it.job.run == run) {
                    Some(doubt) => doubt.bundle.push(decode(value)?),
                    None => self.proving.strays.push(key.into()),
                }
            }
            ["verdict", ..] => self.proving.verdicts.add(key, value)?,
            ["convicts", page] => self.proving.verdicts.add_list(page.parse()?, value)?,
            ["verdict-page-count"] => self.proving.verdicts.add_count(value)?,
            ["receipt", number] => {
                self.proving.receipts.insert(number.parse()?, decode(value)?);
            }
            ["receipt-count"] => self.proving.feed = decode(value)?,
            [REBUILT] => {}
            ["history"] => self.proving.history = decode(value)?,
            ["fork"] => self.proving.fork = Some(decode(value)?),
            ["proven", worker] => {
                self.proven.insert(worker.parse()?, decode(value)?);
            }
            _ => bail!("it is of an unknown kind"),
        }
        Ok(())
    }

    fn add_entry(
        &mut self,
        run: &str,
        number: &str,
        entry: Option<EntryRecord>,
    ) -> anyhow::Result<()> {
        let (run, number) = (run.parse()?, number.parse()?);
        // If its run was set aside, so is it.
        let Some(Journal { entries, .. }) = self.proving.journals.get_mut(&run) else {
            return Ok(());
        };
        entries.resize(number, None);
        entries.push(entry);
        Ok(())
    }

    fn tenant(&mut self, name: &str) -> &mut TenantRecords {
        self.ledger.tenants.entry(name.into()).or_default()
    }
}
