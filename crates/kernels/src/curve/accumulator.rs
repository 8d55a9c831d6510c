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
    batch::{AHEAD, Adder, Handle},
    point::Point,
};
use crate::{Packed, field::MAX_LANES, prefetch::prefetch};

/// Additions that share an inversion. Their data must stay in the second-level cache.
const BATCH: usize = 1024;

/// Arrivals between two looks at whether the batch is full.
const BURST: usize = 128;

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

    #[inline(always)]
    pub fn copy_to(&self, sums: &mut [Point]) {
        for (key, out) in sums.iter_mut().enumerate() {
            *out = self.get(key).map_or(Point::IDENTITY, |(sum, negated)| sum.negated_if(negated));
        }
    }
}

/// Pairs of points that have left their buckets, and after them points that are arriving.
struct Queue {
    pairs: usize,
    keys: [u32; Self::ROOM],
    firsts: [Handle; Self::ROOM],
    seconds: [Handle; Self::ROOM],
}

impl Queue {
    const ROOM: usize = BATCH + BURST + MAX_LANES;

    /// Each of the `count` arrivals in `seconds` stays in its bucket, or makes a pair with the point
    /// that was there. An arrival of `NONE` does nothing.
    ///
    /// In a single loop, where to store would depend on each bucket read, and the reads would wait
    /// for one another.
    #[inline(always)]
    fn settle(&mut self, count: usize, held: &mut [Handle]) {
        let arrivals = self.pairs..self.pairs + count;
        let keys = &mut self.keys[arrivals.clone()];
        let (firsts, seconds) = (&mut self.firsts[arrivals.clone()], &mut self.seconds[arrivals]);
        for ((&key, first), &second) in keys.iter().zip(&mut *firsts).zip(&*seconds) {
            let bucket = &mut held[key as usize];
            if second == Handle::NONE {
                *first = Handle::NONE;
            } else {
                *first = *bucket;
                *bucket = select_unpredictable(*first == Handle::NONE, second, Handle::NONE);
            }
        }
        let mut paired = 0;
        for i in 0..count {
            let (key, first, second) = (keys[i], firsts[i], seconds[i]);
            (keys[paired], firsts[paired], seconds[paired]) = (key, first, second);
            paired += usize::from(first != Handle::NONE);
        }
        self.pairs += paired;
    }
}

pub(super) struct Accumulator<P> {
    buckets: Buckets,
    /// Places in the pool that hold no point.
    free: Vec<u32>,
    queue: Box<Queue>,
    adder: Adder<P>,
}

impl<P: Packed<Fq>> Accumulator<P> {
    pub fn new(keys: usize) -> Self {
        let mut pool = Vec::with_capacity(keys + 2 * Queue::ROOM + BURST);
        pool.resize(Handle::RESERVED_PLACES, Point::IDENTITY);
        let none = [Handle::NONE; Queue::ROOM];
        Self {
            buckets: Buckets { held: vec![Handle::NONE; keys], pool },
            free: Vec::new(),
            queue: Box::new(Queue {
                pairs: 0,
                keys: [0; Queue::ROOM],
                firsts: none,
                seconds: none,
            }),
            adder: Adder::new(),
        }
    }

    /// Adds each `(key, point, negated)`.
    #[inline(always)]
    pub fn extend<'a>(&mut self, stream: impl Iterator<Item = (usize, &'a Point, bool)>) {
        let mut stream = stream.filter(|(_, point, _)| !point.is_identity());
        loop {
            if self.free.len() < BURST {
                self.grow();
            }
            let (pool, queue) = (&mut self.buckets.pool[..], &mut *self.queue);
            let keys = &mut queue.keys[queue.pairs..][..BURST];
            let handles = &mut queue.seconds[queue.pairs..][..BURST];
            let places = &self.free[self.free.len() - BURST..][..BURST];
            let mut taken = 0;
            while taken < BURST
                && let Some((key, point, negated)) = stream.next()
            {
                let place = places[BURST - 1 - taken];
                pool[place as usize] = *point;
                (keys[taken], handles[taken]) = (key as u32, Handle::new(place, negated));
                taken += 1;
            }
            self.free.truncate(self.free.len() - taken);
            queue.settle(taken, &mut self.buckets.held);
            while self.queue.pairs >= BATCH {
                self.flush();
            }
            if taken < BURST {
                return;
            }
        }
    }

    /// Each pass halves the points that wait for any one key.
    pub fn finish(mut self) -> Buckets {
        while self.queue.pairs > 0 {
            self.flush();
        }
        self.buckets
    }

    #[inline(always)]
    fn grow(&mut self) {
        let pool = &mut self.buckets.pool;
        let places = pool.len()..pool.len() + BURST - self.free.len();
        pool.resize(places.end, Point::IDENTITY);
        self.free.extend(places.map(|place| place as u32));
    }

    fn flush(&mut self) {
        P::out_of_line(
            #[inline(always)]
            || {
                let queue = &mut *self.queue;
                let len = std::mem::take(&mut queue.pairs);
                self.adder.add_all(
                    &mut self.buckets.pool,
                    &mut queue.firsts,
                    &mut queue.seconds,
                    len,
                );
                self.free.extend(queue.seconds[..len].iter().map(|handle| handle.place() as u32));
                queue.seconds[..len].copy_from_slice(&queue.firsts[..len]);
                queue.settle(len, &mut self.buckets.held);
            },
        );
    }
}
