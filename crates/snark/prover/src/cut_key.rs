//! What a coordinator keeps of a circuit: a kilobyte for each chunk.

use shardproof_circuit::{Digest, KeptConstraints};
use shardproof_verifier::encoding::{Reader, write_g1};
use shardproof_verifier::{DecodeError, G1Affine, Layout, Relation, VerifyingKey};

use crate::commitment::CombiningKey;
use crate::derivation::Derivation;
use crate::{Input, InputKind, Inputs, Place, Scheme, limits, packing};

const MAGIC: [u8; 8] = *b"SPcutky3";
/// Beside its columns: a row's kind, its point of the basis, and its share of headers.
const KEY_BYTES_A_ROW: u64 = 72;
/// A relation of this size counts as a header.
const HEADER_BYTES: u64 = 256;

/// The key of a circuit that is cut into chunks of `2^log_chunk` rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CutKey {
    /// The same for every cut.
    pub verifying: VerifyingKey,
    /// A chunk has `2^log_chunk` rows.
    pub log_chunk: u8,
    /// Before padding.
    pub gates: u64,
    /// The number of values in a .wtns file.
    pub witness_len: u32,
    /// The chunks that hold gates. The others answer zero to everything, and are never asked.
    pub chunks: Vec<ChunkKey>,
    /// For joining the chunks' shares of an opening.
    pub combining: CombiningKey,
}

/// The names of one chunk's inputs, and its share of the verifying key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkKey {
    /// Names the chunk's rows of the circuit.
    pub shard: Digest,
    /// Names the chunk's part of the setup.
    pub basis: Digest,
    /// The shard's length.
    pub shard_bytes: u64,
    /// The basis's length.
    pub basis_bytes: u64,
    /// The shard's [`last_variable`](crate::Shard::last_variable).
    pub last_variable: u32,
    /// Commitments to its rows of the fixed columns.
    pub fixed: Vec<G1Affine>,
}

impl CutKey {
    /// The most that all the stored keys of a circuit of so many gates can take, in at most so many
    /// chunks: each row may have fixed values and variables of its own, and each shard has the relation.
    pub fn max_key_bytes(relation: &Relation, gates: u64, chunks: u64) -> u64 {
        let (columns, rows) = (relation.columns(), gates.next_power_of_two());
        let repeated = (relation.to_bytes().len() as u64).saturating_sub(HEADER_BYTES);
        let solutions = 2 * relation.gates().len().min(columns.cells());
        let steps = solutions * Derivation::MAX_SOLUTION_BYTES;
        let sources = 4 * relation.gates().len();
        (KEY_BYTES_A_ROW + (32 * columns.fixed + 12 * columns.cells() + steps + sources) as u64)
            * rows
            + repeated * chunks.min(rows)
            + KeptConstraints::max_bytes(relation, gates)
    }

    /// The same for this cut.
    pub fn max_bytes(&self) -> u64 {
        Self::max_key_bytes(&self.verifying.relation, self.gates, self.chunks.len() as u64)
    }

    /// The most witnesses that a batch can have with this cut. It is at least 1.
    pub fn max_witnesses(&self) -> usize {
        let rows = self.gates.min(1 << self.log_chunk);
        self.verifying.relation.layouts().take_while(|&layout| limits::holds(layout, rows)).count()
    }

    /// The columns of a proof about so many witnesses.
    ///
    /// # Panics
    /// If there are none, or more than the relation allows.
    pub fn layout(&self, witnesses: usize) -> Layout {
        self.verifying
            .layout(witnesses)
            .expect("a batch's witnesses are counted when it is accepted")
    }

    /// That of the setup that it was made from.
    pub fn scheme(&self) -> Scheme {
        self.combining.scheme()
    }

