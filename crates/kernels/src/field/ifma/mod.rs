//! Eight elements at once on AVX-512 IFMA. This file holds all of the arithmetic's unsafe code.
//!
//! The arithmetic in [`limbs`] is safe code that may only run on a processor with those
//! instructions. **Why it never runs elsewhere:** [`Ifma`] is private to this file, and the one
//! place that hands it to generic code is [`Detected::run`]. So if any of its methods is called,
//! detection has succeeded.
#![allow(unsafe_code)]

mod limbs;

use std::{
    arch::x86_64::__m256i,
    marker::PhantomData,
    mem::transmute,
    ops::{Add, Mul, Sub},
};

use super::{Field, Packed, Raw, Words, derive_operators};
use crate::Pass;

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

#[derive(Clone, Copy)]
struct Ifma<F>(limbs::Limbs, PhantomData<F>);

/// Calls a function of [`limbs`] from a method of [`Ifma`].
macro_rules! detected {
    ($function:ident $(::<$field:ty>)? ($($argument:expr),*)) => {
        // SAFETY: the function is safe but for the features it enables, and a method of `Ifma`
        // runs only after they were detected (see the top of this file).
        unsafe { limbs::$function $(::<$field>)? ($($argument),*) }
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

/// `[f(0), …, f(7)]`, spelled out because `array::from_fn` is not reliably inlined.
#[inline(always)]
fn each_lane<T>(f: impl Fn(usize) -> T) -> [T; 8] {
    [f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7)]
}

impl<F: Field> Add for Ifma<F> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(detected!(add::<F>(self.0, other.0)), PhantomData)
    }
}

impl<F: Field> Sub for Ifma<F> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(detected!(sub::<F>(self.0, other.0)), PhantomData)
    }
}

impl<F: Field> Mul for Ifma<F> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(detected!(mul::<F>(self.0, other.0)), PhantomData)
    }
}

derive_operators!(Ifma);

impl<F: Field> Raw for Ifma<F> {
    #[inline(always)]
    fn read<'a>(words: impl Fn(usize) -> &'a Words) -> Self {
        let rows = each_lane(
            #[inline(always)]
            |lane| to_vector(*words(lane)),
        );
        Self(detected!(from_rows(rows)), PhantomData)
    }

    #[inline(always)]
    fn write(self, mut sink: impl FnMut(usize, Words)) {
        let rows = detected!(to_rows(self.0));
        for (lane, row) in rows.iter().enumerate() {
            sink(lane, to_words(*row));
        }
    }

    #[inline(always)]
    fn canonical(self) -> Self {
        Self(detected!(canonical::<F>(self.0)), PhantomData)
    }

    #[inline(never)]
    fn out_of_line<T>(body: impl FnOnce() -> T) -> T {
        detected!(call(body))
    }
}

impl<F: Field> Packed<F> for Ifma<F> {
    const LANES: usize = 8;

    #[inline(always)]
    fn from_integers(value: impl Fn(usize) -> i64) -> Self {
        let values = each_lane(value);
        Self(detected!(from_integers::<F>(values)), PhantomData)
    }

    #[inline(always)]
    fn square(self) -> Self {
        Self(detected!(square::<F>(self.0)), PhantomData)
    }

    #[inline(always)]
    fn zeros(self) -> u32 {
        detected!(zeros::<F>(self.0)).into()
    }

    #[inline(always)]
    fn select(mask: u32, set: Self, clear: Self) -> Self {
        Self(detected!(select(mask as u8, set.0, clear.0)), PhantomData)
    }
}
