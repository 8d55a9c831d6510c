//! Random systems made of what the converter looks for, and of near misses, each with a solution.

use ark_bn254::Fr;
use ark_ff::{BigInteger, Field, PrimeField};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{R1cs, Side};

pub struct Drawn {
    rng: ChaCha8Rng,
    constraints: Vec<[Side; 3]>,
    /// They start with the constant.
    values: Vec<Fr>,
    bits: Vec<u32>,
}

pub fn sum(side: &Side, values: &[Fr]) -> Fr {
    side.iter().map(|&(wire, k)| Fr::from(k) * values[wire as usize]).sum()
}

impl Drawn {
    /// With at least so many wires, of which about one in `rarity` is public.
    pub fn system(seed: u64, wires: usize, rarity: u32) -> (R1cs, Vec<Fr>) {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut it = Self { rng, constraints: vec![], values: vec![Fr::ONE], bits: vec![] };
        (0..3).for_each(|_| _ = (it.input(), it.bit(None)));
        while it.values.len() < wires {
            match it.below(8) {
                0 => _ = it.input(),
                1 | 2 => it.permutation(),
                3 => it.words(),
                4 => _ = it.xor(),
                _ => it.anything(),
            }
        }
        let wires = it.values.len() as u32;
        let (public, private): (Vec<_>, Vec<_>) = (1..wires).partition(|_| it.below(rarity) == 0);
        let (order, mut places) = ([&[0][..], &public, &private].concat(), vec![0; wires as usize]);
        (0..).zip(&order).for_each(|(place, &wire)| places[wire as usize] = place);
        it.constraints.iter_mut().flatten().flatten().for_each(|t| t.0 = places[t.0 as usize]);
        let values = order.iter().map(|&wire| it.values[wire as usize]).collect();
        (R1cs { wires, public: public.len() as u32, constraints: it.constraints }, values)
    }

    fn below(&mut self, bound: u32) -> u32 {
        self.rng.next_u32() % bound
    }

    fn wire(&mut self, value: Fr) -> u32 {
        self.values.push(value);
        self.values.len() as u32 - 1
    }

    fn input(&mut self) -> u32 {
        let value = self.rng.next_u64().into();
        self.wire(value)
    }

    fn bit(&mut self, value: Option<bool>) -> u32 {
        let value = value.unwrap_or_else(|| self.below(2) == 1);
        let (bit, k) = (self.wire(value.into()), i64::from(self.below(3)) + 1);
        self.constraints.push([vec![(bit, k)], vec![(bit, 1), (0, -1)], vec![]]);
        self.bits.push(bit);
        bit
    }

    /// Mostly of recent wires.
    fn side(&mut self, terms: u32) -> Side {
        let term = |_| {
            let (wires, reach) =
                (self.values.len() as u32, [4, 4, 20, 200][self.below(4) as usize]);
            let wire =
                if self.below(8) == 0 { 0 } else { wires - 1 - self.below(wires.min(reach)) };
            (wire, i64::from(self.below(7)) - 3)
        };
        (0..terms).map(term).collect()
    }

    fn product(&mut self, a: &Side, b: &Side) -> Side {
        let out = vec![(self.wire(sum(a, &self.values) * sum(b, &self.values)), 1)];
        self.constraints.push([a.clone(), b.clone(), out.clone()]);
        out
    }

    /// It may define a wire, only restrict some, or repeat an earlier constraint.
    fn anything(&mut self) {
        let [a, mut b, mut c] = [(); 3].map(|()| {
            let terms = [0, 1, 1, 1, 2, 2, 3, 4, 6, 12][self.below(10) as usize];
            self.side(terms)
        });
        let earlier = self.below(self.constraints.len().min(9) as u32) as usize;
        let earlier = self.constraints[self.constraints.len() - 1 - earlier].clone();
        match self.below(10) {
            0 => return self.constraints.push(earlier),
            1 => b = a.clone(),
            2 => b = [a.clone(), vec![(0, -1)]].concat(),
            3 => b = earlier[0].clone(),
            4 => c.extend(&earlier[1]),
            _ => {}
        }
        let rest = sum(&a, &self.values) * sum(&b, &self.values) - sum(&c, &self.values);
        let k = i64::from(self.below(3)) + 1;
        c.push((self.wire(rest / Fr::from(k)), k));
        self.constraints.push([a, b, c]);
    }

    /// Like Poseidon, with a wire for each sum as under `--O1`, or with none as under `--O2`.
    fn permutation(&mut self) {
        let (width, has_wires) = (1 + self.below(5), self.below(2) == 0);
        let mut state = Vec::from_iter((0..width).map(|_| self.side(1)));
        for _ in 0..=self.below(7) {
            let powers = if self.below(3) == 0 { width } else { 1 };
            for x in &mut state[..powers as usize] {
                let square = self.product(x, x);
                let fourth = self.product(&square, &square);
                *x = self.product(&fourth, x);
            }
            let mix = |_| {
                let mut mixed = vec![(0, i64::from(self.below(9)))];
                for side in &state {
                    let k = i64::from(self.below(5)) - 1;
                    mixed.extend(side.iter().map(|&(wire, c)| (wire, c * k)));
                }
                let mut merged = std::collections::BTreeMap::new();
                mixed.into_iter().for_each(|(wire, k)| *merged.entry(wire).or_default() += k);
                let mixed = Side::from_iter(merged);
                if has_wires { self.product(&vec![(0, 1)], &mixed) } else { mixed }
            };
            state = (0..width).map(mix).collect();
        }
    }

    /// Of three bits, as circomlib has it.
    fn xor(&mut self) -> u32 {
        let [a, b, c] = [(); 3].map(|()| {
            let back = self.below(self.bits.len().min(30) as u32) as usize;
            self.bits[self.bits.len() - 1 - back]
        });
        let mid = self.product(&vec![(b, 1)], &vec![(c, 1)])[0].0;
        let ones = [a, b, c].iter().filter(|&&bit| self.values[bit as usize] == Fr::ONE).count();
        let out = self.wire((ones as u64 % 2).into());
        self.constraints.push([
            vec![(a, 1)],
            vec![(0, 1), (b, -2), (c, -2), (mid, 4)],
            vec![(out, 1), (b, -1), (c, -1), (mid, 2)],
        ]);
        out
    }

    /// A word that two sums share. A sum's lowest bit may have no wire, as under `--O2`.
    fn words(&mut self) {
        let length = 7 + self.below(4);
        let word = Side::from_iter((0..length).map(|i| (self.bit(None), 1 << i)));
        for _ in 0..2 {
            let mut total = word.clone();
            total.extend((0..self.below(6)).map(|i| (self.xor(), 1 << i)));
            let (value, first) = (sum(&total, &self.values).into_bigint(), self.below(2));
            total.extend(
                (first..=length).map(|i| (self.bit(Some(value.get_bit(i as usize))), -1 << i)),
            );
            let other =
                if first == 0 { vec![(0, 1)] } else { [total.clone(), vec![(0, -1)]].concat() };
            self.constraints.push([total, other, vec![]]);
        }
    }
}
