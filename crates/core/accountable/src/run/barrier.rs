//! One step of one run, asked of every chunk.
//!
//! The first reply of the right shape is taken unchecked. A reply is *doubted*, and replayed at
//! once, if it is malformed, is a refusal, or differs from another answer to the same request.

use alloc::{sync::Arc, vec::Vec};

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_prover::{Answer, Combiner};

use super::{
    Answered, Assignment, Computation, Output, Run, ShortDigest,
    computation::{Kind, Passed},
};
use crate::{Address, Reply, Request, Testimony};

/// Of a longer answer that has the wrong shape, only the digest waits for its replay.
const JUNK_KEPT_BYTES: usize = 4 << 10;

pub(crate) struct Barrier {
    pub combiner: Arc<Combiner>,
    pub seats: Vec<Seat>,
    /// If the barrier has been passed, and blame has other workers repeat it.
    pub is_repeat: bool,
    /// If its replies were lost, and replay has shown one of them to be false.
    is_spoiled: bool,
}

pub(crate) struct Seat {
    /// Absent until the chunk's inputs have arrived.
    request: Option<(Arc<Request>, Digest)>,
    state: State,
}

enum State {
    Wanted,
    /// The coordinator is computing the answer.
    Doubted,
    Answered(Answered),
}

/// A request that has no answer yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    /// Whose request it is.
    pub chunk: u32,
    /// Its digest. [`Run::request`] has the whole.
    pub request: Digest,
    /// Who last answered for the chunk, and so holds its state.
    pub signer: Option<Address>,
}

/// The other workers who owe a request when one of them replies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rivals {
    /// Those who are late with it. Their receipts say so.
    pub late: Vec<Address>,
    /// Whether any can still be expected to answer.
    pub is_one_on_time: bool,
}

/// The barrier that a run is asking.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    /// Its place in the plan.
    pub barrier: usize,
    /// Whether the answers are known, and are wanted again from anybody but their signers.
    pub is_repeat: bool,
    /// In the order of their chunks.
    pub wanted: Vec<Want>,
}

impl Seat {
    /// `query` is the encoding of the combiner's.
    fn new(
        assignment: &Assignment,
        combiner: &Combiner,
        query: &[u8],
        chunk: u32,
        state: State,
    ) -> Self {
        let request = assignment.inputs[chunk as usize].as_ref().map(|_| {
            let request = assignment.request(chunk, combiner.query());
            let digest = Digest::of(&request.to_bytes_with(query));
            (Arc::new(request), digest)
        });
        Self { request, state }
    }

    fn asks(&self, request: Digest) -> bool {
        self.request.as_ref().is_some_and(|(_, digest)| *digest == request)
    }

    pub fn answered(&self) -> Option<&Answered> {
        if let State::Answered(answered) = &self.state { Some(answered) } else { None }
    }
}

impl Run {
    /// What is wanted of the workers now. Between barriers nothing is, unless blame asks ahead.
    pub fn question(&self) -> Option<Question> {
        let Some(Barrier { combiner, seats, is_repeat, .. }) = &self.barrier else {
            return self.question_ahead();
        };
        let want = |(chunk, seat): (u32, &Seat)| match (&seat.state, &seat.request) {
            (State::Wanted, &Some((_, request))) => {
                let repeated = self.passed.get(combiner.barrier());
                let signer = repeated.map(|passed| passed.entry[chunk as usize].signer());
                Some(Want { chunk, request, signer: signer.unwrap_or(self.holder(chunk)) })
            }
            _ => None,
        };
        let wanted = (0..).zip(seats).filter_map(want).collect();
        Some(Question { barrier: combiner.barrier(), is_repeat: *is_repeat, wanted })
    }

    /// Who has the chunk's state or its next reply. A signer that was passed over is not waited for again.
    pub(super) fn holder(&self, chunk: u32) -> Option<Address> {
        let signer = self.signers[chunk as usize];
        let stand_in = self.stand_ins.get(&chunk).filter(|(silent, _)| signer == Some(*silent));
        stand_in.map(|&(_, stand_in)| stand_in).or(signer)
    }

    /// The open barrier, and what it asks of this chunk.
    pub fn request(&self, chunk: u32) -> Option<(usize, &Arc<Request>)> {
        let Some(Barrier { combiner, seats, .. }) = &self.barrier else {
            return Some((0, self.ahead.as_ref()?.request(chunk)?));
        };
        Some((combiner.barrier(), &seats.get(chunk as usize)?.request.as_ref()?.0))
    }