    /// The inputs of a chunk whose parts of the witnesses have these digests.
    pub fn inputs(&self, chunk: u32, slices: impl IntoIterator<Item = Digest>) -> Inputs {
        let keys = self.chunks[chunk as usize].keys().map(|(key, _)| key);
        let slices = slices.into_iter().map(|digest| Input { kind: InputKind::Slice, digest });
        Inputs::new(keys.chain(slices).collect()).expect("a chunk has its keys and 1 to 64 slices")
    }

    /// Which rows that chunk holds.
    pub fn place(&self, chunk: u32) -> Place {
        Place { log_rows: self.verifying.log_rows, log_chunk: self.log_chunk, chunk }
    }

    /// No slice that a chunk of this cut accepts is longer.
    pub fn max_slice_bytes(&self) -> u64 {
        packing::max_bytes((self.layout(1).wires().len() as u64) << self.log_chunk)
    }

    /// The most that all the slices of one witness can take.
    pub fn max_witness_bytes(&self) -> u64 {
        self.chunks.len() as u64 * self.max_slice_bytes()
    }

    /// The form in which it is stored.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = [&MAGIC[..], &[self.verifying.log_rows, self.log_chunk]].concat();
        out.extend(self.gates.to_be_bytes());
        out.extend(self.witness_len.to_be_bytes());
        let verifying = self.verifying.to_bytes();
        out.extend((verifying.len() as u32).to_be_bytes());
        out.extend(verifying);
        for chunk in &self.chunks {
            out.extend([chunk.shard.0, chunk.basis.0].as_flattened());
            out.extend([chunk.shard_bytes, chunk.basis_bytes].map(u64::to_be_bytes).as_flattened());
            out.extend(chunk.last_variable.to_be_bytes());
            chunk.fixed.iter().for_each(|point| write_g1(&mut out, point));
        }
        self.combining.write(&mut out);
        out
    }

    /// Accepts what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        if reader.bytes() != Ok(MAGIC) {
            return Err(DecodeError::NotAKey);
        }
        let [log_rows, log_chunk] = reader.bytes()?;
        let gates = u64::from_be_bytes(reader.bytes()?);
        let witness_len = u32::from_be_bytes(reader.bytes()?);
        if !(Place { log_rows, log_chunk, chunk: 0 }.exists()
            && (1..=1 << log_rows).contains(&gates))
        {
            return Err(DecodeError::Header("size"));
        }
        let length = u32::from_be_bytes(reader.bytes()?) as usize;
        let (verifying, rest) =
            reader.rest().split_at_checked(length).ok_or(DecodeError::Truncated)?;
        let (verifying, mut reader) = (VerifyingKey::from_bytes(verifying)?, Reader::new(rest));
        if verifying.log_rows != log_rows {
            return Err(DecodeError::Header("number of rows"));
        }
        let (count, fixed) = (gates.div_ceil(1 << log_chunk) as usize, verifying.fixed.len());
        let chunks = reader.list(count, |from| ChunkKey::read(from, fixed))?;
        let combining = CombiningKey::read(&mut reader, &verifying.opening, log_rows, log_chunk)?;
        reader.finish()?;
        Ok(Self { verifying, log_chunk, gates, witness_len, chunks, combining })
    }
}

impl ChunkKey {
    /// Those of the chunk's inputs that are keys, in order, each with its size in bytes.
    pub fn keys(&self) -> impl Iterator<Item = (Input, u64)> + use<> {
        let shard = Input { kind: InputKind::Shard, digest: self.shard };
        let basis = Input { kind: InputKind::Basis, digest: self.basis };
        [(shard, self.shard_bytes), (basis, self.basis_bytes)].into_iter()
    }

    fn read(from: &mut Reader, fixed: usize) -> Result<Self, DecodeError> {
        Ok(Self {
            shard: Digest(from.bytes()?),
            basis: Digest(from.bytes()?),
            shard_bytes: u64::from_be_bytes(from.bytes()?),
            basis_bytes: u64::from_be_bytes(from.bytes()?),
            last_variable: u32::from_be_bytes(from.bytes()?),
            fixed: from.list(fixed, Reader::g1)?,
        })
    }
}
