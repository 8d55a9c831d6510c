//! Runs whose barriers close as soon as they are answered, and workers that keep time exactly.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_accountable::{Address, Id, JobName, Question, Want};
use shardproof_digest::Digest;
use shardproof_scheduler::{
    Command, Demand, HandedBack, Key, Keys, MILLISECOND, Newcomer, SECOND, Scheduler, Standing,
    Step, Time, Tuning, Usage, Workload,
};

pub const HEAVY: Time = 100 * MILLISECOND;
pub const LIGHT: Time = 5 * MILLISECOND;
pub const STEPS: [Time; 6] = [HEAVY, LIGHT, LIGHT, LIGHT, LIGHT, HEAVY];
pub const KEY_BYTES: u64 = 1 << 20;

pub fn address(number: usize) -> Address {
    Address(std::array::from_fn(|at| (number as u64).to_be_bytes()[at % 8]))
}

pub fn key(chunk: u32) -> Key {
    Key { digest: Digest::of(&chunk.to_be_bytes()), bytes: KEY_BYTES }
}

/// What a worker does with a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Habit {
    Answers,
    /// It never answers, and ignores cancellations.
    Sits,
    /// It never answers, and hands a request back when that is cancelled.
    SitsPolitely,
    /// It says at once that it cannot get the inputs.
    LacksInputs,
}

pub struct Hand {
    pub habit: Habit,
    pub slowness: Time,
    pub round_trip: Time,
    /// Each request with its step's time, its priority, and when its answer could first arrive.
    pub queue: Vec<(Digest, Time, u64, Time)>,
    free: Time,
    ping: Option<Time>,
}

pub struct Job {
    pub workload: Workload,
    pub slice_bytes: Vec<u64>,
    pub attempt: u32,
    pub barrier: usize,
    pub is_acknowledged: bool,
    pub is_resumed: bool,
    pub is_inherited: bool,
    pub is_repeat: bool,
    pub wanted: BTreeSet<u32>,
    pub signers: Vec<Option<Address>>,
    pub recorded: Vec<Address>,
    pub set_aside: BTreeSet<Address>,
}

/// One request that was sent.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub at: Time,
    pub worker: Address,
    pub batch: u64,
    pub barrier: usize,
    pub chunk: u32,
    pub priority: u64,
}

/// What the scheduler is told of when it changes.
type State = (u32, usize, bool, usize);

pub struct Rig {
    pub scheduler: Scheduler,
    pub now: Time,
    pub chunks: u32,
    pub hands: BTreeMap<Address, Hand>,
    pub jobs: BTreeMap<Id, Job>,
    pub suspects: BTreeSet<Address>,
    pub sent: Vec<Sent>,
    /// Every other command.
    pub commands: Vec<Command>,
    /// The batches that have ended, with when.
    pub ended: Vec<(u64, Time)>,
    /// Those who were named as late with an answer.
    pub late: BTreeSet<Address>,
    states: BTreeSet<(Id, State)>,
}

impl Job {
    pub fn request(&self, chunk: u32) -> Digest {
        let name = (self.workload.job.run, self.attempt, self.barrier, chunk);
        Digest::of(format!("{name:?}").as_bytes())
    }
}

impl Rig {
    /// The workers below `proven` have verified work.
    pub fn new(tuning: Tuning, chunks: u32, proven: usize) -> Self {
        Self::with(
            tuning,
            chunks,
            Standing {
                proven: (0..proven).map(|n| (address(n), 0)).collect(),
                proofs: 10,
                left: [].into(),
            },
        )
    }

    pub fn with(tuning: Tuning, chunks: u32, standing: Standing) -> Self {
        Self {
            scheduler: Scheduler::new(0, tuning, [0; 32], standing),
            now: 0,
            chunks,
            hands: BTreeMap::new(),
            jobs: BTreeMap::new(),
            suspects: BTreeSet::new(),
            sent: Vec::new(),
            commands: Vec::new(),
            ended: Vec::new(),
            late: BTreeSet::new(),
            states: BTreeSet::new(),
        }
    }