    /// Takes a reply to a request that was made at `barrier`, however long ago. Returns whether
    /// the request was still wanted.
    pub fn replied(&mut self, barrier: usize, chunk: u32, reply: Reply, rivals: Rivals) -> bool {
        if let Some(held) = self.ahead.as_mut().and_then(|it| it.place_for(chunk, &reply)) {
            *held = Some((reply, rivals));
            return true;
        }
        let seat = self.barrier.as_ref().map(|open| (open, &open.seats[chunk as usize]));
        let wants_it =
            |seat: &Seat| matches!(seat.state, State::Wanted) && seat.asks(reply.request());
        let Some((open, _)) = seat.filter(|(_, seat)| wants_it(seat)) else {
            self.compare(barrier, chunk, reply);
            return false;
        };
        let (combiner, barrier) = (&open.combiner, open.combiner.barrier());
        let earlier = self.passed.get(barrier).map(|passed| &passed.entry[chunk as usize]);
        let earlier = earlier.and_then(|answered| answered.reply.clone());
        let pin = self.journal.passed.get(barrier).map(|(pins, _)| pins[chunk as usize]);
        let lost =
            self.journal.lost_replies(chunk, reply.request()).next().filter(|_| pin.is_some());
        let is_convicts = lost.is_some_and(|it| self.convicts.contains(&it.worker));
        // Once the challenges must change anyway, a convict's other lies are not worth a replay each.
        let pin = pin.filter(|_| !(open.is_spoiled && is_convicts));
        let is_plausible = self.is_share(combiner, chunk, &reply)
            && pin.is_none_or(|pin| pin == ShortDigest::of(reply.answer()));
        let is_own_check = earlier.as_ref().is_some_and(|first| first.worker() == reply.worker());
        if self.set_aside.contains(&reply.worker()) || is_own_check {
            self.has_news = true;
        } else if is_plausible {
            // A lost answer that comes back is still its first signer's, to be paid or blamed for.
            let first = lost.filter(|_| !is_convicts && earlier.is_none());
            let (kept, late) = match first.and_then(|it| it.reply_like(&reply)) {
                Some(first) => (first, self.journal.late(barrier, chunk).to_vec()),
                None => (reply.clone(), rivals.late),
            };
            let is_stand_in = kept.worker() != reply.worker();
            match is_stand_in {
                true => self.stand_ins.insert(chunk, (kept.worker(), reply.worker())),
                false => self.stand_ins.remove(&chunk),
            };
            if open.is_repeat || is_stand_in {
                self.repeats(barrier, chunk, reply);
            }
            self.fill(chunk, Answered { reply: Some(kept), computed: None, late });
        } else if earlier.as_ref().is_some_and(|first| self.on_trial.contains(&first.worker())) {
            // One false reply convicts, and the signer of the first answer is being judged already.
            self.give_up(chunk);
        } else if rivals.is_one_on_time && earlier.is_none() {
            // Identities are free, so junk must not take a request from a worker that is on time.
            let (request, _) = open.seats[chunk as usize].request.clone().expect("it was asked");
            let computation = self.settle(request, vec![self.testimony(combiner, chunk, &reply)]);
            self.outputs.push_back(Output::ComputeLater(computation));
        } else {
            let doubted = self.testimony(combiner, chunk, &reply);
            self.doubt(chunk, earlier.iter().map(Into::into).chain([doubted]).collect());
        }
        true
    }

    /// The workers cannot answer this chunk's request, so the run does without them.
    pub fn give_up(&mut self, chunk: u32) {
        let Some(open) = &self.barrier else { return };
        let Seat { request: Some(_), state: State::Wanted } = open.seats[chunk as usize] else {
            return;
        };
        match self.passed.get(open.combiner.barrier()) {
            Some(repeated) => self.fill(chunk, repeated.entry[chunk as usize].clone()),
            None => self.doubt(chunk, Vec::new()),
        }
    }

    /// The worker has been convicted, in this run or another. What it has answered at the open
    /// barrier is asked again, rather than spend an attempt on it. So is what the last attempt
    /// has left of it for later barriers.
    pub fn evict(&mut self, convict: Address) {
        self.set_aside.insert(convict);
        self.convicts.insert(convict);
        for seat in self.barrier.iter_mut().flat_map(|open| &mut open.seats) {
            let is_its_word = |it: &Answered| it.computed.is_none() && it.signer() == Some(convict);
            if seat.answered().is_some_and(is_its_word) {
                (seat.state, self.has_news) = (State::Wanted, true);
            }
        }
    }

