//! Several cells: what each has of its own, how they are added, and what must hold between them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use object_store::memory::InMemory;
use rand::RngExt;
use shardproof_protocol::Address;

use super::damage::Damage;
use super::history::Feeds;
use super::metadata::MetadataStore;
use super::stored::Written;
use super::{SECOND, Time, World};

/// With no faults, every cell has learnt of a verdict by then.
const BAN_SPREADS_IN: Time = 3 * SECOND;

/// One cell's stores, and what has been seen of them.
#[derive(Default)]
pub struct Cell {
    pub metadata: MetadataStore,
    pub objects: Arc<InMemory>,
    pub damage: Damage,
    /// From the loss of the metadata store until `restore` has ended.
    pub is_restoring: bool,
    pub written: Written,
    pub feeds: Feeds,
}

/// What the world knows across cells.
#[derive(Default)]
pub struct Between {
    /// What each coordinator is started with. The operator adds the other cells later.
    pub at_start: u32,
    /// Where each tenant's calls were last sent.
    pub routes: BTreeMap<&'static str, usize>,
    /// When the market first read each convict's verdict.
    pub convicts: BTreeMap<Address, Time>,
    /// Machines that reach only one cell, or will serve no other, and until when.
    confined: BTreeMap<usize, (usize, Time)>,
    /// In a model: whether a worker loses its keys as it moves, and when each client was done.
    pub keys_stay_behind: bool,
    pub ends: BTreeMap<usize, Time>,
}

impl Between {
    pub fn reaches(&self, number: usize, cell: usize, now: Time) -> bool {
        self.confined.get(&number).is_none_or(|&(only, until)| cell == only || now >= until)
    }
}

impl World {
    /// One cell takes no draw, so that its seeds do not depend on this.
    pub(super) fn any_cell(&mut self) -> usize {
        if self.cells.len() == 1 { 0 } else { self.rng.random_range(0..self.cells.len()) }
    }

    pub(super) fn plan_growth(&mut self) {
        self.between.at_start = self.any_cell() as u32 + 1;
        if self.cells.len() > 1 {
            let at = self.rng.random_range(0..self.weather.until);
            self.at(at, Self::grow);
        }
    }

    /// Until the weather is calm, a quarter of the machines go nowhere that they are invited.
    pub(super) fn confine_some(&mut self) {
        for number in 0..if self.cells.len() > 1 { self.fleet.len() } else { 0 } {
            if self.rng.random_bool(0.25) {
                let cell = self.any_cell();
                self.confine(number, cell, self.weather.until);
            }
        }
    }

    pub(super) fn confine(&mut self, number: usize, cell: usize, until: Time) {
        self.between.confined.insert(number, (cell, until));
        self.fleet.make_home(number, cell);
    }

    fn grow(&mut self) -> Result<()> {
        let count = self.cells.len() as u32;
        if self.cells.iter().any(|cell| !cell.feeds.is_closed) {
            self.call_any_coordinator(
                |cells| async move { cells.grow(count).await },
                |_, _| Ok(()),
            );
            self.after(SECOND, Self::grow);
        }
        Ok(())
    }

    /// The cell for a tenant's next call: where a coordinator last sent it, or now and then any other.
    pub(super) fn route(&mut self, tenant: &'static str) -> usize {
        if self.cells.len() == 1 {
            return 0;
        }
        self.call_any_coordinator(
            |cells| async move { cells.home(tenant, true).await },
            move |world, home| {
                world.between.routes.extend(home.ok().flatten().map(|it| (tenant, it as usize)));
                Ok(())
            },
        );
        match !self.is_calm() && self.rng.random_bool(0.1) {
            true => self.any_cell(),
            false => self.between.routes.get(tenant).copied().unwrap_or(0),
        }
    }

    /// The cells that have a circuit or a job of this tenant.
    pub(super) fn holders(&self, tenant: &str) -> impl Iterator<Item = usize> {
        let is_its = move |key: &String| matches!(key.split('/').collect::<Vec<_>>()[..], ["circuit" | "job" | "floor", of, ..] if of == tenant);
        (0..self.cells.len())
            .filter(move |&cell| self.cells[cell].written.intact.keys().any(is_its))
    }

    pub(super) fn home(&self, tenant: &str) -> usize {
        self.holders(tenant).next().unwrap_or(0)
    }

    /// The cell is about to record a circuit or a job of this tenant.
    pub(super) fn check_home(&self, cell: usize, tenant: &str) -> Result<()> {
        let is_alone = self.cells.len() == 1 || self.holders(tenant).all(|holder| holder == cell);
        ensure!(is_alone, "{tenant} is in cell {cell}, and in another");
        Ok(())
    }

