//! Every order of three batches' events and their spans', with a crash after every commit.
//!
//! Two laws hold in each state. Published spans cover each batch at most once, in order, with its
//! final statement. And the documented calls can cover every batch that follows.

use std::collections::{HashSet, VecDeque};
use std::iter::from_fn;
use std::sync::LazyLock;

use shardproof_circuit::{Digest, generate::Kind};
use shardproof_coordinator::{
    ledger::{self, FinishedUpload, Ledger, Limits, Prior},
    proofs::Proved,
    records::{Cause, Effort, JobRecord, SpanPlan, Stage, Statement, Stored, decode, key},
    spec::RunSpec,
    time::SECOND,
};
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, NextSpan, SpanMode, SpanRange, SpanSettings};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::{Fr, VerifiedProof, verify};

use crate::ledger::TENANT;
use crate::rig::{self, CIRCUIT, Store, slices};
use Event::*;

const SPANS: &str = "tenant.spans";
const BATCHES: u64 = 3;
/// No event follows once so many spans are skipped.
const MOST_SKIPPED: usize = 2;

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

fn ranges() -> impl Iterator<Item = SpanRange> {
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

fn proved(of @ Statement { circuit, witnesses, digest: statement }: Statement) -> Proved {
    let (job, cut, key, upload) = (rig::job(), CIRCUIT, CUT.key.clone(), Id::default());
    let spec = RunSpec { job, circuit, cut, key, witnesses, statement, upload, calculated: None };
    Proved::once_saved(&spec, &public(versions(of)), &PROOF).1(Stored::Inline(Default::default()))
}

#[derive(Clone, Copy, Debug)]
enum Event {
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
}

fn events() -> Vec<Event> {
    let own = (0..BATCHES).flat_map(|it| [Send((it, false)), Prove(it), Cancel(it), Skip(it)]);
    let on = [SpanMode::Both, SpanMode::Only].map(|mode| Set(mode, None));
    let from = [0, 2].map(|from| Set(SpanMode::Both, Some(from)));
    let rest = [Send((1, true)), Set(SpanMode::Off, None), Copied, ProveSpan, FailSpan, Tick];
    own.chain(on).chain(from).chain(ranges().map(Ask)).chain(rest).collect()
}

/// A leader, and the store behind it.
struct World {
    ledger: Ledger,
    store: Store,
    /// The store after each commit of the last event.
    moments: Vec<Store>,
    /// Whether the tenant has ever asked spans to leave batches out.
    has_leapt: bool,
}

impl World {
    fn elect(store: Store, has_leapt: bool, term: u64) -> Self {
        let (records, keys) = (store.records().unwrap().ledger, [(CIRCUIT, CUT.key.clone())]);
        let seed = Digest::of(&term.to_le_bytes()).0;
        let ledger = Ledger::recover(0, Limits::default(), seed, records, keys.into());
        let mut world = Self { ledger, store, moments: Vec::new(), has_leapt };
        world.commit();
        world
    }

    fn commit(&mut self) {
        for event in from_fn(|| self.ledger.next_event()) {
            if let ledger::Event::Commit { writes, .. } = event {
                self.store.apply(writes);
                self.moments.push(self.store.clone());
            }
        }
    }

    fn job(&self, tenant: &str, number: u64) -> Option<JobRecord> {
        self.store.0.get(&key::job(tenant, number)).map(|it| decode(it).unwrap())
    }

    fn copy(&self) -> Option<Id> {
        self.ledger.open_uploads(SPANS).first().map(|it| it.id)
    }

    /// Returns whether anything was written. An event that is refused is none.
    fn happen(&mut self, event: Event) -> bool {
        self.moments.clear();
        drop(self.call(event));
        self.commit();
        !self.moments.is_empty()
    }

    fn call(&mut self, event: Event) -> Result<(), ApiError> {
        let span = self.ledger.next_batch(SPANS);
        match event {
            Send(version @ (batch, _)) => {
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
                self.has_leapt |= was_off && from > Some(0);
                self.ledger.set_spans(TENANT, SpanSettings { mode, from });
            }
            Ask(range) => self.ask(span, range)?,
            Copied => self.copy().map_or(Ok(()), |it| self.submit(SPANS, it, Digest::default()))?,
            Tick => self.ledger.tick(),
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
        if first == last {
            self.ledger.may_plan(TENANT, span, first)?;
            let job = self.job(TENANT, first).filter(|job| job.proof().is_some());
            return match job.and_then(|job| job.statement) {
                Some(own) => self.ledger.adopt_span(TENANT, span, first, &proved(own)),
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

    fn open(&mut self, tenant: &str, number: u64, of: &[Version]) -> Result<Option<Id>, ApiError> {
        self.ledger.open(tenant, number, statement(of), public(of), None, &Prior::default())
    }

    fn submit(&mut self, tenant: &str, upload: Id, digest: Digest) -> Result<(), ApiError> {
        let of = versions(self.ledger.upload(tenant, upload)?.statement);
        let witness = Ok((slices(&CUT).repeat(of.len()), Stored::Inline(Default::default())));
        let finished = FinishedUpload { public: public(of), digest, witness };
        self.ledger.submit(tenant, upload, finished, &Prior::default()).map(drop)
    }

    fn prove(&mut self, tenant: &str, number: u64) {
        if let Some(job) = self.job(tenant, number).filter(|job| !job.follows)
            && let Some(run) = job.run()
        {
            self.ledger.prove(run, &proved(job.statement.unwrap()));
        }
    }

    /// All of the store that decides anything, so without ids and counts of tries.
    fn outline(&self) -> String {
        let job = |tenant, number| {
            let job = self.job(tenant, number)?;
            let of = job.statement.filter(|_| !matches!(job.stage, Stage::Skipped)).map(versions);
            Some((std::mem::discriminant(&job.stage), job.run().map(|_| job.follows), of))
        };
        let batches = Vec::from_iter((0..BATCHES).map(|batch| job(TENANT, batch)));
        let spans = Vec::from_iter((0..).map_while(|span| job(SPANS, span)));
        let kept = Vec::from_iter(self.store.0.keys().filter(|key| key.starts_with("kept/")));
        let record = self.store.0.get("spanning/tenant").map(|it| Digest::of(it));
        format!("{:?}", (batches, spans, kept, record, self.copy().is_some(), self.has_leapt))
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
                if batch < end || !self.has_leapt && !self.are_skipped(end..batch) {
                    return Err(format!("span {span} has batch {batch}, where {end} is next"));
                }
                end = batch + 1;
            }
        }
        Ok(end)
    }

    fn are_skipped(&self, mut batches: std::ops::Range<u64>) -> bool {
        batches
            .all(|it| self.job(TENANT, it).is_some_and(|job| matches!(job.stage, Stage::Skipped)))
    }

    /// The second law. The tenant mends its batches, and does as `shardproof span` does.
    fn check_way_on(mut self) -> Result<(), String> {
        if self.has_leapt {
            self.happen(Set(SpanMode::Off, None));
        }
        if self.ledger.spanning(TENANT).mode == SpanMode::Off {
            self.happen(Set(SpanMode::Only, self.has_leapt.then_some(0)));
        }
        self.happen(Tick);
        let mut end = self.check_feed()?;
        for batch in 0..BATCHES {
            self.happen(Send((batch, false)));
            self.happen(Prove(batch));
        }
        for _ in 0..=2 * BATCHES {
            match self.ledger.spanning(TENANT).next {
                NextSpan::Ready { batches, .. } if self.are_skipped(end..batches.first) => {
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
        self.are_skipped(end..BATCHES).then_some(()).ok_or_else(stopped)
    }
}

/// A store that a leader finds, and what then happens in its term.
#[derive(Clone)]
struct State {
    store: Store,
    has_leapt: bool,
    /// Only a copy does not outlast a term, so these are the events since one began.
    events: Vec<Event>,
    /// How it came about.
    story: String,
}

impl State {
    fn world(&self) -> World {
        let mut world = World::elect(self.store.clone(), self.has_leapt, self.story.len() as u64);
        self.events.iter().for_each(|&event| _ = world.happen(event));
        world
    }
}

#[test]
fn a_span_ends_in_time_for_the_deadlines_of_its_batches() {
    let mut world = World::elect(Store::default(), false, 0);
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
fn both_laws_hold_in_every_order() {
    let mut first = World::elect(Store::default(), false, u64::MAX);
    first.ledger.add_circuit(TENANT, CIRCUIT, CIRCUIT, CUT.key.clone()).unwrap();
    first.happen(Set(SpanMode::Both, None));
    let start =
        State { store: first.store, has_leapt: false, events: vec![], story: String::new() };
    let (mut queue, mut seen, events) = (VecDeque::from([start]), HashSet::new(), events());
    while let Some(state) = queue.pop_front() {
        let mut world = state.world();
        for &event in &events {
            if !world.happen(event) {
                continue;
            }
            let (story, has_leapt) = (format!("{} {event:?}", state.story), world.has_leapt);
            let found = |store: &Store, story| State {
                store: store.clone(),
                has_leapt,
                events: vec![],
                story,
            };
            let mut next = vec![match world.copy() {
                Some(_) => {
                    let events = [&state.events[..], &[event]].concat();
                    State { events, story: story.clone(), ..state.clone() }
                }
                None => found(&world.store, story.clone()),
            }];
            let crashes = (1..).zip(&world.moments);
            next.extend(
                crashes.map(|(at, it)| found(it, format!("{story} crash after commit {at}"))),
            );
            let mut unbroken = Some(std::mem::replace(&mut world, state.world()));
            for state in next {
                let world = unbroken.take().unwrap_or_else(|| state.world());
                if !seen.insert(world.outline()) {
                    continue;
                }
                let spans = (0..).map_while(|span| world.job(SPANS, span));
                let skipped = spans.filter(|job| matches!(job.stage, Stage::Skipped)).count();
                if let Err(why) = world.check_feed().and_then(|_| world.check_way_on()) {
                    panic!("after{}: {why}", state.story);
                }
                queue.extend((skipped < MOST_SKIPPED).then_some(state));
            }
        }
    }
    println!("{} states", seen.len());
    assert!(seen.len() > 10_000, "only {} states were reached", seen.len());
}
