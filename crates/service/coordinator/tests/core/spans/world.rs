//! A ledger with three batches and their spans, and the two laws that it must keep.
//!
//! Published spans cover each batch at most once, in order, with its final statement. And the
//! documented calls can cover every batch that follows. Both hold in each generation, and a proof that
//! a rewind has withdrawn can still be read. Both hold after a deletion too, and nothing deleted is read.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::iter::from_fn;
use std::sync::{Arc, LazyLock};

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    ledger::{self, Archived, Begun, FinishedUpload, Former, Ledger, Limits, Prior, Unread},
    proofs::Proved,
    records::{
        BatchContents, Beginning, Cause, Effort, FloorRecord, GenerationRecord, JobRecord, Place,
        SpanPlan, Stage, Statement, Stored, UploadRecord, decode, encode, key, put,
    },
    spec::RunSpec,
    time::SECOND,
};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, Deleted, NextSpan, SpanMode, SpanRange, SpanSettings};
use shardproof_prover::fixture::Fixture;
use shardproof_store::Write;
use shardproof_verifier::{Fr, VerifiedProof, verify};

use crate::ledger::TENANT;
use crate::rig::{self, CIRCUIT, Store, slices};
use Event::*;

const SPANS: &str = "tenant.spans";
pub const BATCHES: u64 = 3;

static CUT: LazyLock<Fixture> = LazyLock::new(|| Fixture::generated(Kind::Random, 64, 0, 6));
/// It stands for the proof of every statement.
static PROOF: LazyLock<VerifiedProof> = LazyLock::new(|| {
    let proof = CUT.attempt(CUT.few_barriers(), |_, _, _| ()).0;
    verify(&CUT.key.verifying, &CUT.public, &proof).unwrap()
});
/// Every statement that a batch or a span can have.
static STATEMENTS: LazyLock<Vec<(Statement, Vec<Version>)>> = LazyLock::new(|| {
    let mut all = Vec::new();
    for (other, SpanRange { first, last }) in ranges().flat_map(|it| [(false, it), (true, it)]) {
        let versions = Vec::from_iter((first..=last).map(|batch| (batch, other && batch == 1)));
        all.push((statement(&versions), versions));
    }
    all
});

/// A batch, and whether it has its other statement. Only the middle one has another.
type Version = (u64, bool);

pub fn ranges() -> impl Iterator<Item = SpanRange> {
    (0..BATCHES).flat_map(|first| (first..BATCHES).map(move |last| SpanRange { first, last }))
}

fn public(versions: &[Version]) -> Vec<Fr> {
    let one = |&(batch, other): &Version| Fr::from(2 * batch + u64::from(other));
    versions.iter().flat_map(|it| vec![one(it); CUT.public.len()]).collect()
}

fn statement(versions: &[Version]) -> Statement {
    Statement::new(CIRCUIT, versions.len() as u16, &public(versions))
}

fn versions(statement: Statement) -> &'static [Version] {
    &STATEMENTS.iter().find(|it| it.0 == statement).unwrap().1
}

fn new_proof(of @ Statement { circuit, witnesses, digest: statement }: Statement) -> Proved {
    let (job, cut, key, upload) = (rig::job(), CIRCUIT, CUT.key.clone(), Id::default());
    let spec = RunSpec { job, circuit, cut, key, witnesses, statement, upload, began: 0 };
    Proved::once_saved(&spec, &public(versions(of)), &PROOF).1(Stored::Inline(Default::default()))
}

fn proved(of: Statement) -> &'static Proved {
    static ALL: LazyLock<Vec<Proved>> =
        LazyLock::new(|| STATEMENTS.iter().map(|it| new_proof(it.0)).collect());
    ALL.iter().find(|it| it.statement() == of).unwrap()
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Send(Version),
    Prove(u64),
    Cancel(u64),
    Skip(u64),
    Set(SpanMode, Option<u64>),
    /// A span of several batches then has its upload.
    Ask(SpanRange),
    Copied,
    ProveSpan,
    FailSpan,
    Tick,
    /// All published batches go to the archive, and if so, then all published spans.
    Archive(bool),
    /// The tenant asks how its spans stand.
    Look,
    /// From this batch on.
    Rewind(u64),
    /// The batches before this one.
    Delete(u64),
}

