//! Several elements of one of BN254's two fields, operated on at once.
//!
//! In memory an element is what arkworks makes it: `x · 2^256 mod p` in four words. So tables are
//! plain slices, the same under every kernel, and only registers differ.
//!
//! **The invariant.** In a register an element is reduced lazily: it is any integer in `[0, 2p)`
//! with the right residue. Every operation takes and returns such integers, so no caller tracks a
//! bound. Both moduli lie between `1.512 · 2^253` and `1.513 · 2^253`, so `2^256 > 5.28 p`.
//! The AVX2 kernel has a form of its own in registers, and meets this one in `read` and `write`.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
mod divsteps;
#[cfg(target_arch = "x86_64")]
pub(crate) mod ifma;
mod invert;
pub(crate) mod portable;
#[cfg(target_arch = "x86_64")]
mod vector;

use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

use ark_ff::{BigInt, Fp256, MontBackend, MontConfig, PrimeField};

pub use invert::invert_all;
pub(crate) use invert::invert_lanes;

/// A 256-bit integer, lowest word first.
pub(crate) type Words = [u64; 4];

/// No kernel has more lanes than this.
pub const MAX_LANES: usize = 16;

/// So many products at most can share one reduction.
pub const MAX_PRODUCTS: usize = 5;

/// A term of [`Packed::sum_of_products`].
#[derive(Clone, Copy, Debug)]
pub struct Product<T> {
    /// What is multiplied.
    pub factors: [T; 2],
    /// Whether the product is subtracted.
    pub negated: bool,
}

/// BN254's scalar field or its base field.
pub trait Field: PrimeField + Montgomery {}

impl Field for ark_bn254::Fr {}
impl Field for ark_bn254::Fq {}

/// A field's representation. Other crates cannot name this trait, which seals [`Field`].
pub trait Montgomery {
    const P: Words;
    /// `-1/p mod 2^64`.
    const MINUS_INVERSE: u64;
    /// `2^256 mod p`, which represents 1.
    const R: Words;
    /// `2^512 mod p`. Multiplying by it takes an integer to its representation.
    const R_SQUARED: Words;

    fn words(&self) -> &Words;
    fn from_words(words: Words) -> Self;
}

impl<C: MontConfig<4>> Montgomery for Fp256<MontBackend<C, 4>> {
    const P: Words = C::MODULUS.0;
    const MINUS_INVERSE: u64 = C::INV;
    const R: Words = C::R.0;
    const R_SQUARED: Words = C::R2.0;

    #[inline(always)]
    fn words(&self) -> &Words {
        &self.0.0
    }

    #[inline(always)]
    fn from_words(words: Words) -> Self {
        Self::new_unchecked(BigInt(words))
    }
}

/// What only this crate needs of a kernel. Other crates cannot name it, which seals [`Packed`].
pub trait Raw: Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> {
    /// Elements that can only be added or subtracted, and may be cheaper to read.
    type Loose: Copy;

    /// Lane `i` is `words(i)`, which must be below `2p`.
    fn read<'a>(words: impl Fn(usize) -> &'a Words) -> Self;

    /// As [`read`](Self::read).
    fn read_loose<'a>(words: impl Fn(usize) -> &'a Words) -> Self::Loose;

    /// The same elements.
    fn loose(self) -> Self::Loose;

    /// Lane `i` is the element `value(i)`, which must be below `2^32` in size.
    fn from_short_integers(value: impl Fn(usize) -> i64) -> Self;

    /// Hands each lane to `sink`, as an integer below `2p`.
    fn write(self, sink: impl FnMut(usize, Words));

    /// The same residues, which `write` hands over below `p`.
    fn canonical(self) -> Self;

    /// `self − other`.
    fn minus(self, other: Self::Loose) -> Self;

    /// `self + other` in the lanes of `mask`, and `self − other` in the rest.
    fn plus_or_minus(self, mask: u32, other: Self::Loose) -> Self;

    /// `*self *= *factor` for operands that are in memory, without copying either.
    fn scale(&mut self, factor: &Self);

    /// `self² − a − b`.
    fn square_minus(&self, a: &Self, b: &Self::Loose) -> Self;

    /// `self + slope · (to − from)`.
    fn advance(&self, slope: &Self, from: Self, to: Self) -> Self;

    /// Calls `body`, which should be `#[inline(always)]`, as a function of its own that may still
    /// use the kernel's instructions.
    fn out_of_line<T>(body: impl FnOnce() -> T) -> T;
}

