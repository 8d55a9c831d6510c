//! The target as it is run on separate machines: new circuits, a fleet that has proved nothing, hosts
//! with and without IFMA, and liars. `journal/full-fleet.md` compares it with those runs.

use std::sync::Arc;

use rand::RngExt;
use shardproof_accountable::Id;
use shardproof_scheduler::{Key, MILLISECOND, SECOND, Step, Time};

use super::cell::{SEATS_A_STRAGGLER, SPELL};
use super::{World, digest};
use crate::{Trial, machine::Machine};

/// In milliseconds for a chunk of 16 witnesses, on a core without IFMA. `wires` comes before them.
const LATER_STEPS: [Time; 11] = [90, 40, 40, 30, 20, 15, 20, 12, 2, 12, 400];
/// The plan's guesses at `wires` and `open`.
const ESTIMATES: [Time; 2] = [655, 157];
const HELPER: usize = 3;
const BASIS_BYTES: u64 = 512 << 10;
/// What the three machines of the store sent.
pub const STORE_BYTES_PER_S: u64 = 360_000_000;
/// A new worker lies every ten seconds, and one in three of them in a commitment. Other lies show at
/// once, cost little, and are left out.
const BETWEEN_LIARS: Time = 30 * SECOND;
/// From a failed proof until its next attempt.
const BLAME: Time = 500 * MILLISECOND;

/// The core-seconds of a batch of each circuit in ten barriers, as `journal/workers-cpu.md` has them.
const TEN_STEPS: [[f64; 10]; 3] = [
    [9.2, 1.06, 0.54, 0.6, 1.25, 1.35, 0.3, 0.15, 0.1, 7.0],
    [8.4, 1.33, 0.57, 0.5, 1.05, 1.2, 0.25, 0.13, 0.1, 6.3],
    [10.3, 3.65, 1.85, 2.1, 3.9, 4.25, 0.95, 0.5, 0.3, 24.1],
];
/// Their sum, for the average batch.
const TEN_STEPS_CORE_S: f64 = 24.2;

pub struct Circuit {
    /// Circuits with as many, rounded up to a power of two, have the same bases.
    chunks: u32,
    shard_bytes: u64,
    wires_ms: Time,
    pub upload: Time,
}

/// `payments`, `poseidon` and `sha256`.
pub const CIRCUITS: [Circuit; 3] = [
    Circuit { chunks: 39, shard_bytes: 1_300_000, wires_ms: 620, upload: 800 * MILLISECOND },
    Circuit { chunks: 34, shard_bytes: 1_300_000, wires_ms: 800, upload: 900 * MILLISECOND },
    Circuit { chunks: 126, shard_bytes: 600_000, wires_ms: 250, upload: 1400 * MILLISECOND },
];

pub fn keys(circuit: usize) -> Arc<[Vec<Key>]> {
    let Circuit { chunks, shard_bytes, .. } = CIRCUITS[circuit];
    let shard = |chunk| Key { digest: digest(circuit as u128, 3, chunk), bytes: shard_bytes };
    let setup = chunks.next_power_of_two().into();
    let basis =
        |lane: usize, chunk| Key { digest: digest(setup, 4 + lane, chunk), bytes: BASIS_BYTES };
    let all =
        |chunk| [shard(chunk)].into_iter().chain((0..16).map(|it| basis(it, chunk))).collect();
    (0..chunks).map(all).collect()
}

/// With their usual times.
pub fn steps(trial: Trial, circuit: usize) -> (Vec<Time>, Vec<Step>) {
    let Circuit { chunks, wires_ms, .. } = CIRCUITS[circuit];
    let all_ms = match trial.core_s {
        Some(core_s) => Vec::from(
            TEN_STEPS[circuit]
                .map(|it| (1e3 * it * core_s / TEN_STEPS_CORE_S / f64::from(chunks)) as Time),
        ),
        None => [wires_ms].into_iter().chain(LATER_STEPS).collect(),
    };
    let step = |(barrier, &ms): (usize, &Time)| {
        let is_heavy = barrier % (all_ms.len() - 1) == 0;
        let estimate = MILLISECOND * if is_heavy { ESTIMATES[barrier.min(1)] } else { ms };
        (
            ms * MILLISECOND,
            Step { estimate, is_heavy, reads_all_keys: is_heavy || barrier == HELPER },
        )
    };
    all_ms.iter().enumerate().map(step).unzip()
}

