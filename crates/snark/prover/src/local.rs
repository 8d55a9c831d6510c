//! Proving on one machine, from a folder of keys that serves any number of chunks.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use shardproof_circuit::{Circuit, Error, Failure, Result, Witness};
use shardproof_digest::Digest;
use shardproof_verifier::{Fr, Layout, Stacking, VerifiedProof, VerifyingKey, verify};

use crate::cutter::{cut, log_rows};
use crate::scratch::{Gathered, Sliced};
use crate::slicer::first_broken_constraint;
use crate::{
    AfterBarrier, Answer, Array, Basis, Carried, Chunk, ChunksMade, Combiner, InputKind, Query,
    Schedule, Setup, Shard, SliceError, choose_stacking, limits, narrowed, slice_in_order,
};

const VERIFYING_KEY: &str = "verifying.key";
const CIRCUIT: &str = "circuit";
const SETUP: &str = "setup";
/// The cut that key generation works in. The keys do not depend on it.
const KEYGEN_LOG_CHUNK: u8 = 15;
/// What a narrow row takes while its chunk is kept, and how many are kept unless a caller says otherwise.
const ROW_BYTES: u64 = 400;
const USUAL_KEPT_ROWS: u64 = 1 << 20;

/// A verifying key, its circuit, and as much of the setup as that circuit reads.
#[derive(Clone, Debug)]
pub struct Keys {
    /// All that a verifier needs.
    pub verifying: VerifyingKey,
    /// What witnesses are sliced against.
    pub circuit: Circuit,
    /// About so much memory keeps chunks between barriers. Each of the others takes twice the CPU or more.
    pub kept_bytes: u64,
    setup: Setup,
}

/// Why there is no proof.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum ProveError {
    /// Witnesses are counted from 0.
    #[error("witness {number}: {error}")]
    Witness { number: usize, error: SliceError },
    #[error(transparent)]
    Other(#[from] Error),
}

/// A proof, its statement, and how much a tenant would have sent for it.
pub struct Proved {
    /// The proof, which has been checked.
    pub verified: VerifiedProof,
    /// The inputs of each witness.
    pub public: Vec<Vec<Fr>>,
    /// The length of all the slices.
    pub slice_bytes: u64,
}

impl Keys {
    /// Writes the keys into `folder`, unless that has others. They have `2^log_slots`
    /// [slots](Setup::log_slots). `progress` is told of each run of the circuit's rows done.
    pub fn generate(
        setup: &Setup,
        circuit: &Circuit,
        log_slots: u8,
        folder: impl AsRef<Path>,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Self> {
        circuit.check_gates()?;
        let log_chunk = narrowed(KEYGEN_LOG_CHUNK, circuit.relation().alone());
        let report = |_, kind, _: &[u8]| {
            if kind == InputKind::Shard {
                progress(1 << log_chunk);
            }
            Ok(())
        };
        let key =
            ChunksMade::default().cut_keys(setup, circuit, log_slots, log_chunk, report)?.verifying;
        // Files are renamed into place, since the inputs may be the very files being replaced.
        let folder = folder.as_ref();
        fs::create_dir_all(folder)?;
        let draft = tempfile::tempdir_in(folder)?;
        circuit.write_to(draft.path().join(CIRCUIT))?;
        setup.write_for(key.log_entries(), draft.path().join(SETUP))?;
        fs::write(draft.path().join(VERIFYING_KEY), key.to_bytes())?;
        let turn = File::open(folder)?;
        turn.lock()?;
        check_free(folder, draft.path())?;
        for name in [CIRCUIT, SETUP, VERIFYING_KEY] {
            File::open(draft.path().join(name))?.sync_all()?;
            fs::rename(draft.path().join(name), folder.join(name))?;
        }
        turn.sync_all()?;
        Self::open(folder)
    }

    /// Reads a folder of keys, and checks that they belong together.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        let folder = folder.as_ref();
        let verifying = VerifyingKey::from_bytes(&fs::read(folder.join(VERIFYING_KEY))?)
            .map_err(|error| Error::Malformed(format!("{VERIFYING_KEY}: {error}")))?;
        let (circuit, setup) =
            (Circuit::open(folder.join(CIRCUIT))?, Setup::open(folder.join(SETUP))?);
        if [log_rows(&circuit), setup.log_rows()] != [verifying.log_rows, verifying.log_entries()]
            || setup.opening_key(verifying.log_entries()) != verifying.opening
        {
            return Err(mismatch("their sizes or setups differ"));
        }
        Ok(Self { verifying, circuit, kept_bytes: ROW_BYTES * USUAL_KEPT_ROWS, setup })
    }

