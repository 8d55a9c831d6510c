//! Checking a witness against kept constraints. Those whose sides are about as long share a vector.
//! Constraints on bits mostly hold over the integers too, and then take no field arithmetic.
//!
//! Values are taken as they are [held](super::held_as), which divides each by 2^256 and costs no product.

use std::collections::BTreeSet;
use std::ops::Range;

use ark_bn254::Fr;
use ark_ff::PrimeField;
use serde::Deserialize;
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass};

use super::wires::{HELD_ONE, Wires};
use super::{FULL_TERMS, KeptConstraints, UNITS};
use crate::circom::scalar_from_bytes;
use crate::error::malformed;
use crate::{Cell, Constraint, Failure, Result, Witness};

/// A failure shows so many of its constraint's wires.
const SHOWN_WIRES: usize = 12;
const CLASSES: usize = 128;

/// One run's constraints.
pub(super) struct Unpacked {
    pub coefficients: Vec<Fr>,
    /// The same, where they are small.
    pub integers: Vec<i64>,
    /// Of all shapes: a wire's distance, and the number of its coefficient.
    pub terms: Vec<(u32, u32)>,
    pub shapes: Vec<Shape>,
    /// Each constraint's shape.
    pub order: Vec<u32>,
}

pub(super) struct Shape {
    pub wire_step: i32,
    pub number_step: i32,
    /// Where each side's terms begin, and where the last end.
    pub bounds: [u32; 4],
    pub has_integers: bool,
}

/// A shape at one place in the witness.
#[derive(Clone, Copy)]
struct Placed {
    number: u32,
    highest: u32,
    bounds: [u32; 4],
}

fn as_integer(value: Fr) -> Option<i64> {
    let small = |value: Fr| match value.into_bigint().0 {
        [low, 0, 0, 0] => i64::try_from(low).ok(),
        _ => None,
    };
    small(value).or_else(|| Some(-small(-value)?))
}

fn class([a, b, c, end]: [u32; 4]) -> usize {
    ((b - a).min(3) << 5 | (c - b).min(3) << 3 | (end - c).min(7)) as usize
}

pub(super) fn wire_at(highest: u32, distance: u32) -> u32 {
    distance.checked_sub(1).map_or(0, |below| highest.saturating_sub(below))
}

impl KeptConstraints {
    /// The lowest-numbered constraint that the witness breaks, as a failure of the `row` that keeps it.
    pub fn first_broken(&self, witness: &Witness, row: u64) -> Result<Option<(u32, Failure)>> {
        let damaged = || malformed!("the constraints that the circuit keeps are malformed");
        let run = self.unpack().ok_or_else(damaged)?;
        let wires = Wires::new(witness, self.last_wire, run.order.len());
        let broken = Kernel::current().run(Check { run: &run, wires })?;
        let Some(Placed { number, highest, bounds }) = broken else { return Ok(None) };
        let terms = &run.terms[bounds[0] as usize..bounds[3] as usize];
        let wires = terms.iter().map(|term| wire_at(highest, term.0));
        let wires = BTreeSet::from_iter(wires.filter(|&wire| wire != 0));
        let shown = wires.iter().skip(wires.len().saturating_sub(SHOWN_WIRES));
        let cells = shown.map(|&it| Ok(Cell::Wire(it, witness.get(it)?))).collect::<Result<_>>()?;
        let constraint = Constraint::Kept { number };
        Ok(Some((number, Failure { row, constraint, fixed: Vec::new(), cells })))
    }

    pub(super) fn unpack(&self) -> Option<Unpacked> {
        let from = &mut postcard::Deserializer::from_bytes(&self.packed);
        let written = Vec::<[u8; 32]>::deserialize(&mut *from).ok()?;
        let coefficients = UNITS.map(Some).into_iter().chain(written.iter().map(scalar_from_bytes));
        let coefficients: Vec<_> = coefficients.collect::<Option<_>>()?;
        let integers = Vec::from_iter(coefficients.iter().copied().map(as_integer));
        let (mut shapes, mut terms) = (Vec::new(), Vec::<(u32, u32)>::new());
        for _ in 0..usize::deserialize(&mut *from).ok()? {
            let (wire_step, number_step) = <(i32, i32)>::deserialize(&mut *from).ok()?;
            let mut bounds = [terms.len() as u32; 4];
            for end in &mut bounds[1..] {
                for _ in 0..usize::deserialize(&mut *from).ok()? {
                    terms.push(Deserialize::deserialize(&mut *from).ok()?);
                }
                *end = terms.len() as u32;
            }
            let mut own = terms[bounds[0] as usize..].iter().map(|it| integers.get(it.1 as usize));
            let has_integers = own.all(|it| it.is_some_and(Option::is_some));
            shapes.push(Shape { wire_step, number_step, bounds, has_integers });
        }
        terms.iter().all(|term| (term.1 as usize) < coefficients.len()).then_some(())?;

        let mut order = Vec::new();
        let (mut at, mut highest, mut weight) = (0u32, 0u32, 0);
        for _ in 0..usize::deserialize(&mut *from).ok()? {
            at = at.wrapping_add_signed(i32::deserialize(&mut *from).ok()?);
            let &Shape { wire_step, bounds: [a, .., end], .. } = shapes.get(at as usize)?;
            highest = highest.wrapping_add_signed(wire_step);
            weight += 1 + (end - a) as usize;
            (highest <= self.last_wire && weight <= 2 * FULL_TERMS).then_some(())?;
            order.push(at);
        }
        let integers = integers.into_iter().map(Option::unwrap_or_default).collect();
        Some(Unpacked { coefficients, integers, terms, shapes, order })
    }
}

