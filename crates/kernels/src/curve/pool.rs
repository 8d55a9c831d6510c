//! Where the points of a sum live: in the caller's list until they are first added, then in a pool.

use std::hint::select_unpredictable;

use super::point::Point;
use crate::prefetch::prefetch;

/// How many items ahead points are fetched.
pub(super) const AHEAD: usize = 32;

/// A point of a [`Pool`], or its negative: `index ‖ is a sum ‖ negated`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Handle(u32);

impl Handle {
    /// No point.
    pub const NONE: Self = Self(u32::MAX);

    /// Point `index` of the caller's list.
    #[inline(always)]
    pub fn given(index: usize, negated: bool) -> Self {
        Self((index as u32) << 2 | u32::from(negated))
    }

    #[inline(always)]
    pub fn sum(index: usize, negated: bool) -> Self {
        Self(Self::given(index, negated).0 | 2)
    }

    #[inline(always)]
    pub fn index(self) -> usize {
        self.0 as usize >> 2
    }

    #[inline(always)]
    pub fn is_sum(self) -> bool {
        self.0 & 2 != 0
    }

    #[inline(always)]
    pub fn negated(self) -> bool {
        self.0 & 1 != 0
    }
}

pub(super) struct Pool<'a> {
    given: &'a [Point],
    pub sums: Vec<Point>,
    /// Indices of `sums` that are not in use.
    free: Vec<u32>,
}

impl<'a> Pool<'a> {
    pub fn new(given: &'a [Point], capacity: usize) -> Self {
        assert!(given.len().max(capacity) < Handle::NONE.index(), "too many points for a handle");
        Self { given, sums: Vec::with_capacity(capacity), free: Vec::new() }
    }

    #[inline(always)]
    fn list(&self, handle: Handle) -> &[Point] {
        select_unpredictable(handle.is_sum(), &self.sums[..], self.given)
    }

    #[inline(always)]
    pub fn get(&self, handle: Handle) -> &Point {
        &self.list(handle)[handle.index()]
    }

    #[inline(always)]
    pub fn prefetch(&self, handle: Handle) {
        prefetch(self.list(handle), handle.index());
    }

    pub fn release(&mut self, places: &[u32]) {
        self.free.extend(places);
    }

    /// Trades the points of `spent`, which are never read again, for `count` places in `sums`.
    /// Those just given up come first, as they are still in cache.
    #[inline(always)]
    pub fn exchange(&mut self, spent: &[Handle], places: &mut Vec<u32>, count: usize) {
        let mut free = self.free.len();
        self.free.resize(free + spent.len(), 0);
        let slots = &mut self.free[..];
        for handle in spent {
            slots[free] = handle.index() as u32;
            free += usize::from(handle.is_sum());
        }
        let kept = free.saturating_sub(count);
        places.clear();
        places.extend(&self.free[kept..free]);
        self.free.truncate(kept);
        let fresh = self.sums.len()..self.sums.len() + count - places.len();
        self.sums.resize(fresh.end, Point::IDENTITY);
        places.extend(fresh.map(|index| index as u32));
    }
}
