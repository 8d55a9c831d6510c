//! Proving as the scheduler meets it: barriers and their journal, doubts, blame and reruns.
//! An answer is one byte, which says whether it is true.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_circuit::Digest;
use shardproof_coordinator::{
    proving::Rules,
    records::VerdictRecord,
    scheduler::Scheduler,
    time::{MILLISECOND, Time},
    work::{Gathered, Opening, Outlook},
};
use shardproof_protocol::{Address, Id, JobName, Reply, Signature};

use super::{
    agenda::{Agenda, Event},
    circuit::Circuit,
};

/// The figures of docs/performance.md: the slices of a batch arrive over this long,
const UPLOAD: Time = 450 * MILLISECOND;
/// adding a barrier up and saving it takes this, and this for each chunk,
const JOURNAL: (Time, Time) = (5 * MILLISECOND, 60);
/// and the cheap checks of blame take this, and this for each chunk.
const DIAGNOSIS: (Time, Time) = (100 * MILLISECOND, 1500);
const LEADER_CORES: u64 = 8;

pub enum Due {
    Slice(u32),
    Acknowledged,
    /// This and the next two are lost with the leader of their term.
    Journaled(u32),
    Replayed(u32, usize, u32),
    Blamed(u32),
}

/// A chunk's replies at one barrier. `None` while it is open, and empty if the leader answered.
type Taken = Option<Vec<Reply>>;

struct Run {
    job: JobName,
    attempt: u32,
    slices: u32,
    acknowledged: bool,
    passed: Vec<Vec<Taken>>,
    /// Empty between barriers.
    open: Vec<Taken>,
    /// The attempt that drew the challenges of each barrier so far.
    drawn_in: Vec<u32>,
    doubted: BTreeMap<u32, Vec<Reply>>,
    most_spoiled: usize,
}

pub struct Ended {
    pub run: Id,
    pub attempts: u32,
    /// The most chunks in which one attempt used a lie.
    pub most_spoiled: usize,
}

#[derive(Default)]
pub struct Proving {
    runs: BTreeMap<Id, Run>,
    term: u32,
    pub proven: BTreeSet<Address>,
    pub convicts: Vec<Address>,
    pub ended: Vec<Ended>,
}

/// All that proving acts on.
pub struct Surroundings<'a> {
    pub scheduler: &'a mut Scheduler,
    pub agenda: &'a mut Agenda,
    pub circuit: &'a mut Circuit,
}

/// As a journal holds it: the scheduler checks no signature, and signing would take most of a run.
pub fn reply(worker: Address, request: Digest, is_true: bool) -> Reply {
    let fields = (worker, request, &[u8::from(is_true)][..], Signature([0; 65]));
    postcard::from_bytes(&postcard::to_stdvec(&fields).expect("plain data")).expect("a reply")
}

fn is_lie(reply: &&Reply) -> bool {
    reply.answer()[0] == 0
}

fn verdict(worker: Address) -> VerdictRecord {
    let job = JobName { tenant: String::new(), batch: 0, run: Id::default() };
    let fields = (0u64, worker, job, 0u32, "", Digest::of(&[]), 0u64);
    postcard::from_bytes(&postcard::to_stdvec(&fields).expect("plain data")).expect("a verdict")
}

impl Proving {
    pub fn is_live(&self, run: Id) -> bool {
        self.runs.contains_key(&run)
    }

    pub fn submit(&mut self, job: JobName, at: &mut Surroundings) {
        let (id, chunks) = (job.run, at.circuit.chunks);
        at.scheduler.add_run(at.circuit.workload(job.clone()), false);
        for chunk in 0..chunks {
            let delay = UPLOAD * Time::from(chunk + 1) / Time::from(chunks);
            at.agenda.after(delay, Event::Proving(id, Due::Slice(chunk)));
        }
        at.agenda.after(UPLOAD + JOURNAL.0, Event::Proving(id, Due::Acknowledged));
        let (passed, open, drawn_in, doubted) = Default::default();
        let (attempt, slices, acknowledged, most_spoiled) = (1, 0, false, 0);
        let run = Run {
            job,
            attempt,
            slices,
            acknowledged,
            passed,
            open,
            drawn_in,
            doubted,
            most_spoiled,
        };
        self.runs.entry(id).or_insert(run).open(vec![None; chunks as usize], false, at);
    }