    /// A leader is giving this worker a request.
    pub(super) fn check_not_banned(&self, worker: Address) -> Result<()> {
        let known = self.between.convicts.get(&worker).filter(|_| self.cells.len() > 1);
        // The last freeze may outlast the weather by seconds.
        let due = known.map(|&at| at.max(self.weather.until + 4 * SECOND) + BAN_SPREADS_IN);
        ensure!(due.is_none_or(|due| self.now < due), "the convict {worker} is given work");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use shardproof_coordinator::records::key;
    use shardproof_prover::Scheme;

    use super::super::calls::{Batch, Call};
    use super::super::{Stage, Weather, fleet::Role, guarded, model::Hardware, tenants::Client};
    use super::*;
    use crate::{checker::history::Witness, rogue::Behaviour};

    /// Plays a calm world in which three tenants send a batch each, and checks its record.
    /// Returns when it ended.
    fn play(cells: u32, script: impl FnOnce(&mut World) -> Result<()> + Send) -> Time {
        let stage = Stage::new(Scheme::Pst).unwrap().with_cells(cells);
        let ended = guarded(|| {
            let mut world = World::new(&stage, 0)?;
            (world.weather, world.policy, world.between.at_start) =
                (Weather::calm(), <_>::default(), cells);
            world.policy.limits.upload_expiry = 10;
            let batch = |tenant| Batch { tenant, number: 0, statement: 0, witness: Witness::Good };
            let client = |tenant| Client::new(batch(tenant), Call::Register);
            world.clients = ["north", "south", "east"].map(client).into();
            world.start_coordinators()?;
            world.after(0, World::market_reads);
            // By then every cell is there to take a tenant.
            (0..3).for_each(|client| world.at(5 * SECOND, move |it| it.tenant_acts(client)));
            script(&mut world)?;
            world.finish()?;
            Ok(world.now)
        });
        ended.unwrap()
    }

    #[test]
    fn a_convict_whose_verdict_another_cell_has_archived_is_banned_with_cause() {
        play(2, |world| {
            let liar = Role { behaviours: vec![Behaviour::Malformed], returns: true };
            for number in 0..8 {
                world.rent(Hardware::of(0), liar.clone());
                world.confine(number, 0, Time::MAX);
            }
            let has_archived = |world: &World| {
                let Written { convicts, intact, .. } = &world.cells[0].written;
                convicts.first().is_some_and(|&first| !intact.contains_key(&key::verdict(0, first)))
            };
            let page = shardproof_coordinator::records::VERDICTS_A_PAGE as usize;
            // Each replay answers a request, so the liars need one tenant after another.
            while world.cells[0].written.convicts.len() < page {
                ensure!(world.now < 300 * SECOND, "too few are convicted");
                let next = world.now + SECOND;
                world.run_until(|world| world.now > next)?;
                let is_here = |it: &&Client| world.holders(it.batch.tenant).any(|cell| cell == 0);
                if let Some(last) = world.clients.iter().rfind(is_here).filter(|it| it.done) {
                    let batch = Batch { tenant: format!("t{next}").leak(), ..last.batch };
                    world.clients.push(Client::new(batch, Call::Register));
                    world.tenant_acts(world.clients.len() - 1)?;
                }
            }
            (0..8).for_each(|number| world.switch_off(number));
            (0..4).for_each(|_| world.rent(Hardware::of(0), Role::default()));
            world.run_until(|world| has_archived(world) || world.now > 400 * SECOND)?;
            ensure!(has_archived(world), "no verdict was archived");
            let read_by = world.now + 20 * SECOND;
            world.run_until(|world| world.now > read_by)
        });
    }

    #[test]
    fn a_leader_makes_way_if_the_only_workers_are_invited_again_and_again_in_vain() {
        play(2, |world| {
            for number in 0..2 {
                world.rent(Hardware::of(0), Role::default());
                world.confine(number, 0, 60 * SECOND);
            }
            // Cell 0 is idle by then, and keeps neither.
            world.run_until(|world| world.now > 20 * SECOND)?;
            let (terms, deaf) = (world.tally.terms, world.cells[1].metadata.leader);
            let mut standbys = Vec::new();
            for process in world.coordinators.iter().filter_map(|it| it.process()) {
                let node = process.cells.nodes()[1].clone();
                standbys.extend((process.port.seat != deaf).then(|| node.vitals.clone()));
            }
            world.run_until(|world| world.now > 45 * SECOND)?;
            ensure!(world.tally.terms == terms, "it made way for one that hears no worker either");
            standbys.iter().for_each(|it| it.workers.store(2, Relaxed));
            world.run_until(|world| world.now > 59 * SECOND)?;
            ensure!(world.cells[1].metadata.leader != deaf, "the leader of cell 1 has stayed");
            Ok(())
        });
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_lone_worker_that_holds_its_answers_back_serves_three_cells_as_soon_as_one() {
        let [one, three] = [1, 3].map(|cells| {
            play(cells, |world| {
                let behaviours = vec![Behaviour::Wait(Duration::from_secs(5))];
                world.rent(Hardware::of(0), Role { behaviours, returns: false });
                Ok(())
            })
        });
        assert!(2 * three < 3 * one, "known issue: it took {three} µs against {one}");
    }

    #[test]
    fn a_job_ends_in_time_though_its_only_truthful_worker_holds_its_answers_back() {
        let [prompt, slow] = [0, 5].map(|wait| {
            play(1, |world| {
                let behaviours = vec![Behaviour::Wait(Duration::from_secs(wait))];
                world.rent(Hardware::of(0), Role { behaviours, returns: false });
                Ok(())
            })
        });
        assert!(slow < prompt + 20 * SECOND, "it took {slow} µs against {prompt}");
    }
}