impl Trial {
    /// Hosts differ a little, and IFMA doubles a core's speed.
    pub fn speed(self, machine: &Machine) -> f64 {
        let has_ifma = machine.link * 3 % 10 < self.tenths_with_ifma;
        [1.2, 1.1, 1.3][machine.link % 3] * if has_ifma { 2.0 } else { 1.0 }
    }
}

impl World {
    /// The circuits are registered once the workers have joined.
    pub(super) fn begin_trial(&mut self, joined: Time) {
        self.at(joined + 5 * SECOND, |world| {
            world.circuits.iter().for_each(|keys| world.scheduler.expect(keys))
        });
        self.at(self.scene.length / 2 + SPELL / 3, Self::begin_spell);
        let fleet = self.scene.core_s().map_or(1000, |_| self.scene.workers);
        self.at(self.scene.length / 2, move |world| {
            let gap = BETWEEN_LIARS * 1000 / fleet as Time;
            world.keep_picking(gap, |world, number| world.machines[number].lies = true)
        });
        self.plan_takeovers();
        if self.scene.core_s().is_some() {
            self.at(self.scene.length / 2, Self::withhold_time);
        }
    }

    /// One host in sixteen is short of a quarter of its time, and one in four of a twentieth. That
    /// changes every second.
    fn withhold_time(&mut self) {
        for host in self.machines.chunks_mut(8) {
            let usual = [0.33, 0.05, 0.05, 0.05, 0.05].get(host[0].link * 5 % 16).unwrap_or(&0.01);
            let withheld = -usual * self.traffic.random::<f64>().ln();
            host.iter_mut().for_each(|it| it.withheld = withheld);
        }
        self.at(self.now + SECOND, Self::withhold_time);
    }

    /// The benchmark's stragglers all change at the same moments.
    fn begin_spell(&mut self) {
        for machine in &mut self.machines {
            if self.traffic.random_range(0..SEATS_A_STRAGGLER) == 0 {
                machine.straggles_until = self.now + SPELL;
            }
        }
        self.at(self.now + SPELL, Self::begin_spell);
    }

    /// A liar spoils the first step of each job that it serves, which shows only at the end. Returns
    /// whether the job, which has passed its last barrier, must begin again.
    pub(super) fn blame(&mut self, run: Id) -> bool {
        let job = self.jobs.get_mut(&run).expect("it is live");
        let lies = std::mem::take(&mut job.lies);
        if lies.is_empty() {
            return false;
        }
        job.wanted.clear();
        self.at(self.now + BLAME, move |world| {
            for &liar in lies.values() {
                let number = Machine::number(liar);
                if world.machines[number].address == liar {
                    world.replace(number);
                    world.join(number);
                }
            }
            let spoiled = world.jobs.iter().filter(|(_, it)| {
                it.lies.values().any(|liar| lies.values().any(|other| other == liar))
            });
            for other in Vec::from_iter(spoiled.map(|(id, _)| *id)) {
                let lies =
                    std::mem::take(&mut world.jobs.get_mut(&other).expect("it is live").lies);
                world.rewind(other, lies.into_keys());
            }
            world.rewind(run, lies.into_keys());
        });
        true
    }

    fn rewind(&mut self, run: Id, chunks: impl Iterator<Item = u32>) {
        let job = self.jobs.get_mut(&run).expect("it is live");
        job.inherited = None;
        if job.barrier > 0 {
            job.wanted.clear();
            (job.barrier, job.attempt, job.opened) = (0, job.attempt + 1, self.now);
        }
        for chunk in chunks {
            job.wanted.insert(chunk);
            job.signers[chunk as usize] = None;
        }
        self.news.push(run);
    }
}
