//! The sum-check's table: all columns of some rows, with the lowest variables bound.

use std::array::from_fn;

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_verifier::{COLUMNS, Fr, Wiring};

use crate::grid::{self, POINTS};
use crate::multilinear::{GRAIN, eq_table};

/// `ql qr qo qm qc addr0-2 mult0-2 w0-2 h`.
pub(crate) type Row = [Fr; COLUMNS];

const PADDING: Row = [Fr::ZERO; COLUMNS];

/// Rows, followed by as much padding as the cube needs.
#[derive(Clone)]
pub(crate) struct Table(Vec<Row>);

impl Table {
    pub fn new(rows: Vec<Row>) -> Self {
        Self(rows)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// The first `count` rows.
    pub fn rows(&self, count: usize) -> Vec<Row> {
        (0..count).map(|index| *self.0.get(index).unwrap_or(&PADDING)).collect()
    }

    /// Binds the lowest variables.
    pub fn bind(&mut self, point: &[Fr]) {
        for r in point {
            let fold = |pair: &[Row]| {
                let (low, high) = (&pair[0], pair.get(1).unwrap_or(&PADDING));
                from_fn(|column| low[column] + (high[column] - low[column]) * r)
            };
            self.0 = self.0.par_chunks(2).with_min_len(GRAIN / 8).map(fold).collect();
        }
    }

    /// The grid of the next `width` rounds. `z` has the coordinates of the table's variables
    /// after those, and `scale` is the factor of `eq` for any variables beyond the table.
    pub fn grid(&self, wiring: &Wiring, alpha: Fr, width: usize, z: &[Fr], scale: Fr) -> Vec<Fr> {
        let groups = self.0.par_chunks(1 << width);
        let weights = eq_table(z, scale, groups.len());
        let zeros = || vec![Fr::ZERO; grid::length(width)];
        let add_group = |mut sums: Vec<Fr>, (rows, weight): (&[Row], Fr)| {
            let mut rows: Vec<Row> =
                rows.iter().map(|row| with_denominators(row, wiring)).collect();
            rows.resize(1 << width, with_denominators(&PADDING, wiring));
            let (constraints, helper) = sums.split_at_mut(grid::points(width));
            helper.iter_mut().zip(&rows).for_each(|(sum, row)| *sum += row[COLUMNS - 1]);
            accumulate(&rows, alpha, weight, constraints);
            sums
        };
        let sums = groups.zip(weights).with_min_len(GRAIN >> (2 * width)).fold(zeros, add_group);
        sums.reduce(zeros, |sum, other| grid::add(sum, &other))
    }
}

/// The row with each address replaced by its denominator, which is linear in the row too.
fn with_denominators(row: &Row, wiring: &Wiring) -> Row {
    let mut row = *row;
    (5..8).for_each(|address| row[address] = wiring.denominator(row[address + 6], row[address]));
    row
}

/// Adds `weight·(gate + α·wiring)` at each point of the grid over `rows`.
fn accumulate(rows: &[Row], alpha: Fr, weight: Fr, sums: &mut [Fr]) {
    if let [[ql, qr, qo, qm, qc, d0, d1, d2, m0, m1, m2, w0, w1, w2, h]] = *rows {
        let gate = (ql + qm * w1) * w0 + qr * w1 + qo * w2 + qc;
        let wired = (h * d0 - m0) * d1 * d2 - (m1 * d2 + m2 * d1) * d0;
        sums[0] += weight * (gate + alpha * wired);
        return;
    }
    let (low, high) = rows.split_at(rows.len() / 2);
    let slopes: Vec<Row> = low.iter().zip(high).map(|(l, h)| from_fn(|k| h[k] - l[k])).collect();
    let mut line = low.to_vec();
    for sums in sums.chunks_mut(sums.len() / POINTS) {
        accumulate(&line, alpha, weight, sums);
        let steps = line.as_flattened_mut().iter_mut().zip(slopes.as_flattened());
        steps.for_each(|(value, slope)| *value += slope);
    }
}
