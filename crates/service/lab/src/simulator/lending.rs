//! A load that moves from cell to cell, on the [scale model](super::model) of a fleet.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shardproof_prover::{Grouping, Scheme};

use super::calls::{Batch, Call};
use super::fleet::Role;
use super::model::{Hardware, LOG_CHUNK, Model};
use super::tenants::Client;
use super::{MILLISECOND, SECOND, Stage, Time, Weather, World, guarded};
use crate::checker::history::Witness;
use crate::rogue::Behaviour;

/// The load is even for so long at first, while the workers fetch keys and prove themselves.
const WARMUP: Time = 20 * SECOND;
/// A tenant looks so often whether it should make its next call, or repeat the last.
const PACE: Time = 100 * MILLISECOND;

/// The fleet, and the load that moves.
#[derive(Clone, Debug, clap::Args)]
pub struct Swing {
    /// How many there are.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=8))]
    pub cells: u32,
    /// Two-core machines of mixed speed, near and far.
    #[arg(long, default_value_t = 128)]
    pub workers: usize,
    /// In each cell.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    pub tenants: u32,
    /// Of each job.
    #[arg(long, default_value_t = 16)]
    pub chunks: u64,
    /// The logarithm of a chunk's rows.
    #[arg(long, default_value_t = 18)]
    pub log_chunk: u8,
    /// The work that arrives, as a share of what the fleet could compute.
    #[arg(long, default_value_t = 0.85)]
    pub load: f64,
    /// The share of it that is in cell 0 in the first phase, and in cell 1 in the second.
    #[arg(long, default_value_t = 0.7)]
    pub hot: f64,
    /// The length of each phase.
    #[arg(long, default_value_t = 40)]
    pub phase_s: u64,
    /// What is done to the last cell, or to all.
    #[arg(long, value_delimiter = ',')]
    pub trouble: Vec<Trouble>,
    /// Fixes the traffic and every delay.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// It begins with the first phase.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Trouble {
    /// A tenant of cell 0 sends a backlog that would fill the fleet for a phase.
    Hog,
    /// Fresh identities, twice the fleet, join the last cell, sit on their requests and never leave.
    Crowd,
    /// The workers of the last cell can reach no other.
    Stayers,
    /// Workers lose their keys as they move, as if no two cells had a circuit in common.
    Cold,
    /// Coordinators and workers crash, freeze and are cut off, and some workers lie.
    Faults,
}

/// What one phase came to.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Phase {
    /// The share of the fleet's time that went into computing.
    pub busy: f64,
    /// How long it took until the hot cell had nine tenths of the workers that its load fills.
    pub followed_s: Option<u64>,
    /// For each cell, the median and the slowest of the jobs that were due. The hog's are left out.
    pub latencies_s: Vec<(f64, f64)>,
    /// How often a worker changed its cell.
    pub moves: u64,
    /// Each second, the workers of each cell. The crowd is left out.
    pub workers: Vec<Vec<usize>>,
}

/// When a job is due, its cell, and which of that cell's tenants sends it. The hog has no number.
type Arrival = (Time, usize, Option<u32>);

impl Swing {
    fn phase(&self, at: Time) -> Option<usize> {
        Some((at.checked_sub(WARMUP)? / (self.phase_s * SECOND)) as usize)
    }

    fn arrivals(&self, model: Model) -> Vec<Arrival> {
        let speed: f64 = (0..self.workers).map(|number| Hardware::of(number).speed).sum();
        let gap = model.job() as f64 / speed;
        let (mut lots, mut all) = (ChaCha8Rng::seed_from_u64(self.seed), Vec::new());
        let (cells, mut due) = (Vec::from_iter(0..self.cells as usize), 0);
        while self.phase(due) < Some(2) {
            let hot = self.phase(due).filter(|_| cells.len() > 1);
            let weight = |&cell: &usize| match hot {
                Some(hot) if cell == hot => self.hot,
                Some(_) => (1.0 - self.hot) / (cells.len() - 1) as f64,
                None => 1.0,
            };
            let cell = *cells.choose_weighted(&mut lots, weight).expect("--hot is a share");
            all.push((due, cell, Some(lots.random_range(0..self.tenants))));
            let load = if due < WARMUP { self.load / 2.0 } else { self.load };
            due += (-lots.random::<f64>().ln() * gap / load) as Time;
        }
        if self.trouble.contains(&Trouble::Hog) {
            let backlog = ((self.phase_s * SECOND) as f64 / gap) as u64;
            all.extend((0..backlog).map(|job| (WARMUP + job * PACE / 4, 0, None)));
        }
        all
    }
}

