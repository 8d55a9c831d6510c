//! Lists of points of G1, and the sums of them that a prover needs.
//!
//! Everything here rests on one operation, [`sum_by_key`].

mod chains;
mod digits;
mod encoding;
mod fixed_base;
mod halves;
mod list;
mod msm;
mod point;
mod sums;

use ark_bn254::{Fr, G1Affine, G1Projective};
use rayon::prelude::*;

use crate::Kernel;
use chains::Handle;
pub use fixed_base::FixedBase;
use list::List;
use point::Point;
use sums::{Term, sum_by_key};

/// Points that one thread takes at a time.
const GRAIN: usize = 4096;

/// Points of G1, held in the form that multiplies fastest: 64 bytes each.
///
/// Methods use the threads of the current rayon pool. They accept any points of the curve, equal,
/// opposite or the identity.
#[derive(Clone)]
pub struct Bases {
    kernel: Kernel,
    points: List,
}

impl Bases {
    /// Converts the points once, for the kernel that is current.
    pub fn new(points: &[G1Affine]) -> Self {
        let mut list = List::identities(points.len());
        list.iter_mut().zip(points).for_each(|(own, point)| *own = point.into());
        Self { kernel: Kernel::current(), points: list }
    }

    /// The same points, worked on by `kernel`.
    pub fn on(self, kernel: Kernel) -> Self {
        Self { kernel, ..self }
    }

    /// Reads `x ‖ y` as big-endian words, with zeros for the identity. `None` if the bytes end
    /// inside a point, a coordinate is not reduced or a point is not on the curve.
    pub fn from_bytes(kernel: Kernel, bytes: &[u8]) -> Option<Self> {
        encoding::decode(kernel, bytes).map(|points| Self { kernel, points })
    }

    /// The inverse of [`from_bytes`](Self::from_bytes).
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode(self.kernel, &self.points)
    }

    /// The number of points.
    pub fn len(&self) -> usize {
        self.points.len()
    }

    /// Whether there are no points.
    pub fn is_empty(&self) -> bool {
        self.points.is_empty()
    }

    /// The points, in arkworks' form.
    pub fn to_affine(&self) -> Vec<G1Affine> {
        self.points.iter().map(|point| point.to_affine()).collect()
    }

    /// Point `i` of the result is the sum of points `2i` and `2i + 1`.
    pub fn pairwise_sums(&self) -> Self {
        Self::collect(self.kernel, self.len() / 2, GRAIN, |first, sums| {
            let term = |i| Term { key: i as u32 / 2, point: Handle::new(2 * first + i, false) };
            let terms = &mut (0..2 * sums.len()).map(term).collect();
            sum_by_key(self.kernel, &self.points, terms, sums);
        })
    }

    /// Point `g < groups` of the result is the sum of the points `i` with `group_of[i] = g`.
    /// Points with a larger group, or beyond the end of `group_of`, are left out.
    pub fn sum_groups(&self, group_of: &[u32], groups: usize) -> Self {
        // Each thread scans the whole list for its own groups, so the pieces are large.
        let piece = groups.div_ceil(rayon::current_num_threads()).max(GRAIN);
        Self::collect(self.kernel, groups, piece, |first, sums| {
            let own = first..first + sums.len();
            let members = group_of.iter().map(|&group| group as usize).zip(0..self.len());
            let members = members.filter(|(group, _)| own.contains(group));
            let term = |(group, place)| Term {
                key: (group - first) as u32,
                point: Handle::new(place, false),
            };
            let terms = &mut members.map(term).collect();
            sum_by_key(self.kernel, &self.points, terms, sums);
        })
    }

    /// `Σ scalars[i] · point[i]`. Points beyond the last scalar count as multiplied by zero.
    ///
    /// # Panics
    /// If there are more scalars than points.
    pub fn msm(&self, scalars: &[Fr]) -> G1Projective {
        msm::msm(self.kernel, &self.points[..scalars.len()], scalars)
    }

    /// `len` new points. `fill` gets each piece of them, and the index of the piece's first point.
    fn collect(
        kernel: Kernel,
        len: usize,
        piece: usize,
        fill: impl Fn(usize, &mut [Point]) + Sync,
    ) -> Self {
        let mut points = List::identities(len);
        points.par_chunks_mut(piece).enumerate().for_each(|(i, out)| fill(i * piece, out));
        Self { kernel, points }
    }
}
