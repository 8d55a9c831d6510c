//! Summing a stream of points by key, in batches of additions that are all independent.
//!
//! A bucket holds at most one point. When a second arrives, the two *leave* together for the batch,
//! and their sum later arrives like any other point. So additions in a batch never conflict, and
//! `n` points take `n − 1` additions in full batches even if they all have the same key: there is
//! no queue of deferred points, no sort, and no distribution of keys that is slow.

use ark_bn254::Fq;

use super::{batch::Batch, point::Point};
use crate::Packed;

#[derive(Clone, Copy, PartialEq)]
enum Holds {
    Nothing,
    Point,
    Negated,
}

/// One sum for each key.
pub(super) struct Buckets {
    holds: Vec<Holds>,
    points: Vec<Point>,
}

impl Buckets {
    /// The sum for `key` and whether to negate it, unless it is the identity.
    #[inline(always)]
    pub fn get(&self, key: usize) -> Option<(&Point, bool)> {
        let holds = self.holds[key];
        (holds != Holds::Nothing).then(|| (&self.points[key], holds == Holds::Negated))
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Point, bool)> {
        (0..self.holds.len()).filter_map(|key| self.get(key).map(|(sum, sign)| (key, sum, sign)))
    }
}

pub(super) struct Accumulator<P> {
    buckets: Buckets,
    batch: Batch<P>,
}

impl<P: Packed<Fq>> Accumulator<P> {
    pub fn new(keys: usize) -> Self {
        let (holds, points) = (vec![Holds::Nothing; keys], vec![Point::IDENTITY; keys]);
        Self { buckets: Buckets { holds, points }, batch: Batch::new() }
    }

    #[inline(always)]
    pub fn add(&mut self, key: usize, point: &Point, negated: bool) {
        if !point.is_identity() {
            self.arrive(key, point, negated);
            while self.batch.is_full() {
                self.flush();
            }
        }
    }

    /// Each pass at least halves the points that wait for any one key.
    #[inline(always)]
    pub fn finish(mut self) -> Buckets {
        while !self.batch.is_empty() {
            self.flush();
        }
        self.buckets
    }

    #[inline(always)]
    fn arrive(&mut self, key: usize, point: &Point, negated: bool) {
        let (holds, held) = (&mut self.buckets.holds[key], &mut self.buckets.points[key]);
        if *holds == Holds::Nothing {
            *held = *point;
            *holds = if negated { Holds::Negated } else { Holds::Point };
        } else {
            self.batch.push(key, (held, *holds == Holds::Negated), (point, negated));
            *holds = Holds::Nothing;
        }
    }

    #[inline(always)]
    fn flush(&mut self) {
        P::out_of_line(
            #[inline(always)]
            || {
                // Sum `i` can cause only push number `i` or an earlier one, so it overwrites
                // no sum that is still to be read.
                for i in 0..self.batch.add_all() {
                    let (key, sum, negated) = self.batch.sum(i);
                    if !sum.is_identity() {
                        self.arrive(key, &sum, negated);
                    }
                }
            },
        );
    }
}
