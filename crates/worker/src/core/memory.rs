//! Decoded inputs, kept between requests. Losing any of them costs time and changes no answer.

use std::sync::Arc;

use shardproof_circuit::Digest;
use shardproof_protocol::{Id, Inputs, Request, Workbench};
use shardproof_prover::{Basis, Chunk, Place, Shard};

use super::weighed::Weighed;

/// Each name holds all that its part was made from. Were a chunk named by its job alone, a
/// coordinator could ask again with another slice, and have a false answer signed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Name {
    Shard(Digest),
    Basis(Digest),
    Chunk { run: Id, place: Place, shard: Digest, slice: Digest },
}

enum Part {
    Shard(Arc<Shard>),
    Basis(Arc<Basis>),
    Chunk(Box<Chunk>),
}

pub(super) struct Memory {
    parts: Weighed<Name, Part>,
    limit: u64,
}

impl Memory {
    pub fn new(limit: u64) -> Self {
        Self { parts: Weighed::new(), limit }
    }

    /// Takes out whatever is decoded already for `request`.
    pub fn lend(&mut self, request: &Request) -> Workbench {
        let inputs = request.inputs;
        let mut bench = Workbench::default();
        for name in [Name::Shard(inputs.shard), Name::Basis(inputs.basis), chunk_of(request)] {
            match self.parts.remove(&name) {
                Some(Part::Shard(shard)) => bench.shard = Some(shard),
                Some(Part::Basis(basis)) => bench.basis = Some(basis),
                Some(Part::Chunk(chunk)) => bench.chunk = Some(*chunk),
                None => {}
            }
        }
        bench
    }

    /// A chunk keeps its shard alive, so it goes in first, to be evicted first.
    pub fn take_back(&mut self, request: &Request, mut bench: Workbench) {
        if let Some(chunk) = bench.chunk.take() {
            let bytes = (chunk.memory_bytes() + size_of::<Chunk>()) as u64;
            self.parts.insert(chunk_of(request), bytes, Part::Chunk(Box::new(chunk)));
        }
        let Inputs { shard, basis, .. } = request.inputs;
        if let Some(part) = bench.basis {
            self.parts.insert(Name::Basis(basis), part.memory_bytes() as u64, Part::Basis(part));
        }
        if let Some(part) = bench.shard {
            self.parts.insert(Name::Shard(shard), part.memory_bytes() as u64, Part::Shard(part));
        }
        self.parts.shrink_to(self.limit);
    }

    pub fn release(&mut self, released: Id) {
        self.parts.remove_if(|name, _| matches!(name, Name::Chunk { run, .. } if run == released));
    }

    pub fn chunks(&self) -> impl Iterator<Item = (Id, u32)> {
        self.parts.iter().filter_map(|(name, _)| match name {
            Name::Chunk { run, place, .. } => Some((run, place.chunk)),
            _ => None,
        })
    }
}

fn chunk_of(Request { job, place, inputs, .. }: &Request) -> Name {
    Name::Chunk { run: job.run, place: *place, shard: inputs.shard, slice: inputs.slice }
}
