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
    batch::{Adder, Pair},
    point::Point,
    pool::{Handle, Pool},
};
use crate::Packed;

/// Additions that share an inversion. Their data must stay in the second-level cache.
const BATCH: usize = 1024;

/// One sum for each key.
pub(super) struct Buckets {
    held: Vec<Handle>,
    pub points: Vec<Point>,
}

impl Buckets {
    #[inline(always)]
    pub fn index(&self, key: usize) -> Option<(usize, bool)> {
        let handle = self.held[key];
        (handle != Handle::NONE).then(|| (handle.index(), handle.negated()))
    }
    #[inline(always)]
    pub fn get(&self, key: usize) -> Option<(&Point, bool)> {
        self.index(key).map(|(i, n)| (&self.points[i], n))
    }
}

struct Queue {
    keys: [u32; BATCH],
    pairs: [Pair; BATCH],
}

impl Queue {
    #[inline(always)]
    fn arrive(&mut self, len: usize, held: &mut [Handle], key: usize, handle: Handle) -> usize {
        let first = held[key];
        let occupied = first != Handle::NONE;
        held[key] = select_unpredictable(occupied, Handle::NONE, handle);
        (self.keys[len], self.pairs[len]) = (key as u32, [first, handle]);
        len + usize::from(occupied)
    }
}

pub(super) struct Accumulator<'a, P> {
    held: Vec<Handle>,
    pool: Pool<'a>,
    queue: Box<Queue>,
    queued: usize,
    adder: Adder<P>,
}

impl<'a, P: Packed<Fq>> Accumulator<'a, P> {
    pub fn new(keys: usize, points: &'a [Point]) -> Self {
        Self {
            held: vec![Handle::NONE; keys],
            pool: Pool::new(points, keys + 2 * BATCH),
            queue: Box::new(Queue { keys: [0; BATCH], pairs: [[Handle::NONE; 2]; BATCH] }),
            queued: 0,
            adder: Adder::new(),
        }
    }

    #[inline(always)]
    pub fn add(&mut self, key: usize, index: usize, negated: bool) {
        self.queued =
            self.queue.arrive(self.queued, &mut self.held, key, Handle::given(index, negated));
        while self.queued == BATCH {
            self.flush();
        }
    }

    /// Each pass halves the points that wait for any one key.
    #[inline(always)]
    pub fn finish(mut self) -> Buckets {
        while self.queued > 0 {
            self.flush();
        }
        for handle in self.held.iter_mut().filter(|handle| !handle.is_sum()) {
            let point = *self.pool.get(*handle);
            *handle = Handle::sum(self.pool.sums.len(), handle.negated());
            self.pool.sums.push(point);
        }
        Buckets { held: self.held, points: self.pool.sums }
    }

    #[inline(always)]
    fn flush(&mut self) {
        P::out_of_line(
            #[inline(always)]
            || {
                let (queue, len) = (&mut *self.queue, self.queued);
                self.adder.add_all(&mut self.pool, &mut queue.pairs[..len]);
                // Sum `i` is queued at `i` or earlier, so it overwrites none that is still unread.
                let (held, mut queued) = (&mut self.held[..], 0);
                for i in 0..len {
                    let [sum, _] = queue.pairs[i];
                    if sum != Handle::NONE {
                        queued = queue.arrive(queued, held, queue.keys[i] as usize, sum);
                    }
                }
                self.queued = queued;
            },
        );
    }
}
