//! Each [`Run`] from its start to its end: what it is given, and what is done with its outputs.

use std::{
    collections::BTreeSet,
    mem::{replace, take},
    sync::Arc,
};

use shardproof_accountable::{Computation, Durable, Failure, Head, Next, Output, Record, Run};
use shardproof_protocol::{Id, Reply, Request};
use shardproof_prover::{Plan, Refusal};
use shardproof_scheduler::{Answered, Demand, Workload};
use shardproof_writes::Write;

use super::{
    Acceptance, Event, Move, Proving,
    allowlists::Allowlist,
    bodies::{Bodies, Care},
    places::Places,
    tasks::{Compute, Load, Task, Work},
};
use crate::{
    panics::Handling,
    proofs::Proved,
    records::{Cause, Effort, EntryRecord, Journal, Marking, RunRecord, Stored, encode, key, put},
    spec::RunSpec,
    time::Time,
};

/// A record as it is committed.
struct Saved {
    /// These go first, and mean nothing without it.
    pieces: Vec<EntryRecord>,
    entry: EntryRecord,
    /// What its workers may then be told.
    acceptance: Option<Acceptance>,
}

impl Saved {
    /// Whether the entry alone would convict a liar, if its body never reached the blob store.
    fn stands_alone(&self) -> bool {
        matches!(self.entry.body, Stored::Inline(_)) || self.entry.signatures.is_some()
    }
}

/// A run that has not ended, or whose blame has not.
pub struct Live {
    pub run: Run,
    pub places: Places,
    /// The chunks whose slices this leader has copied.
    pub spares: BTreeSet<u32>,
    /// Whom it asks, once liars have spoiled it twice.
    pub roll: Option<Allowlist>,
    workload: Workload,
    pub slice_bytes: Vec<u64>,
    /// Whether workers may have answered its open barrier for an earlier leader.
    is_resumed: bool,
    pub bodies: Bodies,
    /// The records that wait for their bodies, and the move that waits for the records.
    held: Option<(Vec<Saved>, Next)>,
    /// What waits for those bodies alone, since their records are committed.
    unaccepted: Vec<Acceptance>,
    parked: Option<Durable<Next>>,
    /// Its last record, once it has a proof.
    last: Option<Saved>,
    pub proved: Option<Proved>,
    /// Whether its job has moved on, and only blame is left.
    pub is_over: bool,
    /// Whether the failure of its latest attempt has been counted.
    has_failed: bool,
    blaming_since: Option<Time>,
    longest_blame: Time,
}

impl Proving {
    /// Returns what must be committed with the job's own record.
    pub fn start(&mut self, spec: RunSpec, manifest: Stored) -> Write {
        let record = self.new_record(&spec, manifest.clone());
        let write = put(key::run(spec.job.run), &record);
        self.journals.insert(spec.job.run, Journal { record, entries: Vec::new() });
        self.take_over(spec, manifest);
        write
    }

    pub(super) fn new_record(&self, spec: &RunSpec, manifest: Stored) -> RunRecord {
        let plan = Plan::new(&spec.key, spec.witnesses.into(), self.rules.grouping);
        let record = RunRecord::new(spec, manifest, &plan, self.feed_head().count);
        RunRecord { fork: self.fork(), marking: self.marking(), ..record }
    }

    /// Carries on with a run that is, or is about to be, on record.
    pub fn take_over(&mut self, spec: RunSpec, manifest: Stored) {
        let (id, _handling) = (spec.job.run, Handling(spec.job.run));
        if !self.has_whole_journal(id) {
            tracing::error!(run = %id, "its journal is damaged");
            return self.emit(Event::Stuck(id));
        }
        if self.may_lack_barriers(id) {
            tracing::warn!(run = %id, "the metadata store may have lost its last barriers");
            return self.emit(Event::Stuck(id));
        }
        self.report_progress(id);
        self.once_durable(id, Move::TakeUp(Box::new(spec), manifest));
    }

    /// A run that cannot be taken over yet must still show the barriers that it has passed.
    pub fn recall_progress(&mut self, id: Id) {
        let _handling = Handling(id);
        if self.has_whole_journal(id) {
            self.report_progress(id);
        }
    }

    fn has_whole_journal(&self, id: Id) -> bool {
        self.journals.get(&id).is_some_and(|journal| !journal.entries.contains(&None))
    }

