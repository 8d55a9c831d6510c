//! Scalars as signed digits.
//!
//! A scalar `s` is taken as the integer `s` or `s − r`, whichever is nearer zero, so that small
//! negative numbers are short. Booth's recoding then reads each digit from its own bits of the
//! two's complement and the one bit below, with no carry between digits:
//!
//! ```text
//! digit = (bits offset .. offset + width, signed) + (bit offset − 1)      |digit| ≤ 2^(width − 1)
//! ```

use ark_bn254::Fr;
use ark_ff::{BigInt, BigInteger, PrimeField};

use crate::field::{Montgomery, Words, portable::sub_words};
use crate::{Packed, Pass};

/// Bits of two's complement that hold any scalar, since `r / 2 < 2^253`.
pub(super) const FULL_BITS: usize = 254;

/// Some consecutive bits of every scalar.
#[derive(Clone, Copy)]
pub(super) struct Window {
    pub offset: usize,
    pub width: usize,
}

impl Window {
    /// `count` windows, as even as can be, that cover `bits` bits.
    pub fn covering(bits: usize, count: usize) -> Vec<Self> {
        let edge = |i| i * bits / count;
        (0..count).map(|i| Self { offset: edge(i), width: edge(i + 1) - edge(i) }).collect()
    }

    pub fn largest_digit(self) -> usize {
        1 << (self.width - 1)
    }
}

/// The nonzero scalars of a list that fall in one class of size.
pub(super) struct Terms {
    /// Bits of two's complement that hold every one of them.
    pub bits: usize,
    /// Where each stood in the list.
    pub indices: Vec<u32>,
    /// Twice each integer, which supplies bit −1. Word by word, since a window reads two at most.
    doubled: Vec<Vec<u64>>,
}

impl Terms {
    #[inline(always)]
    pub fn pick(integers: &[Words], indices: &[u32]) -> Self {
        let picked = || indices.iter().map(|&index| &integers[index as usize]);
        let mut magnitudes = BigInt([0; 4]);
        for integer in picked() {
            let sign = (integer[3] as i64 >> 63) as u64;
            magnitudes |= BigInt(integer.map(|word| word ^ sign));
        }
        let bits = magnitudes.num_bits() as usize + 1;
        let below = |integer: &Words, i: usize| if i == 0 { 0 } else { integer[i - 1] >> 63 };
        let word = |i| picked().map(|integer| integer[i] << 1 | below(integer, i)).collect();
        Self { bits, indices: indices.to_vec(), doubled: (0..=bits / 64).map(word).collect() }
    }

    pub fn len(&self) -> usize {
        self.indices.len()
    }

    /// Each scalar's index and its digit in `window`.
    #[inline(always)]
    pub fn digits(&self, Window { offset, width }: Window) -> impl Iterator<Item = (usize, i64)> {
        // Above `bits` every digit is zero, and a window that reaches there may as well end there.
        let width = width.min(self.bits.saturating_sub(offset));
        let (indices, top) =
            if width == 0 { (&[][..], 0) } else { (&self.indices[..], offset + width) };
        let (high, low) = (&self.doubled[top / 64], &self.doubled[(top / 64).saturating_sub(1)]);
        let up = 63 - top % 64;
        indices.iter().zip(high).zip(low).map(move |((&index, &high), &low)| {
            let top_aligned = (high << up | low >> 1 >> (63 - up)) as i64;
            (index as usize, ((top_aligned >> (63 - width)) + 1) >> 1)
        })
    }
}

/// Splits scalars into those of one word and the rest. Kept apart, short ones cost nothing in the
/// windows that only long ones reach.
///
/// No branch here depends on a scalar: on random bits it would cost as much as the additions do.
pub(super) struct Recode<'a>(pub &'a [Fr]);

impl Pass for Recode<'_> {
    type Output = [Terms; 2];

    #[inline(always)]
    fn run<P: Packed>(self) -> [Terms; 2] {
        let mut integers = vec![[0; 4]; self.0.len().next_multiple_of(P::LANES)];
        for (scalars, out) in self.0.chunks(P::LANES).zip(integers.chunks_exact_mut(P::LANES)) {
            let plain = P::load(scalars) * P::read(|_| &[1, 0, 0, 0]);
            plain.canonical().write(|lane, words| out[lane] = words);
        }
        let (mut short, mut long) = (vec![0; integers.len()], vec![0; integers.len()]);
        let (mut shorts, mut longs) = (0, 0);
        for (index, integer) in integers.iter_mut().enumerate() {
            let (_, negative) = sub_words(Fr::MODULUS_MINUS_ONE_DIV_TWO.0, *integer);
            let sign = u64::from(negative).wrapping_neg();
            (*integer, _) = sub_words(*integer, Fr::P.map(|word| word & sign));
            let is_long = (integer[1] ^ sign) | (integer[2] ^ sign) | (integer[3] ^ sign) != 0;
            (short[shorts], long[longs]) = (index as u32, index as u32);
            shorts += usize::from(!is_long & (integer[0] | sign != 0));
            longs += usize::from(is_long);
        }
        [Terms::pick(&integers, &short[..shorts]), Terms::pick(&integers, &long[..longs])]
    }
}