/// All that outlasts a leader.
#[derive(Clone, Default)]
pub struct Durable {
    store: Store,
    archive: Arc<Store>,
    /// Whether the tenant has ever asked spans to leave batches out.
    has_leapt: bool,
    is_restored: bool,
    /// Whether it has ever deleted with spans off.
    may_delete_unspanned: bool,
    /// The events from the first rewind or deletion on.
    pub since_rewind: usize,
}

impl Durable {
    /// With a circuit, and with spans on.
    pub fn first() -> Self {
        let mut world = World::elect(Self::default(), u64::MAX);
        world.ledger.add_circuit(TENANT, CIRCUIT, CIRCUIT, CUT.key.clone()).unwrap();
        world.happen(Set(SpanMode::Both, None));
        world.durable
    }

    /// What `restore` makes of these records, as a backup, and of the archive that `later` has.
    pub fn restored_beside(&self, later: &Self) -> Self {
        let (mut store, archive) = (self.store.clone(), later.archive.clone());
        store
            .0
            .extend(archive.0.range(key::generations(TENANT)).map(|(k, v)| (k.clone(), v.clone())));
        store.0.extend(
            archive.0.get(&key::deleted(TENANT)).map(|it| (key::deleted(TENANT), it.clone())),
        );
        let records = store.records().unwrap().ledger;
        let lineage =
            |name| records.tenants.get(name).map(|it| it.lineage.clone()).unwrap_or_default();
        let floor =
            |name| (0..).find(|&it| !archive.0.contains_key(&lineage(name).key(name, it))).unwrap();
        let is_archived = |key: &String| key.starts_with("job/") && archive.0.contains_key(key);
        store.0.retain(|key, _| !is_archived(key) && !key.starts_with("upload/"));
        let record = |name| (floor(name), 0, lineage(name).current());
        store.apply([TENANT, SPANS].map(|name| put(key::floor(name), &record(name))).into());
        store.apply(records.tenants[TENANT].spans_after_a_loss(TENANT, floor(TENANT)));
        let since_rewind = usize::from(
            lineage(TENANT).current() > 0 || store.0.contains_key(&key::deleted(TENANT)),
        );
        Self { store, archive, is_restored: true, since_rewind, ..later.clone() }
    }

    pub fn outline(&self) -> u64 {
        let Durable { store, has_leapt, is_restored, since_rewind, .. } = self;
        let records = store.0.iter().filter_map(|(key, value)| match key.split('/').next()? {
            "job" => Some(hash((key, outline(&decode(value).unwrap())))),
            "kept" => Some(hash(key)),
            "spanning" | "resent" | "deleted" => Some(hash(value)),
            "generation" => Some(hash(without_id(value))),
            "floor" if self.rewinds() > 0 => Some(hash(
                decode::<FloorRecord>(value).map(|it| (it.batch, it.generation)).unwrap(),
            )),
            "upload" => (decode::<UploadRecord>(value).unwrap().tenant == SPANS).then_some(0),
            _ => None,
        });
        let flags = (has_leapt, is_restored, since_rewind, self.may_delete_unspanned);
        hash((Vec::from_iter(records), self.archived(), flags))
    }

    /// Of the archive alone.
    pub fn archived(&self) -> u64 {
        let record = |(key, value): (&String, &Vec<u8>)| match key.starts_with("job/") {
            true => hash((key, outline(&decode(value).unwrap()))),
            false if key.starts_with("deleted/") => hash(value),
            false => hash(without_id(value)),
        };
        hash(Vec::from_iter(self.archive.0.iter().map(record)))
    }

    fn rewinds(&self) -> usize {
        let has_deleted = self.store.0.contains_key(&key::deleted(TENANT));
        self.store.0.range(key::generations(TENANT)).count() + usize::from(has_deleted)
    }
}

fn without_id(generation: &[u8]) -> Vec<u8> {
    encode(&GenerationRecord { id: Id::default(), ..decode(generation).unwrap() })
}

