//! Sixteen elements at once on AVX-512 IFMA.
//!
//! The arithmetic in [`limbs`] and [`product`] is safe code that may only run on a processor with those
//! instructions. **Why it never runs elsewhere:** [`Ifma`] is private to this file, and the one
//! place that hands it to generic code is [`Detected::run`]. So if any of its methods is called,
//! detection has succeeded.
#![allow(unsafe_code)]

mod limbs;
mod product;

use std::{
    marker::PhantomData,
    ops::{Add, Mul, Sub},
};

use super::vector::{detected, to_vector, to_words};
use super::{Field, Packed, Product, Raw, Words, derive_operators, nothing_is_loose};
use crate::Pass;
use limbs::Limbs;

/// Proof that this processor has AVX-512 F and IFMA.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Detected(());

impl Detected {
    pub(crate) fn new() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"))
            .then_some(Self(()))
    }

    pub(crate) fn run<F: Field, T: Pass<F>>(self, pass: T) -> T::Output {
        Ifma::<F>::out_of_line(
            #[inline(always)]
            || pass.run::<Ifma<F>>(),
        )
    }
}

/// Lanes 0 to 7, and lanes 8 to 15. Two halves give the multiplier independent work.
#[derive(Clone, Copy)]
struct Ifma<F>([Limbs; 2], PhantomData<F>);

/// An [`Ifma`] from an expression for each half.
macro_rules! by_halves {
    ($half:ident => $limbs:expr) => {
        Ifma(
            [
                {
                    let $half = 0;
                    $limbs
                },
                {
                    let $half = 1;
                    $limbs
                },
            ],
            PhantomData,
        )
    };
}

/// `f` of each lane of a half, spelled out because `array::from_fn` is not reliably inlined.
#[inline(always)]
fn each_lane<T>(half: usize, f: impl Fn(usize) -> T) -> [T; 8] {
    let i = 8 * half;
    [f(i), f(i + 1), f(i + 2), f(i + 3), f(i + 4), f(i + 5), f(i + 6), f(i + 7)]
}

#[inline(always)]
fn half_mask(mask: u32, half: usize) -> u8 {
    (mask >> (8 * half)) as u8
}

impl<F: Field> Add for Ifma<F> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        by_halves!(h => detected!(limbs::add::<F>, self.0[h], other.0[h]))
    }
}

impl<F: Field> Sub for Ifma<F> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        by_halves!(h => detected!(limbs::sub::<F>, self.0[h], other.0[h]))
    }
}

impl<F: Field> Mul for Ifma<F> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(detected!(product::mul::<F>, self.0, other.0), PhantomData)
    }
}

derive_operators!(Ifma);

impl<F: Field> Raw for Ifma<F> {
    nothing_is_loose!();

    #[inline(always)]
    fn read<'a>(words: impl Fn(usize) -> &'a Words) -> Self {
        by_halves!(h => {
            let rows = each_lane(h, #[inline(always)] |lane| to_vector(*words(lane)));
            detected!(limbs::from_rows, rows)
        })
    }

    #[inline(always)]
    fn from_short_integers(value: impl Fn(usize) -> i64) -> Self {
        by_halves!(h => {
            let values = each_lane(h, &value);
            detected!(product::of_integers::<F>, values)
        })
    }

    #[inline(always)]
    fn write(self, mut sink: impl FnMut(usize, Words)) {
        for half in 0..2 {
            let rows = detected!(limbs::to_rows, self.0[half]);
            for (lane, row) in rows.iter().enumerate() {
                sink(8 * half + lane, to_words(*row));
            }
        }
    }

    #[inline(always)]
    fn canonical(self) -> Self {
        by_halves!(h => detected!(limbs::canonical::<F>, self.0[h]))
    }

    #[inline(always)]
    fn plus_or_minus(self, mask: u32, other: Self) -> Self {
        by_halves!(h => {
            detected!(limbs::plus_or_minus::<F>, self.0[h], half_mask(mask, h), other.0[h])
        })
    }

    #[inline(always)]
    fn scale(&mut self, factor: &Self) {
        detected!(product::scale::<F>, &mut self.0, &factor.0)
    }

    #[inline(always)]
    fn square_minus(&self, a: &Self, b: &Self) -> Self {
        Self(detected!(product::square_minus::<F>, self.0, a.0, b.0), PhantomData)
    }

    #[inline(always)]
    fn advance(&self, slope: &Self, from: Self, to: Self) -> Self {
        Self(detected!(product::advance::<F>, self.0, slope.0, from.0, to.0), PhantomData)
    }

    #[inline(never)]
    fn out_of_line<T>(body: impl FnOnce() -> T) -> T {
        detected!(limbs::call, body)
    }
}

impl<F: Field> Packed<F> for Ifma<F> {
    const LANES: usize = 16;

    #[inline(always)]
    fn square(self) -> Self {
        Self(detected!(product::square::<F>, self.0), PhantomData)
    }

    #[inline(always)]
    fn sum_of_products(terms: &[Product<&Self>]) -> Self {
        let terms = terms.iter().map(|&Product { factors: [a, b], negated }| (&a.0, &b.0, negated));
        Self(detected!(product::sum::<F>, terms), PhantomData)
    }

    #[inline(always)]
    fn zeros(self) -> u32 {
        let low = detected!(limbs::zeros::<F>, self.0[0]);
        u16::from_le_bytes([low, detected!(limbs::zeros::<F>, self.0[1])]).into()
    }

    #[inline(always)]
    fn select(mask: u32, set: Self, clear: Self) -> Self {
        by_halves!(h => detected!(limbs::select, half_mask(mask, h), set.0[h], clear.0[h]))
    }
}
