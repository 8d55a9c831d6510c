//! Decoded inputs, kept between requests. Losing any of them costs time and changes no answer.
//!
//! Decoding a chunk's keys costs a twentieth of its work, and they are half of its memory. So keys
//! that no chunk is using give way when others must be decoded, unless they keep being wanted.
//!
//! A run asks for its chunks in turn at every barrier. If they do not all fit, the one that was used
//! longest ago is the one that is needed next, so the one that was used last gives way instead.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use shardproof_digest::Digest;
use shardproof_protocol::{Id, Request, Workbench};
use shardproof_prover::{Basis, Chunk, InputKind, Inputs, Place, Scheme, Shard, work_bytes};

use super::accepted::Accepted;
use super::weighed::Weighed;

/// Keys are regular if this many of the worker's last `RUNS_RECALLED` runs used them.
const REGULAR: usize = 3;
const RUNS_RECALLED: usize = 32;

/// Each name holds all that its part was made from. Were a chunk named by its job alone, a
/// coordinator could ask again with another slice, and have a false answer signed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Name {
    Shard(Digest),
    /// With the first lane's digest, and then one of all the lanes'.
    Basis(Digest, Digest, Scheme, Place),
    /// `inputs` is one digest of those that the chunk is made from.
    Chunk {
        run: Id,
        scheme: Scheme,
        place: Place,
        inputs: Digest,
    },
}

enum Part {
    Shard(Arc<Shard>),
    Basis(Arc<Basis>),
    Chunk(Box<Chunk>, Inputs),
}

pub(super) struct Memory {
    parts: Weighed<Name, Part>,
    limit: u64,
    /// The keys that each of the last runs used, the oldest first.
    runs: VecDeque<(Id, BTreeSet<Digest>)>,
    /// Counts requests.
    clock: u64,
    /// When each chunk of a live run was last asked for, whether or not it is kept.
    asked: HashMap<Name, u64>,
    /// When the latest request's chunk was asked for before that, if it was.
    last_round: Option<u64>,
}

impl Memory {
    pub fn new(limit: u64) -> Self {
        let (runs, clock, asked, last_round) = Default::default();
        Self { parts: Weighed::new(), limit, runs, clock, asked, last_round }
    }

    /// What answering it takes, with all that it would be lent.
    pub fn price(&self, accepted: &Accepted, threads: u32) -> u64 {
        let request @ Request { place, query, inputs, .. } = &*accepted.request;
        let shard = match self.parts.peek(&shard_of(request)) {
            Some(Part::Shard(shard)) => Ok(&**shard),
            _ => Err(accepted.bytes_of(inputs.digest(InputKind::Shard))),
        };
        let witnesses = inputs.among(&[InputKind::Slice]).count();
        work_bytes(*place, query, witnesses, threads, accepted.input_bytes(), shard)
    }

    /// Keeps only what leaves so much of the limit to the requests in hand.
    pub fn make_room(&mut self, in_hand: u64) {
        while self.parts.bytes() > self.limit.saturating_sub(in_hand)
            && let Some(name) = self.least_needed()
        {
            self.parts.remove(&name);
        }
    }

    /// A key that no chunk uses goes first. Then a basis, which is quick to decode and which few
    /// steps read. Then a chunk that a whole round has passed over, and only then the latest.
    fn least_needed(&self) -> Option<Name> {
        let (names, in_use) = (|| self.parts.iter().map(|(name, _)| name), self.keys_in_use());
        let chunks = || names().filter(|name| matches!(name, Name::Chunk { .. }));
        let is_idle = |name: &Name| matches!(name, Name::Shard(key) | Name::Basis(key, ..) if !in_use.contains(key));
        let is_passed_over =
            |name: &Name| self.last_round.is_none_or(|round| self.asked.get(name) < Some(&round));
        (names().find(is_idle))
            .or_else(|| names().rfind(|name| matches!(name, Name::Basis(..))))
            .or_else(|| chunks().next().filter(is_passed_over))
            .or_else(|| chunks().next_back())
    }

