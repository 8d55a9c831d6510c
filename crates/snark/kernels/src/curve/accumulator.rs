//! Summing a stream of points by key, in batches of additions that are all independent.
//!
//! A bucket holds at most one point. When a second arrives, the two *leave* together for the batch,
//! and their sum later arrives like any other point. So additions in a batch never conflict, and
//! `n` points take `n − 1` additions in full batches even if they all have the same key: there is
//! no queue of deferred points, no sort, and no distribution of keys that is slow.
//!
//! Buckets and batches hold handles into one pool of points. An arrival thus needs neither a branch
//! nor a bucket's point, which is fetched later, while the multiplier is busy.

use std::hint::select_unpredictable;

use ark_bn254::Fq;

use super::{
    batch::{AHEAD, Adder, Handle, Pair},
    point::Point,
};
use crate::{Packed, prefetch::prefetch};

/// Additions that share an inversion. Their data must stay in the second-level cache.
const BATCH: usize = 1024;

/// One sum for each key.
pub(super) struct Buckets {
    held: Vec<Handle>,
    pool: Vec<Point>,
}

impl Buckets {
    /// The sum for `key` and whether to negate it, unless it is the identity.
    /// Fastest when keys are read in order.
    #[inline(always)]
    pub fn get(&self, key: usize) -> Option<(&Point, bool)> {
        if let Some(later) = self.held.get(key + AHEAD) {
            prefetch(&self.pool, later.place());
        }
        let handle = self.held[key];
        (handle != Handle::NONE).then(|| (&self.pool[handle.place()], handle.negated()))
    }
}

pub(super) struct Accumulator<P> {
    buckets: Buckets,
    /// Places in the pool whose points have been added to others.
    free: Vec<u32>,
    batch: Box<[Pair; BATCH]>,
    batched: usize,
    adder: Adder<P>,
}

impl<P: Packed<Fq>> Accumulator<P> {
    pub fn new(keys: usize) -> Self {
        let mut pool = Vec::with_capacity(keys + 2 * BATCH + 1);
        pool.push(Point::IDENTITY); // The place of `Handle::NONE`.
        Self {
            buckets: Buckets { held: vec![Handle::NONE; keys], pool },
            free: Vec::new(),
            batch: Box::new([Pair::default(); BATCH]),
            batched: 0,
            adder: Adder::new(),
        }
    }

    #[inline(always)]
    pub fn add(&mut self, key: usize, point: &Point, negated: bool) {
        if point.is_identity() {
            return;
        }
        let pool = &mut self.buckets.pool;
        let place = self.free.pop().map_or_else(
            || {
                pool.push(Point::IDENTITY);
                pool.len() - 1
            },
            |place| place as usize,
        );
        pool[place] = *point;
        self.arrive(key, Handle::new(place, negated));
        while self.batched == BATCH {
            self.flush();
        }
    }

    /// Each pass halves the points that wait for any one key.
    #[inline(always)]
    pub fn finish(mut self) -> Buckets {
        while self.batched > 0 {
            self.flush();
        }
        self.buckets
    }

    #[inline(always)]
    fn arrive(&mut self, key: usize, handle: Handle) {
        let held = &mut self.buckets.held[key];
        let occupied = *held != Handle::NONE;
        self.batch[self.batched] = Pair { key: key as u32, first: *held, second: handle };
        self.batched += usize::from(occupied);
        *held = select_unpredictable(occupied, Handle::NONE, handle);
    }

    #[inline(always)]
    fn flush(&mut self) {
        P::out_of_line(
            #[inline(always)]
            || {
                let len = std::mem::take(&mut self.batched);
                self.adder.add_all(&mut self.buckets.pool, &mut self.batch[..len]);
                self.free.extend(self.batch[..len].iter().map(|pair| pair.second.place() as u32));
                // Sum `i` is queued at `i` or earlier, so it overwrites none that is still unread.
                for i in 0..len {
                    let Pair { key, first: sum, .. } = self.batch[i];
                    if sum != Handle::NONE {
                        self.arrive(key as usize, sum);
                    }
                }
            },
        );
    }
}
