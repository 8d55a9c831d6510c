//! Several rounds of the sum-check in one message, with the factor `eq` split off.
//!
//! With `r` bound so far, the next `k` variables `X` and the remaining ones `y`, a grid holds
//!
//! ```text
//! Q(X) = Σ_y eq(z_y, y)·(gate + α·wiring)(r, X, y)    on {0..4}^k
//! H(X) = Σ_y h(r, X, y)                               on {0,1}^k
//! ```
//!
//! each with the first variable varying fastest. The partial sum is then
//! `eq(z_r, r)·eq(z_X, X)·Q(X) + α²·H(X)`. Grids of different chunks add up.

use ark_ff::{AdditiveGroup, Field};
use shardproof_verifier::{Fr, NODES, eq, interpolate};

use crate::multilinear::{bind, eq_at};

/// The constraints have degree 4 in each variable.
pub(crate) const POINTS: usize = 5;

/// The values of `Q` in a grid of `width` rounds.
pub(crate) fn points(width: usize) -> usize {
    POINTS.pow(width as u32)
}

/// All values in a grid of `width` rounds.
pub(crate) fn length(width: usize) -> usize {
    points(width) + (1 << width)
}

/// The index in `Q` of a corner of the cube.
pub(crate) fn corner(bits: usize) -> usize {
    if bits == 0 { 0 } else { bits % 2 + POINTS * corner(bits / 2) }
}

/// Adds the values of two grids of one width.
pub(crate) fn add(mut sum: Vec<Fr>, other: &[Fr]) -> Vec<Fr> {
    sum.iter_mut().zip(other).for_each(|(sum, value)| *sum += value);
    sum
}

/// A grid from which round polynomials are taken one by one.
pub(crate) struct Grid<'a> {
    constraints: Vec<Fr>,
    helper: Vec<Fr>,
    /// The coordinates of `z` for the grid's unbound variables.
    z: &'a [Fr],
    /// `eq(z, r)` over the bound variables.
    bound: Fr,
    alpha: Fr,
}

impl<'a> Grid<'a> {
    /// `values` are those of the `width` rounds that follow `r`.
    pub fn new(values: &[Fr], alpha: Fr, z: &'a [Fr], r: &[Fr], width: usize) -> Self {
        assert_eq!(values.len(), length(width));
        let (constraints, helper) = values.split_at(points(width));
        let (constraints, helper) = (constraints.to_vec(), helper.to_vec());
        Self { constraints, helper, z: &z[r.len()..][..width], bound: eq(z, r), alpha }
    }

    /// The polynomial of the first unbound variable, the others summed over the cube.
    pub fn round(&self) -> [Fr; NODES] {
        let (mut q, mut h) = ([Fr::ZERO; POINTS], [Fr::ZERO; 2]);
        for (rest, pair) in self.helper.chunks(2).enumerate() {
            let weight = self.bound * eq_at(&self.z[1..], rest as u64);
            let line = &self.constraints[POINTS * corner(rest)..];
            q.iter_mut().zip(line).for_each(|(sum, value)| *sum += weight * value);
            h = [h[0] + pair[0], h[1] + pair[1]];
        }
        let q = extend(&q);
        std::array::from_fn(|node| {
            let x = Fr::from(node as u64);
            eq(self.z, &[x]) * q[node] + self.alpha.square() * (h[0] + x * (h[1] - h[0]))
        })
    }

    /// Binds the first unbound variable.
    pub fn bind(&mut self, r: Fr) {
        let lines = self.constraints.as_chunks().0.iter();
        self.constraints = lines.map(|line| interpolate(&extend(line), r)).collect();
        self.helper = bind(std::mem::take(&mut self.helper), &[r]);
        self.bound *= eq(self.z, &[r]);
        self.z = &self.z[1..];
    }
}

/// Appends a quartic's value at 5: its fifth difference is zero.
fn extend(&[a, b, c, d, e]: &[Fr; POINTS]) -> [Fr; NODES] {
    [a, b, c, d, e, a + Fr::from(5) * (e - b + (c - d).double())]
}
