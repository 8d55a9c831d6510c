//! One run of proving by itself, with scripted workers, and a leader that may die at any commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use shardproof_accountable::Commits;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{
    Resources, keys, payroll,
    proving::{Event, Next, Proving, Rules, Task},
    records::{Lookup, Manifest, ReceiptRecord, Stored},
    spec::RunSpec,
    storing::StoredValue,
    time::SECOND,
};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Address, Identity, Note, Reply, Request, SignedReceipt, Workbench,
    api::{Credit, Receipt},
};
use shardproof_prover::{Answer, History, fixture::Fixture};
use shardproof_scheduler::Answered;
use shardproof_store::{Blobs, Write};
use shardproof_verifier::{Fr, format_public};

use crate::rig::{CIRCUIT, Store, job, packed_alone};

pub const CHUNKS: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Says {
    Truth,
    /// The next chunk's answer, which has the right shape.
    Garbage,
    Malformed,
    /// Flawless, for another witness.
    OtherWitness,
    /// A table whose selectors are false alike in all groups, though the gate keeps its value in
    /// groups 1 and 2. Other steps are true.
    FalseSelectors,
    /// What [`Trial::forged`] has.
    Forged,
    /// A grid with one false value, which only the next round depends on.
    OffTheCube,
}

/// A request, as a script sees it.
pub struct Turn<'a> {
    pub attempt: u32,
    pub barrier: usize,
    pub is_last: bool,
    pub is_repeat: bool,
    pub chunk: u32,
    banned: &'a BTreeSet<Address>,
}

impl Turn<'_> {
    pub fn may_ask(&self, worker: u8) -> bool {
        !self.banned.contains(&address(worker))
    }
}

pub fn address(worker: u8) -> Address {
    Identity::from_seed([worker; 32]).address()
}

pub struct Trial {
    cuts: [Fixture; 2],
    spec: RunSpec,
    resources: Resources,
    manifest: Stored,
    store: Store,
    /// The leader dies after this many commits.
    pub lifetime: usize,
    /// The run is cancelled when this barrier opens.
    pub cancelled_at: Option<usize>,
    /// Or when its first proof has failed.
    pub is_cancelled_in_blame: bool,
    /// Whether the tenant skips the batch, once nothing else is left to happen.
    pub is_skipped: bool,
    /// The answers of [`Says::Forged`].
    pub forged: History,
    pub seed: [u8; 32],
    pub rules: Rules,
    /// Whether each verdict's record is destroyed when its leader dies.
    pub loses_verdicts: bool,
    pub convicts: BTreeSet<Address>,
    /// The attempt, barrier and chunk of each request that went to a worker.
    pub asked: BTreeSet<(u32, usize, u32)>,
    /// If set, each leader's last act is to tell workers what it has accepted.
    pub notes: Option<Vec<Note>>,
}

impl Trial {
    /// The leader can read the witness of these chunks, and fails the job if it tries another.
    pub async fn new(readable: impl IntoIterator<Item = u32>) -> Self {
        let cuts = [0, 1].map(|batch| Fixture::generated(Kind::Random, 256, batch, 5));
        let readable = BTreeSet::from_iter(readable);
        Self::of(cuts, |chunk| readable.contains(&chunk)).await
    }