/// [`LANES`](Self::LANES) field elements, with every operator acting lane by lane.
///
/// Loads read zeros beyond the end of a slice and stores stop at it, so a loop over
/// `chunks(P::LANES)` needs no special case for its tail.
pub trait Packed<F: Field = ark_bn254::Fr>:
    Raw + Send + Sync + Neg<Output = Self> + AddAssign + SubAssign + MulAssign
{
    /// A power of two, at most [`MAX_LANES`].
    const LANES: usize;

    /// Lane `i` is the integer `value(i)`. Integers of 32 bits cost about a third of a product.
    #[inline(always)]
    fn from_integers(value: impl Fn(usize) -> i64) -> Self {
        let (mut values, mut sizes) = ([0; MAX_LANES], 0);
        for (lane, own) in values[..Self::LANES].iter_mut().enumerate() {
            *own = value(lane);
            sizes |= own.unsigned_abs();
        }
        if sizes >> 32 == 0 {
            Self::from_short_integers(|lane| values[lane])
        } else {
            from_long_integers(values)
        }
    }

    /// Of each lane.
    fn square(self) -> Self;

    /// One reduction serves all the terms, so each after the first costs about half a product.
    ///
    /// # Panics
    /// A kernel may, if there are more than [`MAX_PRODUCTS`].
    #[inline(always)]
    fn sum_of_products(terms: &[Product<&Self>]) -> Self {
        let mut sum = Self::zero();
        for &Product { factors: [a, b], negated } in terms {
            let product = *a * *b;
            sum = if negated { sum - product } else { sum + product };
        }
        sum
    }

    /// Bit `i` is set if lane `i` is zero.
    fn zeros(self) -> u32;

    /// Lane `i` is from `set` if bit `i` of `mask` is set, and otherwise from `clear`.
    fn select(mask: u32, set: Self, clear: Self) -> Self;

    /// Lane `i` is `*element(i)`. It takes the same instructions as a load.
    #[inline(always)]
    fn gather<'a>(element: impl Fn(usize) -> &'a F) -> Self {
        Self::read(|lane| element(lane).words())
    }

    /// The same value in every lane.
    #[inline(always)]
    fn splat(value: F) -> Self {
        Self::gather(|_| &value)
    }

    /// Zero in every lane.
    #[inline(always)]
    fn zero() -> Self {
        Self::splat(F::ZERO)
    }

    /// One in every lane.
    #[inline(always)]
    fn one() -> Self {
        Self::splat(F::ONE)
    }

    /// Lane `i` is `values[i]`.
    #[inline(always)]
    fn load(values: &[F]) -> Self {
        Self::load_interleaved::<1>(values)[0]
    }

    /// Lane `i` of result `k` is `values[K·i + k]`: for `K = 2`, the even rows and the odd rows.
    #[inline(always)]
    fn load_interleaved<const K: usize>(values: &[F]) -> [Self; K] {
        let padded;
        let values = match values.get(..K * Self::LANES) {
            Some(whole) => whole,
            None => {
                padded = pad::<F, K>(values);
                &padded.as_flattened()[..K * Self::LANES]
            }
        };
        let mut parts = [Self::zero(); K];
        for (k, part) in parts.iter_mut().enumerate() {
            *part = Self::gather(|lane| &values[K * lane + k]);
        }
        parts
    }

    /// The inverse of [`load`](Self::load).
    #[inline(always)]
    fn store(self, out: &mut [F]) {
        Self::store_interleaved([self], out);
    }

    /// The inverse of [`load_interleaved`](Self::load_interleaved).
    #[inline(always)]
    fn store_interleaved<const K: usize>(parts: [Self; K], out: &mut [F]) {
        for (k, part) in parts.into_iter().enumerate() {
            part.canonical().write(|lane, words| {
                if let Some(slot) = out.get_mut(K * lane + k) {
                    *slot = F::from_words(words);
                }
            });
        }
    }

    /// Of each lane.
    #[inline(always)]
    fn double(self) -> Self {
        self + self
    }

    /// `low + r · (high − low)`: one variable of a multilinear table bound to `r`.
    #[inline(always)]
    fn fold(low: Self, high: Self, r: Self) -> Self {
        low.advance(&r, low, high)
    }

    /// The sum of the lanes. Slow: call it after a loop, not inside.
    #[inline(always)]
    fn sum(self) -> F {
        let mut lanes = [F::ZERO; MAX_LANES];
        self.store(&mut lanes);
        lanes[..Self::LANES].iter().sum()
    }
}

#[cold]
fn from_long_integers<F: Field, P: Packed<F>>(values: [i64; MAX_LANES]) -> P {
    let high = P::from_short_integers(|lane| values[lane] >> 32) * P::splat(F::from(1_u64 << 32));
    high + P::from_short_integers(|lane| values[lane] & i64::from(u32::MAX))
}

#[cold]
fn pad<F: Field, const K: usize>(values: &[F]) -> [[F; K]; MAX_LANES] {
    let mut padded = [[F::ZERO; K]; MAX_LANES];
    padded.as_flattened_mut()[..values.len()].copy_from_slice(values);
    padded
}

/// Derives negation and the assigning operators from `+`, `-` and `*`.
macro_rules! derive_operators {
    ($packed:ident) => {
        $crate::field::derive_operators!($packed, AddAssign, add_assign, +);
        $crate::field::derive_operators!($packed, SubAssign, sub_assign, -);
        $crate::field::derive_operators!($packed, MulAssign, mul_assign, *);

        impl<F: Field> std::ops::Neg for $packed<F> {
            type Output = Self;

            #[inline(always)]
            fn neg(self) -> Self {
                Self::zero() - self
            }
        }
    };
    ($packed:ident, $assign:ident, $method:ident, $operator:tt) => {
        impl<F: Field> std::ops::$assign for $packed<F> {
            #[inline(always)]
            fn $method(&mut self, other: Self) {
                *self = *self $operator other;
            }
        }
    };
}
pub(crate) use derive_operators;

/// The items of [`Raw`] about loose elements, for a kernel in which they would save nothing.
macro_rules! nothing_is_loose {
    () => {
        type Loose = Self;

        #[inline(always)]
        fn read_loose<'a>(words: impl Fn(usize) -> &'a Words) -> Self {
            Self::read(words)
        }

        #[inline(always)]
        fn loose(self) -> Self {
            self
        }

        #[inline(always)]
        fn minus(self, other: Self) -> Self {
            self - other
        }
    };
}
pub(crate) use nothing_is_loose;
