//! Several witnesses in the form in which a tape makes them and the slicer reads them: each wire has
//! its values of them all side by side, and in four bytes each if they are known to be that short.
//! The others stay in Montgomery's form, since leaving it would take as many products as a tape has.
//!
//! Wires are stored in the order in which they are set, so writing goes through memory once.

use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, Mutex, OnceLock};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInt, Field, PrimeField};
use shardproof_kernels::{MAX_LANES, prefetch};

use crate::Witness;

/// Marks a place among the long values.
const LONG: u32 = 1 << 31;
const LINE_VALUES: usize = 2;
/// Room for long values is brought into the processor's cache so many values ahead.
const VALUES_AHEAD: usize = 64;
/// Long values lie in blocks of so many wires, which is up to 2 MiB.
const BLOCK_WIRES: usize = 1 << 12;
/// A thread prepares so many blocks ahead, once as many are full.
const BLOCKS_AHEAD: usize = 4;

/// The values of up to [`MAX_LANES`] witnesses, each in one *lane*. A wire that was not set is zero.
pub struct Interleaved {
    lanes: usize,
    /// By wire, counted in wires.
    places: Vec<u32>,
    short: Vec<u32>,
    long: Vec<Vec<Fr>>,
    long_wires: usize,
    /// While wires are set. Nobody locks it.
    prepared: Option<Mutex<Receiver<Vec<Fr>>>>,
}

/// One wire's value in each lane.
pub(crate) enum Wire<'a> {
    Short(&'a [u32]),
    Long(&'a [Fr]),
}

/// One of the witnesses.
pub(crate) struct Lane {
    pub all: Arc<Interleaved>,
    pub number: usize,
    /// Only for a caller who wants its whole file.
    words: OnceLock<Vec<[u8; 32]>>,
}

impl Interleaved {
    /// For so many witnesses of so many values.
    pub fn new(lanes: usize, wires: u32) -> Self {
        assert!((1..=MAX_LANES).contains(&lanes) && wires < LONG);
        // Room that stays unused takes no memory.
        let mut short = Vec::with_capacity(lanes * (wires as usize + 1));
        short.resize(lanes, 0);
        let (places, long) = (vec![0; wires as usize], Vec::new());
        Self { lanes, places, short, long, long_wires: 0, prepared: None }
    }

    /// Values beyond its lanes are ignored.
    #[inline(always)]
    pub fn set_short(&mut self, wire: u32, values: &[u32; MAX_LANES]) {
        self.places[wire as usize] = (self.short.len() / self.lanes) as u32;
        self.short.extend_from_slice(&values[..self.lanes]);
    }

    /// The same for any values. Only bits are seen to be short.
    #[inline(always)]
    pub fn set(&mut self, wire: u32, values: &[Fr; MAX_LANES]) {
        if values[..self.lanes].iter().all(|it| [Fr::ZERO, Fr::ONE].contains(it)) {
            return self.set_short(wire, &values.map(|it| u32::from(it == Fr::ONE)));
        }
        if self.long_wires.is_multiple_of(BLOCK_WIRES) {
            self.add_block();
        }
        self.places[wire as usize] = LONG | self.long_wires as u32;
        let block = &mut self.long[self.long_wires / BLOCK_WIRES];
        let ahead = block.len() + VALUES_AHEAD;
        (ahead..ahead + self.lanes).step_by(LINE_VALUES).for_each(|at| prefetch(block, at));
        block.extend_from_slice(&values[..self.lanes]);
        self.long_wires += 1;
    }

    /// The system takes as long to map fresh pages as a tape takes to fill them. So another thread
    /// touches them first, if it finds a core. Nobody waits for it.
    #[inline(never)]
    fn add_block(&mut self) {
        let room = self.lanes * BLOCK_WIRES;
        if self.long.len() == BLOCKS_AHEAD {
            let (ready, prepared) = sync_channel(BLOCKS_AHEAD);
            let prepare = move || while ready.send(vec![Fr::ONE; room]).is_ok() {};
            self.prepared =
                std::thread::Builder::new().spawn(prepare).ok().and(Some(prepared.into()));
        }
        let prepared = self.prepared.as_mut().and_then(|it| it.get_mut().ok()?.try_recv().ok());
        let mut block = prepared.unwrap_or_else(|| Vec::with_capacity(room));
        block.clear();
        self.long.push(block);
    }

    /// The witness in each lane that is `kept`, if it begins with the constant 1. The memory of
    /// the other lanes is freed.
    pub fn into_witnesses(mut self, kept: impl Fn(usize) -> bool) -> Vec<Option<Witness>> {
        self.prepared = None;
        let is_one = |lane| self.held(0, lane).is_some_and(|it| it.0 == BigInt::one());
        let kept = Vec::from_iter((0..self.lanes).map(|lane| kept(lane) && is_one(lane)));
        if kept.contains(&false) {
            keep(&mut self.short, &kept);
            self.long.iter_mut().for_each(|block| keep(block, &kept));
            self.lanes = kept.iter().filter(|&&it| it).count();
        }
        let (all, mut numbers) = (Arc::new(self), 0..);
        let lane =
            |number| Witness::of_lane(Lane { all: all.clone(), number, words: <_>::default() });
        kept.iter().map(|&is_kept| is_kept.then(|| numbers.next().map(lane))?).collect()
    }

    pub(crate) fn wires(&self) -> u32 {
        self.places.len() as u32
    }

    #[inline(always)]
    pub(crate) fn wire(&self, wire: u32) -> Option<Wire<'_>> {
        let place = *self.places.get(wire as usize)?;
        let (at, lanes) = ((place & !LONG) as usize, self.lanes);
        Some(match place & LONG {
            0 => Wire::Short(&self.short[at * lanes..][..lanes]),
            _ => Wire::Long(&self.long[at / BLOCK_WIRES][at % BLOCK_WIRES * lanes..][..lanes]),
        })
    }

    /// One value, as it is [held](crate::held_as).
    #[inline(always)]
    pub(crate) fn held(&self, wire: u32, lane: usize) -> Option<Fr> {
        Some(match self.wire(wire)? {
            Wire::Short(all) => Fr::new_unchecked(all[lane].into()),
            Wire::Long(all) => Fr::new_unchecked(all[lane].into_bigint()),
        })
    }

    /// Starts bringing a wire into the processor's cache.
    #[inline(always)]
    pub(crate) fn prefetch(&self, wire: u32) {
        match self.wire(wire) {
            Some(Wire::Short(all)) => prefetch(all, 0),
            Some(Wire::Long(all)) => {
                (0..=all.len()).step_by(LINE_VALUES).for_each(|at| prefetch(all, at));
            }
            None => {}
        }
    }
}