    /// Returns what must be committed with the job's own record. A proof's last entry is among it.
    pub fn end(&mut self, id: Id) -> Vec<Write> {
        let last = self.runs.get_mut(&id).and_then(|live| live.last.take());
        if self.journals.get(&id).is_some_and(|it| !it.record.is_proved()) {
            // Its audit reads them.
            self.take_care(id, Care::Stored);
        }
        self.remember_journal(id);
        self.remember_signers(id);
        let live = self.runs.get(&id).filter(|live| !live.is_over && self.is_live(id));
        self.commit_unfinished(id, live.map(|live| live.run.unfinished()).unwrap_or_default());
        self.release(id);
        let Some(Journal { record, entries }) = self.journals.get_mut(&id) else {
            return Vec::new();
        };
        let is_proved = *record.proved.get_or_insert(false);
        let (last, acceptance) =
            last.filter(|_| is_proved).map(|it| (it.entry, it.acceptance)).unzip();
        let mut writes: Vec<_> =
            last.iter().map(|it| put(key::entry(id, entries.len()), it)).collect();
        entries.extend(last.map(Some));
        writes.push(put(key::run(id), record));
        self.accept(acceptance.flatten());
        self.once_durable(id, Move::Account);
        writes
    }

    pub(super) fn commit_unfinished(&mut self, id: Id, records: Vec<Record>) {
        for record in records {
            let body = Stored::Inline(encode(&record.body).into());
            self.commit_entry(id, EntryRecord::new(record.head, body));
        }
    }

    /// Stops the workers' part in a run. Blame that has begun is finished, or a liar could escape
    /// by the job's being cancelled.
    pub(super) fn release(&mut self, id: Id) {
        self.news.push(id);
        self.runs.entry(id).and_modify(|live| live.is_over = true);
        self.with_run(id, |_| ());
        self.forget_if_over(id);
    }

    pub(super) fn forget_if_over(&mut self, id: Id) {
        let is_done = |live: &Live| live.is_over && !(live.run.is_blaming() && self.has_tasks(id));
        if self.runs.get(&id).is_some_and(is_done) {
            self.runs.remove(&id);
        }
    }

