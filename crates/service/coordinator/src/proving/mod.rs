//! Runs: barrier after barrier, each journaled before the next is opened; blame when a proof fails;
//! and a receipt at the end. It does not choose who is asked, and knows nothing of tenants' queues.

mod assignment;
mod audits;
mod barrier;
mod blame;
mod doubts;
mod entry;
mod receipts;
mod repeat;
mod rewind;
mod run;
mod tasks;
mod worklog;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, Reply, api::Overview};
use shardproof_prover::Grouping;
use shardproof_store::Write;

pub use self::{
    assignment::chunk_keys,
    tasks::{Outcome, Task},
};
use self::{
    audits::Audits,
    receipts::Feed,
    run::Run,
    tasks::{Audited, Repair, Stand},
};
use crate::{
    commits::Durable,
    panics::{Handling, Panic, STRIKES_ALLOWED},
    proofs::Proved,
    records::{Convict, Effort, FailureRecord, Journal, ProvingRecords, Stored, VerdictRecord},
    setback,
    spec::RunSpec,
    time::{MILLISECOND, Time},
    work::{ChunkRequest, Opening, Workload},
};

const TASK_RETRY_DELAY: Time = 250 * MILLISECOND;

#[derive(Clone, Debug)]
pub struct Rules {
    /// A job fails after this many failed proofs.
    pub max_attempts: u32,
    /// Attempts in which no step has replicas. Two spare a lone cheater's job that cost.
    /// Blame is frugal for these and one more, and thorough from then on.
    pub optimistic_attempts: u32,
    pub grouping: Grouping,
}

impl Default for Rules {
    fn default() -> Self {
        Self { max_attempts: 15, optimistic_attempts: 2, grouping: Grouping::Several }
    }
}

pub enum Event {
    Commit(Vec<Write>),
    /// To be handed to [`Proving::proceed`].
    OnceDurable(Next),
    /// Its result is for [`Proving::finished`].
    Run(Task),

    Progress(Id, Effort),
    /// This and the next two are answered by [`Proving::end`].
    Proved(Id, Proved),
    Failed(Id, FailureRecord),
    JournalLost(Id),

    Begun {
        workload: Workload,
        acknowledged: bool,
    },
    /// An earlier leader left the state of a run with these workers, or with anybody if none is named.
    Expected(BTreeSet<Address>),
    Acknowledged(Id),
    Opened(Id, Opening),
    Ask {
        run: Id,
        chunk: u32,
        request: ChunkRequest,
    },
    /// Of the request that was just asked. It is to be repeated by another worker.
    Filled {
        run: Id,
        chunk: u32,
        reply: Reply,
    },
    Withdrawn {
        run: Id,
        chunk: u32,
    },
    Closed(Id),
    Released(Id),
    /// Whether one of this worker's replies is being replayed.
    Suspected(Address, bool),
    Lied {
        run: Id,
        worker: Address,
        request: Digest,
    },
    Convicted(VerdictRecord),
    /// Their answers went into a verified proof.
    Vouched(BTreeSet<Address>),
}

/// A run's next move, which must wait for what has been committed so far.
pub struct Next(Id, Move);

enum Move {
    /// The run is on record, so it may have a journal.
    TakeUp(RunSpec, Stored),
    /// The only way in which new challenges reach a run.
    Advance(Stand),
    /// The verdicts that allow this rewind are on record.
    Repair(Repair),
    /// The run is on record as over, so its receipt can be drawn up.
    Account,
}

pub struct Proving {
    rules: Rules,
    now: Time,
    rng: ChaCha12Rng,
    journals: BTreeMap<Id, Journal>,
    runs: BTreeMap<Id, Run>,
    verdicts: Vec<VerdictRecord>,
    verdict_count: u64,
    convicts: BTreeSet<Address>,
    /// For each run, how many tasks under way may convict a worker of a lie in it.
    hearings: BTreeMap<Id, u32>,
    audits: Audits,
    feed: Feed,
    failed_attempts: u64,
    stalled: VecDeque<(Time, Task)>,
    events: VecDeque<Event>,
}

impl Proving {
    pub fn recover(now: Time, rules: Rules, seed: [u8; 32], records: ProvingRecords) -> Self {
        let ProvingRecords { journals, verdicts, convicts, verdict_count, receipts, feed, history } =
            records;
        let ended = journals.iter().filter(|(_, journal)| journal.record.proved.is_some());
        Self {
            rules,
            now,
            rng: ChaCha12Rng::from_seed(seed),
            events: ended.map(|(&run, _)| Event::OnceDurable(Next(run, Move::Account))).collect(),
            journals,
            runs: BTreeMap::new(),
            convicts: convicts.into_iter().map(Convict::worker).collect(),
            verdicts,
            verdict_count,
            hearings: BTreeMap::new(),
            audits: Audits::default(),
            feed: Feed::new(history, feed, receipts),
            failed_attempts: 0,
            stalled: VecDeque::new(),
        }
    }

