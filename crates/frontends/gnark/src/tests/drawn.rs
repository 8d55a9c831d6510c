//! Drawn systems of gnark's gadgets, each with its own power of the challenge.

use std::ops::Range;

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
    /// Limbs that are read both as they are and shifted, as in a range check of few bits.
    Short,
    /// A table of a bitwise operation, read at its operands and its result.
    Pairs,
    /// A sum of many products of limbs, as in an emulated pairing.
    Sum,
    /// One product of many limbs, as in RSA.
    Long,
}

pub const GADGETS: [Gadget; 8] = {
    use Gadget::*;
    [Range, Table, Limbs, Batch, Short, Pairs, Sum, Long]
};

/// What a gadget does once it has its challenge.
type Deferred = Box<dyn FnOnce(&mut Draft, &Side)>;

/// Its values satisfy it at the challenge `x`. They do at no other if a gadget is `planted`.
/// Its inputs are then all public, so that no other witness has its statement.
pub fn system(rng: &mut ChaCha8Rng, gadgets: &[Gadget], planted: Option<usize>, x: Fr) -> Draft {
    let mut draft = Draft::new(&[(); PUBLIC].map(|()| element(rng)));
    draft.publish(if planted.is_some() { 1000 } else { 0 });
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
            Gadget::Short => drawing.short(plant),
            Gadget::Pairs => drawing.pairs(plant),
            Gadget::Sum => drawing.products(9, 2..6, plant),
            Gadget::Long => drawing.products(1, 24..40, plant),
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
        self.look_up(&entries, reads, plant)
    }

    /// With a plant, the first count makes up for each read that is no entry.
    fn look_up(&mut self, entries: &[Fr], reads: Vec<Side>, plant: Option<Fr>) -> Deferred {
        let table = Vec::from_iter(entries.iter().map(|&it| (it, self.draft.count(it, &reads))));
        let values = Vec::from_iter(reads.iter().map(|read| self.draft.of(read)));
        for stray in values.into_iter().filter(|it| !entries.contains(it)) {
            let x = plant.expect("an honest read is an entry");
            self.draft.values[table[0].1[0].0] += (x - entries[0]) / (x - stray);
        }
        Box::new(move |draft, x| draft.look_up(x, &table, &reads))
    }

    /// A planted limb passes one of its two reads.
    fn short(&mut self, plant: Option<Fr>) -> Deferred {
        let (shift, mut reads) = (1u64 << self.rng.random_range(1..3), Vec::new());
        let strays = [Fr::from(8 / shift), Fr::ONE / Fr::from(shift)];
        let stray = plant.map(|_| *strays.choose(self.rng).unwrap());
        let limbs = Vec::from_iter((0..6).map(|_| Fr::from(self.rng.random_range(0..8 / shift))));
        for limb in limbs.into_iter().chain(stray) {
            let limb = self.wire(limb);
            reads.extend([scaled(&limb, shift), limb]);
        }
        self.look_up(&[0, 1, 2, 3, 4, 5, 6, 7].map(Fr::from), reads, plant)
    }

    fn pairs(&mut self, plant: Option<Fr>) -> Deferred {
        let all: [fn(u64, u64) -> u64; 3] = [|a, b| a ^ b, |a, b| a & b, |a, b| 3 & !(a | b)];
        let (operation, mut reads) = (all.choose(self.rng).unwrap(), Vec::new());
        let entry = |at: u64| Fr::from(at + 16 * operation(at % 4, at / 4));
        for number in 0..self.rng.random_range(1..8) {
            let [a, b] = [(); 2].map(|()| self.rng.random_range(0..4));
            let error =
                if number == 0 && plant.is_some() { self.rng.random_range(1..4) } else { 0 };
            let parts = [(a, 1), (b, 4), (operation(a, b) ^ error, 16)];
            reads.push(parts.map(|(part, by)| scaled(&self.wire(part.into()), by)).concat());
        }
        reads.push(number(entry(7)));
        self.look_up(&Vec::from_iter((0..16).map(entry)), reads, plant)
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
        self.identity(vec![(Fr::ONE, factors)], plant)
    }

    /// The factors have two lengths, and come from a few polynomials, so some products are squares.
    fn products(&mut self, count: usize, limbs: Range<usize>, plant: Option<Fr>) -> Deferred {
        let lengths = [(); 2].map(|()| self.rng.random_range(limbs.clone()));
        let mut limb = |_| {
            let value = element(self.rng);
            let more = if self.rng.random_ratio(1, 4) { self.sum(1) } else { Side::new() };
            plus(&self.wire(value), &more)
        };
        let mut all = lengths.map(|length| [(); 2].map(|()| (0..length).map(&mut limb).collect()));
        if self.rng.random_ratio(1, 3) {
            all[1] = all[0].clone();
        }
        let product = |_| {
            let factors = all.iter().map(|own: &[Vec<Side>; 2]| own.choose(self.rng).unwrap());
            let factors = factors.cloned().collect();
            (*[Fr::ONE, -Fr::ONE, element(self.rng)].choose(self.rng).unwrap(), factors)
        };
        let products = (0..count).map(product).collect();
        self.identity(products, plant)
    }

    /// A weighted sum of products of polynomials is a polynomial of new wires.
    fn identity(&mut self, products: Vec<(Fr, Vec<Vec<Side>>)>, plant: Option<Fr>) -> Deferred {
        let mut sum = Vec::new();
        for (weight, factors) in &products {
            let product = factors.iter().fold(vec![*weight], |so_far, limbs| {
                let mut next = vec![Fr::ZERO; so_far.len() + limbs.len() - 1];
                for (i, limb) in limbs.iter().enumerate() {
                    (i..).zip(&so_far).for_each(|(at, it)| next[at] += self.draft.of(limb) * it);
                }
                next
            });
            sum.resize(product.len(), Fr::ZERO);
            sum.iter_mut().zip(product).for_each(|(sum, more)| *sum += more);
        }
        let result = self.results(sum, plant);
        Box::new(move |draft, x| {
            let mut powers = vec![x.clone()];
            (0..result.len()).for_each(|at| powers.push(draft.mul(&powers[at], x)));
            let evaluate = |draft: &mut Draft, limbs: &Vec<Side>| {
                let rest = limbs[1..].iter().zip(&powers).flat_map(|(limb, x)| draft.mul(limb, x));
                plus(&limbs[0], &rest.collect())
            };
            let mut sum = Side::new();
            for (weight, factors) in &products {
                let mut factors = Vec::from_iter(factors.iter().map(|it| evaluate(draft, it)));
                factors[0] = scaled(&factors[0], *weight);
                sum.extend(factors.into_iter().reduce(|a, b| draft.mul(&a, &b)).unwrap());
            }
            let result = evaluate(draft, &result);
            draft.equal(&sum, &result);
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