    /// The second batch is that of [`Says::OtherWitness`].
    pub async fn of(cuts: [Fixture; 2], is_readable: impl Fn(u32) -> bool) -> Self {
        let (cut, blobs, run) = (&cuts[0], Blobs::in_memory(), job().run);
        let cut_key = cut.key.to_bytes();
        for key in cut.shards.iter().chain(&cut.bases).chain([&cut_key]) {
            blobs.put(&keys::key(Digest::of(key)), key.clone().into()).await.unwrap();
        }
        let (array, mut slices) = (cut.array(), BTreeMap::new());
        for chunk in 0..array.chunks() {
            for (witness, bytes) in array.witnesses(chunk).zip(cut.slices_of(chunk)) {
                slices.insert((array.place(chunk).range(), witness), packed_alone(bytes));
                if is_readable(chunk) {
                    blobs
                        .put(&keys::pack(run, Digest::of(bytes)), bytes.to_vec().into())
                        .await
                        .unwrap();
                }
            }
        }
        let (public, log_chunk) = (format_public(&cut.public), cut.key.log_chunk);
        let manifest = Manifest { public, log_chunk, slices: slices.into_values().collect() };
        let key = cut.key.clone();
        Self {
            spec: RunSpec {
                began: 0,
                job: job(),
                circuit: CIRCUIT,
                cut: Digest::of(&cut_key),
                key,
                witnesses: array.stacking().witnesses,
                statement: Digest::of(b"statement"),
                upload: run,
            },
            manifest: Stored::save(&blobs, &keys::upload(run), &manifest).await.unwrap(),
            resources: Resources::new(blobs.clone(), blobs, Identity::from_seed([99; 32])),
            cuts,
            store: Store::default(),
            lifetime: usize::MAX,
            cancelled_at: None,
            is_cancelled_in_blame: false,
            is_skipped: false,
            forged: History::new(),
            seed: [0; 32],
            rules: Rules::default(),
            loses_verdicts: false,
            convicts: BTreeSet::new(),
            asked: BTreeSet::new(),
            notes: None,
        }
    }

    pub async fn run(&mut self, script: impl Fn(Turn) -> (u8, Says)) -> Receipt {
        let mut first = Proving::recover(0, self.rules.clone(), [0; 32], Default::default());
        self.store.apply(vec![first.start(self.spec.clone(), self.manifest.clone())]);
        loop {
            let verdicts = self.store.0.iter_mut().filter(|(key, _)| key.starts_with("verdict/"));
            verdicts.filter(|_| self.loses_verdicts).for_each(|(_, value)| value.clear());
            let records = self.store.records().unwrap();
            self.convicts = records.proving.verdicts.convicts.iter().map(|v| v.worker()).collect();
            let is_live = records.proving.journals.values().any(|j| j.record.proved.is_none());
            let mut proving = Proving::recover(0, self.rules.clone(), self.seed, records.proving);
            if let Some((_, Lookup::Here(receipt))) = proving.receipts(0, 1).pop() {
                let record: ReceiptRecord = receipt.load(&self.resources.blobs).await.unwrap();
                return SignedReceipt::from(record).receipt;
            }
            if is_live {
                proving.take_over(self.spec.clone(), self.manifest.clone());
            }
            self.term(proving, &script).await;
        }
    }

