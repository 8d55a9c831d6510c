//! Reading witnesses that are lanes of one [`Interleaved`]. Its wires need no transposing, so each is
//! read by itself, and only the latest vectors of field elements are kept.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::{MAX_LANES, Packed};

use super::Integers;
use crate::Witness;
use crate::interleaved::{Interleaved, Wire};

/// A wire has one place among so many, by its number.
const PLACES: usize = 512;
/// Constraints mostly read wires in rising order.
const WIRES_AHEAD: u32 = 16;
static BITS: [Fr; 2] = [Fr::ZERO, Fr::ONE];

pub(super) struct Lanes<'a, P> {
    all: &'a Interleaved,
    /// Each witness's there. Spare ones repeat the last.
    numbers: [usize; MAX_LANES],
    /// Whether those count up through a whole vector.
    are_in_order: bool,
    latest: Integers,
    /// The wire that has each place.
    holders: Box<[u32; PLACES]>,
    vectors: Vec<P>,
}

impl<'a, P: Packed> Lanes<'a, P> {
    /// `None` unless they are all lanes of one.
    #[inline(always)]
    pub fn of(witnesses: &[&'a Witness]) -> Option<Self> {
        let (all, mut numbers) = (&*witnesses[0].lane()?.all, [0; MAX_LANES]);
        for (at, number) in numbers.iter_mut().enumerate() {
            let lane = witnesses[at.min(witnesses.len() - 1)].lane()?;
            *number = std::ptr::eq(&*lane.all, all).then_some(lane.number)?;
        }
        let are_in_order = numbers[..P::LANES].iter().copied().eq(0..P::LANES);
        let (holders, vectors) = (Box::new([u32::MAX; PLACES]), vec![P::zero(); PLACES]);
        Some(Self { all, numbers, are_in_order, latest: Integers::default(), holders, vectors })
    }

    #[inline(always)]
    pub fn integers(&mut self, wire: u32) -> Option<Option<&Integers>> {
        let Wire::Short(values) = self.all.wire(wire)? else { return Some(None) };
        let own = &mut self.latest.values[..P::LANES];
        match self.are_in_order {
            true => own.copy_from_slice(&values[..P::LANES]),
            false => own.iter_mut().zip(&self.numbers).for_each(|(own, &at)| *own = values[at]),
        }
        self.latest.bound = own.iter().fold(0, |all, it| all | it).into();
        Some(Some(&self.latest))
    }

    #[inline(always)]
    pub fn values(&mut self, wire: u32) -> Option<&P> {
        let place = wire as usize % PLACES;
        if self.holders[place] != wire || wire == u32::MAX {
            P::out_of_line(
                #[inline(always)]
                || self.read(wire, place),
            )?;
        }
        Some(&self.vectors[place])
    }

    #[inline(always)]
    fn read(&mut self, wire: u32, place: usize) -> Option<()> {
        self.all.prefetch(wire.wrapping_add(WIRES_AHEAD));
        let numbers = &self.numbers;
        self.vectors[place] = match self.all.wire(wire)? {
            Wire::Long(values) => P::gather(|lane| &values[numbers[lane]]),
            Wire::Short(values) if values.iter().all(|&it| it <= 1) => {
                P::gather(|lane| &BITS[values[numbers[lane]] as usize])
            }
            Wire::Short(values) => P::from_integers(|lane| values[numbers[lane]].into()),
        };
        self.holders[place] = wire;
        Some(())
    }
}