    /// So many proven workers with every key, who have been timed on a few jobs.
    pub fn warm(tuning: Tuning, chunks: u32, workers: usize) -> Self {
        let mut rig = Self::new(tuning, chunks, workers);
        (0..workers).for_each(|number| _ = rig.join(number, Habit::Answers));
        rig.warm_up();
        rig
    }

    pub fn warm_up(&mut self) {
        self.wait(SECOND);
        (900..903).for_each(|batch| _ = self.prove(batch));
        self.sent.clear();
        self.ended.clear();
    }

    pub fn join(&mut self, number: usize, habit: Habit) -> &mut Hand {
        self.join_with(number, habit, 0..self.chunks, Vec::new())
    }

    pub fn join_with(
        &mut self,
        number: usize,
        habit: Habit,
        keys: impl Iterator<Item = u32>,
        chunks: Vec<(Id, u32)>,
    ) -> &mut Hand {
        let keys = keys.map(|chunk| key(chunk).digest).collect();
        let newcomer = Newcomer { threads: 1, cache_bytes: 1 << 30, keys, chunks };
        self.scheduler.join(address(number), newcomer).unwrap();
        let hand = Hand {
            habit,
            slowness: 1,
            round_trip: 2 * MILLISECOND,
            queue: Vec::new(),
            free: 0,
            ping: None,
        };
        self.hands.entry(address(number)).insert_entry(hand).into_mut()
    }

    pub fn leave(&mut self, number: usize) {
        self.hands.remove(&address(number));
        self.scheduler.leave(address(number));
    }

    pub fn hand(&mut self, number: usize) -> &mut Hand {
        self.hands.get_mut(&address(number)).unwrap()
    }

    pub fn run_id(batch: u64) -> Id {
        Id(u128::from(batch).to_be_bytes())
    }

    pub fn submit(&mut self, tenant: &str, batch: u64) -> &mut Job {
        let keys = Keys {
            cut: Digest::default(),
            chunks: (0..self.chunks).map(|c| vec![key(c)]).collect(),
        };
        let steps = STEPS
            .map(|estimate| Step {
                estimate,
                is_heavy: estimate == HEAVY,
                reads_all_keys: estimate == HEAVY,
            })
            .into();
        let job = JobName { tenant: tenant.into(), batch, run: Self::run_id(batch) };
        let job = Job {
            workload: Workload { job, keys, chunk_rows: 1, steps },
            slice_bytes: vec![1; self.chunks as usize],
            attempt: 1,
            barrier: 0,
            is_acknowledged: true,
            is_resumed: false,
            is_inherited: true,
            is_repeat: false,
            wanted: (0..self.chunks).collect(),
            signers: vec![None; self.chunks as usize],
            recorded: Vec::new(),
            set_aside: BTreeSet::new(),
        };
        self.jobs.entry(Self::run_id(batch)).insert_entry(job).into_mut()
    }

    /// Returns how long it took.
    pub fn prove(&mut self, batch: u64) -> Time {
        self.submit("north", batch);
        self.finish()
    }

    pub fn finish(&mut self) -> Time {
        let start = self.now;
        while !self.jobs.is_empty() {
            assert!(self.now < start + 120 * SECOND, "a job hangs");
            self.wait(MILLISECOND);
        }
        self.wait(MILLISECOND);
        self.now - start
    }

    pub fn wait(&mut self, time: Time) {
        for _ in 0..time / MILLISECOND {
            self.now += MILLISECOND;
            self.scheduler.at(self.now);
            self.hands.keys().copied().collect::<Vec<_>>().into_iter().for_each(|it| self.work(it));
            self.plan();
        }
    }

    /// How many requests each worker was sent, of those that `matter`.
    pub fn shares(&self, matter: impl Fn(&Sent) -> bool) -> BTreeMap<Address, usize> {
        let mut shares = BTreeMap::new();
        self.sent
            .iter()
            .filter(|it| matter(it))
            .for_each(|it| *shares.entry(it.worker).or_default() += 1);
        shares
    }

