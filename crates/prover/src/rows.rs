//! Rows of all 15 columns, read a vector of rows at a time.
//!
//! A chunk's rows are never laid out in full: at 480 bytes each they would take more memory than
//! all else together. They are gathered from the compact shard, and bound on their way into
//! registers, by whichever pass consumes them.

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass};
use shardproof_verifier::{COLUMNS, Fr};

use crate::multilinear::{GRAIN, eq_table};
use crate::{Shard, shard};

/// `ql qr qo qm qc addr0-2 mult0-2 w0-2 h`.
pub(crate) type Row<T = Fr> = [T; COLUMNS];

pub(crate) const ADDRESSES: usize = 5;
pub(crate) const MULTS: usize = 8;
pub(crate) const WIRES: usize = 11;
pub(crate) const HELPER: usize = 14;
pub(crate) static PADDING: Row = [Fr::ZERO; COLUMNS];

/// Some rows, followed by as much padding as is asked for.
pub(crate) trait Rows: Sync {
    /// The rows before the padding.
    fn count(&self) -> usize;

    /// Whether every row is known to satisfy the constraints, as no bound row is.
    fn satisfied(&self) -> bool {
        false
    }

    /// Lane `i` is row `first + i·stride`.
    fn load<P: Packed>(&self, first: usize, stride: usize, out: &mut Row<P>);
}

impl Rows for [Row] {
    fn count(&self) -> usize {
        self.len()
    }

    #[inline(always)]
    fn load<P: Packed>(&self, first: usize, stride: usize, out: &mut Row<P>) {
        let mut rows = [&PADDING; MAX_LANES];
        for (lane, row) in rows[..P::LANES].iter_mut().enumerate() {
            *row = self.get(first + lane * stride).unwrap_or(&PADDING);
        }
        for (column, out) in out.iter_mut().enumerate() {
            *out = P::gather(|lane| &rows[lane][column]);
        }
    }
}

/// A chunk's own rows.
pub(crate) struct ShardRows<'a> {
    pub shard: &'a Shard,
    /// By position in the shard.
    pub values: &'a [Fr],
    pub helper: &'a [Fr],
}

impl Rows for ShardRows<'_> {
    fn count(&self) -> usize {
        self.shard.rows.len()
    }

    fn satisfied(&self) -> bool {
        true
    }

    #[inline(always)]
    fn load<P: Packed>(&self, first: usize, stride: usize, out: &mut Row<P>) {
        let mut rows = [&shard::Row::UNUSED; MAX_LANES];
        let (mut selectors, mut helper) = ([&[Fr::ZERO; 5]; MAX_LANES], [&Fr::ZERO; MAX_LANES]);
        for lane in 0..P::LANES {
            let index = first + lane * stride;
            if let Some(row) = self.shard.rows.get(index) {
                rows[lane] = row;
                selectors[lane] = &self.shard.selectors[row.kind as usize];
                helper[lane] = &self.helper[index];
            }
        }
        for (column, out) in out[..ADDRESSES].iter_mut().enumerate() {
            *out = P::gather(|lane| &selectors[lane][column]);
        }
        for j in 0..3 {
            let cell = |lane: usize| rows[lane].cells[j] as usize;
            out[ADDRESSES + j] =
                P::from_integers(|lane| self.shard.variables[cell(lane)].address.into());
            out[MULTS + j] = P::from_integers(|lane| rows[lane].mults[j].into());
            out[WIRES + j] = P::gather(|lane| &self.values[cell(lane)]);
        }
        out[HELPER] = P::gather(|lane| helper[lane]);
    }
}

/// Rows with their lowest few variables bound, worked out as they are read.
pub(crate) struct Bound<'a, R: ?Sized> {
    rows: &'a R,
    /// `eq(point, b)` for each of the rows `b` that make one.
    weights: Vec<Fr>,
}

impl<'a, R: Rows + ?Sized> Bound<'a, R> {
    pub fn new(rows: &'a R, point: &[Fr]) -> Self {
        Self { rows, weights: eq_table(point, Fr::ONE, 1 << point.len()) }
    }

    pub fn to_vec(&self) -> Vec<Row> {
        let mut rows = vec![PADDING; self.count()];
        let pieces = rows.par_chunks_mut(GRAIN / 8).enumerate();
        pieces
            .for_each(|(piece, out)| Kernel::current().run(CopyRows(self, piece * GRAIN / 8, out)));
        rows
    }
}

impl<R: Rows + ?Sized> Rows for Bound<'_, R> {
    fn count(&self) -> usize {
        self.rows.count().div_ceil(self.weights.len())
    }

    fn satisfied(&self) -> bool {
        self.weights.len() == 1 && self.rows.satisfied()
    }

    /// The weights sum to 1, so the result is `row_0 + Σ weight_b·(row_b − row_0)`.
    #[inline(always)]
    fn load<P: Packed>(&self, first: usize, stride: usize, out: &mut Row<P>) {
        let (first, stride) = (first * self.weights.len(), stride * self.weights.len());
        self.rows.load(first, stride, out);
        if self.weights.len() == 1 {
            return;
        }
        let (base, mut other) = (*out, *out);
        for (offset, &weight) in self.weights.iter().enumerate().skip(1) {
            self.rows.load(first + offset, stride, &mut other);
            let weight = P::splat(weight);
            for column in 0..COLUMNS {
                out[column] += weight * (other[column] - base[column]);
            }
        }
    }
}

/// Copies rows, from the given one on.
struct CopyRows<'a, R>(&'a R, usize, &'a mut [Row]);

impl<R: Rows> Pass for CopyRows<'_, R> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed>(self) {
        let (Self(rows, first, out), mut row) = (self, [P::zero(); COLUMNS]);
        for (index, out) in (first..).step_by(P::LANES).zip(out.chunks_mut(P::LANES)) {
            rows.load(index, 1, &mut row);
            P::store_interleaved(row, out.as_flattened_mut());
        }
    }
}

/// `Σ λ^k·column_k` on each row.
pub(crate) fn mix(rows: &impl Rows, lambda: Fr) -> Vec<Fr> {
    let mut mixed = vec![Fr::ZERO; rows.count()];
    mixed.par_chunks_mut(GRAIN).enumerate().for_each(|(piece, out)| {
        Kernel::current().run(Mix { rows, first: piece * GRAIN, lambda, out });
    });
    mixed
}

struct Mix<'a, R> {
    rows: &'a R,
    first: usize,
    lambda: Fr,
    out: &'a mut [Fr],
}

impl<R: Rows> Pass for Mix<'_, R> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed>(self) {
        // Powers rather than Horner's rule, whose products would each wait for the last.
        let (mut powers, mut row) = ([P::splat(self.lambda); COLUMNS - 1], [P::zero(); COLUMNS]);
        for k in 1..powers.len() {
            powers[k] = powers[k - 1] * powers[0];
        }
        for (index, out) in (self.first..).step_by(P::LANES).zip(self.out.chunks_mut(P::LANES)) {
            self.rows.load(index, 1, &mut row);
            let mut sum = row[0];
            for (&power, &value) in powers.iter().zip(&row[1..]) {
                sum += power * value;
            }
            sum.store(out);
        }
    }
}