fn keep<T>(values: &mut Vec<T>, lanes: &[bool]) {
    let mut lanes = lanes.iter().cycle();
    values.retain(|_| lanes.next() == Some(&true));
    values.shrink_to_fit();
}

impl Lane {
    /// A value as a .wtns file has it.
    #[inline(always)]
    pub fn word(&self, wire: u32) -> Option<[u8; 32]> {
        let limbs = self.all.held(wire, self.number)?.0.0.map(u64::to_le_bytes);
        limbs.as_flattened().first_chunk().copied()
    }

    pub fn words(&self) -> &[[u8; 32]] {
        self.words.get_or_init(|| (0..self.all.wires()).filter_map(|it| self.word(it)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kept_lane_has_its_values_over_many_blocks() {
        let wires = (8 * BLOCKS_AHEAD * BLOCK_WIRES) as u32;
        let number = |wire: u32, lane: usize| match wire % 3 {
            0 => 1 + u128::from(wire) * lane as u128,
            _ => u128::from(wire) << (20 * lane),
        };
        let mut all = Interleaved::new(4, wires);
        for wire in (0..wires).rev() {
            let numbers = std::array::from_fn(|lane| number(wire, lane % 4));
            match wire % 6 {
                0 => all.set_short(wire, &numbers.map(|it| it as u32)),
                _ => all.set(wire, &numbers.map(Fr::from)),
            }
        }
        for (lane, witness) in all.into_witnesses(|lane| lane != 1).into_iter().enumerate() {
            let expected = Vec::from_iter((1..wires).map(|wire| Fr::from(number(wire, lane))));
            let expected = (lane != 1).then(|| Witness::from_values(&expected).to_bytes());
            assert!(witness.map(|it| it.to_bytes()) == expected, "lane {lane}");
        }
    }
}
