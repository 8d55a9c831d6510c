//! Each [`Run`] from its start to its end: what it is given, and what is done with its outputs.

mod acceptance;
mod allowlists;
mod bench;
mod bodies;
mod early;
mod marking;
mod saving;

use std::{
    collections::BTreeSet,
    collections::{BTreeMap, VecDeque},
    mem::{replace, take},
    ops::Range,
    sync::Arc,
};

use shardproof_accountable::{Computation, Durable, Failure, Head, Next, Output, Part, Run};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Reply, Request};
use shardproof_prover::{InputKind, Plan, Refusal};
use shardproof_scheduler::{Answered, Demand, Workload};
use shardproof_writes::Write;

pub use self::acceptance::Acceptance;
use self::{
    allowlists::Allowlist,
    bodies::{Bodies, Care},
    early::Early,
    saving::Saved,
};
use super::context::Context;
use super::{
    Event, Move,
    places::Places,
    tasks::{Compute, Load, Slices, Task, Work},
};
use crate::{
    panics::Handling,
    proofs::Proved,
    records::{Cause, Effort, Journal, RunRecord, Stored, key, put},
    spec::RunSpec,
    time::Time,
};

/// The runs that workers are asked for, or that are looking for their liars.
#[derive(Default)]
pub struct Runs {
    live: BTreeMap<Id, Live>,
    /// When the next body may be stored for its age.
    next_old_body: Time,
    early: Early,
    /// Those that earlier leaders recorded.
    inherited: BTreeSet<Id>,
    /// Those that the scheduler should read again at once.
    news: Vec<Id>,
    acceptances: VecDeque<(Time, Acceptance)>,
    /// The workers who have sessions.
    connected: BTreeSet<Address>,
    /// For each cut with a damaged key, the suspects whose trials wait for it.
    benched: BTreeMap<Digest, BTreeSet<Address>>,
    failed_attempts: u64,
    /// The tasks that began with the latest request that the leader answered as the last resort.
    last_resort: Range<u64>,
}

/// A run that has not ended, or whose blame has not.
struct Live {
    run: Run,
    places: Places,
    /// The chunks whose slices this leader has copied.
    spares: BTreeSet<u32>,
    /// Whom it asks, once liars have spoiled it twice.
    roll: Option<Allowlist>,
    workload: Workload,
    slice_bytes: Vec<u64>,
    /// Whether workers may have answered its open barrier for an earlier leader, or that leader
    /// alone knew who has its chunks.
    is_resumed: bool,
    /// Whether it has had an answer that this leader's scheduler asked for.
    is_placed: bool,
    /// Those whose answers an earlier leader recorded.
    signers: Vec<Address>,
    bodies: Bodies,
    /// The records that wait for their bodies, and the move that waits for the records.
    held: Option<(Vec<Saved>, Next)>,
    /// What waits for those bodies alone, since their records are committed.
    unaccepted: Vec<Acceptance>,
    parked: Option<Durable<Next>>,
    /// Its last record, once it has a proof.
    last: Option<Saved>,
    proved: Option<Proved>,
    /// Whether its job has moved on, and only blame is left.
    is_over: bool,
    /// Whether the failure of its latest attempt has been counted.
    has_failed: bool,
    blaming_since: Option<Time>,
    longest_blame: Time,
}

impl Runs {
    pub fn new(inherited: BTreeSet<Id>) -> Self {
        Self { inherited, ..Self::default() }
    }

    pub fn run(&self, id: Id) -> Option<&Run> {
        self.live.get(&id).map(|live| &live.run)
    }

    pub fn failed_attempts(&self) -> u64 {
        self.failed_attempts
    }

    /// Whether the workers' part in the run goes on. It may not be acknowledged yet.
    pub fn is_asking(&self, run: Id) -> bool {
        self.live.get(&run).is_some_and(|live| !live.is_over)
    }

    pub fn take_news(&mut self) -> Vec<Id> {
        std::mem::take(&mut self.news)
    }

    pub fn start(
        &mut self,
        cx: &mut Context,
        spec: RunSpec,
        manifest: Stored,
        first_receipt: u64,
    ) -> Write {
        let record = cx.new_record(&spec, manifest.clone(), first_receipt);
        let write = put(key::run(spec.job.run), &record);
        cx.journals.insert(spec.job.run, Journal { record, entries: Vec::new() });
        self.take_over(cx, spec, manifest);
        write
    }

    pub fn take_over(&mut self, cx: &mut Context, spec: RunSpec, manifest: Stored) {
        let (id, _handling) = (spec.job.run, Handling(spec.job.run));
        if !cx.has_whole_journal(id) {
            tracing::error!(run = %id, "its journal is damaged");
            return cx.emit(Event::Stuck(id));
        }
        if cx.may_lack_barriers(id) {
            tracing::warn!(run = %id, "the metadata store may have lost its last barriers");
            return cx.emit(Event::Stuck(id));
        }
        self.report_progress(cx, id);
        cx.once_durable(id, Move::TakeUp(Box::new(spec), manifest));
    }

