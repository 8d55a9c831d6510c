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
use ark_ff::{AdditiveGroup, PrimeField};

use crate::field::{Montgomery, Words, portable::sub_words};
use crate::{Kernel, Packed, Pass};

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
#[derive(Default)]
pub(super) struct Terms {
    /// Bits of two's complement that hold every one of them.
    pub bits: usize,
    /// Where each stood in the list.
    indices: Vec<u32>,
    /// Twice each integer, which supplies bit −1. Word by word, since a window reads two at most.
    doubled: [Vec<u64>; 4],
}

impl Terms {
    /// The scalars of about one word, and the rest. Kept apart, short ones cost nothing in the
    /// windows that only long ones reach.
    pub fn short_and_long(kernel: Kernel, scalars: &[Fr]) -> [Self; 2] {
        let mut classes = [Self::default(), Self::default()];
        for (index, integer) in kernel.run(Integers(scalars)).iter().enumerate() {
            let integer = *integer.words();
            if integer == [0; 4] {
                continue;
            }
            let (_, negative) = sub_words(Fr::MODULUS_MINUS_ONE_DIV_TWO.0, integer);
            let sign = u64::from(negative).wrapping_neg();
            let (signed, _) = sub_words(integer, Fr::P.map(|word| word & sign));
            let top = (1..4).rev().find(|&i| signed[i] != sign).unwrap_or(0);
            let bits = 64 * top + 65 - (signed[top] ^ sign).leading_zeros() as usize;
            classes[usize::from(top > 0)].push(index, signed, bits);
        }
        classes
    }

    fn push(&mut self, index: usize, signed: Words, bits: usize) {
        self.bits = self.bits.max(bits);
        self.indices.push(index as u32);
        let mut below = 0;
        for (words, word) in self.doubled.iter_mut().zip(signed) {
            words.push(word << 1 | below >> 63);
            below = word;
        }
    }

    pub fn len(&self) -> usize {
        self.indices.len()
    }

    /// Each scalar's index and its digit in `window`.
    #[inline(always)]
    pub fn digits(&self, Window { offset, width }: Window) -> impl Iterator<Item = (usize, i64)> {
        // The 64 bits that end with the window's top bit start `unused` bits into `low`.
        let top = offset + width;
        let (high, low) = (&self.doubled[top / 64], &self.doubled[(top / 64).saturating_sub(1)]);
        let up = 63 - top % 64;
        self.indices.iter().zip(high).zip(low).map(move |((&index, &high), &low)| {
            let aligned = (high << up | low >> 1 >> (63 - up)) as i64;
            (index as usize, ((aligned >> (63 - width)) + 1) >> 1)
        })
    }
}

/// Takes scalars out of Montgomery form: the results' words are the integers themselves.
struct Integers<'a>(&'a [Fr]);

impl Pass for Integers<'_> {
    type Output = Vec<Fr>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Vec<Fr> {
        let mut integers = vec![Fr::ZERO; self.0.len()];
        for (scalars, out) in self.0.chunks(P::LANES).zip(integers.chunks_mut(P::LANES)) {
            (P::load(scalars) * P::read(|_| &[1, 0, 0, 0])).store(out);
        }
        integers
    }
}
