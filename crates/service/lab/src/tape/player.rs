//! The part of a rogue that answers from a tape, or records one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::{Id, Request, Source, Workbench, WrongInput};
use shardproof_worker::{Action, Event, Item, Task, Work};

use super::trace::Trace;
use super::{Note, Stage, Tape, Times, Waits, times};
use crate::process::thread_cpu;
use crate::rogue::Encode;

/// How the workers of a process use a tape. `shardproof-lab taped` gives these.
#[derive(clap::Args)]
#[command(next_help_heading = "A tape")]
pub struct Playback {
    /// Answer from the tape in this folder. Without --batch-core-s, add to it what it lacks.
    #[arg(long)]
    tape: Option<PathBuf>,
    /// Answers take so long that a batch's add up to this.
    #[arg(long, requires = "tape")]
    batch_core_s: Option<f64>,
    /// A key that is on the tape is not fetched, but takes as long as on such a link.
    #[arg(long, default_value_t = f64::INFINITY)]
    link_mbit_s: f64,
    /// Write what became of each request to a file in this folder.
    #[arg(long, requires = "tape")]
    trace: Option<PathBuf>,
}

/// What the players of a process share.
pub struct Deck {
    tape: Tape,
    /// Absent while the tape is recorded.
    times: Option<Times>,
    link_mbit_s: f64,
    trace: Option<Trace>,
}

impl Playback {
    /// `None` if no tape was named.
    pub fn open(self) -> Result<Option<Arc<Deck>>> {
        let Some(tape) = self.tape.as_deref().map(Tape::open).transpose()? else { return Ok(None) };
        let times = self.batch_core_s.map(|seconds| Times::read(&tape, seconds)).transpose()?;
        let trace = self.trace.as_deref().map(Trace::create).transpose()?;
        Ok(Some(Arc::new(Deck { tape, times, link_mbit_s: self.link_mbit_s, trace })))
    }
}

/// One worker's.
pub(crate) struct Player {
    deck: Arc<Deck>,
    /// The chunks whose state a real worker would have.
    chunks: BTreeSet<(Id, u32)>,
    /// What each taped answer in hand would have taken.
    playing: BTreeMap<Digest, Duration>,
    /// Requests whose true answers were not on the tape, until they are noted.
    missing: BTreeSet<Digest>,
    /// Inputs that are only said to be fetched, each with when it will have come.
    arriving: Vec<(Duration, Item)>,
    unwritten: BTreeSet<Item>,
    link_free_at: Duration,
    /// When the latest slice of each run came, and the latest key.
    arrived: BTreeMap<Option<Id>, Duration>,
    lag: Duration,
}

impl Player {
    pub fn new(deck: Arc<Deck>) -> Self {
        let (chunks, playing, missing, arriving, unwritten, link_free_at, arrived, lag) =
            Default::default();
        Self { deck, chunks, playing, missing, arriving, unwritten, link_free_at, arrived, lag }
    }

    /// Whether the action is only pretended, and must not reach the shell.
    pub fn takes_over(&mut self, now: Duration, action: &Action) -> bool {
        match action {
            Action::Fetch { item, source } => self.pretends(now, *item, source),
            Action::Delete(item) => self.unwritten.remove(item),
            _ => false,
        }
    }

    /// A slice that did not come inside its order is really fetched, since the service pays for that.
    /// Writing the others to a disk would be most of a hive's work.
    fn pretends(&mut self, now: Duration, item: Item, source: &Source) -> bool {
        let due = match item {
            Item::Slice(..) if source.key.is_empty() => now,
            Item::Key(key) if self.deck.tape.input_file(key).exists() => {
                let seconds = source.bytes as f64 / (self.deck.link_mbit_s * 125e3);
                self.link_free_at = self.link_free_at.max(now) + Duration::from_secs_f64(seconds);
                self.link_free_at
            }
            _ => return false,
        };
        self.arriving.push((due, item));
        self.unwritten.insert(item);
        true
    }

    pub fn arrivals(&mut self, now: Duration) -> Vec<Event> {
        let due = self.arriving.extract_if(.., |(due, _)| *due <= now);
        due.map(|(_, item)| Event::Fetched { item, stored: true }).collect()
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.arriving.iter().map(|(due, _)| *due).min()
    }

    /// The worker's earliest timer was for `due`.
    pub fn woken(&mut self, now: Duration, due: Option<Duration>) {
        self.lag = due.and_then(|due| now.checked_sub(due)).unwrap_or(self.lag);
    }

    pub fn fetched(&mut self, now: Duration, item: Item) {
        let run = if let Item::Slice(run, _) = item { Some(run) } else { None };
        self.arrived.insert(run, now);
    }