/// Plays both phases. An error is a broken promise, or a job that took three minutes.
pub fn swing(swing: &Swing) -> Result<[Phase; 2]> {
    let &Swing { cells, workers, chunks, log_chunk, phase_s, seed, .. } = swing;
    ensure!(
        (0.0..=1.0).contains(&swing.hot) && swing.load > 0.0,
        "give --hot and --load as shares"
    );
    let model = Model { log_chunk, chunks, has_unlimited_store: true };
    let arrivals = swing.arrivals(model);
    let stage =
        Stage::of_one_circuit(Scheme::Powers, chunks << LOG_CHUNK, LOG_CHUNK, arrivals.len())?;
    let stage = stage.with_cells(cells);
    guarded(|| {
        let mut world = World::new(&stage, seed)?;
        (world.model, world.weather, world.between.at_start) =
            (Some(model), Weather::calm(), cells);
        (world.policy, world.clients) = Default::default();
        (world.policy.rules.grouping, world.policy.limits.upload_expiry) = (Grouping::One, 10);
        world.start_coordinators()?;
        let tenants = world.place_tenants(swing)?;
        (0..workers).for_each(|number| world.rent(Hardware::of(number), Role::default()));
        let start = world.now + 3 * SECOND;
        for &(due, cell, tenant) in &arrivals {
            let tenant = tenants[cell][tenant.unwrap_or(swing.tenants) as usize];
            let number = world.clients.iter().filter(|it| it.batch.tenant == tenant).count() as u64;
            let client = world.clients.len();
            let batch = Batch { tenant, number, statement: client, witness: Witness::Good };
            world.clients.push(Client::new(batch, Call::Register));
            world.at(start + due, move |world| world.see_through(client, None));
        }
        world.run_until(|world| world.now >= start + WARMUP)?;
        swing.trouble.iter().for_each(|&trouble| world.make(trouble, swing));

        let mut phases = <[Phase; 2]>::default();
        for (hot, phase) in phases.iter_mut().enumerate() {
            let (busy, moves) = (world.fleet.busy, world.tally.moves);
            for _ in 0..phase_s {
                let next = world.now + SECOND;
                world.run_until(|world| world.now >= next)?;
                let mut counts = vec![0; cells as usize];
                (0..workers).for_each(|number| counts[world.fleet.cell_of(number)] += 1);
                phase.workers.push(counts);
            }
            phase.busy =
                (world.fleet.busy - busy) as f64 / (workers as u64 * phase_s * SECOND) as f64;
            phase.moves = world.tally.moves - moves;
            let enough = 0.9 * swing.hot * swing.load.min(1.0) * workers as f64;
            let has_enough = |all: &Vec<usize>| all.get(hot).is_some_and(|&it| it as f64 >= enough);
            phase.followed_s = phase.workers.iter().position(has_enough).map(|it| it as u64 + 1);
        }
        let limit = world.now + 180 * SECOND;
        world.run_until(|world| world.between.ends.len() == arrivals.len() || world.now > limit)?;
        ensure!(world.now <= limit, "a job took three minutes");
        let mut latencies = BTreeMap::<_, Vec<_>>::new();
        for (client, &(due, cell, tenant)) in arrivals.iter().enumerate() {
            let took = (world.between.ends[&client] - start - due) / PACE * PACE;
            let own = latencies.entry((swing.phase(due), cell)).or_default();
            own.extend(tenant.map(|_| took as f64 / SECOND as f64));
        }
        for ((phase, _), mut all) in latencies {
            all.sort_by(f64::total_cmp);
            let figures = all.last().map(|&slowest| (all[all.len() / 2], slowest));
            phase
                .into_iter()
                .for_each(|it| phases[it].latencies_s.push(figures.unwrap_or_default()));
        }
        world.finish()?;
        Ok(phases)
    })
}

impl World {
    /// Returns each cell's tenants, with one more than the settings ask for.
    fn place_tenants(&mut self, swing: &Swing) -> Result<Vec<Vec<&'static str>>> {
        self.after(0, Self::market_reads);
        self.run_until(|world| world.now > 5 * SECOND)?;
        let mut all = vec![Vec::new(); self.cells.len()];
        let names = (0..swing.cells * (swing.tenants + 1)).map(|it| &*format!("t{it}").leak());
        let names = Vec::from_iter(names);
        while self.cells.len() > 1 && self.between.routes.len() < names.len() {
            names.iter().for_each(|name| _ = self.route(name));
            let next = self.now + SECOND;
            self.run_until(|world| world.now > next)?;
        }
        names.into_iter().for_each(|name| all[self.route(name)].push(name));
        Ok(all)
    }

    /// `last` is the client's latest call, and when it was made.
    fn see_through(&mut self, client: usize, last: Option<(Call, Time)>) -> Result<()> {
        if self.clients[client].done {
            self.between.ends.insert(client, self.now);
            return Ok(());
        }
        let (next, now) = (self.clients[client].next.clone(), self.now);
        let patience = if next == Call::Poll { 2 * PACE } else { SECOND };
        let awaited = last.filter(|(call, at)| *call == next && now < at + patience);
        let (is_due, last) = (awaited.is_none(), awaited.unwrap_or((next.clone(), now)));
        self.after(PACE, move |world| world.see_through(client, Some(last)));
        if is_due { self.tenant_calls(client, next) } else { Ok(()) }
    }

    fn make(&mut self, trouble: Trouble, swing: &Swing) {
        let last = self.cells.len() - 1;
        match trouble {
            Trouble::Hog => {}
            Trouble::Crowd => {
                for _ in 0..2 * swing.workers {
                    let behaviours = vec![Behaviour::Wait(Duration::from_secs(100_000))];
                    self.rent(Hardware::of(0), Role { behaviours, returns: false });
                    self.confine(self.fleet.len() - 1, last, Time::MAX);
                }
            }
            Trouble::Stayers => {
                for number in 0..swing.workers {
                    if self.fleet.cell_of(number) == last {
                        self.confine(number, last, Time::MAX);
                    }
                }
            }
            Trouble::Cold => self.between.keys_stay_behind = true,
            Trouble::Faults => {
                for number in (0..swing.workers).step_by(16) {
                    let behaviours = vec![Behaviour::Spoiler];
                    self.recast(number, Role { behaviours, returns: false }, false);
                }
                self.weather = Weather::stormy(self.now + 2 * swing.phase_s * SECOND);
                self.after(0, Self::strike);
            }
        }
    }
}