    /// How a proof about so many witnesses is stacked.
    pub fn stacking(&self, witnesses: usize) -> Result<Stacking> {
        let (key, most) = (&self.verifying, self.verifying.max_witnesses());
        choose_stacking(&key.relation, key.log_slots, witnesses).ok_or_else(|| {
            Error::Malformed(format!(
                "a proof for this circuit has 1 to {most} witnesses: `keygen --witnesses` sets the most"
            ))
        })
    }

    /// The columns of a proof about so many witnesses, and the largest chunk that it can be made in.
    pub fn layout(&self, witnesses: usize) -> Result<(Layout, u8)> {
        let stacking = self.stacking(witnesses)?;
        let layout =
            self.verifying.layout(stacking.width.into()).expect("it was chosen for this key");
        let largest = limits::max_rows(layout).ilog2() as u8 - stacking.log_lanes;
        Ok((layout, self.verifying.log_rows.min(largest)))
    }

    /// Proves in chunks of `2^log_chunk` rows, which `schedule` must fit, and verifies the proof.
    /// `progress` is told of each chunk sliced, and of each chunk's answer at each barrier.
    ///
    /// The first chunks stay in memory, at least one for each thread. The others wait in a
    /// temporary file, and are taken up afresh at each step, as a worker does when it takes over.
    pub fn prove(
        &self,
        witnesses: &[Witness],
        log_chunk: u8,
        schedule: Schedule,
        progress: impl Fn(u64) + Sync,
    ) -> std::result::Result<Proved, ProveError> {
        let stacking = self.stacking(witnesses.len())?;
        let sliced = self.slice(witnesses, log_chunk, &progress)?;
        let array = Array::new(&self.verifying, log_chunk, sliced.ranges(), stacking);
        let inputs = Inputs { array, sliced, bases: Gathered::new(&self.setup, array)? };
        let statements =
            witnesses.iter().map(|witness| witness.public(self.circuit.public_inputs()));
        let statements = statements.collect::<Result<Vec<_>>>()?;
        let public = statements.concat();
        let combining = self.setup.combining_key(self.verifying.log_entries(), log_chunk)?;
        let mut combiner = Combiner::start(&self.verifying, combining, array, &public, schedule);

        let (threads, count) = (rayon::current_num_threads(), array.chunks() as usize);
        let narrow_rows = (self.kept_bytes / ROW_BYTES).max(1);
        let kept_rows = 1 << narrowed(narrow_rows.ilog2() as u8, array.layout());
        let keeps = threads.max(kept_rows >> (log_chunk + stacking.log_lanes)).min(count);
        let mut kept: Vec<Loaded> = (0..keeps).map(|_| Loaded::default()).collect();
        let proof = loop {
            let mut answers = Vec::with_capacity(count);
            let ask = |chunk: usize, loaded: &mut Loaded| {
                self.ask(&inputs, chunk as u32, loaded, combiner.query()).inspect(|_| progress(1))
            };
            let warm = kept.par_iter_mut().enumerate().map(|(chunk, kept)| ask(chunk, kept));
            answers.extend(warm.collect::<Result<Vec<_>>>()?);
            for start in (keeps..count).step_by(threads) {
                let wave = (start..count.min(start + threads)).into_par_iter();
                let cold = wave.map(|chunk| ask(chunk, &mut Loaded::default()));
                answers.extend(cold.collect::<Result<Vec<_>>>()?);
            }
            match combiner.absorb(&answers) {
                AfterBarrier::Next(next) => combiner = next,
                AfterBarrier::Done(proof) => break proof,
            }
        };
        let verified = verify(&self.verifying, &public, &proof).map_err(mismatch)?;
        Ok(Proved { verified, public: statements, slice_bytes: inputs.sliced.slice_bytes })
    }

