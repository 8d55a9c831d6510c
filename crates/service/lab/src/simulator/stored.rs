//! All that the simulator knows of how records and blobs are laid out.
//!
//! Some promises are about what is durable at a given moment, which no call can show.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::memory::InMemory;
use shardproof_accountable::{Head, ShortDigest};
use shardproof_coordinator::records::{
    DoubtRecord, EntryRecord, FeedHead, JobRecord, Marking, RunRecord, decode, key,
};
use shardproof_coordinator::sources;
use shardproof_coordinator::{Resources, evidence, keys};
use shardproof_digest::Digest;
use shardproof_protocol::api::Pack;
use shardproof_protocol::{Address, Id, Identity, Request};
use shardproof_prover::{Outline, Schedule};
use shardproof_store::{Blobs, Envelope};

use super::World;
use super::blobs::at_once;
use super::cells::Cell;

/// What the metadata store has ever held of a run.
#[derive(Default)]
pub struct Journal {
    schedule: Schedule,
    pub is_on_record: bool,
    /// Whether its challenges may be ahead of the marks.
    is_trailing: bool,
    /// Whether a restore has come since, so that it must ask nothing more.
    is_cut_short: bool,
    /// For each barrier, how many attempts have recorded answers to it.
    passes: BTreeMap<usize, usize>,
    /// For each barrier, the different challenges that it was asked with.
    asked: BTreeMap<usize, BTreeSet<Digest>>,
    /// The answers that the latest attempt has recorded, by barrier.
    answers: Vec<Vec<ShortDigest>>,
}

impl Journal {
    fn add(&mut self, key: &str, head: Head) -> Result<()> {
        match head {
            Head::Passed { barrier, answers } => match self.answers.get(barrier) {
                Some(first) => ensure!(*first == answers, "{key} changes an answer"),
                None => {
                    self.answers.push(answers);
                    *self.passes.entry(barrier).or_default() += 1;
                }
            },
            Head::Rewound { barrier, .. } => self.answers.truncate(barrier),
            Head::Piece | Head::Unfinished { .. } | Head::Repeated { .. } => {}
        }
        Ok(())
    }
}

/// What the metadata store has ever held.
#[derive(Default)]
pub struct Written {
    pub journals: BTreeMap<Id, Journal>,
    /// The blob store as it was when each verdict became durable, but for damage.
    pub verdicts: Vec<Arc<InMemory>>,
    /// Whom each names. Their records leave for the archive.
    pub convicts: Vec<Address>,
    pub receipts: BTreeSet<String>,
    /// The records as they would be now with no damage.
    pub intact: BTreeMap<String, Vec<u8>>,
}

/// What a key holds a copy of, wherever that copy is kept. The bucket's marks stand in for each other.
pub fn subject(key: &str) -> String {
    let key = key.trim_start_matches("archive/").trim_start_matches("copy/");
    if key.starts_with("deployment/") { "deployment/" } else { key.trim_end_matches(".copy") }
        .into()
}

/// Such as `job`, `copy/job` or `archive/job`.
pub fn kind(key: &str) -> String {
    let subject = subject(key);
    let place = key.find(&subject).expect("it is a part of the key");
    key[..place + subject.find('/').unwrap_or(subject.len())].into()
}