/// Finds the lowest-numbered constraint that does not hold.
struct Check<'a> {
    run: &'a Unpacked,
    wires: Wires<'a>,
}

impl Pass for Check<'_> {
    type Output = Result<Option<Placed>>;

    #[inline(always)]
    fn run<P: Packed>(mut self) -> Self::Output {
        let (run, mut waiting) = (self.run, vec![Vec::new(); CLASSES]);
        let (mut highest, mut numbers, mut first) = (0u32, [0u32; 2], None);
        let (mut order, mut rest) = (run.order.iter(), 0..CLASSES);
        // The arithmetic is long, so it is called from one place.
        loop {
            let full = order.find_map(|&shape| {
                let shape = &run.shapes[shape as usize];
                let bounds @ [a, b, c, _] = shape.bounds;
                let number = &mut numbers[usize::from(a == b || b == c)];
                *number = number.wrapping_add_signed(shape.number_step);
                highest = highest.wrapping_add_signed(shape.wire_step);
                if shape.has_integers && self.holds_in_integers(highest, bounds) == Some(true) {
                    return None;
                }
                let lanes = &mut waiting[class(bounds)];
                lanes.push(Placed { number: *number, highest, bounds });
                (lanes.len() == MAX_LANES).then_some(class(bounds))
            });
            let Some(class) = full.or_else(|| rest.next()) else { return Ok(first) };
            for lanes in waiting[class].chunks(P::LANES) {
                let holding = self.excess::<P>(lanes)?.zeros();
                if (holding.trailing_ones() as usize) < lanes.len() {
                    let broken = (0..lanes.len()).filter(|lane| holding >> lane & 1 == 0);
                    first = broken.map(|lane| lanes[lane]).chain(first).min_by_key(|it| it.number);
                }
            }
            waiting[class].clear();
        }
    }
}

