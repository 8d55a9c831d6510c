//! Checking a witness against kept constraints. Those whose sides are about as long share a vector.
//!
//! Values are taken as they are [held](held_as), which divides each by 2^256 and costs no product.

use std::collections::BTreeSet;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInt};
use serde::Deserialize;
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass};

use super::{FULL_TERMS, KeptConstraints, UNITS, held_as};
use crate::circom::scalar_from_bytes;
use crate::error::malformed;
use crate::{Cell, Constraint, Failure, Result, Witness};

/// A failure shows so many of its constraint's wires.
const SHOWN_WIRES: usize = 12;
/// The most values that are read in one pass. Each use of an earlier one reads it again.
const WINDOW_WIRES: u32 = 1 << 18;
const HELD_ONE: Fr = Fr::new_unchecked(BigInt::one());

/// One run's constraints.
struct Unpacked {
    coefficients: Vec<Fr>,
    /// Of all shapes: a wire's distance, and the number of its coefficient.
    terms: Vec<(u32, u32)>,
    /// By [`class`].
    classes: Vec<Vec<Placed>>,
    /// The least of their highest wires.
    first_wire: u32,
}

/// A shape at one place in the witness.
#[derive(Clone, Copy)]
struct Placed {
    number: u32,
    highest: u32,
    /// Where each side's terms begin, and where the last end.
    bounds: [u32; 4],
}

fn class([a, b, c, end]: [u32; 4]) -> usize {
    ((b - a).min(3) << 5 | (c - b).min(3) << 3 | (end - c).min(7)) as usize
}

fn wire_at(highest: u32, distance: u32) -> u32 {
    distance.checked_sub(1).map_or(0, |below| highest.saturating_sub(below))
}

impl KeptConstraints {
    /// The lowest-numbered constraint that the witness breaks, as a failure of the `row` that keeps it.
    pub fn first_broken(&self, witness: &Witness, row: u64) -> Result<Option<(u32, Failure)>> {
        let damaged = || malformed!("the constraints that the circuit keeps are malformed");
        let run = self.unpack().ok_or_else(damaged)?;
        // A few constraints must not cost a whole window.
        let most = WINDOW_WIRES.min(4 * run.classes.iter().map(Vec::len).sum::<usize>() as u32);
        let start = run.first_wire.max(self.last_wire.saturating_sub(most)).max(1);
        let mut values = Vec::with_capacity(most as usize + 3 + MAX_LANES);
        values.extend([HELD_ONE, Fr::ZERO]);
        let mut read = witness.reader(held_as);
        for wire in start..=self.last_wire {
            values.push(read(wire)?);
        }
        let broken = Kernel::current().run(Check { run: &run, values, start, read })?;
        let Some(Placed { number, highest, bounds }) = broken else { return Ok(None) };
        let terms = &run.terms[bounds[0] as usize..bounds[3] as usize];
        let wires = terms.iter().map(|term| wire_at(highest, term.0));
        let wires = BTreeSet::from_iter(wires.filter(|&wire| wire != 0));
        let shown = wires.iter().skip(wires.len().saturating_sub(SHOWN_WIRES));
        let cells = shown.map(|&it| Ok(Cell::Wire(it, witness.get(it)?))).collect::<Result<_>>()?;
        let constraint = Constraint::Kept { number };
        Ok(Some((number, Failure { row, constraint, fixed: Vec::new(), cells })))
    }

