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
