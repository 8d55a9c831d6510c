//! Whether slices are those of a witness, found from the slices alone and with no randomness.
//!
//! A proof holds if each chunk's gates do, and every wired variable has one value in all its chunks
//! and in the statement. This checks just that, so slices that pass it always give a proof.

use std::collections::BTreeSet;

use shardproof_circuit::Witness;
use shardproof_verifier::Fr;

use crate::chunk::values_of;
use crate::packing::Slice;
use crate::{Carried, Shard, SliceError, gates, limits, slice};

/// All the shards of a circuit, for examining one witness at a time.
pub struct Examiner {
    shards: Vec<Shard>,
    /// The rising addresses of the variables that one chunk shares with an earlier one.
    shared: Vec<u32>,
}

impl Examiner {
    /// `None` if a shard is malformed or too large for a chunk, or has a table of lookups.
    pub fn new(shards: &[impl AsRef<[u8]>]) -> Option<Self> {
        let decode = |bytes: &_| {
            let shard = Shard::from_bytes(AsRef::as_ref(bytes)).ok()?;
            let fits = limits::holds(shard.relation.layout(1)?, shard.rows() as u64);
            (fits && shard.relation.table().is_none()).then_some(shard)
        };
        let shards: Vec<_> = shards.iter().map(decode).collect::<Option<_>>()?;
        let variables = shards.iter().flat_map(|shard| &shard.variables);
        let shared = BTreeSet::from_iter(variables.filter(|it| it.first > 0).map(|it| it.address));
        Some(Self { shards, shared: shared.into_iter().collect() })
    }

    /// How many slices a witness has.
    pub fn chunks(&self) -> usize {
        self.shards.len()
    }

    /// About how much memory this holds.
    pub fn memory_bytes(&self) -> usize {
        self.shards.iter().map(Shard::memory_bytes).sum::<usize>() + size_of_val(&self.shared[..])
    }

    /// A witness's slice of each chunk, made on this thread.
    pub fn slices(&self, witness: &Witness) -> Result<Vec<Vec<u8>>, SliceError> {
        let mut carried = Carried::default();
        let next = |shard| {
            carried.absorb(shard, witness)?;
            slice(shard, witness, &carried)
        };
        self.shards.iter().map(next).collect()
    }

    /// Whether these are the slices, by chunk, of a witness with these public inputs.
    pub fn accepts(&self, public: &[Fr], slices: &[impl AsRef<[u8]>]) -> bool {
        let mut seen = vec![None; self.shared.len()];
        let mut fits = |shard: &Shard, bytes: &[u8]| {
            let slice = Slice::from_bytes(bytes, shard.given.len(), shard.derivation.steps.len())?;
            let (values, _) = values_of(shard, &slice)?;
            gates::failures(shard, &values).next().is_none().then_some(())?;
            let mut next = 0;
            for &position in &shard.wired {
                let (address, value) =
                    (shard.variables[position as usize].address, values[position as usize]);
                while self.shared.get(next).is_some_and(|&it| it < address) {
                    next += 1;
                }
                let expected = match public.get(address as usize - 1) {
                    Some(&stated) => stated,
                    None if self.shared.get(next) == Some(&address) => {
                        *seen[next].get_or_insert(value)
                    }
                    None => continue,
                };
                (value == expected).then_some(())?;
            }
            Some(())
        };
        slices.len() == self.shards.len()
            && self.shards.iter().zip(slices).all(|(shard, it)| fits(shard, it.as_ref()).is_some())
    }
}