    /// Rows are not in the order of an R1CS's constraints, so this reads the whole circuit to find
    /// the failure that comes from the file's first broken constraint. `None` if no gate fails, or
    /// if the circuit is not from an R1CS.
    pub fn first_broken_constraint(
        &self,
        witness: &Witness,
    ) -> std::result::Result<Option<Failure>, SliceError> {
        let (mut carried, mut first) = (Carried::default(), None);
        if self.circuit.source_constraint(0, 0)?.is_none() {
            return Ok(self.circuit.first_broken_kept(witness)?);
        }
        cut(&self.circuit, KEYGEN_LOG_CHUNK, |_, shards| {
            for shard in shards {
                let sources = self
                    .circuit
                    .source_constraints(shard.first_row..shard.number(shard.rows() as u32))?;
                carried.absorb(&shard, witness)?;
                let own = first_broken_constraint(&shard, witness, &carried, &sources)?;
                first = first.take().into_iter().chain(own).min_by_key(|(source, _)| *source);
            }
            std::result::Result::<_, SliceError>::Ok(())
        })?;
        Ok(first.map(|(_, failure)| failure))
    }

    fn slice(
        &self,
        witnesses: &[Witness],
        log_chunk: u8,
        progress: impl Fn(u64),
    ) -> std::result::Result<Sliced, ProveError> {
        let mut inputs = Sliced::new(witnesses.len()).map_err(Error::Io)?;
        let mut carried = vec![Carried::default(); witnesses.len()];
        cut(&self.circuit, log_chunk, |_, shards| {
            let slice = |(number, (witness, carried))| {
                slice_in_order(&shards, witness, carried)
                    .map_err(|error| ProveError::Witness { number, error })
            };
            let slices: Vec<_> =
                witnesses.par_iter().zip(&mut carried).enumerate().map(slice).collect();
            let slices = slices.into_iter().collect::<std::result::Result<Vec<_>, _>>()?;
            inputs.append(&shards, &slices).map_err(Error::Io)?;
            progress(shards.len() as u64);
            std::result::Result::<_, ProveError>::Ok(())
        })?;
        Ok(inputs)
    }

    fn ask(
        &self,
        Inputs { array, sliced, bases }: &Inputs,
        chunk: u32,
        loaded: &mut Loaded,
        query: &Query,
    ) -> Result<Answer> {
        let place = array.place(chunk);
        if query.has_msm() && loaded.basis.is_none() {
            loaded.basis = Some(match bases {
                Some(bases) => self.setup.decode_basis(place, &bases.read(place)?)?,
                None => self.setup.basis(place)?,
            });
        }
        let chunk = match &mut loaded.chunk {
            Some(chunk) => chunk,
            absent => {
                let pieces = sliced.read(*array, chunk)?;
                let shard = Shard::from_bytes(&pieces[0]).map_err(mismatch)?;
                let chunk = Chunk::new(place, Arc::new(shard), &pieces[1..]);
                absent.insert(chunk.map_err(mismatch)?)
            }
        };
        match chunk.answer(query, loaded.basis.as_ref()) {
            Answer::Refusal(refusal) => Err(mismatch(refusal)),
            answer => Ok(answer),
        }
    }
}

struct Inputs {
    array: Array,
    sliced: Sliced,
    bases: Option<Gathered>,
}

#[derive(Default)]
struct Loaded {
    chunk: Option<Chunk>,
    basis: Option<Basis>,
}

/// A repeated command finds its own files there. A damaged one cannot be told from somebody else's.
fn check_free(folder: &Path, draft: &Path) -> Result<()> {
    for name in [VERIFYING_KEY, CIRCUIT, SETUP] {
        let (old, new) = (folder.join(name), draft.join(name));
        if old.exists() && Digest::of_files([&old])? != Digest::of_files([&new])? {
            let old = old.display();
            let reason =
                format!("{old} is another, and may be in use: remove it or choose another folder");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, reason).into());
        }
    }
    Ok(())
}

fn mismatch(reason: impl std::fmt::Display) -> Error {
    Error::Malformed(format!("the key files do not belong together ({reason}): run keygen again"))
}
