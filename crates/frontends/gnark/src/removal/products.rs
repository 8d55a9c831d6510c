//! Multiplying polynomials whose coefficients are sums of free wires.
//!
//! A product of two coefficients is a new wire, and takes a row. Term by term, two polynomials of four
//! limbs need 16. By the method of Toom and Cook they need 7: a polynomial is cut into blocks,
//! `P = Σ Pᵢ·Yⁱ` with `Y = X^block`, and the blocks' sums are multiplied at a few values of `Y`.
//! Going back to coefficients takes rows too, so that is done once for a whole sum of products.
//!
//! Each new wire is a product or a sum of older ones, so nothing here requires anything of a witness.

use std::{collections::hash_map::Entry, iter::zip, rc::Rc};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Combination, Result, Term};

use super::budget::Budget;
use crate::{HashMap, reduced::Reduced};

/// With more, the way back to coefficients costs more than they save.
const MAX_POINTS: usize = 15;

/// The coefficients of a polynomial, from the constant up.
pub type Factor = Rc<[Combination]>;

/// `weight·factors[0]·factors[1]`.
#[derive(Clone)]
pub struct Product {
    pub weight: Fr,
    pub factors: [Factor; 2],
}

impl Product {
    pub fn lengths(&self) -> [usize; 2] {
        self.factors.each_ref().map(|it| it.len())
    }

    fn is_square(&self) -> bool {
        self.factors[0] == self.factors[1]
    }
}

/// Of a sum of products.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Shape {
    products: usize,
    squares: usize,
    lengths: [usize; 2],
}

#[derive(Clone, Copy)]
struct Plan {
    /// An estimate. It decides verifying keys, so it stays as it is.
    rows: usize,
    /// `None` for term by term.
    block: Option<usize>,
}

/// Writes the new wires into a reduced system.
pub struct Multiplier<'a> {
    pub reduced: Reduced<'a>,
    pub budget: Budget,
    /// The constraint at hand.
    pub source: u32,
    /// The wire of each sum that has one. A polynomial is often in several products.
    names: HashMap<Vec<Term>, u32>,
    plans: HashMap<Shape, Plan>,
    inverses: HashMap<Fr, Fr>,
    /// By the number of points.
    bases: HashMap<usize, Rc<[Vec<Fr>]>>,
}

impl<'a> Multiplier<'a> {
    pub fn new(reduced: Reduced<'a>, budget: Budget) -> Self {
        let (names, plans, inverses, bases) = Default::default();
        Self { reduced, budget, source: 0, names, plans, inverses, bases }
    }

    /// Of a coefficient, which is not zero. A file has few, and an inversion is slow.
    pub fn inverse(&mut self, k: Fr) -> Fr {
        *self.inverses.entry(k).or_insert_with(|| k.inverse().expect("no coefficient is zero"))
    }

    /// Appends the terms of `weight·a·b`.
    pub fn multiply(
        &mut self,
        weight: Fr,
        [a, b]: [&Combination; 2],
        terms: &mut Vec<Term>,
    ) -> Result<()> {
        self.budget.spend(1 + a.terms.len() + b.terms.len())?;
        match (a.terms.is_empty(), b.terms.is_empty()) {
            (true, _) => terms.extend(b.times(weight * a.constant)),
            (_, true) => terms.extend(a.times(weight * b.constant)),
            _ => terms.push((self.reduced.product(self.source, a, b)?, weight)),
        }
        Ok(())
    }

    /// The terms of each coefficient of a sum of products, whose factors all have the same lengths.
    pub fn sum(&mut self, products: &[Product]) -> Result<Vec<Vec<Term>>> {
        let lengths @ [left, right] = products[0].lengths();
        let mut sum = vec![Vec::new(); left + right - 1];
        let squares = products.iter().filter(|it| it.is_square()).count();
        match self.plan(Shape { products: products.len(), squares, lengths }).block {
            Some(block) => self.by_points(products, block, &mut sum)?,
            None => products.iter().try_for_each(|it| self.term_by_term(it, &mut sum))?,
        }
        Ok(sum)
    }

