//! A circuit cut and sliced wholly in memory, for the tests of this crate and of those above it.

use std::sync::{Arc, Mutex};

use rayon::prelude::*;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_circuit::{Circuit, Digest, Witness};
use shardproof_verifier::{Fr, Proof};

use crate::localize::{check_together, has_true_wires, split_opening};
use crate::{
    Answer, Basis, Carried, Check, Chunk, Combiner, CutKey, Examination, History, Input, InputKind,
    Inputs, Place, Plan, Progress, Query, Refusal, Schedule, Scheme, Setup, Shard, Share, cut_keys,
    diagnose, log_rows, slice_in_order,
};

/// The inputs of every chunk, on the insecure setup of seed 1. It panics if anything is amiss.
#[derive(Clone)]
pub struct Fixture {
    pub key: Arc<CutKey>,
    pub public: Vec<Fr>,
    pub shards: Vec<Vec<u8>>,
    pub bases: Vec<Vec<u8>>,
    pub slices: Vec<Vec<u8>>,
}

impl Fixture {
    /// Under PST.
    pub fn new(circuit: &Circuit, witness: &Witness, log_chunk: u8) -> Self {
        Self::under(Scheme::Pst, circuit, witness, log_chunk)
    }

    pub fn under(scheme: Scheme, circuit: &Circuit, witness: &Witness, log_chunk: u8) -> Self {
        let file = tempfile::NamedTempFile::new().unwrap();
        let setup = Setup::insecure(scheme, file.path(), log_rows(circuit), 1, |_| ()).unwrap();
        let inputs = Mutex::new(std::collections::BTreeMap::new());
        let keep = |chunk, shard: &[u8], basis: &[u8]| {
            inputs.lock().unwrap().insert(chunk, (shard.to_vec(), basis.to_vec()));
            Ok(())
        };
        let key = Arc::new(cut_keys(&setup, circuit, log_chunk, keep).unwrap());
        let (shards, bases) = inputs.into_inner().unwrap().into_values().unzip();
        Self { key, public: Vec::new(), shards, bases, slices: Vec::new() }.with_witness(witness)
    }

    /// One batch of a generated circuit of seed 1, under PST.
    pub fn generated(kind: Kind, gates: u64, batch: u64, log_chunk: u8) -> Self {
        Self::generated_under(Scheme::Pst, kind, gates, batch, log_chunk)
    }

    pub fn generated_under(
        scheme: Scheme,
        kind: Kind,
        gates: u64,
        batch: u64,
        log_chunk: u8,
    ) -> Self {
        let (folder, generator) =
            (tempfile::tempdir().unwrap(), Generator::new(kind, gates, 1).unwrap());
        let circuit = generator.write_circuit(folder.path().join("circuit")).unwrap();
        let witness = generator.write_witness(batch, folder.path().join("wtns")).unwrap();
        Self::under(scheme, &circuit, &witness, log_chunk)
    }

    /// The same circuit with another statement.
    pub fn with_witness(self, witness: &Witness) -> Self {
        let shards: Vec<_> = self.shards.iter().map(|s| Shard::from_bytes(s).unwrap()).collect();
        let slices = slice_in_order(&shards, witness, &mut Carried::default()).unwrap();
        let public = witness.public(self.key.verifying.public_inputs as u32).unwrap();
        Self { public, slices, ..self }
    }

    pub fn chunk(&self, chunk: u32) -> Chunk {
        let shard = Arc::new(Shard::from_bytes(&self.shards[chunk as usize]).unwrap());
        Chunk::new(self.key.place(chunk), shard, &self.slices[chunk as usize]).unwrap()
    }

    pub fn basis(&self, chunk: u32) -> Basis {
        Basis::from_bytes(self.key.scheme(), self.key.place(chunk), &self.bases[chunk as usize])
            .unwrap()
    }

    /// The bytes of a chunk's inputs, in order.
    pub fn inputs(&self, chunk: u32) -> [(InputKind, &[u8]); 3] {
        let [shard, basis, slice] =
            [&self.shards, &self.bases, &self.slices].map(|all| &all[chunk as usize][..]);
        [(InputKind::Shard, shard), (InputKind::Basis, basis), (InputKind::Slice, slice)]
    }

    pub fn combiner(&self, schedule: Schedule) -> Combiner {
        let plan = Plan::with_schedule(&self.key, schedule);
        Combiner::new(self.key.clone(), self.public.clone(), &plan)
    }

    /// Every chunk that the first pass of the diagnosis would have replayed, and why.
    pub fn localize(&self, history: History) -> Vec<(u32, Check)> {
        let examine = |(chunk, examination)| match examination {
            Examination::Replay(check) => Some((chunk, check)),
            Examination::Test(test) => {
                (!test.passes(self.inputs(chunk)).unwrap()).then_some((chunk, Check::Evaluation))
            }
        };
        let first = diagnose(&self.key, history).passes.swap_remove(0);
        let mut found: Vec<_> = first.into_par_iter().filter_map(examine).collect();
        found.sort_by_key(|(chunk, _)| *chunk);
        found
    }

    /// Runs one attempt. `tamper` may change each honest answer before it is absorbed.
    pub fn attempt(
        &self,
        schedule: Schedule,
        tamper: impl Fn(u32, &Query, &mut Answer) + Sync,
    ) -> (Proof, History) {
        let load = |chunk| (chunk, self.chunk(chunk), self.basis(chunk));
        let mut chunks: Vec<_> = (0..self.shards.len() as u32).into_par_iter().map(load).collect();
        let mut combiner = self.combiner(schedule);
        let mut history = Vec::new();
        loop {
            let query = combiner.query().clone();
            let ask = |(number, chunk, basis): &mut (u32, Chunk, Basis)| {
                let mut answer = chunk.answer(&query, Some(basis));
                tamper(*number, &query, &mut answer);
                answer
            };
            let answers: Vec<_> = chunks.par_iter_mut().map(ask).collect();
            let progress = combiner.absorb(&answers);
            history.push((query, answers));
            match progress {
                Progress::Next(next) => combiner = next,
                Progress::Done(proof) => return (proof, history),
            }
        }
    }
}

/// A list of any shard, basis and slice.
pub fn inputs(digests: [Digest; 3]) -> Inputs {
    let list = InputKind::ALL.iter().zip(digests).map(|(&kind, digest)| Input { kind, digest });
    Inputs::new(list.collect()).unwrap()
}

/// The checks of the first pass for one chunk alone, to measure what they cost.
pub fn check_chunk(key: &CutKey, own: &[(&Query, &Answer)], truth: &mut Chunk) -> bool {
    check_together(key, &[(truth.place().chunk, own.to_vec())])[0].is_none()
        && matches!(split_opening(own).0, [.., (query, table)] if has_true_wires(query, table, truth))
}

/// The helper column's part of the answer to a query of the opening, before it is weighted, from a
/// chunk's shard, slice and basis.
pub fn open_helper(
    scheme: Scheme,
    place: Place,
    [shard, slice, basis]: [&[u8]; 3],
    query: &Query,
) -> Result<Share, Refusal> {
    let Query::Open { wiring, r, stage, .. } = query else { return Err(Refusal::MalformedQuery) };
    let mut chunk = Chunk::new(place, Arc::new(Shard::from_bytes(shard)?), slice)?;
    let basis = Basis::from_bytes(scheme, place, basis).ok();
    stage.answer(place, chunk.helper(wiring)?.to_vec(), r, basis.as_ref())
}
