//! An affine point in one cache line.

use ark_bn254::{Fq, G1Affine};
use ark_ec::AffineRepr;

use crate::field::{Montgomery, Packed, Raw, Words, portable::Portable};

/// Coordinates are reduced lazily, to below `2p`, as every kernel reads and writes them.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Point {
    pub x: Words,
    pub y: Words,
}

impl Point {
    pub const IDENTITY: Self = Self { x: [0; 4], y: [0; 4] };

    /// The group's order is odd, so no other point has `y = 0`.
    #[inline(always)]
    pub fn is_identity(&self) -> bool {
        self.y[0] == 0 && self.y == [0; 4]
    }

    pub fn to_affine(self) -> G1Affine {
        if self.is_identity() {
            return G1Affine::identity();
        }
        let [x, y] = [&self.x, &self.y].map(|words| Portable::<Fq>::read(|_| words).sum());
        G1Affine::new_unchecked(x, y)
    }
}

impl From<&G1Affine> for Point {
    fn from(point: &G1Affine) -> Self {
        point.xy().map_or(Self::IDENTITY, |(x, y)| Self { x: *x.words(), y: *y.words() })
    }
}
