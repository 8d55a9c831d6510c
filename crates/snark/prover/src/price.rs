//! What a cut and a batch will cost, known before any of the work is done.
//!
//! Time and memory follow columns, operations, witnesses and chunks as well as rows. A service takes
//! only what is within the limits below, so `docs/performance.md` can state what its processes need.
//! No answer depends on them: the chunk function has limits of its own, which are much wider.

use std::ops::RangeInclusive;

use shardproof_relation::limits::MAX_LOOKUPS;
use shardproof_verifier::encoding::G1_BYTES;
use shardproof_verifier::{
    G1Affine, Layout, MAX_LOG_LANES, MAX_STACKED_WITNESSES, Relation, Stacking,
};

use crate::array::most_log_lanes;
use crate::commitment::{combiner_powers, stride};
use crate::limits::MAX_TABLE_VALUES;
use crate::multilinear::GRAIN;
use crate::{
    CutKey, Footprint, InputKind, Place, Query, RowSize, Shard, Step, choose_stacking, monomials,
    packing,
};

/// The memory of one chunk with all its witnesses, in a replay. A worker needs less.
pub const MAX_CHUNK_BYTES: u64 = 1536 << 20;
/// A slice is held whole, and with the rest of its pack it must fit a tenant's allowance.
pub const MAX_SLICE_BYTES: u64 = 120 << 20;
/// No chunk has more than `2^MAX_LOG_CHUNK` rows.
pub const MAX_LOG_CHUNK: u8 = 20;
/// Of one round of one chunk: a core does so many in a second or two.
const MAX_OPERATIONS: u64 = 1 << 30;
/// The coordinator does some work for each chunk at every barrier.
const MAX_CHUNKS: u64 = 8192;
/// One call names all the slices of a batch, and the leader holds their names.
const MAX_SLICES: u64 = 1 << 15;
/// The leader holds a cut key for good.
const MAX_CUT_KEY_BYTES: u64 = 32 << 20;
/// Of what the replies of one attempt have for each column, in all the chunks.
const MAX_REPLY_BYTES: u64 = 64 << 20;

/// A chunk is charged the registers of so many threads.
const THREADS: u64 = 8;
/// One field element in each lane of the widest kernel.
const REGISTER_BYTES: u64 = 640;
/// The names and sizes of a chunk's keys, in the cut key and again in the scheduler.
const NAME_BYTES: u64 = 256;
/// The same for its basis in one more slot.
const BASIS_NAME_BYTES: u64 = 96;
const POINT_BYTES: u64 = size_of::<G1Affine>() as u64;

/// What one batch costs, at the worst witnesses.
#[derive(Clone, Copy, Debug)]
pub struct Price {
    /// The memory of its dearest chunk.
    pub chunk_bytes: u64,
    /// In one round of one chunk.
    pub operations: u64,
    /// Of all its groups.
    pub chunks: u64,
    /// Of all its witnesses.
    pub slices: u64,
    /// What its replies have for each column, in one attempt.
    pub reply_bytes: u64,
}

/// Something that costs more than a service takes.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{cost} {what}, and the limit is {limit}")]
pub struct Excess {
    what: &'static str,
    cost: u64,
    limit: u64,
}

fn within(cost: u64, limit: u64, what: &'static str) -> Result<(), Excess> {
    if cost <= limit { Ok(()) } else { Err(Excess { what, cost, limit }) }
}

fn within_mib(bytes: u64, limit: u64, what: &'static str) -> Result<(), Excess> {
    within(bytes.div_ceil(1 << 20), limit >> 20, what)
}

impl Price {
    /// For each number of witnesses that the chunk function takes with this cut, from one up.
    pub fn of_batches(key: &CutKey) -> impl Iterator<Item = Self> {
        let (cut, key_bytes) = (Cut::of(key), largest_keys(key));
        (1..=key.max_witnesses())
            .map(move |witnesses| cut.price(key.stacking(witnesses), key_bytes))
    }

    /// The same for one number of witnesses, if the chunk function takes so many.
    pub fn of_batch(key: &CutKey, witnesses: usize) -> Option<Self> {
        let price = || Cut::of(key).price(key.stacking(witnesses), largest_keys(key));
        (1..=key.max_witnesses()).contains(&witnesses).then(price)
    }

    /// A service takes every batch of up to so many witnesses. Each width is priced by the batch
    /// that fills every slot.
    pub fn most_witnesses(key: &CutKey) -> usize {
        let (cut, key_bytes, most) = (Cut::of(key), largest_keys(key), key.max_witnesses());
        let slots = 1 << cut.log_slots;
        let full = (1..=most.div_ceil(slots)).map(|width| most.min(width * slots));
        let is_taken = |&count: &usize| cut.price(key.stacking(count), key_bytes).check().is_ok();
        full.take_while(is_taken).last().unwrap_or(0)
    }

