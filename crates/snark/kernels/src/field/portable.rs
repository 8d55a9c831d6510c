//! One element in four 64-bit words, for every processor.
//!
//! It differs from arkworks in that a product needs no final subtraction, and that no branch
//! depends on a value: on random elements those branches are mispredicted half of the time.

use std::{
    hint::select_unpredictable,
    marker::PhantomData,
    ops::{Add, Mul, Sub},
};

use super::{Field, Packed, Raw, Words, derive_operators, nothing_is_loose};

#[derive(Clone, Copy)]
pub(crate) struct Portable<F>(Words, PhantomData<F>);

/// `a + b mod 2^256`.
#[inline(always)]
fn add_words(a: Words, b: Words) -> Words {
    let (mut sum, mut carry) = ([0; 4], false);
    for i in 0..4 {
        (sum[i], carry) = a[i].carrying_add(b[i], carry);
    }
    sum
}

/// `a − b mod 2^256`, and whether `a < b`.
#[inline(always)]
pub(crate) fn sub_words(a: Words, b: Words) -> (Words, bool) {
    let (mut difference, mut borrow) = ([0; 4], false);
    for i in 0..4 {
        (difference[i], borrow) = borrowing_sub(a[i], b[i], borrow);
    }
    (difference, borrow)
}

/// From the standard method, the compiler does not make one chain of borrows on x86-64.
#[inline(always)]
fn borrowing_sub(a: u64, b: u64, borrow: bool) -> (u64, bool) {
    #[cfg(target_arch = "x86_64")]
    {
        let mut difference = 0;
        let borrow = std::arch::x86_64::_subborrow_u64(borrow.into(), a, b, &mut difference);
        (difference, borrow != 0)
    }
    #[cfg(not(target_arch = "x86_64"))]
    a.borrowing_sub(b, borrow)
}

impl<F: Field> Portable<F> {
    const TWO_P: Words = {
        let p = F::P;
        [p[0] << 1, p[1] << 1 | p[0] >> 63, p[2] << 1 | p[1] >> 63, p[3] << 1 | p[2] >> 63]
    };

    #[inline(always)]
    fn new(words: Words) -> Self {
        Self(words, PhantomData)
    }

    /// `a − b`, plus `modulus` if that is negative.
    #[inline(always)]
    fn wrapped_difference(a: Words, b: Words, modulus: Words) -> Self {
        let (difference, negative) = sub_words(a, b);
        let correction = modulus.map(|word| select_unpredictable(negative, word, 0));
        Self::new(add_words(difference, correction))
    }
}

impl<F: Field> Add for Portable<F> {
    type Output = Self;

    /// The sum is below `4p < 2^256`, and `2p` is taken off if it fits.
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self::wrapped_difference(add_words(self.0, other.0), Self::TWO_P, Self::TWO_P)
    }
}

impl<F: Field> Sub for Portable<F> {
    type Output = Self;

    /// The difference lies in `(−2p, 2p)`.
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self::wrapped_difference(self.0, other.0, Self::TWO_P)
    }
}

impl<F: Field> Mul for Portable<F> {
    type Output = Self;

    /// Montgomery's product, a word of `other` at a time: `t ← (t + a·word + m·p) / 2^64`.
    ///
    /// By induction `t < a + p < 3p < 2^256`, so the two top carries add without overflow.
    /// At the end `t < a·b / 2^256 + p < (4 / 5.28 + 1) p < 2p`.
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let (a, mut t) = (self.0, [0; 4]);
        for word in other.0 {
            let (low, mut product_carry) = a[0].carrying_mul(word, t[0]);
            let m = low.wrapping_mul(F::MINUS_INVERSE);
            let (_, mut reduction_carry) = m.carrying_mul(F::P[0], low);
            for i in 1..4 {
                let column;
                (column, product_carry) = a[i].carrying_mul_add(word, t[i], product_carry);
                (t[i - 1], reduction_carry) = m.carrying_mul_add(F::P[i], column, reduction_carry);
            }
            t[3] = product_carry + reduction_carry;
        }
        Self::new(t)
    }
}

derive_operators!(Portable);

impl<F: Field> Raw for Portable<F> {
    nothing_is_loose!();

    #[inline(always)]
    fn read<'a>(words: impl Fn(usize) -> &'a Words) -> Self {
        Self::new(*words(0))
    }

    #[inline(always)]
    fn from_short_integers(value: impl Fn(usize) -> i64) -> Self {
        let value = value(0);
        let magnitude = Self::new(F::R_SQUARED) * Self::new([value.unsigned_abs(), 0, 0, 0]);
        Self::select(u32::from(value < 0), -magnitude, magnitude)
    }

    #[inline(always)]
    fn write(self, mut sink: impl FnMut(usize, Words)) {
        sink(0, self.0);
    }

    #[inline(always)]
    fn canonical(self) -> Self {
        Self::wrapped_difference(self.0, F::P, F::P)
    }

    /// `2p − other` may be `2p` itself, and the difference is then still at least `−2p`.
    #[inline(always)]
    fn plus_or_minus(self, mask: u32, other: Self) -> Self {
        self - Self::select(mask, Self::new(sub_words(Self::TWO_P, other.0).0), other)
    }

    #[inline(always)]
    fn scale(&mut self, factor: &Self) {
        *self *= *factor;
    }

    #[inline(always)]
    fn square_minus(&self, a: &Self, b: &Self) -> Self {
        self.square() - *a - *b
    }

    #[inline(always)]
    fn advance(&self, slope: &Self, from: Self, to: Self) -> Self {
        *self + *slope * (to - from)
    }

    #[inline(never)]
    fn out_of_line<T>(body: impl FnOnce() -> T) -> T {
        body()
    }
}

impl<F: Field> Packed<F> for Portable<F> {
    const LANES: usize = 1;

    #[inline(always)]
    fn square(self) -> Self {
        self * self
    }

    #[inline(always)]
    fn zeros(self) -> u32 {
        u32::from(self.0 == [0; 4] || self.0 == F::P)
    }

    #[inline(always)]
    fn select(mask: u32, set: Self, clear: Self) -> Self {
        Self::new(std::array::from_fn(|i| {
            select_unpredictable(mask & 1 == 1, set.0[i], clear.0[i])
        }))
    }
}
