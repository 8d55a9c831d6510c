//! A cell's jobs and delays as they were in the whole target's last run. `journal/stragglers.md`
//! compares the two.

use std::sync::Arc;

use rand::RngExt;
use shardproof_accountable::Id;
use shardproof_scheduler::{Key, MILLISECOND, SECOND, Step, Time};

use super::{World, digest, trial};
use crate::Scene;

/// Of a chunk of `payments` in the coarsest cut, on one fast core, and whether each has an MSM.
const STEPS: [(Time, bool); 12] = [
    (145_000, true),
    (22_000, false),
    (11_000, false),
    (28_000, true),
    (8_000, false),
    (8_000, false),
    (5_000, false),
    (2_000, false),
    (1_000, false),
    (1_000, false),
    (3_000, false),
    (125_000, true),
];
/// The step whose MSM is small.
const HELPER: usize = 3;
/// `payments`, `poseidon` and `sha256`: the chunks of the coarsest cut, and their size in 2^17 rows.
const CIRCUITS: [(u64, u64); 3] = [(39, 1), (34, 1), (63, 2)];
/// From a barrier's last answer until the next is asked, beside the mark.
pub const GAP: Time = 100 * MILLISECOND;
const SLICES_BYTES: u64 = 4_500_000;

/// A circuit, cut into so many times the chunks of its coarsest cut.
#[derive(Clone, Copy)]
pub struct Cut {
    circuit: usize,
    fineness: u64,
}

impl Cut {
    pub fn of(scene: Scene, circuit: usize) -> Option<Self> {
        scene.fineness.map(|all| Self { circuit, fineness: all[circuit] })
    }

    /// Of something that a chunk of 2^17 rows has.
    pub fn scaled(self, amount: u64) -> u64 {
        amount * CIRCUITS[self.circuit].1 / self.fineness
    }

    /// A shard and 16 bases for each chunk.
    pub fn keys(self) -> Arc<[Vec<Key>]> {
        let bytes = self.scaled(700_000);
        let key = |kind, chunk| Key { digest: digest(self.circuit as u128, kind, chunk), bytes };
        let chunks = 0..(CIRCUITS[self.circuit].0 * self.fineness) as u32;
        chunks.map(|chunk| (3..20).map(|kind| key(kind, chunk)).collect()).collect()
    }

    /// With their usual times. No request is free.
    pub fn steps(self) -> (Vec<Time>, Vec<Step>) {
        let step = |(barrier, (time, has_msm))| {
            let (time, is_heavy) = (self.scaled(time) + MILLISECOND, has_msm && barrier != HELPER);
            (time, Step { estimate: 2 * time, is_heavy, reads_all_keys: has_msm })
        };
        STEPS.into_iter().enumerate().map(step).unzip()
    }
}

impl World {
    /// A tenant by Zipf's law with exponent 0.5, and its circuit.
    pub(super) fn draw_tenant(&mut self) -> (usize, usize) {
        let lot: f64 = self.traffic.random();
        let tenant = (lot * lot * self.scene.tenants as f64) as usize;
        (tenant, [0, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0][tenant % 11] % self.circuits.len())
    }

    /// Its slices are stored during the second half of its upload.
    pub(super) fn upload(&mut self, run: Id, cut: Cut) {
        let usual = match self.scene.trial {
            Some(_) => trial::CIRCUITS[cut.circuit].upload as f64,
            None => [1.4, 1.4, 2.4][cut.circuit] * SECOND as f64,
        };
        let time = (usual * self.traffic.random_range(0.6..1.7)) as Time;
        let job = self.jobs.get_mut(&run).expect("it is new");
        let (chunks, term) = (job.signers.len() as u64, self.term);
        job.wanted.clear();
        job.slice_bytes.fill(0);
        job.is_acknowledged = false;
        for chunk in 0..chunks {
            let pack = 1 + chunk * 10 / chunks;
            self.at(self.now + time * (9 + pack) / 20, move |world| {
                if world.term != term || !world.has_leader() {
                    return;
                }
                let job = world.jobs.get_mut(&run).expect("it awaits this slice");
                job.slice_bytes[chunk as usize] = SLICES_BYTES / chunks;
                job.wanted.insert(chunk as u32);
                (job.is_acknowledged, job.opened) = (chunk + 1 == chunks, world.now);
                world.news.push(run);
            });
        }
    }

    /// What a busy leader adds to an answer's way.
    pub(super) fn lag(&mut self) -> Time {
        let is_busy = self.scene.fineness.filter(|_| self.scene.leader.is_none());
        is_busy.map_or(0, |_| self.rng.random_range(0..50 * MILLISECOND))
    }

    /// The factor by which a crowded host slows one step.
    pub(super) fn crowding(&mut self) -> f64 {
        self.scene.fineness.map_or(1.0, |_| 1.0 - 0.1 * self.rng.random::<f64>().ln())
    }
}