    fn unpack(&self) -> Option<Unpacked> {
        let from = &mut postcard::Deserializer::from_bytes(&self.packed);
        let written = Vec::<[u8; 32]>::deserialize(&mut *from).ok()?;
        let coefficients = UNITS.map(Some).into_iter().chain(written.iter().map(scalar_from_bytes));
        let coefficients: Vec<_> = coefficients.collect::<Option<_>>()?;
        let (mut shapes, mut terms) = (Vec::new(), Vec::<(u32, u32)>::new());
        for _ in 0..usize::deserialize(&mut *from).ok()? {
            let steps = <(i32, i32)>::deserialize(&mut *from).ok()?;
            let mut bounds = [terms.len() as u32; 4];
            for end in &mut bounds[1..] {
                for _ in 0..usize::deserialize(&mut *from).ok()? {
                    terms.push(Deserialize::deserialize(&mut *from).ok()?);
                }
                *end = terms.len() as u32;
            }
            shapes.push((steps, bounds));
        }
        terms.iter().all(|term| (term.1 as usize) < coefficients.len()).then_some(())?;

        let (mut classes, mut first_wire) = (vec![Vec::new(); 128], self.last_wire);
        let (mut at, mut highest, mut numbers, mut weight) = (0u32, 0u32, [0u32; 2], 0);
        for _ in 0..usize::deserialize(&mut *from).ok()? {
            at = at.wrapping_add_signed(i32::deserialize(&mut *from).ok()?);
            let &((wire_step, number_step), bounds @ [a, b, c, end]) = shapes.get(at as usize)?;
            let number = &mut numbers[usize::from(a == b || b == c)];
            *number = number.wrapping_add_signed(number_step);
            highest = highest.wrapping_add_signed(wire_step);
            (first_wire, weight) = (first_wire.min(highest), weight + 1 + (end - a) as usize);
            (highest <= self.last_wire && weight <= 2 * FULL_TERMS).then_some(())?;
            classes[class(bounds)].push(Placed { number: *number, highest, bounds });
        }
        Some(Unpacked { coefficients, terms, classes, first_wire })
    }
}

/// Finds the lowest-numbered constraint that does not hold.
struct Check<'a, R> {
    run: &'a Unpacked,
    /// One, zero, and the wires from `start` on.
    values: Vec<Fr>,
    start: u32,
    read: R,
}

impl<R: FnMut(u32) -> Result<Fr>> Pass for Check<'_, R> {
    type Output = Result<Option<Placed>>;

    #[inline(always)]
    fn run<P: Packed>(mut self) -> Self::Output {
        let (one, mut first) = (P::splat(HELD_ONE), None::<Placed>);
        for lanes in self.run.classes.iter().flat_map(|class| class.chunks(P::LANES)) {
            let mut excess = self.side::<P>(lanes, 2)?;
            let [a, b, c, _] = lanes[0].bounds;
            if a < b && b < c {
                excess = excess * one - self.side::<P>(lanes, 0)? * self.side::<P>(lanes, 1)?;
            }
            let holding = excess.zeros();
            let broken = (0..lanes.len()).filter(|lane| holding >> lane & 1 == 0);
            first = broken.map(|lane| lanes[lane]).chain(first).min_by_key(|it| it.number);
        }
        Ok(first)
    }
}

impl<R: FnMut(u32) -> Result<Fr>> Check<'_, R> {
    /// The sum of one side of each of these constraints.
    #[inline(always)]
    fn side<P: Packed>(&mut self, lanes: &[Placed], side: usize) -> Result<P> {
        let Self { run, values, start, read } = self;
        let longest = lanes.iter().map(|it| it.bounds[side + 1] - it.bounds[side]).max();
        let (mut sum, window) = (P::zero(), values.len());
        for term in 0..longest.unwrap_or(0) {
            // A lane that has no such term takes the value zero.
            let (mut places, mut factors) = ([1; MAX_LANES], [0; MAX_LANES]);
            for (lane, Placed { highest, bounds, .. }) in lanes.iter().enumerate() {
                if bounds[side] + term < bounds[side + 1] {
                    let (distance, coefficient) = run.terms[(bounds[side] + term) as usize];
                    factors[lane] = coefficient as usize;
                    places[lane] = match wire_at(*highest, distance) {
                        0 => 0,
                        wire if wire >= *start => (wire - *start) as usize + 2,
                        earlier => {
                            values.push(read(earlier)?);
                            values.len() - 1
                        }
                    };
                }
            }
            let value = P::gather(|lane| &values[places[lane]]);
            values.truncate(window);
            let is_alike = factors[..lanes.len()].iter().all(|&it| it == factors[0]);
            sum = match factors[0] {
                0 if is_alike => sum + value,
                1 if is_alike => sum - value,
                _ => sum + value * P::gather(|lane| &run.coefficients[factors[lane]]),
            };
        }
        Ok(sum)
    }
}
