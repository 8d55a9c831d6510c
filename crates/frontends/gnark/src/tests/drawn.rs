//! Drawn systems of gnark's gadgets, each with its own power of the challenge.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::draft::{Draft, minus, number, plus, scaled};
use super::forger::Side;

pub const PUBLIC: usize = 3;

pub fn element(rng: &mut ChaCha8Rng) -> Fr {
    Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gadget {
    Range,
    /// Any constants, read at sums of wires.
    Table,
    /// A product of two or three polynomials of limbs, as in an emulated field.
    Limbs,
    /// Many products in one polynomial, by Horner's rule, as in a small emulated field.
    Batch,
}

pub const GADGETS: [Gadget; 4] = [Gadget::Range, Gadget::Table, Gadget::Limbs, Gadget::Batch];

/// What a gadget does once it has its challenge.
type Deferred = Box<dyn FnOnce(&mut Draft, &Side)>;

/// Its values satisfy it at the challenge `x`. They do at no other if a gadget is `planted`.
/// Its inputs are then all public, so that no other witness has its statement.
pub fn system(rng: &mut ChaCha8Rng, gadgets: &[Gadget], planted: Option<usize>, x: Fr) -> Draft {
    let mut draft = Draft::new(&[(); PUBLIC].map(|()| element(rng)));
    draft.publish(if planted.is_some() { 300 } else { 0 });
    let pool = (1..=PUBLIC).map(|wire| vec![(wire, Fr::ONE)]).collect();
    let mut drawing = Drawing { draft, pool, rng };
    let mut deferred = Vec::new();
    for (at, gadget) in gadgets.iter().enumerate() {
        drawing.plain();
        let plant = (planted == Some(at)).then(|| x.pow([at as u64 + 1]));
        deferred.push(match gadget {
            Gadget::Range => drawing.table(true, plant),
            Gadget::Table => drawing.table(false, plant),
            Gadget::Limbs => drawing.limbs(plant),
            Gadget::Batch => drawing.batch(plant),
        });
    }
    drawing.plain();
    let mut draft = drawing.draft;
    let root = draft.commit(x);
    let mut own = root.clone();
    for gadget in deferred {
        gadget(&mut draft, &own);
        own = draft.mul(&root, &own);
    }
    draft
}

struct Drawing<'a> {
    draft: Draft,
    pool: Vec<Side>,
    rng: &'a mut ChaCha8Rng,
}

