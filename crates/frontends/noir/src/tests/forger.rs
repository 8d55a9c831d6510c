//! A prover who reads only the .r1cs file and the rows with lookups, and takes every liberty that it leaves.
//!
//! It goes through the constraints in order, and solves each for its newest wire. Wherever a wire is
//! not determined, it keeps the honest value or tries another, and works out all that follows.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{drawn::element, maps::Map};

pub type Side = Vec<(usize, Fr)>;

pub struct Constraints(pub Vec<[Side; 3]>, pub Vec<Map>);

impl Constraints {
    pub fn read(file: &[u8]) -> Self {
        let number = |rest: &mut &[u8]| {
            u32::from_le_bytes(rest.split_off(..4).unwrap().try_into().unwrap()) as usize
        };
        let (count, rest) = (number(&mut &file[84..]), &mut &file[100..]);
        let mut side = |_| {
            let terms = 0..number(rest);
            let term =
                |_| (number(rest), Fr::from_le_bytes_mod_order(rest.split_off(..32).unwrap()));
            terms.map(term).collect()
        };
        Self((0..count).map(|_| std::array::from_fn(&mut side)).collect(), Vec::new())
    }

    pub fn hold(&self, values: &[Fr]) -> bool {
        self.0.iter().all(|sides| excess(sides, values) == Fr::ZERO)
            && self.1.iter().all(|map| map.apply(values) == Some(values[map.output]))
    }

    /// Values that satisfy them, with the first `fixed` as in `honest`, if this try finds any.
    /// It departs from the honest value at a free wire if `departs` says so.
    pub fn forge(
        &self,
        honest: &[Fr],
        fixed: usize,
        rng: &mut ChaCha8Rng,
        departs: &mut dyn FnMut(&mut ChaCha8Rng) -> bool,
    ) -> Option<Vec<Fr>> {
        let (mut values, mut is_bit) = (honest.to_vec(), vec![false; honest.len()]);
        let mut is_set = Vec::from_iter((0..honest.len()).map(|wire| wire < fixed));
        let mut choose = |wire: usize, is_bit: bool, rng: &mut ChaCha8Rng| match departs(rng) {
            false => honest[wire],
            true if is_bit => Fr::ONE - honest[wire],
            true => {
                let others = [honest, &honest[..fixed]].map(|it| *it.choose(rng).unwrap());
                let any = [Fr::ZERO, Fr::ONE, honest[wire] + Fr::ONE, -honest[wire], element(rng)];
                *[&others[..], &any].concat().choose(rng).unwrap()
            }
        };
        let (mut maps, end) = (self.1.iter().peekable(), [Vec::new(), Vec::new(), Vec::new()]);
        let newest = |sides: &[Side; 3]| sides.iter().flatten().map(|term| term.0).max();
        for (sides, newest) in
            self.0.iter().map(|it| (it, newest(it))).chain([(&end, Some(usize::MAX))])
        {
            while let Some(map) = maps.next_if(|map| Some(map.output) <= newest) {
                for &(wire, _) in &map.input {
                    if !std::mem::replace(&mut is_set[wire], true) {
                        values[wire] = choose(wire, is_bit[wire], rng);
                    }
                }
                (values[map.output], is_set[map.output]) = (map.apply(&values)?, true);
            }
            let mut open = Vec::from_iter(sides.iter().flatten().map(|term| term.0));
            open.retain(|&wire| !is_set[wire]);
            open.sort_by_key(|&wire| (!is_bit[wire], wire));
            open.dedup();
            let Some((&last, others)) = open.split_last() else {
                (excess(sides, &values) == Fr::ZERO).then_some(())?;
                continue;
            };
            if is_bit[last] && sides[0].is_empty() {
                spell(&sides[2], &open, &mut values, rng.random());
                open.iter().for_each(|&wire| is_set[wire] = true);
                continue;
            }
            for &wire in others {
                (values[wire], is_set[wire]) = (choose(wire, is_bit[wire], rng), true);
            }
            let [at_0, at_1, at_2] = [0, 1, 2].map(|value| {
                values[last] = value.into();
                excess(sides, &values)
            });
            if at_2 - at_1 != at_1 - at_0 {
                is_bit[last] = [at_0, at_1] == [Fr::ZERO; 2];
            } else if at_0 != at_1 {
                let fall = at_0 - at_1;
                values[last] = if fall.square() == Fr::ONE { at_0 * fall } else { at_0 / fall };
                is_set[last] = true;
            }
        }
        for wire in (0..honest.len()).filter(|&wire| !is_set[wire]) {
            values[wire] = choose(wire, is_bit[wire], rng);
        }
        self.hold(&values).then_some(values)
    }
}

pub fn total(side: &Side, values: &[Fr]) -> Fr {
    side.iter().map(|&(wire, coefficient)| coefficient * values[wire]).sum()
}

fn excess([a, b, c]: &[Side; 3], values: &[Fr]) -> Fr {
    total(a, values) * total(b, values) - total(c, values)
}

/// Sets `bits`, whose weights double, to make the side zero. With `wraps` they spell the number
/// plus the modulus, if they can.
fn spell(side: &Side, bits: &[usize], values: &mut [Fr], wraps: bool) {
    bits.iter().for_each(|&wire| values[wire] = Fr::ZERO);
    let unit = side.iter().find(|term| term.0 == bits[0]).unwrap().1;
    let number = (-total(side, values) / unit).into_bigint();
    let mut wrapped = number;
    wrapped.add_with_carry(&Fr::MODULUS);
    let number = if wraps && wrapped.num_bits() as usize <= bits.len() { wrapped } else { number };
    bits.iter().enumerate().for_each(|(at, &wire)| values[wire] = number.get_bit(at).into());
}