    /// What a run wants of the workers, unless their part in it is over.
    pub fn demand(&self, id: Id) -> Option<Demand<'_>> {
        let Live { run, workload, slice_bytes, is_resumed, places, roll, .. } =
            self.runs.get(&id).filter(|live| !live.is_over)?;
        Some(Demand {
            workload,
            slice_bytes,
            is_acknowledged: run.is_acknowledged(),
            is_resumed: *is_resumed,
            is_inherited: self.inherited.contains(&id),
            attempt: run.journal().attempt(),
            question: run.question().filter(|_| roll.iter().all(|it| it.rests_until.is_none())),
            set_aside: run.set_aside(),
            benched: self.benched.get(&places.spec.cut),
        })
    }

    /// The same for every run.
    pub fn demands(&self) -> Vec<Demand<'_>> {
        self.runs.keys().filter_map(|&id| self.demand(id)).collect()
    }

    /// A wanted request, with its attempt and barrier.
    pub fn request(&self, id: Id, chunk: u32) -> (Arc<Request>, u32, usize) {
        let run = &self.runs[&id].run;
        let (barrier, request) = run.request(chunk).expect("only what is wanted is asked");
        (request.clone(), run.journal().attempt(), barrier)
    }

    pub(crate) fn places(&self, id: Id) -> &Places {
        &self.runs[&id].places
    }

    /// Returns whether it was the first reply to a wanted request.
    pub fn replied(
        &mut self,
        Answered { run, barrier, chunk, rivals }: Answered,
        reply: Reply,
    ) -> bool {
        self.with_run(run, |run| run.replied(barrier, chunk, reply, rivals)).unwrap_or(false)
    }

    /// The workers cannot answer this chunk's request.
    pub fn give_up(&mut self, id: Id, chunk: u32) {
        self.with_run(id, |run| run.give_up(chunk));
    }

    /// The same if they are only holding it back. They cannot make the leader compute two at once.
    pub fn answer_itself(&mut self, id: Id, chunk: u32) {
        let mut in_hand = self.tasks.range(self.last_resort.clone());
        if self.rules.is_last_resort && in_hand.all(|(task, _)| self.key_waits.contains_key(task)) {
            let first = self.tasks_so_far + 1;
            self.give_up(id, chunk);
            self.last_resort = first..self.tasks_so_far + 1;
        }
    }

    /// Some workers say that they cannot get this chunk's inputs.
    pub fn check_inputs(&mut self, id: Id, chunk: u32) {
        self.with_run(id, |run| run.check_inputs(chunk));
    }

    pub(super) fn take_up(&mut self, spec: RunSpec, manifest: Stored) {
        let id = spec.job.run;
        if self.is_live(id) && self.with_run(id, Run::acknowledge).is_none() {
            let (journal, max_attempts) = (self.journals[&id].clone(), self.rules.max_attempts);
            self.spawn(id, Work::Load(Box::new(Load { spec, manifest, journal, max_attempts })));
        }
    }

    pub(super) fn loaded(&mut self, run: Run, places: Places) {
        let id = places.spec.job.run;
        if self.is_live(id) {
            let signers = &run.journal().signers() | &run.journal().earlier_signers();
            let convicts = &signers & &self.convicts;
            run.journal().whole_records().for_each(|record| self.keep_signatures(id, &record));
            self.insert(run, places).is_resumed = true;
            self.with_run(id, |run| {
                run.acknowledge();
                convicts.into_iter().for_each(|convict| run.evict(convict));
            });
        }
    }

    /// Format 6 kept none apart from their replies.
    fn keep_signatures(&mut self, id: Id, record: &Record) {
        let latest = self.journals[&id].entries.iter().flatten().rfind(|it| it.head == record.head);
        if let Some(mut entry) = latest.filter(|it| it.signatures.is_none()).cloned() {
            let pieces = entry.add_signatures(record);
            self.append(id, Saved { pieces, entry, acceptance: None });
        }
    }

    /// Calls a run, unless it has ended, and carries out what it then asks for.
    pub(super) fn with_run<T>(&mut self, id: Id, call: impl FnOnce(&mut Run) -> T) -> Option<T> {
        let _handling = Handling(id);
        let result = call(&mut self.runs.get_mut(&id)?.run);
        self.drain(id);
        Some(result)
    }

    /// A proof is published only once its journal is whole, since the receipt is drawn from that.
    pub(super) fn publish_if_saved(&mut self, id: Id) {
        let Some(live) =
            self.runs.get_mut(&id).filter(|live| !live.bodies.are_awaited() && !live.is_over)
        else {
            return;
        };
        let Some(proved) = live.proved.take() else { return };
        let mut signers = live.run.journal().signers();
        signers.retain(|signer| !self.convicts.contains(signer));
        self.journals.entry(id).and_modify(|journal| journal.record.proved = Some(true));
        self.report_progress(id);
        self.emit(Event::Proved(id, proved, signers));
    }

    pub(super) fn insert(&mut self, mut run: Run, places: Places) -> &mut Live {
        self.barred(places.spec.cut).for_each(|worker| run.suspend(worker));
        let assignment = run.assignment();
        let mut workload = places.workload(&assignment.plan);
        self.rules.instruments.iter().for_each(|instruments| instruments.rescale(&mut workload));
        let live = Live {
            slice_bytes: (0..assignment.chunks()).map(|chunk| places.slice_bytes(chunk)).collect(),
            run,
            places,
            spares: BTreeSet::new(),
            roll: None,
            workload,
            is_resumed: false,
            bodies: Bodies::default(),
            held: None,
            unaccepted: Vec::new(),
            parked: None,
            last: None,
            proved: None,
            is_over: false,
            has_failed: false,
            blaming_since: None,
            longest_blame: 0,
        };
        self.news.push(live.workload.job.run);
        self.runs.entry(live.workload.job.run).insert_entry(live).into_mut()
    }

    pub(super) fn drain(&mut self, id: Id) {
        let live = self.runs.get_mut(&id).expect("it was just called");
        let repeat = live.is_over.then(|| live.run.question()).flatten().filter(|it| it.is_repeat);
        repeat.into_iter().flat_map(|it| it.wanted).for_each(|want| live.run.give_up(want.chunk));
        self.news.extend(live.run.take_news().then_some(id));
        let has_failed = live.run.is_blaming();
        let has_just_failed = !replace(&mut live.has_failed, has_failed) && has_failed;
        if has_just_failed {
            let job = &live.workload.job;
            tracing::warn!(tenant = job.tenant, batch = job.batch, run = %id, "the proof failed; looking for the cause");
            self.failed_attempts += 1;
        }
        match (has_failed || live.run.is_blaming_early(), live.blaming_since) {
            (true, None) => live.blaming_since = Some(self.now),
            (false, Some(since)) => {
                (live.blaming_since, live.longest_blame) =
                    (None, live.longest_blame.max(self.now - since));
            }
            _ => {}
        }
        if has_just_failed {
            self.close_roll(id);
        }
        while let Some(Live { run, .. }) = self.runs.get_mut(&id)
            && let Some(output) = run.next_output()
        {
            if matches!(output, Output::Failed(_)) && self.journals.contains_key(&id) {
                self.audits.explained.insert(id);
            }
            let is_in_doubt = match &output {
                Output::Compute(it) | Output::ComputeLater(it) => it.may_convict(),
                Output::Save(_, next) => !next.is_challenge() || run.journal().attempt() > 1,
                Output::Proved(..) | Output::Failed(_) => false,
            };
            if is_in_doubt {
                self.take_care(id, Care::Awaited);
            }
            let Live { run, places, is_over, .. } = &self.runs[&id];
            match output {
                Output::Compute(it) => {
                    let task = self.computing(id, it);
                    self.emit(Event::Run(task));
                }
                Output::ComputeLater(it) => {
                    self.make_spares(
                        id,
                        it.reads().filter(|_| it.may_convict()).map(|it| it.chunk),
                    );
                    self.compute_later(id, it);
                }
                _ if *is_over => {}
                Output::Save(records, next) => {
                    if records.iter().any(|it| matches!(it.head, Head::Rewound { .. })) {
                        let chunks = run.journal().left_in_doubt(&self.convicts);
                        self.make_spares(id, chunks);
                    }
                    let mut saved = Vec::from_iter(records.iter().map(|it| self.save(id, it)));
                    self.add_query(id, &mut saved, &next);
                    self.runs.entry(id).and_modify(|live| live.held = Some((saved, next)));
                    self.commit_if_saved(id);
                }
                Output::Proved(proof, record) => {
                    let work = Work::Prove(places.spec.clone(), run.assignment().clone(), proof);
                    self.spawn(id, work);
                    // Its entry is committed with the proof.
                    let mut last = self.save(id, &record);
                    take(&mut last.pieces).into_iter().for_each(|it| self.commit_entry(id, it));
                    self.runs.entry(id).and_modify(|live| live.last = Some(last));
                }
                Output::Failed(failure) => {
                    let failure = cause(failure).with(reason(failure, run));
                    self.emit(Event::Failed(id, failure))
                }
            }
        }
    }

    pub(super) fn computing(&mut self, id: Id, computation: Computation) -> Task {
        let places = &self.runs[&id].places;
        let compute = Compute::new(computation, places);
        let doubt = compute.doubt(places);
        let task = self.task(id, Work::Compute(compute));
        doubt.into_iter().for_each(|doubt| self.record_doubt(&task, doubt));
        task
    }

    /// A record that has its replies' signatures is committed while the replies are being stored. Any
    /// other waits for its body. If the run ends first, it is dropped, and nobody has seen it.
    fn commit_if_saved(&mut self, id: Id) {
        let Some(live) = self.runs.get_mut(&id).filter(|live| !live.is_over) else { return };
        let is_saved = !live.bodies.are_awaited();
        let held = live.held.take_if(|(all, _)| is_saved || all.iter().all(Saved::stands_alone));
        let Some((mut saved, next)) = held else { return };
        if !is_saved {
            live.unaccepted.extend(saved.iter_mut().filter_map(|it| it.acceptance.take()));
        }
        saved.into_iter().for_each(|saved| self.append(id, saved));
        self.report_progress(id);
        self.once_durable(id, Move::Proceed(next));
    }

    /// The records before this move are durable. It may also have to wait for their bodies.
    pub(super) fn proceed_if_saved(&mut self, id: Id, next: Durable<Next>) {
        match self.runs.get_mut(&id).filter(|live| live.bodies.are_awaited()) {
            Some(live) => live.parked = Some(next),
            None => drop(self.with_run(id, |run| run.proceed(next))),
        }
    }

    /// The body of one of the run's records is in the blob store.
    pub(super) fn body_saved(&mut self, id: Id) {
        self.runs.entry(id).and_modify(|live| live.bodies.arrived());
        let Some(live) = self.runs.get_mut(&id).filter(|live| !live.bodies.are_awaited()) else {
            return;
        };
        let (unaccepted, parked) = (take(&mut live.unaccepted), live.parked.take());
        unaccepted.into_iter().for_each(|acceptance| self.accept(Some(acceptance)));
        self.commit_if_saved(id);
        parked.into_iter().for_each(|next| self.proceed_if_saved(id, next));
    }

    fn append(&mut self, id: Id, Saved { pieces, entry, acceptance }: Saved) {
        self.accept(acceptance);
        let entries = &self.journals[&id].entries;
        // A body that was lost, and has come back the same from the workers, needs only its blob.
        // Only a barrier's latest record counts.
        let barrier = |it: &EntryRecord| match it.head {
            Head::Passed { barrier, .. } => Some(barrier),
            _ => None,
        };
        let records = entries
            .iter()
            .rev()
            .flatten()
            .filter(|it| !matches!(it.head, Head::Piece | Head::Repeated { .. }));
        let mut attempt = records.take_while(|it| barrier(it).is_some());
        if attempt.find(|earlier| barrier(earlier) == barrier(&entry)) == Some(&entry) {
            return;
        }
        pieces.into_iter().chain([entry]).for_each(|entry| self.commit_entry(id, entry));
    }

    fn commit_entry(&mut self, id: Id, entry: EntryRecord) {
        let entries = &mut self.journals.get_mut(&id).expect("only a run on record saves").entries;
        self.events.push_back(Event::Commit(vec![put(key::entry(id, entries.len()), &entry)]));
        entries.push(Some(entry));
    }

    /// A large body is a blob. Its signatures are then kept apart, in case it is missing.
    fn save(&mut self, id: Id, record: &Record) -> Saved {
        let (body, blob) = Stored::name_body(id, record);
        self.keep_body(id, blob);
        let live = self.runs.get_mut(&id).expect("it has just spoken");
        live.roll.iter_mut().for_each(|roll| roll.waits_since = self.now);
        let acceptance = Acceptance::of(&live.workload.job, &self.journals[&id].record, record);
        // If it was on record, its replies came from the workers' caches, and the next may do so too.
        live.is_resumed = live.is_resumed
            && match record.head {
                Head::Passed { barrier, .. } => {
                    barrier < self.journals[&id].heads().barriers_passed()
                }
                Head::Rewound { .. } => false,
                Head::Piece | Head::Unfinished { .. } | Head::Repeated { .. } => true,
            };
        let mut entry = EntryRecord::new(record.head.clone(), body);
        Saved { pieces: entry.add_signatures(record), entry, acceptance }
    }

    /// Once a body may be missing, no later query follows from the journal alone.
    fn add_query(&self, id: Id, saved: &mut [Saved], next: &Next) {
        let Journal { record, entries } = &self.journals[&id];
        let is_blob = |it: &EntryRecord| matches!(it.body, Stored::Blob { .. });
        let passed = saved.iter_mut().rfind(|it| matches!(it.entry.head, Head::Passed { .. }));
        if let Some(Saved { entry, .. }) = passed
            && record.marking != Marking::InStep
            && (is_blob(entry) || entries.iter().flatten().any(is_blob))
        {
            entry.next_query = next.query();
        }
    }

    fn report_progress(&mut self, id: Id) {
        let (journal, live) = (&self.journals[&id], self.runs.get(&id));
        let heads = journal.heads();
        let so_far = live.map_or(&heads, |live| live.run.journal());
        let effort = Effort {
            attempts: so_far.attempt(),
            barriers_passed: so_far.barriers_passed() as u32,
            barriers: journal.record.plan().barriers().len() as u32,
            reply_bytes_per_chunk: so_far.reply_bytes(),
            blame: live.map_or(0, |live| live.longest_blame),
        };
        self.emit(Event::Progress(id, effort));
    }
}

/// A chunk numbers a witness within its group.
fn reason(failure: Failure, run: &Run) -> String {
    let array = run.assignment().array();
    match failure {
        Failure::Refused(chunk, Refusal::Unsatisfied { witness, row }) if array.is_stacked() => {
            let witness = array.witnesses(chunk).nth(witness.into()).unwrap_or_default();
            format!("witness {witness} does not satisfy gate {row}; submit another witness")
        }
        _ => failure.to_string(),
    }
}

fn cause(failure: Failure) -> Cause {
    match failure {
        Failure::Refused(_, Refusal::Unsatisfied { .. }) => Cause::UnsatisfiedWitness,
        Failure::Refused(..) => Cause::MalformedWitness,
        Failure::Inconsistent => Cause::InconsistentWitness,
        Failure::TooManyAttempts(_) => Cause::TooManyAttempts,
    }
}
