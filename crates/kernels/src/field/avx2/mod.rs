//! Eight elements at once on AVX2 with FMA. This file holds all of this kernel's unsafe code.
//!
//! The arithmetic in [`limbs`] and [`product`] is safe code that may only run on a processor with those
//! instructions. **Why it never runs elsewhere:** [`Avx2`] is private to this file, and the one
//! place that hands it to generic code is [`Detected::run`]. So if any of its methods is called,
//! detection has succeeded.
#![allow(unsafe_code)]

mod limbs;
mod product;

use std::{
    arch::x86_64::__m256i,
    marker::PhantomData,
    mem::transmute,
    ops::{Add, Mul, Sub},
};

use super::{Field, Packed, Raw, Words, derive_operators};
use crate::Pass;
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

/// Lanes 0 to 3, and lanes 4 to 7. Two halves give the multiplier independent work.
#[derive(Clone, Copy)]
struct Avx2<F>([Limbs; 2], PhantomData<F>);

/// Calls a function of [`limbs`] or [`product`] from a method of [`Avx2`].
macro_rules! detected {
    ($function:path, $($argument:expr),*) => {
        // SAFETY: the function is safe but for the features it enables, and a method of `Avx2`
        // runs only after they were detected (see the top of this file).
        unsafe { $function($($argument),*) }
    };
}

/// An [`Avx2`] from an expression for each half.
macro_rules! by_halves {
    ($half:ident => $limbs:expr) => {
        Avx2(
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

#[inline(always)]
fn to_vector(words: Words) -> __m256i {
    // SAFETY: both types are 32 bytes of plain integers, for which every bit pattern is valid.
    unsafe { transmute(words) }
}

#[inline(always)]
fn to_words(vector: __m256i) -> Words {
    // SAFETY: as in `to_vector`.
    unsafe { transmute(vector) }
}

/// `f` of each lane of a half, spelled out because `array::from_fn` is not reliably inlined.
#[inline(always)]
fn each_lane<T>(half: usize, f: impl Fn(usize) -> T) -> [T; 4] {
    let i = 4 * half;
    [f(i), f(i + 1), f(i + 2), f(i + 3)]
}

#[inline(always)]
fn half_mask(mask: u32, half: usize) -> u32 {
    mask >> (4 * half)
}

impl<F: Field> Add for Avx2<F> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        by_halves!(h => detected!(limbs::add::<F>, self.0[h], other.0[h]))
    }
}

impl<F: Field> Sub for Avx2<F> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        by_halves!(h => detected!(limbs::sub::<F>, self.0[h], other.0[h]))
    }
}

impl<F: Field> Mul for Avx2<F> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(detected!(product::mul::<F>, self.0, other.0), PhantomData)
    }
}

derive_operators!([F: Field] Avx2<F>);

impl<F: Field> Raw for Avx2<F> {
    #[inline(always)]
    fn read<'a>(words: impl Fn(usize) -> &'a Words) -> Self {
        by_halves!(h => {
            let rows = each_lane(h, #[inline(always)] |lane| to_vector(*words(lane)));
            detected!(limbs::from_rows, rows)
        })
    }

    #[inline(always)]
    fn write(self, mut sink: impl FnMut(usize, Words)) {
        for half in 0..2 {
            let rows = detected!(limbs::to_rows, self.0[half]);
            for (lane, row) in rows.iter().enumerate() {
                sink(4 * half + lane, to_words(*row));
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
    fn square_minus(self, a: Self, b: Self) -> Self {
        self.square() - a - b
    }

    #[inline(always)]
    fn advance(self, slope: Self, from: Self, to: Self) -> Self {
        self + slope * (to - from)
    }

    #[inline(never)]
    fn out_of_line<T>(body: impl FnOnce() -> T) -> T {
        detected!(limbs::call, body)
    }
}

impl<F: Field> Packed<F> for Avx2<F> {
    const LANES: usize = 8;

    #[inline(always)]
    fn from_integers(value: impl Fn(usize) -> i64) -> Self {
        let (mut magnitudes, mut negative) = ([[0; 4]; 8], 0);
        for (lane, magnitude) in magnitudes.iter_mut().enumerate() {
            let value = value(lane);
            magnitude[0] = value.unsigned_abs();
            negative |= u32::from(value < 0) << lane;
        }
        let magnitudes =
            Self::read(|_| const { &F::R_SQUARED }) * Self::read(|lane| &magnitudes[lane]);
        Self::zero().plus_or_minus(!negative, magnitudes)
    }

    #[inline(always)]
    fn square(self) -> Self {
        Self(detected!(product::square::<F>, self.0), PhantomData)
    }

    #[inline(always)]
    fn zeros(self) -> u32 {
        detected!(limbs::zeros::<F>, self.0[0]) | detected!(limbs::zeros::<F>, self.0[1]) << 4
    }

    #[inline(always)]
    fn select(mask: u32, set: Self, clear: Self) -> Self {
        by_halves!(h => detected!(limbs::select, half_mask(mask, h), set.0[h], clear.0[h]))
    }
}