    pub fn release(&mut self, run: Id) {
        self.chunks.retain(|(of, _)| *of != run);
        self.arrived.remove(&Some(run));
        self.deck.trace.iter().for_each(Trace::flush);
    }

    /// Has the task sign the taped answer at once. A lie, and an answer that is missing, are computed.
    pub fn rig(&mut self, digest: Digest, task: &mut Task, lie: Option<Encode>) {
        let (deck, request) = (self.deck.clone(), task.request());
        let has_chunk = !self.chunks.insert((request.job.run, request.place.chunk));
        if let Some(lie) = lie {
            // The leader's replay mends a lie, so nobody else is asked for that answer.
            let lie = |deck: &Deck, work: &mut Work| match deck.times {
                None => deck.compute(work).and_then(|_| lie(work)),
                Some(_) => lie(work),
            };
            return task.sign_instead(move |work| deck.with_inputs(work, |work| lie(&deck, work)));
        }
        let Some(answer) = deck.tape.answer(request) else {
            self.missing.insert(digest);
            return task
                .sign_instead(move |work| deck.with_inputs(work, |work| deck.compute(work)));
        };
        let took = deck.times.as_ref().map(|all| all.of(times::Task::of(request, has_chunk)));
        self.playing.insert(digest, took.unwrap_or_default());
        task.sign_instead(|_| Ok(answer));
    }

    /// What the task would have taken, if it was played.
    pub fn played(&mut self, request: Digest) -> Option<Duration> {
        self.playing.remove(&request)
    }

    /// The reply is ready, and will be held back by `distance` and by `straggling`.
    pub fn note(
        &mut self,
        (digest, request): (Digest, &Request),
        [assigned, started, now]: [Duration; 3],
        [distance, straggling]: [Duration; 2],
    ) {
        let was_missing = self.missing.remove(&digest);
        let Some(trace) = &self.deck.trace else { return };
        let arrivals = [None, Some(request.job.run)].map(|run| self.arrived.get(&run).copied());
        let ready =
            arrivals.into_iter().flatten().filter(|&at| at <= started).fold(assigned, Ord::max);
        let seconds = |from: Duration, to: Duration| to.saturating_sub(from).as_secs_f32();
        trace.write(&Note {
            tenant: request.job.tenant.clone(),
            batch: request.job.batch,
            chunk: request.place.chunk,
            stage: Stage::of(request),
            asked: (UNIX_EPOCH.elapsed().unwrap_or_default() + assigned - now).as_secs_f64(),
            waits: Waits {
                inputs: seconds(assigned, ready),
                queue: seconds(ready, started),
                computing: seconds(started, now),
                distance: distance.as_secs_f32(),
                straggling: straggling.as_secs_f32(),
            },
            was_missing,
            lag: self.lag.as_secs_f32(),
        });
    }
}

impl Deck {
    /// Inputs come from the tape. One that had to be fetched goes onto it.
    fn with_inputs<T>(&self, work: &mut Work, encode: impl FnOnce(&mut Work) -> T) -> T {
        let fetched = work.read;
        let keep = |digest, bytes: &Bytes| {
            self.tape
                .write(&self.tape.input_file(digest), bytes)
                .expect("there is room for the tape")
        };
        let read = &|digest| {
            self.tape.input(digest).or_else(|| fetched(digest).inspect(|bytes| keep(digest, bytes)))
        };
        encode(&mut Work { request: work.request, bench: work.bench, read })
    }

    fn compute(&self, work: &mut Work) -> Result<Bytes, WrongInput> {
        if self.times.is_some() {
            return Ok(work.truth()?.to_bytes().into());
        }
        let (answer, request) = (self.timed(work)?, work.request);
        if request.job.batch == 0 && !Stage::of(request).is_first() {
            let Workbench { shard, basis, .. } = &*work.bench;
            let bench = &mut Workbench { shard: shard.clone(), basis: basis.clone(), chunk: None };
            self.timed(&mut Work { request, bench, read: work.read })?;
        }
        let file = self.tape.answer_file(request);
        self.tape.write(&file, &answer).expect("there is room for the tape");
        Ok(answer.into())
    }

    /// By this thread's CPU, so that a busy machine makes the same tape.
    fn timed(&self, work: &mut Work) -> Result<Vec<u8>, WrongInput> {
        let (task, start) =
            (times::Task::of(work.request, work.bench.chunk.is_some()), thread_cpu());
        let answer = work.truth()?.to_bytes();
        task.record(&self.tape, thread_cpu() - start).expect("there is room for the tape");
        Ok(answer)
    }
}
