//! Several witnesses in the form in which a tape makes them and the slicer reads them: each wire has
//! its values of them all side by side, and in four bytes each if they are that short.
//!
//! Wires are stored in the order in which they are set, so writing goes through memory once.

use std::sync::{Arc, OnceLock};

use ark_bn254::Fr;
use ark_ff::BigInt;
use shardproof_kernels::{MAX_LANES, prefetch};

use crate::Witness;

/// Marks a place among the long values.
const LONG: u32 = 1 << 31;
const LINE_BYTES: usize = 64;

/// The values of up to [`MAX_LANES`] witnesses, each in one *lane*. A wire that was not set is zero.
pub struct Interleaved {
    lanes: usize,
    /// By wire, counted in wires.
    places: Vec<u32>,
    short: Vec<u32>,
    /// As they are [held](crate::held_as), so each is below the modulus.
    long: Vec<Fr>,
}

/// One wire's value in each lane.
pub(crate) enum Wire<'a> {
    Short(&'a [u32]),
    /// At least one of them is 2^32 or more, or was so in a lane that has been left out.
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
        let room = lanes * (wires as usize + 1);
        let (mut short, long) = (Vec::with_capacity(room), Vec::with_capacity(room));
        short.resize(lanes, 0);
        Self { lanes, places: vec![0; wires as usize], short, long }
    }

    /// Values beyond its lanes are ignored.
    #[inline(always)]
    pub fn set_short(&mut self, wire: u32, values: &[u32; MAX_LANES]) {
        self.places[wire as usize] = (self.short.len() / self.lanes) as u32;
        self.short.extend_from_slice(&values[..self.lanes]);
    }

    /// The same for any values, as they are [held](crate::held_as).
    #[inline(always)]
    pub fn set(&mut self, wire: u32, values: &[Fr; MAX_LANES]) {
        let is_short = |&Fr { 0: BigInt([low, x, y, z]), .. }: &Fr| low >> 32 | x | y | z == 0;
        if values[..self.lanes].iter().all(is_short) {
            return self.set_short(wire, &values.map(|it| it.0.0[0] as u32));
        }
        self.places[wire as usize] = LONG | (self.long.len() / self.lanes) as u32;
        self.long.extend_from_slice(&values[..self.lanes]);
    }

    /// The witness in each lane that is `kept`, if it begins with the constant 1. The memory of
    /// the other lanes is freed.
    pub fn into_witnesses(mut self, kept: impl Fn(usize) -> bool) -> Vec<Option<Witness>> {
        let is_one = |lane| self.held(0, lane).is_some_and(|it| it.0 == BigInt::one());
        let kept = Vec::from_iter((0..self.lanes).map(|lane| kept(lane) && is_one(lane)));
        if kept.contains(&false) {
            keep(&mut self.short, &kept);
            keep(&mut self.long, &kept);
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
        let start = (place & !LONG) as usize * self.lanes;
        Some(match place & LONG {
            0 => Wire::Short(&self.short[start..][..self.lanes]),
            _ => Wire::Long(&self.long[start..][..self.lanes]),
        })
    }

    #[inline(always)]
    pub(crate) fn held(&self, wire: u32, lane: usize) -> Option<Fr> {
        Some(match self.wire(wire)? {
            Wire::Short(all) => Fr::new_unchecked(all[lane].into()),
            Wire::Long(all) => all[lane],
        })
    }

    /// Starts bringing a wire into the processor's cache.
    #[inline(always)]
    pub(crate) fn prefetch(&self, wire: u32) {
        match self.wire(wire) {
            Some(Wire::Short(all)) => prefetch(all, 0),
            Some(Wire::Long(all)) => {
                let lines = (0..=all.len()).step_by(LINE_BYTES / size_of::<Fr>());
                lines.for_each(|at| prefetch(all, at));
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