    /// Workers answer at once, and tasks end only when nothing else is left to happen.
    async fn term(&mut self, mut proving: Proving, script: impl Fn(Turn) -> (u8, Says)) {
        let (run, mut commits, mut seconds) = (job().run, 0, 1..4);
        let (mut moves, mut tasks) = (Commits::<Next>::default(), VecDeque::<Task>::new());
        while commits < self.lifetime {
            let mut commit = |writes: Vec<Write>| {
                commits += 1;
                self.store.apply(writes);
            };
            let wanted = proving.demands().pop().and_then(|demand| {
                let question = demand.question?;
                let is_last = question.barrier + 1 == demand.workload.steps.len();
                let chunk = question.wanted.first()?.chunk;
                Some((chunk, is_last, question.is_repeat, demand.set_aside.clone()))
            });
            if let Some(event) = proving.next_event() {
                match event {
                    Event::Commit(writes) => commit(writes),
                    Event::Proved(..) => commit(proving.end(run)),
                    Event::Failed(_, failure) => panic!("{failure:?}"),
                    Event::OnceDurable(next) => moves.once_durable(next),
                    Event::Run(task) => tasks.push_back(task),
                    Event::Convicted(verdict) => drop(self.convicts.insert(verdict.worker())),
                    _ => {}
                }
            } else if let Some((chunk, is_last, is_repeat, set_aside)) = wanted {
                let (request, attempt, barrier) = proving.request(run, chunk);
                if Some(barrier) == self.cancelled_at {
                    commit(proving.end(run));
                    continue;
                }
                let banned = &(&self.convicts | &set_aside);
                let (worker, says) =
                    script(Turn { attempt, barrier, is_last, is_repeat, chunk, banned });
                let answer = self.answer(&request, says);
                let reply =
                    Reply::sign(&Identity::from_seed([worker; 32]), request.digest(), answer);
                self.asked.insert((attempt, barrier, chunk));
                proving
                    .replied(Answered { run, barrier, chunk, rivals: Default::default() }, reply);
            } else if let Some(next) = moves.next_durable() {
                proving.proceed(next);
            } else if let Some(task) = tasks.pop_front() {
                let mut overview = Default::default();
                proving.count(&mut overview);
                if overview.failed_attempts > 0 && std::mem::take(&mut self.is_cancelled_in_blame) {
                    commit(proving.end(run));
                }
                let outcome = self.resources.perform(&task).await;
                proving.finished(task, outcome);
            } else if std::mem::take(&mut self.is_skipped) {
                proving.review_lost_slices(|_, _| true);
            } else if let Some(second) = seconds.next().filter(|_| proving.feed_head().count == 0) {
                proving.at(second * SECOND);
                proving.tick();
            } else {
                assert_eq!(proving.feed_head().count, 1, "the run is stuck");
                break;
            }
        }
        if let Some(notes) = &mut self.notes {
            notes.extend(payroll::accepted(proving.take_acceptances(), Default::default()));
            while let Some(event) = proving.next_event() {
                if let Event::Commit(writes) = event {
                    self.store.apply(writes);
                }
            }
        }
    }

    fn answer(&self, request: &Request, says: Says) -> Bytes {
        let (cut, chunk) = match says {
            Says::Truth | Says::FalseSelectors | Says::OffTheCube => {
                (&self.cuts[0], request.place.chunk)
            }
            Says::Garbage => (&self.cuts[0], (request.place.chunk + 1) % CHUNKS),
            Says::OtherWitness => (&self.cuts[1], request.place.chunk),
            Says::Forged => {
                let (_, all) = self.forged.iter().find(|it| it.0 == request.query).unwrap();
                return all[request.place.chunk as usize].to_bytes().into();
            }
            Says::Malformed => return "malformed".into(),
        };
        let truth = |chunk| {
            let (place, inputs) = (cut.array().place(chunk), cut.named_inputs(chunk));
            let (request, blobs) =
                (Request { place, inputs, ..request.clone() }, cut.inputs(chunk));
            let read = |digest| {
                Some(blobs.iter().find(|it| Digest::of(it.1) == digest)?.1.to_vec().into())
            };
            Workbench::default().answer(&request, read).unwrap()
        };
        let mut answer = truth(chunk);
        if let (Answer::Table(rows), Says::FalseSelectors) = (&mut answer, says) {
            let [(a, b), (c, d)] = [1, 2].map(|group| {
                match truth(group * cut.array().ranges() + request.place.range()) {
                    Answer::Table(rows) => (rows[11], rows[12]),
                    _ => unreachable!(),
                }
            });
            (rows[0], rows[1], rows[4]) =
                (rows[0] + b - d, rows[1] + c - a, rows[4] + a * d - b * c);
        }
        if let (Answer::Grid(values), Says::OffTheCube) = (&mut answer, says) {
            values[2] += Fr::from(1);
        }
        answer.to_bytes().into()
    }
}

/// How many lines of each kind a worker has.
pub fn credits(receipt: &Receipt, worker: u8) -> BTreeMap<Credit, usize> {
    let own = receipt.workers.iter().filter(|account| account.worker == address(worker));
    let mut credits = BTreeMap::new();
    own.flat_map(|account| &account.lines).for_each(|l| *credits.entry(l.credit).or_default() += 1);
    credits
}
