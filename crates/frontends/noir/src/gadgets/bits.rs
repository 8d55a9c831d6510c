//! Values that are known to be 0 or 1. Their witnesses take no field arithmetic.

use std::{array, sync::LazyLock};

use ark_bn254::Fr;
use ark_ff::{BigInt, BigInteger, Field, PrimeField};

use crate::system::{Sum, System};

/// More bits than these could spell a value in two ways.
pub const MAX_BITS: usize = Fr::MODULUS_BIT_SIZE as usize - 1;

pub fn power_of_two(exponent: usize) -> Fr {
    static POWERS: LazyLock<[Fr; MAX_BITS]> =
        LazyLock::new(|| array::from_fn(|at| Fr::from(2).pow([at as u64])));
    POWERS[exponent]
}

#[derive(Clone, Copy, Debug)]
pub struct Bit {
    /// Wire 0 is the constant 1.
    wire: u32,
    is_negated: bool,
    value: bool,
}

impl Bit {
    pub fn of(value: bool) -> Self {
        Self { wire: 0, is_negated: !value, value }
    }

    fn as_constant(self) -> Option<bool> {
        (self.wire == 0).then_some(self.value)
    }
}

impl std::ops::Not for Bit {
    type Output = Self;

    fn not(self) -> Self {
        Self { is_negated: !self.is_negated, value: !self.value, ..self }
    }
}

impl System {
    /// A new wire, which the constraint must force to be a bit if the `inputs` are.
    fn derive<const N: usize>(
        &mut self,
        value: bool,
        inputs: [Bit; N],
        constraint: impl FnOnce([Sum; N], Sum) -> [Sum; 3],
    ) -> Bit {
        let bit = Bit { wire: self.wire(u8::from(value).into()), is_negated: false, value };
        self.require_with(|it| constraint(inputs.map(|bit| it.pack(&[bit])), it.pack(&[bit])));
        bit
    }

    /// A bit that a forger may choose.
    pub fn hint_bit(&mut self, value: bool) -> Bit {
        self.derive(value, [], |[], bit| [&bit - &Sum::ONE, bit, Sum::ZERO])
    }

    /// The number that `bits` spell, lowest first.
    pub fn pack(&self, bits: &[Bit]) -> Sum {
        assert!(bits.len() <= MAX_BITS, "so many bits could wrap around");
        let mut number = BigInt::<4>::zero();
        for (at, bit) in bits.iter().enumerate() {
            number.0[at / 64] |= u64::from(bit.value) << (at % 64);
        }
        if bits.iter().all(|bit| bit.as_constant().is_some()) {
            return Sum::of(number.into());
        }
        let terms = bits.iter().enumerate().flat_map(|(at, bit)| {
            let weight = power_of_two(at);
            let own = (bit.wire, if bit.is_negated { -weight } else { weight });
            bit.is_negated.then_some((0, weight)).into_iter().chain([own])
        });
        self.sum(number.into(), 2 * bits.len(), terms)
    }

    /// Requires `sum < 2^count`, and gives its bits, lowest first.
    pub fn bits(&mut self, sum: &Sum, count: usize) -> Vec<Bit> {
        let number = sum.value().into_bigint();
        let bits = Vec::from_iter((0..count).map(|at| match sum.as_constant() {
            Some(_) => Bit::of(number.get_bit(at)),
            None => self.hint_bit(number.get_bit(at)),
        }));
        self.require_equal(&self.pack(&bits), sum);
        bits
    }

    /// Requires that `bits`, lowest first, spell at most `bound`, which has as many.
    pub fn require_at_most(&mut self, bits: &[Bit], bound: BigInt<4>) {
        let places = Vec::from_iter((0..bits.len()).rev());
        let mut is_tied = Bit::of(true);
        for run in places.chunk_by(|&a, &b| bound.get_bit(a) == bound.get_bit(b)) {
            if bound.get_bit(run[0]) {
                is_tied = run.iter().fold(is_tied, |all, &at| self.and(all, bits[at]));
            } else {
                self.require_with(|it| {
                    let ones = run.iter().map(|&at| it.pack(&[bits[at]])).sum();
                    [it.pack(&[is_tied]), ones, Sum::ZERO]
                });
            }
        }
    }

    pub fn and(&mut self, a: Bit, b: Bit) -> Bit {
        match (a.as_constant(), b.as_constant()) {
            (Some(false), _) | (_, Some(true)) => a,
            (Some(true), _) | (_, Some(false)) => b,
            _ => self.derive(a.value & b.value, [a, b], |[a, b], and| [a, b, and]),
        }
    }

    pub fn xor(&mut self, a: Bit, b: Bit) -> Bit {
        match (a.as_constant(), b.as_constant()) {
            (Some(false), _) => b,
            (Some(true), _) => !b,
            (_, Some(_)) => self.xor(b, a),
            _ => self.derive(a.value ^ b.value, [a, b], |[a, b], xor| {
                [&a + &a, b.clone(), a + &b - &xor]
            }),
        }
    }

    pub fn parity<const N: usize>(&mut self, bits: [Bit; N]) -> Bit {
        bits.into_iter().fold(Bit::of(false), |all, bit| self.xor(all, bit))
    }

    pub fn choose(&mut self, bits @ [condition, then, otherwise]: [Bit; 3]) -> Bit {
        let chosen = if condition.value { then } else { otherwise };
        if condition.as_constant().is_some() {
            return chosen;
        }
        self.derive(chosen.value, bits, |[condition, then, otherwise], chosen| {
            [condition, then - &otherwise, chosen - &otherwise]
        })
    }

    pub fn majority(&mut self, [a, b, c]: [Bit; 3]) -> Bit {
        let both = self.and(b, c);
        let value = both.value | (a.value & (b.value ^ c.value));
        self.derive(value, [a, b, c, both], |[a, b, c, both], majority| {
            [a, b + &c - &both - &both, majority - &both]
        })
    }
}
