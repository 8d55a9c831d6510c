//! Many multiples of one point, as a setup needs: one table entry for each digit of each scalar.

use ark_bn254::{Fr, G1Affine, G1Projective};
use ark_ec::CurveGroup;
use ark_ff::Field;
use rayon::prelude::*;

use super::{
    Bases, GRAIN, Sums,
    digits::{FULL_BITS, Recode, Window},
    point::Point,
};
use crate::Kernel;

/// Beyond this a window's entries no longer stay in cache.
const WIDEST: usize = 13;

/// An entry, made in projective coordinates, costs about this many batched additions.
const ENTRY_COST: usize = 25;

/// A table of multiples of one point. Not constant-time: which entries are read depends on the
/// scalars, so a secret setup must be made on a machine that nobody else is watching.
pub struct FixedBase {
    kernel: Kernel,
    /// For each window, `d · 2^offset · point` for `d = 1, 2, …`.
    table: Vec<(Window, Vec<Point>)>,
}

impl FixedBase {
    /// A table of the size that suits about `count` multiples in all.
    pub fn new(kernel: Kernel, point: G1Affine, count: usize) -> Self {
        let cost =
            |width: &usize| FULL_BITS.div_ceil(*width) * (count + (ENTRY_COST << (width - 1)));
        let width = (1..=WIDEST).min_by_key(cost).expect("there is a width");
        let entries = |window: Window| {
            let unit = point * Fr::from(2).pow([window.offset as u64]);
            let multiples = std::iter::successors(Some(unit), |multiple| Some(*multiple + unit));
            let multiples: Vec<G1Projective> = multiples.take(window.largest_digit()).collect();
            (window, G1Projective::normalize_batch(&multiples).iter().map(Point::from).collect())
        };
        let windows = Window::covering(FULL_BITS, FULL_BITS.div_ceil(width));
        Self { kernel, table: windows.into_par_iter().map(entries).collect() }
    }

    /// Point `i` of the result is `scalars[i] · point`.
    pub fn multiples(&self, scalars: &[Fr]) -> Bases {
        Bases::collect(self.kernel, scalars.len(), GRAIN, |first, sums| {
            let classes = self.kernel.run(Recode(&scalars[first..][..sums.len()]));
            let stream = self.table.iter().flat_map(|(window, entries)| {
                let digits = classes.iter().flat_map(|terms| terms.digits(*window));
                digits.filter(|&(_, digit)| digit != 0).map(|(index, digit)| {
                    (index, &entries[digit.unsigned_abs() as usize - 1], digit < 0)
                })
            });
            self.kernel.run(Sums(stream, sums));
        })
    }
}
