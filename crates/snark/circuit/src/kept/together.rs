//! Checking several witnesses [abreast](crate::Abreast). They share the decoding of a run, and the
//! finding of each term's wire and coefficient. It names no failure: [`check`](super::check) does.

use ark_bn254::Fr;
use shardproof_kernels::{Kernel, MAX_LANES, MAX_PRODUCTS, Packed, Pass, Product};

use super::KeptConstraints;
use super::check::{Unpacked, wire_at};
use super::wires::HELD_ONE;
use crate::{Abreast, Witness};

type Terms<'a> = &'a [(u32, u32)];

impl KeptConstraints {
    /// If this is true, no witness breaks any of them. If not, each must be checked by itself.
    pub fn hold_for_all(&self, kernel: Kernel, witnesses: &[&Witness]) -> bool {
        let check = |run| kernel.run(Together { run, last: self.last_wire, witnesses });
        self.unpack().and_then(check).is_some()
    }
}

struct Together<'a> {
    run: Unpacked,
    last: u32,
    witnesses: &'a [&'a Witness],
}

impl Pass for Together<'_> {
    type Output = Option<()>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Option<()> {
        let (run, held_one) = (&self.run, P::splat(HELD_ONE));
        let held = &Vec::from_iter(run.coefficients.iter().map(|it| *it * HELD_ONE));
        let sums = [Sum { size: P::zero(), negated: false, is_empty: true }; 3];
        let scaled = [[P::zero(); 2]; MAX_PRODUCTS];
        for witnesses in self.witnesses.chunks(P::LANES) {
            let wires = Abreast::<P>::new(witnesses, self.last);
            let constants = if wires.are_held() { held } else { &run.coefficients };
            let mut place = Place { run, wires, highest: 0, constants, sums, scaled };
            for &shape in &run.order {
                let shape = &run.shapes[shape as usize];
                let [a, b, c, end] = shape.bounds.map(|it| it as usize);
                let sides = [&run.terms[a..b], &run.terms[b..c], &run.terms[c..end]];
                place.highest = place.highest.wrapping_add_signed(shape.wire_step);
                if !(shape.has_integers && place.holds_in_integers(sides) == Some(true)) {
                    place.holds(sides, &held_one)?.then_some(())?;
                }
            }
        }
        Some(())
    }
}

/// Where the check has got to.
struct Place<'a, P> {
    run: &'a Unpacked,
    wires: Abreast<'a, P>,
    highest: u32,
    /// Each coefficient times the constant wire.
    constants: &'a [Fr],
    /// Of the constraint's sides.
    sums: [Sum<P>; 3],
    /// Values and their coefficients, whose products are yet to be added.
    scaled: [[P; 2]; MAX_PRODUCTS],
}

impl<P: Packed> Place<'_, P> {
    /// An integer that is less than 2^64 in size is zero if it is zero modulo 2^64.
    #[inline(always)]
    fn holds_in_integers(&mut self, [a, b, c]: [Terms; 3]) -> Option<bool> {
        let (c, c_bound) = self.integer_sums(c)?;
        let ((a, a_bound), (b, b_bound)) = (self.integer_sums(a)?, self.integer_sums(b)?);
        a_bound.checked_mul(b_bound)?.checked_add(c_bound)?;
        let mut excess = 0;
        for lane in 0..P::LANES {
            excess |= a[lane].wrapping_mul(b[lane]) ^ c[lane];
        }
        Some(excess == 0)
    }

    /// Each witness's sum modulo 2^64, and a bound on the size of the true sums.
    #[inline(always)]
    fn integer_sums(&mut self, terms: Terms) -> Option<([u64; MAX_LANES], u64)> {
        let (mut sums, mut bound) = ([0u64; MAX_LANES], 0u64);
        for &(distance, coefficient) in terms {
            let factor = self.run.integers[coefficient as usize];
            let wire = self.wires.integers(wire_at(self.highest, distance))??;
            bound = bound.checked_add(factor.unsigned_abs().checked_mul(wire.bound)?)?;
            for (sum, &value) in sums[..P::LANES].iter_mut().zip(&wire.values) {
                *sum = sum.wrapping_add((factor as u64).wrapping_mul(value.into()));
            }
        }
        Some((sums, bound))
    }

    #[inline(always)]
    fn holds(&mut self, sides: [Terms; 3], held_one: &P) -> Option<bool> {
        let is_linear = sides[0].is_empty() || sides[1].is_empty();
        for side in if is_linear { 2..3 } else { 0..3 } {
            self.add_up(side, sides[side])?;
        }
        let [a, b, c] = &self.sums;
        let negated = !(a.negated ^ b.negated ^ c.negated);
        let excess = if is_linear {
            c.size
        } else if self.wires.are_held() {
            P::sum_of_products(&[
                Product { factors: [&c.size, held_one], negated: false },
                Product { factors: [&a.size, &b.size], negated },
            ])
        } else {
            let product = a.size * b.size;
            if negated { c.size - product } else { c.size + product }
        };
        Some(excess.zeros().trailing_ones() as usize >= P::LANES)
    }

    /// Only a wire with a coefficient takes a product, and several of those share one reduction.
    #[inline(always)]
    fn add_up(&mut self, side: usize, terms: Terms) -> Option<()> {
        let Self { run, wires, highest, constants, sums, scaled } = self;
        let (sum, mut waiting) = (&mut sums[side], 0);
        sum.is_empty = true;
        for (at, &(distance, coefficient)) in terms.iter().enumerate() {
            match (wire_at(*highest, distance), coefficient as usize) {
                (0, any) => sum.add(&P::splat(constants[any]), false),
                (wire, unit @ (0 | 1)) => sum.add(wires.scaled(wire)?, unit == 1),
                (wire, other) => {
                    scaled[waiting] = [*wires.scaled(wire)?, P::splat(run.coefficients[other])];
                    waiting += 1;
                }
            }
            if waiting == MAX_PRODUCTS || waiting > 0 && at + 1 == terms.len() {
                let products =
                    scaled.each_ref().map(|it| Product { factors: it.each_ref(), negated: false });
                let all = match std::mem::take(&mut waiting) {
                    1 => scaled[0][0] * scaled[0][1],
                    several => P::sum_of_products(&products[..several]),
                };
                sum.add(&all, false);
            }
        }
        if sum.is_empty {
            sum.add(&P::zero(), false);
        }
        Some(())
    }
}

/// One side's value. It takes the sign of its first term, so a lone term costs no arithmetic.
#[derive(Clone, Copy)]
struct Sum<P> {
    size: P,
    negated: bool,
    is_empty: bool,
}

impl<P: Packed> Sum<P> {
    #[inline(always)]
    fn add(&mut self, value: &P, negated: bool) {
        if std::mem::take(&mut self.is_empty) {
            (self.size, self.negated) = (*value, negated);
        } else if negated == self.negated {
            self.size += *value;
        } else {
            self.size -= *value;
        }
    }
}