    fn plan(&mut self, shape: Shape) -> Plan {
        if let Some(&known) = self.plans.get(&shape) {
            return known;
        }
        let Shape { products, squares, lengths: lengths @ [left, right] } = shape;
        let rows = products * left * right - squares * left * (left - 1) / 2;
        let mut best = Plan { rows, block: None };
        let blocks = (2..MAX_POINTS).flat_map(|parts| lengths.map(|it| it.div_ceil(parts)));
        for block in blocks.filter(|&block| block < left.min(right)) {
            let [a, b] = lengths.map(|it| it.div_ceil(block));
            let count = a + b - 1;
            if count <= MAX_POINTS {
                // A row adds up three terms. In a long sum most factors have been met before.
                let fresh = (2 * products - squares).min(3);
                let there = fresh * block * ((a - 1).div_ceil(3) + (b - 1).div_ceil(3)) / 2;
                let back = (2 * block - 1) * count.div_ceil(3);
                let smaller = self.plan(Shape { lengths: [block; 2], ..shape }).rows;
                let rows = (count - 2) * (there + back) + count * smaller;
                best = if rows < best.rows { Plan { rows, block: Some(block) } } else { best };
            }
        }
        self.plans.insert(shape, best);
        best
    }

    fn term_by_term(&mut self, product: &Product, sum: &mut [Vec<Term>]) -> Result<()> {
        let (Product { weight, factors: [left, right] }, is_square) =
            (product, product.is_square());
        for (i, a) in left.iter().enumerate() {
            for (j, b) in right.iter().enumerate().skip(if is_square { i } else { 0 }) {
                let weight = if is_square && i != j { weight.double() } else { *weight };
                self.multiply(weight, [a, b], &mut sum[i + j])?;
            }
        }
        Ok(())
    }

    fn by_points(
        &mut self,
        products: &[Product],
        block: usize,
        sum: &mut [Vec<Term>],
    ) -> Result<()> {
        let [left, right] = products[0].lengths().map(|it| it.div_ceil(block));
        let count = left + right - 1;
        let basis = self.bases.entry(count).or_insert_with(|| lagrange(count).into()).clone();
        for (point, polynomial) in zip(points(count), basis.iter()) {
            let mut at_point = |Product { weight, factors: [left, right] }: &Product| {
                let factors = [self.at(left, block, point)?, self.at(right, block, point)?];
                Ok(Product { weight: *weight, factors })
            };
            let smaller = products.iter().map(&mut at_point).collect::<Result<Vec<_>>>()?;
            for (low, terms) in self.sum(&smaller)?.into_iter().enumerate() {
                let value = self.short(Combination::of(terms))?;
                // What lies beyond the product's degree would come to zero.
                for (terms, &k) in zip(sum.iter_mut().skip(low).step_by(block), polynomial) {
                    self.budget.spend(2)?;
                    terms.extend(value.times(k));
                }
            }
        }
        Ok(())
    }

    /// `Σ Pᵢ·pointⁱ`. At infinity, which is `None`, it is the last block.
    fn at(&mut self, factor: &[Combination], block: usize, point: Option<Fr>) -> Result<Factor> {
        let last = (factor.len() - 1) / block;
        let coefficient = |low: usize| {
            let (mut terms, mut power) = (Vec::new(), Fr::ONE);
            for (i, own) in factor.iter().skip(low).step_by(block).enumerate() {
                let weight = if point.is_some() || i == last { power } else { Fr::ZERO };
                if weight != Fr::ZERO {
                    terms.extend(self.short(own.clone())?.times(weight));
                }
                power *= point.unwrap_or(Fr::ONE);
            }
            self.short(Combination::of(terms))
        };
        (0..block.min(factor.len())).map(coefficient).collect()
    }

    /// The same value, with at most one wire.
    fn short(&mut self, sum: Combination) -> Result<Combination> {
        self.budget.spend(1 + sum.terms.len())?;
        if sum.terms.len() <= 1 {
            return Ok(sum);
        }
        let wire = match self.names.entry(sum.clone().with_constant()) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(self.reduced.name(self.source, &sum)?),
        };
        Ok(Combination::of(vec![(wire, Fr::ONE)]))
    }
}

/// Infinity, 0, 1, −1, 2, −2 and so on.
fn points(count: usize) -> impl Iterator<Item = Option<Fr>> {
    let finite = (0..count as i64 - 1).map(|at| if at % 2 == 1 { (at + 1) / 2 } else { -at / 2 });
    [None].into_iter().chain(finite.map(|it| Some(it.into())))
}

/// For each of so many points, the coefficients of the polynomial that is 1 there and 0 at the others.
fn lagrange(count: usize) -> Vec<Vec<Fr>> {
    let polynomial = |own: Option<Fr>| {
        let mut all = vec![Fr::ONE];
        for other in points(count).flatten().filter(|&it| Some(it) != own) {
            let scale = own.map_or(Fr::ONE, |own| (own - other).inverse().expect("they differ"));
            let (raised, same) = ([Fr::ZERO].iter().chain(&all), all.iter().chain([&Fr::ZERO]));
            all =
                zip(raised, same).map(|(raised, same)| (*raised - other * same) * scale).collect();
        }
        all
    };
    points(count).map(polynomial).collect()
}
