//! Whether slices are those of a witness, found from the slices alone and with no randomness.
//!
//! A proof holds if each chunk's gates do, and every wired variable has one value in all its chunks
//! and in the statement. This checks just that, so slices that pass it always give a proof.

use std::collections::BTreeSet;

use shardproof_verifier::Fr;

use crate::chunk::values_of;
use crate::derivation::across::{Across, Derived};
use crate::packing::Slice;
use crate::{Shard, limits};

/// With fewer witnesses, most of a vector would be empty.
const LEAST_ACROSS: usize = 3;
/// A shard with more variables takes its witnesses one by one, which bounds the memory.
const MAX_ACROSS: usize = 1 << 17;

/// All the shards of a circuit.
pub struct Examiner {
    shards: Vec<Shard>,
    /// The rising addresses of the variables that one chunk shares with an earlier one.
    shared: Vec<u32>,
}

impl Examiner {
    /// So many witnesses share a vector, and are far cheaper together than one by one.
    const TOGETHER: usize = 8;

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

    /// Whether each list has the slices, by chunk, of a witness with the public inputs beside it.
    pub fn accepts(&self, witnesses: &[(&[Fr], &[impl AsRef<[u8]>])]) -> bool {
        witnesses.iter().all(|(_, slices)| slices.len() == self.shards.len())
            && witnesses.chunks(Self::TOGETHER).all(|some| self.examine(some).is_some())
    }

    fn examine(&self, witnesses: &[(&[Fr], &[impl AsRef<[u8]>])]) -> Option<()> {
        let mut seen = vec![vec![None; self.shared.len()]; witnesses.len()];
        for (chunk, shard) in self.shards.iter().enumerate() {
            let (given, steps) = (shard.given.len(), shard.derivation.steps.len());
            let decode =
                |(_, own): &(_, &[_])| Slice::from_bytes(AsRef::as_ref(&own[chunk]), given, steps);
            let slices: Vec<_> = witnesses.iter().map(decode).collect::<Option<_>>()?;
            let mut check = |at: usize, derived: Derived| {
                derived.failure(shard).is_none().then_some(())?;
                self.is_wired(shard, &derived.values, witnesses[at].0, &mut seen[at]).then_some(())
            };
            let gains = slices.len() >= LEAST_ACROSS && shard.variables.len() <= MAX_ACROSS;
            match gains.then(|| Across::new(shard)).flatten() {
                Some(across) => {
                    (0..).zip(across.derive(&slices)?).try_for_each(|(at, it)| check(at, it))
                }
                None => (0..).zip(&slices).try_for_each(|(at, it)| {
                    check(at, Derived::unchecked(values_of(shard, it)?.0))
                }),
            }?;
        }
        Some(())
    }

    /// `seen` has the value of each shared variable that an earlier chunk has.
    fn is_wired(
        &self,
        shard: &Shard,
        values: &[Fr],
        public: &[Fr],
        seen: &mut [Option<Fr>],
    ) -> bool {
        let mut next = 0;
        shard.wired.iter().all(|&position| {
            let (address, value) =
                (shard.variables[position as usize].address, values[position as usize]);
            while self.shared.get(next).is_some_and(|&it| it < address) {
                next += 1;
            }
            match public.get(address as usize - 1) {
                Some(&stated) => value == stated,
                None if self.shared.get(next) != Some(&address) => true,
                None => value == *seen[next].get_or_insert(value),
            }
        })
    }
}