impl World {
    /// A put is about to be applied.
    pub(super) fn check_write(&mut self, cell: usize, key: &str, value: &[u8]) -> Result<()> {
        let value = Envelope::open(key, value).context("a record is not sealed")?.value;
        let before = self.cells[cell].written.intact.insert(key.into(), value.into());
        // A record that is mended is written as it was.
        if self.cells[cell].damage.struck(key) && before.as_deref() == Some(value) {
            return Ok(());
        }
        if let ["circuit" | "job", tenant, _] = key.split('/').collect::<Vec<_>>()[..] {
            self.check_home(cell, tenant)?;
        }
        let (Cell { written, objects, damage, .. }, is_new) =
            (&mut self.cells[cell], before.is_none());
        match key.split('/').collect::<Vec<_>>()[..] {
            ["run", id] => {
                let RunRecord { outline: Outline { schedule, .. }, proved, marking, .. } =
                    decode(value)?;
                let (is_trailing, has_lag) =
                    (marking != Marking::InStep, self.policy.rules.mark_lag > 0);
                ensure!(is_trailing == has_lag || proved.is_some(), "{key} ignores the mark lag");
                let journal = written.journals.entry(id.parse()?).or_default();
                let is_early = !journal.is_on_record && proved == Some(false);
                (journal.schedule, journal.is_on_record) = (schedule, true);
                journal.is_trailing = is_trailing;
                if marking == Marking::Rebuilt {
                    self.cells[cell].feeds.record.cut_short.insert(id.parse()?);
                }
                let early = self.cells[cell].feeds.record.early_runs.get_or_insert_default();
                early.extend(is_early.then_some(id.parse::<Id>()?));
            }
            ["entry", id, _] => {
                ensure!(is_new, "{key} was overwritten");
                let journal = written.journals.entry(id.parse()?).or_default();
                let head = decode::<EntryRecord>(value)?.head;
                if let Head::Rewound { .. } = head {
                    ensure!(!written.verdicts.is_empty(), "{id} was rewound without a verdict");
                    self.tally.rewinds += 1;
                }
                journal.add(key, head)?;
            }
            ["verdict", ..] => {
                ensure!(is_new, "{key} was overwritten");
                self.tally.verdicts += 1;
                let blobs = objects.fork();
                damage.undo(&blobs)?;
                written.verdicts.push(blobs.into());
                written.convicts.push(key::parse_verdict(key).context("no verdict's key")?.1);
            }
            ["job", tenant, _] => {
                let running = |value: &[u8]| {
                    let job = decode::<JobRecord>(value).ok()?;
                    job.statement.filter(|_| job.run().is_some() && !job.follows)
                };
                let own = format!("job/{tenant}/");
                let jobs = written.intact.iter().filter(|(key, _)| key.starts_with(&own));
                let twins = jobs.filter_map(|(_, job)| running(job));
                let twins = twins.filter(|&other| Some(other) == running(value));
                ensure!(twins.count() <= 1, "the statement of {key} has two runs at once");
            }
            ["receipt", _] => {
                ensure!(written.receipts.insert(key.into()), "{key} was used twice");
            }
            // It is committed with the run's receipt.
            ["unsolved", id] => {
                let (run, verdicts) = (id.parse()?, written.verdicts.len() as u64);
                let RunRecord { inputs, proved, .. } = decode(&written.intact[&key::run(run)])?;
                ensure!(
                    proved == Some(false) && self.is_damaged(cell, inputs.upload),
                    "the receipt of {id} did not wait for a trial, and no lost witness explains that"
                );
                self.cells[cell].feeds.record.unsolved.insert(run, verdicts);
            }
            ["floor", _] => self.tally.archived += 1,
            _ => {}
        }
        Ok(())
    }

    /// A restore has dropped the commits that no mark held, and their numbers are free again.
    pub(super) fn forget_what_was_never_marked(&mut self, cell: usize) -> Result<()> {
        let Cell { written, metadata, feeds, .. } = &mut self.cells[cell];
        let Written { intact, receipts, verdicts, convicts, journals } = written;
        intact.clear();
        for (key, value) in &metadata.records {
            let value = Envelope::open(key, value).context("a record is not sealed")?.value;
            intact.insert(key.clone(), value.into());
        }
        for (&run, journal) in journals.iter_mut() {
            journal.is_on_record = intact.contains_key(&key::run(run));
            (journal.passes, journal.answers) = <_>::default();
            for (key, entry) in (0..).map_while(|n| intact.get_key_value(&key::entry(run, n))) {
                journal.add(key, decode::<EntryRecord>(entry)?.head)?;
            }
            journal.is_cut_short = journal.is_trailing;
            let record =
                intact.get(&key::run(run)).map(|it| decode::<RunRecord>(it)).transpose()?;
            let is_live = record.is_some_and(|it| it.proved.is_none());
            feeds.record.cut_short.extend((is_live && journal.is_cut_short).then_some(run));
            let goes_on = journal.is_on_record && !journal.is_cut_short;
            for (&barrier, asked) in journal.asked.range(1..).filter(|_| goes_on) {
                let left = journal.passes.get(&(barrier - 1)).copied().unwrap_or(0);
                ensure!(asked.len() <= left, "{run} has lost the cause of challenge {barrier}");
            }
        }
        journals.retain(|_, journal| journal.is_on_record);
        let feed = intact.get(&key::receipt_count()).map(|feed| decode::<FeedHead>(feed));
        receipts.split_off(&key::receipt(feed.transpose()?.unwrap_or_default().count));
        verdicts.truncate(intact.keys().filter(|key| key.starts_with("verdict/")).count());
        convicts.truncate(verdicts.len());
        Ok(())
    }

