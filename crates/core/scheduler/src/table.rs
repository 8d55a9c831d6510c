//! Hash tables whose order depends only on what was done to them, so that a seed replays.

use foldhash::fast::FixedState;
use indexmap::{IndexMap, IndexSet};

pub type Table<K, V> = IndexMap<K, V, FixedState>;
pub type Set<K> = IndexSet<K, FixedState>;

/// Each is larger than any fleet, so steps of that length visit every place.
const PRIMES: [usize; 8] = [16_411, 20_011, 27_191, 32_771, 40_009, 50_021, 57_731, 65_537];

/// Every place below `len`, in an order that `lot` picks. It costs only what is taken of it.
pub fn shuffled(len: usize, lot: u64) -> impl Iterator<Item = usize> {
    let (start, stride) = (lot as u32 as usize, PRIMES[(lot >> 32) as usize % PRIMES.len()]);
    (0..len).map(move |step| (start + step * stride) % len)
}
