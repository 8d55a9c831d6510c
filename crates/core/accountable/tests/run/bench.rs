//! Drives a run, and notes all that it asks for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use shardproof_accountable::{
    Address, Assignment, Commits, Computation, Failure, Head, Id, Identity, JobName, Journal, Next,
    Output, Record, Reply, Request, Run,
};
use shardproof_circuit::generate::Kind;
use shardproof_prover::{Chunk, Grouping, Plan, fixture::Fixture};

pub const CHUNKS: u32 = 8;
pub const HONEST: u8 = 0;

/// The statement, and another of the same circuit.
static CUTS: LazyLock<[Fixture; 2]> = LazyLock::new(|| {
    [0, 1].map(|batch| Fixture::generated(Kind::Random, 8 * u64::from(CHUNKS), batch, 3))
});

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Says {
    Truth,
    /// The next chunk's answer, which has the right shape.
    Garbage,
    Malformed,
    /// Flawless, for another witness.
    OtherWitness,
    /// The scheduler gives the request up.
    Nothing,
}

/// A request, as a script sees it.
pub struct Turn<'a> {
    pub attempt: u32,
    pub barrier: usize,
    pub chunk: u32,
    pub is_repeat: bool,
    pub life: usize,
    set_aside: &'a BTreeSet<Address>,
}

impl Turn<'_> {
    /// The liar says this for as long as it may, and then an honest worker takes over.
    pub fn by(&self, liar: u8, says: Says) -> (u8, Says) {
        if self.set_aside.contains(&address(liar)) { (HONEST, Says::Truth) } else { (liar, says) }
    }
}

pub fn address(worker: u8) -> Address {
    Identity::from_seed([worker; 32]).address()
}

pub struct Bench {
    pub cut: Fixture,
    pub assignment: Assignment,
    pub max_attempts: u32,
    /// The coordinator dies after so many saves.
    pub lifetime: usize,
    /// Whether the bodies of its records die with it.
    pub loses_bodies: bool,
    /// Whether trials that the run did not wait for end during its next blame, and not after the run.
    pub trials_end_in_blame: bool,
    /// The barrier during which another run convicts this worker.
    pub verdict_elsewhere: Option<(usize, u8)>,
    pub records: Vec<Record>,
    pub convicts: BTreeSet<Address>,
    /// The attempt, barrier and chunk of each request, but for repeats.
    pub asked: Vec<(u32, usize, u32)>,
    /// The chunk of each computation that read one, and of each that the run did not wait for.
    pub read: Vec<u32>,
    pub read_later: Vec<u32>,
    /// Of all the computations that the run waited for.
    pub cost: Duration,
    /// The different queries that workers saw at each barrier.
    pub shown: BTreeMap<usize, BTreeSet<Vec<u8>>>,
    pub later: VecDeque<Computation>,
    pub life: usize,
}

impl Bench {
    pub fn new() -> Self {
        let cut = CUTS[0].clone();
        let plan = Plan::new(&cut.key, 1, Grouping::One);
        Self::of(cut, plan)
    }

    /// With no attempt to spare, the first is not cut short, so all its liars get their turn.
    pub fn with_two_attempts() -> Self {
        Self { max_attempts: 2, ..Self::new() }
    }

    pub fn of(cut: Fixture, plan: Plan) -> Self {
        let assignment = Assignment {
            job: JobName { tenant: "north".into(), batch: 0, run: Id::default() },
            key: cut.key.clone(),
            public: cut.public.clone(),
            plan,
            inputs: (0..cut.array().chunks()).map(|chunk| Some(cut.named_inputs(chunk))).collect(),
        };
        Self {
            cut,
            assignment,
            max_attempts: u32::MAX,
            lifetime: usize::MAX,
            loses_bodies: false,
            trials_end_in_blame: false,
            verdict_elsewhere: None,
            records: Vec::new(),
            convicts: BTreeSet::new(),
            asked: Vec::new(),
            read: Vec::new(),
            read_later: Vec::new(),
            cost: Duration::ZERO,
            shown: BTreeMap::new(),
            later: VecDeque::new(),
            life: 0,
        }
    }

