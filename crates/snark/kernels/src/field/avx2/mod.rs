//! Eight elements at once on AVX2 with FMA.
//!
//! The arithmetic in [`limbs`] and [`product`] may only run on a processor with those
//! instructions. **Why it never runs elsewhere:** [`Avx2`] is private to this file, and the one
//! place that hands it to generic code is [`Detected::run`]. So if any of its methods is called,
//! detection has succeeded.
#![allow(unsafe_code)]

mod constants;
mod doubles;
mod limbs;
mod product;

use std::{
    marker::PhantomData,
    ops::{Add, Mul, Sub},
};

use super::vector::{detected, to_vector, to_words};
use super::{Field, Packed, Product, Raw, Words, derive_operators};
use crate::Pass;
use doubles::each;
use limbs::Limbs;

/// Proof that this processor has AVX2 and FMA.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Detected(());

impl Detected {
    pub(crate) fn new() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }

    pub(crate) fn run<F: Field, T: Pass<F>>(self, pass: T) -> T::Output {
        Avx2::<F>::out_of_line(
            #[inline(always)]
            || pass.run::<Avx2<F>>(),
        )
    }
}

#[derive(Clone, Copy)]
struct Avx2<F>(Limbs, PhantomData<F>);

/// Its limbs have not been carried.
#[derive(Clone, Copy)]
struct Loose(Limbs);

impl<F: Field> Add for Avx2<F> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(detected!(limbs::add::<F>, self.0, other.0), PhantomData)
    }
}

impl<F: Field> Sub for Avx2<F> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(detected!(limbs::sub::<F>, self.0, other.0), PhantomData)
    }
}

impl<F: Field> Mul for Avx2<F> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(detected!(product::mul::<F>, &self.0, &other.0), PhantomData)
    }
}

derive_operators!(Avx2);

impl<F: Field> Raw for Avx2<F> {
    type Loose = Loose;

    #[inline(always)]
    fn read<'a>(words: impl Fn(usize) -> &'a Words) -> Self {
        Self(detected!(limbs::carry, Self::read_loose(words).0), PhantomData)
    }

    #[inline(always)]
    fn read_loose<'a>(words: impl Fn(usize) -> &'a Words) -> Loose {
        let rows = each!(half h => each!(i in [0, 1, 2, 3] => to_vector(*words(4 * h + i))));
        Loose(detected!(limbs::from_rows::<F>, rows))
    }

    #[inline(always)]
    fn loose(self) -> Loose {
        Loose(self.0)
    }

    #[inline(always)]
    fn from_short_integers(value: impl Fn(usize) -> i64) -> Self {
        let values =
            each!(half h => to_vector(each!(i in [0, 1, 2, 3] => value(4 * h + i) as u64)));
        Self(detected!(product::of_integers::<F>, values), PhantomData)
    }

    #[inline(always)]
    fn write(self, mut sink: impl FnMut(usize, Words)) {
        let rows = detected!(limbs::to_rows::<F>, self.0);
        for (lane, row) in rows.as_flattened().iter().enumerate() {
            sink(lane, to_words(*row));
        }
    }

    /// `write` reduces fully by itself.
    #[inline(always)]
    fn canonical(self) -> Self {
        self
    }

    #[inline(always)]
    fn minus(self, other: Loose) -> Self {
        Self(detected!(limbs::sub::<F>, self.0, other.0), PhantomData)
    }

    #[inline(always)]
    fn plus_or_minus(self, mask: u32, other: Loose) -> Self {
        Self(detected!(limbs::plus_or_minus::<F>, self.0, mask, other.0), PhantomData)
    }

    #[inline(always)]
    fn scale(&mut self, factor: &Self) {
        detected!(product::scale::<F>, &mut self.0, &factor.0)
    }

    #[inline(always)]
    fn square_minus(&self, a: &Self, b: &Loose) -> Self {
        let square = detected!(product::mul::<F>, &self.0, &self.0);
        Self(detected!(limbs::sub_both::<F>, square, a.0, b.0), PhantomData)
    }

    #[inline(always)]
    fn advance(&self, slope: &Self, from: Self, to: Self) -> Self {
        let mut step = to - from;
        step.scale(slope);
        *self + step
    }

    #[inline(never)]
    fn out_of_line<T>(body: impl FnOnce() -> T) -> T {
        detected!(limbs::call, body)
    }
}

impl<F: Field> Packed<F> for Avx2<F> {
    const LANES: usize = 8;

    /// A routine of its own has a seventh fewer instructions, but an MSM gained nothing by it.
    #[inline(always)]
    fn square(self) -> Self {
        Self(detected!(product::mul::<F>, &self.0, &self.0), PhantomData)
    }

    #[inline(always)]
    fn sum_of_products(terms: &[Product<&Self>]) -> Self {
        let terms = terms.iter().map(|&Product { factors: [a, b], negated }| (&a.0, &b.0, negated));
        Self(detected!(product::sum::<F>, terms), PhantomData)
    }

    #[inline(always)]
    fn zeros(self) -> u32 {
        detected!(limbs::zeros::<F>, self.0)
    }

    #[inline(always)]
    fn select(mask: u32, set: Self, clear: Self) -> Self {
        Self(detected!(limbs::select, mask, set.0, clear.0), PhantomData)
    }
}