    /// Whether a service takes it.
    pub fn check(&self) -> Result<(), Excess> {
        self.check_chunk().and(self.check_whole())
    }

    fn check_chunk(&self) -> Result<(), Excess> {
        within_mib(self.chunk_bytes, MAX_CHUNK_BYTES, "MiB of memory for one chunk")?;
        within(self.operations, MAX_OPERATIONS, "operations in one round of one chunk")
    }

    fn check_whole(&self) -> Result<(), Excess> {
        within(self.chunks, MAX_CHUNKS, "chunks")?;
        within(self.slices, MAX_SLICES, "slices")?;
        within_mib(self.reply_bytes, MAX_REPLY_BYTES, "MiB of commitments and values in replies")
    }
}

/// The bytes of the largest shard, and of a basis.
fn largest_keys(key: &CutKey) -> [u64; 2] {
    key.chunks.iter().map(|chunk| [chunk.shard_bytes, chunk.basis_bytes]).max().unwrap_or_default()
}

/// A circuit in chunks of one size. Its keys need not exist, so they count at their largest.
#[derive(Clone, Copy)]
pub struct Cut<'a> {
    /// The circuit's.
    pub relation: &'a Relation,
    /// Before padding.
    pub gates: u64,
    /// The key has `2^log_slots` slots.
    pub log_slots: u8,
    /// A chunk has `2^log_chunk` rows in each lane.
    pub log_chunk: u8,
}

impl<'a> Cut<'a> {
    /// That of a key which exists.
    pub fn of(key: &'a CutKey) -> Self {
        Self {
            relation: &key.verifying.relation,
            gates: key.gates,
            log_slots: key.verifying.log_slots,
            log_chunk: key.log_chunk,
        }
    }

    /// The logarithms of the chunk sizes with which a service takes the circuit. If there are none,
    /// what is wrong with the largest chunks that a worker could hold.
    pub fn sizes(
        relation: &'a Relation,
        gates: u64,
        log_slots: u8,
    ) -> Result<RangeInclusive<u8>, Excess> {
        let whole = gates.next_power_of_two().ilog2() as u8;
        let cut = |log_chunk| Self { relation, gates, log_slots, log_chunk };
        let is_light = |&size: &u8| cut(size).check_chunk().is_ok();
        let largest = (0..=whole.min(MAX_LOG_CHUNK)).rfind(is_light).unwrap_or(0);
        cut(largest).check()?;
        let smallest = (0..largest).find(|&size| cut(size).check_whole().is_ok());
        Ok(smallest.unwrap_or(largest)..=largest)
    }

    /// Whether a service takes it, for batches of one witness in each slot at least.
    pub fn check(&self) -> Result<(), Excess> {
        self.check_chunk().and(self.check_whole())
    }

    /// A batch that fills the slots has chunks of `2^log_lanes` lanes.
    pub fn log_lanes(&self) -> u8 {
        most_log_lanes(self.relation, self.log_slots, 1)
    }

    /// Those of one group that hold gates.
    pub fn chunks(&self) -> u64 {
        self.gates.div_ceil(1 << self.log_chunk)
    }

    /// The most that its keys take in the blob store.
    pub fn stored_bytes(&self) -> u64 {
        CutKey::max_key_bytes(self.relation, self.gates, self.chunks())
            + self.later_bases() * self.basis_bytes()
    }

    /// Those of the slots after the first.
    fn later_bases(&self) -> u64 {
        (self.chunks() << self.log_slots) - self.chunks()
    }

    fn log_entries(&self) -> u8 {
        self.gates.next_power_of_two().ilog2() as u8 + self.log_slots
    }

    fn basis_bytes(&self) -> u64 {
        (G1_BYTES as u64) << self.log_chunk.max(stride(self.log_entries()))
    }

    /// The most that its cut key takes in memory, under either scheme.
    pub fn held_bytes(&self) -> u64 {
        let each = NAME_BYTES + POINT_BYTES * (self.relation.alone().key().len() as u64 + 2);
        let powers = match self.log_slots {
            0 => 2 * self.gates.next_power_of_two().isqrt(),
            _ => combiner_powers(self.log_entries()) as u64,
        };
        let relation =
            size_of_val(self.relation.polynomials().nodes()) + 128 * self.relation.gates().len();
        self.chunks() * each
            + self.later_bases() * BASIS_NAME_BYTES
            + POINT_BYTES * powers
            + relation as u64
    }

    /// The most that slicing one chunk of one witness takes to count its lookups.
    pub fn tally_bytes(&self) -> u64 {
        let tuple = self.relation.table().map_or(1, |table| table.tuple.len()) as u64;
        let reads = (self.relation.lookups().len() as u64) << self.log_chunk;
        reads.min(self.gates).min(MAX_TABLE_VALUES / tuple) * (128 + 32 * tuple)
    }