    /// Whatever is decoded already for `request`. Keys are shared, since another job's step on the
    /// same chunk may run meanwhile.
    pub fn lend(&mut self, request: &Request) -> Workbench {
        let mut bench = Workbench::default();
        let name = chunk_of(request);
        self.clock += 1;
        self.last_round = self.asked.insert(name, self.clock);
        if let Some(Part::Chunk(chunk, _)) = self.parts.remove(&name) {
            bench.chunk = Some(*chunk);
        }
        if let Some(Part::Shard(shard)) = self.parts.get(&shard_of(request)) {
            bench.shard = Some(shard.clone());
        }
        if let Some(Part::Basis(basis)) = self.parts.get(&basis_of(request)) {
            bench.basis = Some(basis.clone());
        }
        self.recall(request);
        if (bench.chunk.is_none() && bench.shard.is_none())
            || (bench.basis.is_none() && request.query.reads().contains(&InputKind::Basis))
        {
            self.drop_idle_keys();
        }
        bench
    }

    fn recall(&mut self, Request { job, inputs, .. }: &Request) {
        let keys = inputs.keys();
        match self.runs.iter_mut().find(|(run, _)| *run == job.run) {
            Some((_, used)) => used.extend(keys),
            None => self.runs.push_back((job.run, keys.collect())),
        }
        if self.runs.len() > RUNS_RECALLED {
            self.runs.pop_front();
        }
    }

    fn keys_in_use(&self) -> BTreeSet<Digest> {
        let in_use = self.parts.iter().filter_map(|(_, part)| match part {
            Part::Chunk(_, inputs) => Some(inputs.keys()),
            _ => None,
        });
        in_use.flatten().collect()
    }

    fn drop_idle_keys(&mut self) {
        let in_use = self.keys_in_use();
        let uses = |key| self.runs.iter().filter(|(_, used)| used.contains(&key)).count();
        self.parts.remove_if(|name, _| match name {
            Name::Shard(key) | Name::Basis(key, ..) => {
                !in_use.contains(&key) && uses(key) < REGULAR
            }
            Name::Chunk { .. } => false,
        });
    }

    pub fn take_back(&mut self, request: &Request, mut bench: Workbench) {
        if let Some(chunk) = bench.chunk.take() {
            let bytes = (chunk.memory_bytes() + size_of::<Chunk>()) as u64;
            self.parts.insert(
                chunk_of(request),
                bytes,
                Part::Chunk(Box::new(chunk), request.inputs.clone()),
            );
        }
        if let Some(part) = bench.basis {
            self.parts.insert(basis_of(request), part.memory_bytes() as u64, Part::Basis(part));
        }
        if let Some(part) = bench.shard {
            self.parts.insert(shard_of(request), part.memory_bytes() as u64, Part::Shard(part));
        }
    }

    pub fn release(&mut self, released: Id) {
        let is_released = |name| matches!(name, Name::Chunk { run, .. } if run == released);
        self.parts.remove_if(|name, _| is_released(name));
        self.asked.retain(|&name, _| !is_released(name));
    }

    pub fn chunks(&self) -> impl Iterator<Item = (Id, u32)> {
        self.parts.iter().filter_map(|(name, _)| match name {
            Name::Chunk { run, place, .. } => Some((run, place.chunk)),
            _ => None,
        })
    }
}

fn shard_of(request: &Request) -> Name {
    Name::Shard(request.inputs.digest(InputKind::Shard))
}

fn basis_of(request: &Request) -> Name {
    let Request { inputs, scheme, place, .. } = request;
    let lanes = Vec::from_iter(inputs.among(&[InputKind::Basis]).flat_map(|it| it.digest.0));
    Name::Basis(inputs.digest(InputKind::Basis), Digest::of(&lanes), *scheme, place.of_basis())
}

