//! Checking several witnesses [abreast](crate::Abreast). They share the decoding of a run, and the
//! finding of each term's wire and coefficient. It names no failure: [`check`](super::check) does.

use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass};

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
        for witnesses in self.witnesses.chunks(P::LANES) {
            let (run, wires) = (&self.run, Abreast::<P>::new(witnesses, self.last));
            let (mut place, held_one) = (Place { run, wires, highest: 0 }, P::splat(HELD_ONE));
            for &shape in &run.order {
                let shape = &run.shapes[shape as usize];
                let [a, b, c, end] = shape.bounds.map(|it| it as usize);
                let sides = [&run.terms[a..b], &run.terms[b..c], &run.terms[c..end]];
                place.highest = place.highest.wrapping_add_signed(shape.wire_step);
                if !(shape.has_integers && place.holds_in_integers(sides) == Some(true)) {
                    place.holds(sides, held_one)?.then_some(())?;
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
    fn holds(&mut self, [a, b, c]: [Terms; 3], held_one: P) -> Option<bool> {
        let mut excess = self.sum(c)?;
        if !a.is_empty() && !b.is_empty() {
            excess = excess * held_one - self.sum(a)? * self.sum(b)?;
        }
        Some(excess.zeros().trailing_ones() as usize >= P::LANES)
    }

    #[inline(always)]
    fn sum(&mut self, terms: Terms) -> Option<P> {
        let mut sum = P::zero();
        for &(distance, coefficient) in terms {
            let value = *self.wires.held(wire_at(self.highest, distance))?;
            sum = match coefficient as usize {
                0 => sum + value,
                1 => sum - value,
                other => sum + value * P::splat(self.run.coefficients[other]),
            };
        }
        Some(sum)
    }
}
