//! Several rounds of the sum-check in one message, with the factor `eq` split off.
//!
//! With `r` bound so far, the next `k` variables `X` and the remaining ones `y`, a grid holds
//!
//! ```text
//! Q(X) = Σ_y eq(z_y, y)·constraints(r, X, y)    on {0..=degree}^k
//! H(X) = Σ_y balance(r, X, y)                   on {0,1}^k
//! ```
//!
//! each with the first variable varying fastest. The partial sum is then
//! `eq(z_r, r)·eq(z_X, X)·Q(X) + weight·H(X)`. Grids of different chunks add up.

use ark_ff::AdditiveGroup;
use shardproof_relation::Argument;
use shardproof_verifier::{Fr, eq, interpolate};

use crate::multilinear::{bind, eq_at};

/// A grid of `width` rounds, for constraints of this degree.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub degree: usize,
    pub width: usize,
}

impl Shape {
    /// The values of `Q`.
    pub fn points(self) -> usize {
        (self.degree + 1).pow(self.width as u32)
    }

    /// All its values.
    pub fn length(self) -> usize {
        self.points() + (1 << self.width)
    }
}

/// Adds the values of two grids of one shape.
pub(crate) fn add(mut sum: Vec<Fr>, other: &[Fr]) -> Vec<Fr> {
    sum.iter_mut().zip(other).for_each(|(sum, value)| *sum += value);
    sum
}

/// A grid from which round polynomials are taken one by one.
pub(crate) struct Grid<'a> {
    /// The points along one variable.
    line: usize,
    constraints: Vec<Fr>,
    /// Already weighted.
    balances: Vec<Fr>,
    /// The coordinates of `z` for the grid's unbound variables.
    z: &'a [Fr],
    /// `eq(z, r)` over the bound variables.
    bound: Fr,
}

impl<'a> Grid<'a> {
    /// `values` are those of the `width` rounds that follow `r`.
    pub fn new(argument: &Argument, values: &[Fr], z: &'a [Fr], r: &[Fr], width: usize) -> Self {
        let (shape, weight) =
            (Shape { degree: argument.layout.degree(), width }, argument.balance_weight());
        assert_eq!(values.len(), shape.length());
        let (constraints, balances) = values.split_at(shape.points());
        Self {
            line: shape.degree + 1,
            constraints: constraints.to_vec(),
            balances: balances.iter().map(|balance| weight * balance).collect(),
            z: &z[r.len()..][..width],
            bound: eq(z, r),
        }
    }

    /// The polynomial of the first unbound variable, the others summed over the cube.
    pub fn round(&self) -> Vec<Fr> {
        let (mut q, mut h) = (vec![Fr::ZERO; self.line], [Fr::ZERO; 2]);
        for (rest, pair) in self.balances.chunks(2).enumerate() {
            let weight = self.bound * eq_at(&self.z[1..], rest as u64);
            let line = &self.constraints[self.line * self.corner(rest)..];
            q.iter_mut().zip(line).for_each(|(sum, value)| *sum += weight * value);
            h = [h[0] + pair[0], h[1] + pair[1]];
        }
        q.push(interpolate(&q, Fr::from(self.line as u64)));
        let at = |(x, q): (Fr, Fr)| eq(self.z, &[x]) * q + h[0] + x * (h[1] - h[0]);
        (0u64..).map(Fr::from).zip(q).map(at).collect()
    }

    /// Binds the first unbound variable.
    pub fn bind(&mut self, r: Fr) {
        self.constraints =
            self.constraints.chunks(self.line).map(|line| interpolate(line, r)).collect();
        self.balances = bind(std::mem::take(&mut self.balances), &[r]);
        self.bound *= eq(self.z, &[r]);
        self.z = &self.z[1..];
    }

    /// The index in `Q` of a corner of the cube.
    fn corner(&self, bits: usize) -> usize {
        if bits == 0 { 0 } else { bits % 2 + self.line * self.corner(bits / 2) }
    }
}