fn chunk_of(Request { job, scheme, place, inputs, .. }: &Request) -> Name {
    let digests: Vec<_> = inputs.among(InputKind::OF_CHUNK).map(|input| input.digest.0).collect();
    let inputs = Digest::of(digests.as_flattened());
    Name::Chunk { run: job.run, scheme: *scheme, place: *place, inputs }
}

#[cfg(test)]
mod tests {
    use shardproof_circuit::generate::Kind;
    use shardproof_prover::{Schedule, fixture::Fixture};

    use super::*;
    use crate::fixture::request;

    /// Serves runs one after another, each with its chunks. Returns how often keys were decoded, and
    /// the most chunks whose keys were held together.
    fn serve(runs: impl IntoIterator<Item = Vec<u32>>) -> (usize, usize) {
        let (cut, mut memory) = (Fixture::generated(Kind::Random, 128, 0, 4), Memory::new(1 << 30));
        let (mut decoded, mut most) = (0, 0);
        let first = cut.combiner(Schedule::single(4));
        for (chunks, run) in runs.into_iter().zip(0..) {
            let run = Id([run; 16]);
            for chunk in chunks {
                let mut request = request(&cut, chunk, first.query().clone());
                request.job.run = run;
                let mut bench = memory.lend(&request);
                decoded += usize::from(bench.basis.is_none());
                bench.basis = Some(Arc::new(cut.basis(chunk)));
                bench.shard = Shard::from_bytes(&cut.shards[chunk as usize]).ok().map(Arc::new);
                bench.chunk = Some(cut.chunk(chunk));
                memory.take_back(&request, bench);
                let held = memory.parts.iter().filter(|(name, _)| matches!(name, Name::Basis(..)));
                most = most.max(held.count());
            }
            memory.release(run);
        }
        (decoded, most)
    }

    #[test]
    fn keys_that_were_used_in_passing_make_room() {
        assert_eq!(serve((0..16).map(|run| vec![run % 8])), (16, 1));
        assert_eq!(serve((1..8).map(|hedge| vec![0, hedge])), (8, 2));
    }

    /// Asks for so many chunks of each run in turn, with room for six. Returns how many were built each time.
    fn builds(barriers: &[(u8, u32)]) -> Vec<usize> {
        let cut = Fixture::generated(Kind::Random, 128, 0, 4);
        let (state, first) = (cut.chunk(0), cut.combiner(Schedule::single(4)));
        let bytes = (state.memory_bytes() + size_of::<Chunk>()) as u64;
        let mut memory = Memory::new(6 * bytes);
        let mut is_built = |run, chunk| {
            let mut request = request(&cut, chunk, first.query().clone());
            request.job.run = Id([run; 16]);
            let mut bench = memory.lend(&request);
            memory.make_room(bytes);
            let is_built = bench.chunk.replace(state.clone()).is_none();
            memory.take_back(&request, bench);
            assert!(memory.parts.bytes() <= memory.limit);
            is_built
        };
        barriers
            .iter()
            .map(|&(run, chunks)| (0..chunks).filter(|&it| is_built(run, it)).count())
            .collect()
    }

    #[test]
    fn only_the_chunks_that_do_not_fit_are_built_again() {
        let built = builds(&[(1, 8); 10]);
        assert!(built[1..].iter().all(|&count| count <= 3), "{built:?}");
    }

    #[test]
    fn the_chunks_of_a_run_that_stands_still_give_way() {
        assert_eq!(builds(&[(1, 5), (2, 6), (2, 6), (1, 5), (1, 5), (1, 5)])[5], 0);
    }

    #[test]
    fn keys_that_keep_coming_back_stay() {
        assert_eq!(serve(vec![vec![0, 1, 2]; 40]), (3, 3));
        assert_eq!(serve((0..96).map(|run| vec![run % 8])), (8 * REGULAR, 8));
    }
}
