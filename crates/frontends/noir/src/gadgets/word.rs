//! Words of 32 bits, for SHA-256 and BLAKE.

use std::array;

use super::bits::{Bit, power_of_two};
use crate::system::{Sum, System};

pub type Bits = [Bit; 32];

/// The fractions of the square roots of the first primes, with which both hashes start.
pub const SQUARE_ROOTS: [u32; 8] = {
    let (primes, mut roots, mut at) = ([2u128, 3, 5, 7, 11, 13, 17, 19], [0; 8], 0);
    while at < 8 {
        roots[at] = (primes[at] << 64).isqrt() as u32;
        at += 1;
    }
    roots
};

/// A number and its bits, lowest first.
#[derive(Clone, Debug)]
pub struct Word {
    pub bits: Bits,
    pub sum: Sum,
}

impl Word {
    pub fn of(number: u32) -> Self {
        let bits = array::from_fn(|at| Bit::of(number >> at & 1 == 1));
        Self { bits, sum: Sum::of(number.into()) }
    }
}

pub fn rotate_right<const N: usize>(bits: [Bit; N], by: usize) -> [Bit; N] {
    array::from_fn(|at| bits[(at + by) % N])
}

impl System {
    pub fn word(&self, bits: Bits) -> Word {
        Word { sum: self.pack(&bits), bits }
    }

    /// Applies `operation` at each place.
    pub fn bitwise<const WORDS: usize, const N: usize>(
        &mut self,
        words: [[Bit; N]; WORDS],
        operation: impl Fn(&mut Self, [Bit; WORDS]) -> Bit,
    ) -> [Bit; N] {
        array::from_fn(|at| operation(self, words.each_ref().map(|word| word[at])))
    }

    /// What is left modulo 2^32 of a `total` of at most so many `words`.
    pub fn wrap(&mut self, total: &Sum, words: u32) -> Word {
        let bits = self.bits(total, 32 + words.next_power_of_two().ilog2() as usize);
        let sum = self.name(total - &(self.pack(&bits[32..]) * power_of_two(32)));
        Word { bits: array::from_fn(|at| bits[at]), sum }
    }
}