    /// A new leader knows the verdicts and the journals, and asks each open barrier again.
    pub fn take_over(&mut self, at: &mut Surroundings) {
        self.term += 1;
        self.convicts.iter().for_each(|&convict| at.scheduler.ban(&verdict(convict)));
        at.scheduler.expect(&at.circuit.keys());
        for (&id, run) in &mut self.runs {
            at.scheduler.add_run(at.circuit.workload(run.job.clone()), run.acknowledged);
            match run.open.len() {
                0 => at.agenda.after(0, Event::Proving(id, Due::Journaled(self.term))),
                chunks => run.open(vec![None; chunks], true, at),
            }
        }
    }

    pub fn due(&mut self, id: Id, due: Due, at: &mut Surroundings) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        match due {
            Due::Slice(chunk) => {
                run.slices += 1;
                run.ask(chunk, at);
            }
            Due::Acknowledged => {
                run.acknowledged = true;
                at.scheduler.acknowledge(id);
            }
            Due::Journaled(term) if term == self.term => self.advance(id, at),
            Due::Blamed(term) if term == self.term => self.rewind(id, at),
            Due::Replayed(term, barrier, chunk) if term == self.term => {
                let replies = run.doubted.remove(&chunk).unwrap_or_default();
                if let Some(taken) =
                    run.open.get_mut(chunk as usize).filter(|_| run.passed.len() == barrier)
                {
                    *taken = Some(replies.iter().filter(|reply| !is_lie(reply)).cloned().collect());
                    at.scheduler.withdraw(id, chunk);
                }
                replies.iter().for_each(|reply| at.scheduler.suspect(reply.worker(), false));
                replies.iter().filter(is_lie).for_each(|lie| self.convict(lie.worker(), at));
            }
            _ => {}
        }
        self.close_if_settled(id, at);
    }

    pub fn gathered(&mut self, gathered: Gathered, at: &mut Surroundings) {
        let Gathered { run: id, chunk, replies, outlook, .. } = gathered;
        let run = self.runs.get_mut(&id);
        let Some(taken @ None) = run.and_then(|run| run.open.get_mut(chunk as usize)) else {
            return;
        };
        let differ = replies.windows(2).any(|pair| pair[0].answer() != pair[1].answer());
        if differ || outlook == Outlook::InputsUnavailable {
            at.scheduler.withdraw(id, chunk);
            self.doubt(id, self.runs[&id].passed.len(), chunk, replies, at);
        } else if outlook == Outlook::Complete {
            *taken = Some(replies);
            self.close_if_settled(id, at);
        }
    }

    /// Checks a reply that was not wanted against the answer that was taken.
    pub fn compare(&mut self, spare: Reply, at: &mut Surroundings) {
        let asked = at.circuit.question(spare.request());
        let Some(run) = self.runs.get(&asked.run) else { return };
        let barrier = run.passed.get(asked.barrier).unwrap_or(&run.open);
        let Some(Some(taken)) = barrier.get(asked.chunk as usize) else { return };
        let differs =
            |other: &Reply| other.request() == spare.request() && other.answer() != spare.answer();
        if taken.iter().any(differs) && !run.doubted.contains_key(&asked.chunk) {
            let replies = taken.iter().cloned().chain([spare]).collect();
            self.doubt(asked.run, asked.barrier, asked.chunk, replies, at);
        }
    }

    fn doubt(
        &mut self,
        id: Id,
        barrier: usize,
        chunk: u32,
        replies: Vec<Reply>,
        at: &mut Surroundings,
    ) {
        replies.iter().for_each(|reply| at.scheduler.suspect(reply.worker(), true));
        self.runs.get_mut(&id).expect("it is live").doubted.insert(chunk, replies);
        let replayed = Event::Proving(id, Due::Replayed(self.term, barrier, chunk));
        at.agenda.after(at.circuit.replay(barrier), replayed);
    }

    fn convict(&mut self, liar: Address, at: &mut Surroundings) {
        if self.convicts.contains(&liar) {
            return;
        }
        self.convicts.push(liar);
        at.scheduler.ban(&verdict(liar));
        for taken in self.runs.values_mut().flat_map(|run| &mut run.open) {
            taken.take_if(|replies| replies.iter().any(|reply| reply.worker() == liar));
        }
    }

    fn close_if_settled(&mut self, id: Id, at: &mut Surroundings) {
        let Some(run) = self.runs.get_mut(&id).filter(|run| run.acknowledged) else { return };
        if !run.open.is_empty() && run.open.iter().all(Option::is_some) {
            let delay = JOURNAL.0 + JOURNAL.1 * run.open.len() as Time;
            run.passed.push(std::mem::take(&mut run.open));
            at.scheduler.close_barrier(id);
            at.agenda.after(delay, Event::Proving(id, Due::Journaled(self.term)));
        }
    }

    fn advance(&mut self, id: Id, at: &mut Surroundings) {
        let run = self.runs.get_mut(&id).expect("it is live");
        let chunks = at.circuit.chunks;
        if run.passed.len() < at.circuit.plan.barriers().len() {
            return run.open(vec![None; chunks as usize], false, at);
        }
        let liars: BTreeSet<_> = run.replies().filter(is_lie).map(Reply::worker).collect();
        if liars.is_empty() {
            let last = run.passed.last().into_iter().flatten().flatten().flatten();
            let workers: BTreeSet<_> = last.map(Reply::worker).collect();
            self.proven.extend(&workers);
            self.end(id, at);
            return at.scheduler.vouch_for(workers);
        }
        let replays =
            (liars.len() as u64).div_ceil(LEADER_CORES) * at.circuit.replay(run.passed.len() - 1);
        let delay = DIAGNOSIS.0 + DIAGNOSIS.1 * Time::from(chunks) + replays;
        at.agenda.after(delay, Event::Proving(id, Due::Blamed(self.term)));
    }

    /// The leader has the truth for one chunk of each liar. Their other chunks are asked again.
    fn rewind(&mut self, id: Id, at: &mut Surroundings) {
        let run = self.runs.get_mut(&id).expect("it is live");
        let lies: Vec<_> = run.replies().filter(is_lie).cloned().collect();
        let asked = |lie: &Reply| at.circuit.question(lie.request());
        let spoiled: BTreeSet<_> = lies.iter().map(|lie| asked(lie).chunk).collect();
        let (barrier, liars) = (asked(&lies[0]).barrier, lies.iter().map(Reply::worker));
        let (mut answers, mut replayed) =
            (run.passed.split_off(barrier).swap_remove(0), BTreeSet::new());
        for taken in &mut answers {
            if let Some(lie) = taken.iter().flatten().find(is_lie) {
                *taken = replayed.insert(lie.worker()).then(Vec::new);
            }
        }
        run.drawn_in.truncate(barrier + 1);
        (run.attempt, run.most_spoiled) = (run.attempt + 1, run.most_spoiled.max(spoiled.len()));
        liars.for_each(|liar| self.convict(liar, at));
        self.runs.get_mut(&id).expect("it is live").open(answers, false, at);
    }

    pub fn end(&mut self, id: Id, at: &mut Surroundings) {
        let Some(Run { attempt, most_spoiled, .. }) = self.runs.remove(&id) else { return };
        at.scheduler.remove_run(id);
        self.ended.push(Ended { run: id, attempts: attempt, most_spoiled });
    }
}

impl Run {
    fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.passed.iter().flatten().flatten().flatten()
    }

    fn open(&mut self, answers: Vec<Taken>, resumed: bool, at: &mut Surroundings) {
        let (barrier, attempt) = (self.passed.len(), self.attempt);
        let replicas = match at.circuit.plan.barriers()[barrier].feeds_challenge {
            true => 2 * attempt.saturating_sub(Rules::default().optimistic_attempts) as usize,
            false => 0,
        };
        self.drawn_in.resize(barrier + 1, attempt);
        self.open = answers;
        self.doubted.clear();
        at.scheduler.open_barrier(self.job.run, Opening { barrier, attempt, replicas, resumed });
        (0..self.slices).for_each(|chunk| self.ask(chunk, at));
    }

    fn ask(&self, chunk: u32, at: &mut Surroundings) {
        let (id, barrier) = (self.job.run, self.passed.len());
        at.scheduler.ask(
            id,
            chunk,
            at.circuit.ask(&self.job, chunk, barrier, self.drawn_in[barrier]),
        );
        if self.open[chunk as usize].is_some() {
            at.scheduler.withdraw(id, chunk);
        }
    }
}
