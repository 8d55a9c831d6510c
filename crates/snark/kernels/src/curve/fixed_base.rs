//! Many multiples of one point, as a setup needs: one table entry for each digit of each scalar.

use ark_bn254::{Fr, G1Affine, G1Projective};
use ark_ec::CurveGroup;
use ark_ff::Field;
use rayon::prelude::*;

use super::{
    Bases, GRAIN,
    chains::Handle,
    digits::{FULL_BITS, Recode, Window},
    point::Point,
    sums::{Term, sum_by_key},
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
    table: Vec<Point>,
    /// Each window, and the place of its first entry.
    windows: Vec<(Window, usize)>,
}

impl FixedBase {
    /// A table of the size that suits about `count` multiples in all.
    pub fn new(kernel: Kernel, point: G1Affine, count: usize) -> Self {
        let cost =
            |width: &usize| FULL_BITS.div_ceil(*width) * (count + (ENTRY_COST << (width - 1)));
        let width = (1..=WIDEST).min_by_key(cost).expect("there is a width");
        let entries = |window: &Window| -> Vec<Point> {
            let unit = point * Fr::from(2).pow([window.offset as u64]);
            let multiples = std::iter::successors(Some(unit), |multiple| Some(*multiple + unit));
            let multiples: Vec<G1Projective> = multiples.take(window.largest_digit()).collect();
            G1Projective::normalize_batch(&multiples).iter().map(Point::from).collect()
        };
        let windows = Window::covering(FULL_BITS, FULL_BITS.div_ceil(width));
        let table = windows.par_iter().flat_map_iter(entries).collect();
        let place = |next: &mut usize, window: Window| {
            Some((window, std::mem::replace(next, *next + window.largest_digit())))
        };
        Self { kernel, table, windows: windows.into_iter().scan(0, place).collect() }
    }

    /// Point `i` of the result is `scalars[i] · point`.
    pub fn multiples(&self, scalars: &[Fr]) -> Bases {
        Bases::collect(self.kernel, scalars.len(), GRAIN, |first, sums| {
            let classes = self.kernel.run(Recode(&scalars[first..][..sums.len()]));
            let terms = self.windows.iter().flat_map(|&(window, first)| {
                let digits = classes.iter().flat_map(move |terms| terms.digits(window));
                digits.filter(|&(_, digit)| digit != 0).map(move |(index, digit)| {
                    let point = Handle::new(first + digit.unsigned_abs() as usize - 1, digit < 0);
                    Term { key: index as u32, point }
                })
            });
            let mut list = Vec::with_capacity(self.windows.len() * sums.len());
            terms.for_each(|term| list.push(term));
            sum_by_key(self.kernel, &self.table, &mut list, sums);
        })
    }
}
