//! Constants of a field in five signed limbs of radix `2^51`, the lower four at most `u = 2^50`.
#![deny(unsafe_code)]

use super::doubles::each;
use crate::field::Words;

type Digits = [i64; 5];

const MASK: i64 = (1 << 51) - 1;

const fn digits([a, b, c, d]: Words) -> Digits {
    let [a, b, c, d, top] = [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12];
    [a as i64 & MASK, b as i64 & MASK, c as i64 & MASK, d as i64 & MASK, top as i64]
}

/// `x` modulo `2^51`, in `[−u, u)`.
pub const fn signed_digit(x: i64) -> i64 {
    x << 13 >> 13
}

const fn limbs(x: Digits) -> [f64; 5] {
    let (mut limbs, mut rest, mut i) = ([0.0; 5], x[0], 0);
    while i < 4 {
        limbs[i] = signed_digit(rest) as f64;
        rest = x[i + 1] + ((rest - signed_digit(rest)) >> 51);
        i += 1;
    }
    limbs[4] = rest as f64;
    limbs
}

/// `x/2` if that is whole, and otherwise `(x − p)/2`.
const fn halve(mut x: Digits, p: Digits) -> Digits {
    let (is_odd, mut i) = (x[0] & 1, 0);
    let mut rest = x[0] - is_odd * p[0];
    while i < 4 {
        let next = x[i + 1] - is_odd * p[i + 1] + (rest >> 51);
        x[i] = (rest & MASK) >> 1 | (next & 1) << 50;
        (rest, i) = (next, i + 1);
    }
    x[4] = rest >> 1;
    x
}

/// `2^(−exponent) mod p`, between `−p` and 0.
const fn inverse_power(p: Words, exponent: usize) -> Digits {
    let (mut x, mut done) = ([1, 0, 0, 0, 0], 0);
    while done < exponent {
        (x, done) = (halve(x, digits(p)), done + 1);
    }
    x
}

/// The same or that plus `p`, whichever has the smaller largest limb.
pub const fn flattest_inverse_power(p: Words, exponent: usize) -> [f64; 5] {
    const fn largest([a, b, c, d, top]: [f64; 5]) -> f64 {
        a.abs().max(b.abs()).max(c.abs()).max(d.abs()).max(top.abs())
    }
    let (x, p) = (inverse_power(p, exponent), digits(p));
    let (below, above) = (limbs(x), limbs(each!(limb i => x[i] + p[i])));
    if largest(below) <= largest(above) { below } else { above }
}

/// `(1 − p)/2`.
pub const fn half_of_one_minus(p: Words) -> [f64; 5] {
    limbs(inverse_power(p, 1))
}

pub const fn modulus(p: Words) -> [f64; 5] {
    limbs(digits(p))
}

/// How a register holds the `words` of an element: at most `p/2` in size.
pub const fn half_of(words: Words, p: Words) -> [f64; 5] {
    limbs(halve(digits(words), digits(p)))
}