/// All of a job that decides anything, so without ids and counts of tries.
fn outline(job: &JobRecord) -> impl Hash + use<> {
    let of = job.statement.filter(|_| !matches!(job.stage, Stage::Skipped)).map(versions);
    (std::mem::discriminant(&job.stage), job.run().map(|_| job.follows), of)
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// A leader, and the store behind it.
pub struct World {
    ledger: Ledger,
    pub durable: Durable,
    /// The commits of the last event.
    commits: Vec<Vec<Write>>,
}

impl World {
    pub fn elect(durable: Durable, term: u64) -> Self {
        let (records, keys) =
            (durable.store.records().unwrap().ledger, [(CIRCUIT, CUT.key.clone())]);
        let seed = Digest::of(&term.to_le_bytes()).0;
        let ledger = Ledger::recover(0, Limits::default(), seed, records, keys.into());
        let mut world = Self { ledger, durable, commits: Vec::new() };
        world.commit();
        world
    }

    fn commit(&mut self) {
        for event in from_fn(|| self.ledger.next_event()) {
            if let ledger::Event::Commit { writes, .. } = event {
                self.durable.store.apply(writes.clone());
                self.commits.push(writes);
            }
        }
    }

    /// What a crash after each commit of the last event would have left.
    pub fn crashes(&self, before: &Durable) -> Vec<Durable> {
        let mut left = Durable { store: before.store.clone(), ..self.durable.clone() };
        Vec::from_iter(self.commits.iter().map(|writes| {
            left.store.apply(writes.clone());
            left.clone()
        }))
    }

    fn job(&self, tenant: &str, number: u64) -> Option<JobRecord> {
        self.record(&self.ledger.lineage(tenant).key(tenant, number))
    }

    fn record(&self, key: &str) -> Option<JobRecord> {
        let Durable { store, archive, .. } = &self.durable;
        store.0.get(key).or(archive.0.get(key)).map(|it| decode(it).unwrap())
    }

    pub fn skipped_spans(&self) -> usize {
        let spans = (0..).map_while(|span| self.job(SPANS, span));
        spans.filter(|job| matches!(job.stage, Stage::Skipped)).count()
    }

    pub fn copy(&self) -> Option<Id> {
        self.ledger.open_uploads(SPANS).first().map(|it| it.id)
    }

    /// Returns whether anything was written. An event that is refused is none.
    pub fn happen(&mut self, event: Event) -> bool {
        self.commits.clear();
        drop(self.call(event));
        self.commit();
        let has_written = !self.commits.is_empty();
        self.durable.since_rewind += usize::from(has_written && self.durable.rewinds() > 0);
        has_written
    }

    fn call(&mut self, event: Event) -> Result<(), ApiError> {
        let span = self.ledger.next_batch(SPANS);
        match event {
            Send(version @ (batch, _)) => {
                self.ledger.check_kept(TENANT, batch)?;
                if let Some(upload) = self.open(TENANT, batch, &[version])? {
                    // Each try has another witness, as a tenant's mended one would.
                    let tries = self.ledger.seen(TENANT, batch).tries;
                    self.submit(TENANT, upload, Digest::of(&tries.to_le_bytes()))?;
                }
            }
            Prove(batch) => self.prove(TENANT, batch),
            Cancel(batch) => self.ledger.cancel(TENANT, batch)?,
            Skip(batch) => self.ledger.skip(TENANT, batch)?,
            Set(mode, from) => {
                let was_off = self.ledger.spanning(TENANT).mode == SpanMode::Off;
                self.durable.has_leapt |= was_off && from > Some(0);
                self.ledger.set_spans(TENANT, SpanSettings { mode, from });
            }
            Ask(range) => self.ask(span, range)?,
            Copied => self.copy().map_or(Ok(()), |it| self.submit(SPANS, it, Digest::default()))?,
            Tick => self.ledger.tick(),
            Archive(spans_too) => {
                self.archive(TENANT);
                spans_too.then(|| self.archive(SPANS));
                // As a sweep's note does.
                let note = self.durable.store.0.get_key_value(&key::deleted(TENANT));
                let note = note.filter(|_| spans_too).map(|(key, it)| (key.clone(), it.clone()));
                Arc::make_mut(&mut self.durable.archive).0.extend(note);
            }
            Look => self.read_past(),
            Rewind(from) => self.rewind(from)?,
            Delete(before) => self.delete(before)?,
            ProveSpan => self.prove(SPANS, span),
            FailSpan => {
                if let Some(run) = self.job(SPANS, span).and_then(|job| job.run()) {
                    self.ledger.fail(run, Cause::InconsistentWitness.with("a test"));
                }
            }
        }
        Ok(())
    }

    fn ask(
        &mut self,
        span: u64,
        range @ SpanRange { first, last }: SpanRange,
    ) -> Result<(), ApiError> {
        self.read_past();
        if first == last {
            self.ledger.may_plan(TENANT, span, first)?;
            let job = self.job(TENANT, first).filter(|job| job.proof().is_some());
            return match job.and_then(|job| job.statement) {
                Some(own) => self.ledger.adopt_span(TENANT, span, first, proved(own)),
                None => self.ledger.prove_alone(TENANT, first),
            };
        }
        let parts = self.ledger.span_parts(TENANT, span, range)?;
        let all = Vec::from_iter(parts.iter().map(|it| versions(it.statement)[0]));
        let batches = parts.iter().map(|it| it.statement.digest).collect();
        let plan = SpanPlan { span, statement: statement(&all), first, batches };
        self.ledger.plan_span(TENANT, plan)?;
        self.open(SPANS, span, &all).map(drop)
    }

    fn archive(&mut self, tenant: &str) {
        let (end, last) = (self.ledger.next_batch(tenant), self.ledger.lineage(tenant).current());
        let mut records = self.ledger.generation_records(TENANT, last);
        self.ledger.generations_archived(TENANT, last);
        self.ledger.circuits_archived(TENANT, &[CIRCUIT]);
        let withdrawn = self.ledger.due_shelves().find_map(|due| match due.contents {
            BatchContents::Withdrawn { tenant: own, places, .. } if own == tenant => Some(places),
            _ => None,
        });
        if let Some(places) = withdrawn {
            records.extend(self.ledger.withdrawn_records(tenant, &places));
            self.ledger.withdrawn_archived(tenant, &places);
        }
        if end > self.ledger.floor(tenant) {
            records.extend(self.ledger.batch_records(tenant, end));
        }
        for (key, value) in records.into_iter().filter(|it| !it.0.starts_with("statement/")) {
            let earlier =
                Arc::make_mut(&mut self.durable.archive).0.insert(key.clone(), value.clone());
            assert!(earlier.is_none_or(|it| it == value), "the archive has another {key}");
        }
        self.ledger.archived(tenant, end);
    }

    /// As the leader does. Every proof that was published must then be read as it was.
    fn rewind(&mut self, from: u64) -> Result<(), ApiError> {
        let (after, mut archived) = (self.ledger.lineage(TENANT).current(), Archived::new());
        let published = [TENANT, SPANS].into_iter().flat_map(|name| {
            let numbers = self.ledger.lowest(name)..self.ledger.next_batch(name);
            Vec::from_iter(numbers.map(|it| (name, it, encode(&self.job(name, it).unwrap()))))
        });
        let published = Vec::from_iter(published);
        while let Begun::Needs(keys) =
            self.ledger.begin_generation(TENANT, after, Beginning::Rewind(from), &archived)?
        {
            for key in &keys {
                let (name, place) = key["job/".len()..].split_once('/').unwrap();
                self.ledger.check_kept(name, Place::parse(place).unwrap().batch).unwrap();
            }
            archived.extend(keys.into_iter().map(|key| (key.clone(), self.record(&key))));
        }
        self.commit();
        assert!((from..BATCHES).all(|batch| self.job(TENANT, batch).is_none()));
        for (name, number, job) in published {
            let former = match self.ledger.former(name, after, number).unwrap() {
                Former::Standing => self.job(name, number),
                Former::Here(job) => Some(*job),
                Former::Archived(key) => self.record(&key),
            };
            assert_eq!(former.as_ref().map(encode), Some(job), "{name} {number}");
        }
        Ok(())
    }

    /// As the leader does.
    fn delete(&mut self, before: u64) -> Result<(), ApiError> {
        self.read_past();
        self.ledger.may_delete(TENANT, before)?;
        let spans = self.ledger.lowest(SPANS)..self.ledger.reach(TENANT).spans;
        let mut deleted = Deleted { before_batch: before, before_span: spans.end };
        for span in spans.rev() {
            let job = self.job(SPANS, span).filter(|job| job.proof().is_some());
            if let Some(all) = job.map(|job| versions(job.statement.unwrap()))
                && all[all.len() - 1].0 >= before
            {
                deleted = Deleted { before_batch: before.min(all[0].0), before_span: span };
            }
        }
        self.durable.may_delete_unspanned |= !self.ledger.spans_are_on(TENANT);
        self.ledger.delete(TENANT, deleted)
    }

    /// Stands for the leader's search of the archive. Here each statement names its batches.
    fn read_past(&mut self) {
        loop {
            let unread = self.ledger.unread(TENANT);
            match unread {
                Some(Unread::Batch(batch)) => self.ledger.check_kept(TENANT, batch).unwrap(),
                Some(Unread::Span { span, .. }) => self.ledger.check_kept(SPANS, span).unwrap(),
                None => {}
            }
            match unread {
                Some(Unread::Batch(batch))
                    if self.job(TENANT, batch).unwrap().proof().is_none() =>
                {
                    self.ledger.pass_over(TENANT, batch);
                }
                Some(Unread::Span { span, .. }) => {
                    let job = self.job(SPANS, span).unwrap();
                    let plan = job.proof().and(job.statement).map(|own| {
                        let batches =
                            versions(own).iter().map(|&it| statement(&[it]).digest).collect();
                        SpanPlan { span, statement: own, first: versions(own)[0].0, batches }
                    });
                    self.ledger.span_ended(TENANT, span, plan);
                    self.commit();
                }
                _ => return,
            }
        }
    }

    /// Only a withdrawn job can have had the statement under another key.
    fn prior(&self, tenant: &str, of: &[Version]) -> Prior {
        let (lineage, statement) = (self.ledger.lineage(tenant), statement(of));
        let withdrawn =
            lineage.finals(0, 0..u64::MAX).filter_map(|place| self.record(&place.key(tenant)));
        let own = withdrawn.filter(|job| job.states(statement));
        let searched = Vec::from_iter(own.filter_map(|job| job.proof().cloned()));
        let (floor, is_withdrawn) = (self.ledger.floor(tenant), !searched.is_empty());
        let (generation, proof) =
            (lineage.current(), is_withdrawn.then(|| proved(statement).clone()));
        Prior { floor, generation, searched, proof, is_withdrawn, ..Prior::default() }
    }

    fn open(&mut self, tenant: &str, number: u64, of: &[Version]) -> Result<Option<Id>, ApiError> {
        self.ledger.open(tenant, number, statement(of), public(of), None, &self.prior(tenant, of))
    }

    fn submit(&mut self, tenant: &str, upload: Id, digest: Digest) -> Result<(), ApiError> {
        let of = versions(self.ledger.upload(tenant, upload)?.statement);
        let witness = Ok((slices(&CUT).repeat(of.len()), Stored::Inline(Default::default())));
        let finished = FinishedUpload { public: public(of), digest, witness };
        self.ledger.submit(tenant, upload, finished, &self.prior(tenant, of)).map(drop)
    }

    fn prove(&mut self, tenant: &str, number: u64) {
        if let Some(job) = self.job(tenant, number).filter(|job| !job.follows)
            && let Some(run) = job.run()
        {
            self.ledger.prove(run, proved(job.statement.unwrap()));
        }
    }

    /// Two worlds with the same outline have the same future.
    pub fn outline(&self) -> u64 {
        self.durable.outline()
    }

    pub fn check_laws(self) -> Result<(), String> {
        self.check_feed().and_then(|_| self.check_way_on())
    }

    /// The first law. Returns the first batch after those that are covered.
    fn check_feed(&self) -> Result<u64, String> {
        let mut end = 0;
        for span in 0..self.ledger.next_batch(SPANS) {
            let job = self.job(SPANS, span).filter(|job| job.proof().is_some());
            for &version @ (batch, _) in job.map_or(&[][..], |job| versions(job.statement.unwrap()))
            {
                let own = self.job(TENANT, batch).unwrap();
                let is_ours = matches!(own.stage, Stage::Spanned(it) if it == span);
                if !own.states(statement(&[version])) || own.proof().is_none() && !is_ours {
                    return Err(format!("span {span} has {version:?}, which is {:?}", own.stage));
                }
                if batch < end || !self.durable.has_leapt && !self.need_no_span(end..batch) {
                    return Err(format!("span {span} has batch {batch}, where {end} is next"));
                }
                end = batch + 1;
            }
        }
        Ok(end)
    }

    /// Whether each is skipped, or has lost its span in a restore and has nothing to make another of.
    fn need_no_span(&self, mut batches: std::ops::Range<u64>) -> bool {
        batches.all(|batch| match self.job(TENANT, batch).map(|job| job.stage) {
            _ if batch < self.ledger.lowest(TENANT) && self.durable.may_delete_unspanned => true,
            Some(Stage::Spanned(_)) => {
                self.durable.is_restored && batch < self.ledger.floor(TENANT)
            }
            stage => matches!(stage, Some(Stage::Skipped)),
        })
    }

    /// The second law. The tenant mends its batches, and does as `shardproof span` does.
    fn check_way_on(mut self) -> Result<(), String> {
        if self.durable.has_leapt {
            self.happen(Set(SpanMode::Off, None));
        }
        if self.ledger.spanning(TENANT).mode == SpanMode::Off {
            self.happen(Set(SpanMode::Only, self.durable.has_leapt.then_some(0)));
        }
        self.happen(Tick);
        let mut end = self.check_feed()?;
        for batch in 0..BATCHES {
            self.happen(Send((batch, false)));
            self.happen(Prove(batch));
        }
        for _ in 0..=2 * BATCHES {
            self.happen(Look);
            match self.ledger.spanning(TENANT).next {
                NextSpan::Ready { batches, .. } if self.need_no_span(end..batches.first) => {
                    self.happen(Ask(batches));
                    self.happen(Prove(batches.first));
                }
                NextSpan::UnderWay => {}
                _ => break,
            }
            self.happen(Copied);
            self.happen(ProveSpan);
            end = self.check_feed()?;
        }
        let stopped = || format!("spans stop at {end}: {:?}", self.ledger.spanning(TENANT));
        self.need_no_span(end..BATCHES).then_some(()).ok_or_else(stopped)
    }
}

#[test]
fn a_span_ends_in_time_for_the_deadlines_of_its_batches() {
    let mut world = World::elect(Durable::default(), 0);
    world.ledger.add_circuit(TENANT, CIRCUIT, CIRCUIT, CUT.key.clone()).unwrap();
    world.happen(Send((0, false)));
    let (run, fifth) =
        (world.job(TENANT, 0).unwrap().run(), Limits::default().deadline * SECOND / 5);
    world.ledger.at(2 * fifth).progress(run.unwrap(), Effort { attempts: 1, ..Effort::default() });
    for event in [Prove(0), Set(SpanMode::Only, None), Send((1, false))] {
        world.happen(event);
    }
    // Two witnesses take four fifths. The first batch has as much left, and then half of it.
    for (now, last) in [(3 * fifth, 2), (5 * fifth, 1)] {
        world.ledger.at(now);
        [Cancel(2), Send((2, false))].into_iter().for_each(|event| _ = world.happen(event));
        let (batches, can_grow) = (SpanRange { first: 1, last }, last == 2);
        assert_eq!(world.ledger.spanning(TENANT).next, NextSpan::Ready { batches, can_grow });
    }
}

#[test]
fn batches_that_were_left_out_stay_so_when_spans_go_off_and_on() {
    let (mut world, off) = (World::elect(Durable::first(), 0), Set(SpanMode::Off, None));
    let proofs = (0..BATCHES).flat_map(|it| [Send((it, false)), Prove(it)]);
    let [leap, on] = [Some(2), None].map(|from| Set(SpanMode::Both, from));
    for event in proofs.chain([Ask(SpanRange { first: 0, last: 0 }), off, leap, off, on]) {
        world.happen(event);
    }
    assert_eq!(world.ledger.spanning(TENANT).next_batch, 2);
}