    fn work(&mut self, worker: Address) {
        let (now, hand) = (self.now, self.hands.get_mut(&worker).unwrap());
        if now % (500 * MILLISECOND) == 0 {
            self.scheduler.heartbeat(worker, None, Usage::default());
        }
        if hand.ping.take_if(|sent| now >= *sent + hand.round_trip).is_some() {
            self.scheduler.pong(worker);
        }
        let Some(&(request, step, _, ready)) = hand.queue.first() else { return };
        if hand.habit == Habit::LacksInputs {
            hand.queue.remove(0);
            self.scheduler.handed_back(worker, request, HandedBack::InputUnavailable);
        } else if hand.habit == Habit::Answers && now >= hand.free.max(ready) + step * hand.slowness
        {
            (hand.free, _) = (now, hand.queue.remove(0));
            let answered = self.scheduler.answered(worker, request).expect("it was asked");
            self.late.extend(answered.rivals.late);
            let Some(job) = self.jobs.get_mut(&answered.run) else { return };
            if job.request(answered.chunk) == request && job.wanted.remove(&answered.chunk) {
                job.signers[answered.chunk as usize] = Some(worker);
            }
        }
    }

    fn plan(&mut self) {
        for job in self.jobs.values_mut().filter(|job| job.wanted.is_empty() && job.is_acknowledged)
        {
            (job.barrier, job.wanted, job.is_resumed) =
                (job.barrier + 1, (0..self.chunks).collect(), false);
        }
        for (_, job) in self.jobs.extract_if(.., |_, job| job.barrier == STEPS.len()) {
            self.ended.push((job.workload.job.batch, self.now));
        }
        // As in the coordinator, an answer is no news.
        let state = |it: &Job| (it.attempt, it.barrier, it.is_acknowledged, it.set_aside.len());
        let states = self.jobs.iter().map(|(run, job)| (*run, state(job))).collect();
        let before = std::mem::replace(&mut self.states, states);
        let news: Vec<_> = before.symmetric_difference(&self.states).map(|(run, _)| *run).collect();
        let demand = |run| {
            let job = self.jobs.get(&run)?;
            let want = |&chunk: &u32| Want {
                chunk,
                request: job.request(chunk),
                signer: job.signers[chunk as usize],
            };
            let wanted = job.wanted.iter().map(want).collect();
            Some(Demand {
                workload: &job.workload,
                slice_bytes: &job.slice_bytes,
                is_acknowledged: job.is_acknowledged,
                is_resumed: job.is_resumed,
                is_inherited: job.is_inherited,
                signers: &job.recorded,
                attempt: job.attempt,
                question: Some(Question { barrier: job.barrier, is_repeat: job.is_repeat, wanted }),
                set_aside: &job.set_aside,
                benched: None,
            })
        };
        self.scheduler.plan(&news, demand, self.suspects.clone());
        while let Some(command) = self.scheduler.next_command() {
            match command {
                Command::Ask { worker, run, chunk, request, priority, .. } => {
                    let (Job { barrier, workload, .. }, hand) =
                        (&self.jobs[&run], self.hands.get_mut(&worker).unwrap());
                    hand.queue.push((
                        request,
                        STEPS[*barrier],
                        priority,
                        self.now + hand.round_trip,
                    ));
                    hand.queue[1..].sort_by_key(|&(_, step, priority, _)| (step, priority));
                    let (batch, barrier) = (workload.job.batch, *barrier);
                    self.sent.push(Sent { at: self.now, worker, batch, barrier, chunk, priority });
                }
                Command::Ping(worker) => {
                    self.hands.entry(worker).and_modify(|it| it.ping = Some(self.now));
                }
                Command::Cancel { worker, request } => {
                    let hand = self.hands.get_mut(&worker).unwrap();
                    let is_running = hand.habit == Habit::Answers && hand.queue[0].0 == request;
                    if hand.habit != Habit::Sits && !is_running {
                        hand.queue.retain(|(queued, ..)| *queued != request);
                        self.scheduler.handed_back(worker, request, HandedBack::Otherwise);
                    }
                }
                other => self.commands.push(other),
            }
        }
    }
}
