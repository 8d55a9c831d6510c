//! One of the target's six cells: its circuits, its sixth of the stores, and its faults.

use std::sync::Arc;

use rand::RngExt;
use shardproof_scheduler::{Key, MILLISECOND, SECOND, Time};

use super::{World, digest, target};
use crate::Cell;

/// Of a chunk of 16 stacked witnesses on one fast core, and whether each has an MSM.
pub const STEPS: [(Time, bool); 12] = [
    (150_000, true),
    (30_000, false),
    (15_000, false),
    (25_000, true),
    (8_000, false),
    (8_000, false),
    (5_000, false),
    (2_000, false),
    (1_000, false),
    (1_000, false),
    (5_000, true),
    (110_000, true),
];
/// What a Garage node sent on average in the first 40 s of the collapse.
pub const STORE_BYTES_PER_S: u64 = 180_000_000;
/// A straggler holds each answer back for so long.
pub const STRAGGLE: Time = 2 * SECOND;
pub const SPELL: Time = 10 * SECOND;
pub const SEATS_A_STRAGGLER: u64 = 20;
/// Combining a barrier's answers and committing them, with no wait for the bucket.
const COMMIT: Time = 15 * MILLISECOND;
const LIFE: Time = 1000 * SECOND;
/// With a thousand downloads beside it, a mark then takes the half second that was measured.
const MARK_BYTES: u64 = 128 << 10;

/// A shard and 16 bases for each chunk, which are 14 MB.
pub fn keys(circuit: u128) -> Arc<[Vec<Key>]> {
    let key = |kind, chunk| Key { digest: digest(circuit, kind, chunk), bytes: 820_000 };
    let chunks = 0..[39, 40, 60][circuit as usize];
    chunks.map(|chunk| (3..20).map(|kind| key(kind, chunk)).collect()).collect()
}

impl World {
    pub(super) fn open(&mut self, cell: Cell) {
        let (workers, half) = (self.scene.workers, self.scene.length / 2);
        self.grow((cell.warm * workers as f64) as usize);
        self.at(half - cell.pause, move |world| world.grow(workers));
        let each = workers as Time;
        if self.scene.trial.is_some() {
            self.begin_trial(half - cell.pause);
        } else {
            self.keep_picking(SEATS_A_STRAGGLER * SPELL / each, |world, number| {
                world.machines[number].straggles_until = world.now + SPELL
            });
        }
        self.keep_picking(LIFE / each, |world, number| {
            world.replace(number);
            world.join(number);
        });
        self.keep_picking(cell.lending_gap, Self::exchange);
    }

    /// Whether a job of the full load is sent just now.
    pub(super) fn is_sent(&mut self, Cell { warm, pause, .. }: Cell) -> bool {
        let (is_drawn, half) = (self.traffic.random_bool(warm), self.scene.length / 2);
        self.now >= half || is_drawn && self.now + pause < half
    }

    /// From a barrier's last answer until the next is asked.
    pub(super) fn gap(&self) -> Time {
        if self.scene.leader.is_some() {
            return COMMIT;
        }
        self.scene.fineness.map_or(50 * MILLISECOND, |_| target::GAP)
            + self.store.time_for(MARK_BYTES)
    }

    pub(super) fn keep_picking(&mut self, gap: Time, event: fn(&mut Self, usize)) {
        self.at(self.now + gap, move |world| {
            let number = world.traffic.random_range(0..world.scene.workers);
            if number < world.machines.len() {
                event(world, number);
            }
            world.keep_picking(gap, event);
        });
    }

    /// The worker that comes in its place has its standing, and as many keys, but of other chunks.
    fn exchange(&mut self, number: usize) {
        let (old, shift) = (self.replace(number), self.traffic.random_range(1..39));
        let new = &mut self.machines[number];
        for chunks in self.circuits.iter().map(|it| &it.chunks) {
            let pairs = chunks.iter().flatten().zip(chunks.iter().cycle().skip(shift).flatten());
            let held = pairs.filter(|(key, _)| old.keys.get(&key.digest) == Some(&true));
            new.keys.extend(held.map(|(_, key)| (key.digest, true)));
        }
        let worker = new.address;
        self.join(number);
        if self.scheduler.forget(old.address) {
            self.scheduler.vouch(worker, 0);
        }
    }
}