impl Drawing<'_> {
    fn sum(&mut self, most: usize) -> Side {
        let term = |_| {
            let factor = [Fr::ONE, -Fr::ONE, element(self.rng)];
            let term = [self.pool.choose(self.rng).unwrap(), &number(1)]
                [usize::from(self.rng.random_ratio(1, 5))]
            .clone();
            scaled(&term, *factor.choose(self.rng).unwrap())
        };
        (0..most).flat_map(term).collect()
    }

    fn short_sum(&mut self) -> Side {
        let terms = self.rng.random_range(1..4);
        self.sum(terms)
    }

    fn wire(&mut self, value: Fr) -> Side {
        self.pool.push(self.draft.wire(value));
        self.pool.last().unwrap().clone()
    }

    /// Bits, and fifth powers in long sums, which give rows with powers that define a variable.
    fn plain(&mut self) {
        let mut all = self.sum(6);
        for _ in 0..self.rng.random_range(0..6) {
            let bit = self.rng.random_range(0..2u8);
            let (bit, base) = (self.wire(bit.into()), self.short_sum());
            self.draft.require(&bit, &minus(&number(1), &bit), &number(0));
            let square = self.draft.mul(&base, &base);
            let fourth = self.draft.mul(&square, &square);
            all.extend(plus(&self.draft.mul(&fourth, &base), &bit));
        }
        let factor = self.short_sum();
        self.pool.push(self.draft.mul(&all, &factor));
    }

    fn table(&mut self, is_range: bool, plant: Option<Fr>) -> Deferred {
        let size = self.rng.random_range(2..20u64);
        let entry = |at| if is_range { Fr::from(at) } else { element(self.rng) };
        let entries = Vec::from_iter((0..size).map(entry));
        let mut reads = vec![number(entries[1])];
        for _ in 0..self.rng.random_range(1..14) {
            let rest = if self.rng.random_ratio(1, 3) { self.short_sum() } else { Side::new() };
            let value = *entries.choose(self.rng).unwrap() - self.draft.of(&rest);
            reads.push(plus(&self.wire(value), &rest));
            reads.extend(reads.last().cloned().filter(|_| self.rng.random_ratio(1, 5)));
        }
        let stray = *[Fr::from(size), -Fr::ONE, element(self.rng)].choose(self.rng).unwrap();
        reads.extend(plant.map(|_| self.wire(stray)));
        let table = Vec::from_iter(entries.iter().map(|&it| (it, self.draft.count(it, &reads))));
        if let Some(x) = plant {
            self.draft.values[table[0].1[0].0] += (x - entries[0]) / (x - stray);
        }
        Box::new(move |draft, x| draft.look_up(x, &table, &reads))
    }

    /// Wires for these coefficients. With a plant they are off by a multiple of `X^i·(X − x)`.
    fn results(&mut self, mut values: Vec<Fr>, plant: Option<Fr>) -> Vec<Side> {
        if let Some(x) = plant {
            let (at, by) = (self.rng.random_range(1..values.len()), element(self.rng));
            (values[at - 1], values[at]) = (values[at - 1] - by * x, values[at] + by);
        }
        values.into_iter().map(|value| self.wire(value)).collect()
    }

    fn limbs(&mut self, plant: Option<Fr>) -> Deferred {
        let mut factors = Vec::<Vec<Side>>::new();
        for _ in 0..self.rng.random_range(2..4) {
            let limbs = 0..self.rng.random_range(2..5);
            factors.push(match self.rng.random_range(0..4) {
                0 => limbs.map(|_| number(element(self.rng))).collect(),
                1 if !factors.is_empty() => factors[0].clone(),
                _ => limbs.map(|_| self.short_sum()).collect(),
            });
        }
        let product = factors.iter().fold(vec![Fr::ONE], |so_far, limbs| {
            let mut next = vec![Fr::ZERO; so_far.len() + limbs.len() - 1];
            for (i, limb) in limbs.iter().enumerate() {
                (i..).zip(&so_far).for_each(|(at, it)| next[at] += self.draft.of(limb) * it);
            }
            next
        });
        let result = self.results(product, plant);
        Box::new(move |draft, x| {
            let mut powers = vec![x.clone()];
            (0..result.len()).for_each(|at| powers.push(draft.mul(&powers[at], x)));
            let mut evaluate = |limbs: &Vec<Side>| {
                let rest = limbs[1..].iter().zip(&powers).flat_map(|(limb, x)| draft.mul(limb, x));
                plus(&limbs[0], &rest.collect())
            };
            let (factors, result) =
                (Vec::from_iter(factors.iter().map(&mut evaluate)), evaluate(&result));
            let product = factors.into_iter().reduce(|a, b| draft.mul(&a, &b)).unwrap();
            draft.equal(&product, &result);
        })
    }

    fn batch(&mut self, plant: Option<Fr>) -> Deferred {
        let pairs = 0..self.rng.random_range(2..8);
        let pairs = Vec::from_iter(pairs.map(|_| [self.short_sum(), self.short_sum()]));
        let products = pairs.iter().map(|[a, b]| self.draft.of(a) * self.draft.of(b)).collect();
        let results = self.results(products, plant);
        Box::new(move |draft, x| batch(draft, x, &pairs, &results))
    }
}

pub fn batch(draft: &mut Draft, x: &Side, pairs: &[[Side; 2]], results: &[Side]) {
    let (mut left, mut right) = (number(0), number(0));
    for ([a, b], result) in pairs.iter().zip(results).rev() {
        left = plus(&draft.mul(a, b), &draft.mul(x, &left));
        right = plus(result, &draft.mul(x, &right));
    }
    draft.equal(&left, &right);
}
