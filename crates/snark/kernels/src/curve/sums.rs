//! Summing points by key.
//!
//! Each key's points are dealt into short chains, which [`AddChains`] sums side by side. If a key has
//! several chains, their sums are summed by key again. So `n` points take `n − 1` additions in large
//! batches, however the keys are distributed.

use super::{
    chains::{AddChains, BATCH, Handle},
    point::Point,
};
use crate::{Kernel, MAX_LANES};

/// Each step along the chains takes an inversion, however few of them are that long.
const STEPS: usize = 32;

/// Few points are dealt into shorter chains, so that about this many share each inversion.
const FEWEST_CHAINS: usize = 512;

/// Terms that are read before any of them is acted on. Under the usual guard against Spectre v4, a
/// load waits for the address of every earlier store, so terms taken one at a time cannot overlap.
const BURST: usize = 8;

/// A point, and which sum it is for.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub key: u32,
    pub point: Handle,
}

impl Term {
    pub const NONE: Self = Self { key: u32::MAX, point: Handle::NONE };
}

/// Sets `sums[key]` to the sum of that key's terms, if it has any. A key must be a place in `sums`,
/// or that of [`Term::NONE`], which leaves its term out. `terms` is left empty.
pub(super) fn sum_by_key(
    kernel: Kernel,
    points: &[Point],
    terms: &mut Vec<Term>,
    sums: &mut [Point],
) {
    assert!(points.len() <= Handle::NONE.place());
    terms.resize(terms.len().next_multiple_of(BURST), Term::NONE);
    let bursts = terms.as_chunks_mut().0;
    let Chains { lengths, extra_keys } = Chains::deal(bursts, sums.len());
    let order = Order::longest_first(&lengths);
    let handles = &order.arrange(bursts);
    terms.clear();

    let mut partial_sums = vec![Point::IDENTITY; extra_keys.len()];
    let (chains, widths) = (&order.chains, &order.widths);
    kernel.run(AddChains { points, handles, chains, widths, sums: [sums, &mut partial_sums] });
    if extra_keys.is_empty() {
        return;
    }
    let term = |key, place| Term { key, point: Handle::new(place, false) };
    for (place, &key) in extra_keys.iter().enumerate() {
        terms.push(term(key, place));
        let first = std::mem::replace(&mut sums[key as usize], Point::IDENTITY);
        if !first.is_identity() {
            terms.push(term(key, partial_sums.len()));
            partial_sums.push(first);
        }
    }
    sum_by_key(kernel, &partial_sums, terms, sums);
}

/// A key's first chain has the key's number, and any others are numbered after all of those.
struct Chains {
    lengths: Vec<u8>,
    /// The key of each of those others.
    extra_keys: Vec<u32>,
}

impl Chains {
    /// Replaces each term's key by its seat: `chain · STEPS + step`.
    fn deal(bursts: &mut [[Term; BURST]], keys: usize) -> Self {
        let terms = bursts.len() * BURST;
        let longest = (terms / FEWEST_CHAINS).clamp(2, STEPS - 1);
        assert!(keys + terms / longest < u32::MAX as usize / STEPS);
        let mut next_seats: Vec<_> = (0..keys).map(|key| (key * STEPS) as u32).collect();
        let mut extra_keys = Vec::new();
        for burst in bursts {
            let own_keys: [u32; BURST] = std::array::from_fn(|i| burst[i].key);
            let mut seat = |i: usize| {
                let Some(seat) = next_seats.get_mut(own_keys[i] as usize) else { return };
                if *seat as usize % STEPS == longest {
                    *seat = Self::extend(&mut extra_keys, keys, own_keys[i]);
                }
                (burst[i].key, *seat) = (*seat, *seat + 1);
            };
            // Spelled out, since a loop would keep the keys in memory.
            let _: [(); BURST] =
                [seat(0), seat(1), seat(2), seat(3), seat(4), seat(5), seat(6), seat(7)];
        }
        let mut lengths = vec![longest as u8; keys + extra_keys.len()];
        for seat in next_seats {
            lengths[seat as usize / STEPS] = (seat as usize % STEPS) as u8;
        }
        Self { lengths, extra_keys }
    }

    /// The first seat of a new chain for `key`.
    #[cold]
    fn extend(extra_keys: &mut Vec<u32>, keys: usize, key: u32) -> u32 {
        extra_keys.push(key);
        ((keys + extra_keys.len() - 1) * STEPS) as u32
    }
}

/// Chains in batches, the longest first, so that those which are still going at a step are adjacent.
struct Order {
    /// Those that are not empty.
    chains: Vec<u32>,
    /// Each chain's place among them.
    places: Vec<u32>,
    /// For each batch, how many of its chains have each step.
    widths: Vec<Vec<usize>>,
}

impl Order {
    fn longest_first(lengths: &[u8]) -> Self {
        let mut counts = [0; STEPS];
        lengths.iter().for_each(|&length| counts[usize::from(length)] += 1);
        let longer: [usize; STEPS] =
            std::array::from_fn(|length| counts[length + 1..].iter().sum());
        let mut next = longer;
        let place = |&length: &u8| {
            next[usize::from(length)] += 1;
            next[usize::from(length)] as u32 - 1
        };
        let places: Vec<_> = lengths.iter().map(place).collect();
        let mut chains = vec![0; lengths.len()];
        (0..).zip(&places).for_each(|(chain, &place)| chains[place as usize] = chain);
        chains.truncate(longer[0]);
        let widths = |first: usize| {
            let going = longer.iter().take_while(|&&going| going > first);
            going.map(|going| BATCH.min(going - first)).collect()
        };
        Self { widths: (0..chains.len()).step_by(BATCH).map(widths).collect(), chains, places }
    }

    /// The points of seated terms, in the order in which [`AddChains`] takes them.
    fn arrange(&self, bursts: &[[Term; BURST]]) -> Vec<Handle> {
        let (mut starts, mut end) = (vec![[0; STEPS]; self.widths.len()], 0);
        for (starts, widths) in starts.iter_mut().zip(&self.widths) {
            for (start, width) in starts.iter_mut().zip(widths) {
                (*start, end) = (end, end + width.next_multiple_of(MAX_LANES));
            }
        }
        let mut handles = vec![Handle::NONE; end];
        for burst in bursts {
            let mut targets = [end; BURST];
            for (target, term) in targets.iter_mut().zip(burst) {
                let (chain, step) = (term.key as usize / STEPS, term.key as usize % STEPS);
                if let Some(&place) = self.places.get(chain) {
                    *target = starts[place as usize / BATCH][step] + place as usize % BATCH;
                }
            }
            for (target, term) in targets.into_iter().zip(burst) {
                if let Some(handle) = handles.get_mut(target) {
                    *handle = term.point;
                }
            }
        }
        handles
    }
}
