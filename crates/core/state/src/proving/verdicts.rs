//! From the judge's verdicts to records, evidence and bans.

use std::collections::BTreeMap;

use shardproof_accountable::{Computed, Outcome, Verdict};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, JobName, api::VerdictSummary};
use shardproof_writes::{MAX_WRITES, Write};

use super::{
    Event, Proving,
    tasks::{Task, Work},
};
use crate::records::{ArchiveBatch, Convict, VerdictRecord, Verdicts, encode, key};

/// A verdict whose evidence is durable.
pub struct Conviction {
    /// The judge's.
    pub verdict: Verdict,
    /// The digest of its bundle.
    pub evidence: Digest,
}

/// Liars whose evidence a task is storing, and the tasks that found the same liars meanwhile.
#[derive(Default)]
pub struct Filing {
    by: BTreeMap<Address, u64>,
    behind: Vec<(Task, Outcome)>,
}

impl Filing {
    /// The task is over. Returns those that may now go on.
    pub fn end(&mut self, task: u64) -> Vec<(Task, Outcome)> {
        self.by.retain(|_, filer| *filer != task);
        std::mem::take(&mut self.behind)
    }
}

impl Proving {
    /// The run learns the outcome only once its verdicts are recorded. So no challenge changes, and
    /// no doubted answer is replaced, before the lie that caused it is on record.
    pub(super) fn computed(&mut self, task: Task, Outcome { mut lies, computed }: Outcome) {
        for (verdict, _) in &lies {
            self.cx.emit(Event::Lied {
                run: task.run,
                worker: verdict.worker(),
                request: verdict.request(),
            });
        }
        // One bundle for each liar is enough.
        lies.retain(|(verdict, _)| !self.cx.convicts.contains(&verdict.worker()));
        if lies.iter().any(|(verdict, _)| self.filing.by.contains_key(&verdict.worker())) {
            return self.filing.behind.push((task, Outcome { lies, computed }));
        }
        self.filing.by.extend(lies.iter().map(|(verdict, _)| (verdict.worker(), task.number)));
        match lies.is_empty() {
            true => self.conclude(task.run, task.number, computed),
            false => self
                .cx
                .emit(Event::Run(Task { work: Work::File(lies, Box::new(computed)), ..task })),
        }
    }

    pub(super) fn filed(&mut self, Task { number, run, work }: Task, convictions: Vec<Conviction>) {
        let Work::File(_, computed) = work else { unreachable!("only filing gives convictions") };
        self.convict(convictions);
        self.conclude(run, number, *computed);
    }

    fn conclude(&mut self, id: Id, task: u64, computed: Computed) {
        self.runs.with_run(&mut self.cx, id, |run| run.computed(computed));
        self.retire(task);
    }

    /// Records each verdict whose worker has none yet, and bans that worker.
    pub(super) fn convict(&mut self, convictions: Vec<Conviction>) {
        for Conviction { verdict, evidence } in convictions {
            let (worker, JobName { tenant, batch, run }) = (verdict.worker(), verdict.job());
            if !self.cx.convicts.insert(worker) {
                continue;
            }
            tracing::warn!(tenant, batch, %run, %worker, %evidence, "{verdict}");
            let record =
                VerdictRecord::new(self.cx.verdicts.count, &verdict, evidence, self.cx.now);
            let (key, value) = (key::verdict(record.number(), worker), encode(&record));
            self.cx.verdicts.add(&key, &value).expect("it was just encoded");
            self.cx.emit(Event::Commit(vec![Write::Put(key, value)]));
            self.cx.release_convict(worker);
            self.cx.emit(Event::Convicted(record));
            self.runs.hear_verdict(&mut self.cx, worker, *run);
        }
    }

    /// The number and the key of the first verdict from this number on that cannot be read.
    pub fn lost_verdict(&self, from: u64) -> Option<(u64, String)> {
        self.cx.verdicts.lost.range(from..).next().map(|(&number, key)| (number, key.clone()))
    }

    /// At most `limit` entries of the feed, from this number on.
    pub fn verdicts(&self, from: u64, limit: usize) -> Vec<VerdictSummary> {
        self.cx
            .verdicts
            .sound
            .range(from..)
            .take(limit)
            .map(|(_, verdict)| verdict.into())
            .collect()
    }

    /// The verdicts that this leader has read.
    pub fn verdict_feed(&self) -> &Verdicts {
        &self.cx.verdicts
    }

    /// Whether one of them names this worker.
    pub fn is_convict(&self, worker: Address) -> bool {
        self.cx.convicts.contains(&worker)
    }

    /// Takes a page that was read after the term began. Returns its convicts, none of whom has been
    /// let in meanwhile.
    pub fn page_read(&mut self, page: u64, bytes: &[u8], is_given_up: bool) -> Vec<Convict> {
        let convicts = self.cx.verdicts.page_read(page, bytes, is_given_up);
        self.cx.convicts.extend(convicts.iter().copied().map(Convict::worker));
        self.record_convicts();
        self.receipts.draft_again_for_a_page(&mut self.cx, &mut self.audits);
        convicts
    }

    /// Commits a list of convicts for each page that has been read, and has none.
    pub fn record_convicts(&mut self) {
        for list in self.cx.verdicts.take_new_lists() {
            self.cx.emit(Event::Commit(vec![list]));
        }
    }

    /// The oldest verdicts of the metadata store, if they fill a page. They stay until the runs that
    /// began before them have their receipts, so that those runs need no page to know their convicts.
    /// A run that lacks a key may never have one, and is not waited for. Nor is a long replay.
    pub fn verdicts_to_archive(&self) -> Option<ArchiveBatch> {
        let earlier = self.cx.verdicts.runs_before_next_page(|| self.journals())?;
        let is_paid =
            |run| !self.cx.journals.contains_key(run) || self.audits.unsolved().contains(run);
        let is_slow = |run| self.cx.lacks_a_key(run) || self.cx.is_replayed_in_turns(run);
        let slow = self.cx.failures(is_slow);
        let is_excused = |run| is_slow(run) || self.audits.follows(&self.cx, run, &slow);
        earlier
            .iter()
            .all(|run| is_paid(run) || is_excused(*run))
            .then(|| self.cx.verdicts.archive_batch())
    }

    /// That page is in the archive. Verdicts that do not fit in the first commit follow it, or are
    /// deleted by the next leader.
    pub fn verdicts_archived(&mut self, page: u64) {
        let archived = self.cx.verdicts.archived(page);
        let mut writes = self.cx.verdicts.take_new_lists();
        writes.push(self.cx.verdicts.count_record());
        writes.extend(archived.into_iter().map(Write::Delete));
        self.cx
            .events
            .extend(writes.chunks(MAX_WRITES).map(|writes| Event::Commit(writes.to_vec())));
    }
}