    pub fn recall_progress(&mut self, cx: &mut Context, id: Id) {
        let _handling = Handling(id);
        if cx.has_whole_journal(id) {
            self.report_progress(cx, id);
        }
    }

    pub fn end(&mut self, cx: &mut Context, id: Id) -> Vec<Write> {
        let last = self.live.get_mut(&id).and_then(|live| live.last.take());
        if cx.journals.get(&id).is_some_and(|it| !it.record.is_proved()) {
            // Its audit reads them.
            self.take_care(cx, id, Care::Stored);
        }
        cx.remember_signers(id, self.run(id));
        let live = self.live.get(&id).filter(|live| !live.is_over && cx.is_live(id));
        cx.commit_unfinished(id, live.map(|live| live.run.unfinished()).unwrap_or_default());
        self.release(cx, id);
        let Some(Journal { record, entries }) = cx.journals.get_mut(&id) else {
            return Vec::new();
        };
        let is_proved = *record.proved.get_or_insert(false);
        let (last, acceptance) =
            last.filter(|_| is_proved).map(|it| (it.entry, it.acceptance)).unzip();
        let mut writes: Vec<_> =
            last.iter().map(|it| put(key::entry(id, entries.len()), it)).collect();
        entries.extend(last.map(Some));
        writes.push(put(key::run(id), record));
        self.accept(cx, acceptance.flatten());
        cx.once_durable(id, Move::Account);
        writes
    }

    /// Stops the workers' part in a run. Blame that has begun is finished, or a liar could escape
    /// by the job's being cancelled.
    fn release(&mut self, cx: &mut Context, id: Id) {
        self.news.push(id);
        self.live.entry(id).and_modify(|live| live.is_over = true);
        self.with_run(cx, id, |_| ());
        self.forget_if_over(cx, id);
    }

    pub fn forget_if_over(&mut self, cx: &Context, id: Id) {
        let is_done = |live: &Live| live.is_over && !(live.run.is_blaming() && cx.has_tasks(id));
        if self.live.get(&id).is_some_and(is_done) {
            self.live.remove(&id);
        }
    }