    pub fn barriers(&self) -> usize {
        self.assignment.plan.barriers().len()
    }

    pub fn journal(&self) -> Journal {
        self.records.iter().cloned().collect()
    }

    /// Each rewind's first barrier.
    pub fn rewinds(&self) -> Vec<usize> {
        let rewind = |record: &Record| match record.head {
            Head::Rewound { barrier } => Some(barrier),
            _ => None,
        };
        self.records.iter().filter_map(rewind).collect()
    }

    pub fn is_rewind(&self, record: usize) -> bool {
        matches!(self.records[record].head, Head::Rewound { .. })
    }

    pub fn start(&self) -> Run {
        let mut run = Run::new(self.assignment.clone(), self.journal(), self.max_attempts);
        run.acknowledge();
        self.convicts.iter().for_each(|&convict| run.evict(convict));
        run
    }

    pub fn run(&mut self, script: impl Fn(&Turn) -> (u8, Says)) -> Result<(), Failure> {
        self.drive(|turn, request| {
            let (worker, says) = script(turn);
            (says != Says::Nothing).then(|| (worker, answer(request, says)))
        })
    }

    /// `script` gives a worker and its answer, or gives the request up.
    pub fn drive(
        &mut self,
        mut script: impl FnMut(&Turn, &Request) -> Option<(u8, Bytes)>,
    ) -> Result<(), Failure> {
        let (mut run, mut born) = (self.start(), self.records.len());
        for _ in 0..5000 {
            if let Some(end) = self.settle(&mut run) {
                self.catch_up(&mut run);
                return end;
            }
            if self.records.len() - born >= self.lifetime {
                let lost = self
                    .records
                    .last_mut()
                    .filter(|_| self.loses_bodies && self.life.is_multiple_of(2));
                lost.into_iter().for_each(|record| record.body = record.signatures());
                (run, born, self.life) = (self.start(), self.records.len(), self.life + 1);
                continue;
            }
            let question = run.question().expect("the run is stuck");
            assert_eq!(run.is_blaming(), question.is_repeat);
            if let Some((_, convict)) =
                self.verdict_elsewhere.take_if(|it| it.0 == question.barrier)
            {
                self.convicts.insert(address(convict));
                run.evict(address(convict));
                run.hear_verdict();
            }
            let (chunk, barrier, attempt) =
                (question.wanted[0].chunk, question.barrier, run.journal().attempt());
            let (is_repeat, request) = (question.is_repeat, run.request(chunk).unwrap().1.clone());
            self.asked.extend((!is_repeat).then_some((attempt, barrier, chunk)));
            self.shown.entry(barrier).or_default().insert(request.query.to_bytes());
            let turn = Turn {
                attempt,
                barrier,
                chunk,
                is_repeat,
                life: self.life,
                set_aside: run.set_aside(),
            };
            match script(&turn, &request) {
                Some((worker, answer)) => {
                    assert!(run.replied(
                        barrier,
                        chunk,
                        sign(worker, &request, answer),
                        Default::default()
                    ))
                }
                None => run.give_up(chunk),
            }
        }
        panic!("the run goes round in circles")
    }

    /// Does all that the run asks for, until it waits for workers or is over.
    pub fn settle(&mut self, run: &mut Run) -> Option<Result<(), Failure>> {
        while let Some(output) = run.next_output() {
            match output {
                Output::Save(records, next) => self.save(run, records, next),
                Output::Compute(computation) => {
                    if self.trials_end_in_blame && run.is_blaming() {
                        self.catch_up(run);
                    }
                    self.cost += computation.cost();
                    self.read.extend(computation.reads().map(|reads| reads.chunk));
                    self.compute(run, &computation);
                }
                Output::ComputeLater(it) if !it.is_only_for_evidence() => {
                    self.read.extend(it.reads().map(|reads| reads.chunk));
                    self.compute(run, &it);
                }
                Output::ComputeLater(computation) => self.later.push_back(computation),
                Output::Proved(_, record) => {
                    self.records.push(record);
                    return Some(Ok(()));
                }
                Output::Failed(failure) => return Some(Err(failure)),
            }
        }
        None
    }