    pub fn at(&mut self, now: Time) -> &mut Self {
        self.now = now;
        self
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn proceed(&mut self, next: Durable<Next>) {
        let Next(run, next) = next.into_inner();
        let _handling = Handling(run);
        match next {
            Move::TakeUp(spec, manifest) => self.take_up(spec, manifest),
            Move::Advance(Stand::Asking(combiner)) => self.open_barrier(run, combiner),
            Move::Advance(Stand::Rejected) => self.start_blame(run),
            Move::Advance(Stand::Proved(_)) => unreachable!("a proof ends its run"),
            Move::Repair(repair) => self.repair(run, repair),
            Move::Account => self.account(run),
        }
    }

    /// A task that could not reach the blob store is tried again for as long as it matters.
    pub fn finished(&mut self, task: Task, outcome: anyhow::Result<Outcome>) {
        let (run, is_hearing) = (task.run_id(), task.may_convict());
        let _handling = Handling(run);
        match outcome {
            Ok(Outcome::Resumed(resumed)) => self.resumed(*resumed),
            Ok(Outcome::JournalLost) => self.emit(Event::JournalLost(run)),
            Ok(Outcome::Combined(combined)) => self.combined(run, combined),
            Ok(Outcome::Blamed(blamed)) => self.blamed(run, blamed),
            Ok(Outcome::Repeat { barrier }) => self.repeat(run, barrier),
            Ok(Outcome::Ruled(ruling)) => self.ruled(ruling),
            Ok(Outcome::Audited(audited)) => self.audited(run, audited),
            Ok(Outcome::Accounted { receipt, digest }) => self.accounted(run, receipt, digest),
            Err(error) if !setback::is_passing(&error) && matches!(task, Task::Audit(_)) => {
                tracing::error!(%run, "its answers cannot be sampled, so none is paid: {error:#}");
                self.audited(run, Audited::default());
            }
            // Its journal stays, for a leader whose code is mended.
            Err(error) if error.is::<Panic>() && matches!(task, Task::Account(_)) => {
                tracing::error!(%run, "its receipt is left to the next leader: {error:#}");
                self.feed.put_off(&task);
            }
            Err(error) if setback::is_passing(&error) || matches!(task, Task::Account(_)) => {
                tracing::warn!(%run, "a task will be tried again: {error:#}");
                self.feed.put_off(&task);
                self.stalled.push_back((self.now + TASK_RETRY_DELAY, task));
            }
            Err(error) => self.emit(Event::Failed(run, setback::failure(&error))),
        }
        if is_hearing {
            self.hearings.entry(run).and_modify(|open| *open -= 1);
            self.hearings.retain(|_, open| *open > 0);
        }
        self.draw_up_receipt();
    }

    /// To be called several times a second.
    pub fn tick(&mut self) {
        self.end_overdue_repeats();
        while let Some((_, task)) = self.stalled.pop_front_if(|(due, _)| *due <= self.now) {
            let run = task.run_id();
            if let Task::Account(_) = task {
                self.account(run);
            } else if matches!(task, Task::Audit(_))
                || self.runs.contains_key(&run)
                || self.is_live(run)
            {
                self.spawn(task);
            }
        }
    }

    /// Whether too many terms have ended in a panic while this run was live.
    pub fn has_struck_out(&self, run: Id) -> bool {
        self.journals.get(&run).is_some_and(|journal| journal.record.strikes > STRIKES_ALLOWED)
    }

    pub fn journals(&self) -> BTreeSet<Id> {
        self.journals.keys().copied().collect()
    }

    pub fn count(&self, overview: &mut Overview) {
        (overview.verdicts, overview.failed_attempts) = (self.verdict_count, self.failed_attempts);
    }

    fn is_live(&self, run: Id) -> bool {
        self.journals.get(&run).is_some_and(|journal| journal.record.proved.is_none())
    }

    fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    fn once_durable(&mut self, run: Id, next: Move) {
        self.emit(Event::OnceDurable(Next(run, next)));
    }

    fn spawn(&mut self, task: Task) {
        if task.may_convict() {
            *self.hearings.entry(task.run_id()).or_default() += 1;
        }
        self.emit(Event::Run(task));
    }
}