    pub fn demand(&self, id: Id) -> Option<Demand<'_>> {
        let Live { run, workload, slice_bytes, is_resumed, signers, places, roll, .. } =
            self.live.get(&id).filter(|live| !live.is_over)?;
        Some(Demand {
            workload,
            slice_bytes,
            is_acknowledged: run.is_acknowledged(),
            is_resumed: *is_resumed,
            is_inherited: self.inherited.contains(&id),
            signers,
            attempt: run.attempt_asked(),
            question: run.question().filter(|_| roll.iter().all(|it| it.rests_until.is_none())),
            set_aside: run.set_aside(),
            benched: self.benched.get(&places.spec.cut),
        })
    }

    pub fn demands(&self) -> Vec<Demand<'_>> {
        self.live.keys().filter_map(|&id| self.demand(id)).collect()
    }

    pub fn request(&self, id: Id, chunk: u32) -> (Arc<Request>, u32, usize) {
        let run = &self.live[&id].run;
        let (barrier, request) = run.request(chunk).expect("only what is wanted is asked");
        (request.clone(), run.attempt_asked(), barrier)
    }

    pub fn places(&self, id: Id) -> &Places {
        &self.live[&id].places
    }

    pub fn replied(
        &mut self,
        cx: &mut Context,
        Answered { run, barrier, chunk, rivals }: Answered,
        reply: Reply,
    ) -> bool {
        self.live.entry(run).and_modify(|live| live.is_placed = true);
        self.with_run(cx, run, |run| run.replied(barrier, chunk, reply, rivals)).unwrap_or(false)
    }

    pub fn give_up(&mut self, cx: &mut Context, id: Id, chunk: u32) {
        self.with_run(cx, id, |run| run.give_up(chunk));
    }

    pub fn answer_itself(&mut self, cx: &mut Context, id: Id, chunk: u32) {
        let is_free = cx.tasks.among(self.last_resort.clone()).all(|task| cx.key_waits.has(task));
        if cx.rules.is_last_resort && is_free {
            let first = cx.tasks.next_number();
            self.give_up(cx, id, chunk);
            self.last_resort = first..cx.tasks.next_number();
        }
    }

    pub fn check_inputs(&mut self, cx: &mut Context, id: Id, chunk: u32) {
        self.with_run(cx, id, |run| run.check_inputs(chunk));
    }

    pub fn take_up(&mut self, cx: &mut Context, spec: RunSpec, manifest: Stored) {
        let id = spec.job.run;
        if cx.is_live(id) && self.with_run(cx, id, Run::acknowledge).is_none() {
            let (journal, max_attempts) = (cx.journals[&id].clone(), cx.rules.max_attempts);
            cx.spawn(id, Work::Load(Box::new(Load { spec, manifest, journal, max_attempts })));
        }
    }

    pub fn loaded(&mut self, cx: &mut Context, run: Run, places: Places) {
        let id = places.spec.job.run;
        if cx.is_live(id) {
            let signers = &run.journal().signers() | &run.journal().earlier_signers();
            let convicts = &signers & &cx.convicts;
            run.journal().whole_records().for_each(|record| self.keep_signatures(cx, id, &record));
            let answered =
                run.journal().lines(false).into_iter().filter(|it| it.part != Part::Late);
            let signers = Vec::from_iter(BTreeSet::from_iter(answered.map(|it| it.worker)));
            let back = signers.iter().filter(|it| self.connected.contains(it));
            back.for_each(|&signer| cx.emit(Event::Recollect(signer, id)));
            let live = self.insert(cx, run, places);
            (live.is_resumed, live.signers) = (true, signers);
            self.with_run(cx, id, |run| {
                run.acknowledge();
                convicts.into_iter().for_each(|convict| run.evict(convict));
            });
        }
    }

    /// The worker has just joined.
    pub fn recollect(&self, cx: &mut Context, worker: Address) {
        let resumed = self.live.iter().filter(|(_, live)| live.is_resumed);
        let own = resumed.filter(|(_, live)| live.signers.binary_search(&worker).is_ok());
        own.for_each(|(&id, _)| cx.emit(Event::Recollect(worker, id)));
    }

    /// Calls a run, unless it has ended, and carries out what it then asks for.
    pub fn with_run<T>(
        &mut self,
        cx: &mut Context,
        id: Id,
        call: impl FnOnce(&mut Run) -> T,
    ) -> Option<T> {
        let _handling = Handling(id);
        let result = call(&mut self.live.get_mut(&id)?.run);
        self.drain(cx, id);
        Some(result)
    }

    /// A proof is published only once its journal is whole, since the receipt is drawn from that.
    pub fn publish_if_saved(&mut self, cx: &mut Context, id: Id) {
        let Some(live) =
            self.live.get_mut(&id).filter(|live| !live.bodies.are_awaited() && !live.is_over)
        else {
            return;
        };
        let Some(proved) = live.proved.take() else { return };
        let mut signers = live.run.journal().signers();
        signers.retain(|signer| !cx.convicts.contains(signer));
        cx.journals.entry(id).and_modify(|journal| journal.record.proved = Some(true));
        self.report_progress(cx, id);
        cx.emit(Event::Proved(id, proved, signers));
    }

    fn insert(&mut self, cx: &Context, mut run: Run, places: Places) -> &mut Live {
        cx.barred(places.spec.cut).for_each(|worker| run.suspend(worker));
        let assignment = run.assignment();
        let mut workload = places.workload(&assignment.plan);
        cx.rules.instruments.iter().for_each(|instruments| instruments.rescale(&mut workload));
        let live = Live {
            slice_bytes: (0..assignment.chunks()).map(|chunk| places.slice_bytes(chunk)).collect(),
            run,
            places,
            spares: BTreeSet::new(),
            roll: None,
            workload,
            is_resumed: false,
            is_placed: false,
            signers: Vec::new(),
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
        self.live.entry(live.workload.job.run).insert_entry(live).into_mut()
    }

    fn drain(&mut self, cx: &mut Context, id: Id) {
        let live = self.live.get_mut(&id).expect("it was just called");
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
            (true, None) => live.blaming_since = Some(cx.now),
            (false, Some(since)) => {
                (live.blaming_since, live.longest_blame) =
                    (None, live.longest_blame.max(cx.now - since));
            }
            _ => {}
        }
        if has_just_failed {
            self.close_roll(cx, id);
        }
        while let Some(Live { run, .. }) = self.live.get_mut(&id)
            && let Some(output) = run.next_output()
        {
            if matches!(output, Output::Failed(_)) && cx.journals.contains_key(&id) {
                cx.explained.insert(id);
            }
            let is_in_doubt = match &output {
                Output::Compute(it) | Output::ComputeLater(it) => it.may_convict(),
                Output::Save(_, next) => !next.is_challenge() || run.journal().attempt() > 1,
                Output::Proved(..) | Output::Failed(_) => false,
            };
            if is_in_doubt {
                self.take_care(cx, id, Care::Awaited);
            }
            let Live { run, places, is_over, .. } = &self.live[&id];
            match output {
                Output::Compute(it) => {
                    let task = self.computing(cx, id, it);
                    cx.emit(Event::Run(task));
                }
                Output::ComputeLater(it) => {
                    self.make_spares(
                        cx,
                        id,
                        it.reads().filter(|_| it.may_convict()).map(|it| it.chunk),
                    );
                    self.compute_later(cx, id, it);
                }
                _ if *is_over => {}
                Output::Save(records, next) => {
                    if records.iter().any(|it| matches!(it.head, Head::Rewound { .. })) {
                        let chunks = run.journal().left_in_doubt(&cx.convicts);
                        self.make_spares(cx, id, chunks);
                    }
                    let mut saved = Vec::from_iter(records.iter().map(|it| self.save(cx, id, it)));
                    cx.add_query(id, &mut saved, &next);
                    self.live.entry(id).and_modify(|live| live.held = Some((saved, next)));
                    self.commit_if_saved(cx, id);
                }
                Output::Proved(proof, record) => {
                    let work = Work::Prove(places.spec.clone(), run.assignment().clone(), proof);
                    cx.spawn(id, work);
                    // Its entry is committed with the proof.
                    let mut last = self.save(cx, id, &record);
                    take(&mut last.pieces).into_iter().for_each(|it| cx.commit_entry(id, it));
                    self.live.entry(id).and_modify(|live| live.last = Some(last));
                }
                Output::Failed(failure) => {
                    let failure = cause(failure).with(reason(failure, run));
                    cx.emit(Event::Failed(id, failure))
                }
            }
        }
    }

    fn computing(&mut self, cx: &mut Context, id: Id, computation: Computation) -> Task {
        let places = &self.live[&id].places;
        let compute = Compute::new(computation, places);
        let doubt = compute.doubt(places);
        let task = cx.tasks.add(id, Work::Compute(compute));
        doubt.into_iter().for_each(|doubt| cx.record_doubt(&task, doubt));
        task
    }

    fn report_progress(&mut self, cx: &mut Context, id: Id) {
        let (journal, live) = (&cx.journals[&id], self.live.get(&id));
        let heads = journal.heads();
        let so_far = live.map_or(&heads, |live| live.run.journal());
        let effort = Effort {
            attempts: so_far.attempt(),
            barriers_passed: so_far.barriers_passed() as u32,
            barriers: journal.record.plan().barriers().len() as u32,
            reply_bytes_per_chunk: so_far.reply_bytes(),
            blame: live.map_or(0, |live| live.longest_blame),
        };
        cx.emit(Event::Progress(id, effort));
    }

    /// Queues a computation that its run does not wait for. One that may convict is never dropped.
    fn compute_later(&mut self, cx: &mut Context, run: Id, computation: Computation) {
        if cx.is_flooded() && computation.is_optional() && !computation.may_convict() {
            return;
        }
        let task = self.computing(cx, run, computation);
        cx.tasks.push_later(task);
        self.start_later(cx);
    }

    pub fn start_later(&mut self, cx: &mut Context) {
        cx.start_next_replay().into_iter().for_each(|run| self.forget_if_over(cx, run));
    }

    /// Each chunk is copied once, so junk can at most double what a run stores.
    pub fn make_spares(
        &mut self,
        cx: &mut Context,
        run: Id,
        chunks: impl IntoIterator<Item = u32>,
    ) {
        let Some(Live { places, spares, .. }) = self.live.get_mut(&run) else { return };
        let slices = |chunk| Slices { chunk, sources: places.sources(chunk, &[InputKind::Slice]) };
        let new = Vec::from_iter(chunks.into_iter().filter(|&it| spares.insert(it)).map(slices));
        if !new.is_empty() {
            cx.store_spares(run, Work::MakeSpares(new));
        }
    }

    pub fn proof_stored(&mut self, id: Id, proved: Proved) {
        self.live.entry(id).and_modify(|live| live.proved = Some(proved));
    }

    /// This worker has been convicted of a lie in the run `of`.
    pub fn hear_verdict(&mut self, cx: &mut Context, worker: Address, of: Id) {
        for id in Vec::from_iter(self.live.keys().copied()) {
            self.with_run(cx, id, |it| {
                it.evict(worker);
                if id != of {
                    it.hear_verdict();
                }
            });
        }
    }
}

impl Context {
    fn new_record(&self, spec: &RunSpec, manifest: Stored, first_receipt: u64) -> RunRecord {
        let plan = Plan::new(&spec.key, spec.witnesses.into(), self.rules.grouping);
        let record = RunRecord::new(spec, manifest, &plan, first_receipt);
        RunRecord { fork: self.fork, marking: self.marking(), ..record }
    }

    fn has_whole_journal(&self, id: Id) -> bool {
        self.journals.get(&id).is_some_and(|journal| !journal.entries.contains(&None))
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
