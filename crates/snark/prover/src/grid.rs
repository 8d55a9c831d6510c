//! Several rounds of the sum-check in one message, with the factors `eq` split off.
//!
//! With `r` bound so far, the next `k` variables `X` and the remaining ones `x`, a grid holds
//!
//! ```text
//! G(X) = Σ_x eq(y_x, x)·gates(r, X, x)          on {0..=degree}^k, in a proof with lanes
//! Q(X) = Σ_x eq(z_x, x)·constraints(r, X, x)    on {0..=degree}^k, the gates too if there is no G
//! H(X) = Σ_x balance(r, X, x)                   on {0,1}^k
//! ```
//!
//! each with the first variable varying fastest. The partial sum is then
//! `eq(y, (r, X))·G(X) + eq(z, (r, X))·Q(X) + weight·H(X)`. A grid over lanes has `G` alone.
//! Grids of different chunks add up.

use ark_ff::{AdditiveGroup, Field};
use shardproof_relation::Argument;
use shardproof_verifier::{Fr, GateChallenges, Layout, eq, interpolate};

use crate::multilinear::eq_at;

/// A grid of `width` rounds, for constraints of this degree.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub degree: usize,
    pub width: usize,
}

impl Shape {
    /// That of a grid over lanes, along which the fixed columns are constant.
    pub fn of_lanes(layout: Layout, width: u8) -> Self {
        Self { degree: layout.degree_in_cells(), width: width.into() }
    }

    /// The values of `Q`, or of `G`.
    pub fn points(self) -> usize {
        (self.degree + 1).pow(self.width as u32)
    }

    /// All the values of a grid over rows.
    pub fn length(self, has_lanes: bool) -> usize {
        (self.points() << u8::from(has_lanes)) + (1 << self.width)
    }
}

/// Adds the values of two grids of one shape.
pub(crate) fn add(mut sum: Vec<Fr>, other: &[Fr]) -> Vec<Fr> {
    sum.iter_mut().zip(other).for_each(|(sum, value)| *sum += value);
    sum
}

/// The index of a corner of the cube, in a grid with `line` points along each variable.
pub(crate) fn corner(line: usize, bits: usize) -> usize {
    if bits == 0 { 0 } else { bits % 2 + line * corner(line, bits / 2) }
}

/// A grid from which round polynomials are taken one by one.
pub(crate) struct Grid<'a> {
    /// The values of a round.
    nodes: usize,
    /// `G`, `Q` and `H`.
    parts: [Option<Part<'a>>; 3],
}

struct Part<'a> {
    shape: Shape,
    values: Vec<Fr>,
    /// The coordinates of its `eq` for the unbound variables. `H` has none.
    point: &'a [Fr],
    /// Its `eq` over the bound variables, or the weight of `H`.
    scale: Fr,
}

impl<'a> Grid<'a> {
    /// `values` are those of the `width` rounds over lanes that follow `rho`.
    pub fn of_lanes(layout: Layout, values: &[Fr], y: &'a [Fr], rho: &[Fr], width: u8) -> Self {
        let gates = Part::under(y, rho, Shape::of_lanes(layout, width), values);
        Self { nodes: layout.nodes(), parts: [Some(gates), None, None] }
    }

    /// `values` are those of the `width` rounds that follow `r`, which binds the lanes first.
    pub fn of_rows(
        argument: &Argument,
        values: &[Fr],
        (gates, z): (Option<&'a GateChallenges>, &'a [Fr]),
        r: &[Fr],
        width: u8,
    ) -> Self {
        let shape = Shape { degree: argument.layout.degree(), width: width.into() };
        assert_eq!(values.len(), shape.length(gates.is_some()));
        let (values, balances) = values.split_at(values.len() - (1 << width));
        let (of_gates, others) = values.split_at(values.len() - shape.points());
        let log_lanes = gates.map_or(0, |gates| gates.y.len() - z.len());
        let (values, scale) = (balances.to_vec(), argument.balance_weight());
        let parts = [
            gates.map(|gates| Part::under(&gates.y, r, shape, of_gates)),
            Some(Part::under(z, &r[log_lanes..], shape, others)),
            Some(Part { shape: Shape { degree: 1, ..shape }, values, point: &[], scale }),
        ];
        Self { nodes: argument.layout.nodes(), parts }
    }

    /// The polynomial of the first unbound variable, the others summed over the cube.
    pub fn round(&self) -> Vec<Fr> {
        let rounds = self.parts.iter().flatten().map(|part| part.round(self.nodes));
        rounds.fold(vec![Fr::ZERO; self.nodes], |sum, round| add(sum, &round))
    }

    /// Each part's term of the partial sum, over the cube of the unbound variables.
    pub fn sums(&self) -> [Fr; 3] {
        self.parts.each_ref().map(|part| match part {
            Some(part) if part.shape.width == 0 => part.scale * part.values[0],
            Some(part) => part.round(2).iter().sum(),
            None => Fr::ZERO,
        })
    }

    /// Binds the first unbound variable.
    pub fn bind(&mut self, r: Fr) {
        for part in self.parts.iter_mut().flatten() {
            let lines = part.values.chunks(part.shape.degree + 1);
            part.values = lines.map(|line| interpolate(line, r)).collect();
            part.scale *= eq(part.point, &[r]);
            part.point = part.later_point();
            part.shape.width -= 1;
        }
    }
}

impl<'a> Part<'a> {
    fn under(point: &'a [Fr], r: &[Fr], shape: Shape, values: &[Fr]) -> Self {
        let (own, scale) = (&point[r.len()..][..shape.width], eq(point, r));
        Self { shape, values: values.to_vec(), point: own, scale }
    }

    fn later_point(&self) -> &'a [Fr] {
        self.point.get(1..).unwrap_or_default()
    }

    fn round(&self, nodes: usize) -> Vec<Fr> {
        let mut sums = vec![Fr::ZERO; self.shape.degree + 1];
        for rest in 0..1 << (self.shape.width - 1) {
            let weight = self.scale * eq_at(self.later_point(), rest as u64);
            let line = &self.values[corner(sums.len(), 2 * rest)..];
            sums.iter_mut().zip(line).for_each(|(sum, value)| *sum += weight * value);
        }
        let at = |(node, x): (usize, Fr)| {
            eq(self.point, &[x]) * sums.get(node).copied().unwrap_or_else(|| interpolate(&sums, x))
        };
        (0..nodes)
            .zip(std::iter::successors(Some(Fr::ZERO), |&x| Some(x + Fr::ONE)))
            .map(at)
            .collect()
    }
}