    /// A request is leaving a coordinator, which may have been deposed. Each challenge needs
    /// committed answers of its own to the barrier before.
    pub(super) fn check_request(&mut self, cell: usize, request: &Request) -> Result<()> {
        let run = request.job.run;
        let Journal { schedule, passes, asked, is_cut_short, .. } =
            self.cells[cell].written.journals.entry(run).or_default();
        ensure!(!*is_cut_short, "{run} goes on, though a restore may have lost its last barriers");
        let barrier =
            (schedule.barrier_of(request.scheme, request.place.log_lanes(), &request.query))
                .with_context(|| {
                    format!("{run} was asked a step that is not in its recorded plan")
                })?;
        let asked = asked.entry(barrier).or_default();
        if asked.is_empty()
            && barrier + 1 == schedule.barriers(request.scheme, request.place.log_lanes())
        {
            schedule.0.iter().for_each(|&width| self.tally.grids[width as usize - 1] += 1);
        }
        asked.insert(Digest::of(&request.query.to_bytes()));
        let durable = barrier.checked_sub(1).map_or(1, |last| *passes.entry(last).or_default());
        ensure!(
            asked.len() <= durable,
            "barrier {barrier} of {run} has challenge {}, after {durable} durable sets of answers",
            asked.len()
        );
        Ok(())
    }

    /// A verdict's evidence, from what was durable before the verdict was.
    pub(super) fn evidence(&self, cell: usize, verdict: usize, digest: Digest) -> Result<Vec<u8>> {
        let then =
            self.cells[cell].written.verdicts.get(verdict).context("a verdict is not durable")?;
        let blobs = Blobs::simulated(then.clone());
        let resources = Resources::new(blobs.clone(), blobs, Identity::from_seed([1; 32]));
        Ok(at_once(evidence::assemble(&resources, digest))?.to_vec())
    }

    pub(super) fn is_damaged(&self, cell: usize, upload: Id) -> bool {
        self.cells[cell].damage.struck_blob_under(&keys::upload(upload))
    }

    /// What is yet to be collected.
    pub(super) fn litter(&self, cell: usize) -> Result<Vec<String>> {
        let is_passing = |key: &&String| {
            ["run/", "entry/", "upload/", "doubt/", "unsolved/"]
                .iter()
                .any(|kind| key.starts_with(kind))
        };
        let mut litter: Vec<_> =
            self.cells[cell].metadata.records.keys().filter(is_passing).cloned().collect();
        litter.extend(at_once(self.blobs(cell).list(keys::JOURNALS))?);
        // The journal and the doubts of a run whose witness was lost wait for that to be sent again.
        let records = &self.cells[cell].metadata.records;
        for run in records.keys().filter_map(|key| key.strip_prefix("unsolved/")) {
            let is_its_doubt = |key: &String| {
                let doubt =
                    self.cells[cell].written.intact.get(key).filter(|_| key.starts_with("doubt/"));
                let doubt = doubt.and_then(|it| decode::<DoubtRecord>(it).ok());
                doubt.is_some_and(|it| it.job.run.to_string() == run)
            };
            litter.retain(|key| !key.contains(run) && !is_its_doubt(key));
        }
        litter.extend(at_once(self.blobs(cell).list(keys::UPLOADS))?);
        litter.extend(self.unswept()?);
        Ok(litter)
    }

    /// As generating a circuit's keys does.
    pub(super) fn put_keys(&self, cell: usize) -> Result<()> {
        let (blobs, circuit) = (self.blobs(cell), &self.statements[0]);
        for bytes in circuit.shards.iter().chain(&circuit.bases) {
            at_once(blobs.put(&keys::key(Digest::of(bytes)), bytes.clone().into()))?;
        }
        Ok(())
    }

    /// What else a registration stores. Only a restore looks for it.
    pub(super) fn put_sources(&self, cell: usize) -> Result<()> {
        for key in sources::blobs(super::calls::CIRCUIT, self.statements[0].key.gates) {
            at_once(self.blobs(cell).put(&key, sources::seal(&key, &[]).to_vec().into()))?;
        }
        Ok(())
    }

    /// As a tenant does with the URL that it is granted.
    pub(super) fn put_pack(
        &self,
        cell: usize,
        upload: Id,
        (pack, blob): (Pack, Bytes),
    ) -> Result<()> {
        let key = keys::granted_pack(upload, pack.digest, super::calls::TOKEN);
        Ok(at_once(self.blobs(cell).put(&key, blob))?)
    }
}