impl Check<'_> {
    /// `None` if a value is large, or cannot be read.
    #[inline(always)]
    fn holds_in_integers(&mut self, highest: u32, [a, b, c, end]: [u32; 4]) -> Option<bool> {
        let c_sum = self.integer_sum(highest, c..end)?;
        let a_sum = i64::try_from(self.integer_sum(highest, a..b)?).ok()?;
        let b_sum = i64::try_from(self.integer_sum(highest, b..c)?).ok()?;
        Some(i128::from(a_sum) * i128::from(b_sum) == c_sum)
    }

    /// It has at most 2^20 terms, each below 2^95.
    #[inline(always)]
    fn integer_sum(&mut self, highest: u32, terms: Range<u32>) -> Option<i128> {
        let mut sum = 0;
        for &(distance, coefficient) in &self.run.terms[terms.start as usize..terms.end as usize] {
            let place = self.wires.place(wire_at(highest, distance), 0).ok()?;
            let [low, x, y, z] = self.wires.values[place].0.0;
            (low >> 32 | x | y | z == 0).then_some(())?;
            sum += i128::from(self.run.integers[coefficient as usize]) * i128::from(low as i64);
        }
        Some(sum)
    }

    /// Zero for each of these constraints that holds. They are of one class.
    #[inline(always)]
    fn excess<P: Packed>(&mut self, lanes: &[Placed]) -> Result<P> {
        let (sum, [a, b, c, _]) = (self.side::<P>(lanes, 2)?, lanes[0].bounds);
        if a == b || b == c {
            return Ok(sum);
        }
        Ok(sum * P::splat(HELD_ONE) - self.side::<P>(lanes, 0)? * self.side::<P>(lanes, 1)?)
    }

    /// The sum of one side of each of these constraints.
    #[inline(always)]
    fn side<P: Packed>(&mut self, lanes: &[Placed], side: usize) -> Result<P> {
        let Self { run, wires } = self;
        let longest = lanes.iter().map(|it| it.bounds[side + 1] - it.bounds[side]).max();
        let mut sum = P::zero();
        for term in 0..longest.unwrap_or(0) {
            // A lane that has no such term takes the value zero.
            let (mut places, mut factors) = ([Wires::ZERO; MAX_LANES], [0; MAX_LANES]);
            for (lane, Placed { highest, bounds, .. }) in lanes.iter().enumerate() {
                if bounds[side] + term < bounds[side + 1] {
                    let (distance, coefficient) = run.terms[(bounds[side] + term) as usize];
                    factors[lane] = coefficient as usize;
                    places[lane] = wires.place(wire_at(*highest, distance), lane)?;
                }
            }
            let value = P::gather(|lane| &wires.values[places[lane]]);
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

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use ark_ff::Field;

    use super::*;
    use crate::{Fingerprints, kept::Keeper};

    fn kept(constraints: impl IntoIterator<Item = [Vec<(u32, Fr)>; 3]>) -> KeptConstraints {
        let mut keeper = Keeper::default();
        (0..).zip(constraints).for_each(|(number, sides)| keeper.push(number, &sides));
        keeper.finish().remove(0)
    }

    fn broken(kept: &KeptConstraints, values: &[Fr]) -> Option<u32> {
        let witness = Witness::from_values(values);
        let first = kept.first_broken(&witness, 0).unwrap().map(|it| it.0);
        // Zeros satisfy all the constraints of these tests.
        let zeros = Witness::from_values(&vec![0.into(); values.len()]);
        for kernel in Kernel::available() {
            let all = [&zeros, &zeros, &witness, &zeros];
            assert_eq!(kept.hold_for_all(kernel, &all), first.is_none(), "{kernel:?}");
        }
        first
    }

    /// `k·x · k·x = y`, where `y` is right, or is what an overflow would give.
    #[test]
    fn integers_accept_only_what_the_field_accepts() {
        let power = |bits: u64| Fr::from(2).pow([bits]);
        let edges =
            [0, 1, 31, 32, 62, 63, 64, 128].map(|it| [power(it) - Fr::ONE, power(it), -power(it)]);
        for &k in edges.as_flattened() {
            let kept = kept([[vec![(1, k)], vec![(1, k)], vec![(2, Fr::ONE)]]]);
            for &x in edges.as_flattened() {
                let right = (k * x).square();
                for y in [right, 0.into(), 1.into(), right.into_bigint().0[0].into()] {
                    assert_eq!(broken(&kept, &[x, y]).is_none(), y == right, "{k} {x} {y}");
                }
            }
        }
    }

    #[test]
    fn wires_are_read_from_any_distance() {
        let (last, one) = (300_000, |wire| vec![(wire, Fr::ONE)]);
        let far = Vec::from_iter((1..40).chain(37_840..37_880).chain(last - 200..last - 160));
        let pairs = || far.iter().copied().zip(last - 120..);
        let kept = kept(pairs().map(|(far, near)| [one(far), one(0), one(near)]));
        for unit in [Fr::ONE, -Fr::ONE] {
            let mut values = vec![unit; last as usize];
            for (far, near) in pairs() {
                [values[far as usize - 1], values[near as usize - 1]] = [unit * Fr::from(far); 2];
            }
            assert_eq!(broken(&kept, &values), None);
            for number in [100, 60, 50, 0] {
                values[far[number] as usize - 1] += unit;
                assert_eq!(broken(&kept, &values), Some(number as u32));
            }
        }
    }

    #[test]
    fn a_change_to_the_file_is_noticed_though_the_constraints_still_hold() {
        let kept = kept((1..100).map(|wire| [(); 3].map(|()| vec![(wire, Fr::ONE)])));
        let bytes = Witness::from_values(&[Fr::ONE; 99]).to_bytes();
        let file = tempfile::NamedTempFile::new().unwrap();
        for wire in 1..100 {
            std::fs::write(&file, &bytes).unwrap();
            let witness = Witness::open_pinned(&file, Fingerprints::of(&bytes)).unwrap();
            assert!(kept.first_broken(&witness, 0).unwrap().is_none());
            assert!(kept.hold_for_all(Kernel::current(), &[&witness]));
            file.as_file().write_all_at(&[0], Witness::file_bytes(wire)).unwrap();
            let again = Witness::open_pinned(&file, Fingerprints::of(&bytes)).unwrap();
            assert!(!kept.hold_for_all(Kernel::current(), &[&again]) && again.has_changed());
            assert!(kept.first_broken(&witness, 0).is_err() && witness.has_changed());
        }
    }
}