    /// Takes no more replies of this worker, whose trial in another run has to wait.
    pub fn suspend(&mut self, worker: Address) {
        self.has_news |= self.set_aside.insert(worker);
    }

    /// That trial is over.
    pub fn reinstate(&mut self, worker: Address) {
        if !self.on_trial.contains(&worker) {
            self.end_trial(worker);
        }
    }

    /// The workers cannot get this chunk's inputs, or say so. If the coordinator cannot either, the
    /// job fails.
    pub fn check_inputs(&mut self, chunk: u32) {
        if let Some((_, request)) = self.request(chunk) {
            let computation = self.computation(Kind::Read(request.clone()));
            self.outputs.push_back(Output::ComputeLater(computation));
        }
    }

    fn end_trial(&mut self, worker: Address) {
        self.on_trial.remove(&worker);
        if !self.convicts.contains(&worker) {
            self.set_aside.remove(&worker);
        }
        self.has_news = true;
    }

    pub(super) fn open(&mut self, combiner: Arc<Combiner>, is_repeat: bool) {
        let query = combiner.query().to_bytes();
        let mut known = self.journal.known(combiner.barrier(), &query, &self.convicts);
        // What the coordinator computed needs no repeating.
        for answered in known.iter_mut().filter(|_| is_repeat) {
            answered.take_if(|answered| answered.computed.is_none());
        }
        known.resize(self.assignment.chunks() as usize, None);
        let seat = |(chunk, known): (u32, Option<Answered>)| {
            let state = known.map_or(State::Wanted, State::Answered);
            Seat::new(&self.assignment, &combiner, &query, chunk, state)
        };
        let seats: Vec<Seat> = (0..).zip(known).map(seat).collect();
        // Whoever signed a lost reply still has it, if it is there.
        for (chunk, (seat, signer)) in (0..).zip(seats.iter().zip(&mut self.signers)) {
            if let (Some((_, request)), None) = (&seat.request, seat.answered()) {
                let lost = self.journal.lost_replies(chunk, *request).next();
                *signer = lost.map(|it| it.worker).or(*signer);
            }
        }
        self.barrier = Some(Barrier { combiner, seats, is_repeat, is_spoiled: false });
        self.has_news = true;
        self.close_if_answered();
    }

    pub(super) fn inputs_arrived(&mut self, chunk: u32) {
        if let Some(Barrier { combiner, seats, .. }) = &mut self.barrier {
            let query = combiner.query().to_bytes();
            seats[chunk as usize] =
                Seat::new(&self.assignment, combiner, &query, chunk, State::Wanted);
            self.has_news = true;
        }
    }

    /// Takes the true answer to a request that was doubted.
    pub(super) fn settled(&mut self, request: &Request, replies: Vec<Testimony>, truth: Bytes) {
        let (chunk, digest, mut truthful) = (request.place.chunk, request.digest(), Vec::new());
        for testimony in replies {
            self.end_trial(testimony.worker);
            match testimony.reply(&truth) {
                Some(reply) => truthful.push(reply),
                None => self.evict(testimony.worker),
            }
        }
        // If its barrier has passed with a lie in it, the proof will fail and blame will rewind.
        let open = self.barrier.as_ref().filter(|open| open.seats[chunk as usize].asks(digest));
        let Some(barrier) = open.map(|open| open.combiner.barrier()) else { return };
        let taken = open.and_then(|open| open.seats[chunk as usize].answered()?.reply.clone());
        let repeated = self.passed.get(barrier).map(|passed| &passed.entry[chunk as usize]);
        if let Some(first) = repeated.filter(|first| *first.answer() != truth) {
            let liar = first.signer();
            truthful.into_iter().for_each(|reply| self.repeats(barrier, chunk, reply));
            self.barrier = None;
            return self.repeat_ended(liar);
        }
        // A true reply that came meanwhile keeps its pay.
        let reply = taken.filter(|it| *it.answer() == truth).or(truthful.into_iter().next());
        let pin = self.journal.passed.get(barrier).map(|(pins, _)| pins[chunk as usize]);
        if let Some(open) = &mut self.barrier {
            open.is_spoiled |= pin.is_some_and(|pin| pin != ShortDigest::of(&truth));
        }
        self.fill(chunk, Answered { reply, computed: Some(truth), late: Vec::new() });
    }

