//! Proving on one machine, from a folder of keys that serves any number of chunks.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use shardproof_circuit::{Circuit, Error, Result, Witness};
use shardproof_verifier::{VerifiedProof, VerifyingKey, verify};

use crate::cutter::{cut, log_rows};
use crate::{
    Answer, Basis, Carried, Chunk, Combiner, Place, Progress, Query, Schedule, Setup, Shard,
    SliceError, cut_keys, slice_in_order,
};

const VERIFYING_KEY: &str = "verifying.key";
const CIRCUIT: &str = "circuit";
const SETUP: &str = "setup";
/// The cut that key generation works in. The keys do not depend on it.
const KEYGEN_LOG_CHUNK: u8 = 15;

/// A verifying key, its circuit, and as much of the setup as that circuit reads.
#[derive(Clone, Debug)]
pub struct Keys {
    pub verifying: VerifyingKey,
    pub circuit: Circuit,
    setup: Setup,
}

impl Keys {
    /// Writes the keys into `folder`. `progress` is told of each run of rows done.
    pub fn generate(
        setup: &Setup,
        circuit: &Circuit,
        folder: impl AsRef<Path>,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Self> {
        circuit.check_gates()?;
        let report = |_, _: &[u8], _: &[u8]| {
            progress(1 << KEYGEN_LOG_CHUNK);
            Ok(())
        };
        let key = cut_keys(setup, circuit, KEYGEN_LOG_CHUNK, report)?.verifying;
        // Files are renamed into place, since the inputs may be the very files being replaced.
        let folder = folder.as_ref();
        fs::create_dir_all(folder)?;
        let draft = tempfile::tempdir_in(folder)?;
        circuit.write_to(draft.path().join(CIRCUIT))?;
        setup.write_for(key.log_rows, draft.path().join(SETUP))?;
        fs::write(draft.path().join(VERIFYING_KEY), key.to_bytes())?;
        for name in [CIRCUIT, SETUP, VERIFYING_KEY] {
            fs::rename(draft.path().join(name), folder.join(name))?;
        }
        Self::open(folder)
    }

    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        let folder = folder.as_ref();
        let verifying = VerifyingKey::from_bytes(&fs::read(folder.join(VERIFYING_KEY))?)
            .map_err(|error| Error::Malformed(format!("{VERIFYING_KEY}: {error}")))?;
        let (circuit, setup) =
            (Circuit::open(folder.join(CIRCUIT))?, Setup::open(folder.join(SETUP))?);
        if [log_rows(&circuit), setup.log_rows()] != [verifying.log_rows; 2]
            || setup.opening_key(verifying.log_rows) != verifying.opening
        {
            return Err(mismatch("their sizes or setups differ"));
        }
        Ok(Self { verifying, circuit, setup })
    }

    /// Proves in chunks of `2^log_chunk` rows, which `schedule` must fit, and verifies the proof.
    /// `progress` is told of each chunk sliced, and of each chunk's answer at each barrier.
    ///
    /// Each thread keeps one chunk in memory and works on one more. The others wait in a temporary
    /// file, and are taken up afresh at each step, as a worker does when it takes over.
    pub fn prove(
        &self,
        witness: &Witness,
        log_chunk: u8,
        schedule: Schedule,
        progress: impl Fn(u64) + Sync,
    ) -> std::result::Result<VerifiedProof, SliceError> {
        let inputs = self.slice(witness, log_chunk, &progress)?;
        let (log_rows, count) = (self.verifying.log_rows, inputs.ends.len() / 2);
        let public = witness.public(self.circuit.public_inputs())?;
        let combining = self.setup.combining_key(log_rows, log_chunk)?;
        let mut combiner = Combiner::start(&self.verifying, combining, count, &public, schedule);

        let threads = rayon::current_num_threads();
        let mut kept: Vec<Loaded> = (0..threads).map(|_| Loaded::default()).collect();
        let proof = loop {
            let mut answers = Vec::with_capacity(count);
            let ask = |chunk: usize, loaded: &mut Loaded| {
                let place = Place { log_rows, log_chunk, chunk: chunk as u32 };
                self.ask(&inputs, place, loaded, combiner.query()).inspect(|_| progress(1))
            };
            for start in (0..count).step_by(threads) {
                let wave = (start..count).into_par_iter().zip(&mut kept).map(|(chunk, kept)| {
                    if start == 0 { ask(chunk, kept) } else { ask(chunk, &mut Loaded::default()) }
                });
                answers.extend(wave.collect::<Result<Vec<_>>>()?);
            }
            match combiner.absorb(&answers) {
                Progress::Next(next) => combiner = next,
                Progress::Done(proof) => break proof,
            }
        };
        Ok(verify(&self.verifying, &public, &proof).map_err(mismatch)?)
    }

    fn slice(
        &self,
        witness: &Witness,
        log_chunk: u8,
        progress: impl Fn(u64),
    ) -> std::result::Result<Scratch, SliceError> {
        let mut inputs = Scratch { file: tempfile::tempfile().map_err(Error::Io)?, ends: vec![0] };
        let mut carried = Carried::default();
        cut(&self.circuit, log_chunk, |_, shards| {
            let slices = slice_in_order(&shards, witness, &mut carried)?;
            inputs.append(&shards, slices).map_err(Error::Io)?;
            progress(shards.len() as u64);
            std::result::Result::<_, SliceError>::Ok(())
        })?;
        Ok(inputs)
    }

    fn ask(
        &self,
        inputs: &Scratch,
        place: Place,
        loaded: &mut Loaded,
        query: &Query,
    ) -> Result<Answer> {
        if query.has_msm() && loaded.basis.is_none() {
            loaded.basis = Some(self.setup.basis(place)?);
        }
        let chunk = match &mut loaded.chunk {
            Some(chunk) => chunk,
            absent => {
                let number = 2 * place.chunk as usize;
                let shard = Shard::from_bytes(&inputs.read(number)?).map_err(mismatch)?;
                let chunk = Chunk::new(place, Arc::new(shard), &inputs.read(number + 1)?);
                absent.insert(chunk.map_err(mismatch)?)
            }
        };
        match chunk.answer(query, loaded.basis.as_ref()) {
            Answer::Refusal(refusal) => Err(mismatch(refusal)),
            answer => Ok(answer),
        }
    }
}

/// Each chunk's shard and then its slice, in a file with no name.
struct Scratch {
    file: File,
    ends: Vec<u64>,
}

impl Scratch {
    fn append(&mut self, shards: &[Shard], slices: Vec<Vec<u8>>) -> io::Result<()> {
        let pairs = shards.par_iter().zip(slices).map(|(shard, slice)| [shard.to_bytes(), slice]);
        for piece in pairs.collect::<Vec<_>>().into_iter().flatten() {
            self.file.write_all(&piece)?;
            self.ends.push(self.file.stream_position()?);
        }
        Ok(())
    }

    fn read(&self, piece: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (self.ends[piece + 1] - self.ends[piece]) as usize];
        self.file.read_exact_at(&mut bytes, self.ends[piece]).map(|()| bytes)
    }
}

#[derive(Default)]
struct Loaded {
    chunk: Option<Chunk>,
    basis: Option<Basis>,
}

fn mismatch(reason: impl std::fmt::Display) -> Error {
    Error::Malformed(format!("the key files do not belong together ({reason}): run keygen again"))
}
