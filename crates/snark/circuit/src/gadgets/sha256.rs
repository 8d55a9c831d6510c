//! SHA-256 (FIPS 180-4) on words of 32 bits, with [`Bitwise`] for its logic and [`Range`] for its
//! rotations and carries.

use std::array;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};

use super::Operation::{And, Xor};
use super::{Bitwise, Range};
use crate::{Builder, Variable};

const WORD_BITS: u32 = 32;
/// No sum has more than eight words.
const CARRY_BITS: u32 = 3;

/// A block takes about 3,500 rows. The tables take about 2^17 more, once for all the hashes.
pub struct Sha256 {
    bitwise: Bitwise,
    range: Range,
}

#[derive(Clone, Copy)]
enum Right {
    Rotate(u32),
    Shift(u32),
}
use Right::{Rotate, Shift};

impl Sha256 {
    /// Defines its gates and tables.
    pub fn new(builder: &mut Builder) -> Self {
        Self { bitwise: Bitwise::new(builder, WORD_BITS), range: Range::new(builder, 8) }
    }

    /// The digest of a message, as eight big-endian words. It also requires each byte to be one.
    pub fn hash(&mut self, builder: &mut Builder, bytes: &[Variable]) -> [Variable; 8] {
        bytes.iter().for_each(|&byte| self.range.check(builder, byte, 8));
        let mut padding = vec![0x80];
        padding.resize((bytes.len() + 9).next_multiple_of(64) - bytes.len() - 8, 0);
        padding.extend((8 * bytes.len() as u64).to_be_bytes());
        let mut padded = bytes.to_vec();
        padded.extend(padding.into_iter().map(|byte| builder.constant(byte.into())));

        let mut state = fractions(f64::sqrt).map(|word| builder.constant(word.into()));
        for block in padded.chunks(64) {
            let words = array::from_fn(|i| {
                let shift_in = |word, &byte| linear(builder, [256.into(), Fr::ONE], word, byte);
                block[4 * i + 1..4 * i + 4].iter().fold(block[4 * i], shift_in)
            });
            state = self.compress(builder, state, words);
        }
        state
    }

    /// The compression function, of variables that are known to be words.
    fn compress(
        &mut self,
        builder: &mut Builder,
        state: [Variable; 8],
        block: [Variable; 16],
    ) -> [Variable; 8] {
        let mut w = block.to_vec();
        for t in 16..64 {
            let s0 = self.sigma(builder, w[t - 15], [Rotate(7), Rotate(18), Shift(3)]);
            let s1 = self.sigma(builder, w[t - 2], [Rotate(17), Rotate(19), Shift(10)]);
            w.push(self.wrapping_sum(builder, &[w[t - 16], s0, w[t - 7], s1]));
        }
        let mut working = state;
        for (w, k) in w.into_iter().zip(fractions::<64>(f64::cbrt)) {
            let [a, b, c, d, e, f, g, h] = working;
            let s0 = self.sigma(builder, a, [2, 13, 22].map(Rotate));
            let s1 = self.sigma(builder, e, [6, 11, 25].map(Rotate));
            let choice = self.choose(builder, e, f, g);
            // Where a and b differ, c has the casting vote.
            let differ = self.bitwise.apply(builder, Xor, a, b);
            let majority = self.choose(builder, differ, c, b);
            let t1 = builder.define([Fr::ONE, Fr::ONE, Fr::ZERO, k.into()], h, w);
            let t1 = [s1, choice].into_iter().fold(t1, |sum, term| builder.add(sum, term));
            let next_a = self.wrapping_sum(builder, &[t1, s0, majority]);
            working = [next_a, a, b, c, self.wrapping_sum(builder, &[t1, d]), e, f, g];
        }
        array::from_fn(|i| self.wrapping_sum(builder, &[state[i], working[i]]))
    }

    /// The bits of `yes` where `mask` has a 1, and elsewhere those of `no`.
    fn choose(
        &mut self,
        builder: &mut Builder,
        mask: Variable,
        yes: Variable,
        no: Variable,
    ) -> Variable {
        let differ = self.bitwise.apply(builder, Xor, yes, no);
        let flips = self.bitwise.apply(builder, And, mask, differ);
        self.bitwise.apply(builder, Xor, flips, no)
    }

    /// The XOR of three rotations or shifts. Each is `(x − low)/2^n`, plus `low·2^(32 − n)` in a
    /// rotation. The XOR requires that to be a word, which it is only if `low < 2^n` is `x mod 2^n`.
    fn sigma(&mut self, builder: &mut Builder, x: Variable, moves: [Right; 3]) -> Variable {
        let [first, second, third] = moves.map(|right| {
            let (n, wrapped) = match right {
                Rotate(n) => (n, Fr::from(1u64 << (WORD_BITS - n))),
                Shift(n) => (n, Fr::ZERO),
            };
            let low = builder.input((integer(builder, x) % (1 << n)).into());
            self.range.check(builder, low, n);
            let down = Fr::from(1u64 << n).inverse().expect("it is not zero");
            linear(builder, [down, wrapped - down], x, low)
        });
        let two = self.bitwise.apply(builder, Xor, first, second);
        self.bitwise.apply(builder, Xor, two, third)
    }

    fn wrapping_sum(&mut self, builder: &mut Builder, terms: &[Variable]) -> Variable {
        let sum = terms[1..].iter().fold(terms[0], |sum, &term| builder.add(sum, term));
        let carry = builder.input((integer(builder, sum) >> WORD_BITS).into());
        self.range.check(builder, carry, CARRY_BITS);
        let word = linear(builder, [Fr::ONE, -Fr::from(1u64 << WORD_BITS)], sum, carry);
        self.range.check(builder, word, WORD_BITS);
        word
    }
}

fn linear(builder: &mut Builder, [of_a, of_b]: [Fr; 2], a: Variable, b: Variable) -> Variable {
    builder.define([of_a, of_b, Fr::ZERO, Fr::ZERO], a, b)
}

/// The lowest 64 bits of a variable's value.
fn integer(builder: &Builder, variable: Variable) -> u64 {
    builder.value(variable).into_bigint().0[0]
}

/// The standard's constants: the first 32 bits of the fractions of the roots of the first primes.
fn fractions<const N: usize>(root: fn(f64) -> f64) -> [u32; N] {
    let mut primes = (2u32..).filter(|&n| (2..n).all(|divisor| !n.is_multiple_of(divisor)));
    array::from_fn(|_| {
        let prime = primes.next().expect("primes do not end");
        (root(prime.into()).fract() * 2f64.powi(32)) as u32
    })
}