    /// Hands on a barrier that has all its answers.
    pub(super) fn close_if_answered(&mut self) {
        // Answers come roughly in the order of their chunks, so this search is short from the back.
        let is_answered =
            |open: &mut Barrier| open.seats.iter().rev().all(|s| s.answered().is_some());
        let closed = self.barrier.take_if(|open| self.is_acknowledged && is_answered(open));
        let Some(Barrier { combiner, seats, is_repeat, .. }) = closed else { return };
        if is_repeat {
            return self.repeat_ended(None);
        }
        let entry: Vec<_> = seats.iter().filter_map(Seat::answered).cloned().collect();
        for (signer, answered) in self.signers.iter_mut().zip(&entry) {
            *signer = answered.signer().or(*signer);
        }
        let is_last = combiner.barrier() + 1 == self.assignment.plan.barriers().len();
        let summed = is_last.then(|| Passed::with_sums(&self.assignment, &self.passed));
        let entry = Arc::new(entry);
        self.closed = Some((combiner.barrier(), entry.clone()));
        self.compute(Kind::Combine(Passed { combiner, entry }, summed));
    }

    fn fill(&mut self, chunk: u32, answered: Answered) {
        let open = self.barrier.as_mut().expect("the chunk's barrier is open");
        open.seats[chunk as usize].state = State::Answered(answered);
        self.close_if_answered();
    }

    fn doubt(&mut self, chunk: u32, replies: Vec<Testimony>) {
        let open = self.barrier.as_mut().expect("the chunk's barrier is open");
        let seat = &mut open.seats[chunk as usize];
        seat.state = State::Doubted;
        let (request, _) = seat.request.clone().expect("it was asked");
        let computation = self.settle(request, replies);
        self.outputs.push_back(Output::Compute(computation));
    }

    /// Checks a reply that came second against the answer that was taken.
    fn compare(&mut self, barrier: usize, chunk: u32, reply: Reply) {
        let open = self.barrier.as_ref().filter(|open| open.combiner.barrier() == barrier);
        let (combiner, taken) = match (self.passed.get(barrier), open) {
            (Some(passed), _) => (&passed.combiner, Some(&passed.entry[chunk as usize])),
            (None, Some(open)) => (&open.combiner, open.seats[chunk as usize].answered()),
            (None, None) => return,
        };
        let Some(taken) = taken.filter(|taken| taken.answer() != reply.answer()) else { return };
        let request = self.assignment.request(chunk, combiner.query());
        let is_same_request = request.digest() == reply.request();
        let second = self.testimony(combiner, chunk, &reply);
        let replies: Vec<_> = taken.reply.iter().map(Into::into).chain([second]).collect();
        if is_same_request && !replies.iter().any(|reply| self.is_judged(reply)) {
            let computation = self.settle(Arc::new(request), replies);
            self.outputs.push_back(Output::ComputeLater(computation));
        }
    }

    /// One false reply convicts, so a worker is judged for one request at a time.
    fn is_judged(&self, reply: &Testimony) -> bool {
        self.set_aside.contains(&reply.worker) || self.on_trial.contains(&reply.worker)
    }

    fn is_share(&self, asked: &Combiner, chunk: u32, reply: &Reply) -> bool {
        let place = asked.array().place(chunk);
        Answer::is_share(place, asked.layout(), asked.query(), reply.answer())
    }

    /// What is kept of a reply until it is judged.
    fn testimony(&self, asked: &Combiner, chunk: u32, reply: &Reply) -> Testimony {
        let is_kept = reply.answer().len() <= JUNK_KEPT_BYTES || self.is_share(asked, chunk, reply);
        if is_kept { reply.into() } else { Testimony::from(reply).brief() }
    }

    /// Only the newest reply's signer is set aside, or a liar could unseat whom it contradicts.
    /// Lost replies to the request are judged too.
    fn settle(&mut self, request: Arc<Request>, replies: Vec<Testimony>) -> Computation {
        self.set_aside.extend(replies.last().map(|it| it.worker));
        let lost = self.journal.lost_replies(request.place.chunk, request.digest());
        let replies: Vec<_> = lost.cloned().chain(replies).collect();
        self.on_trial.extend(replies.iter().map(|it| it.worker));
        self.has_news = true;
        self.computation(Kind::Settle(request, replies))
    }
}
