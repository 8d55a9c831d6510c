//! What a coordinator keeps of a circuit: a kilobyte for each chunk.

use shardproof_circuit::KeptConstraints;
use shardproof_digest::Digest;
use shardproof_verifier::encoding::{Reader, write_g1};
use shardproof_verifier::{
    DecodeError, G1Affine, Layout, MAX_STACKED_WITNESSES, Relation, Stacking, VerifyingKey,
};

use crate::array::most_log_lanes;
use crate::commitment::CombiningKey;
use crate::derivation::{Derivation, solves_past_powers};
use crate::{Array, Input, InputKind, Inputs, Place, Scheme, choose_stacking, limits, packing};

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
    /// One for each range that holds gates. A proof has so many chunks for each of its groups.
    pub chunks: Vec<ChunkKey>,
    /// For joining the chunks' shares of an opening.
    pub combining: CombiningKey,
}

/// The names of one range's keys, and its share of the verifying key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkKey {
    /// Names the chunk's rows of the circuit.
    pub shard: Digest,
    /// Names its part of the setup in slot 0.
    pub basis: Digest,
    /// The same for each other slot.
    pub later_bases: Vec<Digest>,
    /// The shard's length.
    pub shard_bytes: u64,
    /// Each basis's length.
    pub basis_bytes: u64,
    /// The shard's [`last_variable`](crate::Shard::last_variable).
    pub last_variable: u32,
    /// Commitments to its rows of the fixed columns.
    pub fixed: Vec<G1Affine>,
}

impl CutKey {
    /// The most that all the stored keys of a circuit of so many gates can take for one slot, in at most so many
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
        crate::Cut::of(self).stored_bytes()
    }

    /// The most witnesses that a batch can have with this cut. It is at least 1.
    pub fn max_witnesses(&self) -> usize {
        let (VerifyingKey { relation, log_slots, .. }, rows) =
            (&self.verifying, self.gates.min(1 << self.log_chunk));
        let holds = |&layout: &Layout| {
            limits::holds(layout, rows << most_log_lanes(relation, *log_slots, layout.witnesses()))
        };
        let widths = relation.layouts().take_while(holds).count();
        (widths << log_slots).clamp(1, MAX_STACKED_WITNESSES.into())
    }

    /// How a batch of so many witnesses is stacked.
    ///
    /// # Panics
    /// If there are none, or more than the key allows.
    pub fn stacking(&self, witnesses: usize) -> Stacking {
        choose_stacking(&self.verifying.relation, self.verifying.log_slots, witnesses)
            .expect("a batch's witnesses are counted when it is accepted")
    }

    /// The chunks of a batch with a stacking that the key allows.
    pub fn array(&self, stacking: Stacking) -> Array {
        Array::new(&self.verifying, self.log_chunk, self.chunks.len() as u32, stacking)
    }

    /// The columns of a batch of so many witnesses, which must have a [stacking](Self::stacking).
    pub fn layout(&self, witnesses: usize) -> Layout {
        self.array(self.stacking(witnesses)).layout()
    }

    /// Whether its shards may be [extended](crate::Shard::is_extended).
    pub fn is_extended(&self) -> bool {
        let relation = &self.verifying.relation;
        KeptConstraints::go_with(relation) || solves_past_powers(relation)
    }

    /// That of the setup that it was made from.
    pub fn scheme(&self) -> Scheme {
        self.combining.scheme()
    }

    /// A chunk's shard, and then the basis of each of its lanes, each with its size in bytes.
    pub fn keys_at(&self, place: Place) -> impl Iterator<Item = (Input, u64)> {
        let keys = || self.chunks[place.range() as usize].keys();
        keys()
            .take(1)
            .chain(keys().skip(1 + place.slots().start as usize).take(place.slots().len()))
    }

    /// The inputs of a chunk whose parts of [its witnesses](Array::witnesses) have these digests.
    pub fn inputs_at(&self, place: Place, slices: impl IntoIterator<Item = Digest>) -> Inputs {
        let keys = self.keys_at(place).map(|(key, _)| key);
        let slices = slices.into_iter().map(|digest| Input { kind: InputKind::Slice, digest });
        Inputs::new(keys.chain(slices).collect()).expect("a chunk has its keys and 1 to 64 slices")
    }

    /// The same in a batch that uses one slot.
    pub fn inputs(&self, chunk: u32, slices: impl IntoIterator<Item = Digest>) -> Inputs {
        self.inputs_at(self.place(chunk), slices)
    }

    /// Where that chunk lies in a batch that uses one slot.
    pub fn place(&self, chunk: u32) -> Place {
        self.array(Stacking { witnesses: 1, width: 1, log_lanes: 0 }).place(chunk)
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
            out.extend(chunk.later_bases.iter().flat_map(|basis| basis.0));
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
        if !(Place { log_rows, log_chunk, chunk: 0, stack: None }.exists()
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
        let count = gates.div_ceil(1 << log_chunk) as usize;
        let chunks = reader.list(count, |from| ChunkKey::read(from, &verifying))?;
        let combining = CombiningKey::read(
            &mut reader,
            &verifying.opening,
            verifying.log_entries(),
            log_chunk,
        )?;
        reader.finish()?;
        Ok(Self { verifying, log_chunk, gates, witness_len, chunks, combining })
    }
}

impl ChunkKey {
    /// Its shard, and then its basis in every slot, each with its size in bytes.
    pub fn keys(&self) -> impl Iterator<Item = (Input, u64)> {
        let shard = (Input { kind: InputKind::Shard, digest: self.shard }, self.shard_bytes);
        let basis = |digest| (Input { kind: InputKind::Basis, digest }, self.basis_bytes);
        [shard].into_iter().chain(self.bases().map(basis))
    }

    /// By slot.
    pub fn bases(&self) -> impl Iterator<Item = Digest> {
        [self.basis].into_iter().chain(self.later_bases.iter().copied())
    }

    fn read(from: &mut Reader, key: &VerifyingKey) -> Result<Self, DecodeError> {
        Ok(Self {
            shard: Digest(from.bytes()?),
            basis: Digest(from.bytes()?),
            shard_bytes: u64::from_be_bytes(from.bytes()?),
            basis_bytes: u64::from_be_bytes(from.bytes()?),
            last_variable: u32::from_be_bytes(from.bytes()?),
            fixed: from.list(key.fixed.len(), Reader::g1)?,
            later_bases: from.list((1 << key.log_slots) - 1, |from| from.bytes().map(Digest))?,
        })
    }
}