    /// That of a batch of so many witnesses, if the key would have room for them.
    pub fn batch(&self, witnesses: usize) -> Option<Price> {
        let both = CutKey::max_key_bytes(self.relation, 1 << self.log_chunk, 1);
        let key_bytes = [both.saturating_sub(self.basis_bytes()), self.basis_bytes()];
        Some(self.price(choose_stacking(self.relation, self.log_slots, witnesses)?, key_bytes))
    }

    fn full_batch(&self) -> Price {
        let witnesses = usize::from(MAX_STACKED_WITNESSES).min(1 << self.log_slots);
        self.batch(witnesses).expect("a slot has room for a witness")
    }

    fn check_chunk(&self) -> Result<(), Excess> {
        self.full_batch().check_chunk()?;
        within_mib(self.slice_bytes(), MAX_SLICE_BYTES, "MiB in one slice")
    }

    fn check_whole(&self) -> Result<(), Excess> {
        within(self.chunks(), MAX_CHUNKS, "chunks")?;
        within_mib(self.held_bytes(), MAX_CUT_KEY_BYTES, "MiB of the leader's memory for its key")?;
        self.full_batch().check_whole()
    }

    fn slice_bytes(&self) -> u64 {
        packing::max_bytes((self.relation.alone().wires().len() as u64) << self.log_chunk)
    }

    fn price(&self, stacking: Stacking, [shard_bytes, basis_bytes]: [u64; 2]) -> Price {
        let layout =
            stacking.layout(self.relation, self.log_slots).expect("it was chosen for this key");
        let (row, log_lanes) = (RowSize::new(self.relation, layout), stacking.log_lanes);
        let ([key, wires, helpers, operations], slices) =
            (row.parts(), stacking.group_size() as u64);
        let replay = Footprint::replay([self.log_chunk, log_lanes], row, InputKind::ALL);
        let inputs = shard_bytes + (basis_bytes << log_lanes) + slices * self.slice_bytes();
        // A round over lanes multiplies out each monomial at each point, for every other witness.
        let monomials = (log_lanes > 0).then(|| monomials::count(self.relation)).flatten();
        let degree = layout.degree_in_cells();
        let over_lanes = (monomials.unwrap_or(0) * degree * (degree + 1) / 2) as u64 * slices;
        let chunks = self.chunks() * stacking.groups() as u64;
        Price {
            chunk_bytes: replay.memory_bytes(inputs) + THREADS * registers(self.relation, layout),
            operations: operations.max(over_lanes) << self.log_chunk,
            chunks,
            slices: self.chunks() * u64::from(stacking.witnesses),
            reply_bytes: chunks * (32 * key + 96 * wires + 128 * helpers),
        }
    }
}

/// The memory that a worker takes for one request, with the chunk's state and its inputs. Until it
/// has decoded the shard, it knows only the size of that.
pub fn work_bytes(
    place: Place,
    query: &Query,
    witnesses: usize,
    threads: u32,
    input_bytes: u64,
    shard: Result<&Shard, u64>,
) -> u64 {
    let (rows, each) = (1u64 << place.log_chunk.min(32), witnesses as u64);
    let log_lanes = place.log_lanes().min(MAX_LOG_LANES);
    let threads = rows.div_ceil(GRAIN as u64).min(threads.into());
    let known = shard.ok().and_then(|it| Some((it, it.relation.layout(witnesses >> log_lanes)?)));
    let (variables, columns) = match known {
        Some((shard, layout)) => {
            let columns = 96 * layout.helpers().len() + 4 * layout.width();
            (
                shard.variables.len() as u64,
                columns as u64 * rows + threads * registers(&shard.relation, layout),
            )
        }
        // A variable takes 12 bytes of a shard, and a cell 4. Each lookup has a helper for each witness.
        None => {
            let bytes = shard.err().unwrap_or(0).min(MAX_CHUNK_BYTES);
            let helpers =
                if query.step() == Step::Wires { 0 } else { 32 + MAX_LOOKUPS as u64 * each };
            (bytes / 12, each * bytes + (32 * helpers * rows).min(MAX_CHUNK_BYTES * 32 / 80))
        }
    };
    // Each value is held, and decoded before that. An MSM and an opening have room for each row.
    input_bytes
        .saturating_mul(2)
        .saturating_add(64 * each * variables + columns + ((512 * rows) << log_lanes))
}

/// Those of one thread: two for each node, and a grid of eight rows holds three copies of two parts for each column.
fn registers(relation: &Relation, layout: Layout) -> u64 {
    let nodes = layout.witnesses() * relation.polynomials().nodes().len();
    REGISTER_BYTES * (2 * nodes + 48 * layout.width()) as u64
}