    pub fn save(&mut self, run: &mut Run, records: Vec<Record>, next: Next) {
        self.records.extend(records);
        let mut commits = Commits::default();
        commits.once_durable(next);
        run.proceed(commits.next_durable().unwrap());
    }

    fn catch_up(&mut self, run: &mut Run) {
        while let Some(computation) = self.later.pop_front() {
            if !computation.is_needless(&self.convicts) {
                self.read_later.extend(computation.reads().map(|reads| reads.chunk));
                self.compute(run, &computation);
            }
        }
    }

    /// What follows the end of a run, but for the samples. Returns the cost of its replays.
    pub fn audit(&mut self, is_proved: bool) -> Duration {
        let (journal, assignment) = (self.journal(), Arc::new(self.assignment.clone()));
        let mut run = Run::new(self.assignment.clone(), Journal::default(), 0);
        let mut cost = Duration::ZERO;
        let mut replay = |bench: &mut Self, computation: Option<Computation>| {
            cost += computation.iter().map(Computation::cost).sum();
            computation.into_iter().for_each(|it| bench.compute(&mut run, &it));
        };
        for dispute in journal.disputes(&assignment, &journal.queries(&assignment)) {
            let computation = dispute.replay(&assignment, &self.convicts);
            replay(self, computation);
        }
        let inquiries = journal.inquiries(&assignment, is_proved);
        for inquiry in inquiries.open {
            let computation = inquiry.replay(&assignment, &self.convicts);
            replay(self, computation);
        }
        for agreement in inquiries.agreements {
            while let Some((signer, computation)) = agreement.replay(&assignment, &self.convicts) {
                replay(self, Some(computation));
                if !self.convicts.contains(&signer) {
                    break;
                }
            }
        }
        cost
    }

    pub fn compute(&mut self, run: &mut Run, computation: &Computation) {
        let reads = computation.reads().into_iter();
        let inputs = reads.flat_map(|reads| {
            self.cut
                .inputs(reads.chunk)
                .into_iter()
                .filter(move |(kind, _)| reads.kinds.contains(kind))
        });
        let outcome = computation
            .run(inputs.map(|(_, bytes)| Bytes::copy_from_slice(bytes)).collect())
            .unwrap();
        for (_, evidence) in outcome.lies {
            let (verdict, request) = (evidence.verify().unwrap(), &evidence.request);
            let (liar, chunk, step) = (verdict.worker(), request.place.chunk, request.query.name());
            assert_eq!((verdict.request(), verdict.chunk()), (request.digest(), chunk));
            assert!(verdict.to_string().ends_with(&format!("chunk {chunk}, step {step}")));
            self.convicts.insert(liar);
            run.evict(liar);
        }
        run.computed(outcome.computed);
    }
}

pub fn sign(worker: u8, request: &Request, answer: Bytes) -> Reply {
    Reply::sign(&Identity::from_seed([worker; 32]), request.digest(), answer)
}

pub fn answer(request: &Request, says: Says) -> Bytes {
    let (cut, chunk) = match says {
        Says::Truth => (&CUTS[0], request.place.chunk),
        Says::Garbage => (&CUTS[0], (request.place.chunk + 1) % CHUNKS),
        Says::OtherWitness => (&CUTS[1], request.place.chunk),
        Says::Malformed | Says::Nothing => return "malformed".into(),
    };
    let mut state: Chunk = cut.chunk(chunk);
    state.answer(&request.query, Some(&cut.basis(chunk))).to_bytes().into()
}
